"""What a job needs, what a node offers, and what a placement takes from each node."""

import math
from collections import Counter
from collections.abc import Mapping
from functools import cached_property

import msgspec
import numpy as np

from streamscale.graph.assignment import Placement, Shares, Slot
from streamscale.scheduler.layout import Floats, Layout, LayoutPair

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


class WeightedPlacement(msgspec.Struct, frozen=True, dict=True):
    placement: Placement
    shares: Shares = {}

    @cached_property
    def layout(self) -> Layout:
        return Layout(self.placement, self.shares)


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
    can_shift: bool = False  # True if shifts can relieve its subtasks, even if it is not divisible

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
    waiting_slots: float = 0.0  # beyond final_slots, which the job keeps using until the nodes for its move are ready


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


def compute_worker_loads(
    weighted: WeightedPlacement, demand: JobDemand, speeds: Mapping[str, float] = {}, max_subtask_slots: float = 1.0
) -> Floats:
    """Return the fraction of its slot that each worker of weighted.layout reserves. speeds is by node ID, unless 1."""
    layout = weighted.layout
    # Only more subtasks help a group that needs more than a slot for each.
    group_slots = [
        min(demand[name].reserved_slots, max(len(slots), demand[name].parallelism))
        for name, slots in weighted.placement.items()
    ]
    loads = layout.shares + FIXED_LOAD_FRACTION * (layout.equal_shares - layout.shares)
    loads *= np.array(group_slots)[:, None]
    for group, name in enumerate(layout.names):
        for slot, hot_slots in demand[name].get_hot_slots().items():
            if (worker := layout.worker_indexes.get(slot)) is not None and layout.is_member[group, worker]:
                loads[group, worker] = max(loads[group, worker], hot_slots)
    if speeds:
        loads /= layout.get_speeds(speeds)
    return np.asarray(np.minimum(loads, max_subtask_slots).sum(axis=0))


def compute_peak_worker_load(weighted: WeightedPlacement, demand: JobDemand, speeds: Mapping[str, float] = {}) -> float:
    """Return the slots that the busiest worker would need."""
    return float(compute_worker_loads(weighted, demand, speeds, math.inf).max())


def get_transit_bytes(
    current: WeightedPlacement, target: WeightedPlacement, state_bytes: Mapping[str, int]
) -> dict[str, int]:
    """Return each node's state while a job moves from current to target."""
    pair = LayoutPair(current.layout, target.layout)
    return dict(zip(pair.node_ids, _sum_transit_bytes(pair, state_bytes), strict=True))


def _sum_transit_bytes(pair: LayoutPair, state_bytes: Mapping[str, int]) -> list[int]:
    """Old copies stay until the commit."""
    group_bytes = np.array([state_bytes.get(name, 0) for name in pair.names])[:, None]
    worker_bytes = np.floor(np.maximum(pair.before, pair.after) * group_bytes).sum(axis=0)
    return list(map(int, pair.sum_by_node(worker_bytes).tolist()))


def divide_among_subtasks(slots: tuple[Slot, ...], slot_shares: Mapping[Slot, float]) -> tuple[float, ...]:
    """Return each subtask's share. Those on one slot divide its share equally."""
    counts = Counter(slots)
    return tuple(round(slot_shares[slot] / counts[slot], 6) for slot in slots)


def get_footprints(
    current: WeightedPlacement, target: WeightedPlacement, demand: JobDemand, speeds: Mapping[str, float] = {}
) -> dict[str, Footprint]:
    """Return a job's footprint by node ID. target is current unless a rescale is in flight."""
    if not current.placement and not target.placement:
        return {}
    if target is current and len(slots := set[Slot]().union(*current.placement.values())) == 1:  # most jobs of a fleet
        speed = speeds.get(node_id := slots.pop().node_id, 1.0)
        total_slots = sum([min(1.0, min(group.reserved_slots, group.parallelism) / speed) for group in demand.values()])
        total_bytes = sum([group.state_bytes for group in demand.values()])
        return {node_id: Footprint(total_slots, total_bytes, 1, total_slots, 1, get_worker_memory_bytes(demand))}
    pair, worker_bytes = LayoutPair(current.layout, target.layout), get_worker_memory_bytes(demand)
    target_nodes, node_count = pair.nodes[pair.target_workers], len(pair.node_ids)
    reserved_slots = final_slots = np.bincount(target_nodes, compute_worker_loads(target, demand, speeds), node_count)
    if target is not current:
        current_slots = np.bincount(current.layout.nodes, compute_worker_loads(current, demand, speeds), node_count)
        reserved_slots = np.maximum(current_slots, final_slots)
    worker_counts = np.bincount(pair.nodes)
    footprints = map(
        Footprint,
        reserved_slots.tolist(),
        _sum_transit_bytes(pair, {name: group.state_bytes for name, group in demand.items()}),
        worker_counts.tolist(),
        final_slots.tolist(),
        np.bincount(target_nodes, minlength=node_count).tolist(),
        (worker_counts * worker_bytes).tolist(),
    )
    return dict(zip(pair.node_ids, footprints, strict=True))
