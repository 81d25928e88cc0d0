"""The scheduler's account of what every job reserves on every node."""

import bisect
import heapq
import itertools
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from streamscale.graph.fitting import DISK_FILL_LIMIT
from streamscale.scheduler.demand import ROUNDING_TOLERANCE, WORKER_MEMORY_BYTES, Footprint, NodeCapacity

# A node below this speed gets new subtasks only if no other node can take them, and is replaced if it stays there.
SLOW_NODE_SPEED = 0.7
# A node below this speed is of no use even to a job that is late.
MIN_USABLE_SPEED = 0.35


class _IndexKey(NamedTuple):
    free_slots: float
    sequence_number: int
    node_id: str
    is_ready: bool


@dataclass(slots=True, eq=False)
class LedgerNode:
    node_id: str
    capacity: NodeCapacity
    sequence_number: int
    is_ready: bool = True
    is_cordoned: bool = False  # every subtask must leave it
    is_refusing: bool = False  # it takes no further worker or state, whatever its footprints leave free
    is_straggler: bool = False  # a wide job waits for it, so it gets no further work, whatever its speed
    speed: float = 1.0
    requested_at_s: float = 0.0
    zone: str = ""
    is_hypothetical: bool = False  # not requested yet
    withheld_slots: float = 0.0  # reserved in total, by no job; see control/saturated_nodes.py
    total: Footprint = field(default_factory=Footprint)
    footprints: dict[str, Footprint] = field(default_factory=dict)  # by job name

    @property
    def is_slow(self) -> bool:
        return self.speed < SLOW_NODE_SPEED

    @property
    def is_usable(self) -> bool:
        return not self.is_cordoned and self.speed >= MIN_USABLE_SPEED

    @property
    def accepts_subtasks(self) -> bool:
        return not (self.is_cordoned or self.is_slow or self.is_refusing or self.is_straggler)

    @property
    def free_slots(self) -> float:
        return self.capacity.slot_count - self.total.reserved_slots

    @property
    def occupied_slots(self) -> float:
        """The reservations once the rescales in flight have completed, but before any pending move has freed slots."""
        return self.total.final_slots + self.total.waiting_slots

    @property
    def available_slots(self) -> float:
        return self.capacity.slot_count - self.occupied_slots

    @property
    def final_free_slots(self) -> float:
        """The free slots once the rescales in flight and the pending moves have completed."""
        return self.capacity.slot_count - self.total.final_slots

    @property
    def spare_slots(self) -> int:
        """The whole slots that any job could take once the rescales in flight have completed."""
        if not self.accepts_subtasks:
            return 0
        total = self.total
        # A job has one worker per slot, so it cannot use what its own workers leave free.
        used_slots = total.final_worker_count if len(self.footprints) == 1 else total.final_slots
        return max(0, int(self.capacity.slot_count - used_slots + ROUNDING_TOLERANCE))

    @property
    def free_bytes(self) -> int:
        return int(self.capacity.disk_bytes * DISK_FILL_LIMIT) - self.total.state_bytes

    @property
    def is_in_use(self) -> bool:
        """Whether the node has a worker once the rescales in flight have completed."""
        return self.total.final_worker_count > 0

    def count_free_workers(self, worker_memory_bytes: int = WORKER_MEMORY_BYTES) -> int:
        """Return how many more workers of that size fit. An empty node takes one of any size."""
        count = (self.capacity.memory_bytes - self.total.memory_bytes) // worker_memory_bytes
        return count if self.total.worker_count else max(1, count)

    def add_footprint(self, footprint: Footprint, sign: int) -> None:
        total = self.total
        total.reserved_slots += sign * footprint.reserved_slots
        total.state_bytes += sign * footprint.state_bytes
        total.worker_count += sign * footprint.worker_count
        total.memory_bytes += sign * footprint.memory_bytes
        total.final_slots += sign * footprint.final_slots
        total.waiting_slots += sign * footprint.waiting_slots
        total.final_worker_count += sign * footprint.final_worker_count
        if not total.worker_count:
            self.total, self.withheld_slots = Footprint(), 0.0  # discards the accumulated rounding error


