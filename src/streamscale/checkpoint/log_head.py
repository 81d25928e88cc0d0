"""A recent committed position of a shard's log. Without it, lost last entries look as if they were never written."""

from contextlib import suppress

from streamscale.checkpoint.chain import LogDamagedError
from streamscale.checkpoint.layout import EntryKey, ShardObjects
from streamscale.checkpoint.manifest import LogPosition
from streamscale.checkpoint.versioning import StoredFormatError, decode_versioned, encode_versioned
from streamscale.storage.base import ObjectNotFoundError
from streamscale.versions import LOG_HEAD_FORMAT


def write_head(objects: ShardObjects, position: LogPosition) -> None:
    """A write that applies late only moves the head back, which is safe."""
    objects.store.put(_get_path(objects), encode_versioned(position, LOG_HEAD_FORMAT.get_written_version()))


def read_head(objects: ShardObjects) -> LogPosition:
    with suppress(ObjectNotFoundError, StoredFormatError):
        return decode_versioned(objects.store.get(_get_path(objects)), LogPosition, LOG_HEAD_FORMAT.latest_version)
    return LogPosition()


def find_lost_entries(objects: ShardObjects, head: LogPosition, end: LogPosition) -> LogDamagedError | None:
    """head must have been read before the entries up to end. A repair's new term supersedes it."""
    head_key = EntryKey(head.term_number, head.sequence)
    if head_key <= EntryKey(end.term_number, end.sequence):
        return None
    path = objects.get_entry_path(head_key)
    return LogDamagedError(f"the committed log entries after entry {end.sequence}, up to {path}, are missing")


def _get_path(objects: ShardObjects) -> str:
    return f"manifests/{objects.shard}/head"
