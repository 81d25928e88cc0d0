"""The first step of the policy: folds an observation into the estimate of a job's rates, costs and limits."""

import statistics
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.costs import OperatorCost
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.external_limit import SATURATED_BUSY_FRACTION, LimitDetector, Throughput
from streamscale.autoscaler.firings import Cycle, Firings
from streamscale.autoscaler.groups import Contention, Gauges, GroupEstimate, LargeKeyGroups, Saturation
from streamscale.autoscaler.holds import RunningMean
from streamscale.autoscaler.samples import MIN_INTERVAL_S, Interval, Observation
from streamscale.autoscaler.settings import DEFAULT_TARGET_UTILIZATION
from streamscale.autoscaler.shortfall import FetchWait, Shortfall
from streamscale.autoscaler.sources import SourceEstimate
from streamscale.autoscaler.state_growth import StateGrowth
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.autoscaler.variation import compute_usable_fraction
from streamscale.autoscaler.warm_up import WarmUp
from streamscale.graph.transfer import estimate_transfer_s

RESCALE_COST_COUNT = 5
# A job whose busiest subtask is less busy is held up by something other than its subtasks.
MIN_BOTTLENECK_BUSY_FRACTION = 0.5


class Estimate(msgspec.Struct, frozen=True):
    sources: dict[str, SourceEstimate] = {}
    operators: dict[str, OperatorCost] = {}
    firings: dict[str, Firings] = {}  # of the operators whose windows or timers have become due
    groups: dict[str, GroupEstimate] = {}
    rescale_costs: tuple[tuple[float, float], ...] = ()  # (duration_s, pause_s) of the last few rescales
    shortfalls: dict[str, Shortfall] = {}  # of the sources that are falling behind
    # The mean busy fraction of the busiest group since the lag has exceeded the slack: the job's actual saturation.
    backlog_busy_fraction: RunningMean = RunningMean()
    fetch_waits: dict[str, FetchWait] = {}  # of the sources that fetches have limited
    state_growth: dict[str, StateGrowth] = {}  # by forward group
    subtask_state_bytes: float = 0.0  # the mean of the forward group in which it is largest

    def get_rescale_cost(self, config: JobConfig) -> tuple[float, float]:
        """Return the expected (duration_s, pause_s) of a rescale. Durations vary with the state that moves."""
        if not self.rescale_costs:
            return config.environment.rescale_duration_s, config.environment.rescale_pause_s
        durations_s, pauses_s = zip(*self.rescale_costs, strict=True)
        return max(durations_s), statistics.median_low(pauses_s)

    def get_lead_s(self, config: JobConfig) -> float:
        """Return the time from a decision to scale up until new nodes are in use."""
        # The first few rescales can have moved much less than a subtask's state.
        is_measured = len(self.rescale_costs) == RESCALE_COST_COUNT
        load_s = 0.0 if is_measured else estimate_transfer_s(self.subtask_state_bytes, DEFAULT_TARGET_UTILIZATION)
        return max(config.environment.node_startup_s + max(self.get_rescale_cost(config)[0], load_s), 1.0)

    def get_lag_s(self) -> float:
        return max([source.lag_s for source in self.sources.values()])

    def is_warming_up(self) -> bool:
        return any(cost.known_warm_up.is_active and cost.known_warm_up.cold_s for cost in self.operators.values())

    def discard_findings(self) -> "Estimate":
        """Drop the findings that measurements at the current size cannot refute."""
        operators = {name: replace(cost, known_warm_up=WarmUp()) for name, cost in self.operators.items()}
        groups = {name: replace(group, detector=LimitDetector()) for name, group in self.groups.items()}
        return replace(self, operators=operators, groups=groups)

    def add_rescale(self, duration_s: float, pause_s: float) -> "Estimate":
        return replace(self, rescale_costs=(*self.rescale_costs, (duration_s, pause_s))[-RESCALE_COST_COUNT:])


class _Limits(NamedTuple):
    """What limits the job's throughput."""

    bottleneck: str | None
    has_hidden_waits: bool = False  # the bottleneck is saturated although it is not busy, as when it waits for a core
    waiting_sources: tuple[str, ...] = ()  # they fall behind without being busy or backpressured


