"""Interval joins. See journal/interval-joins.md.

A key's PageTree has the records of both sides and, for a left join, an empty entry for each left record without a
match. A subkey is the prefix of its range, the event time in fixed width, and the record's number within the key.
KeyHeader.first_index is the latest number, and KeyHeader.timer_ms the time at which all records have expired.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, Literal, NamedTuple

import numpy as np

from streamscale.engine.collections.pages import unwrap_page_errors
from streamscale.engine.collections.tree import EMPTY_PAGE, KeyHeader, PageTree
from streamscale.engine.operators.batch_state import (
    DUE_COLUMN,
    TIMER_SCHEMA,
    BatchState,
    open_pages,
    open_rows,
    open_state,
)
from streamscale.engine.operators.deferred_results import build_results, select_timely_records
from streamscale.engine.operators.held_records import decode_held_record, encode_held_record
from streamscale.engine.operators.key_states import decode_key_header, encode_key_header
from streamscale.engine.operators.stateless import order_emitted
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import TimedOperator
from streamscale.engine.operators.value_codec import VALUE_COLUMN, VALUE_SCHEMA
from streamscale.graph.key_groups import hash_keys
from streamscale.graph.watermark import END_OF_TIME_MS
from streamscale.records.batch import Array, Batch, Key
from streamscale.records.ordering import OrderedBatch, order_fired_records
from streamscale.records.result_copies import copy_result

JoinType = Literal["inner", "left"]

# Stored state depends on these.
_LEFT, _RIGHT, _UNMATCHED = b"l", b"r", b"u"
_TIME_OFFSET_MS, _TIME_DIGIT_COUNT = 1 << 63, 16
_BOUND_FORMAT, _SUBKEY_FORMAT = b"%b%016x", b"%b%016x%012x"
_MIN_EXPIRY_DELAY_MS = 10_000
_MAX_PAIR_BYTES = 8 << 20

_Pair = tuple[bytes, bytes | None]  # the left and the right record


class _EarlyResult(NamedTuple):
    record: Any


class _PairList:
    """Beyond _MAX_PAIR_BYTES it keeps a pair's result instead, since a record's matches may exceed memory."""

    def __init__(self, result: Callable[[Any, Any], Any], step: OperatorStep) -> None:
        self.entries: list[_Pair | _EarlyResult] = []
        self._result, self._step, self._size_bytes = result, step, 0

    def add_pair(self, left: bytes, right: bytes | None) -> None:
        self.entries.append(pair := (left, right))
        self._size_bytes += len(left) + len(right or b"")
        if self._size_bytes > _MAX_PAIR_BYTES:
            with suppress(Exception):  # The pair stays, and its second call is handled like any other.
                self.entries[-1] = _EarlyResult(copy_result(self._result(*_decode_records(pair))))
            if time.monotonic() >= self._step.progress_due_s:
                self._step.report_calls(self._step.call_count - self._step.loop_start_count)


class JoinOperator(TimedOperator):
    """A record is late once the watermark has passed it, so any other finds all of its earlier matches stored.

    For the same reason, no record matches one that has expired. Expiry can therefore follow an epoch's records.
    """

    def __init__(
        self, bounds_ms: tuple[int, int], how: JoinType, result: Callable[[Any, Any], Any], on_error: ErrorPolicy
    ) -> None:
        self.schema, self.on_error = VALUE_SCHEMA | TIMER_SCHEMA, on_error
        self._lower_ms, self._upper_ms = bounds_ms
        self._is_left_join, self._result = how == "left", result
        # From a record's time to the first watermark at which every record that matches it would be late.
        self._lifetimes_ms = {_LEFT: max(0, self._upper_ms) + 1, _RIGHT: max(0, -self._lower_ms) + 1}
        self._expiry_delay_ms = max(_MIN_EXPIRY_DELAY_MS, 2 * max(self._lifetimes_ms.values()))  # the longest

    def describe_state(self) -> list[str]:
        return [f"{'left' if self._is_left_join else 'inner'} join within {self._lower_ms} to {self._upper_ms} ms"]

    def list_records(self, state: BatchState) -> list[dict[str, list[tuple[int, Any]]]]:
        """Return each key's stored records with their event times, by side."""
        return [
            {
                side: [
                    (_decode_time_ms(subkey), decode_held_record(content))
                    for subkey, content in tree.list_entries(prefix, _encode_bound(prefix, END_OF_TIME_MS))
                ]
                for side, prefix in (("left", _LEFT), ("right", _RIGHT))
            }
            for tree in _read_trees(state)[0]
        ]

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        if not (records := select_timely_records(records, 1, "the join's watermark passed it at", step)):
            return records
        with open_state(self, records.batch.keys) as state, self._open_trees(state, step) as trees:
            bounds = self._encode_expiry_bounds(step.watermark.previous_ms - 1)
            for key_index in np.flatnonzero(~state.is_new).tolist():
                _trim_tree(trees[key_index], bounds)
            indexes, times_ms, pairs = self._add_records(
                records, [trees[each] for each in state.key_indexes.tolist()], step
            )
        arguments = order_emitted(records, indexes, pairs.entries, step)
        arguments.remove_join_sides()
        arguments.batch.times_ms = np.maximum(arguments.batch.times_ms, np.array(times_ms, np.int64))
        return self._build_results(arguments, step)

    def _add_records(
        self, records: OrderedBatch, trees: list[PageTree], step: OperatorStep
    ) -> tuple[list[int], list[int], _PairList]:
        """Return, for each pair, the index of the record that arrived last, the time of the other one, and the pair."""
        indexes, times_ms, pairs = list[int](), list[int](), _PairList(self._result, step)
        # By side: its prefix and lifetime, and the prefix and the range of times of its matches.
        sides = (
            (_LEFT, self._lifetimes_ms[_LEFT], _RIGHT, self._lower_ms, self._upper_ms + 1),
            (_RIGHT, self._lifetimes_ms[_RIGHT], _LEFT, -self._upper_ms, 1 - self._lower_ms),
        )
        columns = records.batch.to_records(), records.batch.times_ms.tolist(), records.get_join_sides().tolist()
        for index, (tree, record, time_ms, is_right) in step.track_progress(zip(trees, *columns, strict=True)):
            prefix, lifetime_ms, other, start_ms, end_ms = sides[is_right]
            header, content, position = tree.header, encode_held_record(record), time_ms + _TIME_OFFSET_MS
            has_match = False
            if tree.may_have_range(other):
                low, high = _BOUND_FORMAT % (other, position + start_ms), _BOUND_FORMAT % (other, position + end_ms)
                for subkey, stored in (tree.iterate_entries if header.height else tree.list_entries)(low, high):
                    indexes.append(index)
                    times_ms.append(_decode_time_ms(subkey))
                    pairs.add_pair(stored if is_right else content, content if is_right else stored)
                    has_match = True
                if has_match and is_right and self._is_left_join:
                    tree.delete_range(_UNMATCHED + low[1:], _UNMATCHED + high[1:])
            header.first_index += 1
            tree.put_value(subkey := _SUBKEY_FORMAT % (prefix, position, header.first_index), content)
            if self._is_left_join and not (is_right or has_match):
                tree.put_value(_UNMATCHED + subkey[1:], b"")
            if header.timer_ms is None or header.timer_ms < time_ms + lifetime_ms:
                header.timer_ms = time_ms + lifetime_ms
        return indexes, times_ms, pairs

    def _fire_rows(self, rows: Array, step: OperatorStep) -> OrderedBatch:
        watermark, lifetime_ms = step.watermark.current, self._lifetimes_ms[_LEFT]
        timers: dict[tuple[Key, int], int] = {}  # the index of each key and time at which records have no match
        indexes, pairs = list[int](), _PairList(self._result, step)
        with open_rows(self, rows) as state, self._open_trees(state, step) as trees:
            is_covered = watermark.select_covered(np.array(watermark.time_ms), hash_keys(state.keys)[0]).tolist()
            limits_ms = watermark.time_ms - 1, watermark.time_ms
            bounds = list(map(self._encode_expiry_bounds, limits_ms))
            for key_index, (key, tree) in step.track_progress(zip(state.keys.tolist(), trees, strict=True)):
                if self._is_left_join:
                    end = _encode_bound(_UNMATCHED, limits_ms[is_covered[key_index]] - lifetime_ms + 1)
                    for subkey, _ in tree.list_entries(_UNMATCHED, end):
                        indexes.append(timers.setdefault((key, _decode_time_ms(subkey) + lifetime_ms), len(timers)))
                        pairs.add_pair(tree.get_value(_LEFT + subkey[1:]) or b"", None)
                    tree.delete_range(_UNMATCHED, end)
                _trim_tree(tree, bounds[is_covered[key_index]])
        step.fired_count += max(len(rows), len(timers))
        batch = Batch.from_columns([key for key, _ in timers], [time_ms for _, time_ms in timers])
        fired = order_fired_records(batch, step.operator_index)
        return self._build_results(order_emitted(fired, indexes, pairs.entries, step), step)

    @contextmanager
    def _open_trees(self, state: BatchState, step: OperatorStep) -> Iterator[list[PageTree]]:
        """Store the trees of the keys after the block, and delete the empty ones."""
        with unwrap_page_errors():
            trees, flush_pages = _read_trees(state)
            yield trees
            due_times_ms = [self._find_due_ms(tree, step.watermark.previous_ms) for tree in trees]
            for tree in trees:
                tree.commit_changes()
            state[VALUE_COLUMN] = [encode_key_header(tree.header) for tree in trees]
            state[DUE_COLUMN] = due_times_ms
            state.delete(np.array([tree.header.root == EMPTY_PAGE for tree in trees], bool))
            flush_pages()

    def _find_due_ms(self, tree: PageTree, watermark_ms: int) -> int:
        """A key's records are trimmed whenever it is read, so usually only its last expiry needs a timer."""
        due_ms = tree.header.timer_ms or 0
        if self._is_left_join and (subkey := tree.find_subkey(_UNMATCHED)):
            due_ms = _decode_time_ms(subkey) + self._lifetimes_ms[_LEFT]
        if due_ms > watermark_ms + self._expiry_delay_ms:
            for prefix, lifetime_ms in self._lifetimes_ms.items():
                if (subkey := tree.find_subkey(prefix)).startswith(prefix):
                    due_ms = min(due_ms, _decode_time_ms(subkey) + lifetime_ms + self._expiry_delay_ms)
        return due_ms

    def _encode_expiry_bounds(self, watermark_ms: int) -> list[tuple[bytes, bytes]]:
        """Return the range of each side's records that have expired at watermark_ms."""
        return [
            (each, _encode_bound(each, watermark_ms - lifetime_ms + 1))
            for each, lifetime_ms in self._lifetimes_ms.items()
        ]

    def _build_results(self, pairs: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        def build_result(pair: _Pair | _EarlyResult) -> Any:
            return pair.record if isinstance(pair, _EarlyResult) else self._result(*_decode_records(pair))

        def describe_pair(pair: _Pair | _EarlyResult) -> dict[str, Any]:
            if isinstance(pair, _EarlyResult):  # It is nested too deeply.
                return {}
            return dict(zip(("left", "right"), _decode_records(pair), strict=True))

        return build_results(build_result, describe_pair, pairs, step, self.on_error)


def _read_trees(state: BatchState) -> tuple[list[PageTree], Callable[[], None]]:
    """Also return the function that stores their changed pages."""
    pages = open_pages(state, VALUE_COLUMN, writes_early=True, is_undoable=False)
    headers = [decode_key_header(each) if each else KeyHeader() for each in state[VALUE_COLUMN]]
    return [PageTree(header, pages, index) for index, header in enumerate(headers)], pages.flush_pages


def _trim_tree(tree: PageTree, bounds: list[tuple[bytes, bytes]]) -> None:
    for prefix, end in bounds:
        if tree.may_have_range(prefix, end):
            tree.delete_range(prefix, end)


def _decode_records(pair: _Pair) -> tuple[Any, Any]:
    return decode_held_record(pair[0]), None if pair[1] is None else decode_held_record(pair[1])


def _encode_bound(prefix: bytes, time_ms: int) -> bytes:
    """The result precedes the subkeys of time_ms, and follows those of earlier times."""
    return _BOUND_FORMAT % (prefix, time_ms + _TIME_OFFSET_MS)


def _decode_time_ms(subkey: bytes) -> int:
    return int(subkey[1 : 1 + _TIME_DIGIT_COUNT], 16) - _TIME_OFFSET_MS
