"""Which registered agents have been slow or partly unreachable, and which a pool should choose next."""

import time
from collections.abc import Collection, Mapping

# A node is drained, and an idle agent is not requested, for this long after a coordinator reports its partial failure.
PARTIAL_FAILURE_TIMEOUT_S = 15.0
# A slow node is not replaced by a pool agent that was itself slow or failed within this time.
UNHEALTHY_AGENT_TIMEOUT_S = 600.0

AgentRank = tuple[float, int]


class AgentHealth:
    def __init__(self, agent_ids: Collection[str]) -> None:
        """agent_ids is a live view of the registered agents."""
        self._agent_ids = agent_ids
        self._unhealthy_at_s: dict[str, float] = {}  # by agent: when it was last released as slow, or reported failed
        self._failed_until_s: dict[str, float] = {}  # by agent, whether it is a node or idle
        self._flapping_until_s: dict[str, float] = {}  # by node ID; it outlasts the agent's registration

    def record_partial_failures(self, node_ids: Collection[str], now_s: float) -> None:
        """Drain and replace nodes that run, but cannot reach the store or a peer."""
        self.record_unhealthy_nodes(node_ids, now_s)
        self._failed_until_s |= {key: now_s + PARTIAL_FAILURE_TIMEOUT_S for key in node_ids if key in self._agent_ids}

    def record_flapping_nodes(self, node_ids: Collection[str], now_s: float) -> None:
        self.record_unhealthy_nodes(node_ids, now_s)
        self._flapping_until_s = {key: time_s for key, time_s in self._flapping_until_s.items() if now_s < time_s}
        self._flapping_until_s |= dict.fromkeys(node_ids, now_s + PARTIAL_FAILURE_TIMEOUT_S)

    def is_flapping(self, node_id: str) -> bool:
        return time.time() < self._flapping_until_s.get(node_id, 0.0)

    def record_unhealthy_nodes(self, node_ids: Collection[str], now_s: float) -> None:
        """Make their agents the last choice of a pool."""
        self._unhealthy_at_s |= {key: now_s for key in node_ids if key in self._agent_ids}

    def remove_agent(self, node_id: str) -> None:
        self._unhealthy_at_s.pop(node_id, None)
        self._failed_until_s.pop(node_id, None)

    def has_partial_failure(self, node_id: str) -> bool:
        return time.time() < self._failed_until_s.get(node_id, 0.0)

    def is_healthy(self, node_id: str) -> bool:
        return time.time() - self._unhealthy_at_s.get(node_id, 0.0) > UNHEALTHY_AGENT_TIMEOUT_S

    def rank_agents(self, slot_counts: Mapping[str, int]) -> dict[str, AgentRank]:
        """Return the agents without a partial failure, by ID. Large ones rank first, and slow or failed ones last."""
        working_ids = (key for key in sorted(slot_counts) if not self.has_partial_failure(key))
        return {key: (self._unhealthy_at_s.get(key, 0.0), -slot_counts[key]) for key in working_ids}
