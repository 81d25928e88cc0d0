"""Best-fit placement at equal shares, for a job that starts or that leaves all of its nodes."""

import itertools
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

import msgspec

from streamscale.graph.assignment import Placement, Slot
from streamscale.graph.fitting import assign_to_smallest_subtasks
from streamscale.scheduler.demand import ROUNDING_TOLERANCE, JobDemand, get_total_slots, get_worker_memory_bytes
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.zones import rank_within_zones


class NodeFilter(msgspec.Struct, frozen=True):
    """The nodes that a placement may use."""

    excluded_node_ids: Collection[str] = ()
    uses_empty_nodes: bool = True
    # If set, starting nodes count too. It adds a node to the ledger, or returns None if the cluster cannot grow.
    add_node: Callable[[], LedgerNode | None] | None = None

    def iterate_best_fit(
        self, ledger: Ledger, min_free_slots: float, held_nodes: Iterable[LedgerNode] | None = None
    ) -> Iterator[LedgerNode]:
        """Yield the nodes that have min_free_slots, fullest first, and then new nodes.

        With a job's held_nodes, equally empty nodes come in the order that spreads the job over the zones.
        """
        fitting = ledger.iterate_best_fit(min_free_slots - ROUNDING_TOLERANCE, self.add_node is not None)
        if held_nodes is None:
            yield from filter(self.accepts_node, fitting)
        else:
            yield from _alternate_zones(filter(self.accepts_node, fitting), held_nodes)
        if self.add_node and self.uses_empty_nodes:
            yield from iter(self.add_node, None)

    def accepts_node(self, node: LedgerNode) -> bool:
        return node.node_id not in self.excluded_node_ids and (self.uses_empty_nodes or node.is_in_use)


def _alternate_zones(nodes: Iterable[LedgerNode], held_nodes: Iterable[LedgerNode]) -> Iterator[LedgerNode]:
    held = dict.fromkeys(held_nodes)
    for _, equal in itertools.groupby(nodes, lambda node: node if node.footprints else (node.is_ready, node.capacity)):
        ranks = rank_within_zones([node for node in equal if node not in held], held)
        held |= dict.fromkeys(ranks)
        yield from sorted(ranks, key=ranks.__getitem__)


def place_job(
    ledger: Ledger, demand: JobDemand, nodes: NodeFilter, large_key_group_bytes: Mapping[str, Sequence[int]] = {}
) -> Placement | None:
    """Return a placement on the ledger's free capacity, or None. A job that fits one slot gets one worker if it can.

    A disk holds its subtasks' equal shares, and also their parts of large_key_group_bytes, which is by forward group.
    """
    total_slots = get_total_slots(demand)
    if total_slots <= 1 and all(group.parallelism == 1 for group in demand.values()):
        state_bytes = sum(group.state_bytes for group in demand.values())
        memory_bytes = get_worker_memory_bytes(demand)
        for node in nodes.iterate_best_fit(ledger, total_slots):
            has_memory = node.count_free_workers(memory_bytes) > 0
            if has_memory and _has_capacity(node, _scale_slots(node, total_slots), state_bytes):
                return dict.fromkeys(demand, (Slot(node.node_id, 0),))
            if not node.footprints and state_bytes > node.free_bytes:
                break
    slots: dict[str, dict[int, Slot]] = {name: {} for name in demand}
    missing = {name: dict.fromkeys(range(group.parallelism), 0) for name, group in demand.items()}
    for name, group in demand.items():
        sizes = large_key_group_bytes.get(name, ())
        for index, size_bytes in zip(assign_to_smallest_subtasks(sizes, group.parallelism), sizes, strict=True):
            missing[name][index] += size_bytes
    known_node_count = len(ledger.nodes)
    for node in nodes.iterate_best_fit(ledger, min(group.subtask_slots for group in demand.values()), ()):
        if not _fill_node(node, demand, missing, slots) and len(ledger.nodes) > known_node_count:
            break  # no new node holds the remaining subtasks
        if not any(missing.values()):
            return {name: tuple(each[index] for index in range(len(each))) for name, each in slots.items()}
    return None


def _scale_slots(node: LedgerNode, reserved_slots: float) -> float:
    """Return what a subtask that reserves reserved_slots at normal speed takes on node. Only shares use more speed."""
    return min(1.0, reserved_slots / min(1.0, node.speed))


def _has_capacity(node: LedgerNode, reserved_slots: float, state_bytes: int) -> bool:
    return reserved_slots <= node.free_slots + ROUNDING_TOLERANCE and state_bytes <= max(0, node.free_bytes)


def _fill_node(
    node: LedgerNode, demand: JobDemand, missing: dict[str, dict[int, int]], slots: dict[str, dict[int, Slot]]
) -> bool:
    """Move subtasks from missing to slots on node, and return whether any fitted.

    Both are by forward group and subtask index. missing has the bytes of each subtask's large key groups.

    The subtasks of a job on one slot share a thread, so together they reserve at most one slot. Workers of different
    jobs are separate processes, so only the node's total limits them.
    """

    def get_priority(name: str) -> tuple[bool, float, float]:
        """Subtasks that need a thread each come first, interleaved, which spreads state evenly.

        The group with the most missing subtasks is next: each needs another slot, so placed last they would run alone.
        """
        group = demand[name]
        missing_count = group.parallelism - len(slots[name])
        if group.subtask_slots > 0.5:
            return True, missing_count / group.parallelism, 0.0
        return False, missing_count, group.subtask_slots

    worker_slots: dict[Slot, float] = {}
    max_worker_count = min(node.capacity.slot_count, max(0, node.count_free_workers(get_worker_memory_bytes(demand))))
    names, state_bytes, large_bytes = [name for name in demand if missing[name]], 0, 0
    while names:
        name = max(names, key=get_priority)
        group, used_slots = demand[name], list(itertools.islice(reversed(slots[name].values()), max_worker_count))
        subtask_slots = _scale_slots(node, group.subtask_slots)
        fullest_first = sorted(worker_slots, key=lambda slot: -worker_slots[slot])
        fitting = (
            slot
            for slot in fullest_first
            if slot not in used_slots and worker_slots[slot] + subtask_slots <= 1 + ROUNDING_TOLERANCE
        )
        unused = (Slot(node.node_id, index) for index in range(len(worker_slots), max_worker_count))
        slot = next(itertools.chain(fitting, unused), None)
        # A key group cannot be split, so the first subtask with large ones may use the disk's margin.
        free_bytes = node.free_bytes - large_bytes if large_bytes else node.capacity.disk_bytes - node.total.state_bytes
        index = next((index for index, size in missing[name].items() if size <= max(0, free_bytes)), None)
        total_slots = sum(worker_slots.values()) + subtask_slots
        if slot and index is not None and _has_capacity(node, total_slots, state_bytes + group.subtask_bytes):
            slots[name][index] = slot
            large_bytes += missing[name].pop(index)
            worker_slots[slot] = worker_slots.get(slot, 0.0) + subtask_slots
            state_bytes += group.subtask_bytes
            if len(slots[name]) < group.parallelism:
                continue
        names.remove(name)
    return bool(worker_slots)
