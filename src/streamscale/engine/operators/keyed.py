"""Operators with state per key."""

import copy
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import repeat
from typing import Any, Generic, TypeVar

import numpy as np

from streamscale.engine.batch import Array, Batch, Key, build_keys
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import DUE_COLUMN, TIMER_SCHEMA, BatchState, open_state
from streamscale.engine.operators.stateless import order_emitted
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import TimedOperator
from streamscale.engine.operators.value_codec import VALUE_SCHEMA, ValueCodec
from streamscale.engine.ordering import OrderedBatch, order_fired_records
from streamscale.engine.protocol import TIMER_LOOKAHEAD_MS
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_key_groups, hash_keys

State = TypeVar("State")

_NO_TIMER_MS = 2**63 - 1


@dataclass(slots=True)
class KeyContext(Generic[State]):
    """One key, as a per-record function sees it. The function may assign state and timer_ms."""

    key: Key
    state: State | None  # None for a new key; assign None to remove the state
    timer_ms: int | None = None  # the event time at which on_timer runs for this key
    time_ms: int = 0  # the event time of the current record or timer


RecordFunction = Callable[[Any, KeyContext[State]], Iterable[Any] | None]
TimerFunction = Callable[[KeyContext[State]], Iterable[Any] | None]


class BatchKeyedOperator(StatefulOperator):
    def __init__(
        self,
        function: Callable[[Batch, BatchState], Batch | None],
        schema: dict[str, str],
        initial_keys: Callable[[], Iterable[Array]],
        initialize: Callable[[BatchState], None],
    ) -> None:
        self.schema = schema
        self._function = function
        self._initial_keys = initial_keys
        self._initialize = initialize

    def load_initial_state(self, owned: KeyGroupMask) -> Iterator[None]:
        for keys in map(build_keys, self._initial_keys()):
            owned_keys = keys[owned[get_key_groups(hash_keys(keys)[0], len(owned))]]
            if len(owned_keys):
                with open_state(self, owned_keys) as state:
                    self._initialize(state)
            yield

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch | None:
        with open_state(self, records.batch.keys) as state:
            output = self._function(records.batch, state)
        return None if output is None else records.order_output(output, step.operator_index)


class RecordKeyedOperator(StatefulOperator):
    schema = VALUE_SCHEMA

    def __init__(self, function: RecordFunction[Any], codec: ValueCodec, on_error: ErrorPolicy) -> None:
        self._function = function
        self._codec = codec
        self.on_error = on_error

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        batch, function = records.batch, self._function
        if self.on_error != "fail":
            function = _restore_context_on_error(function, step)
        emitted: list[Any] = []
        indexes: list[int] = []
        timer_times_ms: dict[int, int] = {}  # by index in emitted, for the output of timers
        delay_ms = step.timer_delay_ms
        pending_from_ms = [] if delay_ms is None else (records.get_watermarks_ms(delay_ms) + 1).tolist()

        def fire_timers(context: KeyContext[Any], index: int) -> None:
            for timer_ms, output in self._fire_key_timers(context, pending_from_ms[index] - 1, step):
                timer_times_ms[len(emitted)] = timer_ms
                emitted.append(output)
                indexes.append(index)

        with open_state(self, batch.keys) as state:
            contexts = self._read_contexts(state)
            inputs = zip(batch.to_records(), state.key_indexes.tolist(), batch.times_ms.tolist(), strict=True)
            for index, (record, key_index, time_ms) in step.track_progress(inputs):
                context = contexts[key_index]
                if pending_from_ms and context.timer_ms is not None and context.timer_ms < pending_from_ms[index]:
                    fire_timers(context, index)
                context.time_ms = time_ms
                try:
                    if (outputs := function(record, context)) is not None:
                        for output in step.copy_emitted(outputs):
                            emitted.append(output)
                            indexes.append(index)
                except Exception as error:
                    step.reject_record(error, self.on_error, records, index, record)
                if pending_from_ms and context.timer_ms is not None and context.timer_ms < pending_from_ms[index]:
                    fire_timers(context, index)
            self._write_contexts(state, contexts)
        return _set_timer_times(order_emitted(records, indexes, emitted, step), timer_times_ms, delay_ms or 0)

    def _fire_key_timers(
        self, context: KeyContext[Any], limit_ms: int, step: OperatorStep
    ) -> Iterator[tuple[int, Any]]:
        """Fire one key's timers up to limit_ms, and yield each emitted record after the time of its timer."""
        return iter(())

    def _read_contexts(self, state: BatchState) -> list[KeyContext[Any]]:
        return list(map(KeyContext, state.keys.tolist(), self._codec.read_values(state)))

    def _write_contexts(self, state: BatchState, contexts: list[KeyContext[Any]]) -> None:
        self._codec.write_values(state, [context.state for context in contexts])
        self._write_timers(state, [context.timer_ms for context in contexts])
        is_empty = [context.state is None and context.timer_ms is None for context in contexts]
        if any(is_empty):
            state.delete(np.array(is_empty))

    def _write_timers(self, state: BatchState, timers_ms: list[int | None]) -> None:
        if timers_ms.count(None) < len(timers_ms):
            raise ValueError("the function set timer_ms, but the operator has no on_timer function")


