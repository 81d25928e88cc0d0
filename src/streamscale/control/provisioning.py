"""Decides which nodes to request and release: those for pending moves, for min_nodes and for the spare pool."""

from collections.abc import Collection

import msgspec

from streamscale.autoscaler.decision import Decision, Hold
from streamscale.control.actions import CyclePlan
from streamscale.control.cycle import Cycle
from streamscale.control.node_loss import needs_spare_node
from streamscale.control.node_requests import RequestLimiter
from streamscale.control.spares import SparePool
from streamscale.control.views import ClusterSettings, NodeView

# A node request that is still pending after this many start-ups, plus the margin, is replaced.
REQUEST_TIMEOUT_STARTUPS = 3.0
REQUEST_TIMEOUT_MARGIN_S = 60.0
MIN_RETENTION_S = 2.0  # about two evaluations of a job


class SpareStatus(msgspec.Struct, frozen=True):
    """The whole slots that neither a job nor a pending move reserves."""

    target_slots: float = 0.0
    ready_slots: int = 0
    starting_slots: int = 0
    reason: str = ""  # for target_slots
    holds: list[Hold] = []


def is_request_overdue(node: NodeView, settings: ClusterSettings, now_s: float) -> bool:
    timeout_s = REQUEST_TIMEOUT_STARTUPS * settings.node_startup_s + REQUEST_TIMEOUT_MARGIN_S
    return not node.is_ready and now_s - node.requested_at_s > timeout_s


class Provisioner:
    def __init__(self) -> None:
        self.spare_pool = SparePool()
        self.spare_status = SpareStatus()
        self._request_limiter = RequestLimiter()
        self._retained_until_s: dict[str, float] = {}  # by node ID
        self._waiting_jobs: dict[str, list[str]] = {}  # by node ID: the jobs that waited when it was last needed
        self._requesting_jobs: list[str] = []  # those that waited in the last cycle that requested nodes
        self._known_node_ids: set[str] = set()
        self._urgent_jobs: set[str] = set()

    def record_decision(self, name: str, decision: Decision) -> None:
        """Call it for every decision, so that a cycle does not have to visit every job."""
        self.spare_pool.record_decision(name, decision)
        (self._urgent_jobs.add if decision.is_urgent else self._urgent_jobs.discard)(name)

    def remove_job(self, name: str) -> None:
        self.spare_pool.remove_job(name)
        self._urgent_jobs.discard(name)

    def retain_node(self, node_id: str, needed_at_s: float, duration_s: float = 0.0) -> None:
        """Keep an empty node for a while, so that a decision that briefly lapses does not restart it."""
        self._retained_until_s[node_id] = needed_at_s + max(duration_s, MIN_RETENTION_S)

    def plan_nodes(self, cycle: Cycle, releasable_node_ids: Collection[str], plan: CyclePlan) -> None:
        """Add node requests and releases to plan, and remove the cycle's pending moves from the ledger."""
        settings, nodes, now_s, pool = cycle.settings, cycle.ledger.nodes, cycle.now_s, self.spare_pool
        spare_slots = {True: 0, False: 0}  # by LedgerNode.is_ready
        for node in nodes.values():
            spare_slots[node.is_ready] += node.spare_slots if node.footprints or not node.is_hypothetical else 0
        has_spare_node = needs_spare_node(cycle, pool.demand_slots)
        request_count = cycle.estimate_deferred_node_count()
        pending_jobs = list(cycle.pending)
        needed_node_ids, new_node_count = cycle.release_pending_moves()
        names = [*self._urgent_jobs, *self._request_limiter.list_growing_jobs()]
        growing_jobs = {name: cycle.jobs[name] for name in names if name in cycle.jobs}
        postponed_count = self._request_limiter.count_postponed_nodes(growing_jobs, settings, now_s)
        self._retain_needed_nodes(cycle, needed_node_ids, pending_jobs)
        if new_node_count:
            self._requesting_jobs = pending_jobs
        pool.update_target(cycle, has_spare_node)

        request_count += max(new_node_count - postponed_count, 0)
        while len(nodes) + request_count < settings.min_nodes or (
            sum(spare_slots.values()) < pool.target_slots and len(nodes) + request_count < settings.max_nodes
        ):
            request_count += 1
            spare_slots[False] += settings.node_capacity.slot_count
        plan.node_request_count = request_count

        surplus_count = len(nodes) - settings.min_nodes
        for node_id, node in reversed(nodes.items()):
            if node.footprints:
                continue
            # A starting node does not replace a ready one. The target falls while a spike takes its slots, so a spare
            # node is retained beyond that.
            other_slots = spare_slots[True] + spare_slots[False] * (not node.is_ready) - node.spare_slots
            if node.spare_slots and max(other_slots, 0) < pool.target_slots:
                self.retain_node(node_id, now_s, settings.node_startup_s)
            is_surplus = surplus_count > 0 and node_id in releasable_node_ids and node_id not in self._retained_until_s
            if is_surplus or not node.accepts_subtasks:
                plan.released_node_ids.append(node_id)
                surplus_count -= 1
                spare_slots[node.is_ready] -= node.spare_slots
        self.spare_status = SpareStatus(
            pool.target_slots, spare_slots[True], spare_slots[False], pool.reason, pool.holds
        )

    def _retain_needed_nodes(self, cycle: Cycle, needed_node_ids: Collection[str], pending_jobs: list[str]) -> None:
        """A job asks for no nodes during a move on the ready ones, but it will need them afterwards."""
        jobs, now_s = cycle.jobs, cycle.now_s
        self._waiting_jobs = {
            node_id: rescaling_names
            for node_id, names in self._waiting_jobs.items()
            if (rescaling_names := [name for name in names if name in jobs and jobs[name].view.pending_placement])
        }
        # A node that was requested in the cycle of that first part is never listed as needed.
        new_node_ids = {
            key for key in cycle.ledger.nodes.keys() - self._known_node_ids if key in self._retained_until_s
        }
        self._known_node_ids = set(cycle.ledger.nodes)
        self._waiting_jobs |= dict.fromkeys(new_node_ids, self._requesting_jobs)
        self._waiting_jobs |= dict.fromkeys(needed_node_ids, pending_jobs)
        for node_id in self._waiting_jobs:
            self.retain_node(node_id, now_s)
        self._retained_until_s = {key: end_s for key, end_s in self._retained_until_s.items() if now_s < end_s}
