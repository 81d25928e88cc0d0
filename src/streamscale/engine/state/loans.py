"""Lends key groups to another worker's store, and takes them back. See journal/shifts.md.

A loan starts and ends directly after a checkpoint. The borrower gets the rows, reads each value from the lender when
it first needs it, and writes the key group's segments. It returns only what it has changed. Every change to the table
is in the undo log, so a rollback to a checkpoint also returns to the loans of that checkpoint.
"""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.state.checkpoints import create_local_reference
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
RETAINED_COMMIT_COUNT = 200
_NONE = 0  # as an epoch


class Loan(msgspec.Struct, array_like=True):
    """Little-endian arrays. The location of a value in a file is the lender's row, after file ID 1."""

    key_groups: bytes  # uint16
    base_epochs: bytes  # int64, of each key group
    records: bytes
    # The lender still downloads these key groups, so their segments must not be superseded.
    is_restoring: bool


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
        self.is_compactable: KeyGroupMask = np.ones(count, bool)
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

    def lend_key_groups(self, key_groups: KeyGroupMask, base_epochs: Epochs) -> Loan:
        """The loan includes the tombstones, since the borrower's merged deltas need them."""
        rows = self._table.select_rows(key_groups)
        records = self._table.get_records(rows)
        for name, value_log in self._table.value_logs.items():
            references = records[name]
            is_in_file = references["location"] > OFFSET_MASK
            value_log.lent.add_rows(rows[is_in_file], records["key_group"][is_in_file], references[is_in_file])
            np.copyto(references["location"], rows + (OFFSET_MASK + 1), where=is_in_file)
        self._set_lent_epochs(key_groups, self._undo_log.checkpoint_epoch)
        return Loan(
            np.flatnonzero(key_groups).astype("<u2").tobytes(),
            base_epochs[key_groups].astype("<i8").tobytes(),
            records.tobytes(),
            self._table.count_remote_bytes() > 0,
        )

    def borrow_key_groups(self, loan: Loan, lender: Lender) -> KeyGroupMask:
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
            # The lender has purged their tombstones. No segment may hold them, so they get the earliest epoch.
            deleted = table.get_records(deleted_rows := np.setdiff1d(outdated_rows, rows, assume_unique=True))
            table.reset_rows(deleted_rows, deleted["hash"], deleted["tag"], 1, TOMBSTONE)
        if is_new.any():
            self._undo_log.record_transfer(table.insert_records(records.compress(is_new)), None)
        self.borrowed_epochs[key_groups], self._returned_epochs[key_groups] = self._undo_log.checkpoint_epoch, _NONE
        self.is_compactable[key_groups] = not loan.is_restoring
        return key_groups

    def return_key_groups(self, key_groups: KeyGroupMask) -> list[bytes]:
        """Return segments with the changes since each key group was borrowed."""
        table, epoch, since_epochs = self._table, self._undo_log.checkpoint_epoch, self.borrowed_epochs.copy()
        since_epoch = int(since_epochs[key_groups].min())
        rows = table.select_rows(key_groups, since_epoch)
        row_key_groups = table.read_field("key_group", rows)
        is_changed = table.read_field("epoch", rows) > since_epochs[row_key_groups]
        export = Export(since_epoch, epoch, key_groups, rows[is_changed], row_key_groups[is_changed], since_epochs)
        readers = table.create_value_readers()
        self.borrowed_epochs[key_groups], self._returned_epochs[key_groups] = _NONE, epoch
        self.is_compactable[key_groups], self._retained_commit_counts[key_groups] = True, 0
        return [encode_segment(self._operator, table.layout, draft, readers)[1] for draft in copy_rows(table, export)]

    def accept_return(self, chunks: list[bytes]) -> Iterator[tuple[SegmentRef, KeyGroupMask]]:
        """Apply the result of return_key_groups, and yield each segment with its key groups."""
        table = self._table
        for chunk in chunks:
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
            self._undo_log.record_transfer(table.index.find_rows(hashes[is_new], tags[is_new])[0], None)
            self._set_lent_epochs(key_groups, _NONE)
            yield create_local_reference(info, chunk), key_groups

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

    def roll_back(self, epoch: int, known_epoch: int) -> tuple[Epochs, KeyGroupMask]:
        """End all loans. Return lent_epochs as of the checkpoint at epoch, and the copies that cannot be trusted.

        known_epoch is the last commit that was announced here. What a later loan moved may be from another attempt.
        """
        is_uncertain = np.zeros(len(self.lent_epochs), bool)
        for each in reversed(self._uncommitted):
            if each.epoch >= epoch:
                self.lent_epochs[each.key_groups] = each.previous_lent_epochs
            elif each.epoch > known_epoch:
                is_uncertain[each.key_groups] = True
        lent_epochs, everything = self.lent_epochs.copy(), np.ones_like(is_uncertain)
        self._uncommitted, self.lent_epochs[:], self.borrowed_epochs[:], self.is_compactable[:] = [], _NONE, _NONE, True
        self.forget_copies(everything)
        for value_log in self._table.value_logs.values():
            value_log.lent.remove_key_groups(everything)
        return lent_epochs, is_uncertain

    def read_lent_values(self, field_name: str, rows: Rows) -> list[bytes]:
        """Any thread may call it."""
        return self._table.value_logs[field_name].lent.read_values(rows)

    def _set_lent_epochs(self, key_groups: KeyGroupMask, epoch: int) -> None:
        indexes = np.flatnonzero(key_groups)
        self._uncommitted.append(_Undo(self._undo_log.checkpoint_epoch, indexes, self.lent_epochs[indexes]))
        self.lent_epochs[indexes] = epoch
