"""The placements among which the reconciler chooses: a job levelled over its nodes, fewer nodes, or more."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from streamscale.graph.assignment import Placement, Slot, has_repeated_slot
from streamscale.scheduler.demand import (
    Footprint,
    JobDemand,
    NodeResources,
    WeightedPlacement,
    compute_worker_loads,
    get_footprints,
    get_total_slots,
    get_worker_memory_bytes,
    move_hot_shares,
)
from streamscale.scheduler.job_model import SMALL_STATE_BYTES
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.levelling import LevellingOptions, level_job
from streamscale.scheduler.objective import Transfer
from streamscale.scheduler.placement import NodeFilter, place_job
from streamscale.scheduler.shares import LOAD_TOLERANCE
from streamscale.scheduler.shifted_loads import compute_unrelieved_peak_load
from streamscale.scheduler.spreading import MIN_SPREAD_NODE_COUNT
from streamscale.scheduler.zones import rank_within_zones

# The busiest worker is lowered towards the mean, but not below this load.
_MIN_LEVELLING_LIMIT = 0.9
# A search tries at most this many larger sets of nodes once it has a result; for a job on 100 nodes, one.
_MAX_EXTENSION_COUNT = 4
# The approximate CPU time of a search without its levellings, and of one levelling with the evaluation of its result.
_SEARCH_S = 0.0005
_SEARCH_S_PER_NODE = 0.5e-6
_LEVELLING_S = 0.008
_LEVELLING_S_PER_SUBTASK = 20e-6


class SearchOptions(msgspec.Struct, frozen=True):
    nodes: NodeFilter = NodeFilter()
    evicted_slots: Collection[Slot] = ()  # their subtasks must move
    max_load: float = math.inf  # no candidate has a higher peak_load
    # True if max_load limits only crowded_load. A slower node is no reason to refuse more subtasks.
    is_scale_up: bool = False
    max_raised_load: float = math.inf  # no candidate raises the load of a node that other jobs use above it
    is_urgent: bool = False  # see LevellingOptions
    min_slots: float = 0.0  # the capacity that the job should have even if it reserves less
    keeps_nodes: bool = False  # True if an overloaded job may stay on its nodes, but must not give any up
    large_key_group_bytes: Mapping[str, Sequence[int]] = {}  # see place_job
    # Shifts remove this much of a load above 1. No subtask moves for it, and a candidate's loads omit it.
    shifted_load: float = 0.0
    prefers_idle_workers: bool = False  # adds a candidate in which only idle workers load state


class Candidate(NamedTuple):
    weighted: WeightedPlacement
    peak_load: float  # the reserved fraction of the busiest worker, or of the fullest node
    held_slots: float  # of the nodes that would be empty without the job
    crowded_load: float  # peak_load among the shared workers and nodes, without the part that slower nodes cause


def evaluate_placement(
    ledger: Ledger, weighted: WeightedPlacement, demand: JobDemand, saturation_limit: float = 0.0
) -> Candidate:
    """ledger must not contain the job's footprints. With the job's saturation_limit, shifts lower peak_load."""
    layout, loads = weighted.layout, compute_worker_loads(weighted, demand, ledger.speeds, math.inf)
    node_load = held_slots = 0.0
    for node_id, reserved_slots in zip(layout.node_ids, layout.sum_by_node(loads).tolist(), strict=True):
        if (node := ledger.nodes.get(node_id)) and node.occupied_slots:
            node_load = max(node_load, (node.occupied_slots + reserved_slots) / node.capacity.slot_count)
        if node and not node.is_in_use:
            held_slots += node.capacity.slot_count
    crowded_load = float(loads.max(initial=node_load, where=layout.is_member.sum(axis=0) > 1))
    if ledger.speeds and len(loads):
        speeds = layout.get_speeds(ledger.speeds)
        group_slots = [demand[name].subtask_slots * demand[name].parallelism for name in layout.names]
        crowded_load /= max(1.0, 1 / speeds.mean(), (group_slots / (layout.is_member @ speeds)).max())
        if saturation_limit:
            loads = np.array([compute_unrelieved_peak_load(ledger, weighted, demand, saturation_limit)])
    return Candidate(weighted, float(loads.max(initial=node_load)), held_slots, crowded_load)


def iterate_candidates(
    ledger: Ledger, demand: JobDemand, current: WeightedPlacement, options: SearchOptions
) -> Iterator[Candidate]:
    """Yield placements of demand that fit memory and disks. ledger must not contain the job's footprints."""
    ledger.search_cost_s += _SEARCH_S + _SEARCH_S_PER_NODE * len(ledger.nodes)
    search = _Search(ledger, demand, current, options)
    for candidate in search.iterate_candidates():
        load = candidate.crowded_load if options.is_scale_up else candidate.peak_load
        if load <= options.max_load + LOAD_TOLERANCE and not search.overloads_other_jobs(candidate):
            yield candidate


