"""Places a job with unequal shares where that needs fewer nodes than equal shares, or where nodes differ in speed."""

import itertools
from collections.abc import Iterable, Iterator

from streamscale.graph.assignment import get_node_ids, has_repeated_slot
from streamscale.scheduler.demand import (
    WORKER_MEMORY_BYTES,
    Footprint,
    JobDemand,
    NodeHeadroom,
    WeightedPlacement,
    get_footprints,
    get_total_slots,
)
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.levelling import (
    LOAD_TOLERANCE,
    SMALL_STATE_BYTES,
    LevellingOptions,
    LevellingResult,
    level_job,
)
from streamscale.scheduler.placement import PlacementOptions, place_job

# Unequal shares move more state, so they must save this fraction of the nodes. Node counts are tried in such steps.
MIN_NODE_SAVING = 0.02
MAX_NODE_COUNT_TRIALS = 4
# The busiest worker is lowered towards the mean, but not below this load.
MIN_LEVELLING_LIMIT = 0.9


def place_weighted_job(
    ledger: Ledger, job: str, demand: JobDemand, current: WeightedPlacement, options: PlacementOptions
) -> WeightedPlacement | None:
    """Like place_job. On nodes of normal speed, the result never has more nodes than that of place_job."""
    placement = place_job(ledger, job, demand, current.placement, options)
    subtask_count = sum(group.parallelism for group in demand.values())
    may_pack = options.packs_by_shares and 1 < get_total_slots(demand) < (1 - MIN_NODE_SAVING) * subtask_count
    node_ids = get_node_ids(placement or {})
    is_uniform = ledger.unmeasured_speed == 1 and node_ids.isdisjoint(ledger.speeds)
    if is_uniform and not may_pack:
        return WeightedPlacement(placement) if placement else None
    candidates = _NodeCandidates(ledger, job, demand, current, options)
    best = LevellingResult(WeightedPlacement(placement), 0.0) if placement else None
    if best and not is_uniform:
        best = candidates.level_on_nodes(ledger.nodes[node_id] for node_id in sorted(node_ids))
    is_sufficient = best is not None and best.peak_load <= options.keep_limit + LOAD_TOLERANCE
    if not is_sufficient and options.fill_limit < 1:  # the caller tries again without the margin
        return None
    max_count = (1 - MIN_NODE_SAVING) * candidates.count_dedicated(ledger.nodes[node_id] for node_id in node_ids)
    for nodes in itertools.islice(candidates.iterate_node_sets(node_ids), MAX_NODE_COUNT_TRIALS):
        if is_sufficient and (not may_pack or candidates.count_dedicated(nodes) >= max_count):
            break
        result = candidates.level_on_nodes(nodes)
        if result and not has_repeated_slot(result.weighted.placement):
            if result.peak_load <= candidates.limit + LOAD_TOLERANCE:
                return result.weighted
            if best and not is_sufficient and result.peak_load < best.peak_load:
                best = result
    # If new nodes do not help either, slower nodes remain overloaded until they are replaced.
    return best.weighted if best and (is_sufficient or options.add_node) else None


def overcommit_job(
    ledger: Ledger, job: str, demand: JobDemand, current: WeightedPlacement, options: PlacementOptions
) -> LevellingResult | None:
    """Level a job over its own nodes and the emptiest ones, on fewer slots than it reserves. Disk and memory hold."""
    candidates = _NodeCandidates(ledger, job, demand, current, options)
    nodes = candidates.list_own_nodes()
    count = sum(group.parallelism for group in demand.values())
    for subtask_bytes in sorted({0, *(group.subtask_bytes for group in demand.values())}):
        emptiest = filter(candidates.is_usable, ledger.iterate_emptiest_first(options.use_starting_nodes))
        nodes += itertools.islice((node for node in emptiest if subtask_bytes <= max(0, node.free_bytes)), count)
    nodes += itertools.islice(iter(options.add_node, None), count) if options.add_node else ()
    return candidates.level_on_nodes(dict.fromkeys(nodes))


