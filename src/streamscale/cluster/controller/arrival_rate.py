"""The arrival rate that `status` and the charts show. The policy has its own estimate."""

from collections import deque

from streamscale.autoscaler.metrics import JobMetrics

# One second can include two of a producer's batches, or the arrivals that a rescale's switch left uncounted.
RATE_WINDOW_S = 5.0


class ArrivalRateMeter:
    def __init__(self) -> None:
        self.rate: float | None = None
        self._counter_scope: object = None
        # Each source's (elapsed_s per subtask, records_arrived): the latest values, and their increases, oldest first.
        self._counters: list[tuple[float, int]] = []
        self._intervals: deque[list[tuple[float, int]]] = deque()

    def add_metrics(self, metrics: JobMetrics, source_names: tuple[str, ...]) -> None:
        sources = [source for name in source_names if (source := metrics.operators.get(name)) and source.subtask_count]
        if len(sources) < len(source_names):
            return
        scope = (metrics.attempt, metrics.generation, [source.subtask_count for source in sources])
        latest = [(each.elapsed_s / each.subtask_count, each.records_arrived) for each in sources]
        if scope != self._counter_scope:
            # A rescale resets the counters, but the intervals before it stay in the window.
            if len(latest) != len(self._counters):
                self._intervals.clear()
            self._counter_scope, self._counters = scope, latest
            return
        interval = [(end[0] - start[0], end[1] - start[1]) for start, end in zip(self._counters, latest, strict=True)]
        if min(interval)[0] <= 0:
            return
        self._counters = latest
        self._intervals.append(interval)
        while sum(each[0][0] for each in self._intervals) - self._intervals[0][0][0] >= RATE_WINDOW_S:
            self._intervals.popleft()
        self.rate = sum(
            max(0, sum(count for _, count in source_intervals)) / sum(duration_s for duration_s, _ in source_intervals)
            for source_intervals in zip(*self._intervals, strict=True)
        )
