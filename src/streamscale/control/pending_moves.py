"""Carries the moves that wait for nodes from one cycle to the next, so that they are not searched in each."""

import math
from typing import NamedTuple

from streamscale.control.cycle import Cycle, PlacedMove
from streamscale.control.job import ManagedJob
from streamscale.graph.assignment import Slot
from streamscale.scheduler.demand import WeightedPlacement

# A pending move only reserves capacity. It is searched again after this time, and before it is applied.
MAX_AGE_S = 5.0
_MAX_BUSY_AGE_S = 60.0  # while other searches are postponed
_SIZE_TOLERANCE = 0.02  # of the subtasks that the policy asks for


class _Entry(NamedTuple):
    placed: PlacedMove
    searched_at_s: float
    current: WeightedPlacement
    subtask_count: int
    ready_node_ids: set[str]  # of placed
    could_move: bool  # False if the job could not have made an interim move, as during a recovery


class PendingMoves:
    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}  # by job, longest wait first
        self._known_node_ids: set[str] = set()
        self._max_age_s = MAX_AGE_S
        self._ready_count = 0  # of the nodes of the last cycle
        self._last_arrival_at_s = -math.inf

    def resume_moves(self, cycle: Cycle) -> None:
        """Add the pending moves of the last cycle to cycle, unless their jobs or nodes have changed."""
        nodes = cycle.ledger.nodes
        # The nodes that were requested for the hypothetical ones of the last cycle.
        new_ids = [key for key in nodes if key not in self._known_node_ids]
        if any(nodes[key].is_ready for key in new_ids):
            self.discard_moves()
        ready_count, previous_count = sum([node.is_ready for node in nodes.values()]), self._ready_count
        self._ready_count = ready_count
        if ready_count > previous_count:
            self._last_arrival_at_s = cycle.now_s
            # The late jobs share the new slots by their need, whoever waited for them.
            self._entries = {
                name: entry for name, entry in self._entries.items() if not entry.placed.move.job.autoscaler.is_late()
            }
        cycle.last_arrival_at_s = self._last_arrival_at_s
        renamed_ids: dict[str, str] = {}
        entries, self._entries = self._entries, {}
        for name, entry in entries.items():
            if not self._is_current(cycle, name, entry):
                continue
            target = entry.placed.steps[-1]
            absent_ids = [key for key in target.layout.node_ids if key not in self._known_node_ids]
            for node_id in absent_ids:
                if node_id not in renamed_ids and (new_ids or not cycle.is_full):
                    renamed_ids[node_id] = new_ids.pop() if new_ids else cycle.add_hypothetical_node().node_id
            if absent_ids and renamed_ids.keys() >= set(absent_ids):
                entry = entry._replace(placed=entry.placed._replace(steps=[_rename_nodes(target, renamed_ids)]))
            elif absent_ids:
                continue
            cycle.add_move(entry.placed, must_wait=True)
            self._entries[name] = entry

    def record_moves(self, cycle: Cycle) -> None:
        """Call it once all moves of cycle have been planned."""
        nodes, entries = cycle.ledger.nodes, {}
        self._max_age_s = _MAX_BUSY_AGE_S if cycle.has_postponed_search else MAX_AGE_S
        for name, placed in cycle.pending.items():
            if (entry := self._entries.get(name)) and entry.placed is placed:
                entries[name] = entry
            elif placed.move.is_resumable and name not in cycle.accepted:
                job, ready_ids = (
                    placed.move.job,
                    {key for key in placed.steps[-1].layout.node_ids if nodes[key].is_ready},
                )
                count = _count_requested_subtasks(job)
                entries[name] = _Entry(placed, cycle.now_s, job.current, count, ready_ids, _can_move(cycle, job))
        self._entries, self._known_node_ids = entries, {key for key, node in nodes.items() if not node.is_hypothetical}

    def discard_moves(self) -> None:
        self._entries = {}

    def _is_current(self, cycle: Cycle, name: str, entry: _Entry) -> bool:
        job, node_ids = entry.placed.move.job, entry.placed.steps[-1].layout.node_ids
        if cycle.jobs.get(name) is not job or not 0 <= cycle.now_s - entry.searched_at_s < self._max_age_s:
            return False
        if job.view.pending_placement or job.view.manual_parallelism or job.current != entry.current:
            return False
        if not math.isclose(_count_requested_subtasks(job), entry.subtask_count, rel_tol=_SIZE_TOLERANCE):
            return False
        if not entry.could_move and _can_move(cycle, job):
            return False
        if len(entry.ready_node_ids) == len(node_ids) and cycle.is_movable(job, is_drain=True):
            return False
        nodes = cycle.ledger.nodes
        return all(
            key in nodes and not nodes[key].is_cordoned and nodes[key].is_ready == (key in entry.ready_node_ids)
            for key in self._known_node_ids.intersection(node_ids)
        )


def _can_move(cycle: Cycle, job: ManagedJob) -> bool:
    return job.can_rescale(cycle.now_s) and not job.lacks_metrics


def _count_requested_subtasks(job: ManagedJob) -> int:
    return sum((job.decision.get_parallelism() if job.decision else job.parallelism).values())


def _rename_nodes(weighted: WeightedPlacement, node_ids: dict[str, str]) -> WeightedPlacement:
    placement = {
        name: tuple([Slot(node_ids[slot.node_id], slot.index) if slot.node_id in node_ids else slot for slot in slots])
        for name, slots in weighted.placement.items()
    }
    return WeightedPlacement(placement, weighted.shares)
