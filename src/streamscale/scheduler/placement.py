"""Places one job's subtasks: keeps what can stay, packs the rest best-fit, and empties whole nodes."""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec

from streamscale.graph.assignment import Placement, Slot
from streamscale.scheduler.demand import JobDemand, WeightedPlacement, get_transit_bytes
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.node_draft import EPSILON, NodeDraft, Subtask

MAX_EVACUATION_FAILURES = 3


class PlacementOptions(msgspec.Struct, frozen=True):
    # Node ID -> the total reserved slots above which the job's subtasks leave it. It accepts no new subtask.
    node_limits: Mapping[str, float] = {}
    fill_limit: float = 1.0  # the fraction of a shared worker or node up to which subtasks are added
    worker_margin: float = 0.0  # lowers fill_limit for workers
    keep_limit: float = 1.0  # the fraction of a worker or node up to which running subtasks stay
    use_empty_nodes: bool = True
    use_starting_nodes: bool = False
    evacuates_nodes: bool = True
    # These four apply to place_weighted_job.
    packs_by_shares: bool = False  # unequal shares may save nodes
    degraded_limit: float = math.inf  # but not so many that the mean load exceeds this after the loss of a node
    min_node_count: int = 0
    move_limit: float = 0.0  # levelling moves no subtask off a worker with at most this load
    # Adds a node to the ledger when no other has capacity, or returns None if the cluster cannot grow.
    add_node: Callable[[], LedgerNode | None] | None = None


def place_job(
    ledger: Ledger, job: str, demand: JobDemand, current: Placement | None, options: PlacementOptions
) -> Placement | None:
    """Return a placement of demand that differs little from current, or None if it does not fit.

    The ledger's footprints are not changed. Disk use includes the copies in transit from current.
    """
    draft = _PlacementDraft(ledger, job, demand, current or {}, options)
    draft.keep_subtasks()
    draft.remove_surplus()
    if not draft.add_missing():
        return None
    if current and options.evacuates_nodes:
        draft.evacuate_nodes()
    return draft.build_placement()


