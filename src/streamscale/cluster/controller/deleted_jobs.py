"""Finds the deleted jobs whose code or history an earlier leader left in the checkpoint store."""

from collections.abc import Collection
from functools import cache

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.layout import ShardObjects, list_candidate_shards
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.controller.archive import ARCHIVE_PREFIX, FLEET_NAME
from streamscale.cluster.records import PROGRAM_PREFIX
from streamscale.storage.base import ObjectStore


def find_orphaned_names(store: ObjectStore, known_names: Collection[str]) -> list[str]:
    """Only the log tells a deleted job from one whose record was lost with the metadata store."""

    @cache
    def read_deleted_names(shard: str) -> set[str]:
        try:
            state, damage = ChainReader(ShardObjects(store, shard)).read_latest_state()
        except StoredFormatError:
            return set()
        return {name for name, job in state.jobs.items() if job.is_deleted and not damage}

    paths = (info.path for prefix in (ARCHIVE_PREFIX, PROGRAM_PREFIX) for info in store.list_objects(prefix))
    names = {path.partition("/")[2].partition("@")[0] for path in paths if "@" in path}
    return [
        name
        for name in sorted(names - {"", FLEET_NAME, *known_names})
        if {name in read_deleted_names(shard) for shard in list_candidate_shards(store, name)} == {True}
    ]