def restore_estimate(config: JobConfig, saved: Estimate) -> Estimate:
    """Fit saved, which can belong to an earlier graph, to config. Its costs can be old, so they are measured again."""
    graph = config.graph
    return Estimate(
        {name: saved.sources.get(name, SourceEstimate()) for name in graph.sources},
        {name: replace(saved.operators.get(name, OperatorCost()), measured_s=0.0) for name in graph.group_names},
        {name: firings for name, firings in saved.firings.items() if name in graph.group_names},
        {
            name: replace(saved.groups.get(name, GroupEstimate()), measured_s=0.0, saturation=Saturation())
            for name in graph.groups
        },
        saved.rescale_costs,
        fetch_waits={name: wait for name, wait in saved.fetch_waits.items() if name in graph.sources},
        state_growth={name: saved.state_growth.get(name, StateGrowth()) for name in graph.groups},
    )


def update_estimate(config: JobConfig, estimate: Estimate, observation: Observation, headroom: Headroom) -> Estimate:
    time_s, timing = observation.time_s, config.timing
    sources, operators, firings = dict(estimate.sources), dict(estimate.operators), dict(estimate.firings)
    if observation.is_new_execution:
        operators = {
            name: cost.begin_execution(config, observation.parallelism[config.graph.group_names[name]])
            for name, cost in operators.items()
        }
    is_complete = len(observation.intervals) == len(operators)
    for name, interval in observation.intervals.items():
        sample, parallelism = observation.latest[name], observation.parallelism[config.graph.group_names[name]]
        operators[name] = cost = operators[name].add_interval(config, interval, parallelism)
        if name in sources:
            source = sources[name].add_arrivals(config, time_s, interval)
            sources[name] = source.add_backlog(sample, interval, config.slack_s)
        elif config.environment.has_partial_edges and is_complete:
            edges = config.graph.operators_by_name[name].inputs
            offered_count = sum(observation.intervals[edge.upstream].records_out for edge in edges)
            operators[name] = cost.add_edge_counts(interval, offered_count, timing.reversal_window_s)
        if name in firings or interval.newly_due_count:
            previous = firings.get(name) or Firings(Cycle(time_s - interval.duration_s))
            firings[name] = previous.add_interval(time_s, interval, sample, cost.output_ratio, timing.smoothing_s)
    # An attempt's first sample has no interval, but the first rescale after a rollback must drain its backlog.
    for name in sources.keys() - observation.intervals.keys():
        if sources[name].trend.rate:
            sources[name] = sources[name].add_backlog(observation.latest[name], Interval(1.0), config.slack_s)
    growth = {
        name: estimate.state_growth[name].add_size(
            time_s,
            sum([observation.latest[operator].state_bytes for operator in group.operators]),
            observation.is_new_execution,
            timing.trend_s / 2,
        )
        for name, group in config.graph.groups.items()
    }
    estimate = replace(
        estimate,
        sources=sources,
        operators=operators,
        firings=firings,
        shortfalls=_update_shortfalls(estimate, observation),
        state_growth=growth,
        subtask_state_bytes=max([each.state_bytes / observation.parallelism[name] for name, each in growth.items()]),
    )
    gauges = {name: _measure_gauges(config, estimate, observation, name) for name in estimate.groups}
    limits = _find_limits(config, estimate, observation, gauges)
    return replace(
        estimate,
        backlog_busy_fraction=_update_backlog_busy_fraction(config, estimate, observation, gauges),
        groups=estimate.groups | _update_groups(config, estimate, observation, headroom, gauges, limits),
        fetch_waits=estimate.fetch_waits | _update_fetch_waits(config, estimate, observation, gauges, limits),
    )


def _update_backlog_busy_fraction(
    config: JobConfig, estimate: Estimate, observation: Observation, gauges: dict[str, Gauges]
) -> RunningMean:
    if estimate.get_lag_s() <= config.slack_s or estimate.is_warming_up():
        return RunningMean()
    mean, busiest_group = estimate.backlog_busy_fraction, max(gauges, key=gauges.__getitem__)
    if (interval := observation.intervals.get(busiest_group)) is None or interval.starts_generation:
        return mean
    # The lag can have begun at the end of a long interval.
    duration_s = interval.duration_s if mean.duration_s else MIN_INTERVAL_S
    return mean.add_value(gauges[busiest_group].mean, duration_s, 2 * MIN_MEASURED_S)


