from contextlib import asynccontextmanager

from streamscale.cluster.metadata.factory import open_metadata_store


@asynccontextmanager
async def open_store(url, credentials=None):
    store = open_metadata_store(url, credentials)
    try:
        yield store
    finally:
        await store.close()
