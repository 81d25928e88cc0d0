"""Operators with state per key."""

import time
from collections.abc import Callable, Iterable, Iterator
from itertools import chain
from typing import Any

import numpy as np

from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import (
    PROCESSING_DUE_COLUMN,
    BatchState,
    open_rows,
    open_state,
)
from streamscale.engine.operators.key_calls import KeyCalls, TimerChangedError, create_key_calls
from streamscale.engine.operators.key_states import (
    NO_TIMER_FUNCTION,
    NO_TIMER_MS,
    KeyContext,
    RecordFunction,
    StateType,
    TimerFunction,
    find_processing_due_ms,
    open_key_states,
    remove_timer,
)
from streamscale.engine.operators.stateless import order_emitted
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import TimedOperator
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.graph.watermark import END_OF_TIME_MS, NO_WATERMARK_MS, Watermark
from streamscale.records.batch import Array, Batch, Key, build_keys
from streamscale.records.ordering import OrderedBatch, concatenate_ordered, order_fired_records

# The keys whose processing timers one worker fires in one epoch, so that a burst does not hold up a checkpoint.
MAX_PROCESSING_KEY_COUNT = 20_000
_PROCESSING_LOOKAHEAD_MS = 60_000  # An idle job runs an epoch more often than that.
# The timers that one key's timers may set after the end of the input. Without a limit, the job might never finish.
MAX_FINAL_TIMER_COUNT = 1000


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
    def __init__(self, function: RecordFunction[Any], state_type: StateType, on_error: ErrorPolicy) -> None:
        self.schema = state_type.columns
        self.state_type = state_type
        self.on_error = on_error
        self._function = state_type.wrap_function(function)

    def describe_state(self) -> list[str]:
        return ["with ttl_s"] if self.state_type.ttl_ms else []

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        state = open_state(self, records.batch.keys)
        with state, open_key_states(self.state_type, state, self.on_error, step) as states:
            calls = create_key_calls(self.on_error, states, records, step)
            if self.on_error != "fail" or self.state_type.is_timed:
                return self._process_with_timers(records, state, calls, step)
            indexes, emitted = calls.call_for_all_records(self._function)
            calls.write_state()
        return order_emitted(records, indexes, emitted, step)

    def _process_with_timers(
        self, records: OrderedBatch, state: BatchState, calls: KeyCalls, step: OperatorStep
    ) -> OrderedBatch:
        batch, functions = records.batch, self._list_functions(records, step)
        contexts, find_due_ms = calls.contexts, self.state_type.find_due_ms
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
            for time_ms in _iterate_due_times(context, find_due_ms, watermarks_ms[index]):
                context.time_ms = time_ms
                if follows_record:  # The record has set a time that the watermark had passed.
                    timer_times_ms[len(outputs)] = context.time_ms
                    indexes.append(index)
                else:
                    preceding.add_timer(context)
                (outputs if follows_record else preceding.outputs).append(self._call_timer(calls, key_index))
                if time.monotonic() >= step.progress_due_s:
                    step.report_calls(index)
            step.firing_s += 0 if follows_record else time.monotonic() - started_at_s

        inputs = zip(batch.to_records(), state.key_indexes.tolist(), batch.times_ms.tolist(), strict=True)
        for index, (record, key_index, time_ms) in step.track_progress(inputs):
            context = contexts[key_index]
            if watermarks_ms and find_due_ms(context) <= watermarks_ms[index]:
                fire_timers(key_index, index, follows_record=False)
            context.time_ms = time_ms
            outputs.append(calls.call_function(functions[index], key_index, index, record))
            indexes.append(index)
            if watermarks_ms and find_due_ms(context) <= watermarks_ms[index]:
                fire_timers(key_index, index, follows_record=True)
        calls.write_state()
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
        raise ValueError(NO_TIMER_FUNCTION)


