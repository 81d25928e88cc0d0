import pytest

from tests.autoscaler.record_job import RecordJob


@pytest.mark.xfail(reason="A rise directly after a dip is measured late", strict=True, raises=AssertionError)
def test_rise_after_a_dip_lags_under_five_seconds():
    job = RecordJob(100, lambda _: 0.02).run_for(100)
    job.rate = 30
    job.run_for(60).rate = 450
    assert max(job.run_for(55).lags_s[160:]) < 5
