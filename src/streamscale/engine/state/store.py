"""The keyed state of one operator on one worker. docs/state.md describes the design."""

import math
import secrets
import shutil
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.checkpoints import CheckpointWriter, Upload, WrittenSegment, create_local_reference
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.due_index import DueIndex
from streamscale.engine.state.exports import copy_rows, plan_handover_exports
from streamscale.engine.state.index import NO_ROW
from streamscale.engine.state.layout import LIVE, TOMBSTONE, RowLayout, Rows, get_field_name
from streamscale.engine.state.loading import LoadTask, SegmentLoader, Task
from streamscale.engine.state.patched_values import MIN_PATCHED_BYTES, PatchedValues, find_patch_rows
from streamscale.engine.state.segments import decode_info, encode_segment, read_rows
from streamscale.engine.state.sources import create_memory_source
from streamscale.engine.state.table import RowTable
from streamscale.engine.state.undo import UndoLog
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import Hashes, get_key_groups
from streamscale.storage.base import RangeReader

_POLL_DURATION_S = 0.008
_NEVER = np.iinfo(np.int64).max


class StateStore:
    """Only the compute thread may call it. Background threads call wake() when poll() has work.

    schema maps each column to a NumPy dtype string, or to "bytes" for variable-length values.
    The identities and rows of one call must be distinct. Rows are valid until the epoch ends.
    """

    def __init__(
        self,
        operator: str,
        schema: dict[str, str],
        key_group_count: int,
        directory: Path,
        quota: DiskQuota,
        object_store: RangeReader,
        wake: Callable[[], None],
    ) -> None:
        self.prefetched_epoch: int | None = None
        self.prefetched_bytes = 0
        self._operator = operator
        self._layout = RowLayout(schema, key_group_count)
        self._int64_columns = [column for column, dtype in schema.items() if np.dtype(dtype) == np.int64]
        # Files of an earlier process are never read: local state is only a cache of the checkpoint store.
        self._directory = directory / f"{operator}-{secrets.token_hex(4)}"
        self._background = BackgroundIo(object_store, wake)
        self._table = RowTable(self._layout, self._directory, self._background, quota)
        self._quota = quota
        self._loader = SegmentLoader(self._table, self._background)
        self._writer = CheckpointWriter(operator, self._table, self._background)
        self._undo_log = UndoLog(self._table)
        self._tasks: deque[Task] = deque()
        self._wake = wake
        self._restore_task: Task | None = None  # until a restore has loaded its rows; it runs before _tasks
        self._is_downloading = False  # the values of a restore
        self._epoch = 0
        self._committed_epoch = 0
        self._owned = np.zeros(key_group_count, bool)
        # The table and the undo log follow a key group from its acquired epoch to its released epoch.
        self._acquired_epochs = np.full(key_group_count, _NEVER)
        self._released_epochs = np.full(key_group_count, _NEVER)

    @property
    def stall_reason(self) -> str:
        return self._background.stall_reason

    @property
    def is_loading(self) -> bool:
        """Whether an access to the rows would first wait for a restore."""
        return self._restore_task is not None

    @property
    def max_value_bytes(self) -> int:
        """An upper bound of the bytes that one key has outside its row."""
        return sum([value_log.max_value_bytes for value_log in self._table.value_logs.values()])

    def has_remote_values(self) -> bool:
        """Return whether a restore has loaded its rows, but not all values of the columns that the operator reads."""
        if not self._is_downloading:
            return False
        if not self._table.count_remote_bytes():
            self._is_downloading, self._background.fetch_cost_bytes = False, 0
        return any(each.has_been_read and each.count_remote_bytes() for each in self._table.value_logs.values())

    def request_values(self, hashes: Hashes, tags: Hashes, epoch: int) -> list[Future[Any]]:
        """Start the reads of a later epoch, whose identities may repeat. wake() follows the completion of each."""
        records = self._table.get_records(self._add_patch_rows(np.unique(self._table.index.find_rows(hashes, tags)[0])))
        return [
            future
            for name, value_log in self._table.value_logs.items()
            if value_log.has_been_read
            for future in value_log.request_values(records[name], epoch)
        ]

    def take_download_wait_s(self) -> float:
        """Return how long reads have waited for the checkpoint store since the previous call."""
        wait_s, self._background.download_wait_s = self._background.download_wait_s, 0.0
        return wait_s

    def begin_epoch(self, epoch: int) -> None:
        self._finish_restore()
        self._epoch = epoch
        self._discard_fetched_values(epoch)

    def find_rows(self, hashes: Hashes, tags: Hashes) -> tuple[Rows, NDArray[np.bool_]]:
        """Return (rows, is_new). A missing key gets a row of zeros and empty values."""
        rows = self._table.find_rows(hashes, tags)
        is_new = self._table.read_field("status", rows) != LIVE
        if is_new.any():
            is_missing = rows == NO_ROW
            self._undo_log.stamp_rows(rows[is_new & ~is_missing], self._epoch)
            rows[is_missing] = created_rows = self._table.allocate_rows(hashes[is_missing])
            self._undo_log.record_created(created_rows, get_key_groups(hashes[is_missing], len(self._owned)))
            self._table.reset_rows(rows[is_new], hashes[is_new], tags[is_new], self._epoch, LIVE)
            self._table.cache_rows(rows)
        return rows, is_new

    def find_auxiliary_rows(self, hashes: Hashes, tags: Hashes) -> Rows:
        """Like find_rows, for identities that are not keys. A DueIndex never returns these rows."""
        rows, is_new = self.find_rows(hashes, tags)
        for column in self._int64_columns:
            self.write(column, rows[is_new], _NEVER)
        return rows

    def open_patched_values(self, column: str, rows: Rows) -> PatchedValues:
        return PatchedValues(self, self._table, column, rows)

    def measure_values(self, hashes: Hashes, tags: Hashes) -> NDArray[np.int64]:
        """Return the stored bytes of each key, without creating a row. Patches change them by half at most."""
        return self.measure_rows(self._table.find_rows(hashes, tags))

    def cache_rows(self, rows: Rows) -> None:
        """Make the next accesses to exactly these rows sequential, as find_rows does."""
        self._table.cache_rows(rows)

    def measure_rows(self, rows: Rows) -> NDArray[np.int64]:
        return self._layout.compute_sizes(self._table.get_records(rows))

    def read(self, column: str, rows: Rows) -> NDArray[Any]:
        return self._table.read_field(get_field_name(column), rows)

    def write(self, column: str, rows: Rows, values: ArrayLike) -> None:
        self._undo_log.stamp_rows(rows, self._epoch)
        self._table.write_field(get_field_name(column), rows, values)

    def read_bytes(self, column: str, rows: Rows) -> list[bytes]:
        return self._table.value_logs[get_field_name(column)].read_rows(rows, self._epoch)

    def write_bytes(self, column: str, rows: Rows, values: Sequence[bytes]) -> None:
        name = get_field_name(column)
        if len(values) != len(rows):
            raise ValueError(f"state column {column!r} was given {len(values)} values for {len(rows)} keys")
        for part, references in self._table.value_logs[name].append_values(values):
            references["epoch"] = self._epoch
            self._undo_log.stamp_rows(rows[part], self._epoch)
            self._table.replace_references(name, rows[part], references)
            if self._quota.is_exceeded:
                self._run_task(self._reclaim_disk_space())

    def delete(self, rows: Rows) -> None:
        rows = self._add_patch_rows(rows)
        self._undo_log.stamp_rows(rows, self._epoch)
        hashes, tags = self._table.read_field("hash", rows), self._table.read_field("tag", rows)
        self._table.reset_rows(rows, hashes, tags, self._epoch, TOMBSTONE)

    def open_due_index(self, column: str) -> DueIndex:
        """Return an index of the owned live rows by an int64 column. Do not keep it."""
        self._finish_restore()
        return self._table.open_due_index(get_field_name(column), self._owned)

    def scan_column(self, column: str) -> Iterator[NDArray[Any]]:
        """Yield a numeric column of the owned live rows, in chunks."""
        self._finish_restore()
        return self._table.scan_field(get_field_name(column), self._owned)

    def get_key_group_bytes(self) -> NDArray[np.int64]:
        """Return the live bytes of each key group, or 0 if it is not owned."""
        self._finish_restore()
        return self._table.key_group_bytes * self._owned

    def checkpoint(self, allow_new_bases: bool, upload: Upload) -> Iterator[WrittenSegment]:
        """Return the segments of the current epoch, encoded lazily. Consume all of them before any other call."""
        self._finish_restore()
        since_epoch = self._undo_log.checkpoint_epoch
        changes = self._undo_log.close_interval(self._epoch)
        if allow_new_bases and self._writer.planner.advance_purged_epochs(self._committed_epoch):
            self._table.purge_tombstones(self._writer.planner.purged_epochs)
        return self._writer.write_checkpoint(since_epoch, self._epoch, changes, self._owned, allow_new_bases, upload)

    def commit(self, epoch: int) -> None:
        self._committed_epoch = max(self._committed_epoch, epoch)
        self._writer.uncommitted_segments = [each for each in self._writer.uncommitted_segments if each[0] > epoch]
        self._undo_log.discard_committed(epoch)
        self._delete_unused_files()

    def restore(self, epoch: int, owned: KeyGroupMask, segments: list[SegmentRef], lazy: bool) -> None:
        """Return to the committed checkpoint at epoch, loading only the key groups without a valid local copy.

        If lazy, return at once. The first access waits for the rows, and values are read on demand until poll() has
        downloaded them.
        """
        self._tasks.clear()
        self._background.cancel_read_limiter()
        self._is_downloading = False
        self._discard_fetched_values(math.inf)
        self._roll_back_table(epoch)
        live_segments = SegmentCatalog(segments).select_live_masks(self._operator, owned)
        kept = owned & self._find_valid_key_groups(epoch, live_segments)
        self._epoch = self._committed_epoch = epoch
        self.prefetched_epoch, self.prefetched_bytes = None, 0
        self._owned[:], self._acquired_epochs[:] = False, _NEVER
        self._acquire_key_groups(kept, epoch)
        self._writer = CheckpointWriter(self._operator, self._table, self._background)
        self._writer.planner.record_loaded(live_segments)

        self._run_task(self._loader.drop_key_groups(~kept))
        self._delete_unused_files()
        missing = [(segment, mask) for segment, live in live_segments if (mask := live & ~kept).any()]
        self._owned |= owned
        self._restore_task = self._load_restored_rows(owned.copy(), epoch, missing)
        self._run_step()  # starts the reads
        if not lazy:
            self._finish_restore()
            self._run_task(self._loader.download_values())
        self._wake()

    def prefetch(
        self, added: KeyGroupMask, epoch: int, segments: list[SegmentRef], read_concurrency: float = math.inf
    ) -> None:
        """Start loading added up to epoch. segments omits those of earlier calls for the same rescale."""
        load_task = self._load_segments(added & ~self._owned, segments, read_concurrency)
        self._tasks.append(self._run_prefetch_round(load_task, epoch))
        self._wake()

    def prefetch_chunks(self, added: KeyGroupMask, epoch: int, chunks: list[bytes]) -> None:
        """Like prefetch, with old owners' export_changes since the previous round's epoch.

        A round may be split into several calls by key group; all but the last pass the previous round's epoch.
        chunks may be newer than epoch, so no round of stored segments may follow.
        """
        self._tasks.append(self._run_prefetch_round(self._load_chunks(added, chunks), epoch))
        self._wake()

    def poll(self) -> bool:
        """Apply a few milliseconds of background work, and return whether more is ready."""
        deadline_s = time.monotonic() + _POLL_DURATION_S
        if not self._run_step():
            return False
        while (has_more := self._run_step()) and time.monotonic() < deadline_s:
            pass
        self._delete_unused_files()
        return has_more

    def cancel_prefetch(self) -> None:
        self._tasks.clear()
        self._background.cancel_read_limiter()
        self.prefetched_epoch, self.prefetched_bytes = None, 0
        self._tasks.append(self._drop_key_groups(~self._owned & (self._acquired_epochs == _NEVER)))
        self._wake()

    def export_handover(self, moved: KeyGroupMask, since_epoch: int) -> list[bytes]:
        """Release moved directly after a checkpoint, and return its changes after since_epoch.

        The rows remain until drop_unowned, so that a rollback of the rescale loads nothing.
        """
        self._finish_restore()
        self._writer.release_key_groups(moved)
        self._owned &= ~moved
        self._released_epochs[moved] = self._undo_log.checkpoint_epoch
        return self.export_changes(moved, since_epoch)

    def export_changes(self, moved: KeyGroupMask, since_epoch: int) -> list[bytes]:
        """Return the changes to moved after the checkpoint at since_epoch, those of uncommitted epochs included."""
        self._finish_restore()
        epoch, purged_epochs = self._undo_log.checkpoint_epoch, self._writer.planner.purged_epochs
        exports = plan_handover_exports(self._table, moved, since_epoch, epoch, purged_epochs)
        drafts = (draft for export in exports for draft in copy_rows(self._table, export))
        readers = self._table.create_value_readers()
        return [encode_segment(self._operator, self._layout, draft, readers)[1] for draft in drafts]

    def accept_handover(self, added: KeyGroupMask, epoch: int, chunks: list[bytes]) -> None:
        """End the prefetch and own added, as of the checkpoint at epoch. chunks are those of all senders."""
        self._finish_restore()
        while self._tasks:
            self._run_task(self._tasks.popleft())
        self._run_task(self._load_chunks(added, chunks))
        self._undo_log.checkpoint_epoch = epoch
        self._acquire_key_groups(added, epoch)
        self.prefetched_epoch, self.prefetched_bytes = None, 0
        self._wake()

    def drop_unowned(self) -> None:
        """Free the key groups that were handed over. The work continues in poll()."""
        self._tasks.append(self._drop_key_groups(~self._owned & (self._acquired_epochs != _NEVER)))
        self._wake()

    def close(self) -> None:
        self._background.close()
        for value_log in self._table.value_logs.values():
            value_log.close()
        shutil.rmtree(self._directory, ignore_errors=True)

    def _add_patch_rows(self, rows: Rows) -> Rows:
        if self.max_value_bytes < MIN_PATCHED_BYTES:
            return rows
        levels = find_patch_rows(self._table, self._table.get_records(rows))
        return np.concatenate([rows, *(patch_rows for _, patch_rows in levels)])

    def _load_restored_rows(
        self, owned: KeyGroupMask, epoch: int, segments: list[tuple[SegmentRef, KeyGroupMask]]
    ) -> Task:
        yield from self._loader.load_segments(segments, None)
        self._acquire_key_groups(owned, epoch)
        self._restore_task, self._is_downloading = None, self._table.count_remote_bytes() > 0
        if self._is_downloading:
            self._background.start_restore(self._table.count_remote_bytes())

    def _discard_fetched_values(self, before_epoch: float) -> None:
        for value_log in self._table.value_logs.values():
            value_log.fetcher.discard_values(before_epoch)

    def _finish_restore(self) -> None:
        if self._restore_task is not None:
            with self._background.measure_download_wait():
                self._run_task(self._restore_task)
            assert self._restore_task is None, "a store whose restore has raised an error must be restored again"

    def _roll_back_table(self, epoch: int) -> None:
        """Undo the changes after epoch or, if their previous values were deleted, invalidate every key group."""
        value_logs = self._table.value_logs.values()
        if all(value_log.min_rollback_epoch <= epoch for value_log in value_logs):
            self._undo_log.roll_back(epoch)
        else:
            self._undo_log.clear(epoch)
            self._acquired_epochs[:] = _NEVER
        for value_log in value_logs:
            value_log.min_rollback_epoch = 0

    def _find_valid_key_groups(self, epoch: int, committed: list[tuple[SegmentRef, KeyGroupMask]]) -> KeyGroupMask:
        """Return the key groups whose rolled-back local copy equals the checkpoint at epoch.

        A copy is valid if it was at the last commit seen here, and the committed segments since then are the
        ones written here. Epochs alone cannot tell: an attempt without this worker may have reused them.
        """
        written = SegmentCatalog(
            each for listed_epoch, each in self._writer.uncommitted_segments if listed_epoch <= epoch
        )
        was_valid = (self._acquired_epochs <= self._committed_epoch) & (self._committed_epoch <= self._released_epochs)
        differences = np.zeros(len(was_valid), np.uint64)
        for segment, key_groups in [*committed, *written.select_live_masks(self._operator, was_valid)]:
            if segment.info.epoch > self._committed_epoch:
                differences[key_groups] ^= np.uint64(segment.info.checksum)
        valid: KeyGroupMask = was_valid & (differences == 0) & (self._committed_epoch <= epoch)
        return valid

    def _acquire_key_groups(self, key_groups: KeyGroupMask, epoch: int) -> None:
        self._owned |= key_groups
        self._acquired_epochs[key_groups], self._released_epochs[key_groups] = epoch, _NEVER

    def _drop_key_groups(self, key_groups: KeyGroupMask) -> Task:
        self._acquired_epochs[key_groups] = _NEVER
        self._writer.planner.retain_key_groups(~key_groups)
        return self._loader.drop_key_groups(key_groups)

    def _prepare_load(self, added: KeyGroupMask, segments: list[tuple[SegmentRef, KeyGroupMask]]) -> Task:
        """Drop what segments replace: any earlier copy of added, and then the key groups that have a new base."""
        replaced = added & (self.prefetched_epoch is None)
        for segment, key_groups in segments:
            # The calls of a first round have disjoint key groups, so only the first needs to scan the table.
            if segment.info.since_epoch == 0 and self.prefetched_epoch:
                replaced |= key_groups
        yield from self._drop_key_groups(replaced)
        self._writer.planner.record_loaded(segments)

    def _load_segments(self, added: KeyGroupMask, segments: list[SegmentRef], read_concurrency: float) -> LoadTask:
        live_segments = SegmentCatalog(segments).select_live_masks(self._operator, added)
        yield from self._prepare_load(added, live_segments)
        limiter = self._background.create_read_limiter(read_concurrency) if segments else None
        return (yield from self._loader.load_segments(live_segments, limiter))

    def _load_chunks(self, added: KeyGroupMask, chunks: list[bytes]) -> LoadTask:
        segments, contents = [], []
        for chunk in chunks:
            source = create_memory_source("a handover chunk", chunk)
            info = decode_info(self._operator, chunk, self._layout, source.description)
            key_groups = np.zeros_like(added)
            key_groups[info.get_key_groups()] = added[info.get_key_groups()]
            segments.append((create_local_reference(info, chunk), key_groups))
            contents.append(read_rows(source, len(chunk), info, key_groups, self._layout))
            yield True
        yield from self._prepare_load(added, segments)
        for content in contents:
            yield from self._loader.apply_rows(content, is_stored=False)
        self._writer.planner.record_handover(segments)
        return sum(content.records.nbytes for content in contents)

    def _run_prefetch_round(self, load_task: LoadTask, epoch: int) -> Task:
        row_bytes = yield from load_task
        loaded_bytes = row_bytes + self._table.count_remote_bytes()
        yield from self._loader.download_values()
        self.prefetched_epoch, self.prefetched_bytes = epoch, self.prefetched_bytes + loaded_bytes

    def _reclaim_disk_space(self) -> Task:
        """Rewrite sparse files until the node is within its quota, or this store has too few dead values to free."""
        while True:
            self._delete_unused_files()
            self._quota.measure_usage()
            if not self._quota.is_exceeded:
                return
            has_progressed = self._run_step()
            if not has_progressed and not any(value_log.is_reclaiming for value_log in self._table.value_logs.values()):
                return
            yield has_progressed

    def _run_step(self) -> bool:
        if self._restore_task is not None:
            return next(self._restore_task, True)
        if not self._tasks:
            value_logs = self._table.value_logs.values()
            return self._table.index.continue_rehash() or any(value_log.run_step() for value_log in value_logs)
        try:
            return next(self._tasks[0])
        except StopIteration:
            self._tasks.popleft()
            return True
        except Exception:
            # A later prefetch round must not complete on top of a failed one.
            self.cancel_prefetch()
            raise

    def _run_task(self, task: Task) -> None:
        self._background.is_throttled = False
        try:
            for has_progressed in task:
                if not has_progressed:
                    self._background.wait_for_completion()
        finally:
            self._background.is_throttled = True

    def _delete_unused_files(self) -> None:
        for value_log in self._table.value_logs.values():
            value_log.delete_unused_files(self._undo_log.get_since_epochs())
