"""The driver between a leader's tables and the control loop, with scripted summaries."""

import time
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import Bounds, JobSettings
from streamscale.cluster.controller.archive import Archive
from streamscale.cluster.controller.autoscaling import AutoscalingDriver
from streamscale.cluster.controller.job_table import JobTable
from streamscale.cluster.controller.tracked_job import TrackedJob
from streamscale.cluster.records import JobRecord, JobSummary, ProgramRef
from streamscale.control.views import ClusterSettings, NodeView
from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import NodeCapacity
from tests.support.reported_jobs import GRAPH

CAPACITY = NodeCapacity(slot_count=2, memory_bytes=2**32, disk_bytes=1000)
PLACEMENT = dict.fromkeys(GRAPH.groups, (Slot("a", 0),))
RECORD = JobRecord("job", GRAPH, ProgramRef("program"), "shard")


class ScriptedLeader:
    """One job runs on the cluster's only node."""

    def __init__(self, store):
        self.nodes = Mock(nodes={}, provisioning_error="")
        self.nodes.get_cluster_settings.return_value = ClusterSettings(CAPACITY, max_nodes=1)
        self.nodes.get_views.return_value = [NodeView("a", CAPACITY, is_ready=True)]
        archive = Archive(store, 0)
        self.table = JobTable(AsyncMock(), archive)
        self.job = self.table.jobs["job"] = TrackedJob(RECORD, 1, time.time())
        tasks = Mock(create_task=lambda coroutine: coroutine.close())
        self.driver = AutoscalingDriver(self.table, self.nodes, archive, store, tasks)

    def receive_summary(self, **fields):
        summary = replace(JobSummary("job", time.time(), "running", 1, 1, PLACEMENT), **fields)
        self.table.accept_summary(msgspec.msgpack.encode(summary))


@pytest.fixture
def leader(object_store):
    yield (leader := ScriptedLeader(object_store))
    assert not leader.driver.error_count


@pytest.mark.parametrize("state_bytes", [100, 1400])
async def test_bounds_that_the_job_satisfies_take_effect_without_a_move(leader, state_bytes):
    leader.job.set_record(replace(RECORD, settings=JobSettings(bounds={"count": Bounds(1, 16)})), 2)
    placement, shares = PLACEMENT | {"count": (Slot("a", 0), Slot("a", 1))}, {"count": (0.3, 0.7)}
    leader.receive_summary(placement=placement, shares=shares, state_bytes={"count": state_bytes})
    await leader.driver.run_cycle()
    request = leader.job.request
    assert (request.placement, request.shares, request.new_bounds) == (placement, shares, {"count": (1, 16)})


async def test_request_that_does_not_fit_the_job_record_is_an_error_of_that_job_alone(object_store):
    leader = ScriptedLeader(object_store)
    settings, variables = JobSettings(bounds={"count": Bounds(1, 16)}), {"table": "x" * 1_399_900}
    leader.job.set_record(replace(RECORD, settings=settings, variables=variables), 2)
    leader.receive_summary()
    await leader.driver.run_cycle()
    assert (leader.job.request, leader.job.is_writing_request, leader.driver.error_count) == (None, False, 1)


def test_job_is_listed_while_its_last_evaluation_found_holds(leader):
    leader.receive_summary()
    leader.driver.evaluate_job(leader.job, time.time())
    for holds, expected_names in (([Mock()], ["job"]), ([], [])):
        leader.driver.loop.jobs["job"].autoscaler.list_holds = Mock(return_value=holds)
        leader.driver.evaluate_job(leader.job, time.time())
        assert leader.driver.list_jobs_with_holds() == expected_names


@pytest.mark.parametrize("clock_offset_s", [-60, 0, 60])
@pytest.mark.parametrize(("age_s", "expected_deferral"), [(0, None), (30, "stale_metrics")])
def test_age_of_metrics_does_not_depend_on_the_coordinators_clock(leader, clock_offset_s, age_s, expected_deferral):
    now_s = time.time()
    metrics = JobMetrics(now_s + clock_offset_s, 1, 1, dict.fromkeys(GRAPH.group_names, OperatorMetrics(1, 1.0)))
    leader.receive_summary(time_s=metrics.time_s, metrics=metrics)
    leader.driver.evaluate_job(leader.job, now_s + age_s)
    assert leader.driver.get_decision("job").deferral == expected_deferral
