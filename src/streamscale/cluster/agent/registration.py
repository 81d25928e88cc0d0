"""Keeps the node's record in the metadata store."""

import asyncio

import structlog

from streamscale.cluster.metadata.base import MetadataStore, MetadataUnavailableError
from streamscale.cluster.metadata.lease import Lease
from streamscale.cluster.records import NODE_PREFIX, NodeRecord, encode_record

NODE_LEASE_TTL_S = 5.0
_RETRY_DELAY_S = 0.5

logger = structlog.get_logger()


async def keep_registered(metadata: MetadataStore, record: NodeRecord) -> None:
    """Register again whenever the lease has expired. Cancellation removes the record."""
    while True:
        try:
            lease = await Lease.grant(metadata, NODE_LEASE_TTL_S)
            try:
                await metadata.put(NODE_PREFIX + record.node_id, encode_record(record), lease_id=lease.id)
                logger.info("node registered", address=record.address)
                await lease.lost.wait()
            finally:
                await lease.revoke()
        except MetadataUnavailableError as error:
            logger.warning("cannot register the node", reason=str(error))
            await asyncio.sleep(_RETRY_DELAY_S)
