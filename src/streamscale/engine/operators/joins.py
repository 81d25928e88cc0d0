"""Interval joins. See journal/interval-joins.md.

A key's PageTree has the records of both sides and, for a left join, an empty entry for each left record without a
match. A subkey is the prefix of its range, the event time in fixed width, and the record's number within the key.
"""

from collections.abc import Callable
from typing import Any, Literal

import numpy as np

from streamscale.engine.collections.maps import MapState
from streamscale.engine.collections.subkeys import encode_integer
from streamscale.engine.collections.tree import PageTree
from streamscale.engine.operators.deferred_results import DeferredResultOperator
from streamscale.engine.operators.held_records import decode_held_record, encode_held_record
from streamscale.engine.operators.key_states import KeyContext, RecordFunction, StateType, open_tree
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.graph.watermark import END_OF_TIME_MS
from streamscale.records.batch import Array
from streamscale.records.ordering import OrderedBatch

JoinType = Literal["inner", "left"]

# Stored state depends on these.
_LEFT, _RIGHT, _UNMATCHED = b"l", b"r", b"u"
_TIME_OFFSET_MS, _TIME_DIGIT_COUNT = 1 << 62, 16
# Expired records stay for up to this fraction of the interval, so that one timer removes many.
_EXPIRY_DELAY_FRACTION = 1 / 2
_MIN_EXPIRY_DELAY_MS = 1000

_Pair = tuple[int, bytes, bytes | None]  # the event time of the result, and the left and the right record


