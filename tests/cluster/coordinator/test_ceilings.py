from collections import deque

import pytest

from streamscale.cluster.coordinator.event_time.ceilings import FiringCeiling
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import DueRange, EpochWatermark


def add_report(ceiling, time_ms, input_ms, ranges, fired_count):
    reported = EpochWatermark(current=Watermark(time_ms), input_ms=input_ms)
    ceiling.add_report(EpochWatermark(), reported, ranges, fired_count)


def test_timer_ceiling_advances_after_many_timers_of_one_time():
    ceiling = FiringCeiling(0, EpochWatermark(current=Watermark(999)))
    add_report(ceiling, 1000, 5000, [DueRange(900, 4000, 1)], fired_count=10_000)
    assert ceiling.plan_epoch(10, is_firing=False) > Watermark(1000)


def test_window_closes_without_a_report_only_after_a_small_one():
    ceiling = FiringCeiling(1000, EpochWatermark(current=Watermark(1500)))
    add_report(ceiling, 1500, 1500, [DueRange(2000, 2000, 1)], fired_count=0)
    assert ceiling.plan_epoch(10, is_firing=False) == Watermark(1999)
    add_report(ceiling, 2500, 2500, [], fired_count=15)
    assert ceiling.plan_epoch(10, is_firing=False) == Watermark(4999)
    add_report(ceiling, 3500, 3500, [], fired_count=100)
    assert ceiling.plan_epoch(10, is_firing=False) == Watermark(3999)


def run_pipeline(window_size_ms, depth, input_times_ms):
    """One result is due every 10 ms, and the firing limit is 20. Return the number that each epoch fires."""
    ceiling = FiringCeiling(window_size_ms, EpochWatermark(current=Watermark(0), input_ms=0))
    running, time_ms, fired_counts = deque(), 0, []
    for input_ms in input_times_ms:
        planned = EpochWatermark(ceiling=ceiling.plan_epoch(20, False, len(running)))
        previous_ms, time_ms = time_ms, max(time_ms, min(input_ms, planned.ceiling.time_ms))
        current = min(Watermark(time_ms), max(Watermark(previous_ms), planned.ceiling))
        reached_ms = min(input_ms, time_ms + (time_ms == previous_ms))  # A blocked source takes one more record.
        reported = EpochWatermark(current=current, input_ms=reached_ms, lookahead_ms=ceiling.lookahead_ms)
        ranges = [] if window_size_ms else [DueRange(time_ms + 1, time_ms + 2000, 200)]
        fired_counts.append(time_ms // 10 - previous_ms // 10)
        running.append((planned, reported, ranges, fired_counts[-1], time_ms < input_ms))
        if len(running) == depth:
            ceiling.add_report(*running.popleft())
    return fired_counts


@pytest.mark.parametrize("window_size_ms", [0, 10], ids=["timers", "windows"])
@pytest.mark.parametrize("depth", [6, 16])
def test_every_running_epoch_of_a_backlog_fires_about_one_limit(window_size_ms, depth):
    fired_counts = run_pipeline(window_size_ms, depth, [10**9] * 300)[-100:]
    assert 15 <= min(fired_counts) <= max(fired_counts) <= 30


@pytest.mark.parametrize("window_size_ms", [0, 10], ids=["timers", "windows"])
def test_ceiling_does_not_accumulate_while_the_input_is_below_it(window_size_ms):
    fired_counts = run_pipeline(window_size_ms, 16, [*range(10_000, 20_000, 10), *[10**9] * 50])
    assert max(fired_counts[-100:]) <= 70
