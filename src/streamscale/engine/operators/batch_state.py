"""Access to the state of all keys in a batch at once."""

from collections.abc import Mapping
from functools import cached_property
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from numpy.typing import DTypeLike

from streamscale.engine.collections.pages import StoredPageCache
from streamscale.engine.state.patched_values import PatchedValues
from streamscale.errors import InvalidInputError
from streamscale.graph.key_groups import hash_keys, mix_integers
from streamscale.records.batch import Array, build_keys
from streamscale.records.columns import build_object_array, convert_exactly
from streamscale.records.encoding import encode_value
from streamscale.records.grouping import Grouping, group_identities

if TYPE_CHECKING:
    from streamscale.engine.operators.base import StatefulOperator

BYTES_TYPE = "bytes"
# Columns of operators that emit without an input record: the encoded key, and when it is due.
KEY_COLUMN = "_key"
DUE_COLUMN = "_due_ms"
PROCESSING_DUE_COLUMN = "_processing_due_ms"
TIMER_SCHEMA = {KEY_COLUMN: BYTES_TYPE, DUE_COLUMN: "<i8"}


def build_schema(columns: Mapping[str, DTypeLike]) -> dict[str, str]:
    """Convert the state argument of a batch operator, which maps names to NumPy dtypes or bytes."""
    for name, dtype in columns.items():
        if name in TIMER_SCHEMA:
            raise InvalidInputError(f"state column name {name!r} is reserved")
        if dtype is not bytes and np.dtype(dtype).kind not in "biuf":
            raise InvalidInputError(f"state column {name!r} has type {dtype!r}; expected a numeric dtype or bytes")
    return {name: BYTES_TYPE if dtype is bytes else np.dtype(dtype).str for name, dtype in sorted(columns.items())}


class BatchState:
    """The state of a batch's distinct keys.

    state[name] returns a copy of a column, with one value for each of state.keys: an array, or a list
    for a bytes column. Assign to state[name], or call update, to store values. New keys have 0 or b"".
    """

    def __init__(self, operator: "StatefulOperator", rows: Array, keys: Array, grouping: Grouping, is_new: Array):
        self._operator = operator
        self._store = operator.store
        self._schema = operator.schema
        self._rows = rows
        self._grouping = grouping
        self._patched_values: dict[str, PatchedValues] = {}  # by column
        self.is_deleted = np.zeros(len(rows), bool)
        self.keys = keys
        # For each record of the batch, the index of its key in keys.
        self.key_indexes = grouping.compute_group_indexes()
        # For each key, the number of its records in the batch.
        self.record_counts = grouping.sizes
        # For each key, whether it had no state before this batch.
        self.is_new = is_new

    @cached_property
    def occurrences(self) -> Array:
        """For each record, the number of earlier records in the batch with the same key."""
        return self._grouping.rank_occurrences(self.key_indexes)

    @cached_property
    def first_indexes(self) -> Array:
        """For each key, the index of its first record in the batch."""
        return self._grouping.get_first_indexes()

    @cached_property
    def grouped_order(self) -> Array:
        """The indexes of the batch's records, key after key, and in source order for each key."""
        return self._grouping.order.copy()

    def __len__(self) -> int:
        return len(self.keys)

    def __getitem__(self, name: str) -> Any:
        if self._schema[name] == BYTES_TYPE:
            return self._store.read_bytes(name, self._rows)
        return self._store.read(name, self._rows)

    def __setitem__(self, name: str, values: Any) -> None:
        self.update(name, slice(None), values)

    def update(self, name: str, selection: Array | slice, values: Any) -> None:
        """Store values for the keys that selection (indexes into keys, or a mask) picks. A key gets its last value."""
        rows = self._rows[selection]
        if len(rows) == 0:
            return
        last_indexes = None
        if np.asarray(selection).dtype.kind in "iu":  # The store requires distinct rows.
            last_indexes = len(rows) - 1 - np.unique(rows[::-1], return_index=True)[1]
        if self._schema[name] != BYTES_TYPE:
            values = convert_exactly(values, np.dtype(self._schema[name]), f"state column {name!r}")
            if last_indexes is not None:
                rows, values = rows[last_indexes], np.broadcast_to(values, len(rows))[last_indexes]
            self._store.write(name, rows, values)
        elif other_types := (types := set(map(type, values))) - {bytes, bytearray, np.bytes_}:
            raise TypeError(f"state column {name!r} has type bytes, which cannot hold a {other_types.pop().__name__}")
        elif len(values) == len(rows):
            if bytearray in types:
                values = list(map(bytes, values))
            if last_indexes is not None:
                rows, values = rows[last_indexes], build_object_array(values)[last_indexes].tolist()
            self._store.write_bytes(name, rows, values)
            self._operator.max_written_bytes = max(self._operator.max_written_bytes, sum(map(len, values)))
        else:
            raise ValueError(f"state column {name!r} got {len(values)} values for {len(rows)} keys")

    def delete(self, selection: Array | slice) -> None:
        """Remove the state of the selected keys when the function returns."""
        self.is_deleted[selection] = True

    def __enter__(self) -> "BatchState":
        return self

    def __exit__(self, *exception: object) -> None:
        if np.count_nonzero(self.is_deleted):
            self._store.delete(self._rows[self.is_deleted])


