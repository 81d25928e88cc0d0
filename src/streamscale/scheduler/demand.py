"""What a job needs, what a node offers, and what a placement takes from each node."""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping

import msgspec

from streamscale.graph.assignment import Placement, Shares, Slot, get_slot_shares

WORKER_MEMORY_BYTES = 64 * 2**20  # reserved for a worker until its job is measured
# The part of a subtask's load that a smaller share does not lower: its tasks and messages in every epoch.
FIXED_LOAD_FRACTION = 0.08
ROUNDING_TOLERANCE = 1e-6  # of a sum of slots


class NodeCapacity(msgspec.Struct, frozen=True):
    slot_count: int
    memory_bytes: int
    disk_bytes: int


class NodeResources(msgspec.Struct):
    """A live node's unused resources."""

    slot_count: int
    free_slots: float
    free_memory_bytes: int
    free_disk_bytes: int
    speed: float = 1.0
    is_accepting: bool = True  # False if it only keeps the subtasks that it has


class WeightedPlacement(msgspec.Struct, frozen=True):
    placement: Placement
    shares: Shares = {}


# The measured share of a forward group's load, for each subtask to which a large key group gives more than its own.
HotShares = tuple[tuple[Slot, float], ...]


class GroupDemand(msgspec.Struct, frozen=True):
    """The size of one forward group. The values for one subtask are those of an equal share."""

    parallelism: int
    reserved_slots: float  # busy seconds per second at normal speed, divided by the target utilization
    state_bytes: int = 0
    is_divisible: bool = True  # False if a key group is too large for its subtasks to get chosen shares
    hot_shares: HotShares = ()
    worker_memory_bytes: int = WORKER_MEMORY_BYTES  # of each worker of the job, whichever groups it runs

    @property
    def subtask_slots(self) -> float:
        """A subtask has one thread, so it reserves at most one slot."""
        return min(1.0, self.reserved_slots / self.parallelism)

    @property
    def subtask_bytes(self) -> int:
        return self.state_bytes // self.parallelism

    def get_hot_slots(self) -> dict[Slot, float]:
        """Return what each subtask in hot_shares reserves at normal speed."""
        return {slot: min(1.0, share * self.reserved_slots) for slot, share in self.hot_shares}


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
    memory_bytes: int = 0  # of worker_count workers


def get_total_slots(demand: JobDemand) -> float:
    return sum(group.subtask_slots * group.parallelism for group in demand.values())


def get_worker_memory_bytes(demand: JobDemand) -> int:
    return max([group.worker_memory_bytes for group in demand.values()], default=WORKER_MEMORY_BYTES)


def resize_demand(demand: JobDemand, placement: Placement) -> JobDemand:
    """Return the same load and state, divided among the subtasks of placement."""
    return {name: msgspec.structs.replace(demand[name], parallelism=len(slots)) for name, slots in placement.items()}


def move_hot_shares(demand: JobDemand, current: Placement, target: Placement) -> JobDemand:
    """Return demand with the hot_shares that target must hold.

    The large key group of a removed subtask goes to any of its group's new workers, or to any worker if none is new.
    """
    moved = {}
    for name, group in demand.items():
        if group.hot_shares:
            before, after = set(current.get(name, ())), set(target[name])
            displaced = [share for slot, share in group.hot_shares if slot in before and slot not in after]
            shares = dict.fromkeys(after - before or after, max(displaced)) if displaced else {}
            shares |= {slot: share for slot, share in group.hot_shares if slot in before and slot in after}
            moved[name] = msgspec.structs.replace(group, hot_shares=tuple(sorted(shares.items())))
    return demand | moved


def get_worker_slots(
    weighted: WeightedPlacement, demand: JobDemand, speeds: Mapping[str, float] = {}, max_subtask_slots: float = 1.0
) -> dict[Slot, float]:
    """Return the fraction of its slot that each worker reserves. speeds is by node ID, and defaults to 1."""
    reserved: dict[Slot, float] = defaultdict(float)
    for name, slots in weighted.placement.items():
        # Only more subtasks help a group that needs more than a slot for each.
        group_slots = min(demand[name].reserved_slots, max(len(slots), demand[name].parallelism))
        shares = get_slot_shares(slots, weighted.shares.get(name))
        hot_slots = demand[name].get_hot_slots()
        if not speeds and name not in weighted.shares and not hot_slots:
            subtask_slots = min(max_subtask_slots, group_slots / max(1, len(shares)))
            for slot in shares:
                reserved[slot] += subtask_slots
            continue
        for slot, share in shares.items():
            fraction = share + FIXED_LOAD_FRACTION * (1 / len(shares) - share)
            subtask_slots = max(group_slots * fraction, hot_slots.get(slot, 0.0))
            reserved[slot] += min(max_subtask_slots, subtask_slots / speeds.get(slot.node_id, 1.0))
    return reserved


def compute_peak_worker_load(weighted: WeightedPlacement, demand: JobDemand, speeds: Mapping[str, float] = {}) -> float:
    """Return the slots that the busiest worker would need."""
    return max(get_worker_slots(weighted, demand, speeds, math.inf).values())


def get_transit_bytes(
    current: WeightedPlacement, target: WeightedPlacement, state_bytes: Mapping[str, int]
) -> dict[str, int]:
    """Return each node's state while a job moves from current to target: old copies stay until the commit."""
    node_bytes: dict[str, int] = defaultdict(int)
    for name, group_bytes in state_bytes.items():
        slot_bytes: dict[Slot, int] = {}
        for weighted in (current,) if target is current else (current, target):
            if group_bytes:
                for slot, share in get_slot_shares(weighted.placement.get(name, ()), weighted.shares.get(name)).items():
                    slot_bytes[slot] = max(slot_bytes.get(slot, 0), int(group_bytes * share))
        for slot, held_bytes in slot_bytes.items():
            node_bytes[slot.node_id] += held_bytes
    return node_bytes


def divide_among_subtasks(slots: tuple[Slot, ...], slot_shares: Mapping[Slot, float]) -> tuple[float, ...]:
    """Return each subtask's share. Those on one slot divide its share equally."""
    counts = Counter(slots)
    return tuple(round(slot_shares[slot] / counts[slot], 6) for slot in slots)


def get_footprints(
    current: WeightedPlacement, target: WeightedPlacement, demand: JobDemand, speeds: Mapping[str, float] = {}
) -> dict[str, Footprint]:
    """Return a job's footprint by node ID. target is current unless a rescale is in flight."""
    if target is current and len(slots := set[Slot]().union(*current.placement.values())) == 1:  # most jobs of a fleet
        speed = speeds.get(node_id := slots.pop().node_id, 1.0)
        total_slots = sum([min(1.0, min(group.reserved_slots, group.parallelism) / speed) for group in demand.values()])
        total_bytes = sum([group.state_bytes for group in demand.values()])
        return {node_id: Footprint(total_slots, total_bytes, 1, total_slots, 1, get_worker_memory_bytes(demand))}
    footprints: dict[str, Footprint] = defaultdict(Footprint)
    target_workers = get_worker_slots(target, demand, speeds)
    current_workers = target_workers if target is current else get_worker_slots(current, demand, speeds)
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
    worker_bytes = get_worker_memory_bytes(demand)
    for footprint in footprints.values():
        footprint.memory_bytes = footprint.worker_count * worker_bytes
    return footprints
