"""The arrival rate that `status` and the charts show. The policy has its own estimate."""

from collections import deque

from streamscale.autoscaler.metrics import JobMetrics

# One second can include two of a producer's batches, or the arrivals that a rescale's switch left uncounted.
RATE_WINDOW_S = 5.0


class ArrivalRateMeter:
    def __init__(self) -> None:
        self.rate: float | None = None
        self._counter_scope: object = None
        # Each source's (elapsed_s per subtask, records_arrived), oldest first.
        self._samples: deque[list[tuple[float, int]]] = deque()

    def add_metrics(self, metrics: JobMetrics, source_names: tuple[str, ...]) -> None:
        sources = [source for name in source_names if (source := metrics.operators.get(name)) and source.subtask_count]
        if len(sources) < len(source_names):
            return
        scope = (metrics.attempt, metrics.generation, [source.subtask_count for source in sources])
        if scope != self._counter_scope:
            self._counter_scope, self._samples = scope, deque()
        latest = [(each.elapsed_s / each.subtask_count, each.records_arrived) for each in sources]
        if not self._samples or latest[0][0] > self._samples[-1][0][0]:
            self._samples.append(latest)
        while len(self._samples) > 2 and latest[0][0] - self._samples[1][0][0] >= RATE_WINDOW_S:
            self._samples.popleft()
        intervals = [
            (end[0] - start[0], end[1] - start[1]) for start, end in zip(self._samples[0], latest, strict=True)
        ]
        if min(intervals)[0] > 0 and (intervals[0][0] >= RATE_WINDOW_S or not self.rate):
            self.rate = sum(max(0, count) / duration_s for duration_s, count in intervals)
