"""The third step of the policy: decides whether the sizes that the groups need are worth a rescale."""

import math

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.backlog_history import BacklogHistory
from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import Constraint, Parallelism
from streamscale.autoscaler.demand import get_pause_cost_s
from streamscale.autoscaler.drain import MAX_DRAIN_RATIO
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.holds import MAX_RECURRENCE_COUNT, compute_budget_s
from streamscale.autoscaler.proposal import Proposal
from streamscale.autoscaler.size import GroupSize, JobSize
from streamscale.autoscaler.timing import MIN_MEASURED_S

MIN_SOURCE_SHARE = 0.05  # a source with less of the arrivals does not delay a scale-down
# Each recent scale-down that was undone within Timing.undo_window_s raises the cost of the next.
UNDONE_COST_EXPONENT = 2.3
REVERSAL_LOAD_RATIO = 1.2  # a group whose load has changed by this factor may change direction at once
MIN_GROWTH_RATIO = 1.03  # of a job's subtasks; a smaller gain is within the noise of its loads
MAX_UNCONFIRMED_RATIO = 1.05  # on uneven nodes, a smaller scale-up must be needed for as long as a rescale takes
UNDONE_HOLD_RATIO = 4.0  # between the holds after a group's consecutive undone scale-downs
# A scale-up for one of these does not show that the scale-down before it has failed.
PLANNED_CONSTRAINTS = ("schedule", "window_burst", "daily_pattern", "external_limit", "min_parallelism")
SCALE_UP_REASONS: dict[Constraint, str] = {
    "schedule": "A schedule requires more subtasks of {}.",
    "backlog": "The backlog would drain too slowly through {}.",
    "window_burst": "The results of one window keep {} busy for too long.",
    "returning_load": "The load of {} is likely to return faster than nodes start.",
    "daily_pattern": "The load of {} rose at this time on earlier days.",
    "external_limit": "The external limit of {} is probed.",
}


class GroupChange(msgspec.Struct, frozen=True, gc=False):
    """The last change of a group's parallelism."""

    parallelism: int
    direction: int = 0
    time_s: float = 0.0
    load: float = 0.0
    drain_load: float = 0.0  # the part of load that was for a backlog
    rate: float = 0.0  # the sum of the sources' arrival rates
    undone_count: int = 0  # consecutive scale-downs that were undone by a recurring backlog or at an unchanged rate
    needed_time_s: float = 0.0  # at which the job last had that rate or a backlog, if undone_count is not 0
    is_imposed: bool = False  # a scale-down that the policy did not propose, as on a full cluster, tests no estimate
    has_proposed_reduction: bool = False  # since then


class Damping(msgspec.Struct, frozen=True):
    changes: dict[str, GroupChange] = {}
    pending: Parallelism = {}  # the scale-up that has been proposed and not yet applied
    time_s: float = 0.0
    saving_s: float = 0.0  # what a scale-down would have saved so far, in seconds of the whole job's slots
    undone_count: float = 0.0  # decays with Timing.memory_s
    backlogs: BacklogHistory = BacklogHistory()
    is_cut: bool = False  # pending is only the part that fits the cluster
    unconfirmed_s: float = 0.0  # for how long a small scale-up has been needed without a break


