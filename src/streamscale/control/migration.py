"""Moves load off a job's overloaded workers, and replaces its lost nodes, at unchanged parallelism."""

import math
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from streamscale.control.cycle import Cycle, Move, isolate_errors
from streamscale.control.job import ManagedJob
from streamscale.control.views import JobView
from streamscale.graph.assignment import get_node_ids
from streamscale.scheduler.demand import compute_peak_worker_load, get_transfer_bytes
from streamscale.scheduler.ledger import Ledger
from streamscale.scheduler.levelling import LOAD_TOLERANCE

# An overloaded node is lowered to this reserved fraction, and moved subtasks fill other nodes up to it.
MIGRATION_FILL_LIMIT = 0.97
# A worker that is busier than this cannot catch up after a stall. Its load moves at once, to the nodes that are ready.
URGENT_BUSY_FRACTION = 0.9
# A migration that leaves workers overloaded must lower the load of the busiest one by this fraction.
MIN_LOAD_GAIN = 0.05
# An optional rescale that has taken this long is aborted if a slow node needs a migration. Most end sooner.
WITHDRAWAL_DELAY_S = 3.0
MAX_REPLACED_NODE_FRACTION = 0.05  # of the nodes, that are given up as slow at one time
# A lesser overload causes no lag, but a transfer does. It must last a second per this many bytes of the busiest node.
TRANSFER_BYTES_PER_OVERLOAD_S = 5e6
LEVELLING_BACK_OFF_S = 10.0  # unless the busiest worker's load rises by MIN_LOAD_GAIN


def try_migration(cycle: Cycle, job: ManagedJob, move: Move) -> bool:
    return cycle.try_move(job, move, MIGRATION_FILL_LIMIT) or cycle.try_move(job, move)


def reserve_replacement(cycle: Cycle, job: ManagedJob) -> None:
    """Request nodes for subtasks on lost nodes. The coordinator moves them, and may find no capacity elsewhere."""
    if job.view.placement and not job.view.is_running:
        node_count = len(get_node_ids(job.view.placement))
        cycle.reserve_move(job, Move("overload", "A node was lost.", job.demand, min_node_count=node_count))


def _try_leaving_nodes(cycle: Cycle, job: ManagedJob, move: Move, slow_ids: list[str]) -> bool:
    """Empty slow nodes if the job hardly needs them. A partial shed is often too small, and each takes seconds."""
    max_count = MAX_REPLACED_NODE_FRACTION * len(get_node_ids(job.current.placement))
    if not (0 < len(slow_ids) <= max_count and cycle.settings.can_replace_nodes):
        return False
    move = replace(move, node_limits=dict.fromkeys(slow_ids, 0.0), move_limit=job.overload_limit - LOAD_TOLERANCE)
    return cycle.level_on_ready_nodes(job, move, URGENT_BUSY_FRACTION / job.target_utilization)


