"""Proposes moves off nodes that are lost, draining, slow, or out of disk or memory."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from streamscale.control.cycle import Cycle, Move
from streamscale.control.horizons import Horizons
from streamscale.control.job import ManagedJob
from streamscale.control.reconciler import reconcile_moves
from streamscale.graph.assignment import get_node_ids, get_slot_shares
from streamscale.graph.fitting import DISK_FILL_LIMIT, DISK_OVERLOAD_LIMIT
from streamscale.scheduler.demand import get_total_slots
from streamscale.scheduler.ledger import SLOW_NODE_SPEED, LedgerNode
from streamscale.scheduler.objective import price_rescale

MAX_REPLACED_NODE_FRACTION = 0.05  # of the nodes, that are given up as slow at one time
# Of a node's memory. Reservations have a margin, so its agent kills no worker before they exceed this.
MEMORY_OVERLOAD_LIMIT = 1.05


class _SlowNode(NamedTuple):
    node: LedgerNode
    horizon_s: float
    gain: float  # the slot seconds that its replacement saves within horizon_s


class SlowNodeObserver:
    def __init__(self) -> None:
        self._horizons, self._suspect_horizons = Horizons(), Horizons()

    def replace_nodes(self, cycle: Cycle, measured_speeds: Mapping[str, float]) -> None:
        """Only the time in which a node is measured as slow counts, not the time in which it is still planned so."""
        ledger, settings = cycle.ledger, cycle.settings
        remaining_count = max(1, int(MAX_REPLACED_NODE_FRACTION * len(ledger.nodes))) * settings.can_replace_nodes
        batches: dict[tuple[str, ...], list[_SlowNode]] = defaultdict(list)  # the same jobs leave theirs in one move
        for speed, node_id in sorted((speed, key) for key, speed in ledger.speeds.items() if speed < SLOW_NODE_SPEED):
            is_slow = measured_speeds.get(node_id, 1.0) < SLOW_NODE_SPEED
            horizon_s = self._horizons.observe_condition(node_id, is_slow, cycle.now_s)
            node = ledger.nodes[node_id]
            # It takes 1 / speed such nodes to do the work of its replacement.
            gain = horizon_s * node.capacity.slot_count * (1 / speed - 1) - cycle.node_request_cost
            is_needed = node.is_usable and any(job.autoscaler.is_late() for job in cycle.list_jobs(node))
            if gain > 0 and remaining_count and node.footprints and not is_needed:
                remaining_count -= 1
                batches[tuple(node.footprints)].append(_SlowNode(node, horizon_s, gain))
        for batch in batches.values():
            self._replace_batch(cycle, batch)
        self._horizons.remove_ended_conditions(cycle.now_s)

    def _replace_batch(self, cycle: Cycle, batch: list[_SlowNode]) -> None:
        """batch starts with its slowest node."""
        node, node_ids = batch[0].node, {each.node.node_id for each in batch}
        jobs, gain = list(filter(cycle.may_optimize, cycle.list_jobs(node))), sum([each.gain for each in batch])
        # Shifts relieve fluctuating nodes, so only their lost work pays for the move, which can take minutes.
        is_relieved = node_ids <= cycle.ledger.fluctuating_node_ids
        prices = [price_rescale(get_total_slots(job.demand), job.autoscaler.get_rescale_duration_s()) for job in jobs]
        if not jobs or (is_relieved and gain <= sum(prices)) or cycle.postpone_search():
            return
        reason = f"Node {node.node_id} stays at {node.speed:.0%} of normal speed and is replaced"
        reason += f", with {len(batch) - 1} more." if len(batch) > 1 else "."
        moves = [Move(job, "drain", reason, job.demand, node_ids, max_load=job.overload_limit) for job in jobs]
        horizon_s = min([each.horizon_s for each in batch])
        if not reconcile_moves(cycle, moves, horizon_s, -gain) and (cycle.is_full or is_relieved):
            for node_id in node_ids:
                self._horizons.back_off(node_id)

    def leave_suspect_nodes(self, cycle: Cycle, job_names: Collection[str]) -> None:
        for name in sorted(job_names) if cycle.settings.can_replace_nodes else ():
            job = cycle.jobs[name]
            node_ids = job.suspect_nodes.node_ids & get_node_ids(job.current.placement)
            may_move = node_ids and cycle.may_optimize(job) and not job.lacks_metrics
            if self._suspect_horizons.observe_condition(name, 1.0, cycle.now_s) and may_move:
                reason = f"A saturated worker on node {min(node_ids)} is slower than its peers."
                move = Move(job, "drain", reason, job.demand, node_ids, max_load=job.overload_limit)
                if not reconcile_moves(cycle, [move]):
                    self._suspect_horizons.back_off(name)
        self._suspect_horizons.remove_ended_conditions(cycle.now_s)


def reserve_replacement(cycle: Cycle, job: ManagedJob) -> None:
    """Request nodes for subtasks on lost nodes. The coordinator moves them, and may find no capacity elsewhere."""
    if (
        job.view.placement
        and not job.view.is_running
        and job.view.name not in cycle.pending
        and not cycle.postpone_search()
    ):
        reconcile_moves(cycle, [Move(job, "drain", "A node was lost.", job.demand)])


def evict_jobs(cycle: Cycle, terminating_node_ids: Collection[str]) -> None:
    for node in list(cycle.ledger.nodes.values()):
        if node.is_cordoned:
            _drain_node(cycle, node, node.node_id in terminating_node_ids)
        elif node.total.state_bytes > node.capacity.disk_bytes * DISK_OVERLOAD_LIMIT:
            _evict_excess_state(cycle, node)
        elif node.total.memory_bytes > node.capacity.memory_bytes * MEMORY_OVERLOAD_LIMIT:
            _evict_excess_workers(cycle, node)


def _drain_node(cycle: Cycle, node: LedgerNode, is_terminating: bool) -> None:
    """A terminating node may stop before its replacement is ready, so its load moves at once if others can carry it."""
    reason = f"Node {node.node_id} is being drained."
    for job in cycle.list_jobs(node):
        if cycle.postpone_search():
            return
        if cycle.is_movable(job, is_drain=True):
            _require_move(cycle, Move(job, "drain", reason, job.demand, max_load=job.overload_limit))
        if is_terminating and job.can_rescale(cycle.now_s, is_drain=True) and job.view.name not in cycle.accepted:
            move = Move(job, "drain", reason, job.demand, max_load=1 / job.target_utilization)
            reconcile_moves(cycle, [move], may_wait=False)


def _evict_excess_state(cycle: Cycle, node: LedgerNode) -> None:
    """Move one worker off a node whose state has grown. A single subtask that outgrows a disk is the policy's."""
    jobs = cycle.list_jobs(node)
    is_changing = any(job.view.pending_placement or job.view.name in cycle.accepted for job in jobs)
    if is_changing or node.total.worker_count < 2:
        return
    reason = f"State fills more than {DISK_OVERLOAD_LIMIT:.0%} of the disk of node {node.node_id}."
    excess_bytes = node.total.state_bytes - node.capacity.disk_bytes * DISK_FILL_LIMIT
    subtasks = [
        (abs(job.demand[name].state_bytes * share - excess_bytes), job.view.name, slot)
        for job in filter(cycle.is_movable, jobs)
        for name, slots in job.current.placement.items()
        for slot, share in get_slot_shares(slots, job.current.shares.get(name)).items()
        if slot.node_id == node.node_id
        and job.demand[name].state_bytes * share >= excess_bytes / node.total.worker_count
    ]
    for _, name, slot in sorted(subtasks):
        job = cycle.jobs[name]
        if _require_move(cycle, Move(job, "drain", reason, job.demand, (), {slot}, job.overload_limit)):
            return