def damp_sizes(
    config: JobConfig, estimate: Estimate, size: JobSize, damping: Damping, current: Parallelism, now_s: float
) -> tuple[Proposal, Damping]:
    is_measured = all(estimate.groups[name].is_measured_at(count) for name, count in current.items())
    has_steady_size = is_measured and all(
        current[name] >= each.steady_parallelism for name, each in size.groups.items()
    )
    damping = replace(damping, backlogs=damping.backlogs.add_lag(config, now_s, estimate.get_lag_s(), has_steady_size))
    damping, groups = _track_changes(config, estimate, damping, size, current, now_s), size.groups
    budget_s = compute_budget_s(estimate.get_lead_s(config))
    blocked = {
        name: _get_blocked_direction(config, damping.changes[name], groups[name], now_s, budget_s) for name in current
    }
    small = [name for name, count in current.items() if blocked[name] <= 0 and groups[name].is_too_small(count)]
    small_costs = [estimate.operators[key] for name in small for key in config.graph.groups[name].operators]
    unsampled = {name: current[name] for name in small if _has_few_records(config, estimate, name)}
    small = [name for name in small if name not in unsampled]
    if (unsampled and not small) or any(cost.is_overestimated(config.timing.smoothing_s) for cost in small_costs):
        is_measured = False
    step_s, unconfirmed_s = min(max(now_s - damping.time_s, 0.0), config.timing.smoothing_s), 0.0
    if small and not damping.pending and _may_be_slow_period(config, estimate, size, current, blocked):
        unconfirmed_s = damping.unconfirmed_s + step_s
        if unconfirmed_s < estimate.get_rescale_cost(config)[0]:
            small = []
    # The slots of a full cluster are divided again by the current loads.
    previous, is_cut = damping.pending, damping.is_cut
    if is_cut and small and is_measured:
        previous, is_cut = {}, False
    if not (small and is_measured):
        # A scale-up stays in force while its nodes start, until its groups need no more subtasks.
        small = [
            name
            for name, count in current.items()
            if count < min(damping.pending.get(name, 0), groups[name].parallelism)
        ]
        if small and is_measured and _is_negligible(size, damping.pending, current):
            small = []
    target, pending, saving_s, is_urgent = current, {}, damping.saving_s, False
    if not (small or is_measured):
        reason = "The cost per record is being measured."
    elif small:
        pending = _plan_scale_up(size, previous, current, blocked, is_measured) | unsampled
        pending = _retain_pending(size, previous, pending)
        # While backpressure fills an edge's buffers, the edge seems to carry only a part of its input.
        min_measured_s = config.timing.smoothing_s * config.environment.has_partial_edges
        reduced = _shrink_oversized_groups(size, current) if is_measured else {}
        target = pending | {
            name: reduced[name] for name in reduced if estimate.groups[name].measured_s >= min_measured_s
        }
        reason = _describe_scale_up(small[0], groups[small[0]], current[small[0]])
        is_urgent = size.is_catching_up or any(_is_urgent(groups[name], current[name]) for name in small)
    else:
        needed = {name: min(count, groups[name].parallelism) for name, count in current.items()}
        reduced = {name: count if blocked[name] < 0 else needed[name] for name, count in current.items()}
        needed, reduced = (_apply_whole_job_policy(config, size, each) for each in (needed, reduced))
        saving_fraction = _compute_saving_fraction(size, current, reduced)
        # Subtasks that may not be removed yet cost as much as the others.
        added_s = _compute_saving_fraction(size, current, needed) * step_s
        saving_s = max(saving_s + added_s / (1 + damping.undone_count) ** UNDONE_COST_EXPONENT, 0.0)
        if unconfirmed_s:
            reason = "A small scale-up waits until its cause has outlasted the slow periods of nodes."
        elif all(groups[name].parallelism >= count for name, count in current.items()):
            is_lag_persistent = estimate.get_lag_s() > config.slack_s and not size.is_catching_up
            reason = (
                "The job lags, and no permitted scale-up would help."
                if is_lag_persistent
                else "No forward group needs another size within its bounds."
            )
        elif _is_early_release(config, estimate, size, damping, reduced, now_s):
            reason = "A scale-down would undo the recent scale-up for a backlog."
        elif not (reason := _find_scale_down_delay(config, estimate, size, saving_fraction, saving_s)):
            target, reason = reduced, "The saving outweighs the cost of a rescale."
    proposal = _complete_proposal(config, size, Proposal(target, reason, is_urgent=is_urgent), current)
    decay = math.exp(-max(now_s - damping.time_s, 0.0) / config.timing.memory_s)
    undone_count, is_cut = decay * damping.undone_count, is_cut and bool(pending)
    changes = damping.changes | {
        name: replace(damping.changes[name], has_proposed_reduction=True)
        for name, count in current.items()
        if proposal.parallelism[name] < count
    }
    return proposal, Damping(changes, pending, now_s, saving_s, undone_count, damping.backlogs, is_cut, unconfirmed_s)


def _may_be_slow_period(
    config: JobConfig, estimate: Estimate, size: JobSize, current: Parallelism, blocked: dict[str, int]
) -> bool:
    """Return whether a job that is not late needs so few subtasks that a slow period of some nodes may be the cause."""
    if not size.has_speed_variation or estimate.get_lag_s() > config.settings.freshness_target_s:
        return False
    planned = _plan_scale_up(size, {}, current, blocked, True)
    is_announced = any(each.constraint in PLANNED_CONSTRAINTS for each in size.groups.values())
    return sum(planned.values()) < MAX_UNCONFIRMED_RATIO * sum(current.values()) and not is_announced