def _update_shortfalls(estimate: Estimate, observation: Observation) -> dict[str, Shortfall]:
    # The pauses of a recovery and of a migration do not add up to a shortfall.
    shortfalls = {} if observation.is_new_execution else dict(estimate.shortfalls)
    for name in estimate.sources:
        if interval := observation.intervals.get(name):
            shortfalls[name] = shortfalls.get(name, Shortfall()).add_interval(
                interval, observation.latest[name].subtask_count
            )
    return {name: shortfall for name, shortfall in shortfalls.items() if shortfall.duration_s}


def _measure_gauges(config: JobConfig, estimate: Estimate, observation: Observation, group: str) -> Gauges:
    mean = busiest = hottest = 0.0
    for name in config.graph.groups[group].operators:
        sample, interval = observation.latest[name], observation.intervals.get(name)
        if interval:
            mean += interval.busy_s / interval.duration_s / sample.subtask_count
        else:
            mean += estimate.operators[name].busy_fraction
        busiest += sample.max_busy_fraction
        hottest += sample.max_key_group_busy_fraction
    return Gauges(mean, min(busiest, 1.0), hottest)


def _find_limits(config: JobConfig, estimate: Estimate, observation: Observation, gauges: dict[str, Gauges]) -> _Limits:
    # Long tasks make the gauges vary, so the previous bottleneck keeps its smoothed value.
    busiest, group = max(
        (max(gauges[name].busiest, each.detector.current.busiest_fraction * (each.detector.bottleneck_s > 0)), name)
        for name, each in estimate.groups.items()
    )
    (mean, _, hottest), count = gauges[group], observation.parallelism[group]
    shortfalls = estimate.shortfalls.values()
    is_backlogged = any(each.is_significant for each in shortfalls) or estimate.get_lag_s() > config.slack_s
    # A limit just above the arrival rate saturates the group without a backlog. A hot key saturates only one subtask.
    is_saturated = mean > SATURATED_BUSY_FRACTION and count > 1
    # The more subtasks take turns at a lock, the less busy they are.
    detector, interval = estimate.groups[group].detector, observation.intervals.get(group)
    min_fraction = 0.0 if detector.limit else MIN_BOTTLENECK_BUSY_FRACTION
    # They also get so few records each that one record's wait resembles a hot key.
    has_waits = interval and detector.has_growing_waits(count, interval.records_in / interval.duration_s, mean)
    is_bottleneck = is_saturated or (is_backlogged and (has_waits or busiest > max(min_fraction, 2 * hottest)))
    bottleneck = group if is_bottleneck else None
    # Arrivals can be estimated from bytes. Without backpressure, only a lag shows that a shortfall is real.
    lagging_sources = [
        name
        for name, shortfall in estimate.shortfalls.items()
        if shortfall.is_confirmed and (shortfall.is_backpressured or estimate.sources[name].lag_s > config.slack_s)
    ]
    # The gauges are those of normal speed, so a deep slow period of its nodes saturates a group at lower ones.
    if not lagging_sources or any(
        max(each) / compute_usable_fraction(2 * observation.speed_variation, observation.parallelism[name])
        >= SATURATED_BUSY_FRACTION
        for name, each in gauges.items()
    ):
        return _Limits(bottleneck)
    # On an overloaded node a job is neither busy nor backpressured, but more readers would not help it.
    if sum([each.core_wait_s - each.busy_s for each in observation.intervals.values()]) > 0:
        return _Limits(bottleneck, not observation.has_stragglers)
    waiting_sources = tuple(name for name in lagging_sources if not estimate.shortfalls[name].is_backpressured)
    return _Limits(bottleneck, not (waiting_sources or observation.has_stragglers), waiting_sources)


def _update_fetch_waits(
    config: JobConfig, estimate: Estimate, observation: Observation, gauges: dict[str, Gauges], limits: _Limits
) -> dict[str, FetchWait]:
    waits = {}
    for name in (*estimate.fetch_waits, *limits.waiting_sources):
        if interval := observation.intervals.get(name):
            group = config.graph.group_names[name]
            idle_s = max(1 - gauges[group].mean, 0.0) * interval.duration_s * observation.parallelism[group]
            waits[name] = estimate.fetch_waits.get(name, FetchWait()).add_interval(
                observation.time_s, interval, idle_s, name in limits.waiting_sources, config.timing
            )
    return waits