def _evict_excess_workers(cycle: Cycle, node: LedgerNode) -> None:
    """Move workers, the largest first, off a node whose workers have grown, until the others fit its memory."""
    staying = {name: each for name, each in node.footprints.items() if each.final_worker_count}
    sizes = {name: each.memory_bytes // each.worker_count for name, each in staying.items()}
    worker_count = sum(each.final_worker_count for each in staying.values())
    excess_bytes = sum(sizes[name] * each.final_worker_count for name, each in staying.items())
    excess_bytes -= node.capacity.memory_bytes
    reason = f"The workers of node {node.node_id} need more than its memory."
    for name in sorted(sizes, key=lambda name: (-sizes[name], name)):
        if excess_bytes <= 0 or worker_count < 2:
            return
        job = cycle.jobs[name]
        slots = [slot for each in job.current.placement.values() for slot in each if slot.node_id == node.node_id]
        if slots and cycle.is_movable(job, is_drain=True):
            excluded_ids = {node.node_id} if len(set(slots)) == 1 else set()
            move = Move(job, "drain", reason, job.demand, excluded_ids, {max(slots)}, job.overload_limit)
            if not _require_move(cycle, move):
                return
            excess_bytes, worker_count = excess_bytes - sizes[name], worker_count - 1


def _require_move(cycle: Cycle, move: Move) -> bool:
    is_placed = reconcile_moves(cycle, [move])
    if not is_placed:
        cycle.underprovisioned_jobs.add(move.job.view.name)
    return is_placed