def _is_negligible(size: JobSize, pending: Parallelism, current: Parallelism) -> bool:
    """Return whether pending adds little to a job that has too many subtasks. It would only delay the scale-down."""
    needed_count, count = sum([group.parallelism for group in size.groups.values()]), sum(current.values())
    return needed_count < count and sum(pending.values()) < MIN_GROWTH_RATIO * count


def _has_few_records(config: JobConfig, estimate: Estimate, group: str) -> bool:
    """A group's first records include one-time work, such as a sink's connection, even if they leave it nearly idle."""
    costs = [estimate.operators[name] for name in config.graph.groups[group].operators]
    return bool(costs[0].record_count) and all(cost.has_few_records(config.timing.smoothing_s) for cost in costs)


def _track_changes(
    config: JobConfig, estimate: Estimate, damping: Damping, size: JobSize, current: Parallelism, now_s: float
) -> Damping:
    changes, is_undone, timing = {}, False, config.timing
    rate = sum([source.trend.rate for source in estimate.sources.values()])
    # A backlog can drain before its scale-up has completed.
    was_late = damping.backlogs.has_backlog_since(now_s - estimate.get_lead_s(config))
    has_backlog, has_recurred = size.is_catching_up or was_late, was_late and damping.backlogs.is_recurring
    for name, count in current.items():
        if (change := damping.changes.get(name)) is None:
            changes[name] = GroupChange(count)
        elif count != change.parallelism:
            direction = 1 if count > change.parallelism else -1
            group = size.groups[name]
            # Subtasks that are added for skew while the load falls further do not show that it fell only briefly.
            has_returned = now_s - change.time_s < timing.undo_window_s and group.known_load >= change.load
            is_undone |= direction > 0 > change.direction and has_returned
            drain_load = group.drain_load * (direction > 0)
            undone_count = change.undone_count
            is_unrelated = change.is_imposed or group.constraint in PLANNED_CONSTRAINTS
            if direction > 0 > change.direction and not is_unrelated:
                is_proposed = max(damping.pending.get(name, 0), group.parallelism) > change.parallelism
                # A single backlog, as after a stall or a fault, does not show that the smaller size was wrong.
                is_for_backlog = was_late and group.steady_parallelism <= change.parallelism
                is_repeated = has_recurred or (has_backlog and undone_count > 0)
                has_failed = is_proposed and (is_repeated or (_is_similar(change.rate, rate) and not is_for_backlog))
                is_recent = now_s - change.time_s < timing.reversal_window_s
                undone_count = min(undone_count + 1, MAX_RECURRENCE_COUNT) if has_failed and is_recent else 0
            load, is_imposed = group.known_load + drain_load, direction < 0 and not change.has_proposed_reduction
            changes[name] = GroupChange(
                count, direction, now_s, load, drain_load, rate, undone_count, now_s, is_imposed
            )
        elif change.undone_count and (size.is_catching_up or rate * REVERSAL_LOAD_RATIO > change.rate):
            damping = replace(damping, changes=damping.changes | {name: replace(change, needed_time_s=now_s)})
    if not changes:
        return damping
    # Capacity for a window, a backlog or a spike is returned on purpose.
    is_undone &= not size.is_catching_up and all(
        size.groups[name].constraint not in ("window_burst", "returning_load") for name in changes
    )
    # The part of a scale-up that fitted the ready nodes leaves the rest in force.
    is_partial = size.is_catching_up and any(current.get(name, 0) < count for name, count in damping.pending.items())
    pending = damping.pending if is_partial else {}
    changes, undone_total = damping.changes | changes, damping.undone_count + is_undone
    return replace(damping, changes=changes, pending=pending, time_s=now_s, saving_s=0.0, undone_count=undone_total)


def _is_urgent(group: GroupSize, parallelism: int) -> bool:
    """Return whether the group will be saturated before new nodes are ready. Announced load has time for them."""
    is_announced = group.constraint in ("schedule", "window_burst", "daily_pattern")
    return _is_overloaded(group, group.load if is_announced else max(group.load, group.required_load), parallelism)


def _is_overloaded(group: GroupSize, load: float, parallelism: int) -> bool:
    capacity = group.capacity
    return capacity.predict_utilization(load, parallelism) > capacity.headroom.max_busiest_utilization


