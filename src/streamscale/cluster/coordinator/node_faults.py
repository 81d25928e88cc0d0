"""The connected nodes that one job avoids, because they cannot reach each other or their workers keep stopping."""

from collections import Counter
from collections.abc import Container

FAULT_RETENTION_S = 300.0
# One closed connection is usually a worker's exit that its agent has not reported yet.
_MAX_CLOSED_CONNECTION_COUNT = 2


class NodeFaults:
    """A fault is a set of nodes on which the job cannot run together. Its first node is the more likely cause."""

    def __init__(self, connected_nodes: Container[str]) -> None:
        self._connected_nodes = connected_nodes
        self._fault_times_s: dict[tuple[str, ...], float] = {}
        self._closed_connection_counts = Counter[str]()  # by node, since the last stable attempt
        self._stop_times_s: dict[str, float] = {}  # by node

    def record_broken_link(self, suspect_id: str, other_id: str, now_s: float) -> None:
        is_reverse_known = (other_id, suspect_id) in self._fault_times_s
        self._fault_times_s[(other_id, suspect_id) if is_reverse_known else (suspect_id, other_id)] = now_s

    def record_closed_connection(self, sender_id: str, receiver_id: str, now_s: float) -> None:
        counts = self._closed_connection_counts
        counts.update((sender_id, receiver_id))
        other_id, suspect_id = sorted((sender_id, receiver_id), key=counts.__getitem__)
        if counts[suspect_id] >= _MAX_CLOSED_CONNECTION_COUNT:
            self.record_broken_link(suspect_id, other_id, now_s)

    def record_stopped_worker(self, node_id: str, now_s: float) -> None:
        """The first is replaced on its own slot, which keeps the job's capacity."""
        self._stop_times_s = {
            each: time_s for each, time_s in self._stop_times_s.items() if now_s - time_s < FAULT_RETENTION_S
        }
        if node_id in self._stop_times_s:
            self._fault_times_s[node_id,] = now_s
        self._stop_times_s[node_id] = now_s

    def record_stable_attempt(self, node_ids: Container[str]) -> None:
        """Forget the faults that a checkpoint of workers on node_ids disproves."""
        self._closed_connection_counts.clear()
        for fault in [fault for fault in self._fault_times_s if all(node_id in node_ids for node_id in fault)]:
            del self._fault_times_s[fault]

    def select_avoided_nodes(self, now_s: float) -> set[str]:
        """Return few nodes that include one of each fault, so a node that reaches no other is avoided alone."""
        self._fault_times_s = {
            fault: time_s
            for fault, time_s in self._fault_times_s.items()
            if now_s - time_s < FAULT_RETENTION_S and all(node_id in self._connected_nodes for node_id in fault)
        }
        faults, avoided_nodes = list(self._fault_times_s), set()
        while faults:
            ((node_id, _),) = Counter(node_id for fault in faults for node_id in fault).most_common(1)
            avoided_nodes.add(node_id)
            faults = [fault for fault in faults if node_id not in fault]
        return avoided_nodes