class TimerOperator(RecordKeyedOperator, TimedOperator):
    """An operator with timers or a TTL. An expiry is a timer that emits nothing, so a replay repeats its position."""

    def __init__(
        self,
        function: RecordFunction[Any],
        state_type: StateType,
        on_error: ErrorPolicy,
        on_timer: TimerFunction[Any] | None,
        on_processing_timer: TimerFunction[Any] | None = None,
    ) -> None:
        super().__init__(function, state_type, on_error)
        self._on_timer = self._wrap_timer_function(on_timer)
        self._on_processing_timer = self._wrap_timer_function(on_processing_timer)
        self._final_timer_counts: dict[Key, int] = {}  # by key: how many more may fire after the end of the input

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch:
        for key in records.batch.keys.tolist() if self._final_timer_counts else ():
            self._final_timer_counts.pop(key, None)
        try:
            return super().process_records(records, step)
        except TimerChangedError as error:
            assert error.records is not None
            return super().process_records(error.records, step)

    def fire_processing_timers(self, step: OperatorStep, max_part_bytes: int) -> OrderedBatch | None:
        """Emit what is due at step.processing_time_ms, or everything once the input has ended. It follows fire_due."""
        has_ended = step.watermark.input_end_ms is not None
        watermark = Watermark(END_OF_TIME_MS if has_ended else step.processing_time_ms)
        rows = self.store.open_due_index(PROCESSING_DUE_COLUMN).find_rows(watermark)
        if len(rows) > MAX_PROCESSING_KEY_COUNT and not has_ended:  # A later epoch's results could then be late.
            rows = rows[self.store.read(PROCESSING_DUE_COLUMN, rows).argsort()[:MAX_PROCESSING_KEY_COUNT]]
        parts = self._split_rows(rows, max_part_bytes) if len(rows) else []
        return concatenate_ordered([self._fire_processing_entries(open_rows(self, part), step) for part in parts])

    def find_next_processing_ms(self, processing_time_ms: int) -> list[int]:
        """Return at most the time of the next processing timer, if one is due within _PROCESSING_LOOKAHEAD_MS."""
        index = self.store.open_due_index(PROCESSING_DUE_COLUMN)
        firsts_ms = index.count_rows(processing_time_ms, processing_time_ms + _PROCESSING_LOOKAHEAD_MS).firsts_ms
        return [int(each) for each in firsts_ms[:1]]

    def _wrap_timer_function(self, function: TimerFunction[Any] | None) -> RecordFunction[Any]:
        def call_function(_record: None, context: KeyContext[Any]) -> Iterable[Any] | None:
            if function is None:  # An earlier version of the job has set the timer.
                raise ValueError(NO_TIMER_FUNCTION)
            return function(context)

        return self.state_type.wrap_function(call_function, is_timer=True)

    def _fire_rows(self, rows: Array, step: OperatorStep) -> OrderedBatch:
        state = open_rows(self, rows)
        try:
            return self._fire_timers(state, step)
        except TimerChangedError:
            return self._fire_timers(state, step)

    def _fire_timers(self, state: BatchState, step: OperatorStep) -> OrderedBatch:
        watermark, fired = step.watermark.current, _TimerCalls()
        is_covered = watermark.select_covered(np.array(watermark.time_ms), hash_keys(state.keys)[0])
        with state, open_key_states(self.state_type, state, self.on_error, step) as states:
            calls = create_key_calls(self.on_error, states, None, step)
            limits = enumerate(zip(states.contexts, (watermark.time_ms - 1 + is_covered).tolist(), strict=True))
            due_timers = (
                (key_index, context, time_ms)
                for key_index, (context, limit_ms) in limits
                for time_ms in _iterate_due_times(context, self.state_type.find_due_ms, limit_ms)
            )
            for _, (key_index, context, time_ms) in step.track_progress(due_timers):
                context.time_ms = time_ms
                fired.add_timer(context)
                fired.outputs.append(self._call_timer(calls, key_index))
            calls.write_state()
        return fired.order_results(step)

    def _fire_processing_entries(self, state: BatchState, step: OperatorStep) -> OrderedBatch:
        """The results have the first event time that is not late, or the clock's time if there is no watermark."""
        watermark_ms, fired = step.watermark.current.time_ms, _TimerCalls()
        # On its way from NO_WATERMARK_MS, a watermark can take a limited step.
        result_ms = step.processing_time_ms if watermark_ms < NO_WATERMARK_MS // 2 else watermark_ms + 1
        if step.watermark.input_end_ms is not None:
            result_ms = max(watermark_ms + 1, step.watermark.input_end_ms)
        outputs_by_key: list[list[list[Any]]] = []
        with state, open_key_states(self.state_type, state, self.on_error, step) as states:
            calls = create_key_calls(self.on_error, states, None, step)
            for key_index, context in enumerate(states.contexts):
                context.time_ms = result_ms
                fired.add_timer(context)
                outputs_by_key.append(outputs := [])
                times_ms = _iterate_due_times(context, find_processing_due_ms, step.processing_time_ms)
                if step.watermark.input_end_ms is not None:
                    times_ms = _iterate_final_processing_times(calls, key_index)
                for time_ms in times_ms:
                    context.processing_timers.discard(time_ms)
                    calls.confirm_changes(key_index)
                    context.processing_time_ms = time_ms
                    outputs.append(calls.call_function(self._on_processing_timer, key_index, None, None))
                    if time.monotonic() >= step.progress_due_s:
                        step.report_calls(key_index)
            calls.write_state()
        fired.outputs = [list(chain.from_iterable(outputs)) for outputs in outputs_by_key]
        return fired.order_results(step)

    def _call_timer(self, calls: KeyCalls, key_index: int) -> list[Any]:
        """A timer precedes an expiry at the same time."""
        context = calls.contexts[key_index]
        outputs = []
        if remove_timer(context, context.time_ms):
            outputs = calls.call_timer(self._on_timer, key_index)
            if context.has_input_ended:
                self._count_final_timer(context)
        if self.state_type.ttl_ms:
            calls.call_function(self.state_type.expire_state, key_index, None, None)
        return outputs

    def _count_final_timer(self, context: KeyContext[Any]) -> None:
        count = self._final_timer_counts.pop(context.key, None)
        if self.state_type.find_due_ms(context) == NO_TIMER_MS:
            return
        count = MAX_FINAL_TIMER_COUNT + len(context.timers) if count is None else max(0, count - 1)
        self._final_timer_counts[context.key] = count
        if not count:
            raise ValueError(
                f"the timers of key {context.key!r} have set {MAX_FINAL_TIMER_COUNT} more timers after the end of the "
                "input, so the job cannot finish; set no periodic timer once context.has_input_ended is true"
            )


