"""Estimates how many of an operator's windows or timers fire, when, and at what cost."""

import statistics

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.samples import Interval
from streamscale.autoscaler.steps import CONFIRMING_INTERVAL_COUNT
from streamscale.autoscaler.timing import MIN_MEASURED_S


class Cycle(msgspec.Struct, frozen=True, gc=False):
    """The time from the start of one burst of firings to the start of the next."""

    start_s: float
    duration_s: float = 0.0
    due_count: float = 0.0
    record_count: float = 0.0  # of the operator's input
    excess_count: float = 0.0  # the firings that would be overdue if they ran at their mean rate
    max_excess_count: float = 0.0


class Firings(msgspec.Struct, frozen=True):
    open_cycle: Cycle
    cycles: tuple[Cycle, ...] = ()
    # Sums that decay in each interval with a firing.
    fired_count: float = 0.0
    busy_s: float = 0.0
    output_count: float = 0.0
    # Medians over cycles, since a rescale can hide a part of one.
    rate: float = 0.0
    input_rate: float = 0.0
    period_s: float = 0.0  # 0 if unknown
    burst_count: float = 0.0  # the firings that become due at once
    next_time_s: float = 0.0
    next_firing_in_s: float | None = None  # as last reported

    def add_interval(
        self, time_s: float, interval: Interval, sample: OperatorMetrics, output_ratio: float, smoothing_s: float
    ) -> "Firings":
        """output_ratio is the operator's output per input record. The rest of its output stems from firings."""
        cycle, cycles = self._advance_cycle(time_s, interval, sample.window_s, smoothing_s)
        known = cycles or (replace(cycle, duration_s=max(cycle.duration_s, sample.window_s or smoothing_s)),)
        rate = statistics.median_high(each.due_count / each.duration_s for each in known)
        period_s = sample.window_s or statistics.median_low([each.duration_s for each in cycles] or [0.0])
        burst_count = rate * sample.window_s or statistics.median_high(each.max_excess_count for each in known)
        next_time_s = self.next_time_s  # an idle watermark does not postpone it
        if sample.next_firing_in_s is None:
            next_time_s = cycle.start_s + period_s
        elif sample.next_firing_in_s != self.next_firing_in_s:
            next_time_s = time_s + sample.next_firing_in_s
        has_fired = interval.fired_count > 0
        decay = smoothing_s / (smoothing_s + interval.duration_s * has_fired)
        return Firings(
            cycle,
            cycles,
            decay * self.fired_count + interval.fired_count,
            decay * self.busy_s + interval.firing_busy_s,
            decay * self.output_count + (interval.records_out - output_ratio * interval.records_in) * has_fired,
            rate,
            statistics.median_high([each.record_count / each.duration_s for each in cycles] or [0.0]),
            period_s,
            max(burst_count, sample.next_firing_count),
            next_time_s,
            sample.next_firing_in_s,
        )

    def _advance_cycle(
        self, time_s: float, interval: Interval, window_s: float, smoothing_s: float
    ) -> tuple[Cycle, tuple[Cycle, ...]]:
        cycle, cycles, start_s = self.open_cycle, self.cycles, time_s - interval.duration_s
        age_s, count = start_s - cycle.start_s, interval.newly_due_count
        # The duration_s of the open cycle ends with the last interval in which firings became due.
        follows_gap = age_s - cycle.duration_s > interval.duration_s / 2
        if count and age_s >= (2 * MIN_MEASURED_S if follows_gap else max(smoothing_s, window_s)):
            duration_s = round(age_s / window_s) * window_s or age_s if window_s else age_s
            cycles = (*cycles, replace(cycle, duration_s=duration_s))[-CONFIRMING_INTERVAL_COUNT:]
            cycle = Cycle(start_s)
        excess_count = max(cycle.excess_count + count - self.rate * interval.duration_s, 0.0)
        return Cycle(
            cycle.start_s,
            time_s - cycle.start_s if count else cycle.duration_s,
            cycle.due_count + count,
            cycle.record_count + interval.records_in,
            excess_count,
            max(cycle.max_excess_count, excess_count),
        ), cycles
