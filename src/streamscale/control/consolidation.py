"""Proposes to empty nodes while the nodes in use have a node's worth of free slots."""

from collections import Counter
from weakref import WeakKeyDictionary

from streamscale.control.cycle import Cycle, Move
from streamscale.control.horizons import MAX_FAILED_SEARCH_COUNT, Horizons
from streamscale.control.job import ManagedJob
from streamscale.control.reconciler import LIFETIME_RANGE_S, reconcile_moves
from streamscale.scheduler.demand import get_total_slots
from streamscale.scheduler.ledger import LedgerNode
from streamscale.scheduler.objective import price_rescale
from streamscale.scheduler.zones import rank_within_zones

# A job with several workers is consolidated up to this load, so that noise does not spread it again.
MAX_CONSOLIDATED_LOAD = 0.97
# A zone with less than this part of the largest one's nodes gives one up only if the surplus lasts.
MIN_ZONE_RATIO = 0.9


class SurplusObserver:
    def __init__(self) -> None:
        self._horizons = Horizons()
        self._retry_at_s = WeakKeyDictionary[ManagedJob, float]()
        self._node_count = 0  # in use after the last release, while the surplus lasts

    def release_nodes(self, cycle: Cycle, releasable_node_ids: set[str], planned_growth_slots: float) -> None:
        """planned_growth_slots is what all jobs are forecast to need beyond their reservations."""
        nodes = [node for node in cycle.ledger.nodes.values() if node.total.final_worker_count and node.is_ready]
        free_slots = sum([node.capacity.slot_count - node.total.final_slots for node in nodes]) - planned_growth_slots
        surplus_count = len(nodes) - max(1, cycle.settings.min_nodes)
        is_shared = len(cycle.jobs) > len(nodes)
        if surplus_count > 0 and free_slots >= (node_slots := min([node.capacity.slot_count for node in nodes])):
            # Of n surplus nodes, the first that is released is missed last: it is expected to stay n times as long.
            # A job on nodes of its own leaves them all in one move, whose gain counts each.
            severity = free_slots / node_slots if is_shared else 1.0
            horizon_s = severity * self._horizons.observe_condition("cluster", severity, cycle.now_s)
            nodes = [node for node in nodes if node.node_id in releasable_node_ids]
            if horizon_s := min(horizon_s, LIFETIME_RANGE_S[1]):
                if self._empty_nodes(cycle, nodes, surplus_count, free_slots, horizon_s):
                    self._node_count = sum(node.is_in_use for node in cycle.ledger.nodes.values())
                else:
                    self._horizons.back_off("cluster")
        elif is_shared and len(nodes) <= self._node_count and free_slots > 0:
            self._horizons.observe_condition("cluster", 1.0, cycle.now_s)  # it lasts until a released node is missed
        else:
            self._node_count = 0
        self._horizons.remove_ended_conditions(cycle.now_s)

    def _empty_nodes(
        self, cycle: Cycle, nodes: list[LedgerNode], max_count: int, free_slots: float, horizon_s: float
    ) -> bool:
        """Return whether any of nodes is emptied."""
        emptied_count = failure_count = 0
        examined: set[tuple[str, ...]] = set()  # a job that leaves one of its nodes leaves all that it does not need
        ranks = rank_within_zones(sorted(nodes, key=_get_release_order)[::-1])
        zone_counts = Counter(node.zone for node in nodes)
        for node in sorted(ranks, key=lambda node: (-ranks[node], _get_release_order(node))):
            is_zone_small = zone_counts[node.zone] < MIN_ZONE_RATIO * max(zone_counts.values())
            if is_zone_small and horizon_s < LIFETIME_RANGE_S[1]:
                continue
            names = tuple([name for name, footprint in node.footprints.items() if footprint.final_worker_count])
            if not names or names in examined or free_slots < node.capacity.slot_count:
                continue
            examined.add(names)
            if not all(self._can_move(cycle, cycle.jobs[name]) for name in names):
                continue
            jobs = [cycle.jobs[name] for name in sorted(names, key=lambda name: -node.footprints[name].final_slots)]
            jobs_horizon_s = sum([min(horizon_s, cycle.now_s - job.moved_at_s) for job in jobs]) / len(jobs)
            min_cost = cycle.node_request_cost + sum([price_rescale(get_total_slots(job.demand)) for job in jobs])
            if jobs_horizon_s * (free_slots if len(jobs) == 1 else node.capacity.slot_count) <= min_cost:
                continue
            moves = (_build_move(job, node) for job in jobs)
            if reconcile_moves(cycle, moves, jobs_horizon_s, cycle.node_request_cost, may_wait=False):
                emptied_count, free_slots = emptied_count + 1, free_slots - node.capacity.slot_count
                zone_counts[node.zone] -= 1
            else:
                failure_count += 1
                self._retry_at_s[jobs[0]] = cycle.now_s + jobs_horizon_s / 4
            if emptied_count == max_count or failure_count == MAX_FAILED_SEARCH_COUNT or cycle.postpone_search():
                break
        return emptied_count > 0

    def _can_move(self, cycle: Cycle, job: ManagedJob) -> bool:
        return (
            cycle.now_s >= self._retry_at_s.get(job, cycle.now_s)
            and cycle.may_optimize(job)
            and job.is_measured
            and not job.hot_subtasks.outdated_groups
            and job.decision is not None
            and job.decision.deferral is None
            and not job.decision.is_catching_up
            and not job.view.restarts_to_rescale
            and job.view.settings.policy != "static"
        )


def _build_move(job: ManagedJob, node: LedgerNode) -> Move:
    reason, max_load = f"Node {node.node_id} can be released.", 1.0 if job.fits_one_slot else MAX_CONSOLIDATED_LOAD
    demand = job.get_planned_demand()
    max_load = max([max_load, *(slots for group in demand.values() for slots in group.get_hot_slots().values())])
    return Move(job, "consolidation", reason, demand, {node.node_id}, max_load=max_load)


def _get_release_order(node: LedgerNode) -> float:
    """Little load fits elsewhere soonest, and few jobs take few moves."""
    return node.total.final_slots * len(node.footprints)
