"""The working state of one planning cycle."""

import math
import traceback
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

import msgspec
from msgspec.structs import replace

from streamscale.control.actions import Cause, PlacementAction
from streamscale.control.job import ManagedJob
from streamscale.control.views import ClusterSettings
from streamscale.graph.assignment import get_node_ids
from streamscale.scheduler.demand import (
    JobDemand,
    WeightedPlacement,
    compute_peak_worker_load,
    get_footprints,
    get_total_slots,
)
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.placement import PlacementOptions
from streamscale.scheduler.weighted_placement import overcommit_job, place_weighted_job

# Consolidation leaves this much of a shared thread free, so that noise does not split its subtasks again.
MERGE_MARGIN = 0.1
# Packing by shares moves state between running workers at every rescale, and leaves them no idle time to load it.
# With more state than this, the lag costs more than the nodes that it saves. See journal/wide-runs.md.
MAX_PACKED_STATE_BYTES = 2**30
# A scale-up that waits for nodes is planned that far ahead, so a transfer that is short beside the wait costs little.
PACKED_BYTES_PER_STARTUP_S = 100e6


class Move(msgspec.Struct, frozen=True):
    """A change of a job's size or location that does not have a placement yet."""

    cause: Cause
    reason: str
    demand: JobDemand
    node_limits: Mapping[str, float] = {}  # see PlacementOptions
    rebalance_groups: tuple[str, ...] = ()
    min_node_count: int = 0  # unless equal shares fit on fewer
    max_peak_load: float = math.inf  # a placement whose busiest worker has more is rejected
    move_limit: float = 0.0  # see PlacementOptions

    @property
    def evacuates_nodes(self) -> bool:
        """An overloaded job keeps its workers: packing the others more tightly would move more state, for no gain."""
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
        self.accepted: dict[str, tuple[Move, WeightedPlacement]] = {}
        self.pending_jobs: set[str] = set()
        self.interim_jobs: set[str] = set()  # their accepted moves last only until the requested nodes are ready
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
        return replace(move, node_limits={**move.node_limits, node_id: limit_slots})

    def find_placement(
        self, job: ManagedJob, move: Move, fill_limit: float = 1.0, use_empty_nodes: bool = True
    ) -> WeightedPlacement | None:
        """Return a placement of move on ready nodes, or None."""
        margin = MERGE_MARGIN if move.cause == "consolidation" and not job.fits_one_slot else 0.0
        options = replace(
            self._build_options(job, move), fill_limit=fill_limit, worker_margin=margin, use_empty_nodes=use_empty_nodes
        )
        return self._place_move(job, move, options)

    def accept_move(self, job: ManagedJob, move: Move, placement: WeightedPlacement) -> None:
        self.accepted[job.view.name] = (move, placement)
        self._set_footprints(job, move, placement)

    def restore_move(self, job: ManagedJob, previous: tuple[Move, WeightedPlacement] | None) -> None:
        """Undo accept_move. previous is the job's entry of accepted before that call."""
        if previous:
            self.accept_move(job, *previous)
        else:
            del self.accepted[job.view.name]
            self.ledger.set_footprints(job.view.name, job.get_footprints(self.ledger.speeds))

    def try_move(self, job: ManagedJob, move: Move, fill_limit: float = 1.0, use_empty_nodes: bool = True) -> bool:
        placement = self.find_placement(job, move, fill_limit, use_empty_nodes)
        if placement:
            self.accept_move(job, move, placement)
        return placement is not None

    def find_future_placement(self, job: ManagedJob, move: Move) -> WeightedPlacement | None:
        """Return a placement of move on ready, starting and new nodes, or None if max_nodes is too low."""
        return self._place_move(job, move, self._build_options(job, move, may_wait=True))

    def reserve_move(self, job: ManagedJob, move: Move) -> bool:
        placement = self.find_future_placement(job, move)
        if placement:
            self._add_move(job, move, placement)
        return placement is not None

    def request_nodes(self, job: ManagedJob, move: Move) -> None:
        """Request, or keep, the nodes that move needs, although the job makes a smaller move in the meantime."""
        if future := self.find_future_placement(job, move):
            self._requested_node_ids |= get_node_ids(future.placement)

    def overcommit_move(self, job: ManagedJob, move: Move) -> bool:
        """Accept or reserve move on fewer slots than it needs."""
        options = self._build_options(job, move, may_wait=True)
        if result := overcommit_job(self.ledger, job.view.name, move.demand, job.current, options):
            self._add_move(job, move, result.weighted)
        return result is not None

    def level_on_ready_nodes(self, job: ManagedJob, move: Move, max_load: float) -> bool:
        """Accept move on fewer slots than it needs, if no worker then has more than max_load.

        It replaces the job's pending move, whose nodes are still requested if a worker remains overloaded.
        """
        name = job.view.name
        result = overcommit_job(self.ledger, name, move.demand, job.current, self._build_options(job, move))
        if result is None or result.peak_load > max_load:
            return False
        if name in self.pending_jobs and result.peak_load > job.overload_limit:
            self._requested_node_ids.update(self.ledger.get_footprints(name))
            self.interim_jobs.add(name)
        self.pending_jobs.discard(name)
        self.accept_move(job, move, result.weighted)
        return True

    def estimate_deferred_node_count(self) -> int:
        """Return the new nodes that deferred_starts need, by their slots alone. Needs the pending moves."""
        if not self.deferred_starts or all(self.jobs[name].view.placement for name in self.pending_jobs):
            return 0  # the ready nodes may still have capacity for them
        needed_slots = sum(get_total_slots(job.demand) for job in self.deferred_starts)
        needed_slots -= sum(node.capacity.slot_count for node in self.ledger.nodes.values() if not node.footprints)
        node_count = int(needed_slots / self.settings.node_capacity.slot_count)
        return max(0, min(node_count, self.settings.max_nodes - len(self.ledger.nodes)))

    def release_pending_moves(self) -> tuple[set[str], int]:
        """Return the IDs of the existing nodes that only pending moves use, and the number of new nodes they use."""
        used_node_ids = {node_id for name in self.pending_jobs for node_id in self.ledger.get_footprints(name)}
        used_node_ids |= self._requested_node_ids
        for name in self.pending_jobs:
            self.ledger.set_footprints(name, self.jobs[name].get_footprints(self.ledger.speeds))
        for node_id in self._new_node_ids:
            self.ledger.remove_node(node_id)
        existing_ids = used_node_ids & self.ledger.nodes.keys()
        empty_ids = {node_id for node_id in existing_ids if not self.ledger.nodes[node_id].footprints}
        return empty_ids, len(used_node_ids.intersection(self._new_node_ids))

    def discard_moves(self) -> None:
        """Remove this cycle's accepted and pending moves from the ledger."""
        for name in list(self.accepted):
            self.restore_move(self.jobs[name], None)
        self.release_pending_moves()

    def build_actions(self) -> Iterator[PlacementAction]:
        for name, (move, weighted) in self.accepted.items():
            job = self.jobs[name]
            if weighted != job.current or move.rebalance_groups or move.cause == "manual":
                loads = {group: each.subtask_slots * job.target_utilization for group, each in move.demand.items()}
                node_ids = get_node_ids(weighted.placement) | get_node_ids(job.current.placement)
                speeds = {key: self.ledger.speeds[key] for key in sorted(self.ledger.speeds.keys() & node_ids)}
                yield PlacementAction(
                    name,
                    move.cause,
                    move.reason,
                    job.view.generation,
                    weighted.placement,
                    move.demand,
                    loads,
                    move.rebalance_groups,
                    weighted.shares,
                    speeds,
                )

    def _build_options(self, job: ManagedJob, move: Move, may_wait: bool = False) -> PlacementOptions:
        # A job that does not run is not made to wait for a node that cannot be requested yet.
        may_wait &= not (move.cause == "start" and self.settings.is_growth_blocked)
        # Unequal shares rely on measured loads, and a user who sets the parallelism expects equal ones.
        packs_by_shares = job.is_measured and move.cause not in ("start", "manual")
        max_bytes = MAX_PACKED_STATE_BYTES + PACKED_BYTES_PER_STARTUP_S * self.settings.node_startup_s
        packs_by_shares &= sum(group.state_bytes for group in move.demand.values()) <= max_bytes
        return PlacementOptions(
            move.node_limits,
            keep_limit=job.keep_limit,
            use_starting_nodes=may_wait,
            evacuates_nodes=move.evacuates_nodes,
            packs_by_shares=packs_by_shares,
            degraded_limit=job.overload_limit if packs_by_shares and not job.fits_one_slot else math.inf,
            min_node_count=move.min_node_count,
            move_limit=job.keep_limit if move.cause == "policy" else move.move_limit,
            add_node=self._add_node if may_wait else None,
        )

    def _place_move(self, job: ManagedJob, move: Move, options: PlacementOptions) -> WeightedPlacement | None:
        weighted = place_weighted_job(self.ledger, job.view.name, move.demand, job.current, options)
        if weighted is None or move.max_peak_load == math.inf:
            return weighted
        peak_load = compute_peak_worker_load(weighted, move.demand, self.ledger.speeds)
        return weighted if peak_load <= move.max_peak_load else None

    def _add_move(self, job: ManagedJob, move: Move, weighted: WeightedPlacement) -> None:
        """Accept move if the job and the nodes are ready, and else make it pending."""
        is_ready = all(self.ledger.nodes[node_id].is_ready for node_id in get_node_ids(weighted.placement))
        if is_ready and (move.cause == "start" or job.can_rescale(self.now_s)):
            self.accept_move(job, move, weighted)
        else:
            self.accepted.pop(job.view.name, None)  # move includes it
            self.pending_jobs.add(job.view.name)
            self._set_footprints(job, move, weighted)

    def _set_footprints(self, job: ManagedJob, move: Move, weighted: WeightedPlacement) -> None:
        current = job.current if job.view.placement else weighted
        self.ledger.set_footprints(job.view.name, get_footprints(current, weighted, move.demand, self.ledger.speeds))

    def _add_node(self) -> LedgerNode | None:
        if len(self.ledger.nodes) >= self.settings.max_nodes:
            return None
        self._new_node_ids.append(f"<new node {len(self._new_node_ids)}>")
        node = self.ledger.add_node(self._new_node_ids[-1], self.settings.node_capacity, is_ready=False)
        node.is_hypothetical = True
        return node
