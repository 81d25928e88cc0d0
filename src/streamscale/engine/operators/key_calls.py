"""Calls per-record functions on the state of a batch's keys, and handles their errors.

See journal/bugs/call-replay.md.
"""

import time
from collections import defaultdict
from dataclasses import replace
from itertools import count
from sys import getrefcount
from types import GeneratorType
from typing import Any

from streamscale.engine.operators.key_states import KeyContext, KeyStates, RecordFunction, has_header, remove_timer
from streamscale.engine.operators.record_snapshot import RecordSnapshot
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep, validate_emitted
from streamscale.records.batch import Batch, Key
from streamscale.records.nesting import validate_nesting
from streamscale.records.ordering import OrderedBatch, order_fired_records
from streamscale.records.value_copies import IMMUTABLE_TYPES, copy_value

# A key gets a new snapshot once its calls have taken this long, which is several times the cost of the snapshot.
_SNAPSHOT_INTERVAL_S = 100e-6
_SNAPSHOT_INTERVAL_S_PER_BYTE = 100e-9
_ASSIGNED_TIME_MESSAGE = (
    "the function assigned context.time_ms, which is read-only: an emitted record has the event time of its input "
    "record or timer. Set the event time with the source's time option, or emit the record from a timer"
)


def _count_sole_references() -> int:
    """Return what getrefcount does for a local variable that has the only reference to its object."""
    fields: dict[str, Any] = {}
    return getrefcount(fields)


