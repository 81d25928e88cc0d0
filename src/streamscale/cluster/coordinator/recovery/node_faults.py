"""The connected nodes that one job avoids, because they cannot reach each other or keep failing its workers."""

from collections import Counter
from collections.abc import Container
from typing import NamedTuple

FAULT_RETENTION_S = 300.0
# One closed connection is usually a worker's exit that its agent has not reported yet.
_MAX_CLOSED_CONNECTION_COUNT = 2
# The reports of one interruption arrive within this time of each other.
_INTERRUPTION_S = 1.5


class _Reports(NamedTuple):
    first_s: float
    last_s: float

    def is_transient(self, interrupted_at_s: float) -> bool:
        """Return whether the interruption at interrupted_at_s explains all of them."""
        return max(abs(self.first_s - interrupted_at_s), abs(self.last_s - interrupted_at_s)) < _INTERRUPTION_S


class NodeFaults:
    """A fault is a set of nodes on which the job cannot run together. Its first node is the more likely cause."""

    def __init__(self, connected_nodes: Container[str]) -> None:
        self._connected_nodes = connected_nodes
        self._faults: dict[tuple[str, ...], _Reports] = {}
        self._closed_connection_counts = Counter[str]()  # by node, since the last stable attempt
        self._failure_times_s: dict[str, float] = {}  # by node

    def record_broken_link(self, suspect_id: str, other_id: str, now_s: float) -> None:
        is_reverse_known = (other_id, suspect_id) in self._faults
        self._record_fault((other_id, suspect_id) if is_reverse_known else (suspect_id, other_id), now_s)

    def record_closed_connection(self, sender_id: str, receiver_id: str, now_s: float) -> None:
        counts = self._closed_connection_counts
        counts.update((sender_id, receiver_id))
        other_id, suspect_id = sorted((sender_id, receiver_id), key=counts.__getitem__)
        if counts[suspect_id] >= _MAX_CLOSED_CONNECTION_COUNT:
            self.record_broken_link(suspect_id, other_id, now_s)

    def record_worker_failure(self, node_id: str, now_s: float) -> None:
        """Count a stopped worker or a full disk. After the first the job stays, which keeps its capacity."""
        self._failure_times_s = {
            each: time_s for each, time_s in self._failure_times_s.items() if now_s - time_s < FAULT_RETENTION_S
        }
        if node_id in self._failure_times_s:
            self._record_fault((node_id,), now_s)
        self._failure_times_s[node_id] = now_s

    def record_stable_attempt(self, node_ids: Container[str]) -> None:
        """Forget the faults that a checkpoint of workers on node_ids disproves."""
        self._closed_connection_counts.clear()
        for fault in [fault for fault in self._faults if all(node_id in node_ids for node_id in fault)]:
            del self._faults[fault]

    def select_avoided_nodes(self, now_s: float) -> set[str]:
        """Return few nodes that include one of each fault, so a node that reaches no other is avoided alone.

        A brief interruption of the whole network breaks every link, so one interruption costs at most one node.
        """
        faults = self._faults = {
            fault: reports
            for fault, reports in self._faults.items()
            if now_s - reports.last_s < FAULT_RETENTION_S and all(node_id in self._connected_nodes for node_id in fault)
        }
        avoided_nodes = set()
        while faults:
            ((node_id, _),) = Counter(node_id for fault in faults for node_id in fault).most_common(1)
            avoided_nodes.add(node_id)
            time_s = min(reports.first_s for fault, reports in faults.items() if node_id in fault)
            faults = {key: each for key, each in faults.items() if node_id not in key and not each.is_transient(time_s)}
        return avoided_nodes

    def _record_fault(self, node_ids: tuple[str, ...], now_s: float) -> None:
        self._faults[node_ids] = self._faults.get(node_ids, _Reports(now_s, now_s))._replace(last_s=now_s)
