"""The functions of Stream.sort_by_time. A key's state is its waiting records, as (event time in ms, pickle).

Records with equal times sort by their origin, which follows the pickle, and then by arrival. Unpickling ignores it.
"""

import pickle
import struct
from bisect import bisect_right, insort
from collections.abc import Iterator
from operator import itemgetter
from typing import Any

import numpy as np

from streamscale.engine.operators.held_records import decode_held_record, encode_held_record
from streamscale.engine.operators.key_states import KeyContext, RecordFunction
from streamscale.engine.operators.keyed import TimerOperator
from streamscale.engine.operators.step import OperatorStep
from streamscale.records.ordering import OrderedBatch

WaitingRecords = list[tuple[int, bytes]]
# An element of OrderedBatch.get_result_origins. It ends with a zero byte, unlike a pickle.
_ORIGIN = struct.Struct(">HQx")


class TimeSortOperator(TimerOperator):
    """Gives hold_record each record's origin, since the order in which results arrive can depend on timing."""

    def _list_functions(self, records: OrderedBatch, step: OperatorStep) -> list[RecordFunction[Any]]:
        functions = [self._bind_origin(b"")] * len(records)
        operator_indexes, firing_orders = records.get_result_origins()
        for index in np.flatnonzero(operator_indexes):
            functions[index] = self._bind_origin(_ORIGIN.pack(operator_indexes[index], firing_orders[index]))
        return functions

    def _bind_origin(self, origin: bytes) -> RecordFunction[Any]:
        return lambda record, context: self._function((record, origin), context)


def hold_record(record_and_origin: tuple[Any, bytes], context: KeyContext[WaitingRecords]) -> None:
    record, origin = record_and_origin
    context.state = waiting = context.state or []
    insort(waiting, (context.time_ms, encode_held_record(record) + origin), key=_get_sort_key)
    context.timer_ms = waiting[0][0]


def release_records(context: KeyContext[WaitingRecords]) -> Iterator[Any]:
    waiting = context.state or []
    count = bisect_right(waiting, context.time_ms, key=itemgetter(0))
    yield from (decode_held_record(content) for _, content in waiting[:count])
    del waiting[:count]
    context.state, context.timer_ms = waiting or None, waiting[0][0] if waiting else None


def _get_sort_key(entry: tuple[int, bytes]) -> tuple[int, bytes]:
    time_ms, content = entry
    return time_ms, b"" if content.endswith(pickle.STOP) else content[-_ORIGIN.size :]