class JoinOperator(DeferredResultOperator):
    """A record is late once the watermark has passed it. Any other record finds all of its earlier matches stored."""

    _late_reason = "the join's watermark passed it at"

    def __init__(
        self,
        name: str,
        bounds_ms: tuple[int, int],
        how: JoinType,
        result: Callable[[Any, Any], Any],
        on_error: ErrorPolicy,
    ) -> None:
        state_type = StateType(MapState[bytes, bytes], name, has_timers=True)
        super().__init__(self._add_left, state_type, on_error, None)
        self._on_timer = self._expire_records
        self._lower_ms, self._upper_ms = bounds_ms
        self._is_left_join, self._result = how == "left", result
        # From a record's time to the first watermark at which every record that matches it would be late.
        self._lifetimes_ms = {_LEFT: max(0, self._upper_ms) + 1, _RIGHT: max(0, -self._lower_ms) + 1}
        self._expiry_delay_ms = max(
            _MIN_EXPIRY_DELAY_MS, int(max(self._lifetimes_ms.values()) * _EXPIRY_DELAY_FRACTION)
        )

    def describe_state(self) -> list[str]:
        return [f"{'left' if self._is_left_join else 'inner'} join within {self._lower_ms} to {self._upper_ms} ms"]

    def list_records(self, context: KeyContext[Any]) -> dict[str, list[tuple[int, Any]]]:
        """Return a key's stored records with their event times, by side."""
        return {
            side: [
                (_decode_time_ms(subkey), decode_held_record(content))
                for subkey, content in _list_entries(open_tree(context), prefix, -END_OF_TIME_MS, END_OF_TIME_MS)
            ]
            for side, prefix in (("left", _LEFT), ("right", _RIGHT))
        }

    def _compute_closing_times_ms(self, times_ms: Array) -> Array:
        return times_ms + 1

    def _list_functions(self, records: OrderedBatch, step: OperatorStep) -> list[RecordFunction[Any]]:
        functions = self._add_left, self._add_right
        return [functions[side] for side in records.get_join_sides().tolist()]

    def _add_left(self, record: Any, context: KeyContext[Any]) -> list[_Pair] | None:
        tree, time_ms, content = open_tree(context), context.time_ms, encode_held_record(record)
        matches = _list_entries(tree, _RIGHT, time_ms + self._lower_ms, time_ms + self._upper_ms)
        subkey = self._store_record(context, tree, _LEFT, content)
        if matches:
            return [(max(time_ms, _decode_time_ms(each)), content, right) for each, right in matches]
        if self._is_left_join:
            tree.put_value(_UNMATCHED + subkey[1:], b"")
            _advance_timer(context, time_ms + self._lifetimes_ms[_LEFT])
        return None

    def _add_right(self, record: Any, context: KeyContext[Any]) -> list[_Pair] | None:
        tree, time_ms, content = open_tree(context), context.time_ms, encode_held_record(record)
        first_ms, last_ms = time_ms - self._upper_ms, time_ms - self._lower_ms
        matches = _list_entries(tree, _LEFT, first_ms, last_ms)
        self._store_record(context, tree, _RIGHT, content)
        if not matches:
            return None
        if self._is_left_join:
            tree.trim_range(_encode_bound(_UNMATCHED, first_ms), _encode_bound(_UNMATCHED, last_ms + 1))
        return [(max(time_ms, _decode_time_ms(each)), left, content) for each, left in matches]

    def _store_record(self, context: KeyContext[Any], tree: PageTree, prefix: bytes, content: bytes) -> bytes:
        """Return its subkey. KeyHeader.first_index numbers the records."""
        tree.header.first_index += 1
        subkey = _encode_bound(prefix, context.time_ms) + encode_integer(tree.header.first_index)
        tree.put_value(subkey, content)
        _advance_timer(context, context.time_ms + self._lifetimes_ms[prefix] + self._expiry_delay_ms)
        return subkey

    def _expire_records(self, _record: None, context: KeyContext[Any]) -> list[_Pair]:
        tree, time_ms, pairs = open_tree(context), context.time_ms, list[_Pair]()
        if self._is_left_join:
            end = _encode_bound(_UNMATCHED, time_ms - self._lifetimes_ms[_LEFT] + 1)
            for subkey, _ in tree.list_entries(_UNMATCHED, end):
                pairs.append((time_ms, tree.get_value(_LEFT + subkey[1:]) or b"", None))
            if (first_ms := _delete_entries(tree, _UNMATCHED, end)) is not None:
                _advance_timer(context, first_ms + self._lifetimes_ms[_LEFT])
        for prefix, lifetime_ms in self._lifetimes_ms.items():
            if (
                first_ms := _delete_entries(tree, prefix, _encode_bound(prefix, time_ms - lifetime_ms + 1))
            ) is not None:
                _advance_timer(context, first_ms + lifetime_ms + self._expiry_delay_ms)
        return pairs

    def _build_results(self, arguments: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        def build_result(pair: _Pair) -> Any:
            return self._result(*_decode_records(pair))

        def describe_pair(pair: _Pair) -> dict[str, Any]:
            return dict(zip(("left", "right"), _decode_records(pair), strict=True))

        arguments.remove_join_sides()
        arguments.batch.times_ms = np.array([pair[0] for pair in arguments.batch.to_records()], np.int64)
        return self._call_result_function(build_result, describe_pair, arguments, step)


def _decode_records(pair: _Pair) -> tuple[Any, Any]:
    return decode_held_record(pair[1]), None if pair[2] is None else decode_held_record(pair[2])


def _encode_bound(prefix: bytes, time_ms: int) -> bytes:
    """The result precedes the subkeys of time_ms, and follows those of earlier times."""
    return b"%b%016x" % (prefix, time_ms + _TIME_OFFSET_MS)


def _decode_time_ms(subkey: bytes) -> int:
    return int(subkey[1 : 1 + _TIME_DIGIT_COUNT], 16) - _TIME_OFFSET_MS


def _list_entries(tree: PageTree, prefix: bytes, first_ms: int, last_ms: int) -> list[tuple[bytes, bytes]]:
    if tree.lacks_prefix(prefix):
        return []
    return tree.list_entries(_encode_bound(prefix, first_ms), _encode_bound(prefix, last_ms + 1))


def _delete_entries(tree: PageTree, prefix: bytes, end: bytes) -> int | None:
    """Delete the subkeys of prefix before end. Return the time of the first remaining one."""
    if tree.lacks_prefix(prefix) or not (subkey := tree.trim_range(prefix, end)).startswith(prefix):
        return None
    return _decode_time_ms(subkey)


def _advance_timer(context: KeyContext[Any], time_ms: int) -> None:
    if context.timer_ms is None or time_ms < context.timer_ms:
        context.timer_ms = time_ms
