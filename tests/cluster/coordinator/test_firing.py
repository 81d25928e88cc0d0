from collections import deque

import numpy as np
import pytest

from streamscale.cluster.coordinator.event_time.firing import FiringSchedule
from streamscale.engine.operators.timed import build_due_ranges
from streamscale.graph.key_groups import mix_integers
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import TIMER_LOOKAHEAD_MS, DueRange, EpochWatermark

START_MS = 1_700_000_000_000
INPUT_MS = START_MS + 10_000_000
LIMIT = 1000


def list_fired_counts(due_times_ms, in_flight_count, period_ms=None):
    """Return the timers that each epoch fires on the way to INPUT_MS. With period_ms, each sets another."""
    schedule, reports, fired_counts = FiringSchedule(Watermark(START_MS), has_timers=True), deque(), []
    hashes = mix_integers(np.arange(len(due_times_ms)))
    while schedule.watermark < Watermark(INPUT_MS):
        assert len(fired_counts) < 2000
        watermark = schedule.plan_epoch(INPUT_MS, LIMIT, 0.0)
        fired_counts.append(0)
        while (is_covered := watermark.current.select_covered(due_times_ms, hashes)).any():
            fired_counts[-1] += int(is_covered.sum())
            due_times_ms[is_covered] += period_ms or 2**60
        announced_ms = due_times_ms[due_times_ms <= INPUT_MS + TIMER_LOOKAHEAD_MS]
        times_ms, counts = np.unique(announced_ms, return_counts=True)
        ranges = build_due_ranges((times_ms, times_ms, counts))
        reports.append((watermark, ranges, fired_counts[-1], int((due_times_ms <= INPUT_MS).sum())))
        if len(reports) >= in_flight_count:
            schedule.add_report(*reports.popleft())
    return fired_counts


@pytest.mark.parametrize("in_flight_count", [1, 6])
@pytest.mark.parametrize(
    "build_delays_ms",
    [
        lambda generator: np.full(100_000, 60_000),
        lambda generator: generator.integers(1, 5_000_000, 100_000),
        lambda generator: np.append(np.full(90_000, 777), generator.integers(1, 2000, 10_000)),
    ],
)
def test_epochs_fire_about_their_limit(build_delays_ms, in_flight_count):
    fired_counts = list_fired_counts(START_MS + build_delays_ms(np.random.default_rng(1)), in_flight_count)
    assert sum(fired_counts) == 100_000
    assert max(fired_counts) < 1.5 * LIMIT
    assert len(fired_counts) < 130


@pytest.mark.parametrize("in_flight_count", [1, 6])
def test_periodic_timers_cross_a_jump_in_bounded_steps(in_flight_count):
    fired_counts = list_fired_counts(START_MS + 1 + 50 * np.arange(100), in_flight_count, period_ms=5000)
    assert sum(fired_counts) == 200_000
    assert max(fired_counts) < 3 * LIMIT
    assert len(fired_counts) < 300


def test_result_is_due_since_the_input_watermark_passed_it():
    schedule, ranges = FiringSchedule(Watermark(0), has_timers=False), [DueRange(2000, 2000, 15)]
    due_times_s = []
    for now_s, input_ms in [(1.0, 1500), (2.0, 2500), (3.0, 3500)]:
        watermark = schedule.plan_epoch(input_ms, 1, now_s)
        schedule.add_report(watermark, ranges, 0, 0)
        due_times_s.append(schedule.take_due_since_s(watermark, ranges))
    assert due_times_s == [None, 2.0, 2.0]


def test_only_a_growing_backlog_is_an_overload():
    schedule, overloads = FiringSchedule(Watermark(0), has_timers=False), []
    for due_count in (1_000_000, 900_000, 2_100_000, 1_500_000):
        schedule.add_report(EpochWatermark(), [], 0, due_count)
        overloads.append(schedule.is_overloaded)
    assert overloads == [False, False, True, False]
