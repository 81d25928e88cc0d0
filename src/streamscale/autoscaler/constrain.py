"""The last step of every policy: applies bounds, state fit, the user's controls and slot limits, and reserves slots."""

from typing import get_args

from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import (
    Constraint,
    Decision,
    GrantReason,
    GroupDecision,
    Parallelism,
    RefusalReason,
)
from streamscale.autoscaler.external_limit import SATURATED_BUSY_FRACTION
from streamscale.autoscaler.proposal import Proposal
from streamscale.autoscaler.size import JobSize
from streamscale.graph.fitting import DISK_OVERLOAD_LIMIT, count_subtasks_for_state, iterate_bottleneck_first

SLOT_TOLERANCE = 1e-9  # keeps a sum of scaled reservations within its limit despite rounding
MIN_GRANTED_SHARE = 0.25  # of a slot, for another subtask. Below it, the subtask would use other jobs' slots
KEPT_BUSY_FRACTION = 0.5  # of a group's other subtasks, above which it keeps one in a shared slot
MIN_WIDE_SUBTASK_COUNT = 100
REFUSAL_DESCRIPTIONS = {
    "state_fit": "The state would not fit on fewer subtasks.",
    "slot_quota": "The job needs more slots than its quota.",
    "team_quota": "The job needs more slots than its team's quota leaves.",
    "priority": "The job needs more slots than jobs of a higher priority leave.",
    "cluster_capacity": "The job needs more slots than the cluster has free.",
}

Groups = dict[str, GroupDecision]


def clamp_to_bounds(config: JobConfig, current: Parallelism) -> Proposal | None:
    """Return the nearest sizes within the bounds, or None if current is within them."""
    target = {name: min(max(current[name], minimum), maximum) for name, (minimum, maximum) in config.bounds.items()}
    constraints: dict[str, Constraint] = {
        name: "min_parallelism" if count > current[name] else "max_parallelism"
        for name, count in target.items()
        if count != current[name]
    }
    for name in constraints:
        return Proposal(target, f"The parallelism of {name} is outside its bounds.", constraints)
    return None


def constrain_proposal(
    config: JobConfig, size: JobSize, proposal: Proposal, current: Parallelism, from_s: float, to_s: float
) -> Proposal:
    """Raise sizes until the state fits, and cancel reductions if a period without scale-down meets [from_s, to_s]."""
    target, constraints = dict(proposal.parallelism), dict(proposal.constraints)
    is_blocked = any(period.overlaps(from_s, to_s) for period in config.settings.no_scale_down_periods)
    for name, group in size.groups.items():
        if target[name] < (fitting := group.state_parallelism):
            disk_bytes = config.environment.disk_per_node_bytes
            if current[name] >= count_subtasks_for_state(group.state_bytes, disk_bytes, DISK_OVERLOAD_LIMIT):
                fitting = min(fitting, current[name])
            if target[name] < fitting:
                target[name], constraints[name] = min(fitting, config.bounds[name][1]), "state_fit"
        if is_blocked and target[name] < current[name]:
            target[name], constraints[name] = current[name], "no_scale_down_period"
    return replace(proposal, parallelism=target, constraints=constraints)


def reserve_slots(size: JobSize, proposal: Proposal, current: Parallelism, previous: Groups) -> Groups:
    """previous holds the groups of the last decision that was based on measurements."""
    groups, is_growing = {}, any(count > current[name] for name, count in proposal.parallelism.items())
    for name, count in proposal.parallelism.items():
        group, constraint = size.groups[name], proposal.constraints.get(name, "demand")
        capacity, target = group.capacity, group.capacity.headroom.target_utilization
        # A new placement must last as long as the new sizes.
        load = max(group.reserved_load, group.planned_load * is_growing)
        steady_slots = reserved_slots = min(capacity.predict_busy_slots(load, count) / target, count)
        if group.drain_load:
            reserved_slots = min(capacity.predict_busy_slots(load + group.drain_load, count) / target, count)
        if constraint in ("damping", "no_scale_down_period"):
            # Subtasks that are kept keep their slots too, or consolidation would release them at once.
            held_slots = min(count - 1, previous[name].reserved_slots) if previous else count - 1
            reserved_slots = max(reserved_slots, held_slots)
        has_catch_up_slots = size.is_catching_up and constraint != "no_scale_down_period"
        current_slots = capacity.predict_busy_slots(group.load, current[name])
        interim_slots = max(current_slots / target, previous[name].get_current_slots() if previous else 0.0)
        groups[name] = GroupDecision(
            parallelism=count,
            recommended_parallelism=count,
            steady_parallelism=min(max(group.steady_parallelism, group.state_parallelism), count)
            if has_catch_up_slots
            else count,
            load_slots=capacity.predict_busy_slots(group.load, count),
            reserved_slots=reserved_slots,
            drain_slots=(reserved_slots - steady_slots) * has_catch_up_slots,
            state_bytes=group.state_bytes,
            utilization=current_slots / current[name],
            constraint=constraint,
            interim_slots=interim_slots if is_growing else None,
            planned_slots=min(capacity.predict_busy_slots(group.planned_load, count) / target, count),
        )
    return groups


