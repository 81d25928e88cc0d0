"""Derives the assignment that a rescale request asks for, in steps that do not hold up the coordinator's other work."""

from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.records import RescaleRequest
from streamscale.graph.assignment import Assignment, Placement
from streamscale.graph.balancing import KeyGroupStats, build_assignment
from streamscale.graph.shifts import Shift, assign_loans

# A step ends with the forward group at which its estimated CPU time reaches this.
STEP_DURATION_S = 0.02
_COST_PER_SUBTASK_S = 3e-4
_COST_PER_KEY_GROUP_S = 3e-7
# Balancing by load may give a subtask at most this multiple of an equal share of the state.
_MAX_STATE_SKEW = 1.15
_NEGLIGIBLE_STATE_BYTES = 256 << 20
_NEGLIGIBLE_DISK_FRACTION = 0.1


def get_balancing_stats(context: JobContext, placement: Placement) -> dict[str, KeyGroupStats]:
    """Return the key group statistics, with a size limit that keeps each subtask near its disk reservation."""
    stats = context.measurements.get_key_group_stats(context.record.graph, context.committed.partitions)
    negligible_bytes = min(_NEGLIGIBLE_STATE_BYTES, _NEGLIGIBLE_DISK_FRACTION * context.nodes.get_min_disk_bytes())
    for group, slots in placement.items():
        share_bytes = float(stats[group].state_bytes.sum()) / len(set(slots))
        max_bytes = max(negligible_bytes, _MAX_STATE_SKEW * share_bytes)
        stats[group] = stats[group]._replace(max_subtask_bytes=max_bytes)
    return stats


class AssignmentPlanner:
    """filled_loans are those of an interim assignment's empty subtasks, which should keep what they have downloaded."""

    def __init__(self, context: JobContext, request: RescaleRequest, filled_loans: Shift) -> None:
        self._context = context
        self._request = request
        self._current = context.deployment.assignment
        self._previous = assign_loans(self._current, filled_loans)
        self._stats = get_balancing_stats(context, request.placement)
        is_unchanged = (request.placement, request.shares) == (self._current.placement, self._current.shares)
        self._owners = dict(self._current.owners) if request.new_bounds and is_unchanged else {}

    def is_valid_for(self, request: RescaleRequest) -> bool:
        return request.rescale_id == self._request.rescale_id and self._context.deployment.assignment is self._current

    def run_step(self) -> Assignment | None:
        """Return None until every forward group is balanced, and the current assignment itself if nothing moves."""
        context, current, placement = self._context, self._current, self._request.placement
        key_group_count, shares, duration_s = context.record.graph.key_group_count, self._request.shares, 0.0
        for group in [group for group in placement if group not in self._owners]:
            if duration_s >= STEP_DURATION_S:
                return None
            slots = {group: placement[group]}
            balanced = build_assignment(0, slots, key_group_count, self._previous, self._stats, shares)
            self._owners |= balanced.owners
            duration_s += _COST_PER_SUBTASK_S * len(placement[group]) + _COST_PER_KEY_GROUP_S * key_group_count
        if (placement, self._owners, shares) == (current.placement, current.owners, current.shares):
            return current
        return Assignment(context.allocate_generation(), placement, self._owners, shares, self._request.node_speeds)
