"""Remembers the rates at which a source's readers were saturated, so that no scale-down returns below them.

Busy time does not predict these rates: it omits the wait for a fetcher thread, and partitions can divide unevenly.
"""

from collections import defaultdict, deque
from itertools import pairwise

import msgspec

from streamscale.autoscaler.decision import OperatorExplanation
from streamscale.autoscaler.external_limit import SATURATED_BUSY_FRACTION
from streamscale.flink.metrics import Reading, VertexCounters

# A reader is saturated if its backlog grows through this many readings, to more than MIN_LAG_S of its rate.
READING_COUNT = 3
MIN_LAG_S = 1.0
# A reader that exceeds SourceLimit.reader_rate by this factor shows that the limit was temporary.
TEMPORARY_LIMIT_RATIO = 1.25
LIMIT_LIFETIME_DAYS = 7


class SourceLimit(msgspec.Struct, frozen=True):
    parallelism: int
    rate: float  # records/s that neither this parallelism nor a lower one exceeds
    reader_rate: float  # records/s of the saturated reader
    cost_s: float  # busy seconds per record; 0 if that reader was saturated by waits that count as idle time
    expiry_time_s: float

    def allows_parallelism(self, parallelism: int, rate: float, cost_s: float) -> bool:
        capacity = parallelism * self.reader_rate
        if parallelism <= self.parallelism:
            capacity = min(capacity, self.rate)
        return rate * (cost_s / self.cost_s if self.cost_s else 1.0) <= capacity


class SourceLimitTracker:
    def __init__(self, limits: dict[str, list[SourceLimit]], day_s: float) -> None:
        """limits, by source name, is updated in place."""
        self._limits = limits
        self._day_s = day_s
        self._readings: dict[str, deque[Reading]] = defaultdict(lambda: deque(maxlen=READING_COUNT))
        self._peaks: dict[str, tuple[float, float]] = {}  # (the highest rate of one reader, its expiry time)

    def observe_counters(self, source: str, counters: VertexCounters, now_s: float) -> None:
        """counters must cover all subtasks. A saturation becomes a limit only if it lasts until a scale-up."""
        readings, reading = self._readings[source], counters.reading
        limits = [limit for limit in self._limits.get(source, ()) if now_s < limit.expiry_time_s]
        if readings and not reading.is_continuation_of(readings[-1]):
            if reading.subtask_count > readings[-1].subtask_count and (found := self._find_limit(source, now_s)):
                limits = [*(limit for limit in limits if limit.parallelism != found.parallelism), found]
            readings.clear()
        elif readings and reading.uptime_s > readings[-1].uptime_s:
            reader_rate = _compute_reader_rate(readings[-1], reading)
            peak_rate, expiry_time_s = self._peaks.get(source, (0.0, 0.0))
            if reader_rate >= peak_rate or now_s >= expiry_time_s:
                self._peaks[source] = reader_rate, now_s + self._day_s
            limits = [limit for limit in limits if reader_rate <= TEMPORARY_LIMIT_RATIO * limit.reader_rate]
        if counters.is_backpressured:
            readings.clear()
        if not readings or reading.uptime_s > readings[-1].uptime_s:
            readings.append(reading)
        self._limits[source] = limits

    def find_min_parallelism(self, row: OperatorExplanation, max_utilization: float) -> int:
        """Return the fewest readers, up to the current count, that no limit excludes at row's demand."""
        limits, current = self._limits.get(row.operator), row.current_parallelism
        if not (limits and row.demand_rate):
            return 1
        rate, cost_s = row.demand_rate / max_utilization, (row.utilization or 0.0) * current / row.demand_rate
        for parallelism in range(1, current):
            if all(limit.allows_parallelism(parallelism, rate, cost_s) for limit in limits):
                return parallelism
        return current

    def _find_limit(self, source: str, now_s: float) -> SourceLimit | None:
        readings = self._readings[source]
        has_growing_backlog = all(earlier.max_backlog < later.max_backlog for earlier, later in pairwise(readings))
        if len(readings) < READING_COUNT or not has_growing_backlog:
            return None
        start, end = readings[-2], readings[-1]
        duration_s, record_count = end.uptime_s - start.uptime_s, end.records_in - start.records_in
        # Other readers can still drain the backlog of a restart, so the arrivals can be fewer than the records read.
        rate = (record_count + min(0, (end.backlog or 0) - (start.backlog or 0))) / duration_s
        reader_rate = _compute_reader_rate(start, end)
        if rate <= 0 or end.max_backlog <= MIN_LAG_S * reader_rate:
            return None
        is_busy = end.max_busy_s - start.max_busy_s >= SATURATED_BUSY_FRACTION * duration_s
        if not is_busy and self._peaks[source][0] > TEMPORARY_LIMIT_RATIO * reader_rate:
            return None
        cost_s = (end.busy_s - start.busy_s) / record_count if is_busy else 0.0
        return SourceLimit(end.subtask_count, rate, reader_rate, cost_s, now_s + LIMIT_LIFETIME_DAYS * self._day_s)


def _compute_reader_rate(start: Reading, end: Reading) -> float:
    """Return a lower bound of the fastest reader's records/s. It is exact if that reader has read the most records."""
    mean_count = (end.records_in - start.records_in) / end.subtask_count
    return max(mean_count, end.max_records_in - start.max_records_in) / (end.uptime_s - start.uptime_s)
