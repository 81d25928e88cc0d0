"""A pause of the input near the end of a backlog moves the watermark as it does in the undisturbed run."""

import pytest

from tests.support.watermark_job import SeriesSource, WatermarkJob


@pytest.fixture
def job(monkeypatch):
    job = WatermarkJob(monkeypatch, {"events": SeriesSource(["east"])})
    job.advance_time(100)
    return job


def append_backlog(job, duration_s, lag_s):
    """Append 10 records per second without an epoch."""
    for _ in range(duration_s):
        job.advance_time(1)
        for index in range(-9, 1):
            job.append_record("east", job.time_s - lag_s + index / 10)


@pytest.mark.parametrize("rollback_count", [1, 2])
def test_record_ahead_of_the_usual_lag_at_the_end_of_a_backlog_is_a_jump(job, rollback_count):
    job.run_epochs(10, east=40)
    append_backlog(job, 30, 40)
    for _ in range(rollback_count):
        job.roll_back()
        assert job.run_epochs(2, east=20) == 100


def test_fast_clock_in_a_gradual_flush_is_a_jump(job):
    job.run_epochs(10, east=0)
    job.run_epochs(100)
    for time_s in [*(110 + index / 10 for index in range(301)), 170]:
        job.append_record("east", time_s)
    assert job.run_epochs(1) == 140


def test_gap_at_the_end_of_a_backlog_is_a_jump_in_a_series_with_fast_clocks(job):
    for lag_s in (0, 0, -20, 0, 0, 0):
        job.run_epochs(1, east=lag_s)
    job.advance_time(40)
    append_backlog(job, 30, 40)
    job.roll_back()
    assert job.run_epochs(1, east=20) == 136
