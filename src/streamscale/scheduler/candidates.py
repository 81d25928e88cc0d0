"""The placements among which the reconciler chooses: a job levelled over its nodes, fewer nodes, or more."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from streamscale.graph.assignment import Placement, Slot, has_repeated_slot
from streamscale.scheduler.demand import (
    WORKER_MEMORY_BYTES,
    Footprint,
    JobDemand,
    NodeResources,
    WeightedPlacement,
    get_footprints,
    get_total_slots,
    get_worker_memory_bytes,
    get_worker_slots,
    move_hot_shares,
)
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.levelling import SMALL_STATE_BYTES, LevellingOptions, level_job
from streamscale.scheduler.objective import get_moved_bytes
from streamscale.scheduler.placement import NodeFilter, place_job
from streamscale.scheduler.shares import LOAD_TOLERANCE

# The busiest worker is lowered towards the mean, but not below this load.
_MIN_LEVELLING_LIMIT = 0.9


class SearchOptions(msgspec.Struct, frozen=True):
    nodes: NodeFilter = NodeFilter()
    evicted_slots: Collection[Slot] = ()  # their subtasks must move
    max_load: float = math.inf  # no candidate has a higher peak_load
    min_slots: float = 0.0  # the capacity that the job should have even if it reserves less
    keeps_nodes: bool = False  # True if an overloaded job may stay on its nodes, but must not give any up
    large_key_group_bytes: Mapping[str, Sequence[int]] = {}  # see place_job


class Candidate(NamedTuple):
    weighted: WeightedPlacement
    peak_load: float  # the reserved fraction of the busiest worker, or of the fullest node
    held_slots: float  # of the nodes that would be empty without the job


def evaluate_placement(ledger: Ledger, weighted: WeightedPlacement, demand: JobDemand) -> Candidate:
    """ledger must not contain the job's footprints."""
    worker_slots = get_worker_slots(weighted, demand, ledger.speeds, math.inf)
    node_slots = dict.fromkeys([slot.node_id for slot in worker_slots], 0.0)
    for slot, reserved_slots in worker_slots.items():
        node_slots[slot.node_id] += reserved_slots
    peak_load, held_slots = max(worker_slots.values(), default=0.0), 0.0
    for node_id, reserved_slots in node_slots.items():
        if (node := ledger.nodes.get(node_id)) and node.is_in_use:
            peak_load = max(peak_load, (node.total.final_slots + reserved_slots) / node.capacity.slot_count)
        elif node:
            held_slots += node.capacity.slot_count
    return Candidate(weighted, peak_load, held_slots)


def list_candidates(
    ledger: Ledger, demand: JobDemand, current: WeightedPlacement, options: SearchOptions
) -> list[Candidate]:
    """Return placements of demand that fit memory and disks. ledger must not contain the job's footprints."""
    candidates = _Search(ledger, demand, current, options).iterate_candidates()
    return [each for each in candidates if each.peak_load <= options.max_load + LOAD_TOLERANCE]


