import pytest

from streamscale.autoscaler.holds import RunningMean
from streamscale.autoscaler.spares import SpareSizer
from streamscale.cluster.api import RescaleRequest
from streamscale.cluster.config import ControllerConfig
from streamscale.cluster.controller import endpoints
from streamscale.cluster.controller.archive import FLEET_NAME, Archive
from streamscale.cluster.controller.autoscaling import AutoscalingDriver
from streamscale.cluster.controller.leader import compute_planning_pause_s, start_leader
from streamscale.cluster.submission import SubmitRequest
from streamscale.control.node_speeds import NodeSpeeds, SavedSpeeds
from streamscale.protocol.worker import JobProgram
from tests.cluster.controller.test_nodes import acquire_term
from tests.support.reported_jobs import GRAPH
from tests.support.waiting import wait_until_async


async def test_manual_rescale_that_is_never_placed_expires(tmp_path, object_store, monkeypatch):
    for name in ("MANUAL_RESCALE_TIMEOUT_S", "EXPIRY_INTERVAL_S"):
        monkeypatch.setattr(f"streamscale.cluster.controller.leader.{name}", 0.01)
    config = ControllerConfig(access=None, controller_id="controller", node_startup_s=0)
    async with acquire_term(tmp_path) as term, start_leader(config, term, object_store, None) as leader:
        await endpoints.submit_job(leader, "job", SubmitRequest(graph=GRAPH, program=JobProgram("job.py", "")))
        await endpoints.rescale_job(leader, "job", RescaleRequest({"count": 2}))
        await wait_until_async(lambda: leader.archive.get_history("job")[-1].action == "refuse")
        assert leader.table.jobs["job"].record.manual_parallelism is None


async def test_new_leader_does_not_pace_its_first_evaluation_of_each_job(tmp_path, object_store, monkeypatch):
    slow_pacing = {"EVALUATIONS_PER_S": 1e-4, "MAX_PASS_DURATION_S": 1e5}
    for name, value in (slow_pacing | {"SUMMARY_TIMEOUT_S": 0, "IDLE_EVALUATION_INTERVAL_S": 0}).items():
        monkeypatch.setattr(f"streamscale.cluster.controller.leader.{name}", value)
    config = ControllerConfig(access=None, controller_id="controller")
    names, evaluated_names = {"first", "second", "third"}, set()
    async with acquire_term(tmp_path) as term:
        async with start_leader(config, term, object_store, None) as leader:
            for name in names:
                await endpoints.submit_job(leader, name, SubmitRequest(graph=GRAPH, program=JobProgram("job.py", "")))
        monkeypatch.setattr(AutoscalingDriver, "evaluate_job", lambda _, job, now_s: evaluated_names.add(job.name))
        async with start_leader(config, term, object_store, None):
            await wait_until_async(lambda: evaluated_names == names)


@pytest.mark.parametrize(
    ("durations_s", "expected_s"), [((0.05, 0.05, 0.8), 0.2), ((0.05, 0.7, 0.8), 2.8), ((0.8, 0.8, 0.05), 0.2)]
)
def test_one_long_cycle_does_not_lengthen_the_pause_after_it(durations_s, expected_s):
    assert compute_planning_pause_s(durations_s, 4000) == pytest.approx(expected_s)


async def test_new_leader_inherits_the_history_of_the_spare_pool(tmp_path, object_store):
    config = ControllerConfig(access=None, controller_id="controller")
    async with acquire_term(tmp_path) as term:
        archive = Archive(object_store, 0)
        archive.records[FLEET_NAME].spare_sizer = SpareSizer(mean_slots=RunningMean(100, 86400))
        await archive.save_record(FLEET_NAME)
        async with start_leader(config, term, object_store, None) as leader:
            await wait_until_async(lambda: leader.driver.loop.provisioner.spare_pool.sizer.mean_slots.value > 90)


async def test_new_leader_inherits_the_node_speeds(tmp_path, object_store, monkeypatch):
    monkeypatch.setattr(NodeSpeeds, "update_nodes", lambda *_: None)  # it would forget the absent node
    monkeypatch.setattr(NodeSpeeds, "get_planning_speeds", lambda _: {})
    monkeypatch.setattr("streamscale.cluster.controller.leader.PERIODIC_WRITE_INTERVAL_S", 0)
    config, saved = ControllerConfig(access=None, controller_id="controller"), SavedSpeeds({"a": 0.6}, {"a": (0.5, 1)})
    async with acquire_term(tmp_path) as term:
        async with start_leader(config, term, object_store, None) as leader:
            leader.driver.loop.node_speeds.restore_speeds(saved, 0)
            await wait_until_async(lambda: leader.archive.records[FLEET_NAME].node_speeds == saved)
            await leader.archive.save_record(FLEET_NAME)
        async with start_leader(config, term, object_store, None) as successor:
            await wait_until_async(lambda: successor.driver.loop.node_speeds.export_speeds() == saved)
