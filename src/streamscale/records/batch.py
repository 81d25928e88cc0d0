"""Columnar record batches, as user functions and connectors see them."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextvars import ContextVar
from typing import Any, cast

import numpy as np
from numpy.typing import ArrayLike

from streamscale.records.base_values import convert_subclass
from streamscale.records.columns import Array as Array
from streamscale.records.columns import build_column, concatenate_columns, convert_exactly, list_values
from streamscale.records.columns import build_object_array as build_object_array
from streamscale.records.lazy_column import LazyColumn
from streamscale.records.repeated_objects import RepeatedObjects, take_copies, take_distinct_rows

Key = int | str
# Returns a column when it is first read. The data that it copies must not change until then.
ColumnLoader = Callable[[], Array]

# The column of Python records. In a batch of dictionaries, any other columns add or replace fields.
RECORD_COLUMN = "\0records"
# The field that a record which is no dictionary has beside other columns.
_RECORD_FIELD = "record"

# Receives the length of a batch that has more records than its input, before that is allocated. The worker sets it.
fan_out_check = ContextVar[Callable[[int], None] | None]("fan_out_check", default=None)


def build_keys(keys: Iterable[Key] | Array) -> Array:
    """Return an int64 array or, if any key is a string, an object array."""
    if (
        isinstance(keys, np.ndarray)
        and keys.dtype.kind in "iu"
        and (keys.dtype != np.uint64 or keys.max(initial=0) < 2**63)
    ):
        return np.asarray(keys, np.int64)
    values: list[Any] = keys.tolist() if isinstance(keys, np.ndarray) else list(keys)
    key_types = set(map(type, values))
    if any(issubclass(key_type, np.integer | np.str_) for key_type in key_types):
        return build_keys([key.item() if isinstance(key, np.generic) else key for key in values])
    if not key_types <= {int, str}:
        for key in values:
            if type(key) is bool or not isinstance(key, int | str):
                raise TypeError(f"key {key!r} has type {type(key).__name__}; expected int or str")
        return build_keys(map(convert_subclass, values))
    if str in key_types:
        try:
            "".join(values if len(key_types) == 1 else [key for key in values if type(key) is str]).encode()
        except UnicodeEncodeError:
            raise TypeError("a key has a lone surrogate; expected text that UTF-8 can encode") from None
    integers = [key for key in values if type(key) is int] if len(key_types) > 1 else values
    if int in key_types and not -(2**63) <= min(integers) <= max(integers) < 2**63:
        raise OverflowError("a key is outside the range of a signed 64-bit integer")
    return build_object_array(values) if str in key_types else np.array(values, np.int64)


class Batch:
    """Records as NumPy columns of equal length, each with a key and an event time.

    A batch function returns a batch derived from its input through take, repeat, with_columns and select.
    """

    __slots__ = ("input_indexes", "keys", "lazy_columns", "times_ms")

    def __init__(
        self,
        keys: Array,
        times_ms: Array,
        columns: Mapping[str, Array | ColumnLoader],
        input_indexes: Array | None = None,
    ):
        self.keys = keys
        self.times_ms = times_ms
        # A received column is decoded and sorted only if it is read (journal/exchange.md).
        self.lazy_columns = dict(columns)
        # The input record that each record derives from; None if they correspond one to one.
        self.input_indexes = input_indexes

    @classmethod
    def from_columns(cls, keys: Iterable[Key] | Array, times_ms: ArrayLike, /, **columns: ArrayLike) -> "Batch":
        key_array = build_keys(keys)
        times = np.asarray(times_ms, np.int64)
        if times.shape != key_array.shape:
            times = np.broadcast_to(times, key_array.shape)
        return cls(key_array, times, {}).with_columns(**columns)

    @classmethod
    def from_records(cls, keys: Iterable[Key] | Array, times_ms: ArrayLike, records: Sequence[Any]) -> "Batch":
        return cls.from_columns(keys, times_ms).with_records(records)

    def __len__(self) -> int:
        return len(self.keys)

    def __getitem__(self, name: str) -> Array:
        """Return a column or, in a batch of dictionary records, the values of a field."""
        name = self._resolve_name(name)
        if name not in self.lazy_columns and RECORD_COLUMN in self.lazy_columns:
            records = self.lazy_columns[RECORD_COLUMN]
            if isinstance(records, RepeatedObjects) and not records.is_loaded:
                return take_copies(build_column([record[name] for record in records.column.tolist()]), records.indexes)
            return build_column([record[name] for record in self[RECORD_COLUMN].tolist()])
        if callable(column := self.lazy_columns[name]):
            column = self.lazy_columns[name] = column()
        return column

    @property
    def columns(self) -> dict[str, Array]:
        self.load_columns()
        return cast(dict[str, Array], self.lazy_columns)

    def load_columns(self) -> None:
        """Call every remaining loader, which releases the buffers that it reads."""
        for name in self.lazy_columns:
            self.lazy_columns[name] = self[name]

    def to_records(self) -> list[Any]:
        """Return the Python records. With other columns, return one dictionary of all fields for each."""
        columns = {name: list_values(column) for name, column in self.columns.items()}
        if columns.keys() == {RECORD_COLUMN}:
            return columns[RECORD_COLUMN]
        originals = columns.pop(RECORD_COLUMN, None) or [{}] * len(self)
        records = [dict(each) if isinstance(each, dict) else {_RECORD_FIELD: each} for each in originals]
        for name, values in columns.items():
            for record, value in zip(records, values, strict=True):
                record[name] = value
        return records

    def take(self, selection: ArrayLike) -> "Batch":
        """Return the records at the given indexes, or those where a boolean mask is true."""
        selected = np.asarray(selection)
        if selected.size and selected.dtype.kind not in "biu":
            # Objects are never indexes: `~` turns an object array of booleans into -1 and -2.
            if not set(map(type, selected.tolist())) <= {bool, np.bool_}:
                raise TypeError(
                    f"selection has dtype {selected.dtype}; expected a boolean mask or integer indexes. "
                    "Convert it with astype(bool) or astype(int)"
                )
            selected = selected.astype(bool)
        indexes = np.arange(len(self))[selected] if selected.dtype == bool else selected.astype(np.intp, copy=False)
        self._check_fan_out(len(indexes))
        is_increasing = selected.dtype == bool
        return Batch(
            self.keys.take(indexes),
            self.times_ms.take(indexes),
            {
                name: column.take_rows(indexes)
                if isinstance(column, LazyColumn)
                else column.take(indexes, axis=0)
                if is_increasing
                else take_distinct_rows(column, indexes)
                for name, column in self._share_columns(self.lazy_columns).items()
            },
            indexes if self.input_indexes is None else self.input_indexes.take(indexes),
        )

    def repeat(self, counts: ArrayLike) -> "Batch":
        """Return counts[i] copies of each record i."""
        repeats = np.broadcast_to(convert_exactly(counts, np.dtype(np.intp), "counts of repeat"), len(self))
        self._check_fan_out(int(repeats.sum()))
        return self.take(np.repeat(np.arange(len(self)), repeats))

    def select(self, *names: str) -> "Batch":
        """Keep only the named columns."""
        return Batch(self.keys, self.times_ms, self._share_columns(map(self._resolve_name, names)), self.input_indexes)

    def with_columns(self, /, **columns: ArrayLike) -> "Batch":
        """Add or replace columns."""
        added = {self._resolve_name(name): build_column(values) for name, values in columns.items()}
        for name, column in added.items():
            if column.shape[:1] != (len(self),):
                raise ValueError(f"column {name!r} has shape {column.shape}; expected {len(self)} rows")
        return Batch(self.keys, self.times_ms, self._share_columns(self.lazy_columns) | added, self.input_indexes)

    def with_records(self, records: Sequence[Any]) -> "Batch":
        """Replace all columns by one Python record per row."""
        return self.select().with_columns(**{RECORD_COLUMN: build_object_array(records)})

    def _resolve_name(self, name: str) -> str:
        """Return the column of a field. Records without fields are themselves the field "record"."""
        if name != _RECORD_FIELD or name in self.lazy_columns or RECORD_COLUMN not in self.lazy_columns:
            return name
        return name if any(isinstance(each, Mapping) for each in self[RECORD_COLUMN]) else RECORD_COLUMN

    def _check_fan_out(self, record_count: int) -> None:
        if record_count > len(self) and (check := fan_out_check.get()):
            check(record_count)

    def _share_columns(self, names: Iterable[str]) -> dict[str, Array | LazyColumn]:
        """Return columns for a derived batch, without loading a LazyColumn."""
        return {
            name: column if isinstance(column := self.lazy_columns.get(name), LazyColumn) else self[name]
            for name in names
        }


def slice_batch(batch: Batch, start: int, end: int) -> Batch:
    """The result shares its arrays with batch."""
    columns = {name: column[start:end] for name, column in batch.columns.items()}
    return Batch(batch.keys[start:end], batch.times_ms[start:end], columns)


def concatenate_batches(batches: Sequence[Batch]) -> Batch:
    first = batches[0]
    if len(batches) == 1:
        return first
    columns = {
        name: concatenate_columns([batch[name] for batch in batches])
        for name in first.lazy_columns
        if all(name in batch.lazy_columns for batch in batches)
    }
    if any(len(batch.lazy_columns) > len(columns) for batch in batches):
        # The other columns become fields of the records. The common ones also stay columns, which keeps their dtypes.
        columns[RECORD_COLUMN] = build_object_array([record for batch in batches for record in batch.to_records()])
    keys, times_ms = [batch.keys for batch in batches], [batch.times_ms for batch in batches]
    return Batch(np.concatenate(keys), np.concatenate(times_ms), columns)
