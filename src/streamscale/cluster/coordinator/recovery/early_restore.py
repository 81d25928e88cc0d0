"""Plans a recovery before its nodes are lost, and has the survivors download for it. See journal/early-restore.md."""

import math
from collections import Counter
from typing import NamedTuple

from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery.assignment import plan_recovery
from streamscale.cluster.coordinator.recovery.segment_distribution import group_reads_by_slot, select_reads
from streamscale.graph.assignment import Assignment, get_node_ids
from streamscale.graph.assignment_change import describe_change
from streamscale.protocol.worker import Preload
from streamscale.scheduler.recovery import MAX_DIRECT_READER_COUNT

# A smaller restore takes little more than the store's latency.
MIN_LOST_BYTES = 32 << 20
# A false alarm costs the reads of a restore, so the next prediction is ignored until this time has passed.
FALSE_ALARM_INTERVAL_S = 60.0
# After this time, the nodes' free resources may have changed.
_PLAN_LIFETIME_S = 10.0


class _Plan(NamedTuple):
    base: Assignment
    lost_ids: set[str]
    assignment: Assignment
    time_s: float


class EarlyRestore:
    def __init__(self, context: JobContext) -> None:
        self._context = context
        self._plan: _Plan | None = None
        self._next_start_s = -math.inf

    def start_preload(self, leaving_ids: set[str], now_s: float) -> None:
        """Call it only while the job runs its committed assignment."""
        context, current = self._context, self._context.deployment.assignment
        node_ids = get_node_ids(current.placement)
        lost_ids = node_ids & leaving_ids
        lost_bytes = sum(context.measurements.state_bytes.values()) * len(lost_ids) / len(node_ids)
        if now_s < self._next_start_s or not lost_ids or lost_bytes < MIN_LOST_BYTES:
            return
        self._next_start_s = now_s + FALSE_ALARM_INTERVAL_S
        if (target := plan_recovery(context, Counter(), leaving_ids, now_s)) is None:
            return
        reads = group_reads_by_slot(select_reads(context, target, current, 0), target)
        if segments := {slot: each for slot, each in reads.items() if each and slot in context.workers}:
            change = describe_change(current, target)
            shares_reads = change.count_receivers() > MAX_DIRECT_READER_COUNT
            context.workers.send_segments(Preload(context.attempt, current.generation, change, shares_reads), segments)
            context.log_message(f"{len(segments)} workers preload the state of node {', '.join(sorted(lost_ids))}")
            self._plan = _Plan(current, lost_ids, target, now_s)

    def take_assignment(self, excluded_ids: set[str], now_s: float) -> Assignment | None:
        """Return the assignment that the workers have preloaded, if it is the right one without excluded_ids."""
        plan, self._plan, self._next_start_s = self._plan, None, -math.inf
        if plan is None or plan.base is not self._context.deployment.assignment:
            return None
        is_current = now_s < plan.time_s + _PLAN_LIFETIME_S and plan.lost_ids <= excluded_ids
        node_ids = get_node_ids(plan.assignment.placement)
        is_usable = node_ids.isdisjoint(excluded_ids) and all(node_id in self._context.nodes for node_id in node_ids)
        return plan.assignment if is_current and is_usable else None
