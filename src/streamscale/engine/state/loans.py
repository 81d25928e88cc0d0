"""Lends key groups to another worker's store, and takes them back. See journal/shifts.md.

A loan starts and ends directly after a checkpoint. The borrower gets the rows, reads each value from the lender when
it first needs it, and writes the key group's segments. It returns only what it has changed. Every change to the table
is in the undo log, so a rollback to a checkpoint also returns to the loans of that checkpoint, which may continue.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from streamscale.engine.state.checkpoints import CheckpointWriter, create_local_reference
from streamscale.engine.state.exports import Epochs, Export, copy_rows
from streamscale.engine.state.index import NO_ROW
from streamscale.engine.state.layout import OFFSET_MASK, TOMBSTONE, Rows
from streamscale.engine.state.lent_values import Lender
from streamscale.engine.state.loading import SegmentLoader
from streamscale.engine.state.segments import decode_info, encode_segment, read_rows
from streamscale.engine.state.sources import create_memory_source
from streamscale.engine.state.table import RowTable
from streamscale.engine.state.undo import UndoLog
from streamscale.graph.assignment import KeyGroupMask

# A borrower keeps a returned key group for this many commits, so that another loan finds most of its values.
RETAINED_COMMIT_COUNT = 3600
_NONE = 0  # as an epoch


class Loan(msgspec.Struct, array_like=True):
    """Little-endian arrays. The location of a value in a file is the lender's row, after file ID 1."""

    key_groups: bytes  # uint16
    # int64, with a row for each of CompactionPlanner.base_epochs and purged_epochs, and for the restriction's end.
    epochs: bytes
    records: bytes
    is_restoring: bool  # the lender still downloads from their segments


class Return(msgspec.Struct, array_like=True):
    """Segments with the borrower's changes. One since epoch 0 has all rows, because tombstones were purged."""

    chunks: list[bytes]
    restricted_until_epoch: int


class _Undo(NamedTuple):
    epoch: int  # the checkpoint that the change follows
    key_groups: NDArray[np.int64]
    previous_lent_epochs: Epochs


