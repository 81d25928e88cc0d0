"""Folds a job's metrics into its models."""

from experiments.rule_based_policy.external_limit import Throughput
from experiments.rule_based_policy.job_model import JobModel
from experiments.rule_based_policy.operator_model import MIN_MEASURED_S
from experiments.rule_based_policy.samples import Interval
from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.metrics import JobMetrics

BURST_DECAY = 0.9
# Key-group loads are averages, so the first rebalances after a change see only a part of it.
MAX_FAILED_REBALANCE_COUNT = 3
MIN_BOTTLENECK_BUSY_FRACTION = 0.35
HOT_KEY_SHARE = 0.6  # of the busiest subtask's load
HIGH_BUSY_FRACTION = 0.7


def add_sample(model: JobModel, metrics: JobMetrics, parallelism: Parallelism) -> dict[str, Interval]:
    """Update the models, and return the intervals that metrics completed."""
    time_s, execution = metrics.time_s, model.samples.execution
    intervals = model.samples.add_sample(metrics, parallelism)
    if execution != model.samples.execution:
        for skew in model.skew.values():
            skew.record_reassignment(time_s)
        for source in model.sources.values():
            source.backlog_growth_s = 0.0  # the pauses of a recovery and a migration do not add up to a shortfall
    _update_sources(model, time_s, intervals, parallelism)
    _update_operators(model, intervals, parallelism)
    if model.environment.has_partial_edges and len(intervals) == len(model.operators):
        for name, _, operator, upstreams in model.topology:
            if upstreams:
                offered_count = sum(intervals[upstream].records_out for upstream in upstreams)
                operator.add_edge_counts(intervals[name], offered_count, model.timing.max_window_s)
    bottleneck = _find_bottleneck(model, intervals, parallelism)
    for name, count in parallelism.items():
        if interval := intervals.get(name):
            busy_fraction = sum([operator.busy_fraction for operator in model.members[name]])
            throughput = Throughput(count, interval.records_in / interval.duration_s, model.get_busiest_fraction(name))
            # A limit just above the arrival rate saturates the group without a backlog.
            is_bottleneck = name == bottleneck if bottleneck or model.is_lagging else busy_fraction > model.band.risk
            model.limits[name].add_throughput(time_s, interval.duration_s, throughput, is_bottleneck, model.timing)
            _update_scaling(model, name, count, busy_fraction)
            if count > 1 or busy_fraction > HIGH_BUSY_FRACTION:
                _update_skew(model, name, count, busy_fraction, intervals)
    return intervals


def _update_sources(model: JobModel, time_s: float, intervals: dict[str, Interval], parallelism: Parallelism) -> None:
    model.is_lagging = False
    for name, source in model.sources.items():
        if interval := intervals.get(name):
            # The first epoch of a generation counts arrivals from before the generation started.
            if not interval.starts_generation or interval.duration_s > 2 * MIN_MEASURED_S:
                rate = max(interval.records_arrived, 0) / interval.duration_s
                source.forecast.add_sample(time_s, rate, interval.duration_s, model.get_lead_s(), model.timing)
            source.update_backlog(model.samples.latest[name], interval, model.tolerated_lag_s)
            if source.lag_s > model.tolerated_lag_s or source.fetch_wait_s or source.slow_fetch_count:
                _add_fetch_wait(model, time_s, name, intervals, parallelism)
        model.is_lagging = model.is_lagging or source.lag_s > model.tolerated_lag_s


def _add_fetch_wait(
    model: JobModel, time_s: float, name: str, intervals: dict[str, Interval], parallelism: Parallelism
) -> None:
    """Count the time that the source waits for fetches as busy time in its interval."""
    source, interval, group = model.sources[name], intervals[name], model.graph.group_names[name]
    is_starved = source.lag_s > model.tolerated_lag_s and all(
        max(model.get_busiest_fraction(other), _get_busy_slots(model, other, intervals) / subtask_count)
        < HIGH_BUSY_FRACTION
        for other, subtask_count in parallelism.items()
    )
    busy_fraction = _get_busy_slots(model, group, intervals) / parallelism[group]
    source.update_fetch_wait(time_s, interval, parallelism[group], busy_fraction, is_starved, model.timing.memory_s)
    interval.busy_s += source.fetch_wait_s * interval.records_in


def _get_busy_slots(model: JobModel, group: str, intervals: dict[str, Interval]) -> float:
    names = model.graph.groups[group].operators
    return sum(intervals[name].busy_s / intervals[name].duration_s for name in names if name in intervals)