class Ledger:
    """Nodes and footprints, with a lazily updated index by free slots of the nodes that accept a worker."""

    def __init__(self) -> None:
        self.nodes: dict[str, LedgerNode] = {}
        self.speeds: dict[str, float] = {}  # by node ID, unless 1
        self.fluctuating_node_ids: set[str] = set()  # of those, the nodes that are left to shifts
        self.straggler_speeds: dict[str, float] = {}  # the recent speeds of the nodes with is_straggler
        self.unmeasured_speed = 1.0  # assumed for an empty node: one standard deviation below the median
        self.search_cost_s = 0.0  # the estimated CPU time of all searches so far; no clock is read
        self._job_footprints: dict[str, dict[str, Footprint]] = {}
        self._sequence_numbers = itertools.count()
        self._indexes: dict[bool, list[_IndexKey]] = {True: [], False: []}  # by LedgerNode.is_ready
        self._index_keys: dict[str, _IndexKey] = {}
        self._changed_node_ids: set[str] = set()

    def add_node(self, node_id: str, capacity: NodeCapacity, is_ready: bool = True) -> LedgerNode:
        node = self.nodes[node_id] = LedgerNode(node_id, capacity, next(self._sequence_numbers), is_ready)
        self._changed_node_ids.add(node_id)
        return node

    def update_node(self, node: LedgerNode, capacity: NodeCapacity, is_ready: bool, is_cordoned: bool) -> None:
        if (node.capacity, node.is_ready, node.is_cordoned) != (capacity, is_ready, is_cordoned):
            node.capacity, node.is_ready, node.is_cordoned = capacity, is_ready, is_cordoned
            self._changed_node_ids.add(node.node_id)

    def set_refusing(self, node: LedgerNode, is_refusing: bool) -> None:
        node.is_refusing = is_refusing
        self._changed_node_ids.add(node.node_id)

    def set_stragglers(self, speeds: Mapping[str, float]) -> None:
        """Replace straggler_speeds. Unknown nodes are ignored."""
        for node_id in self.nodes.keys() & (speeds.keys() | self.straggler_speeds.keys()):
            self.nodes[node_id].is_straggler = node_id in speeds
            self._changed_node_ids.add(node_id)
        self.straggler_speeds = {key: speed for key, speed in speeds.items() if key in self.nodes}

    def set_withheld_slots(self, node: LedgerNode, slots: float) -> None:
        node.total.reserved_slots += slots - node.withheld_slots
        node.total.final_slots += slots - node.withheld_slots
        node.withheld_slots = slots
        self._changed_node_ids.add(node.node_id)

    def set_speeds(self, speeds: Mapping[str, float]) -> set[str]:
        """Replace speeds, which must name known nodes. Return the jobs whose footprints are out of date."""
        jobs: set[str] = set()
        for node_id, _ in speeds.items() ^ self.speeds.items():
            self.nodes[node_id].speed = speeds.get(node_id, 1.0)
            self._changed_node_ids.add(node_id)
            jobs.update(self.nodes[node_id].footprints)
        self.speeds = dict(speeds)
        # Slow nodes are faulty, and say nothing about the next one.
        deviations = [speed - 1 for speed in speeds.values() if speed >= SLOW_NODE_SPEED]
        self.unmeasured_speed = 1 - math.hypot(*deviations) / math.sqrt(len(self.nodes) or 1)
        return jobs

    def remove_node(self, node_id: str) -> None:
        self.speeds.pop(node_id, None)
        del self.nodes[node_id]
        self._changed_node_ids.add(node_id)

    def get_footprints(self, job: str) -> dict[str, Footprint]:
        return self._job_footprints.get(job, {})

    def set_footprints(self, job: str, footprints: dict[str, Footprint]) -> None:
        """Replace the footprints of job. Those on unknown nodes are not counted."""
        for node_id in self._job_footprints.pop(job, ()):
            if (node := self.nodes.get(node_id)) and job in node.footprints:
                node.add_footprint(node.footprints.pop(job), -1)
                self._changed_node_ids.add(node_id)
        for node_id, footprint in footprints.items():
            if node := self.nodes.get(node_id):
                node.footprints[job] = footprint
                node.add_footprint(footprint, 1)
                self._changed_node_ids.add(node_id)
        if footprints:
            self._job_footprints[job] = footprints

    def iterate_best_fit(self, min_free_slots: float, use_starting_nodes: bool) -> Iterator[LedgerNode]:
        """Yield the nodes that have min_free_slots: ready ones, and fullest, first. The ledger must not change."""
        ranges = [
            map(index.__getitem__, range(bisect.bisect_left(index, (min_free_slots,)), len(index)))
            for index in self._get_indexes(use_starting_nodes)
        ]
        return (self.nodes[key.node_id] for key in itertools.chain(*ranges))

    def iterate_emptiest_first(self, use_starting_nodes: bool) -> Iterator[LedgerNode]:
        keys = heapq.merge(*(reversed(index) for index in self._get_indexes(use_starting_nodes)), reverse=True)
        return (self.nodes[key.node_id] for key in keys)

    def _get_indexes(self, use_starting_nodes: bool) -> list[list[_IndexKey]]:
        for node_id in self._changed_node_ids:
            if key := self._index_keys.pop(node_id, None):
                index = self._indexes[key.is_ready]
                del index[bisect.bisect_left(index, key)]
            if (node := self.nodes.get(node_id)) and node.accepts_subtasks and node.count_free_workers() > 0:
                self._index_keys[node_id] = _IndexKey(node.free_slots, node.sequence_number, node_id, node.is_ready)
                bisect.insort(self._indexes[node.is_ready], self._index_keys[node_id])
        self._changed_node_ids.clear()
        return [index for is_ready, index in self._indexes.items() if is_ready or use_starting_nodes]
