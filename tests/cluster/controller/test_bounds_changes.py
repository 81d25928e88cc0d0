import pytest
from msgspec.structs import replace

from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import Bounds, JobSettings
from streamscale.cluster.controller.job_changes import (
    apply_code,
    get_changed_bounds,
    keep_bounds_pending,
    validate_bounds_fit,
)
from streamscale.cluster.records import JobRecord, JobSummary, ProgramRef, VersionOrigin
from streamscale.errors import InvalidInputError
from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import NodeCapacity
from tests.support.reported_jobs import GRAPH

RECORD = JobRecord("job", GRAPH, ProgramRef("old"), "shard")


def limit_parallelism(count):
    return replace(RECORD, settings=JobSettings(bounds={"count": Bounds(1, count)}))


def test_submission_does_not_apply_bounds_that_await_a_rescale():
    previous = limit_parallelism(1)
    record = keep_bounds_pending(previous, apply_code(previous, ProgramRef("new"), GRAPH, VersionOrigin()))
    assert record.graph.groups["count"].max_parallelism == 8
    assert get_changed_bounds(record) == {"count": (1, 1)}


def test_bounds_are_refused_if_the_state_would_not_fit():
    placement = {"count": tuple(Slot(node_id, 0) for node_id in "abcd")}
    summary = JobSummary("job", 0, "running", 1, 1, placement, state_bytes={"count": 70 << 20})
    capacity = NodeCapacity(1, 1 << 30, 50 << 20)
    validate_bounds_fit(RECORD, limit_parallelism(2), summary, capacity)
    with pytest.raises(InvalidInputError, match="70 MiB of state need 2 to fit"):
        validate_bounds_fit(RECORD, limit_parallelism(1), summary, capacity)


def test_bounds_of_a_cancelled_job_are_refused_unless_its_state_is_dropped():
    summary = JobSummary("job", 0, "cancelled", 1, 1, {}, state_bytes={"count": 70 << 20})
    capacity = NodeCapacity(1, 1 << 30, 50 << 20)
    with pytest.raises(InvalidInputError, match="70 MiB of state need 2 to fit"):
        validate_bounds_fit(RECORD, limit_parallelism(1), summary, capacity)
    without_state = apply_code(limit_parallelism(1), RECORD.program, GRAPH, VersionOrigin(), ["count"])
    validate_bounds_fit(RECORD, without_state, summary, capacity)


def test_bounds_are_refused_if_large_key_groups_would_not_fit():
    placement = {"count": tuple(Slot(node_id, 0) for node_id in "abcd")}
    metrics = JobMetrics(0, 1, 1, {"count": OperatorMetrics(state_parallelism=4)})
    summary = JobSummary("job", 0, "running", 1, 1, placement, metrics=metrics, state_bytes={"count": 100 << 20})
    with pytest.raises(InvalidInputError, match="100 MiB of state need 4 to fit"):
        validate_bounds_fit(RECORD, limit_parallelism(3), summary, NodeCapacity(1, 1 << 30, 45 << 20))
