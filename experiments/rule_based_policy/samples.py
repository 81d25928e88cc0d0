"""Turns cumulative counters into intervals, and tracks whether the metrics are complete and recent."""

import msgspec

from streamscale.autoscaler.decision import DeferralReason, Parallelism
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.graph.spec import JobGraph

MIN_INTERVAL_S = 0.6
_ZERO_COUNTERS = OperatorMetrics()


class Interval(msgspec.Struct, gc=False):
    """The growth of one operator's counters, summed over its subtasks, during duration_s."""

    duration_s: float = 0.0
    busy_s: float = 0.0
    records_in: float = 0.0
    records_out: float = 0.0
    records_arrived: float = 0.0
    backpressured_s: float = 0.0
    starts_generation: bool = False

    def add_work(self, other: "Interval") -> None:
        """Add the duration, busy time and processed records of other."""
        self.duration_s += other.duration_s
        self.busy_s += other.busy_s
        self.records_in += other.records_in
        self.records_out += other.records_out


class SampleTracker:
    def __init__(self, graph: JobGraph, max_age_s: float) -> None:
        self.latest: dict[str, OperatorMetrics] = {}  # each operator's last complete sample, of any generation
        self.execution = (-1, -1)  # (attempt, generation)
        self._group_names = graph.group_names
        self._max_age_s = max_age_s
        self._baselines: dict[str, OperatorMetrics] = {}
        self._time_s: float | None = None
        self._defect: tuple[DeferralReason, str] | None = ("incomplete_metrics", "no subtask has reported")

    def add_sample(self, metrics: JobMetrics, parallelism: Parallelism) -> dict[str, Interval]:
        """Return the new interval of each operator whose metrics are complete, recent and have advanced."""
        execution = (metrics.attempt, metrics.generation)
        if execution != self.execution:
            if execution < self.execution:
                return {}
            # The first sample of an attempt includes the restore, so it only serves as a baseline.
            is_same_attempt = metrics.attempt == self.execution[0]
            self._baselines = dict.fromkeys(self._group_names, _ZERO_COUNTERS) if is_same_attempt else {}
            self.execution = execution
        self._time_s, self._defect = metrics.time_s, None
        intervals = {}
        for name, group in self._group_names.items():
            sample, subtask_count = metrics.operators.get(name, _ZERO_COUNTERS), parallelism[group]
            if sample.subtask_count != subtask_count:
                description = f"{sample.subtask_count} of {subtask_count} subtasks of {name} report"
                self._defect = ("incomplete_metrics", description)
                continue
            if sample.age_s > self._max_age_s:
                self._defect = ("stale_metrics", f"the metrics of {name} are over {self._max_age_s:g} s old")
                continue
            self.latest[name] = sample
            baseline = self._baselines.setdefault(name, sample)
            duration_s = (sample.elapsed_s - baseline.elapsed_s) / subtask_count
            if duration_s < 0 or sample.records_in < baseline.records_in:
                self._baselines[name] = sample
            elif duration_s >= MIN_INTERVAL_S:
                self._baselines[name] = sample
                intervals[name] = Interval(
                    duration_s,
                    max(sample.busy_s - baseline.busy_s, 0.0),
                    sample.records_in - baseline.records_in,
                    sample.records_out - baseline.records_out,
                    sample.records_arrived - baseline.records_arrived,
                    sample.backpressured_s - baseline.backpressured_s,
                    baseline is _ZERO_COUNTERS,
                )
        return intervals

    def find_defect(self, now_s: float) -> tuple[DeferralReason, str] | None:
        """Return the reason for which no rescale may rely on the metrics, and its description."""
        if self._time_s is not None and now_s - self._time_s > self._max_age_s:
            return "stale_metrics", f"the job's metrics are over {self._max_age_s:g} s old"
        return self._defect
