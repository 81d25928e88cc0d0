"""Converts Flink's aggregated counters to the metrics that the policy reads.

Flink's metrics carry no timestamp. It computes busy time as a subtask's uptime minus its idle and backpressured
time, so the sum of the three is the uptime at which a sample was taken, and serves as its clock.
"""

import math
from dataclasses import dataclass

import msgspec

from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.flink.responses import Vertex
from streamscale.flink.snapshot import (
    BACKLOG,
    BACKPRESSURED_TIME,
    BUSY_TIME,
    IDLE_TIME,
    RECORDS_IN,
    RECORDS_OUT,
    TASK_METRICS,
    JobSnapshot,
    VertexSample,
)
from streamscale.flink.topology import Topology

# Above this fraction of backpressured time, differences of the busy time counter are too noisy to use.
BACKPRESSURE_THRESHOLD = 0.05
# Flink counts an unfinished idle or backpressured period as busy until its next update, at this interval.
TIMER_UPDATE_INTERVAL_S = 5.0


@dataclass(frozen=True)
class Reading:
    """A vertex's counters since its subtasks started, summed over those that reported."""

    subtask_count: int
    uptime_s: float  # of one subtask
    busy_s: float
    max_busy_s: float
    backpressured_s: float
    records_in: int
    records_out: int
    backlog: int | None
    # Sources: the highest value of one subtask.
    max_records_in: float = 0.0
    max_backlog: float = 0.0

    def is_continuation_of(self, previous: "Reading") -> bool:
        return (
            self.subtask_count == previous.subtask_count
            and self.uptime_s >= previous.uptime_s
            and self.records_in >= previous.records_in
            and self.records_out >= previous.records_out
            and (self.backlog is None) == (previous.backlog is None)
        )


def lacks_busy_time(sample: VertexSample) -> bool:
    """A legacy SourceFunction reports NaN as its busy time. So does any subtask before it has started."""
    has_records = bool(sample.get_operator_sum(RECORDS_OUT))
    return has_records and BUSY_TIME in sample.metrics and math.isnan(sample.metrics[BUSY_TIME].sum)


def parse_sample(sample: VertexSample, vertex: Vertex, is_source: bool, now_ms: float) -> Reading | None:
    """Return None if sample is empty or stems from a previous execution, which Flink serves until its next fetch."""
    metrics = sample.metrics
    if any(name not in metrics for name in TASK_METRICS):
        return None
    scheduled_ms = now_ms - vertex.start_ms
    timers = [metrics[name] for name in (BUSY_TIME, IDLE_TIME, BACKPRESSURED_TIME)]
    if lacks_busy_time(sample):
        subtask_count, uptime_ms, busy_ms, max_busy_ms = vertex.parallelism, scheduled_ms, 0.0, 0.0
    else:
        uptime_ms = sum(timer.avg for timer in timers)
        if not 0 < uptime_ms <= scheduled_ms or any(timer.max > scheduled_ms for timer in timers):
            return None
        subtask_count = round(sum(timer.sum for timer in timers) / uptime_ms)
        busy_ms, max_busy_ms = metrics[BUSY_TIME].sum, metrics[BUSY_TIME].max
    if subtask_count > vertex.parallelism:
        return None
    records_in, records_out = round(metrics[RECORDS_IN].sum), round(metrics[RECORDS_OUT].sum)
    if is_source:
        # The vertex has no input, and its output is counted after the operators chained to the source.
        records_in = sample.get_operator_sum(RECORDS_IN) or sample.get_operator_sum(RECORDS_OUT) or records_out
    return Reading(
        subtask_count,
        uptime_ms / 1000,
        busy_ms / 1000,
        max_busy_ms / 1000,
        metrics[BACKPRESSURED_TIME].sum / 1000,
        records_in,
        records_out,
        sample.get_operator_sum(BACKLOG),
        sample.get_operator_max(RECORDS_IN) or sample.get_operator_max(RECORDS_OUT),
        sample.get_operator_max(BACKLOG),
    )


