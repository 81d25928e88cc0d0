"""The second step of the policy: the size that each forward group needs, whatever it has now."""

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.capacity import ROUNDING_TOLERANCE, GroupCapacity, build_capacity
from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig
from streamscale.autoscaler.decision import Constraint, Headroom
from streamscale.autoscaler.demand import forecast_demand, get_request_lead_s
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.external_limit import SATURATED_BUSY_FRACTION
from streamscale.autoscaler.loads import GroupLoads, compute_loads, compute_reachable_loads
from streamscale.autoscaler.risk import Risk
from streamscale.autoscaler.samples import Observation
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.graph.fitting import count_subtasks_for_state

# A drain is planned to last at least this many pauses of a rescale, and otherwise at most this many times the slack.
DRAIN_FACTOR = 10.0
# For that, a group gets at most this multiple of its steady size, or of two subtasks. Load above the job's mean can end
# before its nodes have started, so its multiple is lower by 1.
MAX_DRAIN_RATIO = 3.0


class GroupSize(msgspec.Struct, frozen=True):
    """Loads are those of compute_loads."""

    capacity: GroupCapacity
    load: float  # at the current arrival rates
    known_load: float  # with the schedules, windows and returning load that are due; without extrapolation
    required_load: float  # the group is too small if this exceeds Headroom.max_utilization
    planned_load: float  # what a rescale sizes for, at the target utilization
    drain_load: float  # what a backlog adds to planned_load
    reserved_load: float  # what the group reserves slots for while its size stays
    parallelism: int  # for planned_load and drain_load, within the bounds
    steady_parallelism: int  # for planned_load alone
    constraint: Constraint
    state_bytes: int  # when a move that is decided now would end
    state_parallelism: int  # the fewest subtasks whose disks hold the state

    def is_too_small(self, parallelism: int) -> bool:
        capacity = self.capacity
        limit = capacity.headroom.max_utilization + ROUNDING_TOLERANCE
        return parallelism < self.parallelism and capacity.predict_utilization(self.required_load, parallelism) > limit


class JobSize(msgspec.Struct, frozen=True):
    groups: dict[str, GroupSize]
    headroom: Headroom
    is_catching_up: bool  # a backlog exists, and every group can outrun the arrivals


def size_job(
    config: JobConfig, estimate: Estimate, observation: Observation, risk: Risk, headroom: Headroom, now_s: float
) -> JobSize:
    graph, target = config.graph, headroom.target_utilization
    capacities = {name: build_capacity(config, estimate, observation, headroom, name, now_s) for name in graph.groups}
    max_loads = {name: capacity.get_max_load() for name, capacity in capacities.items()}
    demands = {
        name: forecast_demand(config, estimate, risk.sources[name], headroom, name, now_s) for name in graph.sources
    }
    rates = {name: source.trend.rate for name, source in estimate.sources.items()}
    current = compute_reachable_loads(graph, estimate, rates, max_loads)
    known, required, planned = (
        current if each == rates else compute_reachable_loads(graph, estimate, each, max_loads)
        for each in (
            {name: demand.known for name, demand in demands.items()},
            {name: demand.required for name, demand in demands.items()},
            {name: demand.planned for name, demand in demands.items()},
        )
    )
    burst_loads = _compute_burst_loads(config, estimate, observation, target, now_s)
    drain_loads = _compute_drain_loads(
        config, estimate, observation, capacities, current, risk.freshness.mean_load.value
    )
    late_share = _compute_late_share(config, estimate, observation) if drain_loads else 0.0
    saturation, measured = headroom.saturation, estimate.backlog_busy_fraction
    if late_share and measured.duration_s >= MIN_MEASURED_S:
        saturation = min(max(measured.value, target), saturation)
    demand_constraint = max(demands.items(), key=lambda item: item[1].planned - rates[item[0]])[1].constraint
    groups, lead_s = {}, estimate.get_lead_s(config)
    for name, capacity in capacities.items():
        burst_load = burst_loads.get(name, 0.0)
        required_load, planned_load = max(required[name], burst_load), max(planned[name], burst_load)
        constraint = "window_burst" if burst_load > planned[name] else demand_constraint
        count = steady_count = capacity.find_parallelism(planned_load)
        drain_load = 0.0
        if drain_loads and drain_loads[name]:
            # Catching up uses the headroom too, as far as the job has any.
            arrival_load = max(current[name], min(required[name], planned[name]))
            drain_load = max((arrival_load + drain_loads[name]) * target / saturation - planned_load, 0.0)
            late_load = current[name] + late_share * drain_loads[name]
            required_load = max(required_load, late_load * headroom.max_utilization / saturation)
            count = capacity.find_parallelism(planned_load + drain_load)
            constraint = "backlog" if count > steady_count else constraint
        if capacity.upper_constraint == "external_limit" and capacity.estimate.detector.bottleneck_s > 0:
            # Its subtasks can be idle behind a lock, so its load does not show that a probe is needed.
            count, required_load = capacity.maximum + 1, 2 * capacity.maximum
        if count > capacity.maximum:
            constraint = capacity.upper_constraint
        elif count < capacity.minimum:
            constraint = "min_parallelism"
        elif current[name] * capacity.estimate.hot_share > target:
            constraint = "hot_key"
        operators = graph.groups[name].operators
        if any(source.lagging_partition is not None and key in operators for key, source in estimate.sources.items()):
            constraint = "partition_backlog"
        state_bytes = estimate.state_growth[name].predict_bytes(lead_s)
        groups[name] = GroupSize(
            capacity,
            current[name],
            max(known[name], burst_load),
            required_load,
            planned_load,
            drain_load,
            max(known[name], min(required[name], planned[name]), burst_load),
            min(max(count, capacity.minimum), capacity.maximum),
            min(max(steady_count, capacity.minimum), capacity.maximum),
            constraint,
            state_bytes,
            count_subtasks_for_state(state_bytes, config.environment.disk_per_node_bytes),
        )
    return JobSize(groups, headroom, drain_loads is not None)


