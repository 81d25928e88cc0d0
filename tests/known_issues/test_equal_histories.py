"""Pairs of histories that leave a stopped job the same input, and whose undisturbed runs end at different watermarks.

No rule can be right for both: one run's results must be committed, and would make the other's next records late.
"""

import pytest

from tests.cluster.coordinator.test_unobserved_arrivals import InterruptedJob


def end_lagging_partition(job, has_growing_lag):
    """west lags by 10 s and ends at 65 s, or delivers those records until 100 s. The origin sets its append times."""
    job.append_delays_s["west"] = 10
    job.advance_time(20)
    job.run_epochs(40, east=0, west=10)
    for time_s in range(51, 56):
        job.run_epochs(7 if has_growing_lag else 0, east=0)
        job.run_epochs(1, east=0, west=job.time_s + 1 - time_s)
    job.run_epochs(100 - job.time_s, east=0)


def end_lagging_partition_at_the_stop(job, has_fast_clock):
    """west lags and stops at 60 s. east continues until 100 s, or writes those records at 61 s with a fast clock."""
    job.append_delays_s["east"] = 0
    job.advance_time(20)
    job.run_epochs(40, east=0, west=10)
    for time_s in range(61, 101) if has_fast_clock else ():
        job.append_record("east", time_s)
    job.run_epochs(40, **({} if has_fast_clock else {"east": 0}))


def copy_files(job, is_lagging):
    """west ends at 15 s, or delivers those records until 55 s. The copy at 55 s sets the modification times."""
    job.run_epochs(10, east=0, west=0)
    for time_s in range(11, 16):
        job.run_epochs(8 if is_lagging else 0, east=0)
        job.run_epochs(1, east=0, west=job.time_s + 1 - time_s)
    job.run_epochs(55 - job.time_s, east=0)
    job._modified_at_ms["west"] = 55_000


def hide_lag(job, is_lagging):
    """west ends at 50 s, or begins to lag by 15 s. Its append times are its event times."""
    job.append_delays_s["west"] = 0
    job.run_epochs(10, east=0, west=0)
    job.run_epochs(15 if is_lagging else 0, east=0)
    job.run_epochs(40, east=0, west=15 if is_lagging else 0)
    job.run_epochs(65 - job.time_s, east=0)


@pytest.mark.parametrize(
    ("run_history", "expected_watermarks_s"),
    [
        (end_lagging_partition, [100, 55]),
        (end_lagging_partition_at_the_stop, [100, 50]),
        (copy_files, [55, 15]),
    ],
)
def test_equal_inputs_have_different_undisturbed_watermarks(monkeypatch, run_history, expected_watermarks_s):
    inputs, watermarks_s = [], []
    for has_more_records in (False, True):
        run_history(job := InterruptedJob(monkeypatch, {"events": ["east", "west"]}, "none"), has_more_records)
        inputs.append((job.time_s, job.sources["events"].partitions, job._modified_at_ms))
        watermarks_s.append(job.run_epochs(200))
    assert inputs[0] == inputs[1]
    assert watermarks_s == expected_watermarks_s


@pytest.mark.parametrize("is_lagging", [False, True])
def test_watermark_waits_for_a_partition_that_is_less_than_the_idle_timeout_behind(monkeypatch, is_lagging):
    hide_lag(job := InterruptedJob(monkeypatch, {"events": ["east", "west"]}, "none"), is_lagging)
    assert job.run_epochs(200) == 50
