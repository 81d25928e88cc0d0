"""Spreads node requests over zones, and keeps them out of a zone that has failed. No I/O. See journal/zones.md."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence

from streamscale.cluster.controller.agent_health import AgentRank
from streamscale.cluster.controller.allocations import HeldNode
from streamscale.cluster.providers.base import ZoneChoice

# A failed zone gets no request for this long. It then gets one at a time, until a node in it works.
ZONE_RETRY_DELAY_S = 600.0


class ZoneTracker:
    def __init__(self, nodes: Mapping[str, HeldNode], configured_zones: Sequence[str]) -> None:
        """nodes is a live view of the held nodes. Without configured_zones, the provider chooses a node's zone."""
        self._nodes = nodes
        self._configured_zones = configured_zones
        self._failed_at_s: dict[str, float] = {}  # by zone

    def observe_losses(self, now_s: float) -> None:
        """A zone has failed once half of the nodes that ran in it are lost."""
        balances = Counter[str]()
        nodes = [node for node in self._nodes.values() if node.allocation.zone and node.state in ("ready", "lost")]
        for node in nodes:
            balances[node.allocation.zone] += 1 if node.state == "lost" else -1
        self._failed_at_s |= {zone: now_s for zone, balance in balances.items() if balance >= 0}

    def record_working_node(self, zone: str) -> None:
        """A node has started in zone, or has returned."""
        self._failed_at_s.pop(zone, None)

    def record_start_failure(self, zone: str, now_s: float) -> None:
        """Without a zone, the request may have failed because the failed zones were excluded."""
        if zone:
            self._failed_at_s[zone] = now_s
        else:
            self._failed_at_s.clear()

    def choose_zone(self, now_s: float) -> ZoneChoice:
        failed_zones, counts = self._list_failed_zones(now_s), self._count_nodes()
        if not self._configured_zones:
            has_other_zone = bool(counts.keys() - failed_zones - {""})
            return ZoneChoice(excluded_zones=tuple(sorted(failed_zones)) if has_other_zone else ())
        requested_zones = {node.allocation.zone for node in self._nodes.values() if node.state == "starting"}
        failed_zones |= self._failed_at_s.keys() & requested_zones

        def get_rank(zone: str) -> tuple[float, int]:
            return self._failed_at_s[zone] if zone in failed_zones else -math.inf, counts[zone]

        return ZoneChoice(min(self._configured_zones, key=get_rank))

    def sort_idle_agents(self, zones: Mapping[str, str], ranks: Mapping[str, AgentRank], now_s: float) -> list[str]:
        """Return the agents of zones: those in failed zones last, then by rank, then alternating between zones."""
        failed_zones, counts, keys = self._list_failed_zones(now_s), self._count_nodes(), {}
        for node_id in sorted(zones, key=ranks.__getitem__):
            zone = zones[node_id]
            counts[zone] += 1
            keys[node_id] = (zone in failed_zones, ranks[node_id], counts[zone])
        return sorted(keys, key=keys.__getitem__)

    def _list_failed_zones(self, now_s: float) -> set[str]:
        return {zone for zone, time_s in self._failed_at_s.items() if now_s - time_s < ZONE_RETRY_DELAY_S}

    def _count_nodes(self) -> Counter[str]:
        return Counter(node.allocation.zone for node in self._nodes.values() if node.state in ("starting", "ready"))
