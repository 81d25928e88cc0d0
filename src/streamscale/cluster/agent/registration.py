"""Keeps the node's record in the metadata store."""

import asyncio
import time
from collections.abc import Callable
from functools import cache

import msgspec
import structlog

from streamscale.cluster.metadata.base import MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.lease import Lease
from streamscale.cluster.records import NODE_PREFIX, NodeRecord, encode_record

NODE_LEASE_TTL_S = 5.0
_RETRY_DELAY_S = 0.5

logger = structlog.get_logger()


async def keep_registered(
    metadata: MetadataStore, record: NodeRecord, terminating: asyncio.Event | None = None, drain_timeout_s: float = 0.0
) -> None:
    """Register again whenever the lease has expired, and once terminating is set. Cancellation removes the record."""
    terminating = terminating or asyncio.Event()

    @cache
    def get_exit_time_s() -> float:
        return time.time() + drain_timeout_s

    while True:
        try:
            lease = await Lease.grant(metadata, NODE_LEASE_TTL_S)
            try:
                await _keep_record_current(metadata, lease, record, terminating, get_exit_time_s)
            finally:
                await lease.revoke()
        except MetadataUnavailableError as error:
            logger.warning("cannot register the node", reason=str(error))
            await asyncio.sleep(_RETRY_DELAY_S)


async def _keep_record_current(
    metadata: MetadataStore,
    lease: Lease,
    record: NodeRecord,
    terminating: asyncio.Event,
    get_exit_time_s: Callable[[], float],
) -> None:
    """Return once the lease is lost."""
    while not lease.lost.is_set():
        record = msgspec.structs.replace(record, exit_at_s=get_exit_time_s() if terminating.is_set() else None)
        await metadata.put(NODE_PREFIX + record.node_id, encode_record(record), lease_id=lease.id)
        logger.info("node registered", address=record.address, exit_at_s=record.exit_at_s)
        events = [lease.lost] if record.exit_at_s else [lease.lost, terminating]
        waiters = [asyncio.create_task(event.wait()) for event in events]
        try:
            await asyncio.wait(waiters, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for waiter in waiters:
                waiter.cancel()
