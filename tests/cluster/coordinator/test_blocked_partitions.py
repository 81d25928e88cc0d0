"""A blocked partition holds the watermark, but is no input that makes other partitions idle."""

import pytest

from tests.support.watermark_job import SeriesSource, WatermarkJob

pytestmark = [
    pytest.mark.parametrize("fault", [None, "roll_back", "hand_over"]),
    pytest.mark.parametrize("source_partitions", [["ab"], ["a", "b"]]),
]


def start_blocked_job(monkeypatch, source_partitions, fault):
    """Return a job whose partition "a" is blocked from 10 s on, and the result of its get_blocked_partitions."""
    job = WatermarkJob(monkeypatch, {names: SeriesSource(names) for names in source_partitions})
    job.fault, blocked = fault, {"a": "an open transaction"}
    assert job.run_epochs(10, a=0, b=0) == 10
    job.sources[source_partitions[0]].get_blocked_partitions = lambda: blocked
    return job, blocked


def test_outage_with_a_blocked_partition_makes_no_other_idle(monkeypatch, source_partitions, fault):
    job, blocked = start_blocked_job(monkeypatch, source_partitions, fault)
    job.run_epochs(90)
    blocked.clear()
    assert job.run_epochs(20, a=0) == 10
    assert job.run_epochs(20, a=0) == job.time_s


def test_blocked_partition_is_idle_only_a_timeout_after_it_is_unblocked(monkeypatch, source_partitions, fault):
    job, blocked = start_blocked_job(monkeypatch, source_partitions, fault)
    assert (job.run_epochs(60, b=0), job.run_epochs(60), job.run_epochs(60, b=0)) == (10, 10, 10)
    blocked.clear()
    assert job.run_epochs(20, b=0) == 10
    assert job.run_epochs(20, b=0) == job.time_s
