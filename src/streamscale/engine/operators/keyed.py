"""Operators with state per key."""

import time
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import Any

import numpy as np

from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import DUE_COLUMN, TIMER_SCHEMA, BatchState, open_state
from streamscale.engine.operators.key_calls import (
    KeyCalls,
    KeyContext,
    RecordFunction,
    TimerChangedError,
    TimerFunction,
    create_key_calls,
)
from streamscale.engine.operators.stateless import order_emitted
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import TimedOperator
from streamscale.engine.operators.value_codec import VALUE_SCHEMA, ValueCodec
from streamscale.engine.state.due_index import DueCounts
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.records.batch import Array, Batch, Key, build_keys
from streamscale.records.ordering import OrderedBatch, concatenate_ordered, order_fired_records

_NO_TIMER_MS = 2**63 - 1
_NO_TIMER_FUNCTION = "the function set timer_ms, but the operator has no on_timer function"


class _TimerCalls:
    """The timers that a watermark has fired, and the records that each has emitted."""

    def __init__(self) -> None:
        self.keys: list[Key] = []
        self.times_ms: list[int] = []
        self.outputs: list[list[Any]] = []

    def add_timer(self, context: KeyContext[Any]) -> None:
        self.keys.append(context.key)
        self.times_ms.append(context.time_ms)

    def order_results(self, step: OperatorStep) -> OrderedBatch:
        step.fired_count += len(self.keys)
        timers = order_fired_records(Batch.from_columns(self.keys, self.times_ms), step.operator_index)
        call_indexes, emitted = _flatten_outputs(self.outputs)
        return order_emitted(timers, call_indexes.tolist(), emitted, step)


class BatchKeyedOperator(StatefulOperator):
    has_batch_function = True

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
        batch, functions = records.batch, self._list_functions(records, step)
        watermarks_ms: list[int] = []  # at each record, if the operator has an in-band watermark
        if steps := step.watermark_steps:
            watermarks_ms = steps.compute_record_watermarks_ms(records, step.watermark.current).tolist()
        preceding = _TimerCalls()  # They take the position at which the watermark reached them.
        # For each other call: its emitted records, and the index of its record.
        outputs: list[list[Any]] = []
        indexes: list[int] = []
        timer_times_ms: dict[int, int] = {}  # by index in outputs

        def fire_timers(key_index: int, index: int, follows_record: bool) -> None:
            started_at_s, context = time.monotonic(), contexts[key_index]
            for _ in _iterate_due_timers([context], [watermarks_ms[index]]):
                if follows_record:  # The record has set a time that the watermark had passed.
                    timer_times_ms[len(outputs)] = context.time_ms
                    indexes.append(index)
                else:
                    preceding.add_timer(context)
                (outputs if follows_record else preceding.outputs).append(self._call_timer(calls, key_index))
                if time.monotonic() >= step.progress_due_s:
                    step.report_calls(index)
            step.firing_s += 0 if follows_record else time.monotonic() - started_at_s

        with open_state(self, batch.keys) as state:
            contexts = self._read_contexts(state)
            calls = create_key_calls(self.on_error, self._codec, state, contexts, records, step)
            inputs = zip(batch.to_records(), state.key_indexes.tolist(), batch.times_ms.tolist(), strict=True)
            for index, (record, key_index, time_ms) in step.track_progress(inputs):
                context = contexts[key_index]
                if watermarks_ms and context.timer_ms is not None and context.timer_ms < watermarks_ms[index] + 1:
                    fire_timers(key_index, index, follows_record=False)
                context.time_ms = time_ms
                outputs.append(calls.call_function(functions[index], key_index, index, record))
                indexes.append(index)
                if watermarks_ms and context.timer_ms is not None and context.timer_ms < watermarks_ms[index] + 1:
                    fire_timers(key_index, index, follows_record=True)
            calls.write_state(lambda: self._write_contexts(state, contexts))
        call_indexes, emitted = _flatten_outputs(outputs)
        output = order_emitted(records, np.array(indexes).take(call_indexes).tolist(), emitted, step)
        if timer_times_ms:
            is_timer = np.isin(call_indexes, list(timer_times_ms))
            output.batch.times_ms[is_timer] = [timer_times_ms[each] for each in call_indexes[is_timer].tolist()]
        if steps and preceding.keys and (fired := preceding.order_results(step)):
            steps.position_results(fired)
            if step.marks_results:
                fired.mark_results(slice(None), step.operator_index)
            return concatenate_ordered([output, fired]) or output
        return output

    def _list_functions(self, records: OrderedBatch, step: OperatorStep) -> list[RecordFunction[Any]]:
        return [self._function] * len(records)

    def _call_timer(self, calls: KeyCalls, key_index: int) -> list[Any]:
        raise ValueError(_NO_TIMER_FUNCTION)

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
            raise ValueError(_NO_TIMER_FUNCTION)


