"""Calls per-record functions on the state of a batch's keys, and handles their errors.

See journal/bugs/call-replay.md.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from typing import Any, Generic, TypeVar

from streamscale.engine.operators.batch_state import BatchState, read_patched_values
from streamscale.engine.operators.record_snapshot import RecordSnapshot
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.value_codec import VALUE_COLUMN, ValueCodec
from streamscale.records.batch import Batch, Key
from streamscale.records.nesting import validate_nesting
from streamscale.records.ordering import OrderedBatch, order_fired_records

State = TypeVar("State")

# A key gets a new snapshot once its calls have taken this long, which is several times the cost of the snapshot.
_SNAPSHOT_INTERVAL_S = 100e-6
_SNAPSHOT_INTERVAL_S_PER_BYTE = 100e-9


@dataclass(slots=True)
class KeyContext(Generic[State]):
    """One key, as a per-record function sees it. The function may assign state and timer_ms."""

    key: Key
    state: State | None  # None for a new key; assign None to remove the state
    timer_ms: int | None = None  # the event time at which on_timer runs for this key
    time_ms: int = 0  # the event time of the current record or timer


RecordFunction = Callable[[Any, KeyContext[State]], Iterable[Any] | None]
TimerFunction = Callable[[KeyContext[State]], Iterable[Any] | None]
# The function, the index of its record or None for a timer, the event time, and the emitted records.
_Call = tuple[RecordFunction[Any], int | None, int, list[Any]]


class TimerChangedError(BaseException):
    """A repeated call has set another time for a timer that had fired. It is no Exception, and so no dead letter.

    Nothing has been stored. The operator must process records again, now with a snapshot before each timer.
    """

    def __init__(self, records: OrderedBatch | None) -> None:
        self.records = records


class KeyCalls:
    """For on_error="fail". Each call returns a list of its emitted records, which is final only after write_state."""

    _on_error: ErrorPolicy = "fail"

    def __init__(self, contexts: list[KeyContext[Any]], records: OrderedBatch | None, step: OperatorStep) -> None:
        self._contexts = contexts
        self._records = records
        self._step = step

    def call_function(self, function: RecordFunction[Any], key_index: int, index: int | None, record: Any) -> list[Any]:
        """Process records[index]. The key's context must have its time_ms."""
        context = self._contexts[key_index]
        time_ms = context.time_ms
        try:
            return [] if (outputs := function(record, context)) is None else self._step.copy_emitted(outputs)
        except Exception as error:
            self._reject_call(error, context.key, index, time_ms, record)
            return []

    def call_timer(self, on_timer: TimerFunction[Any], key_index: int) -> list[Any]:
        """The key's context must have the timer's time_ms, and no timer_ms."""
        return self.call_function(lambda _, context: on_timer(context), key_index, None, None)

    def write_state(self, write_contexts: Callable[[], None]) -> None:
        """write_contexts must encode every state before it stores any."""
        write_contexts()

    def _reject_call(self, error: Exception, key: Key, index: int | None, time_ms: int, record: Any) -> None:
        if index is None:
            timer = order_fired_records(Batch.from_columns([key], [time_ms]), self._step.operator_index)
            self._step.reject_record(error, self._on_error, timer, 0, {"key": key, "timer_ms": time_ms})
        else:
            assert self._records is not None
            self._step.reject_record(error, self._on_error, self._records, index, record)