def _compute_burst_loads(
    config: JobConfig, estimate: Estimate, observation: Observation, target_utilization: float, now_s: float
) -> GroupLoads:
    """Return the loads that process the bursts of firings that are frequent or due soon within the slack."""
    rates = {}
    for name, firings in estimate.firings.items():
        request_lead_s, due_count = get_request_lead_s(estimate.get_lead_s(config)), observation.latest[name].due_count
        interval_s = max(firings.period_s, now_s - firings.open_cycle.start_s)
        is_frequent = interval_s <= 2 * (request_lead_s + config.timing.reversal_window_s)
        if is_frequent or due_count or abs(firings.next_time_s - now_s) <= request_lead_s:
            # The slack already limits the time for a burst, so it gets no more headroom than catching up needs.
            duration_s = config.slack_s * SATURATED_BUSY_FRACTION / target_utilization
            rates[name] = max(firings.burst_count, due_count / 2) / duration_s
    return compute_loads(config.graph, estimate, {}, rates) if rates else {}


def _compute_late_share(config: JobConfig, estimate: Estimate, observation: Observation) -> float:
    """Return the share of the drain loads with which the job is over its target for twice the planned time."""
    trends = [source.trend for source in estimate.sources.values() if source.trend.samples]
    if any(trend.samples[0][2] > MAX_DRAIN_RATIO * trend.rate for trend in trends):
        return 0.0  # a rescale for this backlog would delay the one for a step that is not confirmed yet
    # The backlog omits a part of the work in flight. A job that stays close to its target is late now and then.
    freshness_s = max(observation.freshness_s + STEADY_LAG_S / 2, estimate.get_lag_s())
    excess_s = max(freshness_s - config.settings.freshness_target_s, 0.0)
    return min(excess_s / (estimate.get_lag_s() - STEADY_LAG_S), 1.0) / 2


def _compute_drain_loads(
    config: JobConfig,
    estimate: Estimate,
    observation: Observation,
    capacities: dict[str, GroupCapacity],
    loads: GroupLoads,
    mean_load: float,
) -> GroupLoads | None:
    """Return the loads that drain the backlog, or None if none can."""
    lag_s = estimate.get_lag_s()
    if lag_s <= config.slack_s:
        return None
    # A source reads nothing while a later operator works on a long epoch.
    is_stalled = bool(observation.intervals) and not any(each.records_in for each in observation.intervals.values())
    if is_stalled or any(capacity.estimate.detector.limit for capacity in capacities.values()):
        return dict.fromkeys(loads, 0.0) if is_stalled else None
    # Added capacity idles for about one lead time, so a shorter drain would cost more than it shortens the lateness.
    planned_s = min(estimate.get_lead_s(config) + config.slack_s, DRAIN_FACTOR * config.slack_s)
    planned_s = drain_s = max(planned_s, DRAIN_FACTOR * estimate.get_rescale_cost(config)[1])
    unread_share = 1 - STEADY_LAG_S / lag_s
    rates = {name: each.trend.rate + unread_share * each.backlog / planned_s for name, each in estimate.sources.items()}
    # Fetches can be slow for a reason that more readers do not remove, so their waits are not multiplied.
    work_s = {
        name: max(load - loads[name], 0.0) * planned_s
        for name, load in compute_loads(config.graph, replace(estimate, fetch_waits={}), rates).items()
    }
    ratio = MAX_DRAIN_RATIO - max(1 - mean_load / max(sum(loads.values()), 1.0), 0.0)
    for name, capacity in capacities.items():
        max_load = min(capacity.get_max_load(), ratio * max(loads[name] / capacity.headroom.target_utilization, 2))
        spare_load = max_load / max(max_load * capacity.estimate.hot_share, 1.0) - loads[name]
        if work_s[name] and spare_load <= 0:
            return None
        drain_s = max(drain_s, work_s[name] / spare_load if work_s[name] else 0.0)
    return {name: each_s / drain_s for name, each_s in work_s.items()}
