"""Turns cumulative counters into intervals, and finds out whether the metrics are complete and recent."""

import msgspec

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import DeferralReason, Parallelism
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.timing import MIN_MEASURED_S

MIN_INTERVAL_S = 0.6
_ZERO_COUNTERS = OperatorMetrics()

# The reason for which no rescale may rely on the metrics, and its description.
Deferral = tuple[DeferralReason, str]


class Interval(msgspec.Struct, frozen=True, gc=False):
    """The growth of one operator's counters, summed over its subtasks, during duration_s."""

    duration_s: float
    busy_s: float = 0.0
    records_in: float = 0.0
    records_out: float = 0.0
    records_arrived: float = 0.0
    backpressured_s: float = 0.0
    fired_count: float = 0.0
    firing_busy_s: float = 0.0
    newly_due_count: float = 0.0  # windows and timers that became due, whether or not they have fired
    starts_generation: bool = False
    core_wait_s: float = 0.0


class Observation(msgspec.Struct, frozen=True):
    latest: dict[str, OperatorMetrics]  # each operator's last complete sample, of any generation
    time_s: float = 0.0
    execution: tuple[int, int] | None = None  # (attempt, generation)
    is_new_execution: bool = False
    parallelism: Parallelism = {}
    intervals: dict[str, Interval] = {}  # of the operators whose metrics are complete, recent and have advanced
    baselines: dict[str, OperatorMetrics] = {}  # the counters at the start of each operator's next interval
    deferral: Deferral | None = ("incomplete_metrics", "no subtask has reported")
    freshness_s: float = 0.0
    speed_variation: float = 0.0
    has_stragglers: bool = False

    def find_deferral(self, now_s: float, max_age_s: float) -> Deferral | None:
        if self.execution and now_s - self.time_s > max_age_s:
            return "stale_metrics", f"the job's metrics are over {max_age_s:g} s old"
        return self.deferral


def create_observation(config: JobConfig) -> Observation:
    return Observation(dict.fromkeys(config.graph.group_names, _ZERO_COUNTERS))


def observe_sample(
    config: JobConfig, previous: Observation, metrics: JobMetrics, parallelism: Parallelism
) -> Observation | None:
    """Return None if metrics belong to an earlier attempt or generation."""
    execution, max_age_s = (metrics.attempt, metrics.generation), config.environment.max_metrics_age_s
    latest, baselines = dict(previous.latest), dict(previous.baselines)
    if previous.execution and execution != previous.execution:
        if execution < previous.execution:
            return None
        # The first sample of an attempt includes the restore, so it only serves as a baseline.
        baselines = dict.fromkeys(latest, _ZERO_COUNTERS) if metrics.attempt == previous.execution[0] else {}
    intervals = {}
    deferral: Deferral | None = None
    for name, group in config.graph.group_names.items():
        sample, subtask_count = metrics.operators.get(name, _ZERO_COUNTERS), parallelism[group]
        if sample.subtask_count != subtask_count:
            deferral = ("incomplete_metrics", f"{sample.subtask_count} of {subtask_count} subtasks of {name} report")
        elif sample.age_s > max_age_s:
            deferral = ("stale_metrics", f"the metrics of {name} are over {max_age_s:g} s old")
        else:
            latest[name], baseline = sample, baselines.setdefault(name, sample)
            if baseline is _ZERO_COUNTERS:  # what was due before a rescale has not become due since
                baseline = OperatorMetrics(due_count=previous.latest[name].due_count)
            interval = subtract_counters(sample, baseline, metrics.load_factors.get(group, 1.0))
            # The arrivals during a switch belong in the first interval, but a source can report before it counts them.
            awaits_arrivals = interval.starts_generation and name in config.graph.sources and not sample.records_arrived
            if interval.duration_s < 0 or interval.records_in < 0:
                baselines[name] = sample
            elif interval.duration_s >= (MIN_MEASURED_S if awaits_arrivals else MIN_INTERVAL_S):
                baselines[name], intervals[name] = sample, interval
    is_new = execution != previous.execution
    gauges = metrics.freshness_s, metrics.speed_variation, metrics.has_stragglers
    return Observation(latest, metrics.time_s, execution, is_new, parallelism, intervals, baselines, deferral, *gauges)


def subtract_counters(sample: OperatorMetrics, baseline: OperatorMetrics, load_factor: float = 1.0) -> Interval:
    """baseline covers the same subtasks as sample, or none if it stands for the start of the generation."""
    fired_count = sample.fired_count - baseline.fired_count
    # A source's records_arrived includes the records that it rejects, but its records_in does not.
    rejected_count = sample.dead_letter_count - baseline.dead_letter_count if sample.partition_count else 0
    return Interval(
        (sample.elapsed_s - baseline.elapsed_s) / sample.subtask_count,
        max(sample.busy_s - baseline.busy_s, 0.0) * load_factor,
        sample.records_in - baseline.records_in + rejected_count,
        sample.records_out - baseline.records_out,
        max(sample.records_arrived - baseline.records_arrived, 0),
        sample.backpressured_s - baseline.backpressured_s,
        fired_count,
        (sample.firing_busy_s - baseline.firing_busy_s) * load_factor,
        max(fired_count + sample.due_count - baseline.due_count, 0),
        not baseline.subtask_count,
        sample.core_wait_s - baseline.core_wait_s,
    )
