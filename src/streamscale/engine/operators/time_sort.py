"""The functions of Stream.sort_by_time. A key's state is its waiting records, as (event time in ms, pickle)."""

import pickle
from bisect import bisect_right, insort
from collections.abc import Iterator
from operator import itemgetter
from typing import Any

from streamscale.engine.operators.held_records import encode_held_record
from streamscale.engine.operators.key_calls import KeyContext

WaitingRecords = list[tuple[int, bytes]]


def hold_record(record: Any, context: KeyContext[WaitingRecords]) -> None:
    context.state = waiting = context.state or []
    insort(waiting, (context.time_ms, encode_held_record(record)), key=itemgetter(0))
    context.timer_ms = waiting[0][0]


def release_records(context: KeyContext[WaitingRecords]) -> Iterator[Any]:
    waiting = context.state or []
    count = bisect_right(waiting, context.time_ms, key=itemgetter(0))
    yield from (pickle.loads(content) for _, content in waiting[:count])
    del waiting[:count]
    context.state, context.timer_ms = waiting or None, waiting[0][0] if waiting else None
