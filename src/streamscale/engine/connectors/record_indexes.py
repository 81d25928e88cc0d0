"""Tracks which records of a part are in the batches that a custom sink derives from it."""

from typing import Any

import numpy as np

from streamscale.engine.batch import Batch


class RecordIndexes(np.ndarray[Any, Any]):
    """Batch.input_indexes that refer to the committed part, and not to a batch that the sink has built."""


class UniqueRecordIndexes(RecordIndexes):
    """Each identifies one row, because no selection has repeated a record."""

    def take(self, *arguments: Any, **options: Any) -> Any:
        selected = super().take(*arguments, **options)
        return selected.view(RecordIndexes) if np.unique(np.asarray(selected)).size < selected.size else selected


def attach_record_indexes(batch: Batch) -> Batch:
    return Batch(batch.keys, batch.times_ms, batch.lazy_columns, np.arange(len(batch)).view(UniqueRecordIndexes))
