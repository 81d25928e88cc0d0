"""The writer of a shard's manifest log.

A writer claims the next term number, reads the log, and continues it under paths that include that number. No other
writer uses those paths, so a write that applies late can replace nothing but its own bytes. An entry is acknowledged
once it and its predecessors are stored and the next term is then found unclaimed: either the writer sees its
successor's claim, or the successor sees the entry. See journal/term-keyed-log.md.

At fixed sequence numbers the writer folds the preceding entries into a history object and a snapshot.
"""

import time
from collections import deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Self

from streamscale.checkpoint.chain import LogTail
from streamscale.checkpoint.deletions import write_deletions
from streamscale.checkpoint.history import CommitsByJob, History, encode_history, fold_entry
from streamscale.checkpoint.layout import SHARD_MARKER_PREFIX, EntryKey, ShardObjects
from streamscale.checkpoint.legacy_entries import SEAL
from streamscale.checkpoint.lineage import generate_term_id
from streamscale.checkpoint.log_head import find_lost_entries, read_head
from streamscale.checkpoint.manifest import (
    LEGACY_TERM,
    DefinitionChange,
    JobCommit,
    LogPosition,
    Manifest,
    Term,
)
from streamscale.checkpoint.replica import LogReplica
from streamscale.checkpoint.versioning import decode_header, encode_versioned
from streamscale.versions import LOG_FORMAT


class FencedError(Exception):
    """Another writer has taken over the shard. This one can never commit again."""


class _Fold(NamedTuple):
    position: LogPosition
    history: History
    snapshot_data: bytes


class _PendingEntry(NamedTuple):
    data: bytes
    new_jobs: set[str]


