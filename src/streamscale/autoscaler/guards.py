"""Limits that apply to every policy's proposal: bounds, state fit, periods without scale-down and slot limits."""

import heapq
import math

from streamscale.autoscaler.decision import GroupDecision, Parallelism, RefusalReason
from streamscale.autoscaler.job_model import JobModel
from streamscale.autoscaler.proposal import Proposal

# The mean subtask's state may fill this share of a node's disk. The rest is for uneven key groups and growth.
DISK_SHARE = 0.8
# A group whose state has grown to this share gets more subtasks.
FULL_DISK_SHARE = 0.9


def get_state_fit_parallelism(model: JobModel, group: str, disk_share: float = DISK_SHARE) -> int:
    return math.ceil(model.get_state_bytes(group) / (disk_share * model.environment.disk_per_node_bytes))


def enforce_state_fit(model: JobModel, proposal: Proposal, current: Parallelism) -> None:
    """Raise each proposed parallelism to the nearest at which the group's state fits."""
    for name, count in proposal.parallelism.items():
        fitting = get_state_fit_parallelism(model, name)
        if count < fitting:
            if current[name] >= get_state_fit_parallelism(model, name, FULL_DISK_SHARE):
                fitting = min(fitting, current[name])
            if count < fitting:
                proposal.parallelism[name] = min(fitting, model.bounds[name][1])
                proposal.constraints[name] = "state_fit"


def block_scale_down(model: JobModel, proposal: Proposal, current: Parallelism, now_s: float) -> bool:
    """Cancel the proposed reductions during a period without scale-down. Return whether there were any."""
    periods = model.settings.no_scale_down_periods
    if not periods or not any(period.overlaps(now_s, now_s + model.get_rescale_cost()[0]) for period in periods):
        return False
    reduced = [name for name, count in proposal.parallelism.items() if count < current[name]]
    for name in reduced:
        proposal.parallelism[name], proposal.constraints[name] = current[name], "no_scale_down_period"
    return bool(reduced)


def clamp_to_bounds(model: JobModel, parallelism: Parallelism) -> Proposal | None:
    """Return the nearest sizes within the bounds, or None if parallelism is within them."""
    proposal = None
    for name, (minimum, maximum) in model.bounds.items():
        count = parallelism[name]
        if not minimum <= count <= maximum:
            proposal = proposal or Proposal(dict(parallelism), f"The parallelism of {name} is outside its bounds.")
            proposal.parallelism[name] = minimum if count < minimum else maximum
            proposal.constraints[name] = "min_parallelism" if count < minimum else "max_parallelism"
    return proposal


def get_quota_minimums(
    model: JobModel, groups: dict[str, GroupDecision], current: Parallelism, slot_quota: float
) -> Parallelism:
    """Return the sizes below which slot_quota does not reduce groups: the current ones, as long as they fit."""
    if sum(min(current[name], group.reserved_slots) for name, group in groups.items()) <= slot_quota:
        return current
    return {name: max(model.bounds[name][0], get_state_fit_parallelism(model, name)) for name in groups}


def enforce_slot_limit(
    groups: dict[str, GroupDecision], minimums: Parallelism, slot_limit: float, reason: RefusalReason
) -> bool:
    """Reduce groups to slot_limit reserved slots, serving the bottleneck first. Return whether they exceeded it."""
    if sum(group.reserved_slots for group in groups.values()) <= slot_limit:
        return False
    granted = {name: min(minimums[name], group.parallelism) for name, group in groups.items()}
    total_slots = sum(min(granted[name], group.reserved_slots) for name, group in groups.items())
    queue = [(-group.load_slots / granted[name], name) for name, group in groups.items()]
    heapq.heapify(queue)
    while queue:
        _, name = heapq.heappop(queue)
        group = groups[name]
        if granted[name] < group.parallelism:
            # A whole slot, so that the result still fits after the load has grown.
            added_slots = 1.0 if group.reserved_slots > granted[name] else 0.0
            if total_slots + added_slots > slot_limit:
                break
            total_slots += added_slots
            granted[name] += 1
            heapq.heappush(queue, (-group.load_slots / granted[name], name))
    scale = min(max(slot_limit, 0.0) / total_slots, 1.0) if total_slots else 1.0
    for name, group in groups.items():
        count = granted[name]
        if count < group.parallelism:
            group.constraint, group.detail = reason, f"needs {group.parallelism} subtasks; {count} fit"
        reserved_slots = min(count, group.reserved_slots) * scale
        group.drain_slots = max(group.drain_slots - (group.reserved_slots - reserved_slots), 0.0)
        group.reserved_slots = reserved_slots
        group.parallelism = group.recommended_parallelism = count
        group.steady_parallelism = min(group.steady_parallelism, count)
    return True