class TimerOperator(RecordKeyedOperator, TimedOperator):
    schema = VALUE_SCHEMA | TIMER_SCHEMA

    def __init__(
        self, function: RecordFunction[Any], on_timer: TimerFunction[Any], codec: ValueCodec, on_error: ErrorPolicy
    ) -> None:
        super().__init__(function, codec, on_error)
        self.on_timer = on_timer

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        try:
            return super().process_records(records, step)
        except TimerChangedError as error:
            assert error.records is not None
            return super().process_records(error.records, step)

    def _fire_entries(self, state: BatchState, step: OperatorStep) -> OrderedBatch:
        try:
            return self._fire_timers(state, step)
        except TimerChangedError:
            return self._fire_timers(state, step)

    def _fire_timers(self, state: BatchState, step: OperatorStep) -> OrderedBatch:
        watermark, fired = step.watermark.current, _TimerCalls()
        is_covered = watermark.select_covered(np.array(watermark.time_ms), hash_keys(state.keys)[0])
        with state:
            contexts = self._read_contexts(state)
            calls = create_key_calls(self.on_error, self._codec, state, contexts, None, step)
            due_indexes = _iterate_due_timers(contexts, (watermark.time_ms - 1 + is_covered).tolist())
            for _, key_index in step.track_progress(due_indexes):
                fired.add_timer(contexts[key_index])
                fired.outputs.append(calls.call_timer(self.on_timer, key_index))
            calls.write_state(lambda: self._write_contexts(state, contexts))
        return fired.order_results(step)

    def count_by_due_time(self, input_watermark_ms: int, lookahead_ms: int) -> DueCounts:
        index = self.store.open_due_index(DUE_COLUMN)
        return index.count_rows(input_watermark_ms, input_watermark_ms + lookahead_ms)

    def _call_timer(self, calls: KeyCalls, key_index: int) -> list[Any]:
        return calls.call_timer(self.on_timer, key_index)

    def _read_contexts(self, state: BatchState) -> list[KeyContext[Any]]:
        contexts = super()._read_contexts(state)
        timers_ms = np.where(state.is_new, _NO_TIMER_MS, state[DUE_COLUMN])
        for context, timer_ms in zip(contexts, timers_ms.tolist(), strict=True):
            context.timer_ms = None if timer_ms == _NO_TIMER_MS else timer_ms
        return contexts

    def _write_timers(self, state: BatchState, timers_ms: list[int | None]) -> None:
        due_ms = np.array([_NO_TIMER_MS if each is None else int(each) for each in timers_ms], np.int64)
        is_changed = due_ms != state[DUE_COLUMN]
        state.update(DUE_COLUMN, is_changed, due_ms[is_changed])


def _iterate_due_timers(contexts: list[KeyContext[Any]], limits_ms: list[int]) -> Iterator[int]:
    """Prepare each context for on_timer and yield its index, while its timer is at most its element of limits_ms."""
    for index, (context, limit_ms) in enumerate(zip(contexts, limits_ms, strict=True)):
        previous_ms = None
        while context.timer_ms is not None and (due_ms := int(context.timer_ms)) <= limit_ms:
            if previous_ms is not None and due_ms <= previous_ms:
                raise ValueError(
                    f"on_timer set timer_ms of key {context.key!r} to {due_ms}; expected a time after {previous_ms}"
                )
            context.time_ms, context.timer_ms, previous_ms = due_ms, None, due_ms
            yield index


def _flatten_outputs(outputs: list[list[Any]]) -> tuple[Array, list[Any]]:
    """Return the index of each emitted record's call, and those records."""
    counts = np.fromiter(map(len, outputs), np.int64, len(outputs))
    return np.arange(len(outputs)).repeat(counts), list(chain.from_iterable(outputs))
