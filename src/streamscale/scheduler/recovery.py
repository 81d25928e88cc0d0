"""What a coordinator decides without a controller: where lost subtasks restart, and whether state fits."""

from collections import defaultdict
from collections.abc import Mapping

import msgspec

from streamscale.graph.assignment import Placement, Slot
from streamscale.scheduler.demand import WORKER_MEMORY_BYTES, GroupDemand, JobDemand, get_transit_bytes

# Among the slots whose load stays below ACCEPTABLE_LOAD, those that restore the least state are preferred.
ACCEPTABLE_LOAD = 0.9
QUICK_RESTORE_BYTES = 128 * 2**20


class NodeHeadroom(msgspec.Struct):
    """A live node's unused resources. The job's surviving subtasks count as used."""

    slot_count: int
    free_slots: float
    free_memory_bytes: int
    free_disk_bytes: int


def find_state_overflow(
    current: Placement, target: Placement, state_bytes: Mapping[str, int], free_disk_bytes: Mapping[str, int]
) -> str | None:
    """Return the ID of a node that cannot hold what target adds to it, or None if the state fits.

    state_bytes is the total of each forward group, and free_disk_bytes is by node ID.
    """
    resident_bytes = get_transit_bytes(current, current, state_bytes)
    for node_id, node_bytes in get_transit_bytes(current, target, state_bytes).items():
        if node_bytes - resident_bytes.get(node_id, 0) > max(0, free_disk_bytes.get(node_id, 0)):
            return node_id
    return None


def place_lost_subtasks(placement: Placement, demand: JobDemand, nodes: Mapping[str, NodeHeadroom]) -> Placement | None:
    """Give a slot to each subtask of demand that placement does not have on one of nodes.

    CPU may be overcommitted: each subtask goes where the load is lowest or the restore quickest. Return None only
    if disk or memory is insufficient. A slot that already runs the group adds no thread to it, so balancing
    then spreads the lost key groups over the group's other slots.
    """
    spreader = _Spreader(nodes)
    slots = {
        name: {index: slot for index, slot in enumerate(placement.get(name, ())) if slot.node_id in nodes}
        for name in demand
    }
    for name, group in demand.items():
        for slot in slots[name].values():
            spreader.worker_slots[slot] += group.subtask_slots
    for name, group in sorted(demand.items(), key=lambda item: item[1].parallelism):
        for index in range(group.parallelism):
            if index not in slots[name]:
                chosen = spreader.take_slot(group, set(slots[name].values()))
                if chosen is None:
                    return None
                slots[name][index] = chosen
    return {name: tuple(slot for _, slot in sorted(slots[name].items())) for name in demand}


class _Spreader:
    def __init__(self, nodes: Mapping[str, NodeHeadroom]) -> None:
        self.worker_slots: dict[Slot, float] = defaultdict(float)
        self._nodes = {node_id: msgspec.structs.replace(node) for node_id, node in nodes.items()}
        self._slots = [Slot(node_id, index) for node_id, node in nodes.items() for index in range(node.slot_count)]

    def take_slot(self, group: GroupDemand, group_slots: set[Slot]) -> Slot | None:
        subtask_slots, subtask_bytes = group.subtask_slots, group.subtask_bytes
        candidates = []
        for slot in self._slots:
            node = self._nodes[slot.node_id]
            worker_slots = self.worker_slots.get(slot)
            if slot in group_slots:
                load, added_bytes = group.reserved_slots / len(group_slots), subtask_bytes // len(group_slots)
            else:
                node_load = 1 - (node.free_slots - subtask_slots) / node.slot_count
                load, added_bytes = max((worker_slots or 0.0) + subtask_slots, node_load), subtask_bytes
            has_memory = worker_slots is not None or node.free_memory_bytes >= WORKER_MEMORY_BYTES
            if has_memory and added_bytes <= max(0, node.free_disk_bytes):
                rank = (max(load, ACCEPTABLE_LOAD), added_bytes // QUICK_RESTORE_BYTES, load, slot in group_slots)
                candidates.append((rank, worker_slots or 0.0, -node.free_slots, added_bytes, slot))
        if not candidates:
            return None
        *_, added_bytes, slot = min(candidates)
        node = self._nodes[slot.node_id]
        node.free_slots -= subtask_slots
        node.free_disk_bytes -= added_bytes
        node.free_memory_bytes -= 0 if slot in self.worker_slots else WORKER_MEMORY_BYTES
        self.worker_slots[slot] += subtask_slots
        return slot
