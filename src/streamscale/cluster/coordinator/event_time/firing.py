"""Advances one operator's watermark by as many due windows or timers as an epoch may fire. No I/O.

See journal/bounded-firing.md.
"""

import math
from collections import deque

import numpy as np

from streamscale.graph.watermark import FIRING_HASH_COUNT, Watermark
from streamscale.protocol.worker import TIMER_LOOKAHEAD_MS, DueRange, EpochWatermark

_INITIAL_TIMER_STEP_MS = 10_000
_MAX_TIMER_STEP_GROWTH = 8  # per report
# Sources wait once the due results have grown by their initial number plus this many epochs' firing limit.
_MAX_BACKLOG_GROWTH_EPOCHS = 20


class FiringSchedule:
    """One attempt's knowledge of what is due in an operator with windows or timers."""

    def __init__(self, watermark: Watermark, has_timers: bool) -> None:
        self.watermark = watermark
        self.input_ms = watermark.time_ms
        self.has_timers = has_timers
        # The latest report: the watermark of its epoch, and what that left unfired.
        self._reported: EpochWatermark | None = None
        self._ranges: list[DueRange] = []
        self._due_count = self._initial_due_count = 0
        self._limit = 1
        # A timer can set another, which no report has announced. So event time also advances in limited steps.
        self._max_step_ms = _INITIAL_TIMER_STEP_MS
        self._input_history = deque[tuple[int, float]]()  # each value of input_ms, and the time at which it was set

    @property
    def is_overloaded(self) -> bool:
        """Whether results become due faster than they fire, so that further input would only enlarge the state."""
        return self._due_count > 2 * self._initial_due_count + _MAX_BACKLOG_GROWTH_EPOCHS * self._limit

    def plan_epoch(self, input_ms: int, limit: int, input_time_s: float) -> EpochWatermark:
        """Advance towards input_ms, by about limit results at most."""
        previous, self._limit = self.watermark, limit
        if input_ms > self.input_ms or not self._input_history:
            self.input_ms = max(self.input_ms, input_ms)
            self._input_history.append((self.input_ms, input_time_s))
        if self._reported is not None:
            target_ms = self.input_ms
            if self.has_timers:
                target_ms = min(target_ms, self._reported.input_ms + TIMER_LOOKAHEAD_MS)
                if self._ranges:
                    target_ms = min(target_ms, self._get_step_start_ms(previous.time_ms) + self._max_step_ms)
            if (target := Watermark(target_ms)) > previous:
                self.watermark = limit_advance(self._ranges, self._reported.current, previous, target, limit)
        return EpochWatermark(previous.time_ms, self.watermark, self.input_ms)

    def get_next_due_ms(self) -> float:
        """Return a time before which nothing that the latest report left unfired is due."""
        if self._reported is None:
            return -math.inf
        unreported_ms = self._reported.input_ms + TIMER_LOOKAHEAD_MS + 1 if self.has_timers else math.inf
        return min([unreported_ms, *(each.first_ms for each in self._ranges)])

    def get_flush_input_ms(self, input_ms: int, until_ms: int) -> int:
        """Return the input_ms for plan_epoch that also fires what is due up to until_ms, and goes no further."""
        due_times_ms = [each.last_ms for each in self._ranges if each.first_ms <= until_ms]
        if not (due_times_ms and self._reported):
            return input_ms
        # A repeated timer announces only its next time, so the distance from input_ms doubles with each report.
        extra_ms = max(0, self._reported.current.time_ms - input_ms) if self.has_timers else 0
        return max(input_ms, min(until_ms, max(due_times_ms) + extra_ms))

    def add_report(self, watermark: EpochWatermark, ranges: list[DueRange], fired_count: int, due_count: int) -> None:
        if self.has_timers and self._ranges and fired_count:
            step_ms = watermark.current.time_ms - self._get_step_start_ms(watermark.previous_ms)
            fitting_step_ms = math.ceil(step_ms * min(_MAX_TIMER_STEP_GROWTH, self._limit / fired_count))
            if fitting_step_ms > self._max_step_ms or (step_ms > 1 and fired_count > 2 * self._limit):
                self._max_step_ms = fitting_step_ms
        if not self._due_count:
            self._initial_due_count = due_count
        self._reported, self._ranges, self._due_count = watermark, ranges, due_count
        self.watermark = max(self.watermark, watermark.current)  # An in-band watermark can exceed the planned one.

    def take_due_since_s(self, watermark: EpochWatermark, ranges: list[DueRange]) -> float | None:
        """Return when the oldest result that an epoch left unfired became due. Call it in the order of epochs."""
        history = self._input_history
        while len(history) > 1 and history[0][0] <= watermark.current.complete_time_ms:
            history.popleft()
        first_ms = min([each.first_ms for each in ranges], default=math.inf)
        if first_ms > watermark.input_ms:
            return None
        return next((time_s for input_ms, time_s in history if input_ms >= first_ms), None)

    def _get_step_start_ms(self, watermark_ms: int) -> int:
        return max(watermark_ms, min([each.first_ms for each in self._ranges]))


def limit_advance(
    ranges: list[DueRange], reported: Watermark, start: Watermark, target: Watermark, limit: int
) -> Watermark:
    """Return the last watermark up to target that covers about limit more of ranges than start does.

    ranges are what remained after the watermark reported. The epochs in flight advance from there to start.
    """
    ranges = [each for each in ranges if each.first_ms <= target.time_ms and each.last_ms >= start.time_ms]
    if sum([each.count for each in ranges]) <= limit:
        return target
    # A position is in ms after origin_ms, with the hash bound as its fraction.
    origin_ms = min([each.first_ms for each in ranges])

    def get_position(watermark: Watermark) -> float:
        return watermark.time_ms - origin_ms + watermark.hash_bound / FIRING_HASH_COUNT

    rows = [(each.first_ms - origin_ms, each.last_ms + 1 - origin_ms, each.count) for each in ranges]
    lows, highs, counts = np.array(rows, float).T
    lows = np.maximum(lows, get_position(reported))
    widths = np.maximum(highs - lows, 1 / FIRING_HASH_COUNT)

    def count_covered(position: float) -> float:
        return float((np.clip((position - lows) / widths, 0, 1) * counts).sum())

    low, high = max(0.0, get_position(start)), min(get_position(target), float(highs.max()))
    max_count = count_covered(low) + limit
    if count_covered(high) <= max_count:
        return target
    while high - low > 1 / FIRING_HASH_COUNT and low < (middle := (low + high) / 2) < high:
        low, high = (middle, high) if count_covered(middle) < max_count else (low, middle)
    time_ms = math.ceil(high) - 1
    return min(target, max(start, Watermark(origin_ms + time_ms, math.ceil((high - time_ms) * FIRING_HASH_COUNT))))
