"""Finds the intervals after a start or a move of key groups in which an operator's caches are cold."""

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.samples import Interval
from streamscale.autoscaler.steps import StepDetector
from streamscale.autoscaler.timing import MIN_MEASURED_S

# Hits and misses can alternate, so a warm-up ends only after this time without misses.
MIN_WARM_S = 2 * MIN_MEASURED_S
MAX_WARM_UP_RATIO = 2.0  # to Timing.smoothing_s
MIN_COLD_COST_RATIO = 1.5
# A cost that rests on fewer records can be that of a few one-time calls, such as those that load a model.
MIN_COST_RECORD_COUNT = 30
# A scale-up and the scale-down after it would each cause a warm-up, so the backlog of one may last for this many.
DRAIN_WARM_UP_COUNT = 4.0


class WarmUp(msgspec.Struct, frozen=True, gc=False):
    """A higher cost after a move can be permanent. Its end is awaited only if such a cost has ended before."""

    is_expected: bool = False
    # The other fields describe the time since the last start or move.
    age_s: float = 0.0
    cold_s: float = 0.0  # age_s after the last interval with misses
    warm_s: float = MIN_WARM_S  # since that interval
    # Of the first MIN_WARM_S and MIN_COST_RECORD_COUNT records, without the fixed cost.
    initial_busy_s: float = 0.0
    initial_record_count: float = 0.0
    # Of the time since.
    later_busy_s: float = 0.0
    later_record_count: float = 0.0

    @property
    def is_active(self) -> bool:
        return self.warm_s < MIN_WARM_S

    def get_drain_s(self) -> float:
        """Return the time that the backlog of the last warm-up may take to drain, or 0 long after it."""
        drain_s = DRAIN_WARM_UP_COUNT * self.cold_s
        return drain_s if self.age_s < self.cold_s + 2 * drain_s else 0.0

    def begin_execution(self, config: JobConfig, is_resized: bool) -> "WarmUp":
        if not (self.is_expected or is_resized or self._is_overdue(config)):
            return self  # a migration can coincide with the end of the first warm-up
        return WarmUp(self.is_expected, warm_s=0.0 if self.is_expected else MIN_WARM_S)

    def add_interval(self, config: JobConfig, interval: Interval, busy_s: float, has_misses: bool) -> "WarmUp":
        state = replace(self, age_s=self.age_s + interval.duration_s)
        if self.age_s < MIN_WARM_S or self.initial_record_count < MIN_COST_RECORD_COUNT:
            record_count = self.initial_record_count + interval.records_in
            state = replace(state, initial_busy_s=self.initial_busy_s + busy_s, initial_record_count=record_count)
        elif not self._is_overdue(config):
            record_count = self.later_record_count + interval.records_in
            state = replace(state, later_busy_s=self.later_busy_s + busy_s, later_record_count=record_count)
        if not self.is_active:
            return state
        if not has_misses:
            return replace(state, warm_s=self.warm_s + min(interval.duration_s, MIN_MEASURED_S))
        if state._is_overdue(config):
            return WarmUp(age_s=state.age_s)
        return replace(state, cold_s=state.age_s, warm_s=0.0)

    def compare_cost(self, config: JobConfig, cost_s: float, steps: StepDetector) -> "WarmUp":
        """Expect warm-ups if cost_s is below the initial cost by more than the noise that steps has measured."""
        if self.later_record_count > self.initial_record_count:  # cost_s can still include the initial cost
            cost_s = min(cost_s, self.later_busy_s / self.later_record_count)
        warm_busy_s = cost_s * self.initial_record_count
        tolerance_s = steps.get_tolerance((warm_busy_s + self.initial_busy_s) / 2)
        min_busy_s = max(MIN_COLD_COST_RATIO * warm_busy_s, warm_busy_s + max(tolerance_s, MIN_MEASURED_S))
        has_fallen = cost_s > 0 and self.initial_busy_s > min_busy_s
        return replace(self, is_expected=True) if has_fallen and not self._is_overdue(config) else self

    def _is_overdue(self, config: JobConfig) -> bool:
        return self.age_s > MAX_WARM_UP_RATIO * config.timing.smoothing_s
