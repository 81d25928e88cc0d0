"""The stored record of each node request, from which node time is billed."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import Literal

import msgspec
import structlog
from msgspec.structs import replace

from streamscale.cluster.api import NodeLedgerEntry
from streamscale.cluster.controller.election import Term
from streamscale.cluster.metadata.base import ABSENT_REVISION, MetadataUnavailableError
from streamscale.cluster.records import decode_record

ALLOCATION_PREFIX = "controller/allocations/"
LEDGER_RETENTION_S = 2 * 86400.0

logger = structlog.get_logger()


class Allocation(msgspec.Struct, frozen=True):
    """One request for a node, until its release. Released allocations form the ledger."""

    node_id: str
    requested_at_s: float
    state: Literal["starting", "ready", "releasing", "released"] = "starting"
    is_draining: bool = False
    released_at_s: float | None = None
    drained_instance_id: str | None = None  # of the agent process that was registered when the drain was requested
    zone: str = ""  # the requested one, and then its agent's

    @property
    def key(self) -> str:
        return f"{ALLOCATION_PREFIX}{self.node_id}/{self.requested_at_s:.6f}"


@dataclass
class HeldNode:
    allocation: Allocation
    revision: int = ABSENT_REVISION
    operation: asyncio.Task[None] | None = None  # at most one write or side effect runs for a node
    lost_since_s: float | None = None
    suspected_until_s: float = 0.0
    is_release_requested: bool = False
    releasing_since_s: float | None = None

    @property
    def state(self) -> str:
        if self.is_release_requested or self.allocation.state == "releasing":
            return "releasing"
        if self.lost_since_s is not None:
            return "lost"
        return "draining" if self.allocation.is_draining else self.allocation.state


class AllocationStore:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._released: dict[str, HeldNode] = {}  # by allocation key, in order of release

    async def load_nodes(self) -> list[HeldNode]:
        """Return every stored allocation, released or not, in the order of their last writes."""
        entries = sorted(await self._term.metadata.list_entries(ALLOCATION_PREFIX), key=lambda entry: entry.revision)
        return [HeldNode(decode_record(entry.value, Allocation), entry.revision) for entry in entries]

    async def save_allocation(self, node: HeldNode, **changes: object) -> None:
        allocation = replace(node.allocation, **changes)
        if allocation != node.allocation or node.revision == ABSENT_REVISION:
            node.revision = await self._term.put_record(allocation.key, node.revision, allocation)
            node.allocation = allocation
            logger.info("node state changed", node_id=allocation.node_id, state=allocation.state)

    def record_release(self, node: HeldNode) -> None:
        self._released[node.allocation.key] = node

    def was_released(self, node_id: str) -> bool:
        """Return whether a node with node_id was released within LEDGER_RETENTION_S."""
        return any(node.allocation.node_id == node_id for node in self._released.values())

    def build_ledger(self, held_nodes: Iterable[HeldNode]) -> list[NodeLedgerEntry]:
        allocations = [node.allocation for node in (*self._released.values(), *held_nodes)]
        return [
            NodeLedgerEntry(node_id=item.node_id, requested_at_s=item.requested_at_s, released_at_s=item.released_at_s)
            for item in sorted(allocations, key=lambda item: item.requested_at_s)
        ]

    async def prune_ledger(self, now_s: float) -> None:
        with suppress(MetadataUnavailableError):
            for key, node in list(self._released.items()):
                if now_s - (node.allocation.released_at_s or now_s) < LEDGER_RETENTION_S:
                    return
                await self._term.metadata.delete(key, node.revision)
                del self._released[key]