def _update_operators(model: JobModel, intervals: dict[str, Interval], parallelism: Parallelism) -> None:
    cycles = model.cycles.add_intervals(intervals)
    open_cycles, burst_work_s = model.cycles.open_cycles, model.learned.burst_work_s
    smoothing_s = model.timing.cost_smoothing_s
    for name, group, operator, _ in model.topology:
        if name not in open_cycles:
            if name in intervals:
                operator.add_interval(intervals[name], parallelism[group], smoothing_s, model.is_lagging)
        elif name in cycles:
            if name not in burst_work_s:
                operator.measured_s = 0.0
            # A cycle can miss a burst that coincides with a rescale.
            burst_work_s[name] = max(
                model.cycles.measure_burst_s(name, cycles[name]), BURST_DECAY * burst_work_s.get(name, 0.0)
            )
            operator.add_interval(cycles[name].total, parallelism[group], smoothing_s, model.is_lagging)
            if model.cycles.is_window(name):
                operator.learn_window_output(cycles[name].total)
        elif name not in burst_work_s and name in intervals:
            # Until a whole window has been measured, the mean so far is the best estimate.
            operator.measured_s = 0.0
            operator.add_interval(model.cycles.totals[name], parallelism[group], smoothing_s, is_lagging=True)


def _find_bottleneck(model: JobModel, intervals: dict[str, Interval], parallelism: Parallelism) -> str | None:
    """Return the group that has the busiest subtask, if the job cannot read all of its input."""
    is_backlogged = model.is_lagging
    for name in model.sources:
        if interval := intervals.get(name):
            elapsed_s = interval.duration_s * parallelism[model.graph.group_names[name]]
            is_backlogged |= interval.backpressured_s > elapsed_s / 2
    if not is_backlogged:
        return None
    bottleneck = max(parallelism, key=model.get_busiest_fraction)
    busiest = model.get_busiest_fraction(bottleneck)
    has_hot_key = _get_hottest_fraction(model, bottleneck) >= HOT_KEY_SHARE * busiest
    # A hot key saturates only its own subtask.
    is_saturated = _get_busy_slots(model, bottleneck, intervals) > model.band.risk * max(parallelism[bottleneck], 2)
    return bottleneck if busiest >= MIN_BOTTLENECK_BUSY_FRACTION and (is_saturated or not has_hot_key) else None


def _get_hottest_fraction(model: JobModel, group: str) -> float:
    return sum([sample.max_key_group_busy_fraction for sample in model.list_latest_metrics(group)])


def _update_scaling(model: JobModel, name: str, parallelism: int, busy_fraction: float) -> None:
    scaling, detector, members = model.scaling[name], model.limits[name], model.members[name]
    if parallelism == scaling.parallelism and detector.limit is None:
        scaling.busy_fraction = busy_fraction
        return
    if not all(operator.is_measured_at(parallelism) for operator in members):
        return
    load = model.get_measured_load(name)
    previous_load = sum(operator.previous_cost_s * operator.input_rate for operator in members)
    is_resized = scaling.parallelism not in (0, parallelism) and load > 0 and previous_load > 0
    if is_resized:
        scaling.learn_exponent(parallelism, load / previous_load, busy_fraction)
    if load > 0 and not model.is_lagging:
        # Throughput equals demand, so only busy time can show the capacity.
        detector.clear_limit_if_exceeded(members[0].input_rate * parallelism / load)
    if detector.limit:
        scaling.reset_exponent()
    scaling.parallelism, scaling.busy_fraction = parallelism, busy_fraction


def _update_skew(
    model: JobModel, name: str, parallelism: int, busy_fraction: float, intervals: dict[str, Interval]
) -> None:
    skew, duration_s = model.skew[name], intervals[name].duration_s
    busiest, hottest = model.get_busiest_fraction(name), _get_hottest_fraction(model, name)
    mean = max(_get_busy_slots(model, name, intervals) / parallelism, busy_fraction)
    if mean > 0:
        weight = duration_s / (duration_s + MIN_MEASURED_S)
        skew.hot_share += weight * (min(hottest / (mean * parallelism), 1.0) - skew.hot_share)
    can_rebalance = model.environment.can_rebalance
    memory_s = 4 * model.timing.reversal_window_s if can_rebalance else model.timing.memory_s
    skew.add_gauges(duration_s, mean, busiest, hottest, model.band.risk, memory_s)
    if model.limits[name].limit:
        # The subtask that waits for the external system is not overloaded by its key groups.
        skew.skewed_s, skew.residual_skew = 0.0, 1.0
    elif skew.is_skewed and (skew.rebalance_count >= MAX_FAILED_REBALANCE_COUNT or not can_rebalance):
        skew.accept_skew(mean, busiest, parallelism)
