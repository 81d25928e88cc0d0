"""The keyed state of one operator on one worker: its checkpoints, restores and handovers. See docs/state.md."""

import math
import secrets
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path

import numpy as np

from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.state.access import StateAccess
from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.checkpoints import CheckpointWriter, Upload, WrittenSegment, create_local_reference
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.exports import copy_rows, plan_handover_exports
from streamscale.engine.state.layout import RowLayout, Rows
from streamscale.engine.state.lent_values import Lender
from streamscale.engine.state.loading import LoadTask, SegmentLoader, Task
from streamscale.engine.state.loan_downloads import LoanDownloader
from streamscale.engine.state.loans import Loan, LoanBook, Return
from streamscale.engine.state.segments import decode_info, encode_segment, read_rows
from streamscale.engine.state.sources import create_memory_source
from streamscale.engine.state.table import RowTable
from streamscale.graph.assignment import KeyGroupMask
from streamscale.protocol.download_limit import DownloadLimit
from streamscale.storage.base import RangeReader

_NEVER = np.iinfo(np.int64).max
# With less free disk space per used byte, a borrower keeps no copy of a returned key group.
_MIN_RETAINING_FREE_RATIO = 0.25


class StateStore(StateAccess):
    """Only the compute thread may call it. Background threads call wake() when poll() has work.

    schema maps each column to a NumPy dtype string, or to "bytes" for variable-length values.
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
        # Files of an earlier process are never read: local state is only a cache of the checkpoint store.
        self._directory = directory / f"{operator}-{secrets.token_hex(4)}"
        background = BackgroundIo(object_store, wake)
        table = RowTable(RowLayout(schema, key_group_count), self._directory, background, quota)
        super().__init__(schema, table, background, quota, on_task_error=self.cancel_prefetch)
        self._loader = SegmentLoader(table, background)
        self._writer = CheckpointWriter(operator, table, background)
        self._loans = LoanBook(operator, table, self._undo_log, self._loader)
        self._loan_downloader = LoanDownloader(table, background)
        self._drop_tasks: list[Task] = []  # of the queued tasks
        # By key group: if it was lent at its last export_changes, the epoch after which that export lacks changes.
        self._export_gap_epochs = np.full(key_group_count, _NEVER)
        self._wake = wake
        self._value_bytes = 0, 0  # the totals at the latest take_value_bytes
        self._committed_epoch = 0
        # The table and the undo log follow a key group from its acquired epoch to its released epoch.
        self._acquired_epochs = np.full(key_group_count, _NEVER)
        self._released_epochs = np.full(key_group_count, _NEVER)

    def checkpoint(self, allow_new_bases: bool, upload: Upload, may_compact: bool = True) -> Iterator[WrittenSegment]:
        """Return the segments of the current epoch, encoded lazily. Consume all of them before any other call."""
        self._steps.finish_restore()
        since_epoch = self._undo_log.checkpoint_epoch
        changes = self._undo_log.close_interval(self._epoch)
        if allow_new_bases and self._writer.planner.advance_purged_epochs(self._committed_epoch):
            is_purgeable = self._loans.get_purgeable_key_groups(self._committed_epoch)
            self._table.purge_tombstones(self._writer.planner.purged_epochs * is_purgeable)
        if not allow_new_bases:  # A rescale's new owner would not know that a former holder still uploads a compaction.
            self._writer.release_key_groups(~self._owned)
        min_since_epochs = self._loans.get_min_since_epochs(self._epoch)
        return self._writer.write_checkpoint(
            since_epoch, self._epoch, changes, self._owned, allow_new_bases, upload, min_since_epochs, may_compact
        )

    def commit(self, epoch: int) -> None:
        self._committed_epoch = max(self._committed_epoch, epoch)
        self._writer.uncommitted_segments = [each for each in self._writer.uncommitted_segments if each[0] > epoch]
        self._undo_log.discard_committed(epoch)
        may_retain = self._quota.free_ratio >= _MIN_RETAINING_FREE_RATIO
        if (expired := self._loans.commit(epoch, may_retain)) is not None:
            self._steps.run_task(self._drop_key_groups(expired))
        self._table.warm_copies.expire_copies(may_retain)
        self._steps.delete_unused_files()

    def can_continue_loans(self, epoch: int, owned: KeyGroupMask, held: KeyGroupMask) -> bool:
        """Return whether restore may get these arguments."""
        is_intact = self._committed_epoch == epoch and self._can_roll_back(epoch)
        return not (owned ^ held).any() or (is_intact and self._loans.has_loans(epoch, owned & ~held, held & ~owned))

    def restore(
        self,
        epoch: int,
        owned: KeyGroupMask,
        segments: list[SegmentRef],
        lazy: bool,
        held: KeyGroupMask | None = None,
        read_weight: float = 1.0,
    ) -> None:
        """Return to the committed checkpoint at epoch, loading only the key groups without a valid local copy.

        The loans by which held differs from owned continue, and load nothing. Any other lent key group loads only the
        segments of its borrower.

        If lazy, return at once. The first access waits for the rows, and values are read on demand until poll() has
        downloaded them.
        """
        self._steps.tasks.clear()
        self._background.replace_read_limiter(read_weight)
        self._loan_downloader.cancel_copies()
        self._is_downloading = False
        self._discard_fetched_values(math.inf)
        held = owned if held is None else held
        continued, retainable = owned ^ held, ~owned & self._can_roll_back(epoch)
        self._roll_back_table(epoch)
        self._drop_tasks, self._export_gap_epochs[:] = [], _NEVER
        lent_epochs, is_uncertain = self._loans.roll_back(epoch, self._committed_epoch, continued, retainable)
        live_segments = SegmentCatalog(segments).select_live_masks(self._operator, owned)
        kept = owned & self._find_valid_key_groups(epoch, live_segments) & ~is_uncertain
        for segment, live in live_segments:
            if segment.info.since_epoch == 0:  # The borrower's base lacks the tombstones that the copy needs.
                kept &= ~(live & (lent_epochs > 0) & (lent_epochs < segment.info.epoch))
        kept |= owned & continued
        copy_epochs = kept * np.where((lent_epochs > 0) & ~continued, lent_epochs, _NEVER)
        self._epoch = self._committed_epoch = epoch
        self.prefetched_epoch, self.prefetched_bytes = None, 0
        self._owned[:], self._acquired_epochs[:] = False, _NEVER
        self._acquire_key_groups(copy_epochs == _NEVER, epoch)
        self._replace_writer(epoch, live_segments, continued)

        self._steps.run_task(self._loader.drop_key_groups(~(kept | self._loans.get_foreign_key_groups())))
        self._steps.delete_unused_files()
        missing = [(segment, live & (copy_epochs < segment.info.epoch)) for segment, live in live_segments]
        missing = [(segment, key_groups) for segment, key_groups in missing if key_groups.any()]
        self._owned[:] = held
        self._steps.restore_task = self._load_restored_rows(owned & held, epoch, missing)
        self._steps.run_step()  # starts the reads
        if not lazy:
            self._steps.finish_restore()
            self._steps.run_task(self._loader.download_values())
        self._wake()

    def prefetch(
        self,
        added: KeyGroupMask,
        epoch: int,
        segments: list[SegmentRef],
        read_weight: float = 1.0,
        max_added_lag_s: float = 0.0,
    ) -> None:
        """Start loading added up to epoch. segments omits those of earlier calls for the same rescale."""
        load_task = self._load_segments(added & ~self._owned, segments, read_weight)
        self._steps.tasks.append(self._run_prefetch_round(load_task, epoch, max_added_lag_s))
        self._wake()

    def prefetch_chunks(
        self, added: KeyGroupMask, epoch: int, chunks: list[bytes], max_added_lag_s: float = 0.0
    ) -> None:
        """Like prefetch, with old owners' export_changes since the previous round's epoch.

        A round may be split into several calls by key group; all but the last pass the previous round's epoch.
        chunks may be newer than epoch, so no round of stored segments may follow.
        """
        self._steps.tasks.append(self._run_prefetch_round(self._load_chunks(added, chunks), epoch, max_added_lag_s))
        self._wake()

    def limit_downloads(self, limit: DownloadLimit) -> None:
        self._background.download_limit = limit

    def poll(self) -> bool:
        """Apply a few milliseconds of background work, and return whether more is ready."""
        if self._loan_downloader.has_parts:
            self._loan_downloader.start_copies(self._loans.borrowed_epochs > 0)
        return self._steps.poll()

    def cancel_prefetch(self) -> None:
        self._steps.tasks.clear()
        self._drop_tasks.clear()
        self._background.replace_read_limiter()
        self.prefetched_epoch, self.prefetched_bytes = None, 0
        self._export_gap_epochs[:] = _NEVER
        self._queue_drop(~self._owned & (self._acquired_epochs == _NEVER) & ~self._loans.get_foreign_key_groups())

    def export_handover(self, moved: KeyGroupMask, since_epoch: int) -> list[bytes]:
        """Release moved directly after a checkpoint, and return its changes after since_epoch.

        The rows remain until drop_unowned, so that a rollback of the rescale loads nothing. A borrower may hand over
        too, unless the receiver has had a copy from the lender, which would have a gap.
        """
        self._steps.finish_restore()
        self._writer.release_key_groups(moved)
        self._owned &= ~moved
        self._loans.hand_over_key_groups(moved)
        self._released_epochs[moved] = self._undo_log.checkpoint_epoch
        return self.export_changes(moved, since_epoch)

    def export_changes(self, moved: KeyGroupMask, since_epoch: int) -> list[bytes]:
        """Return the changes to moved after the checkpoint at since_epoch, those of uncommitted epochs included."""
        self._steps.finish_restore()
        epoch, purged_epochs = self._undo_log.checkpoint_epoch, self._writer.planner.purged_epochs
        has_gap = moved & (self._export_gap_epochs < since_epoch)
        # A gap waits for the loan's return, since the rows here can be older than those that the receiver has.
        moved = moved & ~(has_gap & (self._loans.lent_epochs > 0))
        has_gap, lent_epochs = has_gap & moved, self._loans.lent_epochs[moved]
        exports = plan_handover_exports(self._table, moved & ~has_gap, since_epoch, epoch, purged_epochs)
        if has_gap.any():
            gap_epoch = int(self._export_gap_epochs[has_gap].min())
            exports += plan_handover_exports(self._table, has_gap, gap_epoch, epoch, purged_epochs)
        self._export_gap_epochs[moved] = np.where(lent_epochs > 0, lent_epochs.clip(min=since_epoch), _NEVER)
        drafts = (draft for export in exports for draft in copy_rows(self._table, export))
        readers = self._table.create_value_readers()
        return [encode_segment(self._operator, self._layout, draft, readers)[1] for draft in drafts]

    def accept_handover(self, added: KeyGroupMask, epoch: int, chunks: list[bytes]) -> None:
        """End the prefetch and own added, as of the checkpoint at epoch. chunks are those of all senders.

        Those of added that are borrowed need neither a prefetch nor a chunk.
        """
        self._steps.finish_restore()
        while self._steps.tasks:
            self._steps.run_task(self._steps.tasks.popleft())
        self._steps.run_task(self._load_chunks(added & ~self._owned, chunks))
        if (kept := added & self._owned).any():
            self._loans.keep_key_groups(kept)
            self._writer.planner.record_kept_loan(kept)
        self._undo_log.checkpoint_epoch = epoch
        self._acquire_key_groups(added, epoch)
        self.prefetched_epoch, self.prefetched_bytes = None, 0
        self._wake()

    def drop_unowned(self, assigned: KeyGroupMask) -> None:
        """Free the key groups that a committed rescale has taken away. The work continues in poll()."""
        self._loans.cede_key_groups(~assigned)
        if self._undo_log.checkpoint_epoch < self._committed_epoch:
            # The operator has left this worker, so no checkpoint has closed the changes of its last returned loans.
            self._undo_log.clear(self._undo_log.checkpoint_epoch)
        self._queue_drop(~self._owned & (self._acquired_epochs != _NEVER) & (self._loans.lent_epochs == 0))

    def lend_key_groups(self, key_groups: KeyGroupMask) -> Loan:
        """This and the next three methods must directly follow a checkpoint."""
        self._release_for_loan(key_groups)
        return self._loans.lend_key_groups(key_groups, self._writer, self.is_downloading)

    def borrow_key_groups(self, loan: Loan, lender: Lender, copies_values: bool = False) -> None:
        """No prefetch may include the key groups of loan. With copies_values, poll() downloads all of their values."""
        self._steps.finish_restore()
        while self._drop_tasks:
            self._steps.run_task(self._drop_tasks.pop(0))
        self._owned |= (borrowed := self._loans.borrow_key_groups(loan, lender, self._writer))
        if copies_values:
            self.copy_borrowed_values(borrowed)

    def copy_borrowed_values(self, key_groups: KeyGroupMask) -> None:
        """Have poll() download the values of key_groups that are still at their lenders. A restore ends that."""
        self._loan_downloader.add_key_groups(key_groups)
        self._wake()

    def replace_lender(self, lender: Lender) -> None:
        """Call it for each lender of the loans that a restore has continued."""
        for value_log in self._table.value_logs.values():
            value_log.replace_lender(lender)

    def download_warm_copy(self, key_groups: KeyGroupMask, segments: list[SegmentRef]) -> Future[None]:
        """Start to download the values of key groups that this store may borrow."""
        return self._table.warm_copies.start_download(self._operator, key_groups, segments)

    def take_value_bytes(self) -> tuple[int, int]:
        """Return the bytes that the operator has read since the previous call, and those that borrowers have."""
        logs, (read_bytes, served_bytes) = self._table.value_logs.values(), self._value_bytes
        self._value_bytes = sum([log.read_bytes for log in logs]), sum([log.lent.served_bytes for log in logs])
        return self._value_bytes[0] - read_bytes, self._value_bytes[1] - served_bytes

    def count_uncopied_bytes(self) -> int:
        """Return what the downloads of loans with copies_values have yet to cover."""
        return self._loan_downloader.count_remaining_bytes()

    def return_key_groups(self, key_groups: KeyGroupMask) -> Return:
        self._release_for_loan(key_groups)
        return self._loans.return_key_groups(key_groups, self._writer)

    def accept_return(self, returned: Return) -> None:
        self._owned |= self._loans.accept_return(returned, self._writer)

    def end_lender_restores(self) -> None:
        """No worker downloads a restore any more, so borrowed key groups may get new bases."""
        self._loans.awaits_restore[:] = False

    def read_lent_values(self, field_name: str, rows: Rows) -> list[bytes]:
        """Any thread may call it."""
        return self._loans.read_lent_values(field_name, rows)

    def close(self) -> None:
        self._table.warm_copies.expire_copies(may_retain=False)
        self._background.close()
        for value_log in self._table.value_logs.values():
            value_log.close()
        shutil.rmtree(self._directory, ignore_errors=True)

    def _release_for_loan(self, key_groups: KeyGroupMask) -> None:
        self._steps.finish_restore()
        self._owned &= ~key_groups

    def _queue_drop(self, key_groups: KeyGroupMask) -> None:
        self._drop_tasks.append(self._drop_key_groups(key_groups))
        self._steps.tasks.append(self._drop_tasks[-1])
        self._wake()

    def _load_restored_rows(
        self, owned: KeyGroupMask, epoch: int, segments: list[tuple[SegmentRef, KeyGroupMask]]
    ) -> Task:
        yield from self._loader.load_segments(segments, is_limited=False)
        self._acquire_key_groups(owned, epoch)
        self._steps.restore_task, self._is_downloading = None, self._table.count_remote_bytes() > 0
        if self._is_downloading:
            self._background.start_restore(self._table.count_remote_bytes())

    def _replace_writer(
        self, epoch: int, segments: list[tuple[SegmentRef, KeyGroupMask]], continued: KeyGroupMask
    ) -> None:
        """segments do not tell how far each copy of a loan has been purged. Its last committed base here does."""
        self._writer.planner.advance_purged_epochs(epoch)
        purged_epochs = self._writer.planner.purged_epochs[continued]
        self._writer = CheckpointWriter(self._operator, self._table, self._background)
        self._writer.planner.record_loaded(segments)
        self._writer.planner.set_chain_epochs(continued, purged_epochs, purged_epochs)

    def _can_roll_back(self, epoch: int) -> bool:
        return all(value_log.min_rollback_epoch <= epoch for value_log in self._table.value_logs.values())

    def _roll_back_table(self, epoch: int) -> None:
        """Undo the changes after epoch or, if their previous values were deleted, invalidate every key group."""
        if self._can_roll_back(epoch):
            self._undo_log.roll_back(epoch)
        else:
            self._undo_log.clear(epoch)
            self._acquired_epochs[:] = _NEVER
        for value_log in self._table.value_logs.values():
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
        self._loans.forget_copies(key_groups)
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

    def _load_segments(self, added: KeyGroupMask, segments: list[SegmentRef], read_weight: float) -> LoadTask:
        live_segments = SegmentCatalog(segments).select_live_masks(self._operator, added)
        yield from self._prepare_load(added, live_segments)
        self._background.replace_read_limiter(read_weight, is_prefetch=True)
        return (yield from self._loader.load_segments(live_segments, is_limited=True))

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

    def _run_prefetch_round(self, load_task: LoadTask, epoch: int, max_added_lag_s: float) -> Task:
        imported_bytes = self._loader.imported_bytes
        row_bytes = yield from load_task
        loaded_bytes = row_bytes + self._loader.imported_bytes - imported_bytes + self._table.count_remote_bytes()
        self._background.start_prefetch(self._table.count_remote_bytes(), max_added_lag_s)
        yield from self._loader.download_values()
        self.prefetched_epoch, self.prefetched_bytes = epoch, self.prefetched_bytes + loaded_bytes
