"""The working state of one planning cycle."""

import math
import traceback
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cached_property
from typing import NamedTuple

import msgspec

from streamscale.control.actions import Cause, PlacementAction
from streamscale.control.job import ManagedJob
from streamscale.control.views import ClusterSettings
from streamscale.graph.assignment import Slot, get_node_ids
from streamscale.scheduler.demand import JobDemand, WeightedPlacement, get_footprints, get_total_slots
from streamscale.scheduler.ledger import Ledger, LedgerNode
from streamscale.scheduler.objective import RESCALE_OVERHEAD_S
from streamscale.scheduler.steps import MAX_STEP_S

# A cycle starts no search for another job once its searches have cost this much. The others follow in the next cycles.
MAX_SEARCH_COST_S = 0.25
_MIN_PHASE_COST_S = 0.05  # that each kind of move gets even so
_MAX_SMALL_JOB_SUBTASK_COUNT = 100
_SUM_COST_S_PER_NODE = 1.5e-6  # the approximate CPU time of sum_available_slots


class Move(msgspec.Struct, frozen=True):
    """A change of a job's size or location that does not have a placement yet."""

    job: ManagedJob
    cause: Cause
    reason: str
    demand: JobDemand
    excluded_node_ids: Collection[str] = ()
    evicted_slots: Collection[Slot] = ()
    max_load: float = math.inf  # no worker or node of the job may be reserved to more
    rebalance_groups: tuple[str, ...] = ()
    max_duration_s: float = math.inf  # of its first rescale
    is_resumable: bool = True  # False if its observer must see the cause in every cycle


class PlacedMove(NamedTuple):
    move: Move
    steps: list[WeightedPlacement]  # one rescale each


@contextmanager
def isolate_errors(job: str, errors: dict[str, str]) -> Iterator[None]:
    """Record an exception in errors, so that it does not affect other jobs."""
    try:
        yield
    except Exception:
        errors[job] = traceback.format_exc()


def is_waiting_better(awaited_slots: Sequence[tuple[float, int]], added_slots: float, duration_s: float) -> bool:
    """Return whether a move of duration_s that adds added_slots delays more of awaited_slots than it gains."""
    later_slots = 0
    for wait_s, slot_count in awaited_slots:
        later_slots += slot_count
        if later_slots * (duration_s - wait_s) > max(added_slots, 1.0) * wait_s:
            return True
    return False


