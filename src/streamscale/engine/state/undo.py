"""The previous content of the rows that uncommitted checkpoints changed."""

from collections import deque
from typing import NamedTuple

import numpy as np

from streamscale.engine.state.layout import Records, Rows
from streamscale.engine.state.table import RowTable

# Changed rows and their previous records; None for rows that were created.
_Change = tuple[Rows, Records | None]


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

    def record_created(self, rows: Rows) -> None:
        self._changes.append((rows, None))

    def stamp_rows(self, rows: Rows, epoch: int) -> None:
        """Prepare distinct rows for a change in epoch."""
        unsaved = rows.compress(self._table.read_field("epoch", rows) <= self.checkpoint_epoch)
        if len(unsaved):
            self._changes.append((unsaved, self._table.get_records(unsaved)))
            self._table.write_field("epoch", unsaved, epoch)

    def close_interval(self, epoch: int) -> Rows:
        """End the interval at the checkpoint of epoch, and return its changed rows."""
        since_epoch, self.checkpoint_epoch = self.checkpoint_epoch, epoch
        if not self._changes:
            return np.zeros(0, np.int64)
        changes, self._changes = self._changes, []
        self._intervals.append(_Interval(since_epoch, epoch, changes))
        return np.concatenate([rows for rows, _ in changes])

    def discard_committed(self, epoch: int) -> None:
        while self._intervals and self._intervals[0].epoch <= epoch:
            self._intervals.popleft()

    def roll_back(self, epoch: int) -> None:
        """Return the table to its last checkpoint at or before epoch, and empty the log."""
        self.discard_committed(epoch)
        changes = [change for interval in self._intervals for change in interval.changes] + self._changes
        for rows, records in reversed(changes):
            if records is None:
                self._table.free_rows(rows)
            else:
                self._table.replace_records(rows, records)
        self.clear(epoch)

    def clear(self, epoch: int) -> None:
        """Empty the log without changing the table, and continue from the checkpoint at epoch."""
        self.checkpoint_epoch, self._changes, self._intervals = epoch, [], deque()
