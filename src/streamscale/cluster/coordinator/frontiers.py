"""Decides how far each time merge releases its records. No I/O. See journal/time-merge.md.

An operator's frontier is the merge time in ms up to which its output is complete, apart from unread source records.
"""

import math
from bisect import bisect_left
from collections import deque
from collections.abc import Callable, Iterable
from operator import itemgetter

from streamscale.cluster.coordinator.firing import FiringSchedule
from streamscale.engine.protocol import EpochDone, StartEpoch
from streamscale.graph.spec import JobGraph
from streamscale.graph.watermark import NO_WATERMARK_MS, TICKS_PER_MS, Watermark, compute_tick

# The merges flush once one holds records and its frontier has not moved for this long.
# It exceeds the default idle_timeout_s, after which a silent partition no longer holds a frontier.
STALL_TIMEOUT_S = 40.0
# If all input has stopped within _MAX_STOP_SKEW_MS of the frontier, no partition will become idle. The last records
# then wait only this long, which keeps them within the freshness target.
STOP_TIMEOUT_S = 2.0
_MAX_STOP_SKEW_MS = 5000


class MergeFrontiers:
    """One per attempt. Its methods take operators in topological order."""

    def __init__(self, graph: JobGraph, get_max_delay_ms: Callable[[str], int], committed_at_s: float | None) -> None:
        self.merges = {each.name for each in graph.operators if each.is_time_merge}
        self.flushes = False
        self._graph = graph
        self._get_max_delay_ms = get_max_delay_ms
        self._ancestors = set(self.merges)
        self._delaying_merges = set(self.merges)  # a window waits for the watermark in any case
        for operator in reversed(graph.operators):
            upstream = {edge.upstream for edge in operator.inputs}
            self._ancestors |= upstream if operator.name in self._ancestors else set()
            self._delaying_merges -= upstream if operator.kind == "window" else set()
        # By operator: its frontier after the latest planned and the latest reported epoch, and that epoch's merge time.
        self._planned_ms: dict[str, int] = {}
        self._reported_ms: dict[str, int] = {}
        self._merged_ms: dict[str, int] = {}
        self._stalls: dict[str, tuple[int, float]] = {}  # by merge: its input tick, and since when it has held records
        self._read_at_s = math.inf  # the completion of the last epoch with source records or a backlog
        # Reported epochs, each with the time before which all input had been read, or 0 if that is unknown.
        self._read_times_s = deque([(0, committed_at_s)] if committed_at_s else [])

    def limit_input(self, name: str, input_ms: int, origins: Iterable[str], limit_ms: int | None) -> int:
        """Return the input for its FiringSchedule, which for a merge is a tick. limit_ms is of a TimerBacklog."""
        if name in self.merges:
            frontiers_ms = [self._planned_ms[each] for each in origins]
            if limit_ms is not None:
                frontiers_ms.append(limit_ms + self._get_max_delay_ms(name) - 1)
            return max(NO_WATERMARK_MS, compute_tick(min(frontiers_ms)))
        if name not in self._ancestors:
            return input_ms
        # Nothing fires before a record could fire it, although the sources know the times of their next records.
        merged_ms = self._merged_ms.get(name)
        return min(input_ms, merged_ms - self._get_max_delay_ms(name) if merged_ms else NO_WATERMARK_MS)

    def record_plan(self, name: str, watermark: Watermark, origins: Iterable[str]) -> None:
        if name in self._ancestors:
            frontier_ms = max(self._convert_watermark(name, watermark), self._reported_ms.get(name, NO_WATERMARK_MS))
            self._planned_ms[name] = min([frontier_ms, *(self._planned_ms[each] for each in origins)])

    def get_released_ms(self, name: str, watermark: Watermark) -> int:
        """Return the watermark of the records that a merge has released, as an event time."""
        return max(NO_WATERMARK_MS, self._convert_watermark(name, watermark) - self._get_max_delay_ms(name))

    def add_report(
        self, name: str, schedule: FiringSchedule, watermark: Watermark, origins: Iterable[str], merged_ms: int
    ) -> None:
        """schedule has the report of the epoch with watermark."""
        if name in self._ancestors:
            self._merged_ms[name], frontier_ms = merged_ms, self._convert_watermark(name, watermark)
            if name not in self.merges:  # The records after merged_ms create only later results.
                result_ms = schedule.get_next_due_ms() - (not schedule.has_timers) + self._get_max_delay_ms(name)
                frontier_ms = max(frontier_ms, int(min(merged_ms, result_ms - 1)))
            self._reported_ms[name] = min([frontier_ms, *(self._reported_ms[each] for each in origins)])

    def detect_stalls(self, start: StartEpoch, total: EpochDone, started_at_s: float, now_s: float) -> None:
        if self.merges:
            unread_since_s = math.inf if total.unread_since_s is None else total.unread_since_s
            self._read_times_s.append((start.epoch, min(started_at_s, unread_since_s)))
        has_input = total.total_records_read or total.unread_count or total.discovered_partitions
        self._read_at_s = now_s if has_input else min(now_s, self._read_at_s)
        ticks = {name: start.watermarks[name].input_ms for name in self._delaying_merges}
        self._stalls = {name: stall for name, stall in self._stalls.items() if stall[0] == ticks[name]}
        if any(total.origins[name].backlog_count for name in total.due_ranges if self.merges):
            self._stalls.clear()  # A frontier may wait for results that are still firing.
        for name in ticks.keys() & total.held_since_epochs:
            tick, since_s = self._stalls.setdefault(name, (ticks[name], now_s))
            has_stopped = started_at_s - max(since_s, self._read_at_s) > STOP_TIMEOUT_S
            if has_stopped and tick >= compute_tick(self._merged_ms[name] - _MAX_STOP_SKEW_MS):
                self._stalls[name] = tick, -math.inf
        self.flushes = any(started_at_s - since_s > STALL_TIMEOUT_S for _, since_s in self._stalls.values())

    def take_held_since_s(self, total: EpochDone) -> float | None:
        """Return a time before the arrival of each record that a merge delays. Call it in the order of epochs."""
        epochs = [epoch for name, epoch in total.held_since_epochs.items() if name in self._delaying_merges]
        for _ in range(bisect_left(self._read_times_s, min([total.epoch, *epochs]), key=itemgetter(0)) - 1):
            self._read_times_s.popleft()
        return self._read_times_s[0][1] if epochs else None

    def _convert_watermark(self, name: str, watermark: Watermark) -> int:
        """Return the frontier that follows from the operator's watermark alone."""
        time_ms, size_ms = watermark.complete_time_ms, self._graph.operators_by_name[name].window_size_ms
        if time_ms == NO_WATERMARK_MS:
            return time_ms
        if name in self.merges:
            return (time_ms + 1) // TICKS_PER_MS - 1
        if size_ms:  # The results of the first open window have the time before its end.
            time_ms = (time_ms // size_ms + 1) * size_ms - 2
        return time_ms + self._get_max_delay_ms(name)