def _iterate_final_processing_times(calls: KeyCalls, key_index: int) -> Iterator[int]:
    """Yield each processing timer that the key has at the end of the input. Those that they set are dropped."""
    context = calls.contexts[key_index]
    yield from (time_ms for time_ms in list(context.processing_timers) if time_ms in context.processing_timers)
    context.processing_timers.clear()
    calls.confirm_changes(key_index)


def _iterate_due_times(
    context: KeyContext[Any], find_due_ms: Callable[[KeyContext[Any]], int], limit_ms: int
) -> Iterator[int]:
    """Yield the key's due times up to limit_ms. The caller fires each before it takes the next."""
    previous_ms = None
    while (due_ms := find_due_ms(context)) <= limit_ms:
        if previous_ms is not None and due_ms <= previous_ms:
            raise ValueError(
                f"a timer set another timer of key {context.key!r} to {due_ms}; expected a time after {previous_ms}"
            )
        yield (previous_ms := due_ms)


def _flatten_outputs(outputs: list[list[Any]]) -> tuple[Array, list[Any]]:
    """Return the index of each emitted record's call, and those records."""
    counts = np.fromiter(map(len, outputs), np.int64, len(outputs))
    return np.arange(len(outputs)).repeat(counts), list(chain.from_iterable(outputs))
