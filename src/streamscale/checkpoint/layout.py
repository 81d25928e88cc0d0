"""The paths and listings of a shard's manifest log. See docs/stored-formats.md."""

from typing import Literal, NamedTuple

import xxhash

from streamscale.checkpoint.manifest import LEGACY_TERM, LogPosition
from streamscale.storage.base import ObjectNotFoundError, ObjectStore

SHARD_MARKER_PREFIX = "shards/"
_JOB_MARKER_PREFIX = "jobs/"
_SEQUENCE_DIGITS = 16

EntryKind = Literal["entries", "deletions"]  # the objects that an EntryKey names
ObjectKind = EntryKind | Literal["history", "snapshots", "terms"]


class EntryKey(NamedTuple):
    term_number: int
    sequence: int


class HistoryObject(NamedTuple):
    last_sequence: int
    revision: int
    path: str


def list_shards(store: ObjectStore) -> list[str]:
    return _list_names(store, SHARD_MARKER_PREFIX)


def list_candidate_shards(store: ObjectStore, job: str) -> list[str]:
    return ShardSearch(store).list_candidate_shards(job)


class ShardSearch:
    """Finds the logs of jobs. Those in format version 1 have no job markers, and none is created any more."""

    def __init__(self, store: ObjectStore) -> None:
        self._store = store
        self._may_have_legacy_logs = True

    def list_candidate_shards(self, job: str) -> list[str]:
        """Return the shards whose logs may have job."""
        store = self._store
        if (shards := _list_names(store, _JOB_MARKER_PREFIX + job)) or not self._may_have_legacy_logs:
            return shards
        shards = list_shards(store)
        has_terms = store.map_reads(lambda shard: ShardObjects(store, shard).is_superseded(LEGACY_TERM.number), shards)
        # A store without any log may still be restored from a backup.
        self._may_have_legacy_logs = not (shards and all(has_terms))
        return [shard for shard, has_term in zip(shards, has_terms, strict=True) if not has_term]


class ShardObjects:
    # Part of the stored format: all writers of a shard must fold at the same sequence numbers.
    snapshot_interval = 100

    def __init__(self, store: ObjectStore, shard: str) -> None:
        self.store = store
        self.shard = shard

    def get_path(self, kind: ObjectKind, number: int) -> str:
        return f"{self._get_prefix(kind)}{number:0{_SEQUENCE_DIGITS}d}"

    def get_entry_path(self, key: EntryKey, kind: EntryKind = "entries") -> str:
        term = "" if key.term_number == LEGACY_TERM.number else f"{key.term_number:010d}"
        return f"{self._get_prefix(kind)}{term}{key.sequence:0{_SEQUENCE_DIGITS}d}"

    def get_job_marker_path(self, job: str) -> str:
        return f"{_JOB_MARKER_PREFIX}{job}/{self.shard}"

    def get_fold_sequence(self, sequence: int) -> int:
        """Return the last sequence number of the history object that holds entry sequence."""
        return sequence + -sequence % self.snapshot_interval

    def list_entries(self, after: LogPosition, kind: EntryKind = "entries") -> list[EntryKey]:
        """Return the later entries of the term of after, and all entries of later terms."""
        after_key = EntryKey(after.term_number, after.sequence)
        # The names of format version 1 do not sort before the others.
        start_after = "" if after.term_number == LEGACY_TERM.number else self.get_entry_path(after_key, kind)
        keys = (
            EntryKey(int(name[:-_SEQUENCE_DIGITS] or LEGACY_TERM.number), int(name[-_SEQUENCE_DIGITS:]))
            for name in _list_names(self.store, self._get_prefix(kind), start_after)
            if name.isdecimal()
        )
        return sorted(key for key in keys if key > after_key)

    def list_numbers(self, kind: Literal["snapshots", "terms"], first: int = 0) -> list[int]:
        """Pass first if it is known: in a versioned bucket, a listing also scans the delete markers in its range."""
        start_after = self.get_path(kind, first - 1) if first > 0 else ""
        return [int(name) for name in _list_names(self.store, self._get_prefix(kind), start_after) if name.isdecimal()]

    def list_history(self, after_sequence: int, object_count: int) -> list[HistoryObject]:
        """Return all revisions of the object_count history objects that follow after_sequence, in order."""
        first = self.get_fold_sequence(after_sequence + 1)
        start_after = self.get_path("history", first)
        end_before = self.get_path("history", first + object_count * self.snapshot_interval)
        objects = []
        for info in self.store.list_objects(self._get_prefix("history"), start_after, end_before):
            last_sequence, revision = info.path.rpartition("/")[2].split("-")[:2]
            objects.append(HistoryObject(int(last_sequence), int(revision), info.path))
        return objects

    def write_history(self, last_sequence: int, revision: int, data: bytes) -> None:
        """The name includes a checksum, because two collectors can write the same revision with different content."""
        path = f"{self.get_path('history', last_sequence)}-{revision:06d}-{xxhash.xxh3_64_hexdigest(data)}"
        self.store.put(path, data)

    def read_truncation_sequence(self, lower_bound: int = 0) -> int:
        """Return the sequence number up to which entries may be deleted, or lower_bound if that is higher.

        It is one fold before the newest snapshot. A listing during a fold can miss both of that snapshot's neighbours.
        """
        snapshots = self.list_numbers("snapshots", lower_bound)
        return max(lower_bound, max(snapshots, default=0) - self.snapshot_interval)

    def is_superseded(self, term_number: int) -> bool:
        """Return whether a later term was claimed. Terms are claimed in order, and claims are never deleted."""
        return self.read_if_exists(self.get_path("terms", term_number + 1)) is not None

    def read_if_exists(self, path: str) -> bytes | None:
        try:
            return self.store.get(path)
        except ObjectNotFoundError:
            return None

    def _get_prefix(self, kind: ObjectKind) -> str:
        return f"manifests/{self.shard}/{kind}/"


def _list_names(store: ObjectStore, prefix: str, start_after: str = "") -> list[str]:
    return [info.path.rpartition("/")[2] for info in store.list_objects(prefix, start_after)]
