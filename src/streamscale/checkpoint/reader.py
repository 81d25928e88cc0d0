"""Read what jobs have committed, from outside the engine. It needs only the checkpoint store, and blocks on it."""

import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cached_property

import xxhash

from streamscale.checkpoint.chain import ChainReader, LogDamagedError, LogDivergedError
from streamscale.checkpoint.collector_progress import ExpiryMark, load_expiry_mark, load_expiry_marks
from streamscale.checkpoint.history import History, read_history
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log_head import find_lost_entries, read_head
from streamscale.checkpoint.manifest import UNKNOWN_CHECKSUM, JobCommit, LogPosition
from streamscale.checkpoint.references import ObjectRange, OutputRef
from streamscale.checkpoint.shard_state import CommittedJob, ShardState
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.storage.base import ObjectNotFoundError, ObjectStore

# History objects that are read in parallel, for one job and for a whole shard.
_JOB_BATCH_SIZE = 64
_SHARD_BATCH_SIZE = 8
# MinIO has reported a stored object as missing around a pause, so a missing one is read again after these delays.
CONFIRMATION_DELAYS_S = (0.02, 0.1, 0.5)


class OutputGapError(StoredFormatError):
    """Some commits can no longer be read. The reader has skipped them, and its next call continues after them."""


class OutputExpiredError(OutputGapError):
    def __init__(self, epoch: int, job: str | None = None) -> None:
        owner = "" if job is None else f" of job {job!r}"
        super().__init__(f"output retention has deleted the output{owner} up to epoch {epoch}")


class JobDeletedError(StoredFormatError):
    """Later commits under the job's name would belong to another job."""

    def __init__(self, job: str) -> None:
        super().__init__(f"job {job!r} was deleted")


