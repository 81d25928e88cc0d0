"""Selects rows so that no two share an object, since a function may modify its record."""

import numpy as np

from streamscale.records.columns import Array
from streamscale.records.lazy_column import LazyColumn
from streamscale.records.value_copies import copy_value


class RepeatedObjects(LazyColumn):
    """Copies only when it is read: a batch function often replaces the records that it has repeated."""

    __slots__ = ("column", "indexes")

    def __init__(self, column: Array, indexes: Array) -> None:
        """indexes names every row of column at least once."""
        super().__init__(lambda: take_copies(column, indexes))
        self.column, self.indexes = column, indexes

    @property
    def is_loaded(self) -> bool:
        return self._loaded is not None

    def take_rows(self, indexes: Array) -> Array | LazyColumn:
        if self._loaded is not None:
            return take_distinct_rows(self._loaded, indexes)
        return take_distinct_rows(self.column, self.indexes.take(indexes))


def take_distinct_rows(column: Array, indexes: Array) -> Array | LazyColumn:
    rows = column.take(indexes, axis=0)
    if column.dtype == object and len(indexes) > 1:
        distinct, inverse = np.unique(indexes % len(column), return_inverse=True)
        if len(distinct) < len(indexes):
            return RepeatedObjects(column.take(distinct, axis=0), inverse)
    return rows


def take_copies(column: Array, indexes: Array) -> Array:
    rows = column.take(indexes, axis=0)
    if column.dtype == object:
        is_repeated = np.ones(len(indexes), bool)
        is_repeated[np.unique(indexes, return_index=True)[1]] = False
        rows[is_repeated] = np.frompyfunc(copy_value, 1, 1)(rows[is_repeated])
    return rows
