"""The previous content of the rows that uncommitted checkpoints changed."""

from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.engine.state.layout import Records, Rows
from streamscale.engine.state.table import RowTable


class ChangedRows(NamedTuple):
    rows: Rows
    key_groups: NDArray[np.uint16]  # of each row


class _Change(NamedTuple):
    rows: Rows
    key_groups: NDArray[np.uint16] | None  # None if another worker has checkpointed the change
    previous_records: Records | None  # None if the rows were created


class _Interval(NamedTuple):
    since_epoch: int
    epoch: int
    changes: list[_Change]


class UndoLog:
    """A row is saved at its first change after a checkpoint, so the log is also the list of dirty rows."""

    def __init__(self, table: RowTable) -> None:
        self.checkpoint_epoch = 0
        self._table = table
        self._changes: list[_Change] = []
        self._intervals: deque[_Interval] = deque()

    def get_since_epochs(self) -> list[int]:
        """Return the epoch that precedes each interval with changes, oldest first."""
        since_epochs = [interval.since_epoch for interval in self._intervals]
        return [*since_epochs, self.checkpoint_epoch] if self._changes else since_epochs

    def record_created(self, rows: Rows, key_groups: NDArray[np.int64]) -> None:
        self._changes.append(_Change(rows, key_groups.astype(np.uint16), None))

    def record_transfer(self, rows: Rows, previous_records: Records | None) -> None:
        """Record that a loan or its return replaces or creates rows, which the next checkpoint must not write."""
        if len(rows):
            self._changes.append(_Change(rows, None, previous_records))

    def stamp_rows(self, rows: Rows, epoch: int) -> None:
        """Prepare distinct rows for a change in epoch."""
        is_unsaved = self._table.read_field("epoch", rows) <= self.checkpoint_epoch
        if unsaved_count := np.count_nonzero(is_unsaved):
            records = self._table.get_records(rows)
            if unsaved_count < len(rows):
                records = records.compress(is_unsaved)
            unsaved_rows = rows.compress(is_unsaved)
            self._changes.append(_Change(unsaved_rows, records["key_group"].copy(), records))
            self._table.record_change_epoch(unsaved_rows, epoch)
            self._table.write_field("epoch", rows, epoch)

    def close_interval(self, epoch: int) -> ChangedRows:
        """End the interval at the checkpoint of epoch, and return its changed rows."""
        since_epoch, self.checkpoint_epoch = self.checkpoint_epoch, epoch
        changes, self._changes = self._changes, []
        if changes:
            self._intervals.append(_Interval(since_epoch, epoch, changes))
        if not (own_changes := [(each.rows, each.key_groups) for each in changes if each.key_groups is not None]):
            return ChangedRows(np.zeros(0, np.int64), np.zeros(0, np.uint16))
        rows, key_groups = zip(*own_changes, strict=True)
        return ChangedRows(np.concatenate(rows), np.concatenate(key_groups))

    def discard_committed(self, epoch: int) -> None:
        while self._intervals and self._intervals[0].epoch <= epoch:
            self._intervals.popleft()

    def roll_back(self, epoch: int) -> None:
        """Return the table to its last checkpoint at or before epoch, and empty the log."""
        self.discard_committed(epoch)
        changes = [change for interval in self._intervals for change in interval.changes] + self._changes
        for rows, _, records in reversed(changes):
            if records is None:
                self._table.free_rows(rows)
            else:
                self._table.replace_records(rows, records)
        self.clear(epoch)

    def clear(self, epoch: int) -> None:
        """Empty the log without changing the table, and continue from the checkpoint at epoch."""
        self.checkpoint_epoch, self._changes, self._intervals = epoch, [], deque()