_SOLE_REFERENCE_COUNT = min(2, _count_sole_references())  # A debugger can add to the sample.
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

    def __init__(self, states: KeyStates, records: OrderedBatch | None, step: OperatorStep) -> None:
        self.contexts = states.contexts
        self._states = states
        self._records = records
        self._step = step

    def call_function(self, function: RecordFunction[Any], key_index: int, index: int | None, record: Any) -> list[Any]:
        """Process records[index]. The key's context must have its time_ms."""
        context = self.contexts[key_index]
        time_ms = context.time_ms
        try:
            outputs = [] if (emitted := function(record, context)) is None else self._step.copy_emitted(emitted)
        except Exception as error:
            self._reject_call(error, context.key, index, time_ms, record)
            return []
        if context.time_ms != time_ms:
            raise ValueError(_ASSIGNED_TIME_MESSAGE)
        return outputs

    def call_for_all_records(self, function: RecordFunction[Any]) -> tuple[list[int], list[Any]]:
        """Return the index of each emitted record's input, and those records. Only for on_error="fail".

        It is call_function and OperatorStep.copy_emitted in one loop: each call costs as much as a small function.
        """
        assert self._records is not None
        batch, step, get_time_s = self._records.batch, self._step, time.monotonic
        contexts = map(self.contexts.__getitem__, self._states.batch_state.key_indexes.tolist())
        indexes: list[int] = []
        copies: list[Any] = []
        due_s = step.progress_due_s
        previous_index = -1  # The clock is read after each call, and so not for its first output.
        for index, record, context, time_ms in zip(count(), batch.to_records(), contexts, batch.times_ms.tolist()):
            context.time_ms = time_ms
            try:
                if (emitted := function(record, context)) is not None:
                    for each in emitted if type(emitted) is GeneratorType else validate_emitted(emitted):
                        if type(each) is dict and getrefcount(each) == _SOLE_REFERENCE_COUNT:
                            for field in each.values():  # A new, flat dictionary needs no copy.
                                if type(field) not in IMMUTABLE_TYPES:
                                    copies.append(copy_value(each))
                                    break
                            else:
                                copies.append(each)
                        else:
                            copies.append(copy_value(each))
                        indexes.append(index)
                        if previous_index == index and get_time_s() >= due_s:
                            due_s = step.report_calls(index)
                        previous_index = index
            except Exception as error:
                self._reject_call(error, context.key, index, time_ms, record)
            if context.time_ms is not time_ms and context.time_ms != time_ms:
                raise ValueError(_ASSIGNED_TIME_MESSAGE)
            if get_time_s() >= due_s:
                due_s = step.report_calls(index + 1)
        return indexes, copies

    def call_timer(self, function: RecordFunction[Any], key_index: int) -> list[Any]:
        """The key's context must have the time_ms of a timer that remove_timer has removed."""
        return self.call_function(function, key_index, None, None)

    def confirm_changes(self, key_index: int) -> None:
        """Keep all changes to the key so far, even those that no call has made, if a later call fails."""

    def write_state(self) -> None:
        self._states.write_contexts()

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

    def __init__(self, states: KeyStates, records: OrderedBatch | None, step: OperatorStep) -> None:
        super().__init__(states, records, step)
        self._previous_dead_letter_count = len(step.dead_letters)
        # By key index: the snapshot, the calls since then, and their duration.
        self._contents = list(states.contents)
        self._timers_ms = [context.timer_ms for context in self.contexts]
        self._calls = defaultdict[int, list[_Call]](list)
        self._durations_s = [0.0] * len(self.contexts)
        # A function may change its record.
        self._record_snapshot = RecordSnapshot(records.batch) if records else None

    def call_function(self, function: RecordFunction[Any], key_index: int, index: int | None, record: Any) -> list[Any]:
        context, excess_s = self.contexts[key_index], self._durations_s[key_index] - _SNAPSHOT_INTERVAL_S
        if excess_s > 0 and excess_s > _SNAPSHOT_INTERVAL_S_PER_BYTE * len(self._contents[key_index]):
            self._take_snapshot(key_index)
        time_ms, start_s = context.time_ms, time.perf_counter()
        try:
            outputs = validate_nesting(self._step.copy_emitted(function(record, context)), self._step.feeds_sink)
        except Exception as error:
            self._replay_calls(key_index)
            self._reject_call(error, context.key, index, time_ms, self._copy_record(index))
            return []
        if context.time_ms != time_ms:
            raise ValueError(_ASSIGNED_TIME_MESSAGE)
        self._durations_s[key_index] += time.perf_counter() - start_s
        self._calls[key_index].append((function, index, time_ms, outputs))
        return outputs

    def call_timer(self, function: RecordFunction[Any], key_index: int) -> list[Any]:
        context = self.contexts[key_index]
        if self._step.snapshots_timers or self._states.writes_early:
            self._take_snapshot(key_index)
        if calls := self._calls.get(key_index):
            calls.append((self._clear_fired_timer, None, context.time_ms, []))
        else:
            remove_timer(context, context.time_ms)
            self._timers_ms[key_index] = context.timer_ms
            if has_header(context):
                self._save_context(key_index)
        return super().call_timer(function, key_index)

    def confirm_changes(self, key_index: int) -> None:
        self._take_snapshot(key_index)
        self._save_context(key_index)

    def write_state(self) -> None:
        try:
            super().write_state()
        except RecursionError:
            for key_index in list(self._calls):
                self._take_snapshot(key_index)
            super().write_state()
        self._calls.clear()  # They refer to self.

    def _clear_fired_timer(self, _record: None, context: KeyContext[Any]) -> None:
        """Among repeated calls, it precedes each timer."""
        if remove_timer(context, context.time_ms):
            return
        self._states.batch_state.delete(self._states.batch_state.is_new)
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
        context = self.contexts[key_index]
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
        context = self.contexts[key_index]
        function, index, context.time_ms, outputs = call
        outputs[:] = validate_nesting(
            self._step.copy_emitted(function(self._copy_record(index), context)), self._step.feeds_sink
        )
        self._step.report_progress()

    def _copy_record(self, index: int | None) -> Any:
        return self._record_snapshot.copy_record(index) if self._record_snapshot and index is not None else None

    def _save_context(self, key_index: int) -> None:
        context = self.contexts[key_index]
        self._contents[key_index] = self._states.save_context(context)
        self._timers_ms[key_index], self._durations_s[key_index] = context.timer_ms, 0.0

    def _restore_context(self, key_index: int) -> None:
        context = self.contexts[key_index]
        self._states.restore_context(context, self._contents[key_index])
        context.timer_ms = self._timers_ms[key_index]


def create_key_calls(
    on_error: ErrorPolicy, states: KeyStates, records: OrderedBatch | None, step: OperatorStep
) -> KeyCalls:
    """records is None if only timers will be called."""
    return (KeyCalls if on_error == "fail" else UndoableKeyCalls)(states, records, step)
