import contextlib
import json
import math
from types import SimpleNamespace

import pytest
import xxhash
from aiohttp.test_utils import TestServer

from streamscale.autoscaler.settings import Bounds, JobSettings
from streamscale.cluster.api import ExternalJobControls
from streamscale.errors import InvalidInputError
from streamscale.flink.access import FlinkAccess
from streamscale.flink.fitting import Limits, _keep_unmeasured
from streamscale.flink.job import JobController
from streamscale.flink.options import FlinkOptions
from streamscale.flink.responses import JobSummary
from streamscale.flink.rest import FlinkClient, FlinkRequestError
from streamscale.flink.slots import SlotLedger
from streamscale.flink.store import JobStore, name_job
from tests.flink.mock_cluster import JOB_ID, MockCluster, MockVertex, build_error

INTERVAL_S = 10
GIB = 2**30


class AttachedJob:
    def __init__(self, cluster, client, options):
        self.cluster, self.client, self.options = cluster, client, options
        self.history = []
        self.restart_controller()

    def restart_controller(self):
        summary = JobSummary(self.cluster.job_id, self.cluster.job_name, "RUNNING")
        self.controller = JobController(self.client, summary, self.options, SlotLedger(self.options.max_slot_count))

    async def run_for(self, duration_s, until=lambda: False):
        for _ in range(duration_s // INTERVAL_S):
            self.cluster.advance_time(INTERVAL_S)
            report = await self.controller.run_cycle()
            self.history += report.history
            if until():
                break
        return report

    def get_outcomes(self):
        return [entry.outcome for entry in self.history if entry.action == "rescale"]


@pytest.fixture
def attach_job(tmp_path, monkeypatch):
    monkeypatch.setattr("streamscale.flink.snapshot.METRICS_FETCH_DELAY_S", 0)

    @contextlib.asynccontextmanager
    async def attach(cluster, apply=True, **options):
        monkeypatch.setattr("streamscale.flink.job.time", SimpleNamespace(time=lambda: cluster.now_s))
        async with TestServer(cluster.build_application()) as server:
            client = FlinkClient(str(server.make_url("")), FlinkAccess())
            options = FlinkOptions(state_directory=tmp_path, apply=apply, interval_s=INTERVAL_S, **options)
            try:
                yield AttachedJob(cluster, client, options)
            finally:
                await client.close()

    return attach


def build_cluster(parallelism=2, rate=1000, slot_count=32, **vertex_fields):
    """At the default rate, `work` has a load of 2.8 slots and needs 4 subtasks."""
    vertices = [MockVertex("events", 1, 1e-5), MockVertex("work", parallelism, 0.0028, **vertex_fields)]
    return MockCluster(vertices, rate, slot_count)


def build_forward_cluster(rate=1000, slot_count=32):
    cluster = build_cluster(rate=rate, slot_count=slot_count)
    sink = MockVertex("store", 2, 1e-5, "FORWARD", sharing_group="store")
    return MockCluster([*cluster.vertices, sink], rate, slot_count)


def get_row(report, name):
    return next(row for row in report.detail.operators if row.operator == name)


async def test_advice_comes_from_counters_and_never_writes(attach_job):
    cluster = build_cluster(parallelism=12)
    async with attach_job(cluster, apply=False) as job:
        report = await job.run_for(30)
    row = get_row(report, "work")
    assert (row.demand_rate, row.true_rate) == pytest.approx((1000, 1 / 0.0028), rel=0.01)
    assert report.detail.decision_action == "recommend"
    assert report.slot_count == 12
    assert 4 <= report.recommended_slot_count == row.recommended_parallelism <= 6
    assert cluster.count_puts() == 0


async def test_rescale_is_followed_through_the_cooldown_and_the_restore(attach_job, tmp_path):
    cluster = build_cluster()
    cluster.cooldown_until_s, cluster.restart_pause_s = cluster.now_s + 60, 25
    async with attach_job(cluster) as job:
        report = await job.run_for(80)
        assert (report.detail.status.state, job.get_outcomes(), len(cluster.restarts)) == (
            "rescaling",
            ["requested"],
            1,
        )
        report = await job.run_for(10)
    assert job.get_outcomes() == ["requested", "committed"]
    assert (cluster.count_puts(), report.restart_pause_s) == (1, 25)
    lines = [json.loads(line) for line in next(tmp_path.glob("*.history.jsonl")).read_text().splitlines()]
    assert [line["pause_s"] for line in lines if line["outcome"] == "committed"] == [25]


async def test_pause_is_recorded_although_checkpoint_statistics_are_cached(attach_job):
    cluster = build_cluster()
    cluster.checkpoints_cached_until_s, cluster.restored_checkpoint_age_s = cluster.now_s + 60, 3
    async with attach_job(cluster) as job:
        await job.run_for(60)
    assert [entry.pause_s for entry in job.history if entry.outcome == "committed"] == [3 + cluster.restart_pause_s]


async def test_outage_before_a_restore_is_not_a_restart_cost(attach_job):
    cluster = build_cluster()
    cluster.restored_checkpoint_age_s = 3600
    cluster.bounds[cluster.vertices[1].id] = (1, 4)
    async with attach_job(cluster) as job:
        assert (await job.run_for(10)).restart_pause_s == cluster.restart_pause_s


async def test_no_scale_down_before_the_backlog_of_a_restart_is_measured(attach_job):
    cluster = build_cluster(parallelism=12)
    async with attach_job(cluster, apply=False) as job:
        assert (await job.run_for(30)).recommended_slot_count < 12
        cluster.start_execution(pause_s=65)
        report = await job.run_for(70)
    assert report.detail.status.backlog > 0
    assert report.recommended_slot_count == 12


async def test_previous_execution_metrics_are_ignored(attach_job):
    cluster = build_cluster()
    async with attach_job(cluster) as job:
        await job.run_for(60, until=cluster.count_puts)
        cluster.metrics_frozen_until_s = cluster.now_s + 15
        assert (await job.run_for(10)).detail.decision_action == "defer"
        report = await job.run_for(30)
    assert get_row(report, "work").demand_rate == pytest.approx(1000, rel=0.01)
    assert len(cluster.restarts) == 1


async def test_request_that_flink_never_applies_is_withdrawn(attach_job):
    cluster = build_forward_cluster(slot_count=5)
    async with attach_job(cluster, max_slot_count=100, rescale_timeout_s=100) as job:
        await job.run_for(200)
    assert job.get_outcomes() == ["requested", "aborted"]
    assert (list(cluster.bounds.values()), cluster.restarts) == ([(1, 1), (2, 2), (2, 2)], [])


async def test_slot_shortage_applies_what_fits_and_keeps_the_forward_pair_equal(attach_job):
    cluster = build_forward_cluster(slot_count=7)
    async with attach_job(cluster) as job:
        report = await job.run_for(100)
    assert cluster.restarts == [[1, 3, 3]]
    assert report.detail.decision_action == "refuse"
    assert get_row(report, "work").constraint == "cluster_capacity"


async def test_lost_slot_cannot_break_a_forward_edge_of_a_job_that_was_never_rescaled(attach_job):
    cluster = build_forward_cluster(rate=500, slot_count=4)
    async with attach_job(cluster) as job:
        await job.run_for(10)
        cluster.slot_count = 3
        await job.run_for(30)
    assert (cluster.restarts, cluster.count_puts()) == ([], 1)


async def test_forward_edge_that_another_client_broke_is_repaired_after_a_restart(attach_job):
    cluster = build_forward_cluster(rate=500)
    async with attach_job(cluster) as job:
        await job.run_for(10)
        cluster.bounds[cluster.vertices[1].id] = (1, 3)
        job.restart_controller()
        await job.run_for(30)
    assert cluster.restarts == [[1, 3, 2], [1, 3, 3]]


@pytest.mark.parametrize(
    ("is_applied", "outcomes"),
    [(True, ["requested", "committed"]), (False, ["requested", "aborted", "requested", "committed"])],
)
async def test_write_with_unknown_outcome_is_read_back(attach_job, is_applied, outcomes):
    cluster = build_cluster()
    cluster.put_error = (504, is_applied)
    async with attach_job(cluster) as job:
        with pytest.raises(FlinkRequestError, match="HTTP 504"):
            await job.run_for(60)
        cluster.put_error = None
        await job.run_for(30)
    assert (job.get_outcomes(), len(cluster.restarts)) == (outcomes, 1)


async def test_rejected_write_is_recorded_and_not_repeated(attach_job):
    cluster = build_cluster()
    cluster.put_error = (400, False)
    async with attach_job(cluster) as job:
        await job.run_for(100)
    (entry,) = [entry for entry in job.history if entry.outcome == "aborted"]
    assert entry.outcome_reason.endswith("HTTP 400: RestHandlerException: Injected failure.")
    assert cluster.count_puts() == 1


async def test_write_that_crosses_another_is_repeated_without_the_timeout(attach_job):
    cluster = build_cluster()
    cluster.put_error = (409, False)
    async with attach_job(cluster) as job:
        await job.run_for(60, until=cluster.count_puts)
        cluster.put_error = None
        await job.run_for(30)
    assert job.get_outcomes()[-1] == "committed"


@pytest.mark.parametrize("has_saved_state", [True, False])
async def test_second_controller_waits_for_the_rescale_in_flight(attach_job, tmp_path, has_saved_state):
    cluster = build_cluster()
    cluster.cooldown_until_s = cluster.now_s + 120
    async with attach_job(cluster) as job:
        await job.run_for(60, until=cluster.count_puts)
        if not has_saved_state:
            next(tmp_path.glob("*.state.json")).unlink()
        job.restart_controller()
        cluster.rate *= 2
        await job.run_for(200, until=lambda: cluster.restarts)
    assert (cluster.count_puts(), job.get_outcomes()[-1]) == (1, "committed")


async def test_scale_down_stops_where_the_state_of_a_shared_slot_fits(attach_job):
    vertices = [MockVertex("events", 1, 1e-5)] + [MockVertex(name, 12, 1e-4, state_bytes=30 * GIB) for name in "ab"]
    cluster = MockCluster(vertices)
    async with attach_job(cluster, taskmanager_disk_bytes=10 * GIB, time_scale=240) as job:
        await job.run_for(600)
    assert cluster.restarts == [[1, 6, 6]]
    assert any(entry.action == "refuse" and entry.outcome_reason == "state fit" for entry in job.history)


async def test_scale_down_that_frees_no_slot_causes_no_restart(attach_job):
    cluster = MockCluster([MockVertex("events", 4, 1e-5), MockVertex("work", 4, 0.003)])
    async with attach_job(cluster, time_scale=240) as job:
        report = await job.run_for(300)
    assert "would free no slot" in report.detail.decision_reason
    assert cluster.count_puts() == 0


async def test_measured_restart_cost_delays_the_scale_down(attach_job):
    async def measure_scale_down_delay_s(restart_pause_s):
        cluster = build_cluster(parallelism=4)
        cluster.restart_pause_s = restart_pause_s
        cluster.bounds[cluster.vertices[1].id] = (1, 20)
        cluster.advance_time(200)
        start_s = cluster.now_s
        async with attach_job(cluster, time_scale=24) as job:
            await job.run_for(1500, until=cluster.count_puts)
        return cluster.now_s - start_s

    assert await measure_scale_down_delay_s(60) > 3 * await measure_scale_down_delay_s(1)


@pytest.mark.parametrize(
    ("attribute", "value", "message"),
    [
        ("scheduler_type", "Default", "jobmanager.scheduler: adaptive"),
        ("scheduler_type", None, "jobmanager.scheduler: adaptive"),
        ("has_backlog_metric", False, "events has no `pendingRecords` metric"),
        ("has_checkpoints", False, "no completed checkpoint"),
    ],
)
async def test_job_with_a_missing_feature_gets_advice_and_a_message(attach_job, attribute, value, message):
    cluster = build_cluster()
    setattr(cluster, attribute, value)
    async with attach_job(cluster) as job:
        report = await job.run_for(40)
    assert [message in text for text in report.messages] == [True]
    assert get_row(report, "work").recommended_parallelism > 2
    assert cluster.count_puts() == 0


async def test_source_without_busy_time_keeps_its_parallelism(attach_job):
    cluster = MockCluster([MockVertex("events", 3, 1e-5), MockVertex("work", 2, 0.0028)])
    cluster.is_legacy_source = True
    async with attach_job(cluster) as job:
        await job.run_for(50)
    source_parallelism, work_parallelism = cluster.get_parallelism()
    assert source_parallelism == 3
    assert work_parallelism >= 4


async def test_partial_metrics_defer(attach_job):
    cluster = build_cluster(parallelism=10, rate=9000)
    cluster.silent_subtask_count = 4
    async with attach_job(cluster) as job:
        report = await job.run_for(60)
    assert "6 of 10 subtasks" in report.detail.decision_reason
    assert cluster.count_puts() == 0


async def test_stale_metrics_defer(attach_job):
    cluster = build_cluster(parallelism=4)
    async with attach_job(cluster) as job:
        await job.run_for(30)
        cluster.metrics_frozen_until_s = math.inf
        await job.run_for(50)
    assert (job.history[-1].action, job.history[-1].outcome_reason) == ("defer", "stale metrics")


async def test_created_job_and_empty_metrics_are_waited_for(attach_job):
    cluster = build_cluster()
    cluster.state, cluster.metrics_frozen_until_s = "CREATED", math.inf
    async with attach_job(cluster) as job:
        assert (await job.run_for(10)).detail is None
        cluster.state = "RUNNING"
        assert (await job.run_for(20)).detail.decision_action == "defer"
    assert cluster.count_puts() == 0


async def test_request_count_is_independent_of_the_subtask_count(attach_job):
    clusters = [build_cluster(parallelism, slot_count=4000, max_parallelism=4000) for parallelism in (2, 2000)]
    for cluster in clusters:
        async with attach_job(cluster, apply=False) as job:
            await job.run_for(30)
    assert len(clusters[0].requests) == len(clusters[1].requests) == 2 + 3 * 10


async def test_controls_pause_rescale_manually_and_change_bounds(attach_job):
    cluster = build_cluster()
    async with attach_job(cluster) as job:
        job.controller.apply_controls(ExternalJobControls(settings=JobSettings(paused=True)))
        await job.run_for(40)
        controls = ExternalJobControls(settings=JobSettings(paused=True), manual_parallelism={"work": 9})
        job.controller.apply_controls(controls)
        await job.run_for(30)
        settings = JobSettings(paused=True, bounds={"work": Bounds(3, 7)})
        job.controller.apply_controls(ExternalJobControls(settings=settings))
        await job.run_for(30)
    assert cluster.restarts == [[1, 9], [1, 7]]
    assert cluster.bounds[cluster.vertices[1].id] == (3, 7)


async def test_rescale_does_not_wait_for_the_next_periodic_checkpoint(attach_job):
    cluster = build_cluster()
    cluster.checkpoint_interval_s, cluster.cooldown_until_s = 86_399, cluster.now_s + 60
    async with attach_job(cluster) as job:
        await job.run_for(150, until=lambda: len(job.get_outcomes()) == 2)
    assert job.get_outcomes() == ["requested", "committed"]
    assert cluster.checkpoint_count <= 4


async def test_learned_state_survives_a_new_job_id_and_files_named_by_the_id(attach_job, tmp_path):
    cluster = build_cluster(parallelism=4)
    async with attach_job(cluster) as job:
        await job.run_for(100)
        (path,) = tmp_path.glob("*.state.json")
        learned_state = JobStore(tmp_path, path.name.removesuffix(".state.json"), JOB_ID).saved.autoscaler_state
        path.rename(tmp_path / f"orders-{xxhash.xxh32_hexdigest(f'{job.client.url}/{JOB_ID}'.encode())}.state.json")
        job.restart_controller()
    name = name_job(tmp_path, job.client.url, JobSummary("b" * 32, "orders", "RUNNING"), is_name_shared=False)
    assert learned_state
    assert JobStore(tmp_path, name, "b" * 32).saved.autoscaler_state == learned_state


@pytest.mark.parametrize("slot_count", [32, 8])
async def test_override_of_another_client_is_neither_undone_nor_withdrawn(attach_job, slot_count):
    cluster = build_cluster(parallelism=4, slot_count=slot_count)
    async with attach_job(cluster, time_scale=240, rescale_timeout_s=50) as job:
        await job.run_for(20)
        cluster.bounds[cluster.vertices[1].id] = (12, 12)
        report = await job.run_for(400)
    assert cluster.bounds[cluster.vertices[1].id] == (12, 12)
    assert report.messages == ["Another client overrides the parallelism of work, so it is kept."]


@pytest.mark.parametrize(
    "config",
    [
        {"job.autoscaler.enabled": "true"},
        {"$internal.flink.version": "v1_20"},
        {},
        {"pipeline.jobvertex-parallelism-overrides": f"{{{MockVertex('work', 1, 1).id}: '12'}}"},
    ],
)
async def test_job_that_the_operator_may_size_is_not_rescaled(attach_job, config):
    cluster = build_cluster(parallelism=12)
    cluster.config = config
    async with attach_job(cluster, time_scale=240) as job:
        await job.run_for(400)
    assert cluster.restarts == []


def build_operator_config(generation):
    """The operator removes every `job.autoscaler` setting from what it deploys."""
    return {"kubernetes.jobmanager.annotations": f"flinkdeployment.flink.apache.org/generation:{generation}"}


@pytest.mark.parametrize("scales_in_place", [False, True])
async def test_operator_autoscaler_is_recognized_by_its_effects_until_it_is_disabled(attach_job, scales_in_place):
    cluster = build_cluster(parallelism=4 if scales_in_place else 12)
    cluster.config, work_id = build_operator_config(1), cluster.vertices[1].id
    if not scales_in_place:
        overrides = ",".join(f"{vertex.id}:{vertex.parallelism}" for vertex in cluster.vertices)
        cluster.config["pipeline.jobvertex-parallelism-overrides"] = overrides
    async with attach_job(cluster, time_scale=240, is_sole_autoscaler=True) as job:
        await job.run_for(20)
        cluster.bounds[work_id] = (1, 12)
        cluster.requests.clear()
        report = await job.run_for(400)
        assert {method for method, _ in cluster.requests} == {"GET"}
        assert "Advice only" in report.messages[0] and "`job.autoscaler.enabled: false`" in report.messages[0]
        assert report.recommended_slot_count < 12

        cluster.config = build_operator_config(2)
        cluster.start_execution(5)
        await job.run_for(600)
    assert cluster.bounds[work_id][1] < 12


async def test_source_without_records_does_not_make_the_job_advisory(attach_job):
    cluster = build_cluster(rate=0)
    cluster.has_backlog_metric = False
    async with attach_job(cluster) as job:
        report = await job.run_for(30)
    assert (report.detail.status.autoscaling, report.messages) == ("on", [])


async def test_unknown_state_version_is_an_error(attach_job, tmp_path):
    async with attach_job(build_cluster()) as job:
        await job.run_for(10)
        next(tmp_path.glob("*.state.json")).write_text('{"version": 2}')
        with pytest.raises(InvalidInputError, match="version"):
            job.restart_controller()


@pytest.mark.parametrize(("is_periodic", "is_only_restored"), [(False, True), (False, False), (True, True)])
async def test_job_is_not_rewound_to_a_savepoint_or_a_manual_checkpoint(attach_job, is_periodic, is_only_restored):
    cluster = build_cluster()
    cluster.has_periodic_checkpoints, cluster.is_only_restored = is_periodic, is_only_restored
    async with attach_job(cluster) as job:
        report = await job.run_for(60)
    assert {method for method, _ in cluster.requests} == {"GET"}
    assert "no completed checkpoint" in report.messages[0]


async def test_job_is_rescaled_after_a_restart_has_reset_its_checkpoint_statistics(attach_job):
    cluster = build_cluster(parallelism=4)
    async with attach_job(cluster) as job:
        await job.run_for(10)
        cluster.is_only_restored, cluster.rate = True, 3000
        await job.run_for(60)
    assert cluster.restarts


@pytest.mark.parametrize(("attribute", "value"), [("config", build_operator_config(1)), ("has_backlog_metric", False)])
async def test_bounds_do_not_rescale_a_job_that_gets_advice_only(attach_job, attribute, value):
    cluster = build_cluster(parallelism=4)
    setattr(cluster, attribute, value)
    async with attach_job(cluster, settings=JobSettings(bounds={"work": Bounds(1, 2)})) as job:
        report = await job.run_for(40)
    assert {method for method, _ in cluster.requests} == {"GET"}
    assert (report.detail.decision_action, report.recommended_slot_count) == ("recommend", 2)


async def test_reported_settings_do_not_turn_an_override_into_bounds(attach_job):
    cluster = build_cluster()
    async with attach_job(cluster, settings=JobSettings(policy="static")) as job:
        for parallelism in (2, 3, 6):
            cluster.bounds[cluster.vertices[1].id] = (1, parallelism)
            report = await job.run_for(30)
            job.controller.apply_controls(ExternalJobControls(settings=report.detail.settings))
    assert cluster.restarts == [[1, 3], [1, 6]]


@pytest.mark.parametrize(
    ("config", "cause"),
    [
        (build_operator_config(1), "--sole-autoscaler"),
        ({"pipeline.jobvertex-parallelism-overrides": f"{MockVertex('work', 1, 1).id}:4"}, "overrides"),
    ],
)
async def test_manual_rescale_against_another_client_is_refused_with_the_cause(attach_job, config, cause):
    cluster = build_cluster(parallelism=4)
    cluster.config = config
    async with attach_job(cluster) as job:
        job.controller.apply_controls(ExternalJobControls(settings=JobSettings(), manual_parallelism={"work": 9}))
        await job.run_for(10)
    assert job.history[0].action == "refuse"
    assert cause in job.history[0].reason
    assert cluster.bounds[cluster.vertices[1].id][1] == 4


@pytest.mark.parametrize(("bounds", "rate", "expected"), [((1, 2), 1000, 2), ((1, 99), 100, 1), ((7, 8), 1000, 7)])
async def test_job_with_fewer_slots_than_it_requested_is_autoscaled(attach_job, bounds, rate, expected):
    cluster = build_cluster(parallelism=7, rate=rate, slot_count=7)
    cluster.bounds[cluster.vertices[1].id] = (1, 12)
    settings = JobSettings(bounds={"work": Bounds(*bounds)})
    async with attach_job(cluster, settings=settings, rescale_timeout_s=30, time_scale=240) as job:
        report = await job.run_for(300)
    assert (report.detail.status.state, cluster.bounds[cluster.vertices[1].id][1]) == ("running", expected)


@pytest.mark.parametrize("owner_id", [JOB_ID, "b" * 32])
async def test_scale_up_takes_only_the_idle_slots_of_the_job_itself(attach_job, owner_id):
    cluster = build_cluster(slot_count=4)
    cluster.idle_slot_job_ids = [owner_id] * 2
    async with attach_job(cluster) as job:
        await job.run_for(60, until=cluster.count_puts)
    assert cluster.bounds[cluster.vertices[1].id][1] == (4 if owner_id == JOB_ID else 2)


async def test_job_that_waits_for_slots_becomes_stalled(attach_job):
    cluster = build_cluster(parallelism=4)
    async with attach_job(cluster) as job:
        await job.run_for(20)
        cluster.state = "CREATED"
        assert (await job.run_for(10)).detail.status.state == "starting"
        status = (await job.run_for(40)).detail.status
    assert (status.state, "CREATED" in status.reason) == ("stalled", True)


async def test_old_job_without_a_backlog_metric_gets_no_scale_down_advice_under_new_backpressure(attach_job):
    vertices = [MockVertex("events", 1, 1e-5), MockVertex("work", 4, 0.0028), MockVertex("store", 20, 1e-5)]
    cluster = MockCluster(vertices)
    cluster.has_backlog_metric = False
    cluster.advance_time(10_000)
    cluster.rate = 5000
    async with attach_job(cluster, apply=False) as job:
        report = await job.run_for(60)
    assert get_row(report, "store").recommended_parallelism == 20


@pytest.mark.parametrize(
    ("attribute", "value"),
    [("config", build_operator_config(1)), ("has_checkpoints", False), ("has_backlog_metric", False)],
)
async def test_job_that_gets_advice_only_keeps_its_lower_bounds_while_it_starts(attach_job, attribute, value):
    cluster = build_forward_cluster(rate=500)
    setattr(cluster, attribute, value)
    cluster.start_execution(pause_s=30)
    async with attach_job(cluster) as job:
        report = await job.run_for(60)
    assert report.messages[0].startswith("Advice only")
    assert cluster.count_puts() == 0


async def test_lower_bounds_are_raised_once_a_slow_start_has_ended(attach_job):
    cluster = build_forward_cluster(rate=500)
    cluster.start_execution(pause_s=30)
    async with attach_job(cluster, settings=JobSettings(policy="static")) as job:
        await job.run_for(40)
    assert list(cluster.bounds.values()) == [(1, 1), (2, 2), (2, 2)]


async def test_request_of_the_operator_autoscaler_is_not_modified_during_its_restore(attach_job):
    cluster = build_forward_cluster(rate=500)
    cluster.config, cluster.restart_pause_s = build_operator_config(1), 25
    async with attach_job(cluster, is_sole_autoscaler=True) as job:
        await job.run_for(20)
        cluster.bounds |= {vertex.id: (1, 3) for vertex in cluster.vertices[1:]}
        await job.run_for(60)
    assert list(cluster.bounds.values()) == [(1, 1), (1, 3), (1, 3)]


@pytest.mark.parametrize("is_applied", [True, False])
async def test_lowered_upper_bounds_are_no_override_after_a_lost_reply(attach_job, is_applied):
    cluster = build_cluster(parallelism=3, slot_count=3)
    cluster.bounds[cluster.vertices[1].id], cluster.put_error = (1, 8), (504, is_applied)
    settings = JobSettings(bounds={"work": Bounds(1, 3)})
    async with attach_job(cluster, settings=settings, rescale_timeout_s=30, time_scale=240) as job:
        with pytest.raises(FlinkRequestError):
            await job.run_for(100)
        cluster.put_error, cluster.rate = None, 100
        job.restart_controller()
        report = await job.run_for(300, until=lambda: cluster.restarts)
    assert (report.messages, cluster.restarts) == ([], [[1, 1]])


async def test_delayed_own_write_is_no_override(attach_job, monkeypatch):
    cluster, delayed_bodies = build_cluster(), []
    async with attach_job(cluster, settings=JobSettings(policy="static")) as job:
        job.controller.apply_controls(
            ExternalJobControls(settings=job.options.settings, manual_parallelism={"work": 5})
        )
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "_put_requirements", lambda body: delayed_bodies.append(body) or build_error(504))
            with pytest.raises(FlinkRequestError):
                await job.run_for(10)
        await job.run_for(20)
        cluster._put_requirements(*delayed_bodies)
        report = await job.run_for(20)
    assert (report.messages, cluster.restarts) == ([], [[1, 5]])