class CommitReader:
    """Follows the commits of one job, or of every job in a shard, from the start of the log.

    commit.checkpoint has each epoch's cuts and watermark, new partition names and the output parts.
    commit.deployment and commit.rescale give the history of assignments, bounds and rescales. Those never expire,
    so a reader that needs no output can pass reports_expiry=False.
    """

    def __init__(
        self,
        store: ObjectStore,
        shard: str,
        job: str | None = None,
        after_sequence: int = 0,
        reports_expiry: bool = True,
    ) -> None:
        self.store = store
        # Whether the latest call left out entries that a takeover in progress may yet make final.
        self.awaits_takeover = False
        self._objects = ShardObjects(store, shard)
        self._chain = ChainReader(self._objects)
        self._job = job
        self._position = LogPosition(after_sequence)
        self._reports_expiry = reports_expiry
        self._has_started = after_sequence > 0  # output that expired before is not a gap
        self._started_jobs: set[str] = set()  # those of which output has been yielded
        self._expired_sequences: dict[str, int] = {}  # by job: the end of its latest reported gap

    @property
    def sequence(self) -> int:
        """The last log entry whose commits have all been yielded."""
        return self._position.sequence

    @property
    def initial_job(self) -> CommittedJob:
        """The job's state when it was first needed."""
        return self._initial_state.get_job(self._job or "")

    @cached_property
    def _initial_state(self) -> ShardState:
        return self._chain.read_latest_state()[0]

    def load_expiry_mark(self) -> ExpiryMark:
        """Return how far retention has deleted the job's output."""
        mark = load_expiry_mark(self.store, self._objects.shard, self._job or "")
        return mark if mark.output_sequence > self.initial_job.deleted_sequence else ExpiryMark(mark.sequence)

    def skip_expired_output(self) -> ExpiryMark:
        """Skip the part of the log without output of the job, which may still hold its deployments and rescales."""
        mark = self.load_expiry_mark()
        self._skip_entries(max(mark.sequence, self.initial_job.created_sequence))
        self._has_started = True
        return mark

    def read_commits(self) -> Iterator[JobCommit]:
        """Yield, in log order, the commits since the previous call. Call it again to follow the log.

        After a store error, the next call continues without a gap or a repetition. A damaged log entry raises
        LogDamagedError after the commits before it.
        """
        if self._job is not None:
            self._skip_entries(self.initial_job.deleted_sequence)
        if self._position.checksum == UNKNOWN_CHECKSUM:
            yield from self._read_history_batches()
        delays_s = iter(CONFIRMATION_DELAYS_S)
        while True:
            tail = self._chain.read_tail(self._position)
            entries = self._chain.select_final_entries(tail)
            self.awaits_takeover = len(entries) < len(tail.entries)
            for manifest, checksum in entries:
                for change in manifest.definitions:
                    if change.definition.is_deleted and change.definition.job == self._job:
                        raise JobDeletedError(self._job)
                yield from (commit for commit in manifest.commits if self._job in (None, commit.job))
                self._position = LogPosition(manifest.sequence, manifest.term.number, checksum)
            if tail.damage is None:
                self._has_started = True
                return
            if (history := self._read_next_history()) is None:
                if (delay_s := next(delays_s, None)) is None:
                    raise tail.damage
                time.sleep(delay_s)
                continue
            self._check_deletion(self.sequence + 1)
            self._check_expiry()
            yield from self._iterate_history(history)
            yield from self._read_history_batches()

    def verify_log_end(self) -> None:
        """Raise LogDamagedError if the log's last entries are lost, which read_commits cannot detect."""
        for delay_s in CONFIRMATION_DELAYS_S:
            if self._find_lost_entries() is None:
                return
            time.sleep(delay_s)
        if damage := self._find_lost_entries():
            raise damage

    def _find_lost_entries(self) -> LogDamagedError | None:
        head = read_head(self._objects)
        if find_lost_entries(self._objects, head, self._position) is None:
            return None
        # In an intact log, the position omits entries that are new or not final, and has no term after a skip.
        state, damage = self._chain.read_latest_state()
        return None if damage else find_lost_entries(self._objects, head, state.position)

    def _skip_entries(self, last_sequence: int) -> None:
        if last_sequence > self.sequence:
            self._position = LogPosition(last_sequence)

    def _read_history_batches(self) -> Iterator[JobCommit]:
        """Stop at the first object that is absent or unreadable."""
        batch_size = _SHARD_BATCH_SIZE if self._job is None else _JOB_BATCH_SIZE
        while True:
            latest = {item.last_sequence: item for item in self._objects.list_history(self.sequence, batch_size)}
            histories = self.store.map_reads(self._try_read_history, [item.path for item in latest.values()])
            if latest:
                self._check_deletion(max(latest))
            if any(item.revision for item in latest.values()):
                self._check_expiry()
            for last_sequence, history in zip(latest, histories, strict=True):
                if history is None or last_sequence != self._objects.get_fold_sequence(self.sequence + 1):
                    return
                yield from self._iterate_history(history)
            if len(latest) < batch_size:
                return

    def _try_read_history(self, path: str) -> History | None:
        with suppress(ObjectNotFoundError, StoredFormatError):
            return read_history(self.store, path, self._job)
        return None

    def _read_next_history(self) -> History | None:
        """Return the history object with the next entry, or None if it is unreadable but its entries should exist."""
        objects = self._objects
        last_sequence = objects.get_fold_sequence(self.sequence + 1)
        is_truncated = objects.read_truncation_sequence(self.sequence) >= last_sequence
        reason = f"history object {objects.get_path('history', last_sequence)}-* is missing"
        while revisions := objects.list_history(self.sequence, 1):
            try:
                return read_history(self.store, revisions[-1].path, self._job)
            except ObjectNotFoundError:
                continue  # Retention replaced it.
            except StoredFormatError as error:
                reason = str(error)
                break
        if not is_truncated:
            return None
        message = f"the commits in log entries {self.sequence + 1} to {last_sequence} are lost: {reason}"
        self._skip_entries(last_sequence)
        raise OutputGapError(message)

    def _check_deletion(self, last_sequence: int) -> None:
        """Call it after reading history objects, which do not show deletions."""
        if self._job is not None and self._objects.get_fold_sequence(last_sequence) > self._initial_state.sequence:
            state, _ = self._chain.read_latest_state()
            if state.get_job(self._job).deleted_sequence > self.initial_job.deleted_sequence:
                raise JobDeletedError(self._job)

    def _check_expiry(self) -> None:
        """Call it after reading history objects: the collector stores a mark before it removes the output."""
        if not (self._reports_expiry and (self._has_started or self._started_jobs)):
            return
        for job, mark in load_expiry_marks(self.store, self._objects.shard).items():
            is_followed = self._job in (None, job) and (self._has_started or job in self._started_jobs)
            is_unread = mark.output_sequence > max(self.sequence, self._expired_sequences.get(job, 0))
            if is_followed and is_unread and mark.output_sequence > self._initial_state.get_job(job).deleted_sequence:
                if self._job is None:
                    self._expired_sequences[job] = mark.sequence
                    raise OutputExpiredError(mark.epoch, job)
                self._skip_entries(mark.sequence)
                raise OutputExpiredError(mark.epoch)

    def _iterate_history(self, history: History) -> Iterator[JobCommit]:
        last_sequence = self._objects.get_fold_sequence(self.sequence + 1)
        if len({self._position.checksum, history.get_checksum(last_sequence - self.sequence)} - {UNKNOWN_CHECKSUM}) > 1:
            raise LogDivergedError(self._objects.shard, self.sequence)
        commits = sorted((item for items in history.commits.values() for item in items), key=lambda item: item[0])
        for sequence, commit in commits:
            if sequence > max(self.sequence, self._expired_sequences.get(commit.job, 0)):
                if commit.checkpoint and commit.checkpoint.outputs:
                    self._started_jobs.add(commit.job)
                yield commit
        self._position = LogPosition(last_sequence, history.term_number, history.get_checksum(0))


def read_bundle_ranges(store: ObjectStore, path: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
    """Return the bytes of each (offset, length). A bundle counts as missing only after several attempts."""
    for delay_s in CONFIRMATION_DELAYS_S:
        with suppress(ObjectNotFoundError):
            return store.get_ranges(path, ranges)
        time.sleep(delay_s)
    return store.get_ranges(path, ranges)


def read_output(store: ObjectStore, output: OutputRef) -> bytes:
    """Return the encoded batch of a committed output part, after verifying its checksum."""
    if isinstance(content := output.content, ObjectRange):
        (content,) = read_bundle_ranges(store, content.path, [(content.offset, content.length)])
    if xxhash.xxh3_64_intdigest(content) != output.info.checksum:
        raise StoredFormatError(f"{describe_output(output)} does not match its checksum")
    return content


def describe_output(output: OutputRef) -> str:
    info, location = output.info, output.content.path if isinstance(output.content, ObjectRange) else "the manifest log"
    return f"output part {info.part_index} of sink {info.sink!r} at epoch {info.epoch}, in {location},"
