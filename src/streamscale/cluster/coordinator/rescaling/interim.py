"""The interim assignment of a scale-up, whose added subtasks own nothing. See journal/scale-up-loans.md.

It takes effect without a transfer. The new workers then borrow the key groups that they will own: see loans.py.
"""

from collections.abc import Mapping

from streamscale.graph.assignment import Assignment
from streamscale.graph.transfer import MIN_INTERIM_BYTES

MIN_SUBTASK_BYTES = MIN_INTERIM_BYTES


def plan_interim_assignment(
    current: Assignment, target: Assignment, state_bytes: Mapping[str, int]
) -> Assignment | None:
    """Return an assignment with the parallelism and generation of target, or None if it is impossible or useless."""
    placement, has_large_state = {}, False
    for group, slots in current.placement.items():
        added_count, used = len(target.placement[group]) - len(slots), set(slots)
        added = [slot for slot in dict.fromkeys(target.placement[group]) if slot not in used]
        if not 0 <= added_count <= len(added):
            return None
        placement[group] = (*slots, *added[:added_count])
        for slot in added[:added_count]:
            has_large_state |= bool(
                state_bytes.get(group, 0) * target.get_owned_mask(group, slot).mean() >= MIN_SUBTASK_BYTES
            )
    if not has_large_state:
        return None
    shares = {group: each for group, each in current.shares.items() if placement[group] == current.placement[group]}
    return Assignment(target.generation, placement, current.owners, shares, current.node_speeds)


def is_interim_assignment(assignment: Assignment) -> bool:
    groups = assignment.placement.items()
    return any(len(slots) > 1 and assignment.get_owners(group).max() < len(slots) - 1 for group, slots in groups)
