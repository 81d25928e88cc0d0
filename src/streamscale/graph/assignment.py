"""Which slot runs each subtask, and which subtask owns each key group."""

import msgspec
import numpy as np
from numpy.typing import NDArray

KeyGroupMask = NDArray[np.bool_]


class Slot(msgspec.Struct, frozen=True, order=True, array_like=True, gc=False):
    """One core of a node. A job has one worker process on each slot that it uses."""

    node_id: str
    index: int


# Forward group name -> the slot of each subtask. The tuple's length is the parallelism.
Placement = dict[str, tuple[Slot, ...]]
# Forward group name -> each subtask's fraction of the group's load. The slots of an absent group have equal shares.
Shares = dict[str, tuple[float, ...]]


def get_node_ids(placement: Placement) -> set[str]:
    return {slot.node_id for slots in placement.values() for slot in slots}


def get_parallelism(placement: Placement) -> dict[str, int]:
    return {group: len(slots) for group, slots in placement.items()}


def has_repeated_slot(placement: Placement) -> bool:
    """Return whether subtasks of one group share a slot, as they may after a recovery or on a full cluster."""
    return any(len(set(slots)) < len(slots) for slots in placement.values())


def get_slot_shares(slots: tuple[Slot, ...], shares: tuple[float, ...] | None) -> dict[Slot, float]:
    """Return each distinct slot's fraction of one forward group. Subtasks on one slot share its thread."""
    slot_shares = dict.fromkeys(slots, 0.0)
    if shares is None:
        return dict.fromkeys(slot_shares, 1 / max(1, len(slot_shares)))
    for slot, share in zip(slots, shares, strict=True):
        slot_shares[slot] += share
    return slot_shares


class Assignment(msgspec.Struct, frozen=True, omit_defaults=True):
    generation: int
    placement: Placement
    # Forward group name -> little-endian uint16 subtask index of each key group.
    owners: dict[str, bytes]
    shares: Shares = {}  # that owners were balanced for
    node_speeds: dict[str, float] = {}  # that shares were computed for, by node ID, unless 1

    def get_owners(self, group: str) -> NDArray[np.uint16]:
        return np.frombuffer(self.owners[group], "<u2")

    def get_parallelism(self) -> dict[str, int]:
        return get_parallelism(self.placement)

    def list_subtask_slots(self) -> list[Slot]:
        """Return each subtask's slot. A worker's OutputInfo.part_index is the first index of its slot."""
        return [slot for slots in self.placement.values() for slot in slots]

    def get_slots(self) -> set[Slot]:
        return {slot for slots in self.placement.values() for slot in slots}

    def get_owned_mask(self, group: str, slot: Slot) -> KeyGroupMask:
        """Return, for each key group, whether a subtask of group on slot owns it."""
        is_on_slot = np.array([subtask_slot == slot for subtask_slot in self.placement[group]], bool)
        return is_on_slot[self.get_owners(group)]
