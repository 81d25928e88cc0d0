"""Decides which connected nodes are silent. No I/O. See journal/failure-detection.md."""

from dataclasses import dataclass, field

from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S, KEEPALIVE_INTERVAL_S

# A node's timeout is _GAP_MULTIPLE times the longest recent gap in its heartbeats or in the coordinator's own checks.
MIN_SILENCE_TIMEOUT_S = 1.0
MAX_SILENCE_TIMEOUT_S = 4.0
_GAP_MULTIPLE = 3.5
_GAP_HALF_LIFE_S = 30.0
_INITIAL_DELAY_S = 0.35
# If most nodes are silent, the coordinator itself is more likely to be cut off, so it waits this long.
ISOLATION_TIMEOUT_S = 10.0
# After the coordinator's own start, stall or isolation, agents get this long to connect before their subtasks move.
RECONNECT_GRACE_S = 2.5
# Heartbeats grow with nodes times coordinators. Beyond this many nodes, whose heartbeats show that the coordinator is
# not isolated, one that has had no command for IDLE_TIMEOUT_S is polled instead.
MIN_HEARTBEAT_NODE_COUNT = 100
IDLE_TIMEOUT_S = 10.0
CHECK_INTERVAL_S = 0.1
_SUSPICION_S = 2 * HEARTBEAT_INTERVAL_S


@dataclass(slots=True)
class _PeakDelay:
    """The longest recent delay of a periodic event. It decays exponentially."""

    delay_s: float = 0.0
    time_s: float = 0.0

    def get_delay_s(self, now_s: float) -> float:
        return float(self.delay_s * 0.5 ** ((now_s - self.time_s) / _GAP_HALF_LIFE_S))

    def record_delay(self, delay_s: float, now_s: float) -> None:
        if delay_s > 0 and delay_s > self.get_delay_s(now_s):
            self.delay_s, self.time_s = min(delay_s, MAX_SILENCE_TIMEOUT_S / _GAP_MULTIPLE), now_s


@dataclass(slots=True)
class _Node:
    last_heartbeat_s: float
    commanded_at_s: float
    sent_at_s: float  # of the latest command or keepalive
    peak_delay: _PeakDelay = field(default_factory=_PeakDelay)
    is_polled: bool = False
    # Since the last heartbeat.
    is_probed: bool = False
    has_answered_probe: bool = False

    def get_silence_s(self, now_s: float) -> float:
        """Return the time since the last heartbeat, without the interval between polls."""
        return now_s - self.last_heartbeat_s - (KEEPALIVE_INTERVAL_S if self.is_polled else 0.0)

    def record_message(self, is_poll: bool, now_s: float) -> None:
        if self.is_polled and not is_poll:
            self.last_heartbeat_s = now_s  # its heartbeats are due only from now
        self.is_polled, self.sent_at_s = is_poll, now_s


