"""Access to the state of all keys in a batch at once."""

from collections.abc import Mapping
from functools import cached_property
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from numpy.typing import DTypeLike

from streamscale.engine.batch import Array, build_keys
from streamscale.engine.encoding import encode_value
from streamscale.engine.ordering import rank_occurrences, sort_stably
from streamscale.errors import InvalidInputError
from streamscale.graph.key_groups import hash_keys, mix_integers

if TYPE_CHECKING:
    from streamscale.engine.operators.base import StatefulOperator

BYTES_TYPE = "bytes"
# Columns of operators that emit without an input record: the encoded key, and when it is due.
KEY_COLUMN = "_key"
DUE_COLUMN = "_due_ms"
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

    def __init__(self, operator: "StatefulOperator", rows: Array, keys: Array, key_indexes: Array, is_new: Array):
        self._store = operator.store
        self._schema = operator.schema
        self._rows = rows
        self._is_deleted = np.zeros(len(rows), bool)
        self.keys = keys
        # For each record of the batch, the index of its key in keys.
        self.key_indexes = key_indexes
        # For each key, whether it had no state before this batch.
        self.is_new = is_new

    @cached_property
    def occurrences(self) -> Array:
        """For each record, the number of earlier records in the batch with the same key."""
        return rank_occurrences(self.key_indexes)

    @cached_property
    def record_counts(self) -> Array:
        """For each key, the number of its records in the batch."""
        return np.bincount(self.key_indexes, minlength=len(self.keys))

    @cached_property
    def grouped_order(self) -> Array:
        """The indexes of the batch's records, key after key, and in source order for each key."""
        return sort_stably(self.key_indexes)

    def __len__(self) -> int:
        return len(self.keys)

    def __getitem__(self, name: str) -> Any:
        if self._schema[name] == BYTES_TYPE:
            return self._store.read_bytes(name, self._rows)
        return self._store.read(name, self._rows)

    def __setitem__(self, name: str, values: Any) -> None:
        self.update(name, slice(None), values)

    def update(self, name: str, selection: Array | slice, values: Any) -> None:
        """Store values for the keys that selection (indexes into keys, or a mask) picks."""
        rows = self._rows[selection]
        if len(rows) == 0:
            return
        if self._schema[name] != BYTES_TYPE:
            self._store.write(name, rows, values)
        elif len(values) == len(rows):
            self._store.write_bytes(name, rows, values)
        else:
            raise ValueError(f"state column {name!r} got {len(values)} values for {len(rows)} keys")

    def delete(self, selection: Array | slice) -> None:
        """Remove the state of the selected keys when the function returns."""
        self._is_deleted[selection] = True

    def __enter__(self) -> "BatchState":
        return self

    def __exit__(self, *exception: object) -> None:
        if self._is_deleted.any():
            self._store.delete(self._rows[self._is_deleted])


def open_state(operator: "StatefulOperator", keys: Array, window_ends_ms: Array | None = None) -> BatchState:
    """Find or create the state of each distinct key, or of each distinct (key, window end)."""
    hashes, tags = hash_keys(keys)
    if window_ends_ms is not None:
        tags = tags ^ mix_integers(window_ends_ms)
    representatives, key_indexes = _find_distinct(hashes, tags)
    rows, is_new = operator.store.find_rows(hashes[representatives], tags[representatives])
    state = BatchState(operator, rows, keys[representatives], key_indexes, is_new)
    if KEY_COLUMN in operator.schema:
        state.update(KEY_COLUMN, is_new, [encode_value(key) for key in state.keys[is_new].tolist()])
    if window_ends_ms is not None:
        state.update(DUE_COLUMN, is_new, window_ends_ms[representatives[is_new]])
    return state


def open_due_state(operator: "StatefulOperator", watermark_ms: int) -> BatchState | None:
    """Return the state whose DUE_COLUMN is at most watermark_ms, or None if there is none."""
    rows = operator.store.find_due_rows(DUE_COLUMN, watermark_ms)
    if len(rows) == 0:
        return None
    keys = build_keys(map(msgspec.msgpack.decode, operator.store.read_bytes(KEY_COLUMN, rows)))
    return BatchState(operator, rows, keys, np.arange(len(rows)), np.zeros(len(rows), bool))


def _find_distinct(hashes: Array, tags: Array) -> tuple[Array, Array]:
    """Return one record index for each distinct (hash, tag), and each record's index into those."""
    # Sorting values, with the record index in their low bits, is several times faster than argsort.
    index_mask = np.uint64(2 ** len(hashes).bit_length() - 1)
    packed = ((hashes ^ mix_integers(tags)) & ~index_mask) | np.arange(len(hashes), dtype=np.uint64)
    packed.sort()
    order = (packed & index_mask).view(np.int64)
    is_first = _mark_changes(hashes[order]) | _mark_changes(tags[order])
    if np.count_nonzero(is_first) != np.count_nonzero(_mark_changes(packed | index_mask)):
        # Distinct identities have the same high bits, so their records may be interleaved.
        order = np.lexsort((tags, hashes))
        is_first = _mark_changes(hashes[order]) | _mark_changes(tags[order])
    key_indexes = np.empty(len(order), np.intp)
    key_indexes[order] = np.cumsum(is_first) - 1
    return order[is_first], key_indexes


def _mark_changes(values: Array) -> Array:
    is_changed = np.ones(len(values), bool)
    np.not_equal(values[1:], values[:-1], out=is_changed[1:])
    return is_changed
