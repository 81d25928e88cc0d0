"""Open bugs of the policy for functions with a per-key cache."""

import pytest

from tests.autoscaler.record_job import RecordJob


@pytest.mark.xfail(reason="A scale-down ignores the cost of refilling caches", strict=True, raises=AssertionError)
def test_job_with_a_cache_does_not_stay_undersized_after_its_first_scale_down():
    job = RecordJob(150, lambda _: 0.01, key_count=2500, has_random_keys=False, miss_s=0.06).run_for(100)
    assert job.sizes[-1] >= 3 or job.lags_s[-1] < 5
