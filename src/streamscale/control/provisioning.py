"""Requests and releases nodes to match the cluster's capacity target. See journal/capacity-target.md."""

import math
from collections.abc import Collection

import msgspec

from streamscale.autoscaler.decision import Decision, Hold
from streamscale.control.actions import CyclePlan
from streamscale.control.claims import MIN_CLAIM_S, Claims
from streamscale.control.cycle import Cycle
from streamscale.control.node_loss import RecentLosses, needs_spare_node
from streamscale.control.node_requests import RequestLimiter
from streamscale.control.spares import SparePool
from streamscale.control.views import ClusterSettings, NodeView
from streamscale.scheduler.ledger import LedgerNode
from streamscale.scheduler.zones import rank_within_zones

# A node request that is still pending after this many start-ups, plus the margin, is replaced.
REQUEST_TIMEOUT_STARTUPS = 3.0
REQUEST_TIMEOUT_MARGIN_S = 60.0
# At a provider's quota, requests fail until a node is released. One surplus node is given up at this interval.
QUOTA_PROBE_INTERVAL_S = 3600.0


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
    """The target is the nodes in use, those of pending moves, the jobs' claims, the spare pool and min_nodes."""

    def __init__(self) -> None:
        self.claims = Claims()
        self.spare_pool = SparePool()
        self.spare_status = SpareStatus()
        self._request_limiter = RequestLimiter()
        self._losses = RecentLosses()
        self._retained_until_s: dict[str, float] = {}  # by node ID
        self._urgent_jobs: set[str] = set()
        self._withheld_since_s = math.inf  # since when failed requests have prevented every release

    def record_decision(self, name: str, decision: Decision) -> None:
        """Call it for every decision, so that a cycle does not have to visit every job."""
        self.spare_pool.record_decision(name, decision)
        (self._urgent_jobs.add if decision.is_urgent else self._urgent_jobs.discard)(name)

    def remove_job(self, name: str) -> None:
        self.claims.remove_job(name)
        self.spare_pool.remove_job(name)
        self._urgent_jobs.discard(name)

    def retain_node(self, node_id: str, needed_at_s: float, duration_s: float = 0.0) -> None:
        """Keep an empty node for a while, so that a decision that briefly lapses does not restart it."""
        self._retained_until_s[node_id] = needed_at_s + max(duration_s, MIN_CLAIM_S)

    def plan_nodes(self, cycle: Cycle, releasable_node_ids: Collection[str], plan: CyclePlan) -> None:
        """Add node requests and releases to plan, and remove the cycle's pending moves from the ledger."""
        settings, nodes, now_s, pool = cycle.settings, cycle.ledger.nodes, cycle.now_s, self.spare_pool
        node_slots = settings.node_capacity.slot_count
        has_loss = self._losses.observe_nodes(cycle)
        self.claims.update_claims(cycle, self._request_limiter, self._losses.forecast_remaining_fraction())
        spare_slots = {True: 0, False: 0}  # by LedgerNode.is_ready
        free_slots = 0.0
        for node in nodes.values():
            if node.footprints or not node.is_hypothetical:
                spare_slots[node.is_ready] += node.spare_slots
                free_slots += max(0.0, node.final_free_slots) * node.speed * (not node.is_cordoned)
        has_spare_node = needs_spare_node(cycle, pool.demand_slots)
        request_count = cycle.estimate_deferred_node_count()
        awaited_node_ids, new_node_count = cycle.release_pending_moves()
        self._retained_until_s = {key: end_s for key, end_s in self._retained_until_s.items() if now_s < end_s}
        pool.update_target(cycle, has_spare_node)

        names = [*self._urgent_jobs, *self._request_limiter.list_growing_jobs()]
        growing_jobs = {name: cycle.jobs[name] for name in names if name in cycle.jobs}
        postponed_count = self._request_limiter.count_postponed_nodes(
            growing_jobs, self.claims.drain_limits, settings, now_s
        )
        claimed_count = round((self.claims.missing_slots - free_slots) / node_slots)
        request_count += max(new_node_count - postponed_count, 0) + max(claimed_count, 0)
        request_count = min(request_count, max(0, settings.max_nodes - len(nodes)))
        while len(nodes) + request_count < settings.min_nodes or (
            sum(spare_slots.values()) < pool.target_slots and len(nodes) + request_count < settings.max_nodes
        ):
            request_count += 1
            spare_slots[False] += node_slots
        plan.node_request_count = request_count

        empty_nodes = [node for key, node in nodes.items() if not node.footprints and key not in awaited_node_ids]
        plan.released_node_ids += [node.node_id for node in empty_nodes if not node.is_usable]
        surplus_nodes = self._select_surplus_nodes(cycle, empty_nodes, releasable_node_ids, spare_slots)
        for node in self._limit_releases(cycle, surplus_nodes, plan):
            plan.released_node_ids.append(node.node_id)
            spare_slots[node.is_ready] -= node.spare_slots
        pool.record_losses(cycle, len(self._losses.working_node_ids), has_loss)
        self._losses.record_releases(plan.released_node_ids)
        self.spare_status = SpareStatus(
            pool.target_slots, spare_slots[True], spare_slots[False], pool.reason, pool.holds
        )

    def _select_surplus_nodes(
        self,
        cycle: Cycle,
        empty_nodes: list[LedgerNode],
        releasable_node_ids: Collection[str],
        spare_slots: dict[bool, int],
    ) -> list[LedgerNode]:
        """Return the usable ones of empty_nodes that exceed the target: slow first, then a full zone's newest."""
        used_nodes = (node for node in cycle.ledger.nodes.values() if node.footprints) if empty_nodes else ()
        ranks = rank_within_zones([node for node in empty_nodes if node.is_usable], used_nodes)
        usable_nodes = sorted(ranks, key=lambda node: (not node.is_slow, node.is_ready, -ranks[node]))
        empty_slots = sum([node.capacity.slot_count for node in usable_nodes])
        surplus_count = len(cycle.ledger.nodes) - len(empty_nodes) + len(usable_nodes) - cycle.settings.min_nodes
        # Nodes for the rest of a wave of losses would start too late, but those that are ready are worth keeping.
        kept_count = self._losses.forecast_lost_count()
        kept_nodes = [node for node in usable_nodes if node.is_ready and not node.is_slow][::-1][:kept_count]
        spare_slots, surplus_nodes = dict(spare_slots), list[LedgerNode]()
        for node in usable_nodes:
            # A starting node does not replace a ready one. The target falls while a spike takes its slots, so a spare
            # node is retained beyond that.
            other_slots = spare_slots[True] + spare_slots[False] * (not node.is_ready) - node.spare_slots
            if node.spare_slots and max(other_slots, 0) < self.spare_pool.target_slots:
                self.retain_node(node.node_id, cycle.now_s, cycle.settings.node_startup_s)
            is_claimed = empty_slots - node.capacity.slot_count < round(self.claims.usable_slots)
            is_unneeded = node.node_id in releasable_node_ids and node.node_id not in self._retained_until_s
            is_unneeded &= node not in kept_nodes
            if not is_claimed and (node.is_slow or (is_unneeded and len(surplus_nodes) < surplus_count)):
                surplus_nodes.append(node)
                empty_slots -= node.capacity.slot_count
                spare_slots[node.is_ready] -= node.spare_slots
        return surplus_nodes

    def _limit_releases(self, cycle: Cycle, surplus_nodes: list[LedgerNode], plan: CyclePlan) -> list[LedgerNode]:
        """While requests fail, a released node may not return. One request at a time shows when that has ended."""
        settings, now_s = cycle.settings, cycle.now_s
        starting_nodes = [node for node in cycle.ledger.nodes.values() if not node.is_ready]
        if not (settings.are_requests_failing and surplus_nodes) or (cycle.is_full and not starting_nodes):
            self._withheld_since_s = math.inf
            return surplus_nodes
        self._withheld_since_s = min(self._withheld_since_s, now_s)
        if not starting_nodes:
            plan.node_request_count = max(plan.node_request_count, 1)
        if now_s - self._withheld_since_s < QUOTA_PROBE_INTERVAL_S:
            return []
        self._withheld_since_s = now_s
        return [node for node in surplus_nodes if node.is_ready][:1]