class _Search:
    def __init__(self, ledger: Ledger, demand: JobDemand, current: WeightedPlacement, options: SearchOptions) -> None:
        self._ledger, self._demand, self._current, self._options = ledger, demand, current, options
        self._total_slots = get_total_slots(demand)
        self._resident = dict(get_footprints(current, current, demand))
        nodes = (ledger.nodes.get(key) for key in self._resident if key not in options.nodes.excluded_node_ids)
        self._own_nodes = sorted((node for node in nodes if node and not node.is_cordoned), key=self._get_release_order)
        self._surplus_nodes = self._find_surplus_nodes()
        self._own_nodes.sort(key=lambda node: (node.is_slow, node in self._surplus_nodes))

    def iterate_candidates(self) -> Iterator[Candidate]:
        options, own_nodes = self._options, self._own_nodes
        healthy_nodes = [node for node in own_nodes if not node.is_slow]
        if not healthy_nodes:
            if placement := place_job(self._ledger, self._demand, options.nodes, options.large_key_group_bytes):
                yield evaluate_placement(self._ledger, WeightedPlacement(placement), self._get_target_demand(placement))
            has_hot_shares = any(group.hot_shares for group in self._demand.values())  # place_job ignores them
            if (
                not own_nodes
                and not has_hot_shares
                and (placement or (self._total_slots <= 1 and options.max_load <= 1))
            ):
                return
        nodes, others = list(healthy_nodes) if options.keeps_nodes else [], self._iterate_nodes()
        tried: list[list[LedgerNode]] = []
        required_slots = self._total_slots / min(1.0, options.max_load) - LOAD_TOLERANCE * min(self._total_slots, 10)
        added_slots, added_count = max(required_slots, options.min_slots) - self._sum_capacity(nodes), 0
        shortfalls, last = [], None
        for trial in itertools.count():
            nodes = self._extend_nodes(nodes, others, added_slots, added_count)
            if nodes in tried:  # the cluster is full
                yield from self._level_on_nodes(list(dict.fromkeys([*nodes, *self._list_emptiest_nodes()])), tried)
                break
            added_slots, added_count = 0.0, 2**trial
            for candidate in self._level_on_nodes(nodes, tried):
                yield (last := candidate)
                added_slots = self._sum_missing_slots(candidate)
                shortfalls.append(round(candidate.peak_load + added_slots, 3))
                is_stuck = shortfalls[-3:].count(shortfalls[-1]) == 3
                added_count = 2 ** max(0, trial - 2) if added_slots and not is_stuck else 0
            if not 0 < added_count <= 2 * sum(group.parallelism for group in self._demand.values()):
                break
        if last and len(nodes) * LOAD_TOLERANCE < 1 and self._loads_running_worker(last.weighted):
            # The idle workers of one more node load state sooner than running ones.
            yield from self._level_on_nodes(self._extend_nodes(nodes, others, 0.0, 1), tried)
        for nodes in ([node for node in own_nodes if node not in self._surplus_nodes], own_nodes):
            if options.keeps_nodes or self._sum_capacity(nodes) >= required_slots:
                yield from self._level_on_nodes(nodes, tried)

    def _get_target_demand(self, target: Placement) -> JobDemand:
        return move_hot_shares(self._demand, self._current.placement, target)

    def _find_surplus_nodes(self) -> set[LedgerNode]:
        """Return nodes that a scale-down empties without moving any subtask that remains."""
        placement, demand = self._current.placement, self._demand
        surplus = +Counter({name: len(set(slots)) - demand[name].parallelism for name, slots in placement.items()})
        node_groups: dict[str, Counter[str]] = defaultdict(Counter)
        for name, slots in placement.items() if surplus else ():
            for slot in set(slots):
                node_groups[slot.node_id][name] += 1
        initial, nodes = surplus.copy(), set[LedgerNode]()

        def get_remaining_fraction(node: LedgerNode) -> float:
            """A group whose surplus is used up keeps all of its nodes, so the groups are used up evenly."""
            return min(
                (surplus[name] - count) / (initial[name] or 1) for name, count in node_groups[node.node_id].items()
            )

        others = [node for node in reversed(self._own_nodes) if surplus and not node.is_in_use]
        while others := [node for node in others if node not in nodes and get_remaining_fraction(node) >= 0]:
            nodes.add(node := max(others, key=get_remaining_fraction))
            surplus -= node_groups[node.node_id]
        return nodes

    def _iterate_nodes(self) -> Iterator[LedgerNode]:
        """Yield the job's nodes, the free capacity of other nodes in use, empty nodes and new nodes."""
        ledger, node_filter = self._ledger, self._options.nodes
        yield from self._own_nodes
        largest_slots = max(group.subtask_slots for group in self._demand.values())
        in_use = msgspec.structs.replace(node_filter, uses_empty_nodes=False)
        yield from in_use.iterate_best_fit(ledger, largest_slots)
        # A node with less holds a smaller subtask, or one with a smaller share.
        own_ids = {node.node_id for node in self._own_nodes}
        missing_count = sum(
            max(
                0,
                group.parallelism - sum(slot.node_id in own_ids for slot in set(self._current.placement.get(name, ()))),
            )
            for name, group in self._demand.items()
        )
        emptiest = ledger.iterate_emptiest_first(node_filter.add_node is not None)
        fragments = (
            node
            for node in itertools.takewhile(lambda node: node.free_slots > 0, emptiest)
            if node.free_slots < largest_slots and in_use.accepts_node(node) and node.node_id not in own_ids
        )
        yield from itertools.islice(fragments, missing_count)
        yield from node_filter.iterate_best_fit(ledger, largest_slots)
        slow_nodes = (node for node in map(ledger.nodes.__getitem__, sorted(ledger.speeds)) if node.is_slow)
        yield from (node for node in slow_nodes if node.is_usable and node_filter.accepts_node(node))

    def _list_emptiest_nodes(self) -> list[LedgerNode]:
        """Return, for each size of subtask, the least loaded nodes whose disks hold it."""
        node_filter, nodes = self._options.nodes, list[LedgerNode]()
        subtask_count = sum(group.parallelism for group in self._demand.values())
        for size_bytes in sorted({group.subtask_bytes for group in self._demand.values()}):
            emptiest = self._ledger.iterate_emptiest_first(node_filter.add_node is not None)
            fitting = (
                node for node in emptiest if node_filter.accepts_node(node) and size_bytes <= max(0, node.free_bytes)
            )
            nodes += itertools.islice(fitting, subtask_count)
        return nodes

    def _extend_nodes(
        self, nodes: list[LedgerNode], others: Iterator[LedgerNode], added_slots: float, added_count: int
    ) -> list[LedgerNode]:
        """Add at least added_slots and added_count nodes from others, and what the state and the subtasks require."""
        extended, demand = dict.fromkeys(nodes), self._demand.values()
        whole_count = sum(group.parallelism for group in demand if group.subtask_slots > 0.5 and not group.is_divisible)
        worker_count = max(whole_count, *(group.parallelism for group in demand))
        worker_count -= sum(node.capacity.slot_count for node in nodes)
        state_bytes = sum(group.state_bytes for group in demand) - sum(max(0, node.free_bytes) for node in nodes)
        while max(added_slots, added_count, worker_count, state_bytes) > 0:
            if (node := next(others, None)) is None:
                break
            if node not in extended:
                extended[node] = None
                added_slots, added_count = added_slots - self._sum_capacity([node]), added_count - 1
                worker_count -= node.capacity.slot_count
                state_bytes -= max(0, node.free_bytes)
        return list(extended)

    def _loads_running_worker(self, target: WeightedPlacement) -> bool:
        received_bytes, _ = get_moved_bytes(self._current, target, self._demand)
        running_slots = set[Slot]().union(*self._current.placement.values())
        return any(size > SMALL_STATE_BYTES and slot in running_slots for slot, size in received_bytes.items())

    def _sum_missing_slots(self, candidate: Candidate) -> float:
        """Return the load above the workers' slots, plus that of the subtasks that have no worker of their own."""
        placement = candidate.weighted.placement
        if candidate.peak_load <= min(1.0, self._options.max_load) + LOAD_TOLERANCE and not has_repeated_slot(
            placement
        ):
            return 0.0
        worker_slots = get_worker_slots(
            candidate.weighted, self._get_target_demand(placement), self._ledger.speeds, math.inf
        )
        return max(
            LOAD_TOLERANCE,
            sum(max(0.0, reserved_slots - 1) for reserved_slots in worker_slots.values()),
            sum((len(slots) - len(set(slots))) * self._demand[name].subtask_slots for name, slots in placement.items()),
        )

    def _level_on_nodes(self, nodes: list[LedgerNode], tried: list[list[LedgerNode]]) -> Iterator[Candidate]:
        """Yield the result, unless nodes are in tried or insufficient. Add nodes to tried."""
        options, capacity = self._options, self._sum_capacity(nodes)
        if nodes in tried:
            return
        tried.append(nodes)
        slot_count = sum(node.capacity.slot_count for node in nodes)
        if not nodes or self._total_slots - capacity > (options.max_load + LOAD_TOLERANCE - 1) * slot_count:
            return
        max_limit, mean_load = min(1.0, options.max_load), 1 - (capacity - self._total_slots) / slot_count
        limit = min(max_limit, max(_MIN_LEVELLING_LIMIT, mean_load + 2 * LOAD_TOLERANCE))
        if options.min_slots > self._total_slots:
            limit = min(limit, self._total_slots / options.min_slots + 2 * LOAD_TOLERANCE)
        # Subtasks move to give an added node its part, but otherwise only off an overloaded worker.
        move_limit = max_limit if all(node.node_id in self._resident for node in nodes) else limit
        resources = {node.node_id: self._get_free_resources(node) for node in nodes}
        levelling = LevellingOptions(limit, options.evicted_slots, move_limit=move_limit)
        if len(tried) > 1:  # the first candidate moves little state, and the others bring full relief
            levelling = msgspec.structs.replace(levelling, max_load=1 + LOAD_TOLERANCE)
        result = level_job(self._current, self._demand, resources, levelling)
        if result and self._holds_large_key_groups(result.weighted.placement):
            yield evaluate_placement(self._ledger, result.weighted, self._get_target_demand(result.weighted.placement))

    def _holds_large_key_groups(self, placement: Placement) -> bool:
        """Return whether they fit if each, largest first, goes to the emptiest disk of its forward group."""
        entries = [(size, name) for name, sizes in self._options.large_key_group_bytes.items() for size in sizes]
        added_bytes = Counter[LedgerNode]()

        def get_free_bytes(node: LedgerNode) -> int:
            return node.capacity.disk_bytes - node.total.state_bytes - added_bytes[node]

        for size_bytes, name in sorted((entry for entry in entries if entry[1] in placement), reverse=True):
            node = max((self._ledger.nodes[slot.node_id] for slot in placement[name]), key=get_free_bytes)
            if size_bytes > get_free_bytes(node):
                return False
            added_bytes[node] += size_bytes
        return True

    def _get_release_order(self, node: LedgerNode) -> tuple[bool, bool, int, float]:
        """The nodes that are best given up come last."""
        resident = self._resident[node.node_id]
        return node.is_slow, not node.is_in_use, -(resident.state_bytes // SMALL_STATE_BYTES), -resident.final_slots

    def _sum_capacity(self, nodes: list[LedgerNode]) -> float:
        return sum(max(0.0, node.final_free_slots) * self._get_speed(node) for node in nodes)

    def _get_speed(self, node: LedgerNode) -> float:
        is_measured = node.node_id in self._resident or node.node_id in self._ledger.speeds or node.is_in_use
        return node.speed if is_measured else self._ledger.unmeasured_speed

    def _get_free_resources(self, node: LedgerNode) -> NodeResources:
        resident = self._resident.get(node.node_id) or Footprint()
        free_worker_count = node.count_free_workers(get_worker_memory_bytes(self._demand))
        return NodeResources(
            node.capacity.slot_count,
            node.final_free_slots,
            (free_worker_count - resident.worker_count) * WORKER_MEMORY_BYTES,
            node.free_bytes - resident.state_bytes,
            self._get_speed(node),
        )
