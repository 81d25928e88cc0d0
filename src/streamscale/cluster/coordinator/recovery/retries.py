"""Decides when a job without an attempt tries again, and which nodes it avoids."""

from collections import Counter
from collections.abc import Iterable

from streamscale.backoff import compute_backoff_s
from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery.assignment import plan_recovery
from streamscale.cluster.coordinator.recovery.early_restore import EarlyRestore
from streamscale.cluster.coordinator.recovery.node_faults import NodeFaults
from streamscale.graph.assignment import Assignment, get_node_ids

# A job that fits only on nodes that refused it or failed waits this long for a controller before it tries them again.
REFUSAL_TIMEOUT_S = 10.0
MAX_BACKOFF_S = 30.0
# An attempt that commits after running for this long resets the back-off.
STABLE_ATTEMPT_S = 5.0
# One fault often fails several attempts in a row, because workers notice it before the coordinator does.
_IMMEDIATE_RETRY_COUNT = 3


class RetryPolicy:
    def __init__(self, context: JobContext) -> None:
        self.retry_at_s = 0.0
        self.reason = ""  # of the latest failure that delayed a retry
        self.lost_nodes: tuple[str, ...] = ()  # see JobSummary.lost_nodes
        self.node_faults = NodeFaults(context.nodes)
        self.early_restore = EarlyRestore(context)
        self._context = context
        self._failed_at_s = 0.0
        self._failure_count = 0
        self._refusal_counts = Counter[str]()  # by node, since the last successful launch

    def record_failure(self, reason: str, is_persistent: bool, now_s: float) -> None:
        self._failure_count = max(self._failure_count, _IMMEDIATE_RETRY_COUNT if is_persistent else 0) + 1
        self._failed_at_s = now_s
        if delay_s := compute_backoff_s(self._failure_count - _IMMEDIATE_RETRY_COUNT, 0.5, MAX_BACKOFF_S):
            self.retry_at_s, self.reason = now_s + delay_s, reason

    def record_cause(self, reason: str) -> None:
        """Replace the reason with that of a failure which was reported after its effects."""
        self.reason = reason

    def record_refusals(self, node_ids: Iterable[str], reason: str, now_s: float) -> None:
        self._refusal_counts.update(node_ids)
        self.record_failure(reason, False, now_s)

    def clear_lost_nodes(self) -> None:
        self.lost_nodes = ()

    def record_workers_started(self) -> None:
        self._refusal_counts.clear()

    def reset_backoff(self) -> None:
        self.retry_at_s, self.reason, self._failure_count = 0.0, "", 0

    def select_avoided_nodes(self, now_s: float) -> set[str]:
        """Return the connected nodes on which the job cannot run."""
        return self.node_faults.select_avoided_nodes(now_s) | self._context.nodes.get_faulty_nodes()

    def plan_attempt(self, now_s: float) -> Assignment | None:
        """Return the assignment of the next attempt, or None if the job must wait."""
        context, self.lost_nodes = self._context, ()
        node_ids = get_node_ids(context.deployment.assignment.placement)
        missing_nodes = {node_id for node_id in node_ids if node_id not in context.nodes}
        if now_s < self.retry_at_s or (missing_nodes and context.nodes.liveness.is_in_grace_period(now_s)):
            return None
        avoided_nodes = self.select_avoided_nodes(now_s)
        # No attempt can start on a silent node, and nodes that fail together are declared lost one after another.
        # The job leaves one that its peers cannot reach whatever the verdict, which can take seconds on a noisy host.
        if not node_ids.isdisjoint(context.nodes.liveness.get_unanswered_suspects() - avoided_nodes):
            return None
        # The job uses these only if it fits nowhere else.
        unreliable_nodes = context.nodes.vacating_ids | (context.nodes.flaps.get_flapping_nodes(now_s) - node_ids)
        excluded_nodes = missing_nodes | avoided_nodes | unreliable_nodes | self._refusal_counts.keys()
        assignment = self.early_restore.take_assignment(excluded_nodes, now_s)
        if assignment is None and unreliable_nodes:
            assignment = plan_recovery(context, self._refusal_counts, avoided_nodes | unreliable_nodes, now_s)
        assignment = assignment or plan_recovery(context, self._refusal_counts, avoided_nodes, now_s)
        if assignment is None and now_s >= max(self._failed_at_s, self.retry_at_s) + REFUSAL_TIMEOUT_S:
            # Only an attempt shows whether these faults have ended.
            faulty_nodes = context.nodes.get_faulty_nodes()
            if self._refusal_counts or avoided_nodes != faulty_nodes:
                self._refusal_counts.clear()
                assignment = plan_recovery(context, self._refusal_counts, faulty_nodes, now_s)
        if assignment is None:
            self.lost_nodes = tuple(sorted(node_ids & {*missing_nodes, *avoided_nodes, *self._refusal_counts}))
        return assignment
