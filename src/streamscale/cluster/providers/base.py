"""The interface through which the controller starts and stops machines."""

import secrets
from abc import ABC, abstractmethod
from collections.abc import Collection


class ProviderError(Exception):
    """A node could not be started or stopped. The message names the cause."""


class NodeProvider(ABC):
    # True if agents run independently of the controller, and keep running after their release.
    is_pool = False

    def choose_node_id(self, idle_node_ids: Collection[str]) -> str | None:
        """Return the ID of the next node, or None if there is none. idle_node_ids are running agents not in use."""
        return f"node-{secrets.token_hex(4)}"

    @abstractmethod
    async def start_node(self, node_id: str) -> None:
        """Start a machine whose agent registers as node_id. Called at most once for each request."""

    @abstractmethod
    async def stop_node(self, node_id: str) -> None:
        """Stop the machine. It must also succeed if the machine is stopped, or never started."""

    def is_node_stopped(self, node_id: str) -> bool:
        """Return True only if the machine is known not to run."""
        return False