def _update_groups(
    config: JobConfig,
    estimate: Estimate,
    observation: Observation,
    headroom: Headroom,
    gauges: dict[str, Gauges],
    limits: _Limits,
) -> dict[str, GroupEstimate]:
    time_s, lead_s, groups = observation.time_s, estimate.get_lead_s(config), {}
    for name, previous in estimate.groups.items():
        if (interval := observation.intervals.get(name)) is None:
            if observation.is_new_execution:  # the rebalance that was needed has been applied
                skew = previous.skew.add_gauges(config, headroom, previous.skew.gauges, MIN_MEASURED_S, True, False)
                groups[name] = replace(previous, skew=skew)
            continue
        count, duration_s, busiest = observation.parallelism[name], interval.duration_s, gauges[name].busiest
        measured_s = duration_s + previous.measured_s * (count == previous.parallelism)
        costs = [estimate.operators[operator] for operator in config.graph.groups[name].operators]
        # With caches, the costs at two sizes differ by their share of misses, which says nothing about contention.
        contention = Contention() if any(cost.known_warm_up.is_expected for cost in costs) else previous.contention
        if estimate.is_warming_up():
            # Cold subtasks resemble skew, and they lower the throughput of every group as an external limit does.
            warm_gauges = previous.skew.gauges.scale_subtask_loads(previous.parallelism / count)
            skew = replace(previous.skew, gauges=warm_gauges, overloaded_s=0.0)
            groups[name] = replace(previous, parallelism=count, measured_s=measured_s, contention=contention, skew=skew)
            continue
        mean = min(gauges[name].mean, 1.0)
        throughput = Throughput(count, interval.records_in / duration_s, max(busiest, mean), gauges[name].mean)
        detector = previous.detector.add_throughput(duration_s, throughput, name == limits.bottleneck)
        may_be_cold = any(cost.known_warm_up.may_be_cold(config) for cost in costs)
        detector = detector.conclude_comparison(time_s, lead_s, config.timing, may_be_cold)
        has_firings = any(operator in estimate.firings for operator in config.graph.groups[name].operators)
        if count == 1 and not has_firings and estimate.get_lag_s() > config.slack_s:
            # Its first scale-up can fill the cluster, which leaves no other to compare.
            busy_fraction = sum([cost.busy_fraction for cost in costs])
            detector = detector.add_single_subtask_rate(costs[0].input_rate, busy_fraction)
        if detector.limit:
            # The subtasks that wait for the external system show neither contention nor skew.
            groups[name] = GroupEstimate(count, measured_s, detector=detector)
            continue
        saturation = previous.saturation
        if measured_s >= MIN_MEASURED_S and all(cost.warm_up is None for cost in costs):
            load = sum([cost.cost_s * cost.input_rate for cost in costs])
            contention = contention.add_cost(count, load, costs[0].input_rate)
        if name == limits.bottleneck and limits.has_hidden_waits:
            busy_fraction = max(busiest, detector.current.busiest_fraction)
            saturation = saturation.add_finding(config, time_s, busy_fraction, count, lead_s)
        elif interval.starts_generation and saturation.parallelism == count:
            saturation = Saturation()  # the migration may have removed the cause, such as a slow node
        else:
            saturation = saturation.add_busy_fraction(time_s, busiest)
        is_reassigned = observation.is_new_execution or interval.starts_generation or measured_s == duration_s
        sample = gauges[name].remove_noise(sum([cost.get_tail_work_s() for cost in costs]), count)
        skew = previous.skew.add_gauges(config, headroom, sample, duration_s, is_reassigned, name == limits.bottleneck)
        large = previous.large_key_groups
        if observation.latest[name].elapsed_s >= MIN_MEASURED_S * count:
            large = _measure_large_key_groups(config, observation, name, skew.gauges)
        groups[name] = GroupEstimate(count, measured_s, contention, skew, saturation, detector, large)
    return groups


def _measure_large_key_groups(
    config: JobConfig, observation: Observation, group: str, gauges: Gauges
) -> LargeKeyGroups:
    samples = [observation.latest[name] for name in config.graph.groups[group].operators]
    count, slots = max([(each.large_key_group_count, each.large_key_group_slots) for each in samples])
    if count < 2:
        return LargeKeyGroups()
    total_slots = max(gauges.mean * observation.parallelism[group], slots)
    return LargeKeyGroups(count, min((slots - gauges.hottest) / (count - 1), slots / count) / total_slots)
