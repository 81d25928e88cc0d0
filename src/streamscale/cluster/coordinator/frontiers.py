"""How far each operator's output is complete, as the time merges below it need to know. No I/O.

A frontier is a Watermark in ticks. The operator has emitted all that it covers, apart from unread source records.
See journal/time-merge.md.
"""

from collections import deque
from typing import NamedTuple

from streamscale.cluster.coordinator.firing import FiringSchedule
from streamscale.engine.protocol import EpochWatermark
from streamscale.graph.watermark import MAX_TICK, NO_WATERMARK_MS, Watermark, compute_tick

UNLIMITED = Watermark(MAX_TICK)  # the frontier of a source
DRAINED = Watermark(MAX_TICK - 1)  # that of an operator whose remaining results wait for silent sources


class InputProgress(NamedTuple):
    """Of the sources above an operator, if all of them merge by event time."""

    merged_ms: int  # the merge time up to which they, and those related to them, were read
    max_delay_ms: int
    is_silent: bool  # each is idle, or has had no input for its idle timeout


class ResultFrontier:
    """Of an operator with windows or timers."""

    def __init__(self, schedule: FiringSchedule, operator_index: int) -> None:
        self._schedule = schedule
        self._operator_index = operator_index
        self._inputs = deque[tuple[EpochWatermark, Watermark]]()  # the input's frontier in each unreported epoch
        self._reported_input = Watermark()

    def add_report(self, watermark: EpochWatermark) -> None:
        while any(planned is watermark for planned, _ in self._inputs):
            if (frontier := self._inputs.popleft()[1]) != DRAINED:  # Input may have resumed in that epoch.
                self._reported_input = frontier

    def plan_epoch(
        self, planned: EpochWatermark, input_frontier: Watermark, progress: InputProgress, window_ms: int
    ) -> Watermark:
        """planned is the result of FiringSchedule.plan_epoch. window_ms is 0 for timers."""
        schedule, fired = self._schedule, planned.current
        self._inputs.append((planned, input_frontier))
        if progress.is_silent and input_frontier >= DRAINED and fired.complete_time_ms == schedule.input_ms:
            return DRAINED

        def get_tick(due_ms: int) -> int:
            # A window's result has the time before its end.
            tick = compute_tick(due_ms - bool(window_ms) + progress.max_delay_ms, self._operator_index)
            return max(NO_WATERMARK_MS, tick)

        if window_ms and (fired.time_ms % window_ms or fired.time_ms == fired.complete_time_ms):
            frontier = Watermark(get_tick((fired.time_ms // window_ms + 1) * window_ms) - 1)
        else:
            frontier = Watermark(get_tick(fired.time_ms), fired.hash_bound)
        # The records after the latest report create only later results.
        before_due = Watermark(min(get_tick(schedule.get_next_due_ms()) - 1, compute_tick(progress.merged_ms)))
        return max(frontier, min(before_due, self._reported_input))
