"""Which worker holds each key group while some are lent. See docs/rescaling.md.

A worker of a forward group is an index into the group's distinct slots, since subtasks that share a slot run merged.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from streamscale.graph.assignment import Assignment, Slot

Holders = NDArray[np.uint16]  # a worker for each key group
NO_WORKER = np.iinfo(np.uint16).max


class KeyGroupMoves(msgspec.Struct, frozen=True, array_like=True):
    """Little-endian uint16 arrays of equal length. Each key group moves from its owner, or back to it."""

    key_groups: bytes
    holders: bytes

    def apply_to(self, holders: Holders) -> Holders:
        result = holders.copy()
        result[np.frombuffer(self.key_groups, "<u2")] = np.frombuffer(self.holders, "<u2")
        return result


Shift = dict[str, KeyGroupMoves]  # by forward group


def describe_moves(current: Holders, target: Holders) -> KeyGroupMoves:
    key_groups = np.flatnonzero(current != target)
    return KeyGroupMoves(key_groups.astype("<u2").tobytes(), target[key_groups].astype("<u2").tobytes())


def index_workers(slots: tuple[Slot, ...]) -> dict[Slot, int]:
    return {slot: index for index, slot in enumerate(dict.fromkeys(slots))}


def get_owning_workers(assignment: Assignment, group: str) -> Holders:
    return map_owning_workers(assignment, group, assignment)


def map_owning_workers(assignment: Assignment, group: str, other: Assignment) -> Holders:
    """Return the owners in assignment as workers of the group in other, with NO_WORKER for those that it lacks."""
    indexes = index_workers(other.placement[group])
    workers = np.array([indexes.get(slot, NO_WORKER) for slot in assignment.placement[group]], np.uint16)
    return workers[assignment.get_owners(group)]


def assign_loans(assignment: Assignment, loans: Shift) -> Assignment:
    """Return assignment with the borrowers of loans as owners."""
    all_owners = dict(assignment.owners)
    for group, moves in loans.items():
        slots = assignment.placement[group]
        subtasks = np.array([slots.index(slot) for slot in index_workers(slots)], "<u2")
        all_owners[group] = subtasks[moves.apply_to(get_owning_workers(assignment, group))].tobytes()
    return msgspec.structs.replace(assignment, owners=all_owners)
