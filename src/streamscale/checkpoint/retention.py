"""Removes expired commits, and those of deleted jobs, from a shard's history."""

import math
from collections.abc import Callable, Mapping
from typing import NamedTuple

import msgspec
import structlog

from streamscale.checkpoint.collector_progress import ExpiryMark
from streamscale.checkpoint.history import History, encode_history, read_history
from streamscale.checkpoint.layout import HistoryObject, ShardObjects
from streamscale.checkpoint.manifest import JobCommit
from streamscale.checkpoint.references import ObjectRange, list_bundle_paths
from streamscale.checkpoint.shard_state import CommittedJob, ShardState
from streamscale.checkpoint.versioning import StoredFormatError

# Bounds the memory of one pass. A busy shard gains one history object in 10 s.
MAX_OBJECTS_PER_PASS = 8

_logger = structlog.get_logger()


class _BlockEnd(NamedTuple):
    """The latest time and checkpoint epoch of a job's commits in one history object."""

    time_s: float
    epoch: int


class Revision(NamedTuple):
    """The next revision of a history object, before it is stored."""

    replaced: list[HistoryObject]
    data: bytes
    released_paths: set[str]  # the bundles with the output that it no longer refers to
    deleted_ranges: list[ObjectRange]  # the part of that output that belongs to deleted jobs


class OutputRetention:
    """Expires a job's blocks of history objects whole and oldest first, so what remains of its output is a suffix.

    marks is the shard's part of the collector's progress, and is updated in place. See ExpiryClock for compute_step_s.
    """

    def __init__(
        self, objects: ShardObjects, marks: dict[str, ExpiryMark], compute_step_s: Callable[[float], float]
    ) -> None:
        self.has_backlog = False
        self._compute_step_s = compute_step_s
        self._objects = objects
        self._marks = marks
        self._block_ends: dict[str, _BlockEnd] = {}  # by job, of its oldest unexpired block

    def advance_marks(self, state: ShardState, now_s: float) -> list[int]:
        """Return the last sequence numbers of the history objects with newly expired commits.

        now_s must be from before state was read, so that a paused collector does not apply an old retention later.
        """
        due = {name: job for name, job in state.jobs.items() if self._is_due(name, job, now_s)}
        marks = {name: self._marks.get(name, ExpiryMark(job.created_sequence)) for name, job in due.items()}
        self.has_backlog = False
        if not due:
            return []
        # Readers may take later commits from the entries, so their output must stay readable.
        end_sequence = min(state.sequence, self._objects.read_truncation_sequence(min(marks.values()).sequence))
        expired_sequences = []
        for _ in range(MAX_OBJECTS_PER_PASS):
            after_sequence = min((marks[name].sequence for name in due), default=end_sequence)
            last_sequence = self._objects.get_fold_sequence(after_sequence + 1)
            if last_sequence > end_sequence:
                break
            _, history = self._read_latest_revision(last_sequence)
            successor_time_s = None if history else self._find_later_time_s(last_sequence, state.sequence, now_s)
            for name in [name for name in due if marks[name].sequence < last_sequence]:
                job, commits = due[name], history.commits.get(name, []) if history else []
                block_end, expired_sequence = _find_block_end(commits, job), last_sequence
                if successor_time_s is not None:
                    # The object may be restored, so it expires only once everything that it could hold has.
                    block_end = self._block_ends.get(name, block_end)
                    if block_end.time_s != successor_time_s:
                        block_end = _BlockEnd(successor_time_s, job.epoch)
                if not self._has_expired(block_end, job, now_s):
                    expired_sequence = min(last_sequence, job.deleted_sequence)
                if any(marks[name].sequence < sequence <= expired_sequence for sequence, _ in commits):
                    expired_sequences.append(last_sequence)
                marks[name] = _advance_mark(marks[name], commits, expired_sequence)
                if expired_sequence < last_sequence:
                    del due[name]
                    self._block_ends[name] = block_end
        else:
            self.has_backlog = True
        self._marks.update(marks)
        return expired_sequences

    def build_revision(self, last_sequence: int, jobs: Mapping[str, CommittedJob]) -> Revision | None:
        """Return the history object without its expired commits, or None if it has none."""
        replaced, history = self._read_latest_revision(last_sequence)
        if history is None:
            return None
        released_paths: set[str] = set()
        deleted_ranges: list[ObjectRange] = []
        revised = history._replace(commits={})
        for name, commits in history.commits.items():
            expired_sequence = self._marks.get(name, ExpiryMark()).sequence
            for sequence, commit in commits:
                remainder: JobCommit | None = commit
                if sequence <= expired_sequence:
                    released_paths.update(list_bundle_paths(commit.checkpoint.outputs if commit.checkpoint else []))
                    if sequence > jobs[name].deleted_sequence:
                        remainder = _remove_output(commit)
                    else:
                        remainder = None
                        deleted_ranges += list_deleted_output(commit, jobs[name].deleted_attempt)
                if remainder:
                    revised.commits.setdefault(name, []).append((sequence, remainder))
        is_current = revised == history and len(replaced) == 1
        return None if is_current else Revision(replaced, encode_history(revised), released_paths, deleted_ranges)

    def store_revision(self, revision: Revision) -> None:
        """An empty revision stays, because readers report a missing history object as lost output."""
        latest = revision.replaced[-1]
        self._objects.write_history(latest.last_sequence, latest.revision + 1, revision.data)
        self._objects.store.delete([item.path for item in revision.replaced])

    def _is_due(self, name: str, job: CommittedJob, now_s: float) -> bool:
        if job.deleted_sequence > self._marks.get(name, ExpiryMark()).sequence:
            self._block_ends.pop(name, None)
            return True
        return self._has_expired(self._block_ends.get(name, _BlockEnd(-math.inf, 0)), job, now_s)

    def _has_expired(self, block_end: _BlockEnd, job: CommittedJob, now_s: float) -> bool:
        if job.retention_s is None or block_end.epoch > job.get_published_epoch():
            return False
        return block_end.time_s < now_s - job.retention_s - self._compute_step_s(job.retention_s)

    def _find_later_time_s(self, last_sequence: int, end_sequence: int, now_s: float) -> float:
        """Return a time that no commit up to last_sequence exceeds."""
        while (last_sequence := self._objects.get_fold_sequence(last_sequence + 1)) <= end_sequence:
            _, history = self._read_latest_revision(last_sequence)
            if history and (times_s := [commit.time_s for items in history.commits.values() for _, commit in items]):
                return min(times_s)
        return now_s

    def _read_latest_revision(self, last_sequence: int) -> tuple[list[HistoryObject], History | None]:
        revisions = self._objects.list_history(last_sequence - 1, 1)
        try:
            return revisions, read_history(self._objects.store, revisions[-1].path) if revisions else None
        except StoredFormatError as error:
            _logger.warning("output retention skipped an object", reason=str(error))
            return revisions, None


