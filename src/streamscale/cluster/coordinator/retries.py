"""Decides when a job without an attempt tries again, and which nodes it avoids."""

from collections import Counter
from collections.abc import Iterable

from streamscale.cluster.coordinator.context import JobContext
from streamscale.cluster.coordinator.recovery import plan_recovery
from streamscale.graph.assignment import Assignment, get_node_ids

# A job that fits only on nodes that refused it waits this long for a controller before it asks them again.
REFUSAL_TIMEOUT_S = 10.0
MAX_BACKOFF_S = 30.0
# An attempt that commits after running for this long resets the back-off.
STABLE_ATTEMPT_S = 5.0
# One fault often fails several attempts in a row, because workers notice it before the coordinator does.
_IMMEDIATE_RETRY_COUNT = 3
# A single failed connection is usually a worker's exit that its agent has not reported yet.
_MAX_CONNECTION_FAILURE_COUNT = 2


class PartitionDetector:
    """Finds nodes that reach the coordinator but not each other. Replace it once an attempt is stable."""

    def __init__(self) -> None:
        self.avoided_nodes: set[str] = set()
        self._failure_counts = Counter[str]()  # by node

    def record_failure(self, sender_id: str, receiver_id: str) -> None:
        """Count a failed connection between two nodes that ended an attempt."""
        self._failure_counts.update((sender_id, receiver_id))
        suspect_id = max(receiver_id, sender_id, key=self._failure_counts.__getitem__)
        if self._failure_counts[suspect_id] >= _MAX_CONNECTION_FAILURE_COUNT:
            self.avoided_nodes.add(suspect_id)


class RetryPolicy:
    def __init__(self, context: JobContext) -> None:
        self.retry_at_s = 0.0
        self.reason = ""  # of the latest failure that delayed a retry
        self.lost_nodes: tuple[str, ...] = ()  # see JobSummary.lost_nodes
        self._context = context
        self._failure_count = 0
        self._partition_detector = PartitionDetector()
        self._refusal_counts = Counter[str]()  # by node, since the last successful launch
        self._refusals_expire_at_s = 0.0

    def record_failure(self, reason: str, is_persistent: bool, now_s: float) -> None:
        self._failure_count = max(self._failure_count, _IMMEDIATE_RETRY_COUNT if is_persistent else 0) + 1
        exponent = self._failure_count - _IMMEDIATE_RETRY_COUNT
        if exponent > 0:
            self.retry_at_s, self.reason = now_s + min(MAX_BACKOFF_S, 0.25 * 2 ** min(exponent, 16)), reason

    def record_cause(self, reason: str) -> None:
        """Replace the reason with that of a failure which was reported after its effects."""
        self.reason = reason

    def record_connection_failure(self, sender_id: str, receiver_id: str) -> None:
        self._partition_detector.record_failure(sender_id, receiver_id)

    def record_refusals(self, node_ids: Iterable[str], reason: str, now_s: float) -> None:
        self._refusal_counts.update(node_ids)
        self.record_failure(reason, False, now_s)
        self._refusals_expire_at_s = max(now_s, self.retry_at_s) + REFUSAL_TIMEOUT_S

    def clear_lost_nodes(self) -> None:
        self.lost_nodes = ()

    def record_workers_started(self) -> None:
        self._refusal_counts.clear()

    def reset_backoff(self) -> None:
        self.retry_at_s, self.reason, self._failure_count = 0.0, "", 0
        self._partition_detector = PartitionDetector()

    def plan_attempt(self, now_s: float) -> Assignment | None:
        """Return the assignment of the next attempt, or None if the job must wait."""
        context, self.lost_nodes = self._context, ()
        node_ids = get_node_ids(context.deployment.assignment.placement)
        missing_nodes = {node_id for node_id in node_ids if node_id not in context.nodes}
        if now_s < self.retry_at_s or (missing_nodes and context.nodes.is_in_grace_period(now_s)):
            return None
        avoided_nodes = self._partition_detector.avoided_nodes
        if assignment := plan_recovery(context, self._refusal_counts, avoided_nodes, now_s):
            return assignment
        if avoided_nodes:
            # The other nodes have no capacity, and the partition may have ended.
            self._partition_detector = PartitionDetector()
        else:
            self.lost_nodes = tuple(sorted(node_ids & {*missing_nodes, *self._refusal_counts}))
            if now_s >= self._refusals_expire_at_s:
                self._refusal_counts.clear()
        return None