def read_patched_values(state: BatchState, name: str) -> list[bytes]:
    """Return a bytes column that is stored as PatchedValues."""
    if name not in state._patched_values:
        state._patched_values[name] = state._store.open_patched_values(name, state._rows)
    return state._patched_values[name].values


def write_patched_values(state: BatchState, name: str, values: list[bytes], uses_patches: bool) -> None:
    """Store the changed ones of the values of all keys."""
    read_patched_values(state, name)
    state._patched_values.pop(name).write_values(values, state.record_counts if uses_patches else None)
    state._operator.max_written_bytes = max(state._operator.max_written_bytes, sum(map(len, values)))


def open_pages(state: BatchState, name: str, writes_early: bool, is_undoable: bool) -> StoredPageCache:
    """Return the pages of all keys, which are stored in a bytes column."""
    return StoredPageCache(state._store, name, state._rows, writes_early, is_undoable)


def compute_identities(keys: Array, window_ends_ms: Array | None) -> tuple[Array, Array]:
    """Return the hash and the tag of each key, or of each (key, window end)."""
    hashes, tags = hash_keys(keys)
    return hashes, tags if window_ends_ms is None else tags ^ mix_integers(window_ends_ms)


def open_state(operator: "StatefulOperator", keys: Array, window_ends_ms: Array | None = None) -> BatchState:
    """Find or create the state of each distinct key, or of each distinct (key, window end)."""
    hashes, tags = compute_identities(keys, window_ends_ms)
    grouping = group_identities(hashes, tags)
    if not operator.has_batch_function:
        grouping = grouping.sort_groups()  # A loop over the records then finds most keys' objects in sequence.
    representatives = grouping.get_first_indexes()
    rows, is_new = operator.store.find_rows(hashes.take(representatives), tags.take(representatives))
    state = BatchState(operator, rows, keys.take(representatives), grouping, is_new)
    if KEY_COLUMN in operator.schema:
        state.update(KEY_COLUMN, is_new, [encode_value(key) for key in state.keys[is_new].tolist()])
    if window_ends_ms is not None:
        state.update(DUE_COLUMN, is_new, window_ends_ms[representatives[is_new]])
    return state


def open_rows(operator: "StatefulOperator", rows: Array) -> BatchState:
    """Return the state in live rows of an operator that has a KEY_COLUMN."""
    operator.store.cache_rows(rows)
    keys = build_keys(map(msgspec.msgpack.decode, operator.store.read_bytes(KEY_COLUMN, rows)))
    grouping = Grouping(np.arange(len(rows)), np.arange(len(rows)), np.ones(len(rows), np.intp))
    return BatchState(operator, rows, keys, grouping, np.zeros(len(rows), bool))
