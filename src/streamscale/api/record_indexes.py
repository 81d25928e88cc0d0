"""Tracks which records of a part are in the batches that a custom sink derives from it."""

from collections import defaultdict
from itertools import count
from typing import Any

import numpy as np

from streamscale.records.batch import Array, Batch


class RecordIndexes(np.ndarray[Any, Any]):
    """Batch.input_indexes that refer to the committed part, and not to a batch that the sink has built."""

    copy_indexes: Array | None = None  # of each row, among the copies of its record; None if all are 0

    def list_row_ids(self) -> list[tuple[int, int]]:
        """Return the record index and the copy index of each row."""
        copy_indexes = [0] * len(self) if self.copy_indexes is None else self.copy_indexes.tolist()
        return list(zip(self.tolist(), copy_indexes, strict=True))

    def take(self, *arguments: Any, **options: Any) -> Any:
        rows = np.arange(len(self)).take(*arguments, **options)
        selected = self[rows]
        if np.unique(rows).size < rows.size:
            selected = selected.view(RecordIndexes)
            counters: dict[int, count[int]] = defaultdict(count)
            selected.copy_indexes = np.array([next(counters[index]) for index in selected.tolist()])
        elif self.copy_indexes is not None:
            selected.copy_indexes = self.copy_indexes[rows]
        return selected


class UniqueRecordIndexes(RecordIndexes):
    """Each identifies one row, because no selection has repeated a record."""


def attach_record_indexes(batch: Batch) -> Batch:
    return Batch(batch.keys, batch.times_ms, batch.lazy_columns, np.arange(len(batch)).view(UniqueRecordIndexes))
