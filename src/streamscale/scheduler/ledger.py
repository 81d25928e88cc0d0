"""The scheduler's account of what every job reserves on every node."""

import bisect
import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field

from streamscale.scheduler.demand import Footprint, NodeCapacity


@dataclass(slots=True, eq=False)
class LedgerNode:
    node_id: str
    capacity: NodeCapacity
    sequence_number: int
    is_ready: bool = True
    is_cordoned: bool = False  # accepts no new subtask
    total: Footprint = field(default_factory=Footprint)
    footprints: dict[str, Footprint] = field(default_factory=dict)  # by job name

    @property
    def free_slots(self) -> float:
        return self.capacity.slot_count - self.total.reserved_slots

    @property
    def is_in_use(self) -> bool:
        """Whether the node has a worker once the rescales in flight have completed."""
        return self.total.final_worker_count > 0

    def add_footprint(self, footprint: Footprint, sign: int) -> None:
        total = self.total
        total.reserved_slots += sign * footprint.reserved_slots
        total.state_bytes += sign * footprint.state_bytes
        total.worker_count += sign * footprint.worker_count
        total.final_slots += sign * footprint.final_slots
        total.final_worker_count += sign * footprint.final_worker_count
        if not total.worker_count:
            self.total = Footprint()  # discards the accumulated rounding error


class Ledger:
    """Nodes and footprints, with an index by free slots that is updated on demand."""

    def __init__(self) -> None:
        self.nodes: dict[str, LedgerNode] = {}
        self._job_footprints: dict[str, dict[str, Footprint]] = {}
        self._sequence_numbers = itertools.count()
        self._index: list[tuple[float, int, str]] = []
        self._index_keys: dict[str, tuple[float, int, str]] = {}
        self._changed_node_ids: set[str] = set()

    def add_node(self, node_id: str, capacity: NodeCapacity, is_ready: bool = True) -> LedgerNode:
        node = self.nodes[node_id] = LedgerNode(node_id, capacity, next(self._sequence_numbers), is_ready)
        self._changed_node_ids.add(node_id)
        return node

    def remove_node(self, node_id: str) -> None:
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

    def iterate_best_fit(self, min_free_slots: float) -> Iterator[LedgerNode]:
        """Yield the nodes that have min_free_slots, fullest first. The ledger must not change meanwhile."""
        for node_id in self._changed_node_ids:
            if key := self._index_keys.pop(node_id, None):
                del self._index[bisect.bisect_left(self._index, key)]
            if node := self.nodes.get(node_id):
                self._index_keys[node_id] = (node.free_slots, node.sequence_number, node_id)
                bisect.insort(self._index, self._index_keys[node_id])
        self._changed_node_ids.clear()
        for position in range(bisect.bisect_left(self._index, (min_free_slots,)), len(self._index)):
            yield self.nodes[self._index[position][2]]
