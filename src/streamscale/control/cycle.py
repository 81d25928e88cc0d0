"""The working state of one planning cycle."""

import traceback
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

import msgspec

from streamscale.control.actions import Cause, PlacementAction
from streamscale.control.job import ManagedJob
from streamscale.control.views import ClusterSettings
from streamscale.graph.assignment import Placement, get_node_ids
from streamscale.scheduler.demand import JobDemand, get_footprints, get_total_slots
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.overcommit import compute_peak_worker_load, overcommit_job
from streamscale.scheduler.placement import PlacementOptions, place_job

# Consolidation leaves this much of a shared thread free, so that noise does not split its subtasks again.
MERGE_MARGIN = 0.1
# On a full cluster, overloaded workers migrate only if that lowers the load of the busiest one by this fraction.
MIN_LOAD_GAIN = 0.05


class Move(msgspec.Struct, frozen=True):
    """A change of a job's size or location that does not have a placement yet."""

    cause: Cause
    reason: str
    demand: JobDemand
    node_limits: Mapping[str, float] = {}  # see PlacementOptions
    rebalance_groups: tuple[str, ...] = ()

    @property
    def evacuates_nodes(self) -> bool:
        """An overloaded job keeps its workers: packing the others more tightly would move more state, for no relief."""
        return self.cause != "overload"


@contextmanager
def isolate_errors(job: str, errors: dict[str, str]) -> Iterator[None]:
    """Record an exception in errors, so that it does not affect other jobs."""
    try:
        yield
    except Exception:
        errors[job] = traceback.format_exc()


