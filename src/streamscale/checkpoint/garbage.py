"""Deletes the bundles that nothing can read again. Its safety depends on no clock. See journal/garbage-collection.md.

A bundle is garbage if it is not a root, every job that wrote to it has committed past that write, and none of its
output is both committed and unexpired. These facts are read from a final prefix of each shard's log, and no later
entry can reverse them. A collector that is paused, reads an old prefix or runs beside another only deletes less.

A bundle is examined when its state is superseded, when its output expires, or when a listing of new bundles finds that
no entry has referred to it. Retained output therefore costs nothing.
"""

import itertools
import time
from collections.abc import Callable
from typing import NamedTuple

import structlog

from streamscale.checkpoint.bundle import (
    STRIPES,
    BundleKind,
    BundleOwner,
    get_bundle_prefix,
    get_stripe,
    read_bundle_owners,
)
from streamscale.checkpoint.collector_progress import ExpiryMark, ProgressStore
from streamscale.checkpoint.expiry_clock import ExpiryClock, ExpiryClockState
from streamscale.checkpoint.garbage_roots import ShardRoots
from streamscale.checkpoint.layout import ShardObjects, list_shards
from streamscale.checkpoint.reader import CommitReader
from streamscale.checkpoint.references import ObjectRange, list_bundle_paths
from streamscale.checkpoint.retention import OutputRetention, Revision, list_deleted_output
from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.storage.base import (
    CorruptObjectError,
    ObjectInfo,
    ObjectNotFoundError,
    ObjectStore,
    StoreUnavailableError,
)

# Bundles are listed once their names are this old, when nearly all uploads have ended.
LISTING_DELAY_S = 120
# Later listings find the uploads that were retried for long, or whose nodes were paused or had clocks that are behind.
LATE_LISTING_DELAYS_S = (86_400, 32 * 86_400)
_LATE_LISTING_INTERVAL_S = 3600
# The time of an object can be that of the start of its upload, which can last a minute.
_MAX_TIMELY_START_S = 30
_KINDS: tuple[BundleKind, ...] = ("output", "state")
_LISTING_INTERVAL_S = 30.0
_MAX_LISTED_COUNT = 10_000
_BATCH_SIZE = 5_000
# Revised history objects wait in memory for the next save of the progress, up to this size.
_MAX_REVISION_BYTES = 16 << 20

_logger = structlog.get_logger()


class _Shard(NamedTuple):
    roots: ShardRoots
    retention: OutputRetention


class _Job(NamedTuple):
    committed: CommittedJob
    mark: ExpiryMark

    def retains_output(self, owner: BundleOwner) -> bool:
        is_expired = (owner.attempt, owner.epoch) <= (self.mark.attempt, self.mark.epoch)
        return owner.has_output and not is_expired and self.committed.may_have_committed(owner.attempt, owner.epoch)

    def may_prefetch(self, max_generation: int) -> bool:
        """A prefetch may read a segment that was superseded after its rescale was logged, but no earlier one."""
        rescale = self.committed.rescale
        return rescale is not None and rescale.outcome == "in_flight" and rescale.generation <= max_generation


