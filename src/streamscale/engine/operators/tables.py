"""Tables, and lookups in them. See journal/tables.md.

A TableOperator holds the one stored copy as keyed state. In each epoch it sends its changes to every worker of its
lookups, and all rows to those that have just started. A lookup applies them before the epoch's records.
"""

from bisect import bisect_right, insort
from collections.abc import Callable, Iterable
from functools import cache
from operator import itemgetter
from typing import Any

import msgspec
import numpy as np

from streamscale.engine.operators.base import Operator, StatefulOperator
from streamscale.engine.operators.batch_state import DUE_COLUMN, TIMER_SCHEMA, BatchState, open_rows, open_state
from streamscale.engine.operators.held_records import decode_held_record, encode_held_record
from streamscale.engine.operators.stateless import build_output, call_per_record
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.value_codec import VALUE_COLUMN, VALUE_SCHEMA
from streamscale.graph.watermark import END_OF_TIME_MS, NO_WATERMARK_MS, Watermark
from streamscale.records.batch import Batch, Key, build_keys
from streamscale.records.ordering import OrderedBatch
from streamscale.records.result_copies import copy_result

DEFAULT_HISTORY_S = 7 * 86_400
MAX_TABLE_BYTES = 32 << 20
_ROW_OVERHEAD_BYTES = 100  # of a key in a lookup's dictionary

# A stored value is a key's versions in time order. Each has the pickle of its row, or None after a deletion.
_Versions = list[tuple[int, bytes | None]]
_EXPIRED = b""  # in place of the versions that history_ms no longer covers
_decode_versions = msgspec.msgpack.Decoder(_Versions).decode
_decode_changes = msgspec.msgpack.Decoder(dict[str, bytes]).decode


def format_table_key(key: Key) -> str:
    """A tombstone has only the key of its message, which is text."""
    if type(key) is not str and type(key) is not int:
        key = build_keys([key]).item(0)
    return str(key)


def select_table_keys(batch: Batch, get_key: Callable[[Any], Key] | None) -> list[str]:
    """A tombstone is the record None."""
    pairs = zip(batch.keys.tolist(), batch.to_records(), strict=True)
    return [format_table_key(key if row is None or get_key is None else get_key(row)) for key, row in pairs]


class TableOperator(StatefulOperator):
    """With history_ms it keeps versions by event time. DUE_COLUMN is the time that ends a key's oldest version."""

    def __init__(self, history_ms: int | None, is_deleted: Callable[[Any], object] | None) -> None:
        self.schema = VALUE_SCHEMA | TIMER_SCHEMA
        self._history_ms, self._is_deleted = history_ms, is_deleted
        self._changes: dict[str, bytes] = {}

    def describe_state(self) -> list[str]:
        return ["table" if self._history_ms is None else "table with versions"]

    def list_rows(self, state: BatchState) -> list[Any]:
        """Return each key's row or, with history_ms, its rows with their event times."""
        versions = [
            [(time_ms, content and decode_held_record(content)) for time_ms, content in each if content != _EXPIRED]
            for each in _read_versions(state)
        ]
        return versions if self._history_ms is not None else [each and each[0][1] for each in versions]

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        contents = call_per_record(self._encode_row, records, step, "fail")
        times_ms = records.batch.times_ms
        with open_state(self, records.batch.keys) as state:
            versions = _read_versions(state)
            for key_index, time_ms, content in zip(
                state.key_indexes.tolist(), times_ms.tolist(), contents, strict=True
            ):
                if self._history_ms is None:
                    versions[key_index] = [] if content is None else [(NO_WATERMARK_MS, content)]
                else:
                    insort(versions[key_index], (time_ms, content), key=itemgetter(0))
            self._write_versions(state, versions)
        if self._history_ms is not None:
            self._expire_versions(min(int(times_ms.max()), step.processing_time_ms) - self._history_ms)

    def encode_changes(self, includes_all_rows: bool) -> bytes:
        """Return an argument for LookupOperator.apply_changes."""
        values = self._changes
        if includes_all_rows:
            state = open_rows(self, self.store.open_due_index(DUE_COLUMN).find_rows(Watermark(END_OF_TIME_MS)))
            values = values | dict(zip(state.keys.tolist(), state[VALUE_COLUMN], strict=True))
        return msgspec.msgpack.encode(values)

    def clear_changes(self) -> None:
        self._changes = {}

    def _encode_row(self, row: Any) -> bytes | None:
        content = None if row is None else encode_held_record(row)
        return None if content and self._is_deleted and self._is_deleted(row) else content

    def _expire_versions(self, limit_ms: int) -> None:
        if len(rows := self.store.open_due_index(DUE_COLUMN).find_rows(Watermark(limit_ms))):
            with open_rows(self, rows) as state:
                versions = [_remove_versions(each, limit_ms) for each in _read_versions(state)]
                self._write_versions(state, versions)

    def _write_versions(self, state: BatchState, versions: list[_Versions]) -> None:
        values = [msgspec.msgpack.encode(each) if each else b"" for each in versions]
        state[VALUE_COLUMN], state[DUE_COLUMN] = values, list(map(_find_expiry_ms, versions))
        state.delete(np.array([not each for each in values], bool))
        self._changes |= zip(state.keys.tolist(), values, strict=True)