class OverloadMigrator:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._overloads: dict[str, tuple[float, float]] = {}  # by job name: (start time, load of the busiest worker)
        self._node_counts_before_loss: dict[str, int] = {}  # by job name, until its lost nodes are replaced
        self._interim_jobs: set[str] = set()  # levelled while their nodes start
        self._failed_levellings = WeakKeyDictionary[ManagedJob, tuple[float, float]]()  # (time, load of the busiest)
        self._transfer_delays = WeakKeyDictionary[ManagedJob, tuple[float, float]]()  # (start of the overload, delay)

    def update_load(self, job: ManagedJob, now_s: float) -> None:
        """Call it when the job's footprints have changed."""
        since_s, _ = self._overloads.pop(job.view.name, (now_s, 0.0))
        if job.view.placement and (job.is_measured or job.view.initial_demand):
            peak_load = compute_peak_worker_load(job.current, job.demand, self._ledger.speeds)
            if peak_load > job.overload_limit or job.is_overcommitted:
                self._overloads[job.view.name] = since_s, peak_load

    def detect_recovery(self, previous: JobView, view: JobView) -> None:
        """Note a job that its coordinator has moved to fewer nodes."""
        if previous.placement and view.placement not in (None, previous.placement, previous.pending_placement):
            node_count = len(get_node_ids(previous.placement))
            if len(get_node_ids(view.placement or {})) < node_count:
                self._node_counts_before_loss.setdefault(view.name, node_count)

    def record_moves(self, cycle: Cycle) -> None:
        self._interim_jobs = self._interim_jobs - cycle.accepted.keys() | cycle.interim_jobs

    def remove_job(self, name: str) -> None:
        self._interim_jobs.discard(name)
        self._overloads.pop(name, None)
        self._node_counts_before_loss.pop(name, None)

    def end_back_off(self, job: ManagedJob) -> None:
        self._failed_levellings.pop(job, None)

    def must_shed_load(self, job: ManagedJob) -> bool:
        """Return whether a slow node saturates one of the job's workers."""
        return self._is_urgent(job) and bool(self._list_slow_nodes(job))

    def list_withdrawals(self, cycle: Cycle) -> list[str]:
        """Return the jobs whose optional rescale in flight delays a migration off a slow node."""
        jobs = (cycle.jobs[name] for name in self._overloads)
        return [
            job.view.name
            for job in jobs
            if job.view.pending_placement and job.is_move_optional
            if cycle.now_s - job.moved_at_s >= WITHDRAWAL_DELAY_S and self.must_shed_load(job)
        ]

    def plan_migrations(self, cycle: Cycle) -> None:
        for name in sorted(self._overloads.keys() | self._node_counts_before_loss.keys()):
            if name in cycle.accepted:
                self._node_counts_before_loss.pop(name, None)
            elif cycle.jobs[name].view.placement and not cycle.jobs[name].view.pending_placement:
                with isolate_errors(name, cycle.errors):
                    self._plan_migration(cycle, cycle.jobs[name])

    def _is_urgent(self, job: ManagedJob) -> bool:
        _, peak_load = self._overloads.get(job.view.name, (0.0, 0.0))
        return peak_load * job.target_utilization > URGENT_BUSY_FRACTION

    def _list_slow_nodes(self, job: ManagedJob) -> list[str]:
        node_ids = self._ledger.speeds.keys() & self._ledger.get_footprints(job.view.name)
        return sorted(node_id for node_id in node_ids if self._ledger.nodes[node_id].is_slow)

    def _plan_migration(self, cycle: Cycle, job: ManagedJob) -> None:
        name, now_s, ledger = job.view.name, cycle.now_s, self._ledger
        since_s, peak_load = self._overloads.get(name, (now_s, 0.0))
        node_count = self._node_counts_before_loss.get(name, 0)
        reason = "A lost node is replaced." if node_count else "A worker's subtasks need more than its slot."
        if slow_ids := self._list_slow_nodes(job):
            reason = f"Node {slow_ids[0]} runs at {ledger.speeds[slow_ids[0]]:.0%} of normal speed."
        max_load = math.inf if node_count or job.is_overcommitted else job.overload_limit
        move = Move("overload", reason, job.demand, min_node_count=node_count, max_peak_load=max_load)
        if job.lacks_metrics or not job.can_rescale(now_s):
            if node_count:
                cycle.request_nodes(job, move)
            return
        is_urgent = self._is_urgent(job)
        is_due = now_s - since_s >= cycle.settings.timing.migration_delay_s
        is_required = is_urgent or node_count or name in self._interim_jobs
        if not (is_required or (is_due and self._is_transfer_due(cycle, job, move, since_s))):
            return
        if is_urgent and _try_leaving_nodes(cycle, job, move, slow_ids):
            return
        if name not in cycle.pending_jobs:
            if not (try_migration(cycle, job, move) or cycle.reserve_move(job, move)) and peak_load:
                cycle.underprovisioned_jobs.add(name)
            if name not in cycle.pending_jobs:
                self._node_counts_before_loss.pop(name, None)
        if peak_load and name not in cycle.accepted and (is_urgent or name not in cycle.pending_jobs):
            self._level_job(cycle, job, move, peak_load)

    def _is_transfer_due(self, cycle: Cycle, job: ManagedJob, move: Move, since_s: float) -> bool:
        estimated_since_s, delay_s = self._transfer_delays.get(job, (None, 0.0))
        if estimated_since_s != since_s:
            target = cycle.find_future_placement(job, move) or job.current
            state_bytes = {name: group.state_bytes for name, group in job.demand.items()}
            node_bytes = max(get_transfer_bytes(job.current, target, state_bytes).values(), default=0)
            delay_s = node_bytes / TRANSFER_BYTES_PER_OVERLOAD_S
            self._transfer_delays[job] = since_s, delay_s
        return cycle.now_s >= since_s + delay_s

    def _level_job(self, cycle: Cycle, job: ManagedJob, move: Move, peak_load: float) -> None:
        failed_at_s, failed_load = self._failed_levellings.get(job, (-math.inf, 0.0))
        max_load = peak_load * (1 - MIN_LOAD_GAIN)
        is_due = cycle.now_s >= failed_at_s + LEVELLING_BACK_OFF_S or max_load > failed_load
        if is_due and not cycle.level_on_ready_nodes(job, move, max_load):
            self._failed_levellings[job] = cycle.now_s, peak_load
