"""Ties a metadata store to one checkpoint store, so that a missing or different one never passes for a new one."""

import asyncio

from streamscale.checkpoint.identity import create_cluster_id, load_cluster_id
from streamscale.cluster.metadata.base import ABSENT_REVISION, MetadataStore
from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectNotFoundError, ObjectStore

_CLUSTER_ID_KEY = "cluster-id"


async def bind_store(metadata: MetadataStore, store: ObjectStore) -> str:
    """Return the ID of the cluster's checkpoint store. Only a cluster that has none yet initializes store."""
    while (entry := await metadata.get(_CLUSTER_ID_KEY)) is None:
        cluster_id = await asyncio.to_thread(create_cluster_id, store)
        await metadata.compare_and_swap(_CLUSTER_ID_KEY, ABSENT_REVISION, cluster_id.encode())
    return entry.value.decode()


async def verify_store_binding(metadata: MetadataStore, store: ObjectStore) -> None:
    """Raise InvalidInputError unless store is the cluster's checkpoint store."""
    expected_id = await bind_store(metadata, store)
    try:
        cluster_id = await asyncio.to_thread(load_cluster_id, store)
    except ObjectNotFoundError:
        cluster_id = None
    if cluster_id != expected_id:
        raise InvalidInputError(
            f"checkpoint store {store.url} has cluster ID {cluster_id}, but the metadata store belongs to "
            f"cluster {expected_id}; use or restore that cluster's checkpoint store"
        )
