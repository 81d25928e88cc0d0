"""State that does not fit, in the coordinator's virtual time."""

import pytest

from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.test_state_fit import (
    LARGE_KEY_GROUPS,
    SPREAD_PLACEMENT,
    get_max_disk_fraction,
    set_state_sizes,
)


@pytest.mark.xfail(reason="A restart can overfill a disk", strict=True, raises=AssertionError)
def test_resumed_job_is_placed_by_the_sizes_of_its_key_groups():
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    set_state_sizes(cluster, LARGE_KEY_GROUPS)
    cluster.change_record(desired_state="cancelled")
    cluster.scheduler.run_for(10)
    cluster.change_record(desired_state="running")
    cluster.run_rescale(parse_placement("a0", "a1 b0 c0"))
    assert get_max_disk_fraction(cluster) <= 1
