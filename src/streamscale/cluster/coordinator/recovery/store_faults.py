"""Finds the nodes that cannot reach a checkpoint store which works for others. No I/O."""

from collections.abc import Callable
from dataclasses import dataclass

from streamscale.backoff import compute_backoff_s
from streamscale.cluster.coordinator.recovery.liveness import SilenceDetector

# The coordinator's consecutive writes during which none of the node's probes succeeds. A slow store slows both.
MIN_WRITE_COUNT = 5
# The minimum duration of those writes, relative to the node's silence timeout.
_TIMEOUT_FRACTION = 0.25
# That duration doubles with each sign of an overloaded store: another suspect, or a verdict that has not made jobs
# commit again. A wrong verdict rolls jobs back, which repeats their load on the store, so they might never commit.
_MAX_WAIT_S = 128.0


@dataclass(slots=True)
class _Suspect:
    error: str
    reported_at_s: float
    # Of the coordinator's successful writes since its last failed one.
    write_count: int = 0
    first_write_at_s: float = 0.0


class StoreFaultDetector:
    def __init__(self, liveness: SilenceDetector, count_nodes: Callable[[], int]) -> None:
        self.faults: dict[str, str] = {}  # the reason by node ID, until the node reaches the store again
        self._liveness = liveness
        self._count_nodes = count_nodes
        self._suspects: dict[str, _Suspect] = {}
        self._verdict_count = 0  # since the last reset_backoff call

    def record_status(self, node_id: str, store_error: str, now_s: float) -> None:
        if not store_error:
            self.remove_node(node_id)
        elif node_id not in self.faults:
            self._suspects.setdefault(node_id, _Suspect(store_error, now_s)).error = store_error

    def remove_node(self, node_id: str) -> None:
        self._suspects.pop(node_id, None)
        self.faults.pop(node_id, None)

    def get_suspects(self) -> set[str]:
        return set(self._suspects)

    def reset_backoff(self) -> None:
        """A suspect's job has committed since its last rollback, so verdicts have not kept it from progressing."""
        self._verdict_count = 0

    def needs_write(self) -> bool:
        """If most nodes cannot reach the store, moving subtasks between them does not help."""
        return bool(self._suspects) and 2 * (len(self._suspects) + len(self.faults)) <= self._count_nodes()

    def record_write(self, has_succeeded: bool, now_s: float) -> list[str]:
        """Count a probe of the coordinator's own, and return the nodes whose fault it confirms."""
        node_ids = []
        for node_id, suspect in self._suspects.items():
            suspect.write_count = suspect.write_count + 1 if has_succeeded else 0
            if suspect.write_count <= 1:
                suspect.first_write_at_s = now_s
            # After an outage of the store, the node's retries can be backed off by as long as it lasted.
            outage_s = suspect.first_write_at_s - suspect.reported_at_s
            min_wait_s = _TIMEOUT_FRACTION * self._liveness.get_timeout_s(node_id, now_s)
            backoff_s = compute_backoff_s(len(self._suspects) + self._verdict_count, min_wait_s, _MAX_WAIT_S)
            wait_s = max(outage_s, backoff_s)
            is_overdue = self._liveness.get_heartbeat_time_s(node_id) >= suspect.first_write_at_s + wait_s
            if suspect.write_count >= MIN_WRITE_COUNT and is_overdue and self.needs_write():
                node_ids.append(node_id)
        for node_id in node_ids:
            self._verdict_count += 1
            self.faults[node_id] = (
                f"node {node_id} cannot reach the checkpoint store: {self._suspects.pop(node_id).error}"
            )
        return node_ids
