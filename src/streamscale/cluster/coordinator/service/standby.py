"""Follows the logs of the large shards that this coordinator would adopt. See journal/wide-outage.md."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.replica import LogReplica
from streamscale.checkpoint.shard_state import ShardState
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.storage.base import ObjectStore, StoreError

# A shard with fewer segments is read in about 0.2 s, which is not worth a second copy and its requests.
MIN_FOLLOWED_SEGMENT_COUNT = 10_000
FOLLOW_INTERVAL_S = 3.0


def needs_standby(state: ShardState) -> bool:
    return sum(catalog.entry_count for catalog in state.catalogs.values()) >= MIN_FOLLOWED_SEGMENT_COUNT


class Standby:
    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        self._replicas: dict[str, LogReplica] = {}  # by shard
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

    async def run(self, list_shards: Callable[[], set[str]]) -> None:
        previous_shards = set[str]()
        while True:
            # A failed peer's shards are no longer listed when their takeover starts.
            shards = list_shards()
            self._replicas = {
                shard: each for shard, each in self._replicas.items() if shard in shards | previous_shards
            }
            for shard in shards:
                await self._update_replica(shard)
            previous_shards = shards
            await asyncio.sleep(FOLLOW_INTERVAL_S)

    async def take_replica(self, shard: str) -> LogReplica | None:
        async with self._locks[shard]:
            return self._replicas.pop(shard, None)

    async def _update_replica(self, shard: str) -> None:
        async with self._locks[shard]:
            replica = self._replicas.setdefault(shard, LogReplica(ShardObjects(self._store, shard)))
            with suppress(StoreError, StoredFormatError):  # a takeover reports them
                await asyncio.to_thread(replica.apply_final_entries)
