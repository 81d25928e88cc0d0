"""Finds the nodes that keep failing and returning. No I/O."""

# A node flaps if it has ended attempts twice within this time, and until this time after its last loss.
FLAP_WINDOW_S = 600.0


class FlapDetector:
    """A single loss does not count: the node may only have been paused, and a replacement takes minutes."""

    def __init__(self) -> None:
        self._lost_at_s: dict[str, float] = {}  # by node ID
        self._flapping_until_s: dict[str, float] = {}

    def record_loss(self, node_id: str, now_s: float) -> None:
        self._lost_at_s = {key: time_s for key, time_s in self._lost_at_s.items() if now_s - time_s < FLAP_WINDOW_S}
        if node_id in self._lost_at_s:
            self._flapping_until_s[node_id] = now_s + FLAP_WINDOW_S
        self._lost_at_s[node_id] = now_s

    def get_flapping_nodes(self, now_s: float) -> set[str]:
        self._flapping_until_s = {key: time_s for key, time_s in self._flapping_until_s.items() if now_s < time_s}
        return set(self._flapping_until_s)