class Cycle:
    """Collects each job's accepted move, and its pending move, which must wait for nodes.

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
        yield_during_search: Callable[[str], None] = lambda _: None,
    ) -> None:
        """yield_during_search takes the name of the job being placed. Other jobs' decisions can change in it."""
        self.yield_during_search = yield_during_search
        self.settings, self.ledger, self.jobs, self.errors, self.now_s = settings, ledger, jobs, errors, now_s
        self.accepted: dict[str, PlacedMove] = {}
        self.pending: dict[str, PlacedMove] = {}
        self.underprovisioned_jobs: set[str] = set()  # they lack what they need to stay fresh, even with new nodes
        self.remaining_start_count = max_start_count
        self.deferred_starts: list[ManagedJob] = []  # beyond max_start_count
        self.last_arrival_at_s = -math.inf  # when a node last became ready
        self.has_postponed_search = False
        self.postponed_resizes: set[str] = set()
        self._new_node_ids: list[str] = []
        self._max_search_cost_s = ledger.search_cost_s + MAX_SEARCH_COST_S
        self._max_small_job_cost_s = math.inf

    @cached_property
    def used_slot_count(self) -> int:
        """The slots of all nodes in use."""
        return sum(node.capacity.slot_count for node in self.ledger.nodes.values() if node.is_in_use)

    @cached_property
    def has_empty_node(self) -> bool:
        return not all(node.footprints for node in self.ledger.nodes.values())

    @property
    def is_full(self) -> bool:
        """Whether no further node can be requested."""
        return len(self.ledger.nodes) >= self.settings.max_nodes

    @property
    def node_request_cost(self) -> float:
        """The slot seconds that are billed for a node before it is of use, or before it can be released again."""
        settings = self.settings
        return settings.node_capacity.slot_count * max(settings.node_startup_s, settings.min_billing_s)

    def postpone_search(self) -> bool:
        """Return whether a search that would start now must wait for a later cycle."""
        is_postponed = self.ledger.search_cost_s >= self._max_search_cost_s
        self.has_postponed_search |= is_postponed
        return is_postponed

    def postpone_resize(self, job: ManagedJob) -> bool:
        """Like postpone_search, but a few small jobs are planned even after a large one has used up the cycle."""
        cost_s = self.ledger.search_cost_s
        if cost_s >= self._max_search_cost_s and sum(job.parallelism.values()) <= _MAX_SMALL_JOB_SUBTASK_COUNT:
            self._max_small_job_cost_s = min(self._max_small_job_cost_s, cost_s + _MIN_PHASE_COST_S)
            if cost_s < self._max_small_job_cost_s:
                return False
        return self.postpone_search()

    def begin_phase(self) -> None:
        """Call it before another kind of move is planned, so that a surge of the earlier kinds does not starve it."""
        self._max_search_cost_s = max(self._max_search_cost_s, self.ledger.search_cost_s + _MIN_PHASE_COST_S)

    def list_awaited_slots(self, job: ManagedJob) -> list[tuple[float, int]]:
        """Return (the time until it is due, its slots) for each starting node of job's pending move, earliest first."""
        nodes = map(self.ledger.nodes.__getitem__, self.pending[job.view.name].steps[-1].layout.node_ids)
        # Nodes that were requested together arrive together. An overdue one is expected to take as long again.
        startup_s, arrival_s = self.settings.node_startup_s, self.last_arrival_at_s
        return sorted(
            (abs(max(node.requested_at_s + startup_s, arrival_s) - self.now_s), node.capacity.slot_count)
            for node in nodes
            if not node.is_ready
        )

    def get_interim_horizon_s(self, job: ManagedJob) -> float:
        """Return for how long a move on the ready nodes would serve job until its new nodes are due.

        It is 0 while waiting for the next nodes gives more slot seconds, since no move starts during another.
        """
        awaited_slots = self.list_awaited_slots(job)
        added_ids = set(self.pending[job.view.name].steps[-1].layout.node_ids).difference(job.current.layout.node_ids)
        ready_slots = sum([node.capacity.slot_count for key in added_ids if (node := self.ledger.nodes[key]).is_ready])
        if is_waiting_better(awaited_slots, ready_slots, min(job.autoscaler.get_rescale_duration_s(), MAX_STEP_S)):
            return 0.0
        wait_s, _ = max(awaited_slots, default=(0.0, 0))
        return max(0.0, wait_s - RESCALE_OVERHEAD_S)

    def get_max_interim_duration_s(self, job: ManagedJob) -> float:
        """An interim move delays the pending one if it takes longer than estimated, so it gets a margin."""
        return max(self.get_interim_horizon_s(job) / 3, MAX_STEP_S)

    def sum_available_slots(self, job: ManagedJob, may_wait: bool) -> float:
        """Return the capacity that other jobs leave on the ready nodes or, with may_wait, on max_nodes nodes."""
        new_node_count = max(0, self.settings.max_nodes - len(self.ledger.nodes)) * may_wait
        slots = float(new_node_count * self.settings.node_capacity.slot_count)
        self.ledger.search_cost_s += _SUM_COST_S_PER_NODE * len(self.ledger.nodes)
        for node in self.ledger.nodes.values():
            if (node.is_ready or may_wait) and not node.is_cordoned:
                own = node.footprints.get(job.view.name)
                slots += (
                    max(0.0, node.available_slots + (own.final_slots + own.waiting_slots if own else 0.0)) * node.speed
                )
        return slots

    def list_jobs(self, node: LedgerNode) -> list[ManagedJob]:
        return [self.jobs[name] for name in node.footprints]

    def is_draining(self, job: ManagedJob) -> bool:
        nodes = (self.ledger.nodes.get(node_id) for node_id in job.current.layout.node_ids)
        return any(node and node.is_cordoned for node in nodes)

    def is_movable(self, job: ManagedJob, is_drain: bool = False) -> bool:
        name = job.view.name
        return job.can_rescale(self.now_s, is_drain) and name not in self.pending and name not in self.accepted

    def may_optimize(self, job: ManagedJob) -> bool:
        """Return whether job may be moved although it could stay. A paused job only leaves a node that it must."""
        return self.is_movable(job) and not job.view.settings.paused

    def is_ready(self, weighted: WeightedPlacement) -> bool:
        nodes = [self.ledger.nodes.get(node_id) for node_id in weighted.layout.node_ids]
        return all(node and node.is_ready and not node.is_cordoned for node in nodes)

    def add_move(self, placed: PlacedMove, must_wait: bool = False) -> None:
        name = placed.move.job.view.name
        (self.pending if must_wait else self.accepted)[name] = placed
        self.update_footprints(name)

    def remove_last_move(self, name: str) -> None:
        del (self.accepted if name in self.accepted else self.pending)[name]
        self.update_footprints(name)

    def update_footprints(self, name: str) -> None:
        job, speeds = self.jobs[name], self.ledger.speeds
        if placed := self.accepted.get(name) or self.pending.get(name):
            current = job.current if job.view.placement else placed.steps[-1]
            footprints = get_footprints(current, placed.steps[-1], placed.move.demand, speeds)
            if name not in self.accepted:
                for node_id, held in job.get_footprints(speeds).items():
                    if footprint := footprints.get(node_id):
                        footprint.waiting_slots = max(0.0, held.final_slots - footprint.final_slots)
            self.ledger.set_footprints(name, footprints)
        else:
            self.ledger.set_footprints(name, job.get_footprints(speeds))

    def estimate_deferred_node_count(self) -> int:
        """Return the new nodes that deferred_starts need, by their slots alone. Needs the pending moves."""
        if not self.deferred_starts or all(self.jobs[name].view.placement for name in self.pending):
            return 0  # the ready nodes may still have capacity for them
        needed_slots = sum(get_total_slots(job.demand) for job in self.deferred_starts)
        needed_slots -= sum(node.capacity.slot_count for node in self.ledger.nodes.values() if not node.footprints)
        node_count = int(needed_slots / self.settings.node_capacity.slot_count)
        return max(0, min(node_count, self.settings.max_nodes - len(self.ledger.nodes)))

    def release_pending_moves(self) -> tuple[set[str], int]:
        """Return the IDs of the existing nodes that only pending moves use, and the number of new nodes they use."""
        pending, self.pending = self.pending, {}
        used_node_ids = {node_id for placed in pending.values() for node_id in placed.steps[-1].layout.node_ids}
        for name in pending:
            self.update_footprints(name)
        for node_id in self._new_node_ids:
            self.ledger.remove_node(node_id)
        existing_ids = used_node_ids & self.ledger.nodes.keys()
        empty_ids = {node_id for node_id in existing_ids if not self.ledger.nodes[node_id].footprints}
        return empty_ids, len(used_node_ids.intersection(self._new_node_ids))

    def discard_moves(self) -> None:
        """Remove this cycle's accepted and pending moves from the ledger."""
        for name in list(self.accepted):
            self.remove_last_move(name)
        self.release_pending_moves()

    def build_actions(self) -> Iterator[PlacementAction]:
        for name, (move, (weighted, *later_steps)) in self.accepted.items():
            job = move.job
            is_changed = weighted != job.current or job.view.has_empty_subtasks
            if is_changed or move.rebalance_groups or move.cause == "manual":
                loads = {group: each.subtask_slots * job.target_utilization for group, each in move.demand.items()}
                node_ids = get_node_ids(weighted.placement) | get_node_ids(job.current.placement)
                known_speeds = self.ledger.speeds | self.ledger.straggler_speeds
                speeds = {key: known_speeds[key] for key in sorted(known_speeds.keys() & node_ids)}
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
                    later_steps,
                    move.cause in ("start", "manual", "policy") and move.max_load == math.inf,
                    move.cause == "drain" and self.is_draining(job),
                )

    def add_node(self) -> LedgerNode | None:
        """Add a node that could be requested to the ledger, unless the cluster is at max_nodes."""
        return None if self.is_full else self.add_hypothetical_node()

    def add_hypothetical_node(self) -> LedgerNode:
        self._new_node_ids.append(f"<new node {len(self._new_node_ids)}>")
        node = self.ledger.add_node(self._new_node_ids[-1], self.settings.node_capacity, is_ready=False)
        node.is_hypothetical, node.requested_at_s = True, self.now_s
        return node