def limit_decision(
    config: JobConfig, size: JobSize, decision: Decision, current: Parallelism, slot_limit: float
) -> Decision:
    """Reduce decision to the job's quota, to its grant and to slot_limit, and report what is refused or deferred."""
    groups, quota = decision.groups, config.settings.slot_quota
    constraints = [group.constraint for group in groups.values()]
    refusal: RefusalReason | None = "state_fit" if "state_fit" in constraints else None
    if quota is not None and _count_slots(groups) > quota:
        groups, refusal = _fit_quota(config, size, groups, current, quota, "slot_quota"), "slot_quota"
    if (grant := config.environment.slot_grant) and _count_slots(groups) > grant.slots:
        decision = replace(decision, requested_groups=groups)
        groups, refusal = _fit_quota(config, size, groups, current, grant.slots, grant.reason), grant.reason
    if _overfills_wide_cluster(groups, current, slot_limit):
        refusal = "cluster_capacity"
        groups = {name: replace(group, reserved_slots=group.parallelism) for name, group in groups.items()}
        config = replace(config, environment=replace(config.environment, can_share_slots=False))
        groups = _fit_slots(config, groups, current, current, slot_limit, refusal)
    elif _count_slots(groups) > slot_limit:
        refusal = "cluster_capacity"
        groups = _fit_slots(config, groups, current, current, slot_limit, refusal)
    if refusal:
        has_change = decision.rebalance_groups or any(groups[name].parallelism != current[name] for name in groups)
        reason = (f"{decision.reason} " if decision.action == "rescale" else "") + REFUSAL_DESCRIPTIONS[refusal]
        return replace(
            decision, action="rescale" if has_change else "refuse", reason=reason, groups=groups, refusal=refusal
        )
    if "no_scale_down_period" in constraints and decision.action == "hold":
        reason = "A scale-down is deferred until the period without scale-down ends."
        return replace(decision, action="defer", deferral="no_scale_down_period", reason=reason)
    return decision


def convert_to_advice(decision: Decision, unchanged: Groups) -> Decision:
    """Return decision as a recommendation. unchanged holds the groups at their current size."""
    groups = {
        name: replace(
            unchanged[name], recommended_parallelism=group.parallelism, constraint=group.constraint, detail=group.detail
        )
        for name, group in decision.groups.items()
    }
    action = "recommend" if decision.action == "rescale" else decision.action
    return replace(decision, action=action, groups=groups, is_urgent=False, rebalance_groups=())


def _count_slots(groups: Groups) -> float:
    return sum([group.reserved_slots for group in groups.values()])


def _overfills_wide_cluster(groups: Groups, current: Parallelism, slot_limit: float) -> bool:
    """Return whether a wide job of busy subtasks grows beyond slot_limit. Each stage would wait for a shared worker."""
    count = sum([group.parallelism for group in groups.values()])
    is_busy = _count_slots(groups) > SATURATED_BUSY_FRACTION * count
    return is_busy and MIN_WIDE_SUBTASK_COUNT <= sum(current.values()) < count and count > slot_limit


def _needs_shared_slot(groups: Groups, granted: Parallelism, name: str, slot_limit: float, current_count: int) -> bool:
    """Return whether group name gets one more subtask although no whole slot is left for it.

    Without it, a job whose load fits slot_limit would lag for good. So that noise causes no rescales, an existing
    subtask stays while the steady load needs it, unless that is only a planned load.
    """
    group, count = groups[name], granted[name]
    is_kept = count < min(current_count, group.steady_parallelism)
    is_needed = group.load_slots > (KEPT_BUSY_FRACTION if is_kept else SATURATED_BUSY_FRACTION) * count
    return is_needed and sum([min(granted[key], each.load_slots) for key, each in groups.items()]) < slot_limit


def _fit_quota(
    config: JobConfig, size: JobSize, groups: Groups, current: Parallelism, quota: float, reason: RefusalReason
) -> Groups:
    """A quota takes no subtasks away as long as the current ones fit."""
    is_within = sum(min(current[name], group.reserved_slots) for name, group in groups.items()) <= quota
    smallest = {name: max(group.capacity.minimum, group.state_parallelism) for name, group in size.groups.items()}
    return _fit_slots(config, groups, current, current if is_within else smallest, quota, reason)


def _fit_slots(
    config: JobConfig,
    groups: Groups,
    current: Parallelism,
    minimums: Parallelism,
    slot_limit: float,
    reason: RefusalReason,
) -> Groups:
    """Reduce groups to slot_limit reserved slots, serving the bottleneck first."""
    requested = {name: group.parallelism for name, group in groups.items()}
    granted = {name: min(minimums[name], count) for name, count in requested.items()}
    total_slots = sum(min(granted[name], group.reserved_slots) for name, group in groups.items())
    loads = {name: group.load_slots for name, group in groups.items()}
    load_limit = slot_limit - MIN_GRANTED_SHARE * (reason in get_args(GrantReason))
    for name in iterate_bottleneck_first(dict(granted), requested, loads):
        # A whole slot, so that the result still fits after the load has grown.
        added_slots = 1.0 if groups[name].reserved_slots > granted[name] else 0.0
        if total_slots + added_slots > slot_limit and not (
            config.environment.can_share_slots and _needs_shared_slot(groups, granted, name, load_limit, current[name])
        ):
            continue
        total_slots += added_slots
        granted[name] += 1
    total_slots = sum(min(granted[name], group.reserved_slots) for name, group in groups.items())
    scale = min(max(slot_limit - SLOT_TOLERANCE, 0.0) / total_slots, 1.0) if total_slots else 1.0
    fitted = {}
    for name, group in groups.items():
        count, is_reduced = granted[name], granted[name] < group.parallelism
        reserved_slots = min(count, group.reserved_slots) * scale
        fitted[name] = replace(
            group,
            parallelism=count,
            recommended_parallelism=count,
            steady_parallelism=min(group.steady_parallelism, count),
            reserved_slots=reserved_slots,
            drain_slots=max(group.drain_slots - (group.reserved_slots - reserved_slots), 0.0),
            constraint=reason if is_reduced else group.constraint,
            detail=f"needs {group.parallelism} subtasks; {count} fit" if is_reduced else group.detail,
        )
    return fitted