@pytest.mark.parametrize(
    ("state_backend", "task_heap_bytes", "expected"),
    [("HashMapStateBackend", GIB, 6), ("HashMapStateBackend", None, 1), ("EmbeddedRocksDBStateBackend", GIB, 1)],
)
async def test_scale_down_stops_where_heap_state_fits_the_heap(attach_job, state_backend, task_heap_bytes, expected):
    cluster = build_cluster(parallelism=12, rate=100, state_bytes=6 * GIB)
    cluster.state_backend, cluster.task_heap_bytes = state_backend, task_heap_bytes
    async with attach_job(cluster, time_scale=240) as job:
        await job.run_for(100)
        cluster.is_only_restored = True
        await job.run_for(100)
    assert cluster.restarts == [[1, expected]]


def test_scale_down_of_heap_state_waits_for_a_checkpoint_size():
    limits = Limits(heap_per_slot_bytes=1e9, state_bytes=None)
    assert _keep_unmeasured({"count": 4}, {"count": 1}, limits, is_mandatory=False) == {"count": 4}


async def test_heap_state_is_not_scaled_down_while_only_a_restore_is_known(attach_job):
    cluster = build_cluster(parallelism=12, rate=100, state_bytes=6 * GIB)
    cluster.state_backend, cluster.is_only_restored = "HashMapStateBackend", True
    async with attach_job(cluster, time_scale=240) as job:
        assert (await job.run_for(100)).recommended_slot_count == 12
        cluster.is_only_restored = False
        await job.run_for(200, until=lambda: cluster.restarts)
    assert cluster.restarts == [[1, 6]]
