"""The first step of the policy: folds an observation into the estimate of a job's rates, costs and limits."""

import statistics

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.costs import OperatorCost
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.external_limit import CONFIRMATION_S, SATURATED_BUSY_FRACTION, limit_evidence_s
from streamscale.autoscaler.firings import Cycle, Firings
from streamscale.autoscaler.groups import Gauges, GroupEstimate, Saturation
from streamscale.autoscaler.samples import Observation
from streamscale.autoscaler.sources import SourceEstimate
from streamscale.autoscaler.timing import MIN_MEASURED_S

RESCALE_COST_COUNT = 5
# A job falls behind if it reads less than this share of what arrives.
SHORTFALL_SHARE = 0.95
# A job whose busiest subtask is less busy is held up by something other than its subtasks.
MIN_BOTTLENECK_BUSY_FRACTION = 0.5


class Estimate(msgspec.Struct, frozen=True):
    sources: dict[str, SourceEstimate] = {}
    operators: dict[str, OperatorCost] = {}
    firings: dict[str, Firings] = {}  # of the operators whose windows or timers have become due
    groups: dict[str, GroupEstimate] = {}
    rescale_costs: tuple[tuple[float, float], ...] = ()  # (duration_s, pause_s) of the last few rescales
    shortfall_s: float = 0.0  # for how long the job has been falling behind, without being stalled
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
        load_s = 0.0 if is_measured else self.subtask_state_bytes / config.environment.state_load_bytes_per_s
        return max(config.environment.node_startup_s + max(self.get_rescale_cost(config)[0], load_s), 1.0)

    def get_lag_s(self) -> float:
        return max([source.lag_s for source in self.sources.values()])

    def add_rescale(self, duration_s: float, pause_s: float) -> "Estimate":
        return replace(self, rescale_costs=(*self.rescale_costs, (duration_s, pause_s))[-RESCALE_COST_COUNT:])


def restore_estimate(config: JobConfig, saved: Estimate) -> Estimate:
    """Fit saved, which can belong to an earlier graph, to config. Its costs can be old, so they are measured again."""
    graph = config.graph
    return Estimate(
        {name: saved.sources.get(name, SourceEstimate()) for name in graph.sources},
        {name: replace(saved.operators.get(name, OperatorCost()), measured_s=0.0) for name in graph.group_names},
        {name: firings for name, firings in saved.firings.items() if name in graph.group_names},
        {name: replace(saved.groups.get(name, GroupEstimate()), measured_s=0.0) for name in graph.groups},
        saved.rescale_costs,
    )


def update_estimate(config: JobConfig, estimate: Estimate, observation: Observation, headroom: Headroom) -> Estimate:
    time_s, timing, lead_s = observation.time_s, config.timing, estimate.get_lead_s(config)
    sources, operators, firings = dict(estimate.sources), dict(estimate.operators), dict(estimate.firings)
    is_complete = len(observation.intervals) == len(operators)
    for name, interval in observation.intervals.items():
        sample, parallelism = observation.latest[name], observation.parallelism[config.graph.group_names[name]]
        operators[name] = cost = operators[name].add_interval(interval, parallelism, timing.smoothing_s)
        if name in sources:
            source = sources[name].add_arrivals(config, time_s, interval, lead_s)
            sources[name] = source.add_backlog(sample, interval, config.slack_s)
        elif config.environment.has_partial_edges and is_complete:
            edges = config.graph.operators_by_name[name].inputs
            offered_count = sum(observation.intervals[edge.upstream].records_out for edge in edges)
            operators[name] = cost.add_edge_counts(interval, offered_count, timing.reversal_window_s)
        if name in firings or interval.newly_due_count:
            previous = firings.get(name) or Firings(Cycle(time_s - interval.duration_s))
            firings[name] = previous.add_interval(time_s, interval, sample, cost.output_ratio, timing.smoothing_s)
    state_bytes = max(
        sum([observation.latest[name].state_bytes for name in group.operators]) / observation.parallelism[group_name]
        for group_name, group in config.graph.groups.items()
    )
    estimate = replace(estimate, sources=sources, operators=operators, firings=firings, subtask_state_bytes=state_bytes)
    estimate = replace(estimate, shortfall_s=_measure_shortfall_s(estimate, observation))
    return replace(estimate, groups=estimate.groups | _update_groups(config, estimate, observation, headroom, lead_s))


