"""The interface through which the controller starts and stops machines."""

import secrets
from abc import ABC, abstractmethod
from collections.abc import Collection, Sequence
from typing import NamedTuple


class ZoneChoice(NamedTuple):
    """Where a requested machine may start."""

    zone: str = ""  # empty if the provider chooses
    excluded_zones: tuple[str, ...] = ()  # only without zone


class ProviderError(Exception):
    """A node could not be started or stopped. The message names the cause."""


class NodeProvider(ABC):
    # True if agents run independently of the controller, and keep running after their release.
    is_pool = False

    def choose_node_id(self, idle_node_ids: Sequence[str]) -> str | None:
        """Return the ID of the next node, or None. idle_node_ids are the running agents not in use, best first."""
        return f"node-{secrets.token_hex(4)}"

    @abstractmethod
    async def start_node(self, node_id: str, choice: ZoneChoice) -> None:
        """Start a machine whose agent registers as node_id. Called at most once for each request."""

    @abstractmethod
    async def stop_node(self, node_id: str) -> None:
        """Stop the machine. It must also succeed if the machine is stopped, or never started."""

    def is_node_stopped(self, node_id: str) -> bool:
        """Return True only if the machine is known not to run."""
        return False

    async def watch_nodes(self) -> None:  # noqa: B027
        """Keep the answers of the other methods current. It runs for the length of the leader's term."""

    def list_node_ids(self) -> Collection[str]:
        """Return the machines that are known to exist. One without an allocation is adopted."""
        return ()

    def select_nodes_to_drain(self, node_startup_s: float, now_s: float) -> Collection[str]:
        """Return the nodes whose replacement would free a machine that several nodes share. Called in every cycle."""
        return ()

    def get_start_problem(self, node_id: str) -> str:
        """Return why a requested machine does not start, if that is known."""
        return ""
