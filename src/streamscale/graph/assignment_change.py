"""The difference between two assignments. Its size grows with what moves, not with the job."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from streamscale.graph.assignment import Assignment, Slot


class GroupChange(msgspec.Struct, frozen=True, array_like=True):
    slots: tuple[Slot, ...]  # the new placement; empty if it is unchanged
    # Little-endian uint16 arrays of equal length. Every other key group stays on its slot.
    key_groups: bytes
    owners: bytes
    shares: tuple[float, ...]  # empty if they are equal


class AssignmentChange(msgspec.Struct, frozen=True, array_like=True):
    generation: int
    groups: dict[str, GroupChange]  # by forward group, for those that change

    def count_receivers(self) -> int:
        """Return the number of subtasks that gain key groups."""
        return sum(len(np.unique(np.frombuffer(change.owners, "<u2"))) for change in self.groups.values())

    def apply_to(self, current: Assignment) -> Assignment:
        placement, all_owners = dict(current.placement), dict(current.owners)
        shares = {group: each for group, each in current.shares.items() if group not in self.groups}
        shares |= {group: change.shares for group, change in self.groups.items() if change.shares}
        for group, change in self.groups.items():
            placement[group] = change.slots or placement[group]
            owners = _keep_owners(current, group, placement[group])
            owners[np.frombuffer(change.key_groups, "<u2")] = np.frombuffer(change.owners, "<u2")
            all_owners[group] = owners.tobytes()
        if len(self.groups) == len(placement):
            placement = {group: placement[group] for group in self.groups}
        return Assignment(self.generation, placement, all_owners, shares)


def describe_change(current: Assignment, target: Assignment) -> AssignmentChange:
    """Return the change that turns current into target, except for node_speeds. Both need the same forward groups."""
    # The order of the groups determines OutputInfo.part_index. A change that lists all of them also gives their order.
    is_reordered = list(current.placement) != list(target.placement)
    groups = {}
    for group, slots in target.placement.items():
        has_new_slots, owners = slots != current.placement[group], target.get_owners(group)
        key_groups = np.flatnonzero(owners != _keep_owners(current, group, slots))
        shares = target.shares.get(group, ())
        if is_reordered or has_new_slots or len(key_groups) or shares != current.shares.get(group, ()):
            groups[group] = GroupChange(
                slots if has_new_slots else (), key_groups.astype("<u2").tobytes(), owners[key_groups].tobytes(), shares
            )
    return AssignmentChange(target.generation, groups)


def find_involved_slots(current: Assignment, target: Assignment) -> set[Slot]:
    """Return the slots that gain or lose a key group or a forward group."""
    involved: set[Slot] = set()
    for group, slots in target.placement.items():
        old_slots = current.placement[group]
        involved |= set(slots) ^ set(old_slots)
        pairs = np.unique(current.get_owners(group).astype(np.int64) * len(slots) + target.get_owners(group))
        for old_index, new_index in zip(*np.divmod(pairs, len(slots)), strict=True):
            if old_slots[old_index] != slots[new_index]:
                involved |= {old_slots[old_index], slots[new_index]}
    return involved


def _keep_owners(current: Assignment, group: str, slots: tuple[Slot, ...]) -> NDArray[np.uint16]:
    """Return each key group's subtask in slots if it stays on its slot, or 0 if that slot is removed."""
    if slots == current.placement[group]:
        return current.get_owners(group).copy()
    indexes = {slot: index for index, slot in reversed(list(enumerate(slots)))}
    return np.array([indexes.get(slot, 0) for slot in current.placement[group]], "<u2")[current.get_owners(group)]
