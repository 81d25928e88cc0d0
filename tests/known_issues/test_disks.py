"""State that does not fit, in the coordinator's virtual time."""

import pytest

from streamscale.cluster.coordinator.measurements import JobMeasurements
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.test_state_fit import LARGE_KEY_GROUPS, SPREAD_PLACEMENT, restart_job, set_state_sizes


@pytest.mark.xfail(reason="A restart can overfill a disk", strict=True, raises=AssertionError)
def test_resumed_job_counts_the_large_keys_of_a_checkpoint_with_only_totals(monkeypatch):
    monkeypatch.setattr(JobMeasurements, "encode_changed_key_groups", lambda *_: {})  # as in 0.4
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    set_state_sizes(cluster, LARGE_KEY_GROUPS)
    restart_job(cluster, has_takeover=True)
    assert cluster.run_rescale(parse_placement("a0", "a1 b0 c0")).outcome == "refused"