def list_deleted_output(commit: JobCommit, deleted_attempt: int) -> list[ObjectRange]:
    outputs = commit.checkpoint.outputs if commit.checkpoint and commit.attempt <= deleted_attempt else []
    return [output.content for output in outputs if isinstance(output.content, ObjectRange)]


def _find_block_end(commits: list[tuple[int, JobCommit]], job: CommittedJob) -> _BlockEnd:
    own_commits = [commit for sequence, commit in commits if sequence > job.deleted_sequence]
    return _BlockEnd(
        max((commit.time_s for commit in own_commits), default=-math.inf),
        max((commit.checkpoint.epoch for commit in own_commits if commit.checkpoint), default=0),
    )


def _advance_mark(mark: ExpiryMark, commits: list[tuple[int, JobCommit]], expired_sequence: int) -> ExpiryMark:
    for sequence, commit in commits:
        if mark.sequence < sequence <= expired_sequence and commit.checkpoint and commit.checkpoint.outputs:
            mark = ExpiryMark(mark.sequence, sequence, commit.attempt, commit.checkpoint.epoch)
    return mark._replace(sequence=max(mark.sequence, expired_sequence))


def _remove_output(commit: JobCommit) -> JobCommit | None:
    """Keep only assignments, rescales and partition names."""
    checkpoint = None
    if commit.checkpoint and commit.checkpoint.new_partitions:
        checkpoint = msgspec.structs.replace(commit.checkpoint, cuts=[], outputs=[])
    if checkpoint or commit.deployment or commit.rescale:
        return msgspec.structs.replace(commit, checkpoint=checkpoint)
    return None
