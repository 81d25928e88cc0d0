"""Sums the intervals of window operators, and of the operators downstream of them, over whole windows."""

import copy

import msgspec

from experiments.rule_based_policy.samples import Interval
from streamscale.graph.spec import JobGraph

# A keyed operator counts as a window once it emits this many records after an interval with input and no output.
MIN_BURST_RECORD_COUNT = 100
# An operator that has output in this many consecutive intervals fires at least once per interval.
CONTINUOUS_INTERVAL_COUNT = 4
# Shorter windows are summed, since the samples that start and end a cycle are up to one interval late.
MIN_CYCLE_S = 7.5
WINDOW_BURST_RATIO = 1.6  # to the mean busy time; catching up after a stall usually stays below it


class Cycle(msgspec.Struct):
    """One operator's counters since the start of a firing."""

    total: Interval = msgspec.field(default_factory=Interval)
    is_whole: bool = False  # False for the first cycle, which starts between two firings
    intervals: list[Interval] = []


class _FiringDetector(msgspec.Struct):
    is_window: bool
    last_period: Interval = msgspec.field(default_factory=Interval)
    since_firing: Interval = msgspec.field(default_factory=Interval)
    output_interval_count: int = 1  # consecutive intervals with output

    def detect_firing(self, interval: Interval, max_window_s: float) -> bool:
        """Return whether interval is the first of a new cycle."""
        is_firing = self.since_firing.duration_s >= max_window_s
        if interval.records_out > 0:
            if self.output_interval_count == 0:
                is_firing = True
                self.is_window = self.is_window or interval.records_out >= MIN_BURST_RECORD_COUNT
            elif (
                self.output_interval_count >= CONTINUOUS_INTERVAL_COUNT
                and self.since_firing.duration_s >= self.last_period.duration_s
            ):
                is_firing, self.since_firing = True, Interval()
            self.output_interval_count += 1
        elif interval.records_in > 0:
            self.output_interval_count = 0
        if is_firing:
            self.last_period, self.since_firing = self.since_firing, Interval()
        self.since_firing.add_work(interval)
        return is_firing


class WindowCycles:
    def __init__(self, graph: JobGraph, max_window_s: float) -> None:
        self.open_cycles: dict[str, Cycle] = {}  # by the name of each operator that a window affects
        self.totals: dict[str, Interval] = {}  # of the same operators, over all cycles
        self._graph = graph
        self._max_window_s = max_window_s
        self._detectors = {
            operator.name: _FiringDetector(operator.kind == "window")
            for operator in graph.operators
            if operator.is_stateful
        }

    def add_intervals(self, intervals: dict[str, Interval]) -> dict[str, Cycle]:
        """Return the whole cycles that ended just before intervals."""
        firings = {}
        for name, detector in self._detectors.items():
            is_firing = name in intervals and detector.detect_firing(intervals[name], self._max_window_s)
            if detector.is_window:
                firings[name] = is_firing
        if not firings:
            return {}
        completed = {}
        for name, window in self._find_slowest_windows().items():
            cycle = self.open_cycles.setdefault(name, Cycle())
            if firings[window] and (cycle.total.duration_s >= MIN_CYCLE_S or not cycle.is_whole):
                if cycle.total.duration_s > 0 and (cycle.is_whole or cycle.total.duration_s >= self._max_window_s):
                    completed[name] = cycle
                cycle = self.open_cycles[name] = Cycle(is_whole=True)
            if interval := intervals.get(name):
                cycle.intervals.append(interval)
                cycle.total.add_work(interval)
                if name not in self.totals:
                    # A window that is recognized by its first burst has already been open for one period.
                    period = self._detectors[window].last_period
                    self.totals[name] = copy.copy(period) if name == window else Interval(period.duration_s)
                self.totals[name].add_work(interval)
        return completed

    def is_window(self, name: str) -> bool:
        return name in self._detectors and self._detectors[name].is_window

    def measure_burst_s(self, name: str, cycle: Cycle | None = None) -> float:
        """Return the operator's busy time above its mean in the largest burst of cycle, by default the open one."""
        total = cycle.total if cycle else self.totals[name]
        # A window's own burst is its firing, so the work for its input, as in a catch-up, does not count.
        is_first_window = not any(edge.upstream in self.totals for edge in self._graph.operators_by_name[name].inputs)
        cost_s = total.busy_s / total.records_in if is_first_window and total.records_in else 0.0
        longest_s = work_s = 0.0
        for interval in (cycle or self.open_cycles[name]).intervals:
            expected_s = max(total.busy_s / total.duration_s * interval.duration_s, cost_s * interval.records_in)
            if interval.busy_s > WINDOW_BURST_RATIO * expected_s and (interval.records_out or not is_first_window):
                work_s += interval.busy_s - expected_s
            else:
                longest_s, work_s = max(longest_s, work_s), 0.0
        # Sizing for a burst that is still in progress would take several rescales.
        return max(longest_s, work_s) if cycle else longest_s

    def _find_slowest_windows(self) -> dict[str, str]:
        """Return, for each operator at or downstream of a window, the one of them with the longest period."""
        windows: dict[str, str] = {}
        for operator in self._graph.operators:
            candidates = [windows[edge.upstream] for edge in operator.inputs if edge.upstream in windows]
            if operator.is_stateful and self._detectors[operator.name].is_window:
                candidates.append(operator.name)
            if candidates:
                windows[operator.name] = max(candidates, key=lambda name: self._detectors[name].last_period.duration_s)
        return windows
