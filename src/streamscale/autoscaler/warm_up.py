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
# A warm-up can take this multiple of the work of the largest one that has been measured.
MAX_WORK_RATIO = 1.5


class Work(msgspec.Struct, frozen=True, gc=False):
    """Busy seconds or records. A per-key cache needs a fixed total to fill, and a model a fixed amount per subtask."""

    total: float = 0.0
    per_subtask: float = 0.0

    def add_amount(self, amount: float, parallelism: int) -> "Work":
        return Work(self.total + amount, self.per_subtask + amount / parallelism)


class WarmUp(msgspec.Struct, frozen=True, gc=False):
    """A higher cost after a move can be permanent. Its end is awaited only if such a cost has ended before."""

    is_expected: bool = False
    max_work: Work | None = None  # the busy seconds beyond the warm cost, of the largest warm-up
    # Since the first of the latest series of moves, which can interrupt each other's warm-ups.
    series_busy: Work = Work()
    series_records: Work = Work()
    # The other fields describe the time since the last start or move.
    ignored_work: Work = Work()  # the busy seconds that have been attributed to misses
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

    def get_drain_s(self, lag_s: float) -> float:
        """Return the time that the backlog of the last warm-up may take to drain, or 0 if lag_s has another cause."""
        drain_s = DRAIN_WARM_UP_COUNT * self.cold_s
        return drain_s if self.age_s < self.cold_s + 2 * drain_s and lag_s < drain_s else 0.0

    def may_be_cold(self, config: JobConfig) -> bool:
        """Return whether a known warm-up can explain all work since the last move, even if no misses were detected."""
        max_busy_s = MAX_WORK_RATIO * self.max_work.total if self.is_expected and self.max_work else 0.0
        return 0 < self.initial_busy_s + self.later_busy_s < max_busy_s and not self.is_overdue(config)

    def begin_execution(self, config: JobConfig, is_resized: bool, is_cost_rising: bool) -> "WarmUp":
        """A cost that was rising before a move needs no misses to exceed its estimate afterwards, so it is measured."""
        if not (self.is_expected or is_resized or self.is_overdue(config)):
            return self  # a migration can coincide with the end of the first warm-up
        warm_s = 0.0 if self.is_expected and not is_cost_rising else MIN_WARM_S
        state = WarmUp(self.is_expected, self.max_work, warm_s=warm_s)
        if self.is_overdue(config):
            return state
        return replace(state, series_busy=self.series_busy, series_records=self.series_records)

    def add_interval(
        self, config: JobConfig, interval: Interval, parallelism: int, busy_s: float, miss_s: float
    ) -> "WarmUp":
        """miss_s is the part of busy_s beyond the estimated cost, or 0 if that is insignificant."""
        state = replace(
            self,
            age_s=self.age_s + interval.duration_s,
            series_busy=self.series_busy.add_amount(busy_s, parallelism),
            series_records=self.series_records.add_amount(interval.records_in, parallelism),
        )
        if self.age_s < MIN_WARM_S or self.initial_record_count < MIN_COST_RECORD_COUNT:
            record_count = self.initial_record_count + interval.records_in
            state = replace(state, initial_busy_s=self.initial_busy_s + busy_s, initial_record_count=record_count)
        elif not self.is_overdue(config):
            record_count = self.later_record_count + interval.records_in
            state = replace(state, later_busy_s=self.later_busy_s + busy_s, later_record_count=record_count)
        if not self.is_active:
            return state
        if not miss_s:
            return replace(state, warm_s=self.warm_s + min(interval.duration_s, MIN_MEASURED_S))
        if state.is_overdue(config):
            return WarmUp(age_s=state.age_s)
        state = replace(state, ignored_work=self.ignored_work.add_amount(miss_s, parallelism))
        if state._exceeds_max_work():
            return replace(state, is_expected=False, cold_s=0.0, warm_s=MIN_WARM_S)
        return replace(state, cold_s=state.age_s, warm_s=0.0)

    def compare_cost(self, config: JobConfig, cost_s: float, steps: StepDetector) -> "WarmUp":
        """Expect warm-ups if cost_s is below the initial cost by more than the noise that steps has measured."""
        if self.later_record_count > self.initial_record_count:  # cost_s can still include the initial cost
            cost_s = min(cost_s, self.later_busy_s / self.later_record_count)
        warm_busy_s = cost_s * self.initial_record_count
        tolerance_s = steps.get_tolerance((warm_busy_s + self.initial_busy_s) / 2)
        min_busy_s = max(MIN_COLD_COST_RATIO * warm_busy_s, warm_busy_s + max(tolerance_s, MIN_MEASURED_S))
        has_fallen = cost_s > 0 and self.initial_busy_s > min_busy_s
        if not has_fallen or self.is_overdue(config):
            return self
        known, busy, records = self.max_work or Work(), self.series_busy, self.series_records
        max_work = Work(
            max(known.total, busy.total - cost_s * records.total),
            max(known.per_subtask, busy.per_subtask - cost_s * records.per_subtask),
        )
        return replace(self, is_expected=True, max_work=max_work)

    def _exceeds_max_work(self) -> bool:
        return (
            self.max_work is not None
            and self.ignored_work.total > MAX_WORK_RATIO * self.max_work.total
            and self.ignored_work.per_subtask > MAX_WORK_RATIO * self.max_work.per_subtask
        )

    def is_overdue(self, config: JobConfig) -> bool:
        return self.age_s > MAX_WARM_UP_RATIO * config.timing.smoothing_s