class Cycle:
    """Collects at most one move per job. A move is accepted, or pending if it must wait for nodes.

    Both kinds are entered in the ledger at once, so later ones see them. A pending move reserves its capacity
    for this cycle only: it determines which nodes are requested and which empty nodes are kept.
    """

    def __init__(
        self,
        settings: ClusterSettings,
        ledger: Ledger,
        jobs: Mapping[str, ManagedJob],
        errors: dict[str, str],
        now_s: float,
        max_start_count: float,
    ) -> None:
        self.settings, self.ledger, self.jobs, self.errors, self.now_s = settings, ledger, jobs, errors, now_s
        self.accepted: dict[str, tuple[Move, Placement]] = {}
        self.pending_jobs: set[str] = set()
        self.underprovisioned_jobs: set[str] = set()  # they lack what they need to stay fresh, even with new nodes
        self.remaining_start_count = max_start_count
        self.deferred_starts: list[ManagedJob] = []  # beyond max_start_count
        self._new_node_ids: list[str] = []
        self._requested_node_ids: set[str] = set()

    def is_movable(self, job: ManagedJob) -> bool:
        return job.can_rescale(self.now_s) and job.view.name not in self.pending_jobs

    def build_eviction(self, job: ManagedJob, cause: Cause, reason: str, node_id: str, limit_slots: float) -> Move:
        """Return a move of job off node_id, merged with the move that was accepted for it in this cycle."""
        accepted = self.accepted.get(job.view.name)
        move = accepted[0] if accepted else Move(cause, reason, job.demand)
        return msgspec.structs.replace(move, node_limits={**move.node_limits, node_id: limit_slots})

    def find_placement(
        self, job: ManagedJob, move: Move, fill_limit: float = 1.0, use_empty_nodes: bool = True
    ) -> Placement | None:
        """Return a placement of move on ready nodes, or None."""
        margin = MERGE_MARGIN if move.cause == "consolidation" and not job.fits_one_slot else 0.0
        options = PlacementOptions(
            move.node_limits, fill_limit, margin, job.keep_limit, use_empty_nodes, evacuates_nodes=move.evacuates_nodes
        )
        return place_job(self.ledger, job.view.name, move.demand, job.view.placement, options)

    def accept_move(self, job: ManagedJob, move: Move, placement: Placement) -> None:
        self.accepted[job.view.name] = (move, placement)
        self._set_footprints(job, move, placement)

    def restore_move(self, job: ManagedJob, previous: tuple[Move, Placement] | None) -> None:
        """Undo accept_move. previous is the job's entry of accepted before that call."""
        if previous:
            self.accept_move(job, *previous)
        else:
            del self.accepted[job.view.name]
            self.ledger.set_footprints(job.view.name, job.get_footprints())

    def try_move(self, job: ManagedJob, move: Move, fill_limit: float = 1.0, use_empty_nodes: bool = True) -> bool:
        placement = self.find_placement(job, move, fill_limit, use_empty_nodes)
        if placement:
            self.accept_move(job, move, placement)
        return placement is not None

    def find_future_placement(self, job: ManagedJob, move: Move, may_overcommit: bool = False) -> Placement | None:
        """Return a placement of move on ready, starting and new nodes, or None if max_nodes is too low."""
        # A job that does not run is not made to wait for a node that cannot be requested yet.
        may_wait = not (move.cause == "start" and self.settings.is_growth_blocked)
        options = PlacementOptions(
            move.node_limits,
            keep_limit=job.keep_limit,
            use_starting_nodes=may_wait,
            evacuates_nodes=move.evacuates_nodes,
            add_node=self._add_node if may_wait else None,
        )
        place = overcommit_job if may_overcommit else place_job
        return place(self.ledger, job.view.name, move.demand, job.view.placement, options)

    def reserve_move(self, job: ManagedJob, move: Move) -> bool:
        placement = self.find_future_placement(job, move)
        if placement:
            self._add_pending_move(job, move, placement)
        return placement is not None

    def request_nodes(self, job: ManagedJob, move: Move) -> None:
        """Request, or keep, the nodes that move needs, although the job makes a smaller move in the meantime."""
        self._requested_node_ids |= get_node_ids(self.find_future_placement(job, move) or {})

    def overcommit_move(self, job: ManagedJob, move: Move) -> bool:
        """Accept or book move on fewer slots than it reserves."""
        placement = self.find_future_placement(job, move, may_overcommit=True)
        if placement is None:
            return False
        if move.cause == "overload" and job.view.placement:
            current_load = compute_peak_worker_load(job.view.placement, move.demand)
            if compute_peak_worker_load(placement, move.demand) >= current_load * (1 - MIN_LOAD_GAIN):
                return False
        if all(self.ledger.nodes[slot.node_id].is_ready for slots in placement.values() for slot in slots):
            self.accept_move(job, move, placement)
        else:
            self._add_pending_move(job, move, placement)
        return True

    def estimate_deferred_node_count(self) -> int:
        """Return the new nodes that deferred_starts need, by their slots alone. Needs the pending moves."""
        if not self.deferred_starts or all(self.jobs[name].view.placement for name in self.pending_jobs):
            return 0  # the ready nodes may still have room for them
        needed_slots = sum(get_total_slots(job.demand) for job in self.deferred_starts)
        needed_slots -= sum(node.capacity.slot_count for node in self.ledger.nodes.values() if not node.footprints)
        node_count = int(needed_slots / self.settings.node_capacity.slot_count)
        return max(0, min(node_count, self.settings.max_nodes - len(self.ledger.nodes)))

    def release_pending_moves(self) -> tuple[set[str], int]:
        """Return the IDs of the existing nodes that only pending moves use, and the number of new nodes they use."""
        used_node_ids = {node_id for name in self.pending_jobs for node_id in self.ledger.get_footprints(name)}
        used_node_ids |= self._requested_node_ids
        for name in self.pending_jobs:
            self.ledger.set_footprints(name, self.jobs[name].get_footprints())
        for node_id in self._new_node_ids:
            self.ledger.remove_node(node_id)
        existing_ids = used_node_ids & self.ledger.nodes.keys()
        empty_ids = {node_id for node_id in existing_ids if not self.ledger.nodes[node_id].footprints}
        return empty_ids, len(used_node_ids.intersection(self._new_node_ids))

    def discard_moves(self) -> None:
        """Remove this cycle's accepted moves and bookings from the ledger."""
        for name in list(self.accepted):
            self.restore_move(self.jobs[name], None)
        self.release_pending_moves()

    def build_actions(self) -> Iterator[PlacementAction]:
        for name, (move, placement) in self.accepted.items():
            view = self.jobs[name].view
            if placement != view.placement or move.rebalance_groups or move.cause == "manual":
                utilization = self.jobs[name].target_utilization
                loads = {group: demand.subtask_slots * utilization for group, demand in move.demand.items()}
                yield PlacementAction(
                    name, move.cause, move.reason, view.generation, placement, move.demand, loads, move.rebalance_groups
                )

    def _add_pending_move(self, job: ManagedJob, move: Move, placement: Placement) -> None:
        self.accepted.pop(job.view.name, None)  # move includes it
        self.pending_jobs.add(job.view.name)
        self._set_footprints(job, move, placement)

    def _set_footprints(self, job: ManagedJob, move: Move, placement: Placement) -> None:
        footprints = get_footprints(job.view.placement or placement, placement, move.demand)
        self.ledger.set_footprints(job.view.name, footprints)

    def _add_node(self) -> LedgerNode | None:
        if len(self.ledger.nodes) >= self.settings.max_nodes:
            return None
        self._new_node_ids.append(f"<new node {len(self._new_node_ids)}>")
        node = self.ledger.add_node(self._new_node_ids[-1], self.settings.node_capacity, is_ready=False)
        node.is_hypothetical = True
        return node
