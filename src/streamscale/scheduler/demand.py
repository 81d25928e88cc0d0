"""What a job needs, what a node offers, and what a placement takes from each node."""

from collections import defaultdict
from collections.abc import Mapping

import msgspec

from streamscale.graph.assignment import Placement, Slot
from streamscale.graph.fitting import DISK_FILL_LIMIT as DISK_FILL_LIMIT

WORKER_MEMORY_BYTES = 64 * 2**20


class NodeCapacity(msgspec.Struct, frozen=True):
    slot_count: int
    memory_bytes: int
    disk_bytes: int


class GroupDemand(msgspec.Struct, frozen=True):
    """The size of one forward group. Its subtasks take equal shares of reserved_slots and state_bytes."""

    parallelism: int
    reserved_slots: float  # busy seconds per second, divided by the target utilization
    state_bytes: int = 0

    @property
    def subtask_slots(self) -> float:
        """A subtask has one thread, so it reserves at most one slot."""
        return min(1.0, self.reserved_slots / self.parallelism)

    @property
    def subtask_bytes(self) -> int:
        return self.state_bytes // self.parallelism


# By forward group name.
JobDemand = dict[str, GroupDemand]


class Footprint(msgspec.Struct):
    """What one job takes from one node. During a rescale it covers both placements."""

    reserved_slots: float = 0.0
    state_bytes: int = 0
    worker_count: int = 0
    # The values after the rescale in flight has completed.
    final_slots: float = 0.0
    final_worker_count: int = 0


def get_total_slots(demand: JobDemand) -> float:
    return sum(group.subtask_slots * group.parallelism for group in demand.values())


def resize_demand(demand: JobDemand, placement: Placement) -> JobDemand:
    """Return the same load and state, divided among the subtasks of placement."""
    return {
        name: GroupDemand(len(slots), demand[name].reserved_slots, demand[name].state_bytes)
        for name, slots in placement.items()
    }


def get_worker_slots(placement: Placement, demand: JobDemand, max_share: float = 1.0) -> dict[Slot, float]:
    """Return the reserved slots of each worker. Balancing gives each slot of a group an equal share."""
    reserved: dict[Slot, float] = defaultdict(float)
    for name, slots in placement.items():
        distinct_slots = dict.fromkeys(slots)
        share = min(max_share, demand[name].reserved_slots / len(distinct_slots))
        for slot in distinct_slots:
            reserved[slot] += share
    return reserved


def get_transit_bytes(current: Placement, target: Placement, state_bytes: Mapping[str, int]) -> dict[str, int]:
    """Return each node's state while a job moves from current to target: old copies stay until the commit."""
    node_bytes: dict[str, int] = defaultdict(int)
    for name, group_bytes in state_bytes.items():
        slot_bytes: dict[Slot, int] = {}
        for placement in (current,) if target is current else (current, target):
            distinct_slots = dict.fromkeys(placement.get(name, ()) if group_bytes else ())
            for slot in distinct_slots:
                slot_bytes[slot] = max(slot_bytes.get(slot, 0), group_bytes // len(distinct_slots))
        for slot, held_bytes in slot_bytes.items():
            node_bytes[slot.node_id] += held_bytes
    return node_bytes


def get_footprints(current: Placement, target: Placement, demand: JobDemand) -> dict[str, Footprint]:
    """Return a job's footprint by node ID. target is current unless a rescale is in flight."""
    footprints: dict[str, Footprint] = defaultdict(Footprint)
    target_workers = get_worker_slots(target, demand)
    current_workers = target_workers if target is current else get_worker_slots(current, demand)
    for slot, reserved_slots in current_workers.items():
        footprint = footprints[slot.node_id]
        footprint.reserved_slots += reserved_slots
        footprint.worker_count += 1
    for slot, reserved_slots in target_workers.items():
        footprint = footprints[slot.node_id]
        footprint.final_slots += reserved_slots
        footprint.final_worker_count += 1
        footprint.worker_count += slot not in current_workers
        footprint.reserved_slots = max(footprint.reserved_slots, footprint.final_slots)
    state_bytes = {name: group.state_bytes for name, group in demand.items()}
    for node_id, node_bytes in get_transit_bytes(current, target, state_bytes).items():
        footprints[node_id].state_bytes = node_bytes
    return footprints
