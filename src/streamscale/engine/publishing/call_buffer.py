"""Joins a custom sink's calls of built-in sinks into one write for each destination. See journal/atomic-writes.md."""

import dataclasses
import threading
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np

from streamscale.api.connectors import OutputPart, RejectedRecordsError
from streamscale.api.record_indexes import RecordIndexes, UniqueRecordIndexes
from streamscale.connectors.atomic_sink import AtomicSink, get_part_identity
from streamscale.records.batch import Batch, Key
from streamscale.records.value_copies import copy_result

_ADVICE = "Pass each record once, in batches that derive from part.batch by take or repeat"


class UnidentifiedRecordError(ValueError):
    """A built-in sink has rejected a row that derives from no known record of the part."""


class _Row(NamedTuple):
    key: Key
    time_ms: int
    record: Any
    row_id: tuple[int, int] | None  # see RecordIndexes.list_row_ids; None in a batch that the sink has built


class _Call(NamedTuple):
    part: OutputPart
    rows: list[_Row]


@dataclasses.dataclass
class _Destination:
    sink: AtomicSink
    identity: tuple[object, ...]
    calls: list[_Call] = dataclasses.field(default_factory=list)
    is_written: bool = False  # with the first of calls
    lock: threading.Lock = dataclasses.field(default_factory=threading.Lock)


class CallBuffer:
    """For one call of a custom sink's publish method with part."""

    def __init__(self, part: OutputPart) -> None:
        self._part = part
        self._destinations: list[_Destination] = []  # in the order of their first calls
        self._lock = threading.Lock()
        self._is_closed = False
        self._rejections: list[tuple[Mapping[int, str], dict[int, str], list[_Row]]] = []  # reasons, their copy, rows

    def add_call(self, sink: AtomicSink, part: OutputPart) -> None:
        """A call with all records is written at once, so that the custom sink can act on its result."""
        if not sink.accepts_other_part_indexes:
            part = dataclasses.replace(part, part_index=self._part.part_index)
        call, destination = _Call(part, _copy_rows(part.batch)), self._find_destination(sink, part)
        is_whole = isinstance(part.batch.input_indexes, UniqueRecordIndexes) and len(part.batch) == len(
            self._part.batch
        )
        with destination.lock:
            is_next = not destination.calls and all(each.is_written or not each.calls for each in self._destinations)
            if is_whole and is_next and call.rows:
                self._write_rows(sink, part, call.rows)
                destination.is_written = True
            destination.calls.append(call)

    def write_calls(self) -> None:
        self._is_closed = True
        joined = [(each, _join_calls(each.calls, self._part.batch)) for each in self._destinations if each.calls]
        for destination, calls in joined:
            rows = [row for call in calls for row in call.rows]
            if destination.is_written:
                if len(rows) > len(calls[0].rows):
                    raise ValueError(
                        "a destination has received the whole part, and then more rows, which would need a second "
                        "write. Pass all of its rows in one call, or the additional ones first"
                    )
            elif not self._write_legacy_calls(destination.sink, calls):
                self._write_rows(destination.sink, calls[0].part, rows)

    def convert_reasons(self, reasons: Mapping[int, str]) -> Mapping[int, str]:
        """Return reasons by index in the part. Those that the custom sink has created or changed already are."""
        rows = next((rows for each, copy, rows in self._rejections if each is reasons and copy == reasons), None)
        if rows is None:
            return reasons
        batch = self._part.batch
        assert batch.input_indexes is not None
        record_indexes = [row_id[0] for index in reasons if (row_id := rows[index].row_id)]
        if len(record_indexes) == len(reasons):
            return dict(zip(batch.input_indexes.searchsorted(record_indexes).tolist(), reasons.values(), strict=True))
        if [row.key for row in rows] != batch.keys.tolist():
            raise UnidentifiedRecordError(min(reasons.items())[1])
        return reasons

    def _find_destination(self, sink: AtomicSink, part: OutputPart) -> _Destination:
        identity = get_part_identity(part)
        with self._lock:
            if self._is_closed:
                raise RuntimeError("a built-in sink was called after the custom sink's publish method had returned")
            for each in self._destinations:
                if each.identity == identity and (each.sink is sink or each.sink.shares_destination(sink)):
                    if each.sink.get_write_options() != sink.get_write_options():
                        raise ValueError("two sinks with different options received one part for the same destination")
                    return each
            self._destinations.append(_Destination(sink, identity))
            return self._destinations[-1]

    def _write_legacy_calls(self, sink: AtomicSink, calls: list[_Call]) -> bool:
        publication = calls[0].part.custom_publication
        if len(calls) == 1 or not (publication and publication.may_be_incomplete):
            return False
        return sink.write_legacy_calls([_replace_rows(*call) for call in calls])

    def _write_rows(self, sink: AtomicSink, part: OutputPart, rows: list[_Row]) -> None:
        assert part.custom_publication
        key_groups = np.resize(part.custom_publication.key_groups, len(rows))
        with self._record_rejections(rows):
            sink.write_part(dataclasses.replace(_replace_rows(part, rows), key_groups=key_groups))

    @contextmanager
    def _record_rejections(self, rows: list[_Row]) -> Iterator[None]:
        try:
            yield
        except RejectedRecordsError as error:
            self._rejections.append((error.reasons, dict(error.reasons), rows))
            raise


def _copy_rows(batch: Batch) -> list[_Row]:
    """The custom sink may change its records after the call."""
    indexes = batch.input_indexes
    row_ids = indexes.list_row_ids() if isinstance(indexes, RecordIndexes) else [None] * len(batch)
    return list(map(_Row, batch.keys.tolist(), batch.times_ms.tolist(), map(copy_result, batch.to_records()), row_ids))


def _replace_rows(part: OutputPart, rows: list[_Row]) -> OutputPart:
    keys, times_ms = [row.key for row in rows], [row.time_ms for row in rows]
    return dataclasses.replace(part, batch=Batch.from_records(keys, times_ms, [row.record for row in rows]))


def _join_calls(calls: list[_Call], batch: Batch) -> list[_Call]:
    """Omit repeated rows. batch is that of the part. Raise ValueError if a call can be either a retry or new rows."""
    joined, records = [], dict[tuple[int, int], Any]()
    for part, rows in calls:
        if any(row.row_id in records and repr(records[row.row_id]) != repr(row.record) for row in rows if row.row_id):
            raise ValueError(f"two calls for one destination have the same records with other values. {_ADVICE}")
        if new_rows := [row for row in rows if row.row_id not in records]:
            joined.append(_Call(part, new_rows))
            records |= {row.row_id: row.record for row in new_rows if row.row_id}
    row_count = sum(len(call.rows) for call in joined)
    if len(joined) < 2 or row_count == len(records) or _has_same_keys(joined, batch):
        return joined or calls[:1]
    # Nothing identifies the rows of a batch that the sink has built.
    texts = [tuple(repr(row[:3]) for row in call.rows) for call in joined]
    distinct = [call for index, call in enumerate(joined) if texts.index(texts[index]) == index]
    if _has_same_keys(distinct, batch):
        return distinct
    has_equal_keys = len({tuple(row.key for row in call.rows) for call in joined}) < len(joined)
    has_equal_rows = len(set().union(*texts)) < sum(len(set(each)) for each in texts)
    if has_equal_keys or (has_equal_rows and row_count > len(batch)):
        raise ValueError(f"a call with a newly built batch can be either a retry or new rows. {_ADVICE}")
    return joined


def _has_same_keys(calls: list[_Call], batch: Batch) -> bool:
    return Counter(row.key for call in calls for row in call.rows) == Counter(batch.keys.tolist())