def _get_blocked_direction(
    config: JobConfig, change: GroupChange, group: GroupSize, now_s: float, budget_s: float
) -> int:
    """Return 1 if a scale-up would undo the group's last change too soon, -1 if a scale-down would, and otherwise 0."""
    # Subtasks that a scale-up has left over, as after a backlog, are held only until they have cost budget_s.
    age_s, surplus = now_s - change.time_s, change.parallelism / group.parallelism - 1
    if change.direction > 0 and change.undone_count and now_s - change.needed_time_s < config.timing.confirmation_s:
        # The estimated load has proved wrong at this rate, so no change of it ends the hold.
        hold_s = config.timing.reversal_window_s * UNDONE_HOLD_RATIO ** (change.undone_count - 1)
        if age_s * max(surplus / (MAX_DRAIN_RATIO - 1), 1.0) < min(hold_s, config.timing.memory_s):
            return -1
    is_recent = age_s < config.timing.reversal_window_s and age_s * surplus < budget_s
    is_similar = _is_similar(change.load, group.known_load)
    return -change.direction if is_recent and is_similar and not _is_urgent(group, change.parallelism) else 0


def _is_similar(first: float, second: float) -> bool:
    return first / REVERSAL_LOAD_RATIO <= second <= first * REVERSAL_LOAD_RATIO


def _is_early_release(
    config: JobConfig, estimate: Estimate, size: JobSize, damping: Damping, reduced: Parallelism, now_s: float
) -> bool:
    """Return whether reduced only removes subtasks that a backlog has left over, and their budget avoids a reversal.

    The end of a backlog is no change of the load. Its subtasks can join a scale-down that has another cause.
    """
    surplus_slot_s = 0.0
    for name, count in reduced.items():
        change = damping.changes[name]
        if count < change.parallelism:
            is_similar = _is_similar(change.load - change.drain_load, size.groups[name].known_load)
            if not (change.drain_load and is_similar and now_s - change.time_s < config.timing.reversal_window_s):
                return False
            surplus_slot_s += (change.parallelism - count) * config.timing.reversal_window_s
    return 0 < surplus_slot_s < compute_budget_s(estimate.get_lead_s(config) - config.slack_s) * sum(reduced.values())


def _plan_scale_up(
    size: JobSize, pending: Parallelism, current: Parallelism, blocked: dict[str, int], is_measured: bool
) -> Parallelism:
    # A size that followed a rising forecast would never be applied: it would always wait for its newest nodes.
    if pending.keys() == current.keys() and not (
        is_measured and any(size.groups[name].is_too_small(pending[name]) for name in pending)
    ):
        return {name: max(min(pending[name], size.groups[name].parallelism), count) for name, count in current.items()}
    target, subtask_count = dict(current), sum(current.values())
    for name, group in size.groups.items():
        headroom, count = group.capacity.headroom, current[name]
        utilization = group.capacity.predict_utilization(
            max(group.planned_load + group.drain_load, group.required_load), count
        )
        # A group joins another's scale-up if it is halfway to needing its own, and that adds few slots to the job.
        band_width = headroom.max_utilization - headroom.target_utilization
        is_small_step = not group.capacity.rounds_to_nearest or group.parallelism - count <= band_width * subtask_count
        limit = headroom.max_utilization - band_width / 2 * is_small_step
        if size.is_catching_up or (blocked[name] <= 0 and utilization > limit):
            target[name] = max(group.parallelism, count)
    return target


def _retain_pending(size: JobSize, previous: Parallelism, planned: Parallelism) -> Parallelism:
    """Keep previous while a backlog fluctuates, or the nodes for it would be released before they have started."""
    if not (size.is_catching_up and previous.keys() == planned.keys()):
        return planned
    retained = {name: max(min(previous[name], size.groups[name].capacity.maximum), planned[name]) for name in planned}
    return retained if _is_similar(sum(retained.values()), sum(planned.values())) else planned


def _shrink_oversized_groups(size: JobSize, current: Parallelism) -> Parallelism:
    """Return the reductions that join a scale-up of a job that lags. With their slots it may need no new node."""
    is_overloaded = any(_is_overloaded(group, group.load, current[name]) for name, group in size.groups.items())
    if not (is_overloaded or size.is_catching_up):
        return {}
    band_ratio = size.headroom.max_busiest_utilization / size.headroom.target_utilization
    return {
        name: group.parallelism for name, group in size.groups.items() if group.parallelism * band_ratio < current[name]
    }