class UndoableKeyCalls(KeyCalls):
    """For on_error="dead_letter": a call that raises leaves its key's state and timer unchanged.

    A copy before each call would take time in proportion to the state's size. The key instead returns to its last
    snapshot, and the calls since then run again. Their new output replaces the old, so they may be non-deterministic.
    """

    _on_error: ErrorPolicy = "dead_letter"

    def __init__(
        self,
        contexts: list[KeyContext[Any]],
        records: OrderedBatch | None,
        step: OperatorStep,
        codec: ValueCodec,
        state: BatchState,
    ) -> None:
        super().__init__(contexts, records, step)
        self._codec = codec
        self._state = state
        self._previous_dead_letter_count = len(step.dead_letters)
        # By key index: the snapshot, the calls since then, and their duration.
        self._contents = list(read_patched_values(state, VALUE_COLUMN))
        self._timers_ms = [context.timer_ms for context in contexts]
        self._calls = defaultdict[int, list[_Call]](list)
        self._durations_s = [0.0] * len(contexts)
        # A function may change its record.
        self._record_snapshot = RecordSnapshot(records.batch) if records else None

    def call_function(self, function: RecordFunction[Any], key_index: int, index: int | None, record: Any) -> list[Any]:
        context, excess_s = self._contexts[key_index], self._durations_s[key_index] - _SNAPSHOT_INTERVAL_S
        if excess_s > 0 and excess_s > _SNAPSHOT_INTERVAL_S_PER_BYTE * len(self._contents[key_index]):
            self._take_snapshot(key_index)
        time_ms, start_s = context.time_ms, time.perf_counter()
        try:
            outputs = validate_nesting(self._step.copy_emitted(function(record, context)), self._step.feeds_sink)
        except Exception as error:
            self._replay_calls(key_index)
            self._reject_call(error, context.key, index, time_ms, self._copy_record(index))
            return []
        self._durations_s[key_index] += time.perf_counter() - start_s
        self._calls[key_index].append((function, index, time_ms, outputs))
        return outputs

    def call_timer(self, on_timer: TimerFunction[Any], key_index: int) -> list[Any]:
        if self._step.snapshots_timers:
            self._take_snapshot(key_index)
        if calls := self._calls.get(key_index):
            calls.append((self._clear_fired_timer, None, self._contexts[key_index].time_ms, []))
        else:
            self._timers_ms[key_index] = self._contexts[key_index].timer_ms = None
        return super().call_timer(on_timer, key_index)

    def write_state(self, write_contexts: Callable[[], None]) -> None:
        try:
            write_contexts()
        except RecursionError:
            for key_index in list(self._calls):
                self._take_snapshot(key_index)
            write_contexts()
        self._calls.clear()  # They refer to self.

    def _clear_fired_timer(self, _record: None, context: KeyContext[Any]) -> None:
        """Among repeated calls, it precedes each timer."""
        if context.timer_ms is not None and int(context.timer_ms) == context.time_ms:
            context.timer_ms = None
            return
        self._state.delete(self._state.is_new)
        del self._step.dead_letters[self._previous_dead_letter_count :]
        self._step.snapshots_timers = True
        records, snapshot = self._records, self._record_snapshot
        raise TimerChangedError(replace(records, batch=snapshot.copy_batch()) if records and snapshot else None)

    def _take_snapshot(self, key_index: int) -> None:
        if calls := self._calls.pop(key_index, None):
            try:
                self._save_context(key_index)
            except RecursionError:
                self._replay_separately(key_index, calls)

    def _replay_calls(self, key_index: int) -> None:
        """Rebuild the key's context from its snapshot and its successful calls, and make that the snapshot."""
        self._restore_context(key_index)
        try:
            for call in self._calls[key_index]:
                self._repeat_call(key_index, call)
        except Exception:
            self._replay_separately(key_index, self._calls.pop(key_index))
        self._take_snapshot(key_index)

    def _replay_separately(self, key_index: int, calls: list[_Call]) -> None:
        """Take a snapshot after each call, and reject those that raise or nest the state too deeply to encode it."""
        context = self._contexts[key_index]
        current_time_ms = context.time_ms
        self._restore_context(key_index)
        for call in calls:
            _, index, time_ms, outputs = call
            has_returned = False
            try:
                self._repeat_call(key_index, call)
                has_returned = True
                self._save_context(key_index)
            except Exception as error:
                if has_returned and not isinstance(error, RecursionError):
                    raise  # the state does not match its type
                outputs.clear()
                self._restore_context(key_index)
                self._reject_call(error, context.key, index, time_ms, self._copy_record(index))
        context.time_ms = current_time_ms

    def _repeat_call(self, key_index: int, call: _Call) -> None:
        context = self._contexts[key_index]
        function, index, context.time_ms, outputs = call
        outputs[:] = validate_nesting(
            self._step.copy_emitted(function(self._copy_record(index), context)), self._step.feeds_sink
        )
        self._step.report_progress()

    def _copy_record(self, index: int | None) -> Any:
        return self._record_snapshot.copy_record(index) if self._record_snapshot and index is not None else None

    def _save_context(self, key_index: int) -> None:
        context = self._contexts[key_index]
        (self._contents[key_index],) = self._codec.encode_values([context.state])
        self._timers_ms[key_index], self._durations_s[key_index] = context.timer_ms, 0.0

    def _restore_context(self, key_index: int) -> None:
        context = self._contexts[key_index]
        (context.state,) = self._codec.decode_values([self._contents[key_index]])
        context.timer_ms = self._timers_ms[key_index]


def create_key_calls(
    on_error: ErrorPolicy,
    codec: ValueCodec,
    state: BatchState,
    contexts: list[KeyContext[Any]],
    records: OrderedBatch | None,
    step: OperatorStep,
) -> KeyCalls:
    """contexts hold what codec has read from state. records is None if only timers will be called."""
    if on_error == "fail":
        return KeyCalls(contexts, records, step)
    return UndoableKeyCalls(contexts, records, step, codec, state)
