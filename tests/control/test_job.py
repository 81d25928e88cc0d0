import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import Bounds, JobSettings
from streamscale.control.job import ManagedJob
from streamscale.control.views import JobView
from streamscale.scheduler.demand import GroupDemand
from tests.support.reported_jobs import GRAPH


@pytest.mark.parametrize(
    ("archived_demand", "expected_parallelism"),
    [({"count": GroupDemand(9, 1.0)}, 4), ({"removed": GroupDemand(9, 1.0)}, 3), (None, 3)],
    ids=["other bounds", "other graph", "no archive"],
)
def test_resumed_job_starts_within_its_bounds_at_a_size_that_holds_its_state(archived_demand, expected_parallelism):
    settings = JobSettings(bounds={"count": Bounds(1, 4)})
    view = JobView("job", GRAPH, settings, initial_demand=archived_demand, state_bytes={"count": 2000})
    demand = ManagedJob(view, Environment(disk_per_node_bytes=1000), None).demand
    assert demand.keys() == GRAPH.groups.keys()
    assert (demand["count"].parallelism, demand["count"].state_bytes) == (expected_parallelism, 2000)


def test_dropped_state_needs_no_disk():
    view = JobView(
        "job", GRAPH, JobSettings(), initial_demand={"count": GroupDemand(1, 1.0, 2000)}, state_bytes={"count": 0}
    )
    assert ManagedJob(view, Environment(disk_per_node_bytes=1000), None).demand["count"] == GroupDemand(1, 1.0, 0)