class TimerOperator(RecordKeyedOperator, TimedOperator):
    schema = VALUE_SCHEMA | TIMER_SCHEMA

    def __init__(
        self, function: RecordFunction[Any], on_timer: TimerFunction[Any], codec: ValueCodec, on_error: ErrorPolicy
    ) -> None:
        super().__init__(function, codec, on_error)
        self.on_timer = on_timer

    def fire_due(self, step: OperatorStep) -> OrderedBatch | None:
        watermark = step.watermark.current
        if (state := self._open_due_state(step)) is None:
            return None
        keys: list[Key] = []
        times_ms: list[int] = []
        emitted: list[Any] = []
        indexes: list[int] = []
        is_covered = watermark.select_covered(np.array(watermark.time_ms), hash_keys(state.keys)[0])
        with state:
            contexts = self._read_contexts(state)
            due_contexts = _iterate_due_timers(contexts, (watermark.time_ms - 1 + is_covered).tolist())
            for index, context in step.track_progress(due_contexts):
                keys.append(context.key)
                times_ms.append(context.time_ms)
                for output in self._call_on_timer(context, step):
                    emitted.append(output)
                    indexes.append(index)
            self._write_contexts(state, contexts)
        step.fired_count = len(keys)
        timers = order_fired_records(Batch.from_columns(keys, times_ms), step.operator_index)
        return order_emitted(timers, indexes, emitted, step)

    def count_by_due_time(self, input_watermark_ms: int) -> tuple[Array, Array]:
        times_ms = self.store.find_due_rows(DUE_COLUMN, input_watermark_ms + TIMER_LOOKAHEAD_MS).times_ms
        return np.unique(times_ms, return_counts=True) if len(times_ms) else (times_ms, times_ms)

    def _fire_key_timers(
        self, context: KeyContext[Any], limit_ms: int, step: OperatorStep
    ) -> Iterator[tuple[int, Any]]:
        for _ in _iterate_due_timers([context], [limit_ms]):
            yield from zip(repeat(context.time_ms), self._call_on_timer(context, step), strict=False)
            if time.monotonic() >= step.progress_due_s:
                step.report_calls(step.call_count - step.loop_start_count)

    def _call_on_timer(self, context: KeyContext[Any], step: OperatorStep) -> list[Any]:
        on_timer = self.on_timer if self.on_error == "fail" else _restore_context_on_error(self.on_timer, step)
        key, timer_ms = context.key, context.time_ms
        try:
            return step.copy_emitted(on_timer(context))
        except Exception as error:
            timer = order_fired_records(Batch.from_columns([key], [timer_ms]), step.operator_index)
            step.reject_record(error, self.on_error, timer, 0, {"key": key, "timer_ms": timer_ms})
            return []

    def _read_contexts(self, state: BatchState) -> list[KeyContext[Any]]:
        contexts = super()._read_contexts(state)
        timers_ms = np.where(state.is_new, _NO_TIMER_MS, state[DUE_COLUMN])
        for context, timer_ms in zip(contexts, timers_ms.tolist(), strict=True):
            context.timer_ms = None if timer_ms == _NO_TIMER_MS else timer_ms
        return contexts

    def _write_timers(self, state: BatchState, timers_ms: list[int | None]) -> None:
        state[DUE_COLUMN] = np.array([_NO_TIMER_MS if each is None else int(each) for each in timers_ms], np.int64)


def _iterate_due_timers(contexts: list[KeyContext[Any]], limits_ms: list[int]) -> Iterator[KeyContext[Any]]:
    """Yield each context, prepared for on_timer, for as long as its timer is at most its element of limits_ms."""
    for context, limit_ms in zip(contexts, limits_ms, strict=True):
        previous_ms = None
        while context.timer_ms is not None and (due_ms := int(context.timer_ms)) <= limit_ms:
            if previous_ms is not None and due_ms <= previous_ms:
                raise ValueError(
                    f"on_timer set timer_ms of key {context.key!r} to {due_ms}; expected a time after {previous_ms}"
                )
            context.time_ms, context.timer_ms, previous_ms = due_ms, None, due_ms
            yield context


def _set_timer_times(output: OrderedBatch, timer_times_ms: dict[int, int], delay_ms: int) -> OrderedBatch:
    """Date the records that timers emitted before an input record, whose position they keep."""
    if timer_times_ms:
        indexes, times_ms = np.array([list(timer_times_ms), list(timer_times_ms.values())])
        reached_times_ms = output.get_reached_times_ms()
        output.batch.times_ms[indexes], reached_times_ms[indexes] = times_ms, times_ms + delay_ms
        output.set_reached_times(reached_times_ms)
    return output


def _restore_context_on_error(
    function: Callable[..., Iterable[Any] | None], step: OperatorStep
) -> Callable[..., list[Any]]:
    """Wrap a function whose last argument is a KeyContext, so that a call that raises leaves it unchanged."""

    def call_function(*arguments: Any) -> list[Any]:
        context = arguments[-1]
        state, timer_ms = copy.deepcopy(context.state), context.timer_ms
        try:
            return step.copy_emitted(function(*arguments))
        except Exception:
            context.state, context.timer_ms = state, timer_ms
            raise

    return call_function
