"""Bounds what an in-band watermark fires in one epoch. No I/O. See journal/in-band-watermarks.md.

The sources stop before the record at which the watermark would exceed its ceiling.
"""

import math
from collections import deque

from streamscale.cluster.coordinator.event_time.firing import limit_advance
from streamscale.graph.watermark import NO_WATERMARK_MS, Watermark
from streamscale.protocol.worker import TIMER_LOOKAHEAD_MS, DueRange, EpochWatermark

# The epochs in flight share one ceiling, so it covers at least this many firing limits beyond the reported watermark.
_SHARED_LIMIT_COUNT = 3
_INITIAL_TIMER_STEP_MS = 2000
_MAX_STEP_GROWTH = 8  # per report


class FiringCeiling:
    """One attempt's ceiling for one operator. window_size_ms is 0 for timers."""

    def __init__(self, window_size_ms: int, reported: EpochWatermark) -> None:
        self.has_backlog = False  # whether a ceiling has held the latest reported watermark below the in-band input
        self._has_timers, self._unit_ms = not window_size_ms, window_size_ms or 1
        self._reported, self._ranges = reported, list[DueRange]()
        self._ceiling, self._limit = reported.current, 1
        # The epochs in flight create windows and timers that no report has announced. So the ceiling also leads the
        # reported input by at most this many units, which adapts to the results per unit.
        self._step_count = _INITIAL_TIMER_STEP_MS * self._has_timers
        self._fired_count = 0  # in the current unit
        # Records can postpone reported timers, which then count against the ceiling without firing.
        self._count_factor, self._is_count_limited = 1, False
        self._factor_ceiling = Watermark()  # the last that was planned with a lower _count_factor
        # While ceilings stop the sources, each epoch adds one firing limit, so that all stages have work.
        self._is_saturated = False
        self._extended_ceiling, self._extended_target_ms = Watermark(), NO_WATERMARK_MS
        self._running_limits = deque[int]()  # of the running epochs, and _SHARED_LIMIT_COUNT more

    @property
    def lookahead_ms(self) -> int:
        """For EpochWatermark."""
        return (
            TIMER_LOOKAHEAD_MS
            + 2 * max(self._step_count, self._get_step_ms(len(self._running_limits))) * self._has_timers
        )

    def get_blocked_time_ms(self) -> int | None:
        """Return the time of the results at the ceiling, if the reported input exceeds it."""
        is_blocked = self._ceiling.complete_time_ms < self._reported.input_ms
        return self._ceiling.time_ms - (not self._has_timers) if is_blocked else None

    def plan_epoch(self, limit: int, is_firing: bool, running_epoch_count: int = 0) -> Watermark:
        """Return the next ceiling. is_firing is true if the previous epoch is certain to reach its own."""
        reported, ranges, self._limit = self._reported, self._ranges, limit
        limit_count = 1 if is_firing else _SHARED_LIMIT_COUNT
        reached = max(reported.current, min(self._ceiling, Watermark(reported.input_ms)))
        start, base_ms = reached if is_firing else reported.current, reported.input_ms
        if self._has_timers:  # A timer can set another.
            base_ms = max(start.time_ms, min([base_ms, *(each.first_ms for each in ranges)]))
        unit_count = max(int(self._has_timers), self._step_count * limit_count // _SHARED_LIMIT_COUNT)
        target_ms = (base_ms // self._unit_ms + unit_count + 1) * self._unit_ms - 1
        if self._has_timers:
            target_ms = min(target_ms, reported.input_ms + reported.lookahead_ms)
        target = max(start, Watermark(target_ms)) if reported.input_ms > NO_WATERMARK_MS else start
        count = limit * limit_count * (1 if is_firing else self._count_factor)
        ceiling = max(reached, limit_advance(ranges, reported.current, start, target, count))
        while len(self._running_limits) >= running_epoch_count + _SHARED_LIMIT_COUNT:
            self._running_limits.popleft()
        self._running_limits.append(limit)
        if not is_firing and reported.input_ms > NO_WATERMARK_MS:
            target = max(target, self._extend_ceiling(base_ms))
            ceiling = max(ceiling, self._extended_ceiling)
        self._ceiling, self._is_count_limited = ceiling, ceiling < target
        return ceiling

    def add_report(
        self,
        planned: EpochWatermark,
        reported: EpochWatermark,
        ranges: list[DueRange],
        fired_count: int,
        has_unread_input: bool = False,
    ) -> None:
        previous_ms, time_ms = self._reported.current.complete_time_ms, reported.current.complete_time_ms
        previous, previous_ranges = self._reported.current, self._ranges
        self._reported, self._ranges = reported, ranges
        ceiling, current = max(planned.get_ceiling(), reported.current), reported.current
        self._is_saturated = (  # The sources stop one record before a ceiling.
            has_unread_input
            and ceiling.time_ms <= reported.input_ms + self._get_step_ms(1)
            and limit_advance(ranges, current, current, ceiling, self._limit) == ceiling
        )
        self.has_backlog = reported.input_ms > max(planned.input_ms, current.time_ms)
        max_count = _SHARED_LIMIT_COUNT * self._limit
        if fired_count >= self._limit / 2:
            self._count_factor = max(1, min(self._count_factor, self._count_factor * max_count // max(1, fired_count)))
        elif (
            self._has_timers
            and self._is_count_limited
            and previous_ms < time_ms
            and reported.current == planned.ceiling
            and reported.current > self._factor_ceiling
            and limit_advance(previous_ranges, previous, previous, reported.current, 2 * fired_count) < reported.current
        ):
            self._count_factor, self._factor_ceiling = 2 * self._count_factor, self._ceiling
        self._fired_count += fired_count
        if unit_count := min(time_ms // self._unit_ms - previous_ms // self._unit_ms, max(1, self._step_count)):
            fitting_count = int(unit_count * min(_MAX_STEP_GROWTH, max_count / max(1, self._fired_count)))
            if previous_ms > NO_WATERMARK_MS and (fitting_count > self._step_count or self._fired_count > max_count):
                self._step_count = fitting_count
            self._fired_count = 0

    def _get_step_ms(self, limit_count: int) -> int:
        """Return the event time in which about limit_count firing limits of results become due."""
        return math.ceil(self._step_count * self._unit_ms * limit_count / _SHARED_LIMIT_COUNT)

    def _extend_ceiling(self, base_ms: int) -> Watermark:
        """Update _extended_ceiling, up to one firing limit per running epoch. Return its bound in event time."""
        reported, count = self._reported.current, self._limit * self._count_factor
        target_ms = self._extended_target_ms
        if self._is_saturated:
            target_ms = max(target_ms, self._ceiling.time_ms) + self._get_step_ms(1)
        unit_end_ms = (base_ms // self._unit_ms + 1) * self._unit_ms - 1
        target_ms = min(target_ms, unit_end_ms + self._get_step_ms(len(self._running_limits)))
        if self._has_timers:
            target_ms = min(target_ms, self._reported.input_ms + self._reported.lookahead_ms)
        self._extended_target_ms = target_ms
        target = Watermark((target_ms + 1) // self._unit_ms * self._unit_ms - 1)
        if self._is_saturated:
            start = max(reported, self._ceiling)
            self._extended_ceiling = limit_advance(self._ranges, reported, start, max(start, target), count)
        extended = max(reported, min(target, self._extended_ceiling))
        self._extended_ceiling = limit_advance(
            self._ranges, reported, reported, extended, sum(self._running_limits) * self._count_factor
        )
        return target