class ManifestLog:
    """To commit: create_entry, write_entry until it returns, then apply_entry.

    Several entries can be written at once, and must be applied in order. A term's first entry must be applied before
    another is created. write_entry and write_folds block and do not touch state, so they can run in other threads.
    """

    def __init__(
        self, objects: ShardObjects, term_number: int, format_version: int, replica: LogReplica, tail: LogTail
    ) -> None:
        self.objects = objects
        self._format_version = format_version  # of all entries of the term, as its claim says
        self.state = state = replica.state
        self._history_commits: CommitsByJob = {}  # since the latest fold
        for applied in replica.applied_entries:
            fold_entry(applied.manifest, self._history_commits)
        # Of the latest fold, and of each unfolded entry.
        self._checksums = [replica.snapshot_position.checksum, *(entry.checksum for entry in replica.applied_entries)]
        self._folds: deque[_Fold] = deque()
        self._snapshot_position = replica.snapshot_position
        self._truncated_position = LogPosition()
        self._pending: dict[int, _PendingEntry] = {}
        for entry in tail.entries[len(replica.applied_entries) :]:
            self._advance_state(*entry)
        self._last_position = state.position  # of the latest entry that was created
        self._term = Term(term_number, generate_term_id(time.time()), state.sequence + 1, state.position.term_number)

    @classmethod
    def claim_term(
        cls, objects: ShardObjects, discards_damage: bool = False, replica: LogReplica | None = None
    ) -> Self:
        """Fence every earlier writer, and read the log.

        A damaged entry raises LogDamagedError. With discards_damage, the term continues from the entry before it.
        The result owns the state of replica.
        """
        replica = replica or LogReplica(objects)
        while True:
            # The first read keeps a log that cannot be continued from being claimed, and shortens the second.
            head, first_tail = read_head(objects), replica.read_tail()
            reader, base = replica.reader, replica.snapshot_position
            last = first_tail.entries[-1].manifest if first_tail.entries else None
            end = LogPosition(last.sequence, last.term.number) if last else base
            if not discards_damage and (damage := first_tail.damage or find_lost_entries(objects, head, end)):
                raise damage
            term_numbers = [entry.term.number for entry in reader.list_intact_entries()]
            last_term_number = max([base.term_number, *term_numbers])
            if last_term_number == LEGACY_TERM.number and not _seal_legacy_log(objects, replica, first_tail):
                continue
            format_version = LOG_FORMAT.get_written_version()
            term_number = _claim_term_number(objects, last_term_number, format_version)
            if (tail := reader.read_untruncated_tail(base)) and replica.is_prefix_of(tail):
                # A term's parent must be an earlier term, or the chain could have a cycle.
                if any(entry.term.number > term_number for entry in reader.list_intact_entries()):
                    raise FencedError(f"another coordinator ended term {term_number} of shard {objects.shard}")
                if tail.damage and not discards_damage:
                    raise tail.damage
                return cls(objects, term_number, format_version, replica, tail)

    @property
    def last_sequence(self) -> int:
        """The sequence number of the latest entry that was created."""
        return self._last_position.sequence

    def create_entry(
        self, commits: list[JobCommit], definitions: Sequence[DefinitionChange] = (), is_repair: bool = False
    ) -> Manifest:
        is_first = self.last_sequence < self._term.first_sequence
        assert is_first or self.state.sequence >= self._term.first_sequence
        entry = Manifest(
            sequence=self.last_sequence + 1,
            commits=commits,
            definitions=list(definitions),
            term=self._term,
            parent_checksum=self._last_position.checksum,
            acknowledged_sequence=0 if is_first else self.state.sequence,
            is_repair=is_repair,
        )
        data = encode_versioned(entry, self._format_version)
        jobs = {change.definition.job for change in definitions}
        new_jobs = {job for job in jobs if self.state.get_job(job).definition is None}
        self._pending[entry.sequence] = _PendingEntry(data, new_jobs)
        self._last_position = LogPosition(entry.sequence, self._term.number, decode_header(data).checksum)
        return entry

    def write_entry(self, entry: Manifest) -> None:
        """entry is committed once this has returned for it and its predecessors. Retry a StoreUnavailableError."""
        self.store_entry(entry)
        self.verify_term()

    def store_entry(self, entry: Manifest) -> None:
        """Concurrent calls with the same entry are safe."""
        if (pending := self._pending.get(entry.sequence)) is None:
            return
        objects = self.objects
        _write_job_markers(objects, pending.new_jobs)
        write_deletions(objects, entry)
        path = objects.get_entry_path(EntryKey(self._term.number, entry.sequence))
        # Other content is possible only if the store was restored while this writer ran.
        if not objects.store.create(path, pending.data) and objects.read_if_exists(path) != pending.data:
            raise FencedError(f"another coordinator wrote log entry {path}")

    def verify_term(self) -> None:
        if self._is_fenced():
            raise FencedError(f"another coordinator ended term {self._term.number} of shard {self.objects.shard}")

    def apply_entry(self, entry: Manifest) -> None:
        assert entry.sequence == self.state.sequence + 1
        self._advance_state(entry, decode_header(self._pending.pop(entry.sequence).data).checksum)

    def commit_entry(self, entry: Manifest) -> None:
        self.write_entry(entry)
        self.apply_entry(entry)

    def has_folds(self) -> bool:
        """Adopted entries are not folded until the term's first entry makes them final."""
        return bool(self._folds) and self.state.sequence >= self._term.first_sequence

    def write_folds(self) -> None:
        """Store the history objects and snapshots that are due, and delete what the previous snapshot covers."""
        objects = self.objects
        while self.has_folds():
            position, history, snapshot_data = self._folds[0]
            objects.write_history(position.sequence, 0, encode_history(history))
            objects.store.put(objects.get_path("snapshots", position.sequence), snapshot_data)
            self._truncate(self._snapshot_position)
            self._snapshot_position = position
            self._folds.popleft()

    def _is_fenced(self) -> bool:
        return self.objects.is_superseded(self._term.number)

    def _advance_state(self, entry: Manifest, checksum: int) -> None:
        self.state.apply_entry(entry, checksum)
        fold_entry(entry, self._history_commits)
        self._checksums.append(checksum)
        if entry.sequence % self.objects.snapshot_interval == 0:
            history = History(self._history_commits, entry.term.number, self._checksums)
            self._folds.append(_Fold(self.state.position, history, self.state.encode_snapshot()))
            self._history_commits, self._checksums = {}, [checksum]

    def _truncate(self, position: LogPosition) -> None:
        objects, last_key = self.objects, EntryKey(position.term_number, position.sequence)
        keys = objects.list_entries(self._truncated_position)
        snapshots = objects.list_numbers("snapshots", self._truncated_position.sequence)
        paths = [objects.get_entry_path(key) for key in keys if key <= last_key]
        paths += [objects.get_path("snapshots", sequence) for sequence in snapshots if sequence < position.sequence]
        objects.store.delete(paths)
        self._truncated_position = position


def _claim_term_number(objects: ShardObjects, used_number: int, format_version: int) -> int:
    """Only an acknowledged creation counts. One that times out leaves its number unused, since all claims are equal."""
    number = max([used_number, *objects.list_numbers("terms", used_number)]) + 1
    while not objects.store.create(objects.get_path("terms", number), bytes([format_version])):
        number += 1
    return number


def _seal_legacy_log(objects: ShardObjects, replica: LogReplica, tail: LogTail) -> bool:
    """Prepare an empty log, or one in format version 1, for its first term. Return False if it has grown."""
    objects.store.create(SHARD_MARKER_PREFIX + objects.shard, b"")
    commits = (commit for entry in tail.entries for commit in entry.manifest.commits)
    _write_job_markers(objects, {*replica.state.jobs, *(commit.job for commit in commits)})
    sequence = replica.snapshot_position.sequence + len(tail.entries) + 1
    path = objects.get_entry_path(EntryKey(LEGACY_TERM.number, sequence))
    return bool(tail.damage) or objects.store.create(path, SEAL) or objects.read_if_exists(path) == SEAL


def _write_job_markers(objects: ShardObjects, jobs: Iterable[str]) -> None:
    paths = [objects.get_job_marker_path(job) for job in sorted(jobs)]
    objects.store.map_reads(lambda path: objects.store.put(path, b""), paths)