class LookupOperator(Operator):
    def __init__(
        self, table: str, get_key: Callable[[Any], Key] | None, result: Callable[[Any, Any], Any], on_error: ErrorPolicy
    ) -> None:
        self.get_key, self.on_error = get_key, on_error
        self.table, self._result = table, result
        self.clear_rows()

    def clear_rows(self) -> None:
        self._values: dict[str, bytes] = {}
        self._size_bytes = 0

    def apply_changes(self, messages: Iterable[bytes]) -> None:
        for message in messages:
            for key, value in _decode_changes(message).items():
                if previous := self._values.pop(key, None):
                    self._size_bytes -= _ROW_OVERHEAD_BYTES + len(key) + len(previous)
                if value:
                    self._values[key] = value
                    self._size_bytes += _ROW_OVERHEAD_BYTES + len(key) + len(value)
        if self._size_bytes > MAX_TABLE_BYTES:
            raise ValueError(
                f"table {self.table!r} has grown to {self._size_bytes:,} bytes in {len(self._values):,} keys; the "
                f"limit is {MAX_TABLE_BYTES:,}. Lower its history_s if it has many versions, or keep the rows in the "
                "state of a process operator, after a union with the stream"
            )

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        inputs = zip(records.batch.keys.tolist(), records.batch.times_ms.tolist(), strict=True)

        @cache
        def get_versions(key: str) -> _Versions:
            return _decode_versions(value) if (value := self._values.get(key)) else []

        def enrich_record(record: Any) -> Any:
            key, time_ms = next(inputs)
            versions = get_versions(key := format_table_key(self.get_key(record) if self.get_key else key))
            index = bisect_right(versions, time_ms, key=itemgetter(0))
            if (content := versions[index - 1][1] if index else None) == _EXPIRED:
                raise LookupError(
                    f"table {self.table!r} no longer has the row of key {key!r} at {time_ms} ms, which precedes its "
                    "history_s; raise that, and rename the table to read it again"
                )
            return self._result(record, content and decode_held_record(content))

        step.save_input(records, self.on_error)
        results = call_per_record(enrich_record, records, step, self.on_error, copy_result)
        return build_output(records, results, "map", step, self.on_error)


def _read_versions(state: BatchState) -> list[_Versions]:
    return [_decode_versions(each) if each else [] for each in state[VALUE_COLUMN]]


def _find_expiry_ms(versions: _Versions) -> int:
    """Return the lowest limit_ms at which _remove_versions changes them."""
    versions = versions[1:] if versions and versions[0][1] == _EXPIRED else versions
    if len(versions) > 1:
        return versions[1][0]
    return versions[0][0] if versions and versions[0][1] is None else END_OF_TIME_MS


def _remove_versions(versions: _Versions, limit_ms: int) -> _Versions:
    """Keep those that apply at limit_ms or later."""
    kept = versions[bisect_right(versions, limit_ms, key=itemgetter(0)) - 1 :]
    return [] if len(kept) == 1 and kept[0][1] is None else [(NO_WATERMARK_MS, _EXPIRED), *kept]