class _PlacementDraft:
    def __init__(
        self, ledger: Ledger, job: str, demand: JobDemand, current: Placement, options: PlacementOptions
    ) -> None:
        self._ledger, self._job, self._demand, self._current, self._options = ledger, job, demand, current, options
        self._subtask_slots = {name: group.subtask_slots for name, group in demand.items()}
        resident = WeightedPlacement(current)
        self._resident_bytes = get_transit_bytes(
            resident, resident, {name: demand[name].state_bytes for name in current}
        )
        self._drafts: dict[str, NodeDraft] = {}
        # Negative for a group that has more subtasks than its demand.
        self._missing = {name: group.parallelism for name, group in demand.items()}

    def keep_subtasks(self) -> None:
        # Groups with the most state come first, so that an overloaded slot evicts what is cheapest to move.
        for name in sorted(self._current, key=lambda name: -self._demand[name].subtask_bytes):
            group, slots = self._demand[name], dict.fromkeys(self._current[name])
            added_bytes = max(0, group.subtask_bytes - group.state_bytes // len(slots))
            for slot in slots:
                node = self._ledger.nodes.get(slot.node_id)
                if node is None or node.is_cordoned or slot.index >= node.capacity.slot_count:
                    continue
                draft = self._get_draft(node)
                subtask_slots = draft.scale_slots(self._subtask_slots[name])
                limit = self._options.node_limits.get(
                    slot.node_id, node.capacity.slot_count * self._options.keep_limit + EPSILON
                )
                if (
                    max(0.0, draft.reserved_slots - draft.leaving_slots) + subtask_slots < limit
                    and draft.worker_slots[slot.index] + subtask_slots <= self._options.keep_limit + EPSILON
                    and not 0 < added_bytes > draft.free_bytes
                ):
                    draft.add_subtask((name, slot.index, added_bytes))
                    self._missing[name] -= 1

    def remove_surplus(self) -> None:
        """Remove subtasks above each group's parallelism: whole nodes first, then from the emptiest nodes."""
        if min(self._missing.values()) >= 0:
            return
        drafts = self._sort_emptiest_first(self._drafts.values())
        for draft in drafts:
            counts = Counter(name for name, _, _ in draft.subtasks)
            if not draft.is_shared and all(count <= -self._missing[name] for name, count in counts.items()):
                self._remove_subtasks(draft, list(draft.subtasks))
        for draft in drafts:
            for subtask in list(draft.subtasks):
                if self._missing[subtask[0]] < 0:
                    self._remove_subtasks(draft, [subtask])

    def add_missing(self) -> bool:
        """Place every missing subtask. A job that fits one slot gets one worker, if any node can hold it."""
        if not any(self._missing.values()):
            return True
        own_drafts = self._get_open_drafts(self._drafts.values())
        total_slots = sum(self._subtask_slots[name] * count for name, count in self._missing.items())
        is_whole_job = all(self._missing[name] == group.parallelism == 1 for name, group in self._demand.items())
        if is_whole_job and total_slots <= self._options.fill_limit:
            total_bytes = sum(group.state_bytes for group in self._demand.values())
            for draft in self._iterate_candidates([], total_slots, self._options.use_empty_nodes):
                if draft.find_slot_index(total_slots, total_bytes, self._options.fill_limit) is not None:
                    self._fill_node(draft)
                    return True
            if not self._options.use_empty_nodes:
                return False
        self._fill_nodes(own_drafts, self._options.use_empty_nodes)
        return not any(self._missing.values())

    def evacuate_nodes(self) -> None:
        """Empty the nodes that only this job uses, as long as their subtasks fit other nodes in use."""
        open_drafts = self._get_open_drafts(self._drafts.values())
        failure_count = 0
        drafts = self._sort_emptiest_first(draft for draft in self._drafts.values() if not draft.is_shared)
        # Of the nodes that are most likely to fit elsewhere, the one with the least state moves soonest.
        for draft in sorted(drafts, key=self._get_evacuation_order):
            removed = list(draft.subtasks)
            self._remove_subtasks(draft, removed)
            added = self._fill_nodes([other for other in open_drafts if other is not draft], use_empty_nodes=False)
            if any(self._missing.values()):
                for other, subtask in added:
                    other.remove_subtask(subtask)
                for subtask in removed:
                    draft.add_subtask(subtask)
                self._missing = dict.fromkeys(self._missing, 0)
                failure_count += 1
                if failure_count == MAX_EVACUATION_FAILURES:
                    return
            open_drafts = self._get_open_drafts(open_drafts)

    def build_placement(self) -> Placement:
        """Return the result. A subtask that stays also keeps its index, if that is below the new parallelism."""
        chosen: dict[str, Counter[Slot]] = {name: Counter() for name in self._demand}
        for node_id, draft in self._drafts.items():
            for name, index, _ in draft.subtasks:
                chosen[name][Slot(node_id, index)] += 1
        placement = {}
        for name, unassigned in chosen.items():
            parallelism = self._demand[name].parallelism
            kept = {}
            for index, slot in enumerate(self._current.get(name, ())[:parallelism]):
                if unassigned[slot]:
                    unassigned[slot] -= 1
                    kept[index] = slot
            others = unassigned.elements()
            placement[name] = tuple(kept.get(index) or next(others) for index in range(parallelism))
        return placement

    def _get_draft(self, node: LedgerNode) -> NodeDraft:
        if node.node_id not in self._drafts:
            resident_bytes = self._resident_bytes.get(node.node_id, 0)
            self._drafts[node.node_id] = NodeDraft(
                node, self._job, self._demand, resident_bytes, self._options.worker_margin
            )
        return self._drafts[node.node_id]

    def _accepts_subtasks(self, node: LedgerNode) -> bool:
        is_usable = node.is_ready or self._options.use_starting_nodes
        return is_usable and node.accepts_subtasks and node.node_id not in self._options.node_limits

    def _get_open_drafts(self, drafts: Iterable[NodeDraft]) -> list[NodeDraft]:
        """Return the job's own nodes that have capacity for its smallest subtask, fullest first."""
        smallest_slots = min(self._subtask_slots.values())
        return self._sort_emptiest_first(
            draft
            for draft in drafts
            if min(draft.worker_slots) + smallest_slots <= 1 + EPSILON and self._accepts_subtasks(draft.node)
        )[::-1]

    @staticmethod
    def _sort_emptiest_first(drafts: Iterable[NodeDraft]) -> list[NodeDraft]:
        """Nodes of this job alone come first; among those with equally many workers, the newest."""

        def get_key(draft: NodeDraft) -> tuple[bool, float, int]:
            size = draft.reserved_slots if draft.is_shared else len({index for _, index, _ in draft.subtasks})
            return draft.is_shared, size, -draft.node.sequence_number

        return sorted((draft for draft in drafts if draft.subtasks), key=get_key)

    def _get_evacuation_order(self, draft: NodeDraft) -> tuple[int, int]:
        state_bytes = sum(self._demand[name].subtask_bytes for name, _, _ in draft.subtasks)
        return len({index for _, index, _ in draft.subtasks}), state_bytes

    def _remove_subtasks(self, draft: NodeDraft, subtasks: list[Subtask]) -> None:
        for subtask in subtasks:
            draft.remove_subtask(subtask)
            self._missing[subtask[0]] += 1

    def _iterate_candidates(
        self, own_drafts: list[NodeDraft], min_free_slots: float, use_empty_nodes: bool
    ) -> Iterator[NodeDraft]:
        """Yield own_drafts, other jobs' nodes, empty nodes and new nodes, in that order."""
        yield from own_drafts
        # The index counts this job's present footprints, so it understates the capacity on their nodes.
        nodes = self._ledger.nodes
        vacated = (nodes[node_id] for node_id in self._ledger.get_footprints(self._job) if node_id in nodes)
        empty_nodes = []
        for node in itertools.chain(
            vacated if use_empty_nodes else (),
            self._ledger.iterate_best_fit(min_free_slots - EPSILON, self._options.use_starting_nodes),
        ):
            if not self._accepts_subtasks(node):
                continue
            if not node.footprints:
                if use_empty_nodes:
                    yield self._get_draft(node)
            elif not (draft := self._get_draft(node)).subtasks:
                if draft.is_shared:
                    yield draft
                else:
                    empty_nodes.append(draft)
        if use_empty_nodes:
            yield from empty_nodes
            while self._options.add_node and (new_node := self._options.add_node()):
                yield (draft := self._get_draft(new_node))
                if not draft.subtasks:
                    return

    def _fill_nodes(self, own_drafts: list[NodeDraft], use_empty_nodes: bool) -> list[tuple[NodeDraft, Subtask]]:
        smallest_slots = min(self._subtask_slots[name] for name, count in self._missing.items() if count)
        added = []
        for draft in self._iterate_candidates(own_drafts, smallest_slots, use_empty_nodes):
            added += [(draft, subtask) for subtask in self._fill_node(draft)]
            if not any(self._missing.values()):
                break
        return added

    def _fill_node(self, draft: NodeDraft) -> list[Subtask]:
        added = []
        candidates = [name for name, count in self._missing.items() if count]
        while candidates:
            name = max(candidates, key=self._get_priority)
            subtask_bytes = self._demand[name].subtask_bytes
            index = draft.find_slot_index(self._subtask_slots[name], subtask_bytes, self._options.fill_limit, name)
            if index is not None:
                added.append((name, index, subtask_bytes))
                draft.add_subtask(added[-1])
                self._missing[name] -= 1
            if index is None or not self._missing[name]:
                candidates.remove(name)
        return added

    def _get_priority(self, name: str) -> tuple[bool, float, float]:
        """Subtasks that need a thread each come first, interleaved, which spreads state evenly.

        The group with the most missing subtasks is next: each needs another slot, so placed last they would run alone.
        """
        subtask_slots, missing_count = self._subtask_slots[name], self._missing[name]
        if subtask_slots > 0.5:
            return True, missing_count / self._demand[name].parallelism, 0.0
        return False, missing_count, subtask_slots