def _measure_shortfall_s(estimate: Estimate, observation: Observation) -> float:
    # The pauses of a recovery and of a migration do not add up to a shortfall.
    previous_s = 0.0 if observation.is_new_execution else estimate.shortfall_s
    intervals = [observation.intervals[name] for name in estimate.sources if name in observation.intervals]
    for interval in intervals:
        if 0 < interval.records_in < SHORTFALL_SHARE * interval.records_arrived:
            return previous_s + limit_evidence_s(interval.duration_s)
    return 0.0 if intervals else previous_s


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


def _find_bottleneck(
    config: JobConfig, estimate: Estimate, observation: Observation, gauges: dict[str, Gauges]
) -> tuple[str | None, dict[str, Saturation]]:
    """Return the group that limits the job's throughput, if any, and those that are saturated but not busy."""
    group = max(gauges, key=lambda name: gauges[name].busiest)
    (mean, busiest, hottest), count = gauges[group], observation.parallelism[group]
    is_backlogged = estimate.shortfall_s > 0 or estimate.get_lag_s() > config.slack_s
    # A limit just above the arrival rate saturates the group without a backlog. A hot key saturates only one subtask.
    is_saturated = mean > SATURATED_BUSY_FRACTION and count > 1
    is_bottleneck = is_saturated or (is_backlogged and busiest >= max(MIN_BOTTLENECK_BUSY_FRACTION, 2 * hottest))
    saturations = {}
    if estimate.shortfall_s >= CONFIRMATION_S and all(max(each) < SATURATED_BUSY_FRACTION for each in gauges.values()):
        time_s, timing = observation.time_s, config.timing
        for name in estimate.sources.keys() & observation.intervals.keys():
            interval, reader = observation.intervals[name], config.graph.group_names[name]
            blocked_fraction = interval.backpressured_s / interval.duration_s / observation.parallelism[reader]
            if interval.records_in < interval.records_arrived and blocked_fraction < 1 - SATURATED_BUSY_FRACTION:
                saturations[reader] = Saturation(max(gauges[reader]) or 1.0, time_s + timing.memory_s)
        if is_bottleneck and not saturations:
            saturations[group] = Saturation(busiest, time_s + timing.reversal_window_s)
    return group if is_bottleneck else None, saturations


def _update_groups(
    config: JobConfig, estimate: Estimate, observation: Observation, headroom: Headroom, lead_s: float
) -> dict[str, GroupEstimate]:
    time_s, groups = observation.time_s, {}
    gauges = {name: _measure_gauges(config, estimate, observation, name) for name in estimate.groups}
    bottleneck, saturations = _find_bottleneck(config, estimate, observation, gauges)
    for name, previous in estimate.groups.items():
        if (interval := observation.intervals.get(name)) is None:
            continue
        count, duration_s, busiest = observation.parallelism[name], interval.duration_s, gauges[name].busiest
        detector = previous.detector.add_throughput(
            duration_s, count, interval.records_in / duration_s, busiest, name == bottleneck
        ).conclude_comparison(time_s, busiest, lead_s, config.timing)
        measured_s = duration_s + previous.measured_s * (count == previous.parallelism)
        if detector.limit:
            # The subtasks that wait for the external system show neither contention nor skew.
            groups[name] = GroupEstimate(count, measured_s, detector=detector)
            continue
        contention, saturation = previous.contention, saturations.get(name, previous.saturation)
        if measured_s >= MIN_MEASURED_S:
            costs = [estimate.operators[operator] for operator in config.graph.groups[name].operators]
            load = sum([cost.cost_s * cost.input_rate for cost in costs])
            contention = contention.add_cost(count, load, costs[0].input_rate)
        if saturation.busy_fraction < 1:
            reached = max(saturation.busy_fraction, busiest) if time_s < saturation.expiry_time_s else 1.0
            saturation = Saturation(reached, saturation.expiry_time_s)
        is_reassigned = observation.is_new_execution or interval.starts_generation or measured_s == duration_s
        skew = previous.skew.add_gauges(config, headroom, gauges[name], duration_s, is_reassigned)
        groups[name] = GroupEstimate(count, measured_s, contention, skew, saturation, detector)
    return groups