class VertexCounters:
    """Accumulates the differences between one vertex's readings into counters that never decrease."""

    def __init__(self, reading: Reading, now_s: float) -> None:
        self.reading = reading
        self._first_reading = reading
        self._totals = OperatorMetrics(subtask_count=reading.subtask_count, backlog=reading.backlog or 0)
        self._start_s = now_s - reading.uptime_s  # on the local clock, from the least delayed reading
        self._uncounted_busy_s = 0.0  # negative if Flink has reclassified busy time that is already counted
        is_backpressured = reading.backpressured_s > BACKPRESSURE_THRESHOLD * reading.uptime_s * reading.subtask_count
        self._last_backpressured_uptime_s = reading.uptime_s if is_backpressured else -math.inf
        self._backpressured_cost_s = math.inf

    @property
    def is_backpressured(self) -> bool:
        return self.reading.uptime_s <= self._last_backpressured_uptime_s + 2 * TIMER_UPDATE_INTERVAL_S

    def add_reading(self, reading: Reading, now_s: float) -> None:
        previous, first, totals = self.reading, self._first_reading, self._totals
        interval_s = reading.uptime_s - previous.uptime_s
        if interval_s <= 0:
            return
        self.reading = reading
        self._start_s = min(self._start_s, now_s - reading.uptime_s)
        totals.elapsed_s += interval_s * reading.subtask_count
        totals.backpressured_s = reading.backpressured_s - first.backpressured_s
        totals.records_in = reading.records_in - first.records_in
        totals.records_out = reading.records_out - first.records_out
        totals.backlog = reading.backlog or 0
        totals.records_arrived = max(totals.records_arrived, totals.records_in + totals.backlog - (first.backlog or 0))
        busy_s, max_busy_s = self._estimate_busy_time(previous, reading)
        totals.busy_s += busy_s
        totals.max_busy_fraction = min(1.0, max(busy_s / reading.subtask_count, min(max_busy_s, busy_s)) / interval_s)

    def get_metrics(self, now_s: float) -> OperatorMetrics:
        return msgspec.structs.replace(self._totals, age_s=max(0.0, now_s - self._start_s - self.reading.uptime_s))

    def _estimate_busy_time(self, previous: Reading, reading: Reading) -> tuple[float, float]:
        """Return the busy seconds between two readings, of all subtasks and (0 if unknown) of the busiest."""
        elapsed_s = (reading.uptime_s - previous.uptime_s) * reading.subtask_count
        record_count = reading.records_in - previous.records_in
        if reading.backpressured_s - previous.backpressured_s > BACKPRESSURE_THRESHOLD * elapsed_s:
            self._last_backpressured_uptime_s = reading.uptime_s
        if self.is_backpressured:
            # A subtask blocks for seconds at a time. Each mean since the start overestimates, so take the lowest.
            self._backpressured_cost_s = min(self._backpressured_cost_s, reading.busy_s / max(1, reading.records_in))
            self._uncounted_busy_s = 0.0
            return min(elapsed_s, record_count * self._backpressured_cost_s), 0.0
        self._backpressured_cost_s = math.inf
        self._uncounted_busy_s += reading.busy_s - previous.busy_s
        # Without records, the time may belong to an unfinished idle period, which a later reading takes back.
        has_records = record_count > 0 or reading.records_out > previous.records_out
        busy_s = min(max(0.0, self._uncounted_busy_s), elapsed_s) if has_records else 0.0
        self._uncounted_busy_s -= busy_s
        return busy_s, reading.max_busy_s - previous.max_busy_s


class MetricsConverter:
    """Starts a new attempt, with counters at 0, whenever a reading does not continue the previous one."""

    def __init__(self) -> None:
        self._attempt = 0
        self._execution_key: object = None
        self._counters: dict[str, VertexCounters] = {}

    def get_counters(self, name: str) -> VertexCounters | None:
        return self._counters.get(name)

    def is_demand_hidden(self, source: str) -> bool:
        """Return whether source has been backpressured recently, and reports no backlog."""
        counters = self._counters.get(source)
        return counters is not None and counters.reading.backlog is None and counters.is_backpressured

    def convert_snapshot(self, snapshot: JobSnapshot, topology: Topology, now_s: float) -> JobMetrics:
        sources = topology.graph.sources
        readings = {
            name: reading
            for name, vertex in topology.vertices.items()
            if not vertex.is_finished
            and (reading := parse_sample(snapshot.samples[vertex.id], vertex, name in sources, snapshot.now_ms))
        }
        if snapshot.execution_key != self._execution_key or any(
            name in self._counters and not reading.is_continuation_of(self._counters[name].reading)
            for name, reading in readings.items()
        ):
            self._attempt += 1
            self._execution_key = snapshot.execution_key
            self._counters.clear()
        operators = {}
        for name, reading in readings.items():
            counters = self._counters.setdefault(name, VertexCounters(reading, now_s))
            counters.add_reading(reading, now_s)
            operators[name] = counters.get_metrics(now_s)
        elapsed_s = max((metrics.elapsed_s / metrics.subtask_count for metrics in operators.values()), default=0.0)
        for name, vertex in topology.vertices.items():
            if vertex.is_finished:
                operators[name] = OperatorMetrics(vertex.parallelism, elapsed_s * vertex.parallelism)
            if metrics := operators.get(name):
                metrics.state_bytes = (snapshot.state_bytes or {}).get(vertex.id, 0)
                metrics.partition_count = snapshot.samples[vertex.id].partition_count
                if name not in sources:
                    metrics.records_arrived = 0
                if topology.graph.operators_by_name[name].kind == "window":
                    metrics.fired_count = metrics.records_out
        return JobMetrics(now_s, self._attempt, self._attempt, operators)
