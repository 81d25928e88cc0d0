"""Takes nodes from a pool of agents that are already running."""

from collections.abc import Sequence

from streamscale.cluster.providers.base import NodeProvider, ZoneChoice


class PoolProvider(NodeProvider):
    is_pool = True

    def choose_node_id(self, idle_node_ids: Sequence[str]) -> str | None:
        return next(iter(idle_node_ids), None)

    async def start_node(self, node_id: str, choice: ZoneChoice) -> None:
        """The agent is already running."""

    async def stop_node(self, node_id: str) -> None:
        """The agent stays in the pool."""
