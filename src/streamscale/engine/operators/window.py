"""Tumbling event-time windows."""

from abc import abstractmethod
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from streamscale.engine.operators.batch_state import DUE_COLUMN, TIMER_SCHEMA, BatchState, open_rows, open_state
from streamscale.engine.operators.key_calls import create_key_calls
from streamscale.engine.operators.key_states import KeyContext, StateType, mark_window_records, open_key_states
from streamscale.engine.operators.stateless import REJECTED, build_output
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import TimedOperator
from streamscale.engine.operators.window_functions import Window, WindowFunctions
from streamscale.engine.state.due_index import DueCounts
from streamscale.records.batch import Array, Batch
from streamscale.records.ordering import OrderedBatch, order_fired_records
from streamscale.records.result_copies import copy_result

AddBatchFunction = Callable[[Batch, BatchState], None]
# Receives the state of the closing windows and their end times in ms; returns one row for each.
ResultBatchFunction = Callable[[BatchState, Array], Mapping[str, ArrayLike]]


class WindowOperator(TimedOperator):
    """Keeps state per (key, window). A window closes when the watermark reaches its end."""

    def __init__(self, size_ms: int, schema: dict[str, str]) -> None:
        self.schema = schema | TIMER_SCHEMA
        self.size_ms = self.slide_ms = size_ms
        self._clear_counts()

    def describe_state(self) -> list[str]:
        return [f"window of {self.size_ms} ms"]

    def compute_window_ends_ms(self, batch: Batch) -> Array:
        ends_ms: Array = (batch.times_ms // self.size_ms + 1) * self.size_ms
        return ends_ms

    def compute_closing_times_ms(self, ends_ms: Array) -> Array:
        """Return the watermark from which records are late, for each result of compute_window_ends_ms."""
        return ends_ms

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        ends_ms = self.compute_window_ends_ms(records.batch)
        closing_times_ms = self.compute_closing_times_ms(ends_ms)
        is_late = closing_times_ms <= step.watermark.previous_ms
        if records := step.drop_late_records(records, closing_times_ms, is_late, "its window closed at"):
            ends_ms = ends_ms if len(ends_ms) == len(records) else ends_ms[~is_late]
            with open_state(self, records.batch.keys, ends_ms) as state:
                ends_ms = ends_ms[state.first_indexes]
                self._open_entries(state, ends_ms, step)
                self._add_records(records, state, step)
                self._discount_deleted_entries(state, ends_ms)

    def _open_entries(self, state: BatchState, ends_ms: Array, step: OperatorStep) -> None:
        """Prepare those that are new. ends_ms has the end of each entry of state."""
        self._update_counts(ends_ms[state.is_new], 1)

    def _discount_deleted_entries(self, state: BatchState, ends_ms: Array) -> None:
        self._update_counts(ends_ms[state.is_deleted], -1)

    def _find_due_rows(self, step: OperatorStep) -> Array:
        if not len(self._open_ends_ms) or self._open_ends_ms[0] > step.watermark.current.time_ms:
            return np.zeros(0, np.int64)
        return super()._find_due_rows(step)

    def _fire_rows(self, rows: Array, step: OperatorStep) -> OrderedBatch:
        with open_rows(self, rows) as state:
            ends_ms = state[DUE_COLUMN]
            self._update_counts(ends_ms, -1)
            # A result's event time is the last millisecond of its window, so it is not late downstream.
            windows = order_fired_records(Batch.from_columns(state.keys, ends_ms - 1), step.operator_index)
            results = self._build_results(windows, state, ends_ms, step)
            state.delete(slice(None))
        step.fired_count += len(state)
        return results

    def count_by_due_time(self, input_watermark_ms: int, lookahead_ms: int) -> DueCounts:
        return DueCounts(self._open_ends_ms, self._open_ends_ms, self._open_counts)

    def reset_counts(self) -> None:
        self._clear_counts()
        for ends_ms in self.store.scan_column(DUE_COLUMN):
            self._update_counts(ends_ms[ends_ms < np.iinfo(np.int64).max], 1)

    @abstractmethod
    def _add_records(self, records: OrderedBatch, state: BatchState, step: OperatorStep) -> None: ...

    @abstractmethod
    def _build_results(
        self, windows: OrderedBatch, state: BatchState, ends_ms: Array, step: OperatorStep
    ) -> OrderedBatch: ...

    def _clear_counts(self) -> None:
        self._open_ends_ms = self._open_counts = np.zeros(0, np.int64)  # ascending, with the windows at each

    def _update_counts(self, ends_ms: Array, sign: int) -> None:
        if len(ends_ms):
            distinct_ms, counts = np.unique(ends_ms, return_counts=True)
            self._add_counts(distinct_ms, sign * counts)

    def _add_counts(self, distinct_ms: Array, counts: Array | int) -> None:
        indexes = self._open_ends_ms.searchsorted(distinct_ms)
        is_new = indexes == self._open_ends_ms.searchsorted(distinct_ms, "right")
        if np.count_nonzero(is_new):
            self._open_ends_ms = np.insert(self._open_ends_ms, indexes[is_new], distinct_ms[is_new])
            self._open_counts = np.insert(self._open_counts, indexes[is_new], 0)
            indexes = self._open_ends_ms.searchsorted(distinct_ms)
        self._open_counts[indexes] += counts
        if not (is_open := self._open_counts > 0).all():
            self._open_ends_ms, self._open_counts = self._open_ends_ms[is_open], self._open_counts[is_open]


class BatchWindowOperator(WindowOperator):
    has_batch_function = True

    def __init__(self, size_ms: int, schema: dict[str, str], add: AddBatchFunction, result: ResultBatchFunction):
        super().__init__(size_ms, schema)
        self._add = add
        self._result = result

    def _add_records(self, records: OrderedBatch, state: BatchState, step: OperatorStep) -> None:
        self._add(records.batch, state)

    def _build_results(
        self, windows: OrderedBatch, state: BatchState, ends_ms: Array, step: OperatorStep
    ) -> OrderedBatch:
        return windows.order_output(windows.batch.with_columns(**self._result(state, ends_ms)), step.operator_index)


class RecordWindowOperator(WindowOperator):
    def __init__(self, size_ms: int, functions: WindowFunctions, state_type: StateType, on_error: ErrorPolicy) -> None:
        super().__init__(size_ms, state_type.columns)
        self.functions = functions
        self.state_type = state_type
        self.on_error = on_error

    def _add_records(self, records: OrderedBatch, state: BatchState, step: OperatorStep) -> None:
        with open_key_states(self.state_type, state, self.on_error, step) as states:
            calls = create_key_calls(self.on_error, states, records, step)
            add = self.state_type.wrap_function(self._add_record)
            if self.on_error == "fail":
                calls.call_for_all_records(add)
            else:
                inputs = zip(records.batch.to_records(), state.key_indexes.tolist(), strict=True)
                for index, (record, key_index) in step.track_progress(inputs):
                    calls.call_function(add, key_index, index, record)
            calls.write_state()

    def _add_record(self, record: Any, context: KeyContext[Any]) -> None:
        functions = self.functions
        context.state = functions.add(functions.create_state() if context.state is None else context.state, record)
        if context.state is None:
            raise TypeError("the window's add function returned None; expected the new state")
        if self.state_type.collection:
            mark_window_records(context)

    def _build_results(
        self, windows: OrderedBatch, state: BatchState, ends_ms: Array, step: OperatorStep
    ) -> OrderedBatch:
        results = []
        with open_key_states(self.state_type, state, self.on_error, step) as states:
            for index, (context, end_ms) in step.track_progress(zip(states.contexts, ends_ms.tolist(), strict=True)):
                window = Window(context.key, end_ms - self.size_ms, end_ms)
                try:
                    results.append(copy_result(self.functions.result(window, context.state)))
                except Exception as error:
                    record = window._asdict()
                    if self.on_error != "fail":
                        states.restore_context(context, states.contents[index])  # result may have changed it
                        record["state"] = copy_result(context.state)
                    step.reject_record(error, self.on_error, windows, index, record)
                    results.append(REJECTED)
            states.clear_collections(range(len(state)))
        return build_output(windows, results, "map", step, self.on_error)