class _NodeCandidates:
    """The nodes on which one job may be levelled, and what each offers it."""

    def __init__(
        self, ledger: Ledger, job: str, demand: JobDemand, current: WeightedPlacement, options: PlacementOptions
    ) -> None:
        self._ledger, self._job, self._demand, self._current, self._options = ledger, job, demand, current, options
        self._resident = get_footprints(current, current, demand)
        self.limit = options.fill_limit - options.worker_margin

    def is_usable(self, node: LedgerNode) -> bool:
        return not node.is_cordoned and node.node_id not in self._options.node_limits

    def count_dedicated(self, nodes: Iterable[LedgerNode]) -> int:
        """Return how many of nodes would be empty without the job."""
        return sum(not self._is_shared(node) for node in nodes)

    def list_own_nodes(self) -> list[LedgerNode]:
        """Return the job's usable nodes, those that are best given up last."""
        nodes = (self._ledger.nodes[node_id] for node_id in self._resident if node_id in self._ledger.nodes)
        return sorted(filter(self.is_usable, nodes), key=self._get_release_order)

    def iterate_node_sets(self, preferred_ids: Iterable[str]) -> Iterator[list[LedgerNode]]:
        """Yield growing sets of nodes that have the capacity for the job, even after the loss of one of them."""
        ledger, options, total_slots = self._ledger, self._options, get_total_slots(self._demand)
        own_nodes = self.list_own_nodes()
        is_growing = any(
            group.parallelism > len(self._current.placement.get(name, ())) for name, group in self._demand.items()
        )
        keeps_nodes = is_growing or not options.evacuates_nodes
        min_count = max(options.min_node_count, sum(not node.is_slow for node in own_nodes) if keeps_nodes else 0)
        emptiest = ledger.iterate_emptiest_first(options.use_starting_nodes)
        nodes: dict[LedgerNode, None] = {}
        capacity, largest = 0.0, 0.0
        for node in itertools.chain(
            own_nodes,
            sorted((ledger.nodes[node_id] for node_id in preferred_ids), key=self._get_order),
            itertools.takewhile(lambda node: node.free_slots >= 1, emptiest),
            iter(options.add_node, None) if options.add_node else (),
        ):
            if node in nodes or not self.is_usable(node) or not (options.use_empty_nodes or node.is_in_use):
                continue
            nodes[node] = None
            node_capacity = max(0.0, self._get_free_slots(node)) * self._get_speed(node)
            capacity, largest = capacity + node_capacity, max(largest, node_capacity)
            fits = total_slots <= capacity * self.limit and total_slots / options.degraded_limit <= capacity - largest
            if fits and len(nodes) >= min_count:
                yield list(nodes)
                min_count = int(len(nodes) * (1 + MIN_NODE_SAVING))

    def level_on_nodes(self, nodes: Iterable[LedgerNode]) -> LevellingResult | None:
        headrooms = {node.node_id: self._get_headroom(node) for node in nodes}
        capacity = sum(max(0.0, node.free_slots) * node.speed for node in headrooms.values())
        mean_load = get_total_slots(self._demand) / max(capacity, 1.0)
        limit = min(self.limit, max(MIN_LEVELLING_LIMIT, self._options.keep_limit * mean_load))
        move_limit = self.limit if headrooms.keys() <= self._resident.keys() else limit  # an added node gets its part
        move_limit = max(move_limit, self._options.move_limit)
        return level_job(self._current, self._demand, headrooms, LevellingOptions(limit, move_limit=move_limit))

    def _get_release_order(self, node: LedgerNode) -> tuple[bool, bool, int, float]:
        resident = self._resident[node.node_id]
        return (
            node.is_slow,
            not self._is_shared(node),
            -(resident.state_bytes // SMALL_STATE_BYTES),
            -resident.final_slots,
        )

    def _get_order(self, node: LedgerNode) -> tuple[bool, bool, int]:
        return not node.is_ready, not self._is_shared(node), node.sequence_number

    def _get_speed(self, node: LedgerNode) -> float:
        is_measured = node.node_id in self._resident or node.node_id in self._ledger.speeds or self._is_shared(node)
        return node.speed if is_measured else self._ledger.unmeasured_speed

    def _get_footprint(self, node: LedgerNode) -> Footprint:
        return node.footprints.get(self._job) or Footprint()

    def _is_shared(self, node: LedgerNode) -> bool:
        return node.total.final_worker_count > self._get_footprint(node).final_worker_count

    def _get_free_slots(self, node: LedgerNode) -> float:
        return node.free_slots + self._get_footprint(node).reserved_slots

    def _get_headroom(self, node: LedgerNode) -> NodeHeadroom:
        # The ledger's footprint can include a move of this cycle.
        footprint, resident = self._get_footprint(node), self._resident.get(node.node_id) or Footprint()
        return NodeHeadroom(
            node.capacity.slot_count,
            self._get_free_slots(node),
            (node.free_worker_count + footprint.worker_count - resident.worker_count) * WORKER_MEMORY_BYTES,
            node.free_bytes + footprint.state_bytes - resident.state_bytes,
            self._get_speed(node),
        )
