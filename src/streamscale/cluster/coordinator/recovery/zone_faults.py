"""Keeps a recovery off the nodes that have probably failed with their zone. No I/O. See journal/zones.md."""

from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S

# Nodes whose last heartbeats are at most this far apart have failed together.
_COMMON_FAULT_WINDOW_S = 4 * HEARTBEAT_INTERVAL_S


class ZoneFaultDetector:
    """An idle node is polled only every few seconds, so it still looks responsive after its zone has failed."""

    def __init__(self) -> None:
        self._latest_losses: dict[str, tuple[str, float]] = {}  # by zone: the node ID and its last heartbeat
        self._failed_at_s: dict[str, float] = {}  # by zone

    def record_loss(self, node_id: str, zone: str, heartbeat_s: float) -> None:
        previous_id, previous_s = self._latest_losses.get(zone, (node_id, heartbeat_s))
        self._latest_losses[zone] = (node_id, heartbeat_s)
        if zone and previous_id != node_id and abs(heartbeat_s - previous_s) <= _COMMON_FAULT_WINDOW_S:
            self._failed_at_s[zone] = max(heartbeat_s, previous_s) + HEARTBEAT_INTERVAL_S

    def is_unconfirmed(self, zone: str, heartbeat_s: float) -> bool:
        """Return whether a node with that last heartbeat has been silent since other nodes of its zone failed."""
        return zone in self._failed_at_s and heartbeat_s <= self._failed_at_s[zone]
