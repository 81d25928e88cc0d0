"""State that does not fit, in the coordinator's virtual time."""

import pytest

from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.processes import JOB
from tests.cluster.coordinator.test_state_fit import (
    LARGE_KEY_GROUPS,
    SPREAD_PLACEMENT,
    restart_job,
    set_state_sizes,
)


@pytest.mark.xfail(reason="A restart can overfill a disk", strict=True, raises=AssertionError)
def test_resumed_job_counts_state_that_grew_after_the_last_report():
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    attempt = cluster.list_coordinators()[0].core.jobs[JOB].state.attempt
    report_epoch = attempt.load_report_epoch
    cluster.run_until(lambda: attempt.load_report_epoch > report_epoch)
    set_state_sizes(cluster, LARGE_KEY_GROUPS, elapsed_s=1)
    restart_job(cluster, has_takeover=False)
    assert cluster.run_rescale(parse_placement("a0", "a1 b0 c0")).outcome == "refused"