class LoanBook:
    def __init__(self, operator: str, table: RowTable, undo_log: UndoLog, loader: SegmentLoader) -> None:
        count = table.layout.key_group_count
        # By key group: the checkpoint after which it was lent or borrowed, or 0. A lender's copy is as of that epoch.
        self.lent_epochs: Epochs = np.zeros(count, np.int64)
        self.borrowed_epochs: Epochs = np.zeros(count, np.int64)
        self._transfer_epochs: Epochs = np.zeros(count, np.int64)  # the checkpoint after which it last arrived
        # Until this epoch, a compaction may supersede only segments after the transfer. The sender still uploads a
        # compaction of earlier ones.
        self._restricted_until_epochs: Epochs = np.zeros(count, np.int64)
        self.awaits_restore = np.zeros(count, bool)  # Likewise while the lender may download from them.
        self._operator = operator
        self._table = table
        self._undo_log = undo_log
        self._loader = loader
        self._uncommitted: list[_Undo] = []
        # Of the outdated copies that a borrower keeps: the checkpoint after which each was returned, or 0.
        self._returned_epochs: Epochs = np.zeros(count, np.int64)
        self._retained_commit_counts = np.zeros(count, np.int32)

    def get_foreign_key_groups(self) -> KeyGroupMask:
        """Return the key groups of other workers that the table has because of a loan."""
        return (self.borrowed_epochs | self._returned_epochs).astype(bool)

    def get_min_since_epochs(self, epoch: int) -> Epochs:
        """Return the earliest since_epoch that a compaction of each key group may have in the checkpoint at epoch."""
        return self._transfer_epochs * ((self._restricted_until_epochs >= epoch) | self.awaits_restore)

    def get_purgeable_key_groups(self, committed_epoch: int) -> KeyGroupMask:
        """The undo log refers to the rows of a transfer until its commit."""
        is_purgeable: KeyGroupMask = (self._transfer_epochs < committed_epoch) & (self._returned_epochs == _NONE)
        return is_purgeable

    def lend_key_groups(self, key_groups: KeyGroupMask, writer: CheckpointWriter, is_restoring: bool) -> Loan:
        """The loan includes the tombstones, since the borrower's merged deltas need them."""
        rows = self._table.select_rows(key_groups)
        records = self._table.get_records(rows)
        for name, value_log in self._table.value_logs.items():
            references = records[name]
            is_in_file = references["location"] > OFFSET_MASK
            value_log.lent.add_rows(rows[is_in_file], records["key_group"][is_in_file], references[is_in_file])
            np.copyto(references["location"], rows + (OFFSET_MASK + 1), where=is_in_file)
        self._set_lent_epochs(key_groups, self._undo_log.checkpoint_epoch)
        until_epochs = np.maximum(writer.get_pending_epochs(), self._restricted_until_epochs)
        epochs = [each[key_groups] for each in (writer.planner.base_epochs, writer.planner.purged_epochs, until_epochs)]
        listed = np.flatnonzero(key_groups).astype("<u2")
        return Loan(listed.tobytes(), np.array(epochs, "<i8").tobytes(), records.tobytes(), is_restoring)

    def borrow_key_groups(self, loan: Loan, lender: Lender, writer: CheckpointWriter) -> KeyGroupMask:
        table, key_groups = self._table, np.zeros(len(self.lent_epochs), bool)
        key_groups[np.frombuffer(loan.key_groups, "<u2")] = True
        records = np.frombuffer(loan.records, table.layout.dtype).copy()
        if len(outdated_rows := table.select_rows(key_groups)):
            rows, previous = table.index.find_rows(records["hash"].copy(), records["tag"])
        else:
            rows, previous = np.full(len(records), NO_ROW), np.zeros(len(records), records.dtype)
        for name, value_log in table.value_logs.items():
            value_log.locate_borrowed_values(lender, records[name], previous[name])
        is_new = rows == NO_ROW
        if len(outdated_rows):
            self._undo_log.record_transfer(outdated_rows, table.get_records(outdated_rows))
            table.replace_records(rows[~is_new], records.compress(~is_new), previous.compress(~is_new))
            self._delete_purged_rows(np.setdiff1d(outdated_rows, rows, assume_unique=True))
        if is_new.any():
            self._undo_log.record_transfer(table.insert_records(records.compress(is_new)), None)
        self.borrowed_epochs[key_groups] = self._undo_log.checkpoint_epoch
        self.forget_copies(key_groups)
        base_epochs, purged_epochs, until_epochs = np.frombuffer(loan.epochs, "<i8").reshape(3, -1)
        writer.planner.set_chain_epochs(key_groups, base_epochs, purged_epochs)
        self._record_arrival(key_groups, until_epochs)
        self.awaits_restore[key_groups] = loan.is_restoring
        return key_groups

    def return_key_groups(self, key_groups: KeyGroupMask, writer: CheckpointWriter) -> Return:
        table, epoch, since_epochs = self._table, self._undo_log.checkpoint_epoch, self.borrowed_epochs.copy()
        purged_epochs = writer.planner.purged_epochs
        is_whole, exports = key_groups & (purged_epochs > since_epochs), []
        for base_epoch in np.unique(purged_epochs[is_whole]).tolist():
            rows = table.select_rows(mask := is_whole & (purged_epochs == base_epoch))
            exports.append(Export(0, base_epoch, mask, rows, table.read_field("key_group", rows), since_epochs))
        if (mask := key_groups & ~is_whole).any():
            rows = table.select_rows(mask, since_epoch := int(since_epochs[mask].min()))
            rows = rows[table.read_field("epoch", rows) > since_epochs[table.read_field("key_group", rows)]]
            exports.append(Export(since_epoch, epoch, mask, rows, table.read_field("key_group", rows), since_epochs))
        self.borrowed_epochs[key_groups], self._returned_epochs[key_groups] = _NONE, epoch
        readers, drafts = table.create_value_readers(), (draft for each in exports for draft in copy_rows(table, each))
        chunks = [encode_segment(self._operator, table.layout, draft, readers)[1] for draft in drafts]
        return Return(chunks, int(writer.get_pending_epochs()[key_groups].max()))

    def accept_return(self, returned: Return, writer: CheckpointWriter) -> KeyGroupMask:
        table, is_returned = self._table, np.zeros(len(self.lent_epochs), bool)
        is_whole, listed_rows = is_returned.copy(), []
        for chunk in returned.chunks:
            source = create_memory_source("a returned key group", chunk)
            info = decode_info(self._operator, chunk, table.layout, source.description)
            key_groups = np.zeros(len(self.lent_epochs), bool)
            key_groups[info.get_key_groups()] = True
            for value_log in table.value_logs.values():
                value_log.lent.remove_key_groups(key_groups)
            content = read_rows(source, len(chunk), info, key_groups, table.layout)
            hashes, tags = content.records["hash"].copy(), content.records["tag"].copy()
            rows, previous = table.index.find_rows(hashes, tags)
            is_new = rows == NO_ROW
            self._undo_log.record_transfer(rows[~is_new], previous.compress(~is_new))
            for _ in self._loader.apply_rows(content, is_stored=False):
                pass
            rows[is_new] = table.index.find_rows(hashes[is_new], tags[is_new])[0]
            self._undo_log.record_transfer(rows[is_new], None)
            is_returned |= key_groups
            if info.since_epoch:
                writer.planner.record_return(create_local_reference(info, chunk), key_groups)
            else:
                writer.planner.set_chain_epochs(key_groups, info.epoch, info.epoch)
                is_whole |= key_groups
                listed_rows.append(rows)
        if listed_rows:
            deleted_rows = np.setdiff1d(table.select_rows(is_whole), np.concatenate(listed_rows))
            self._undo_log.record_transfer(deleted_rows, table.get_records(deleted_rows))
            self._delete_purged_rows(deleted_rows)
        self._set_lent_epochs(is_returned, _NONE)
        until_epochs = self._restricted_until_epochs[is_returned].clip(min=returned.restricted_until_epoch)
        self._record_arrival(is_returned, until_epochs)
        return is_returned

    def hand_over_key_groups(self, key_groups: KeyGroupMask) -> None:
        """Those that are borrowed go to a new owner. Their rows remain as an outdated copy, as after a return."""
        key_groups = key_groups & (self.borrowed_epochs != _NONE)
        self.borrowed_epochs[key_groups], self._returned_epochs[key_groups] = _NONE, self._undo_log.checkpoint_epoch

    def keep_key_groups(self, key_groups: KeyGroupMask) -> None:
        """The borrower becomes their owner. It first copies any values that it still lacks."""
        assert (self.borrowed_epochs[key_groups] < self._undo_log.checkpoint_epoch).all(), "a rollback would undo them"
        rows = self._table.select_rows(key_groups)
        for value_log in self._table.value_logs.values():
            value_log.copy_borrowed_values(rows)
        self.borrowed_epochs[key_groups] = self._restricted_until_epochs[key_groups] = _NONE

    def cede_key_groups(self, key_groups: KeyGroupMask) -> None:
        """A committed rescale has given them to another owner, so those that are lent will not return."""
        self.lent_epochs[key_groups] = _NONE
        for value_log in self._table.value_logs.values():
            value_log.lent.remove_key_groups(key_groups)

    def commit(self, epoch: int, may_retain: bool) -> KeyGroupMask | None:
        """Return the outdated copies that must be dropped now. The undo log no longer refers to them."""
        self._uncommitted = [each for each in self._uncommitted if each.epoch >= epoch]
        if not self._returned_epochs.any():
            return None
        is_settled = (self._returned_epochs != _NONE) & (self._returned_epochs <= epoch)
        self._retained_commit_counts += is_settled
        expired: KeyGroupMask = self._retained_commit_counts > RETAINED_COMMIT_COUNT * may_retain
        self.forget_copies(expired)
        return expired if expired.any() else None

    def forget_copies(self, key_groups: KeyGroupMask) -> None:
        self._returned_epochs[key_groups], self._retained_commit_counts[key_groups] = _NONE, 0

    def has_loans(self, epoch: int, lent: KeyGroupMask, borrowed: KeyGroupMask) -> bool:
        """Return whether all of these loans began before the checkpoint at epoch, and have not ended."""
        start_epochs = np.concatenate([self.lent_epochs[lent], self.borrowed_epochs[borrowed]])
        return bool(((start_epochs != _NONE) & (start_epochs < epoch)).all())

    def roll_back(
        self, epoch: int, known_epoch: int, continued: KeyGroupMask, retainable: KeyGroupMask
    ) -> tuple[Epochs, KeyGroupMask]:
        """End all loans but those of continued. The foreign key groups of retainable remain as outdated copies.

        Return lent_epochs as of the checkpoint at epoch, and the copies that cannot be trusted. known_epoch is the
        last commit that was announced here. What a later loan moved may be from another attempt.
        """
        is_uncertain, is_ended = np.zeros(len(self.lent_epochs), bool), ~continued
        for each in reversed(self._uncommitted):
            if each.epoch >= epoch:
                self.lent_epochs[each.key_groups] = each.previous_lent_epochs
            elif each.epoch > known_epoch:
                is_uncertain[each.key_groups] = True
        lent_epochs, is_retained = self.lent_epochs.copy(), self.get_foreign_key_groups() & retainable & is_ended
        self._uncommitted = []
        for epochs in (self.lent_epochs, self.borrowed_epochs, self._transfer_epochs):
            epochs[is_ended] = _NONE
        self._restricted_until_epochs[:] = _NONE  # The rollback abandons all compactions.
        self.forget_copies(~is_retained)
        self._returned_epochs[is_retained] = epoch
        self.awaits_restore &= continued
        for value_log in self._table.value_logs.values():
            value_log.lent.remove_key_groups(is_ended)
        return lent_epochs, is_uncertain

    def read_lent_values(self, field_name: str, rows: Rows) -> list[bytes]:
        """Any thread may call it."""
        return self._table.value_logs[field_name].lent.read_values(rows)

    def _record_arrival(self, key_groups: KeyGroupMask, restricted_until_epochs: Epochs) -> None:
        self._transfer_epochs[key_groups] = self._undo_log.checkpoint_epoch
        self._restricted_until_epochs[key_groups] = restricted_until_epochs

    def _delete_purged_rows(self, rows: Rows) -> None:
        """The sender has purged their tombstones. No segment may hold them, so they get the earliest epoch."""
        records = self._table.get_records(rows)
        self._table.reset_rows(rows, records["hash"], records["tag"], 1, TOMBSTONE)

    def _set_lent_epochs(self, key_groups: KeyGroupMask, epoch: int) -> None:
        indexes = np.flatnonzero(key_groups)
        self._uncommitted.append(_Undo(self._undo_log.checkpoint_epoch, indexes, self.lent_epochs[indexes]))
        self.lent_epochs[indexes] = epoch
