"""Copies what a function returns, which may be or contain an object that the function keeps, as in a cache."""

from streamscale.records.batch import RECORD_COLUMN, Batch
from streamscale.records.columns import Array, build_object_array
from streamscale.records.repeated_objects import RepeatedObjects
from streamscale.records.value_copies import IMMUTABLE_TYPES, are_exclusive
from streamscale.records.value_copies import copy_result as copy_result


def copy_result_batch(batch: Batch) -> Batch:
    """Return a batch whose columns are writable, and share no memory or object with anything else."""
    # A loader has a received column. Any other column with the same array is no loader, so it is copied.
    columns = {
        name: column if callable(column) and not isinstance(column, RepeatedObjects) else _copy_column(batch[name])
        for name, column in batch.lazy_columns.items()
    }
    return Batch(batch.keys, batch.times_ms, columns)


def has_exclusive_records(batch: Batch) -> bool:
    """Return whether an operator in the same process could not tell batch from a copy."""
    return batch.lazy_columns.keys() == {RECORD_COLUMN} and are_exclusive(batch[RECORD_COLUMN])


def _copy_column(column: Array) -> Array:
    if column.dtype != object or IMMUTABLE_TYPES.issuperset(map(type, values := column.ravel().tolist())):
        return column.copy()
    return build_object_array(list(map(copy_result, values))).reshape(column.shape).view(type(column))
