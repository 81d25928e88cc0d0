"""The interim assignment of a scale-up, whose added subtasks own nothing. See journal/scale-up-loans.md.

It takes effect without a transfer. The new workers then borrow the key groups that they will own: see loans.py.
A subtask that has shared a survivor's slot since a recovery counts as added when it gets a slot of its own again.
"""

from collections import Counter
from collections.abc import Mapping

import numpy as np

from streamscale.graph.assignment import Assignment
from streamscale.graph.balancing import find_moved_key_groups
from streamscale.graph.shifts import get_owning_workers, index_workers
from streamscale.graph.transfer import MIN_INTERIM_BYTES

MIN_NODE_BYTES = MIN_INTERIM_BYTES


def plan_interim_assignment(
    current: Assignment, target: Assignment, state_bytes: Mapping[str, int]
) -> Assignment | None:
    """Return an assignment with the parallelism and generation of target, or None if it is impossible or useless."""
    placement, owners, adds_worker = {}, dict(current.owners), False
    for group, slots in current.placement.items():
        if len(target.placement[group]) < len(slots):
            return None
        used = set(slots)
        new_slots = [slot for slot in dict.fromkeys(target.placement[group]) if slot not in used]
        if len(used) < min(len(slots), len(set(target.placement[group]))):
            slots, owners[group] = (
                tuple(index_workers(slots)),
                get_owning_workers(current, group).astype("<u2").tobytes(),
            )
        added_count = len(target.placement[group]) - len(slots)
        shared_slots = Counter(target.placement[group]) - Counter([*slots, *new_slots])
        placement[group] = (*slots, *[*new_slots, *shared_slots.elements()][:added_count])
        adds_worker |= bool(added_count and new_slots)
    if not adds_worker or _count_max_received_bytes(current, target, state_bytes) < MIN_NODE_BYTES:
        return None
    shares = {group: each for group, each in current.shares.items() if placement[group] == current.placement[group]}
    return Assignment(target.generation, placement, owners, shares, current.node_speeds)


def is_interim_assignment(assignment: Assignment) -> bool:
    groups = assignment.placement.items()
    return any(len(slots) > 1 and assignment.get_owners(group).max() < len(slots) - 1 for group, slots in groups)


def _count_max_received_bytes(current: Assignment, target: Assignment, state_bytes: Mapping[str, int]) -> int:
    """Return the most that one node receives. Without an interim assignment, every added subtask waits for that."""
    node_bytes = Counter[str]()
    for group, slots in target.placement.items():
        owners = target.get_owners(group)
        counts = np.bincount(owners[find_moved_key_groups(current, target, group)], minlength=len(slots))
        for slot, count in zip(slots, counts.tolist(), strict=True):
            node_bytes[slot.node_id] += state_bytes.get(group, 0) * count // len(owners)
    return max(node_bytes.values())