def _describe_scale_up(name: str, group: GroupSize, parallelism: int) -> str:
    if group.constraint in SCALE_UP_REASONS:
        return SCALE_UP_REASONS[group.constraint].format(name)
    utilization = group.capacity.predict_utilization(max(group.required_load, group.load), parallelism)
    return f"The utilization of {name} is forecast to reach {utilization:.2f}."


def _compute_saving_fraction(size: JobSize, current: Parallelism, reduced: Parallelism) -> float:
    saved_count, slot_count = 0, 0.0
    for name, group in size.groups.items():
        count = current[name]
        saved_count += max(count - max(reduced[name], group.state_parallelism), 0)
        # Nearly idle subtasks share slots, so the groups that keep their size count by their load.
        used_slots = min(count, group.load / size.headroom.target_utilization)
        slot_count += count if reduced[name] < count else used_slots
    # The band extends half as far below the target as above it.
    ignored_fraction = (size.headroom.max_utilization / size.headroom.target_utilization - 1) / 2
    return saved_count / max(slot_count, 1) - ignored_fraction


def _find_scale_down_delay(
    config: JobConfig, estimate: Estimate, size: JobSize, saving_fraction: float, saving_s: float
) -> str:
    """Return why a scale-down is not due, or "" if it is."""
    if size.is_catching_up:
        return "The job is catching up."
    if any(group.skew.overloaded_s for group in estimate.groups.values()):
        return "A scale-down waits for a rebalance."
    trends = [source.trend for source in estimate.sources.values()]
    min_rate = MIN_SOURCE_SHARE * sum([trend.rate for trend in trends])
    # Waiting is worth no more than the lateness of a scale-down that has to be undone.
    confirmation_s = min(config.timing.confirmation_s, compute_budget_s(estimate.get_lead_s(config) + config.slack_s))
    surplus_ratio = saving_fraction / (1 - saving_fraction)  # the cost of each second, in the slots that remain
    confirmation_s = max(confirmation_s / max(surplus_ratio, 1.0) * (not config.settings.advisory), MIN_MEASURED_S)
    if any(trend.duration_s < confirmation_s and trend.rate >= min_rate for trend in trends):
        return "A scale-down waits for the arrival rate to settle."
    # A scale-down that can be undone within seconds risks no more than those seconds.
    cost_s = min(config.timing.rescale_cost_s, estimate.get_lead_s(config)) + get_pause_cost_s(config, estimate)
    if saving_fraction <= 0 or (saving_s < cost_s and not config.settings.advisory):
        return "A scale-down does not outweigh the cost of a rescale yet, or would undo a recent scale-up."
    return ""


def _apply_whole_job_policy(config: JobConfig, size: JobSize, parallelism: Parallelism) -> Parallelism:
    if config.settings.policy != "whole-job":
        return parallelism
    return {name: min(max(parallelism.values()), group.capacity.maximum) for name, group in size.groups.items()}


def _complete_proposal(config: JobConfig, size: JobSize, proposal: Proposal, current: Parallelism) -> Proposal:
    """Add the changes that are not damped, and each group's constraint."""
    target, reason = dict(_apply_whole_job_policy(config, size, proposal.parallelism)), proposal.reason
    if target != proposal.parallelism == current:
        reason = "The whole-job policy runs all operators at one parallelism."
    constraints: dict[str, Constraint] = {}
    skewed = []
    for name, group in size.groups.items():
        capacity, constraints[name] = group.capacity, group.constraint
        is_limited = capacity.upper_constraint == "external_limit" and capacity.estimate.parallelism == current[name]
        if is_limited and target[name] > capacity.maximum:
            target[name], constraints[name] = capacity.maximum, "external_limit"
            reason = f"More subtasks did not raise the throughput of {name}."
        elif target[name] > group.parallelism:
            constraints[name] = "state_fit" if target[name] <= group.state_parallelism else "damping"
            if config.settings.policy == "whole-job":
                constraints[name] = "policy"
        if config.environment.can_rebalance and capacity.estimate.skew.needs_rebalance:
            skewed.append(name)
    if skewed and target == current:
        reason = f"One subtask of {skewed[0]} is overloaded while others are not."
    return replace(proposal, parallelism=target, reason=reason, constraints=constraints, rebalance_groups=tuple(skewed))