class _Search:
    def __init__(self, ledger: Ledger, demand: JobDemand, current: WeightedPlacement, options: SearchOptions) -> None:
        self._ledger, self._demand, self._current, self._options = ledger, demand, current, options
        self._total_slots = get_total_slots(demand)
        self._subtask_count = sum(group.parallelism for group in demand.values())
        self._resident = dict(get_footprints(current, current, demand))
        nodes = (ledger.nodes.get(key) for key in self._resident if key not in options.nodes.excluded_node_ids)
        self._own_nodes = sorted((node for node in nodes if node and not node.is_cordoned), key=self._get_release_order)
        ranks = rank_within_zones(self._own_nodes)
        self._own_nodes.sort(key=lambda node: (node.is_slow, not node.is_in_use, ranks[node]))
        self._surplus_nodes = self._find_surplus_nodes()
        self._own_nodes.sort(key=lambda node: (node.is_slow or node.is_straggler, node in self._surplus_nodes))

    def iterate_candidates(self) -> Iterator[Candidate]:
        options, own_nodes = self._options, self._own_nodes
        healthy_nodes = [node for node in own_nodes if not node.is_slow]
        if not healthy_nodes:
            if placement := place_job(self._ledger, self._demand, options.nodes, options.large_key_group_bytes):
                yield self._spread_placement(WeightedPlacement(placement))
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
        shortfalls, last = list[float](), None
        for trial in itertools.count():
            nodes = self._extend_nodes(nodes, others, added_slots, added_count)
            if nodes in tried:  # the cluster is full
                yield from self._level_on_nodes(list(dict.fromkeys([*nodes, *self._list_emptiest_nodes()])), tried)
                break
            added_slots, added_count = 0.0, 2**trial
            for candidate in self._level_on_nodes(nodes, tried):
                yield (last := candidate)
                added_slots = self._sum_missing_slots(candidate)
                shortfalls.append(candidate.peak_load + added_slots)
                # One more node may only offer a fragment, but two that do not help show that none will.
                is_stuck = len(shortfalls) > 2 and shortfalls[-1] > 0.99 * shortfalls[-3]
                is_stuck |= len(shortfalls) > (_MAX_EXTENSION_COUNT if len(nodes) * LOAD_TOLERANCE < 1 else 1)
                added_count = 2 ** max(0, trial - 2) if added_slots and not is_stuck else 0
            if not 0 < added_count <= 2 * self._subtask_count:
                break
        if last and options.prefers_idle_workers and self._loads_running_worker(last.weighted):
            yield from self._add_idle_workers(nodes, others)
        if last and len(nodes) * LOAD_TOLERANCE < 1 and self._loads_running_worker(last.weighted):
            # The idle workers of one more node load state sooner than running ones.
            yield from self._level_on_nodes(self._extend_nodes(nodes, others, 0.0, 1), tried)
        for nodes in ([node for node in own_nodes if node not in self._surplus_nodes], own_nodes):
            if options.keeps_nodes or self._sum_capacity(nodes) >= required_slots:
                yield from self._level_on_nodes(nodes, tried)

    def overloads_other_jobs(self, candidate: Candidate) -> bool:
        """Such a move only passes the overload on."""
        ledger, max_load = self._ledger, self._options.max_raised_load
        if candidate.peak_load <= max_load:
            return False
        held = get_footprints(self._current, self._current, self._demand, ledger.speeds)
        target = candidate.weighted
        for node_id, each in get_footprints(target, target, self._demand, ledger.speeds).items():
            node, held_slots = ledger.nodes[node_id], held[node_id].final_slots if node_id in held else 0.0
            is_overloaded = node.occupied_slots + each.final_slots > max_load * node.capacity.slot_count
            if node.occupied_slots and is_overloaded and each.final_slots > held_slots + LOAD_TOLERANCE:
                return True
        return False

    def _add_idle_workers(self, nodes: list[LedgerNode], others: Iterator[LedgerNode]) -> Iterator[Candidate]:
        """Yield the placement in which all subtasks stay, and each added one has a worker of its own."""
        placement = self._current.placement
        added_count = sum(max(0, each.parallelism - len(set(placement[name]))) for name, each in self._demand.items())
        missing_count = len(self._current.layout.worker_indexes) + added_count
        selected: dict[LedgerNode, None] = {}
        for node in itertools.chain(self._own_nodes, nodes, others):
            is_own = node.node_id in self._resident
            if node not in selected and (is_own or missing_count > 0):
                selected[node] = None
                missing_count -= min(node.capacity.slot_count, math.ceil(node.available_slots))
            if missing_count <= 0 and not is_own:
                break
        if missing_count <= 0:
            yield from self._level_on_nodes(list(selected), [], spares_running_workers=True)

    def _spread_placement(self, packed: WeightedPlacement) -> Candidate:
        """Best fit puts the last subtasks of a group on one node, so a wide job is levelled over as many slots."""
        candidate = evaluate_placement(self._ledger, packed, self._get_target_demand(packed.placement))
        if len(packed.layout.node_ids) < MIN_SPREAD_NODE_COUNT or self._options.large_key_group_bytes:
            return candidate
        resources = {}
        for node_id, count in zip(packed.layout.node_ids, packed.layout.sum_by_node().tolist(), strict=True):
            free = self._get_free_resources(self._ledger.nodes[node_id])
            resources[node_id] = msgspec.structs.replace(
                free, slot_count=int(count), free_slots=min(count, free.free_slots)
            )
        if result := level_job(self._current, self._demand, resources, LevellingOptions()):
            spread = evaluate_placement(
                self._ledger, result.weighted, self._get_target_demand(result.weighted.placement)
            )
            is_level = spread.peak_load <= max(candidate.peak_load, 1.0) + LOAD_TOLERANCE
            # If it left out a ready node for one that is yet to start, that node would be released in every cycle.
            uses_all_nodes = len(spread.weighted.layout.node_ids) == len(resources)
            if is_level and uses_all_nodes and not has_repeated_slot(spread.weighted.placement):
                return spread
        return candidate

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

        # A fraction only falls, so a node whose stored fraction is still current has the highest.
        others = [node for node in reversed(self._own_nodes) if surplus and not node.is_in_use]
        heap = sorted((-get_remaining_fraction(node), index, node) for index, node in enumerate(others))
        while heap and heap[0][0] <= 0:
            stored_fraction, index, node = heapq.heappop(heap)
            if (fraction := get_remaining_fraction(node)) < -stored_fraction - LOAD_TOLERANCE or fraction < 0:
                heapq.heappush(heap, (-fraction, index, node))
            else:
                nodes.add(node)
                surplus.subtract(node_groups[node.node_id])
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
        yield from node_filter.iterate_best_fit(ledger, largest_slots, self._own_nodes)
        slow_nodes = (node for node in map(ledger.nodes.__getitem__, sorted(ledger.speeds)) if node.is_slow)
        usable_nodes = (node for node in slow_nodes if node.is_usable and not node.is_straggler)
        yield from filter(node_filter.accepts_node, usable_nodes)

    def _list_emptiest_nodes(self) -> list[LedgerNode]:
        """Return, for each size of subtask, the least loaded nodes whose disks hold it."""
        node_filter, nodes = self._options.nodes, list[LedgerNode]()
        sizes_bytes = sorted({group.subtask_bytes for group in self._demand.values()})
        for size_bytes in sizes_bytes[: 1 if self._subtask_count >= len(self._ledger.nodes) else None]:
            emptiest = self._ledger.iterate_emptiest_first(node_filter.add_node is not None)
            fitting = (
                node for node in emptiest if node_filter.accepts_node(node) and size_bytes <= max(0, node.free_bytes)
            )
            nodes += itertools.islice(fitting, self._subtask_count)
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
        transfer = Transfer(self._current, target, self._demand)
        return bool((transfer.received_bytes[: transfer.pair.current_count] > SMALL_STATE_BYTES).any())

    def _sum_missing_slots(self, candidate: Candidate) -> float:
        """Return the load above the workers' slots, plus that of the subtasks that have no worker of their own."""
        weighted, placement = candidate.weighted, candidate.weighted.placement
        has_slow_node = any(self._ledger.nodes[key].is_slow for key in weighted.layout.node_ids)
        # A subtask that is alone on a node of about normal speed gains nothing from another node.
        is_rejected = candidate.peak_load > self._options.max_load and not self._options.is_scale_up
        load = candidate.peak_load if has_slow_node or is_rejected else candidate.crowded_load
        if load <= min(1.0, self._options.max_load) + LOAD_TOLERANCE and not has_repeated_slot(placement):
            return 0.0
        loads = compute_worker_loads(weighted, self._get_target_demand(placement), self._ledger.speeds, math.inf)
        return max(
            LOAD_TOLERANCE,
            float((loads - 1).clip(0.0).sum()),
            sum((len(slots) - len(set(slots))) * self._demand[name].subtask_slots for name, slots in placement.items()),
        )

    def _level_on_nodes(
        self, nodes: list[LedgerNode], tried: list[list[LedgerNode]], spares_running_workers: bool = False
    ) -> Iterator[Candidate]:
        """Yield the result, unless nodes are in tried or insufficient. Add nodes to tried."""
        options, capacity = self._options, self._sum_capacity(nodes)
        if nodes in tried:
            return
        tried.append(nodes)
        slot_count = sum(node.capacity.slot_count for node in nodes)
        # A scale-up's reservations are limited by its parallelism, so they are compared with slots of any speed.
        usable_slots = max(capacity, sum(node.available_slots for node in nodes)) if options.is_scale_up else capacity
        if not nodes or self._total_slots - usable_slots > (options.max_load + LOAD_TOLERANCE - 1) * slot_count:
            return
        self._ledger.search_cost_s += _LEVELLING_S + _LEVELLING_S_PER_SUBTASK * self._subtask_count
        max_limit, mean_load = min(1.0, options.max_load), 1 - (capacity - self._total_slots) / slot_count
        limit = min(max_limit, max(_MIN_LEVELLING_LIMIT, mean_load + 2 * LOAD_TOLERANCE))
        if options.min_slots > self._total_slots:
            limit = min(limit, self._total_slots / options.min_slots + 2 * LOAD_TOLERANCE)
        # Subtasks move to give an added node its part, but otherwise only off an overloaded worker.
        move_limit = max_limit if all(node.node_id in self._resident for node in nodes) else limit
        move_limit = 1 + options.shifted_load if options.shifted_load else move_limit
        resources = {node.node_id: self._get_free_resources(node) for node in nodes}
        levelling = LevellingOptions(limit, options.evicted_slots, move_limit=move_limit, is_urgent=options.is_urgent)
        levelling = msgspec.structs.replace(levelling, spares_running_workers=spares_running_workers)
        if len(tried) > 1:  # the first candidate moves little state, and the others bring full relief
            levelling = msgspec.structs.replace(levelling, max_load=1 + LOAD_TOLERANCE)
        result = level_job(self._current, self._demand, resources, levelling)
        if result and self._holds_large_key_groups(result.weighted.placement):
            each = evaluate_placement(self._ledger, result.weighted, self._get_target_demand(result.weighted.placement))
            peak_load = max(each.peak_load - options.shifted_load, min(each.peak_load, 1.0))
            yield each._replace(peak_load=peak_load, crowded_load=min(each.crowded_load, peak_load))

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
        is_slow = node.is_slow or node.is_straggler
        return is_slow, not node.is_in_use, -(resident.state_bytes // SMALL_STATE_BYTES), -resident.final_slots

    def _sum_capacity(self, nodes: list[LedgerNode]) -> float:
        return sum(max(0.0, node.available_slots) * self._get_speed(node) for node in nodes)

    def _get_speed(self, node: LedgerNode) -> float:
        is_measured = node.node_id in self._resident or node.node_id in self._ledger.speeds or node.is_in_use
        return node.speed if is_measured else self._ledger.unmeasured_speed

    def _get_free_resources(self, node: LedgerNode) -> NodeResources:
        resident = self._resident.get(node.node_id) or Footprint()
        worker_bytes = get_worker_memory_bytes(self._demand)
        free_memory_bytes = (node.count_free_workers(worker_bytes) - resident.worker_count) * worker_bytes
        free_bytes = node.free_bytes - resident.state_bytes
        if node.is_refusing:
            free_memory_bytes, free_bytes = min(free_memory_bytes, 0), min(free_bytes, 0)
        free = NodeResources(node.capacity.slot_count, node.available_slots, free_memory_bytes, free_bytes)
        return msgspec.structs.replace(free, speed=self._get_speed(node), is_accepting=not node.is_straggler)
