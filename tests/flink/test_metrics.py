import pytest

from streamscale.flink.metrics import Reading, VertexCounters

# Seconds of an unfinished idle or backpressured period that Flink counts as busy in consecutive readings.
MISCOUNTED_S = [0.5, 4.5, 1.0, 3.0, 0.2, 4.9, 2.0, 0.0]


def accumulate_busy_time(rate, busy_fraction, backpressured_fraction):
    readings = []
    for index, miscounted_s in enumerate(MISCOUNTED_S):
        uptime_s = 100 + 10 * index
        busy_s = busy_fraction * uptime_s + miscounted_s
        backpressured_s = max(0, backpressured_fraction * uptime_s - miscounted_s)
        readings.append(Reading(1, uptime_s, busy_s, busy_s, backpressured_s, rate * uptime_s, rate * uptime_s, None))
    counters = VertexCounters(readings[0], readings[0].uptime_s)
    totals = []
    for reading in readings[1:]:
        counters.add_reading(reading, reading.uptime_s)
        totals.append(counters.get_metrics(reading.uptime_s).busy_s)
    return totals


def test_idle_subtask_has_no_busy_time():
    assert accumulate_busy_time(rate=0, busy_fraction=0, backpressured_fraction=0) == [0] * 7


def test_long_backpressured_periods_do_not_change_the_cost_per_record():
    totals = accumulate_busy_time(rate=100, busy_fraction=0.2, backpressured_fraction=0.8)
    assert totals == pytest.approx([2, 4, 6, 8, 10, 12, 14], abs=0.7)
