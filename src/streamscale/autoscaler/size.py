"""The second step of the policy: the size that each forward group needs, whatever it has now."""

import msgspec

from streamscale.autoscaler.capacity import ROUNDING_TOLERANCE, GroupCapacity, build_capacity
from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import Constraint, Headroom
from streamscale.autoscaler.demand import forecast_demand, get_request_lead_s
from streamscale.autoscaler.drain import MAX_DRAIN_RATIO, plan_drain
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.external_limit import SATURATED_BUSY_FRACTION
from streamscale.autoscaler.loads import GroupLoads, compute_loads, compute_reachable_loads
from streamscale.autoscaler.risk import Risk
from streamscale.autoscaler.samples import Observation
from streamscale.autoscaler.utilization import choose_widest_headroom
from streamscale.graph.fitting import count_subtasks_for_state

# Calls of d seconds delay a subtask at utilization u by over t with a probability of exp(-2 * t * (1 - u) / u / d).
# This is t * (1 - u) / u / d for the slack.
TAIL_HEADROOM_RATIO = 6.0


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
    has_speed_variation: bool = False


def size_job(
    config: JobConfig, estimate: Estimate, observation: Observation, risk: Risk, headroom: Headroom, now_s: float
) -> JobSize:
    graph = config.graph
    capacities = {name: build_capacity(config, estimate, observation, headroom, name, now_s) for name in graph.groups}
    headroom = choose_widest_headroom(headroom, observation)
    target = headroom.target_utilization
    max_loads = {name: capacity.get_max_load() for name, capacity in capacities.items()}
    demands = {
        name: forecast_demand(config, estimate, risk.sources[name], headroom, name, now_s) for name in graph.sources
    }
    rates = {name: source.trend.rate for name, source in estimate.sources.items()}
    current = compute_reachable_loads(graph, estimate, rates, max_loads)
    offered = (
        compute_loads(graph, estimate, rates) if any(current[name] > max_loads[name] for name in current) else current
    )
    known, required, planned = (
        current if each == rates else compute_reachable_loads(graph, estimate, each, max_loads)
        for each in (
            {name: demand.known for name, demand in demands.items()},
            {name: demand.required for name, demand in demands.items()},
            {name: demand.planned for name, demand in demands.items()},
        )
    )
    burst_loads = _compute_burst_loads(config, estimate, observation, target, now_s)
    drain = plan_drain(config, estimate, observation, capacities, current, risk.freshness)
    demand_constraint = max(demands.items(), key=lambda item: item[1].planned - rates[item[0]])[1].constraint
    groups, lead_s = {}, estimate.get_lead_s(config)
    for name, capacity in capacities.items():
        burst_load, target = burst_loads.get(name, 0.0), capacity.headroom.target_utilization
        required_load, planned_load = max(required[name], burst_load), max(planned[name], burst_load)
        constraint = "window_burst" if burst_load > planned[name] else demand_constraint
        operators = graph.groups[name].operators
        tail_work_s = sum([estimate.operators[key].get_tail_work_s() for key in operators])
        tail_slots = min(TAIL_HEADROOM_RATIO * tail_work_s / config.slack_s, (MAX_DRAIN_RATIO - 1) * current[name])
        planned_load = max(planned_load, (current[name] + tail_slots) * target)
        count = steady_count = capacity.find_parallelism(planned_load)
        reserved_load = max(known[name], min(required[name], planned[name]), burst_load)
        if offered[name] > current[name]:
            # Another group throttles this one. More subtasks would be idle, but it keeps those that its arrivals need.
            kept_count = min(capacity.find_parallelism(offered[name]), observation.parallelism.get(name, 1))
            count = steady_count = max(count, kept_count)
            reserved_load = max(reserved_load, min(offered[name], kept_count * target))
        drain_load = 0.0
        if drain and drain.loads[name]:
            # Catching up uses the headroom too, as far as the job has any.
            arrival_load = max(current[name], min(required[name], planned[name]))
            saturation = min(drain.saturation, capacity.headroom.saturation)
            drain_load = max((arrival_load + drain.loads[name]) * target / saturation - planned_load, 0.0)
            late_load = current[name] + drain.required_share * drain.loads[name]
            required_load = max(required_load, late_load * capacity.headroom.max_utilization / saturation)
            max_count = int(drain.max_ratio * max(capacity.find_unsaturated_parallelism(planned_load), 2))
            count = max(min(capacity.find_parallelism(planned_load + drain_load), max_count), steady_count)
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
        if any(source.lagging_partition is not None and key in operators for key, source in estimate.sources.items()):
            constraint = "partition_backlog"
        state_bytes = estimate.state_growth[name].predict_bytes(lead_s)
        fitting_count = count_subtasks_for_state(state_bytes, config.environment.disk_per_node_bytes)
        groups[name] = GroupSize(
            capacity,
            current[name],
            max(known[name], burst_load),
            required_load,
            planned_load,
            drain_load,
            reserved_load,
            min(max(count, capacity.minimum), capacity.maximum),
            min(max(steady_count, capacity.minimum), capacity.maximum),
            constraint,
            state_bytes,
            max(fitting_count, observation.latest[name].state_parallelism),
        )
    return JobSize(groups, headroom, drain is not None, observation.speed_variation > 0)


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