class GarbageCollector:
    """Bundles are shared by the jobs of a node, so one collector reads the logs of all shards."""

    def __init__(self, store: ObjectStore, get_time_s: Callable[[], float] | None = None) -> None:
        self.has_backlog = False  # whether the latest pass stopped at a limit
        self._store = store
        self._progress_store = ProgressStore(store)
        self._progress = self._progress_store.progress
        self._clock = ExpiryClock(self._progress.clock or ExpiryClockState(time.time()))
        self._get_time_s = get_time_s or self._clock.get_time_s
        self._shards: dict[str, _Shard] = {}
        self._listed_at_s: float | None = None
        self._freed_attempts: dict[str, int] = {}  # by deleted job; see _free_deleted_jobs
        self._committed_output_paths: set[str] = set()  # until the listing has passed them
        self._owners: dict[str, list[BundleOwner]] = {}  # of the tracked bundles that are not roots
        # By path, for the bundles that only a prefetch can still read: each owner's highest generation at the time.
        self._reader_generations: dict[str, dict[str, int]] = {}

    def collect_garbage(self) -> int:
        """Run one blocking pass, and return the number of bundles deleted. A store error ends the pass."""
        now_s, progress = self._get_time_s(), self._progress
        self.has_backlog = False
        self._read_logs()
        if self._listed_at_s is None or abs(now_s - self._listed_at_s) >= _LISTING_INTERVAL_S:
            self._list_new_bundles(now_s)
            progress.clock = self._clock.state  # A listing changes the progress anyway, so this costs no write.
        # Deleting comes before every write, so that a pass frees space in a full store.
        deleted_count = (self._free_deleted_jobs() if self._store.is_full() else 0) + self._delete_garbage()
        self._discard_deleted_state(includes_roots=False)
        while progress.expired_history:
            deleted_count += self._revise_history()
        # What expires now is deleted by the next pass. A reader that has just started can still read it.
        for name, shard in self._shards.items():
            sequences = shard.retention.advance_marks(shard.roots.state, now_s)
            progress.expired_history.update((name, sequence) for sequence in sequences)
            self.has_backlog |= shard.retention.has_backlog
        self._save_progress()
        return deleted_count

    def _read_logs(self) -> None:
        progress = self._progress
        for name in list_shards(self._store):
            if name not in self._shards:
                objects = ShardObjects(self._store, name)
                retention = OutputRetention(objects, progress.marks.setdefault(name, {}), self._clock.compute_step_s)
                self._shards[name] = _Shard(ShardRoots(objects), retention)
            state_paths: set[str] = set()
            self._shards[name].roots.read_new_entries(state_paths, self._committed_output_paths)
            progress.tracked_paths |= state_paths - self._committed_output_paths
            self._shards[name].roots.read_new_snapshot()

    def _list_new_bundles(self, now_s: float) -> None:
        # The names of format version 1 are hexadecimal, and sort before every stripe.
        self._list_range("legacy", "state/", f"state/{STRIPES[0]}")
        output_cursors = {}
        for kind, stripe in itertools.product(_KINDS, STRIPES):
            start, end = f"{kind}/{stripe}", get_bundle_prefix(kind, stripe, now_s - LISTING_DELAY_S)
            cursor = self._list_range(f"{start}/{LISTING_DELAY_S}", start, end)
            if kind == "output":
                output_cursors[stripe] = cursor
            for delay_s in LATE_LISTING_DELAYS_S:
                end = get_bundle_prefix(kind, stripe, now_s - now_s % _LATE_LISTING_INTERVAL_S - delay_s)
                self._list_range(f"{start}/{delay_s}", start, end, selects_late_output=kind == "output")
        self._committed_output_paths = {
            path for path in self._committed_output_paths if path > output_cursors.get(get_stripe(path), path)
        }
        self._listed_at_s = None if self.has_backlog else now_s

    def _list_range(self, name: str, start: str, end: str, selects_late_output: bool = False) -> str:
        """Track the bundles before end that earlier listings of the range name have not reached. Return its cursor."""
        cursor = self._progress.listing_cursors.get(name, start)
        if cursor < end:
            objects = self._store.list_objects(start.partition("/")[0], cursor, end, _MAX_LISTED_COUNT)
            paths = {item.path for item in objects if not selects_late_output or _may_be_late_output(item)}
            self._progress.tracked_paths |= paths - self._committed_output_paths
            if len(objects) == _MAX_LISTED_COUNT:
                end, self.has_backlog = objects[-1].path, True
        self._progress.listing_cursors[name] = end
        return end

    def _revise_history(self) -> int:
        """Remove expired commits from some history objects. Return the number of bundles deleted."""
        progress, size_bytes = self._progress, 0
        revisions: dict[tuple[str, int], Revision | None] = {}
        for name, sequence in sorted(progress.expired_history):
            shard = self._shards[name]
            revision = revisions[name, sequence] = shard.retention.build_revision(sequence, shard.roots.state.jobs)
            if revision:
                progress.tracked_paths |= revision.released_paths
                revision.released_paths.clear()
                size_bytes += len(revision.data)
            if size_bytes > _MAX_REVISION_BYTES:
                break
        deleted_count = self._delete_garbage()
        # After the revisions, only the progress names the released bundles that are not garbage yet.
        self._save_progress()
        for (name, sequence), revision in revisions.items():
            if revision:
                self._discard_ranges(revision.deleted_ranges)
                self._shards[name].retention.store_revision(revision)
            progress.expired_history.remove((name, sequence))
        return deleted_count

    def _save_progress(self) -> None:
        """A refused write is the only sign of a quota, so it also frees the jobs whose deletion awaits writes."""
        try:
            self._progress_store.save_progress()
        except StoreUnavailableError:
            jobs = self._get_jobs().values()
            if any(job.committed.deleted_sequence > job.mark.sequence for job in jobs):
                self._free_deleted_jobs()
            raise

    def _free_deleted_jobs(self) -> int:
        """In a full store, delete the bundles of deleted jobs at once, since the folds that release them need space."""
        attempts = {
            name: attempt for name, job in self._get_jobs().items() if (attempt := job.committed.deleted_attempt)
        }
        if attempts == self._freed_attempts:
            return 0

        def is_deleted(path: str) -> bool:
            owners = self._read_owners(path)
            return bool(owners) and all(owner.attempt <= attempts.get(owner.job, -1) for owner in owners)

        garbage = [item.path for kind in _KINDS for item in self._store.list_objects(kind) if is_deleted(item.path)]
        self._store.delete(garbage)
        self._discard_deleted_output(dict(attempts.items() - self._freed_attempts.items()))
        self._discard_deleted_state(includes_roots=True)
        self._freed_attempts = attempts
        return len(garbage)

    def _discard_deleted_output(self, deleted_attempts: dict[str, int]) -> None:
        """Free the output parts of deleted jobs in the bundles that they share with other jobs."""
        for name, shard in self._shards.items():
            if deleted_attempts.keys().isdisjoint(shard.roots.state.jobs):
                continue
            try:
                for commit in CommitReader(self._store, name, reports_expiry=False).read_commits():
                    self._discard_ranges(list_deleted_output(commit, deleted_attempts.get(commit.job, -1)))
            except StoredFormatError as error:
                _logger.warning("cannot free the shared output of deleted jobs", shard=name, reason=str(error))

    def _discard_deleted_state(self, includes_roots: bool) -> None:
        for shard in self._shards.values():
            self._discard_ranges(shard.roots.take_deleted_ranges(includes_roots))

    def _discard_ranges(self, ranges: list[ObjectRange]) -> None:
        for location in ranges:
            self._store.discard_range(location.path, location.offset, location.length)

    def _delete_garbage(self) -> int:
        candidates = self._progress.tracked_paths.difference(
            *(shard.roots.iterate_paths() for shard in self._shards.values())
        )
        # Retention can pass the output of a removed sink. Its bundles stay tracked until it is published.
        for job in self._get_jobs().values():
            candidates -= set(list_bundle_paths(job.committed.unpublished + job.committed.removed_sink_outputs))
        self._owners = {path: owners for path, owners in self._owners.items() if path in candidates}
        jobs, paths, deleted_count = self._get_jobs(), sorted(candidates), 0
        for start in range(0, len(paths), _BATCH_SIZE):
            batch = paths[start : start + _BATCH_SIZE]
            unread = [path for path in batch if path not in self._owners]
            self._owners.update(zip(unread, self._store.map_reads(self._read_owners, unread), strict=True))
            decided = [path for path in batch if _are_decided(self._owners[path], jobs)]
            # A bundle with retained output is tracked again when that output expires.
            kept = {path for path in decided if _must_keep(self._owners[path], jobs)}
            garbage = [path for path in decided if path not in kept and not self._may_be_prefetched(path, jobs)]
            self._store.delete(garbage)
            deleted_count += len(garbage)
            for path in (*kept, *garbage):
                self._progress.tracked_paths.remove(path)
                self._reader_generations.pop(path, None)
                del self._owners[path]
        return deleted_count

    def _get_jobs(self) -> dict[str, _Job]:
        """Leave out a name that is in several shards, as format version 1 allowed: a bundle does not name its shard."""
        jobs: dict[str, _Job] = {}
        ambiguous_names: set[str] = set()
        for shard_name, shard in self._shards.items():
            marks, shard_jobs = self._progress.marks[shard_name], shard.roots.state.jobs
            ambiguous_names |= jobs.keys() & shard_jobs.keys()
            jobs |= {name: _Job(job, marks.get(name, ExpiryMark())) for name, job in shard_jobs.items()}
        return {name: job for name, job in jobs.items() if name not in ambiguous_names}

    def _may_be_prefetched(self, path: str, jobs: dict[str, _Job]) -> bool:
        current = {owner.job: jobs[owner.job].committed.max_generation for owner in self._owners[path]}
        generations = self._reader_generations.setdefault(path, current)
        return any(jobs[name].may_prefetch(generation) for name, generation in generations.items())

    def _read_owners(self, path: str) -> list[BundleOwner]:
        """Return no owners for an object that is missing or unreadable."""
        try:
            return read_bundle_owners(self._store, path)
        except ObjectNotFoundError:
            return []
        except CorruptObjectError as error:
            _logger.warning("garbage collection skipped an object", reason=str(error))
            return []


def _may_be_late_output(bundle: ObjectInfo) -> bool:
    """Reading the header of every retained bundle instead would cost a request for each."""
    deadline_path = get_bundle_prefix("output", get_stripe(bundle.path), bundle.modified_s - _MAX_TIMELY_START_S)
    return bundle.path < deadline_path


def _are_decided(owners: list[BundleOwner], jobs: dict[str, _Job]) -> bool:
    return all(
        owner.job in jobs and jobs[owner.job].committed.has_passed(owner.attempt, owner.epoch) for owner in owners
    )


def _must_keep(owners: list[BundleOwner], jobs: dict[str, _Job]) -> bool:
    return not owners or any(jobs[owner.job].retains_output(owner) for owner in owners)
