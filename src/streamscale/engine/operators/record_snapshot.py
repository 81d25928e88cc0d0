"""The records of a batch as they were before a function changed them."""

from functools import cached_property
from typing import Any

from streamscale.records.batch import Batch
from streamscale.records.encoding import decode_column, encode_column_ranges, get_column_type
from streamscale.records.value_copies import copy_value


class RecordSnapshot:
    """It encodes the batch at once, and decodes it only if a record is needed."""

    def __init__(self, batch: Batch) -> None:
        self._batch = batch
        self._encoded_columns = {
            name: (get_column_type(column), encode_column_ranges(column, [(0, len(column))]))
            for name, column in batch.columns.items()
        }

    def copy_record(self, index: int) -> Any:
        return copy_value(self._records[index])

    def copy_batch(self) -> Batch:
        columns = {name: decode_column(*encoded) for name, encoded in self._encoded_columns.items()}
        return Batch(self._batch.keys, self._batch.times_ms, columns)

    @cached_property
    def _records(self) -> list[Any]:
        return self.copy_batch().to_records()