class SilenceDetector:
    def __init__(self, now_s: float) -> None:
        self._nodes: dict[str, _Node] = {}
        self._suspects: dict[str, _Node] = {}  # as of the last check
        self._own_delay = _PeakDelay()
        self._checked_at_s = now_s
        self._heard_any_at_s = now_s
        self._isolated_until_s = now_s
        self._grace_until_s = now_s + RECONNECT_GRACE_S

    def add_node(self, node_id: str, now_s: float) -> None:
        if not self._nodes:
            self._grace_until_s = now_s + RECONNECT_GRACE_S
        self._nodes[node_id] = _Node(now_s, now_s, now_s, _PeakDelay(_INITIAL_DELAY_S, now_s))
        self._heard_any_at_s = now_s

    def remove_node(self, node_id: str) -> None:
        del self._nodes[node_id]
        self._suspects.pop(node_id, None)

    def record_heartbeat(self, node_id: str, now_s: float) -> None:
        node = self._nodes[node_id]
        node.peak_delay.record_delay(node.get_silence_s(now_s) - HEARTBEAT_INTERVAL_S, now_s)
        node.last_heartbeat_s = self._heard_any_at_s = now_s
        node.is_probed = node.has_answered_probe = False

    def record_command(self, node_id: str, now_s: float) -> None:
        node = self._nodes[node_id]
        node.commanded_at_s = now_s
        node.record_message(False, now_s)

    def record_probe_reply(self, node_id: str) -> None:
        """The agent has accepted a new connection, so its heartbeats are probably only waiting for a retransmission."""
        if (node := self._nodes.get(node_id)) and node.is_probed:
            node.has_answered_probe = True

    def plan_keepalives(self, now_s: float) -> dict[str, bool]:
        """Return NodeCommands.is_poll by node ID, for the nodes that are due a keepalive."""
        keepalives = {}
        for index, (node_id, node) in enumerate(self._nodes.items()):
            if now_s - node.sent_at_s > KEEPALIVE_INTERVAL_S - HEARTBEAT_INTERVAL_S:
                is_idle = now_s - node.commanded_at_s > IDLE_TIMEOUT_S
                node.record_message(is_idle and index >= MIN_HEARTBEAT_NODE_COUNT, now_s)
                keepalives[node_id] = node.is_polled
        return keepalives

    def plan_probes(self) -> list[str]:
        """Return, once for each silence, the nodes that had missed a heartbeat at the last find_silent_nodes call."""
        node_ids = [node_id for node_id, node in self._suspects.items() if not node.is_probed]
        for node_id in node_ids:
            self._nodes[node_id].is_probed = True
        return node_ids

    def get_unanswered_suspects(self) -> set[str]:
        """Return the nodes that have been probed, and have sent neither a reply nor a heartbeat since."""
        return {key for key, node in self._suspects.items() if node.is_probed and not node.has_answered_probe}

    def has_unprobed_suspect(self) -> bool:
        return not all(node.is_probed for node in self._suspects.values())

    def excuse_stall(self, duration_s: float) -> None:
        """The coordinator has spent duration_s on the suspects, which must not delay their verdict."""
        self._checked_at_s += min(duration_s, HEARTBEAT_INTERVAL_S)

    def find_silent_nodes(self, now_s: float) -> list[str]:
        """Return the nodes to declare lost. Call it every CHECK_INTERVAL_S."""
        stall_s, self._checked_at_s = now_s - self._checked_at_s - CHECK_INTERVAL_S, now_s
        self._own_delay.record_delay(stall_s - CHECK_INTERVAL_S, now_s)
        if stall_s > HEARTBEAT_INTERVAL_S:
            # Heartbeats that arrived while this process was not running are still unread.
            for node in self._nodes.values():
                node.last_heartbeat_s = min(now_s, node.last_heartbeat_s + stall_s)
        suspects = {node_id: node for node_id, node in self._nodes.items() if node.get_silence_s(now_s) > _SUSPICION_S}
        is_isolated = len(suspects) > 1 and 2 * _count_unpolled(suspects) > _count_unpolled(self._nodes)
        self._suspects = {} if is_isolated else suspects
        if is_isolated:
            self._isolated_until_s = now_s + RECONNECT_GRACE_S
        if is_isolated or stall_s > MAX_SILENCE_TIMEOUT_S:
            self._grace_until_s = now_s + RECONNECT_GRACE_S
        return [each for each, node in suspects.items() if node.get_silence_s(now_s) > self.get_timeout_s(each, now_s)]

    def get_timeout_s(self, node_id: str, now_s: float) -> float:
        node = self._nodes[node_id]
        if now_s < self._isolated_until_s:
            return ISOLATION_TIMEOUT_S
        if node.has_answered_probe or node.is_polled or len(self._nodes) == 1:
            return MAX_SILENCE_TIMEOUT_S
        gap_s = HEARTBEAT_INTERVAL_S + max(node.peak_delay.get_delay_s(now_s), self._own_delay.get_delay_s(now_s))
        return min(MAX_SILENCE_TIMEOUT_S, max(MIN_SILENCE_TIMEOUT_S, _GAP_MULTIPLE * gap_s))

    def get_heartbeat_time_s(self, node_id: str) -> float:
        return self._nodes[node_id].last_heartbeat_s

    def is_responsive(self, node_id: str, now_s: float) -> bool:
        return self._nodes[node_id].get_silence_s(min(now_s, self._checked_at_s)) < MIN_SILENCE_TIMEOUT_S

    def has_recent_heartbeat(self, now_s: float) -> bool:
        return bool(self._nodes) and now_s - self._heard_any_at_s <= MIN_SILENCE_TIMEOUT_S

    def is_in_grace_period(self, now_s: float) -> bool:
        """Return whether a missing node may only be missing because this coordinator was unreachable."""
        return now_s < self._grace_until_s or now_s - self._checked_at_s > MAX_SILENCE_TIMEOUT_S


def _count_unpolled(nodes: dict[str, _Node]) -> int:
    return sum(not node.is_polled for node in nodes.values())
