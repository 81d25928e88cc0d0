"""A stop lengthens no idle timeout that starts after it, and shortens none."""

import pytest

from tests.cluster.coordinator.test_unobserved_arrivals import LAYOUTS, InterruptedJob


@pytest.fixture(params=["stop", "slow epoch"])
def interruption(request):
    return request.param


@pytest.fixture(params=LAYOUTS)
def job(request, monkeypatch, interruption):
    job = InterruptedJob(monkeypatch, LAYOUTS[request.param], interruption)
    job.run_epochs(10, east=0, west=0)
    return job


@pytest.mark.parametrize("active_s", [0, 1, 10])
def test_partition_that_falls_silent_after_a_stop_becomes_idle_in_time(job, active_s):
    job.run_interruption((300, {"east": 0, "west": 0}))
    job.run_epochs(active_s, east=0, west=0)
    end_s = job.time_s
    assert job.run_epochs(30, east=0) == end_s
    assert job.run_epochs(10, east=0) == job.time_s


def test_outage_that_began_during_a_stop_starts_no_timeout(job):
    job.run_interruption((5, {"east": 0, "west": 0}), (300, {}))
    job.run_epochs(100)
    assert job.run_epochs(29, east=0) == 15
    assert job.run_epochs(10, east=0) == job.time_s
