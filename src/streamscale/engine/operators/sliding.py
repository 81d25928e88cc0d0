"""Sliding windows. See journal/sliding-and-session-windows.md.

A pane is the time between two consecutive bounds of any windows. Each (key, pane) has one row, to which its records are
added. The row is due at the end of its next window, so a watermark covers all panes of a window at once.
"""

from collections import defaultdict
from functools import reduce
from itertools import pairwise
from typing import Any

import numpy as np

from streamscale.engine.operators.batch_state import DUE_COLUMN, BatchState, open_rows
from streamscale.engine.operators.combining import MergingWindowOperator
from streamscale.engine.operators.key_states import KeyStates, StateType, open_key_states
from streamscale.engine.operators.stateless import REJECTED, build_output
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.window import RecordWindowOperator
from streamscale.engine.operators.window_functions import Window, WindowFunctions
from streamscale.engine.state.value_files import split_by_size
from streamscale.graph.key_groups import hash_keys
from streamscale.records.batch import Array, Batch, Key
from streamscale.records.ordering import OrderedBatch, order_fired_records
from streamscale.records.result_copies import copy_result

MAX_OVERLAP_COUNT = 10_000  # the windows that one record is in, and so about the panes that one result merges
_PANE_END_COLUMN = "_pane_end_ms"


class SlidingWindowOperator(RecordWindowOperator):
    """Windows start at the multiples of slide_ms. Its counts are those of the panes in each open window."""

    def __init__(
        self, size_ms: int, slide_ms: int, functions: WindowFunctions, state_type: StateType, on_error: ErrorPolicy
    ) -> None:
        super().__init__(size_ms, functions, state_type, on_error)
        self.slide_ms = slide_ms
        self.schema = self.schema | {_PANE_END_COLUMN: "<i8"}

    def describe_state(self) -> list[str]:
        return [f"window of {self.size_ms} ms every {self.slide_ms} ms"]

    def compute_window_ends_ms(self, batch: Batch) -> Array:
        """Return the end of each record's pane."""
        next_starts_ms = (batch.times_ms // self.slide_ms + 1) * self.slide_ms
        return np.asarray(np.minimum(next_starts_ms, self._find_next_ends_ms(batch.times_ms)))

    def compute_closing_times_ms(self, ends_ms: Array) -> Array:
        return np.asarray((ends_ms - 1) // self.slide_ms * self.slide_ms + self.size_ms)

    def reset_counts(self) -> None:
        self._clear_counts()
        columns = self.store.scan_column(DUE_COLUMN), self.store.scan_column(_PANE_END_COLUMN)
        for due_times_ms, ends_ms in zip(*columns, strict=True):
            is_pane = due_times_ms < np.iinfo(np.int64).max
            self._count_panes(due_times_ms[is_pane], self.compute_closing_times_ms(ends_ms[is_pane]), 1)

    def _open_entries(self, state: BatchState, ends_ms: Array, step: OperatorStep) -> None:
        """A record that is late for some of its windows still counts in the others."""
        ends_ms = ends_ms[state.is_new]
        due_times_ms = self._find_next_ends_ms(np.maximum(ends_ms - 1, step.watermark.previous_ms))
        state.update(_PANE_END_COLUMN, state.is_new, ends_ms)
        state.update(DUE_COLUMN, state.is_new, due_times_ms)
        self._count_panes(due_times_ms, self.compute_closing_times_ms(ends_ms), 1)

    def _discount_deleted_entries(self, state: BatchState, ends_ms: Array) -> None:
        if np.count_nonzero(is_deleted := state.is_deleted):
            self._count_panes(state[DUE_COLUMN][is_deleted], self.compute_closing_times_ms(ends_ms[is_deleted]), -1)

    def _split_rows(self, rows: Array, max_part_bytes: int) -> list[Array]:
        """Keep the panes of a key in one part."""
        hashes = self.store.read_identities(rows)[0]
        order = hashes.argsort(kind="stable")
        rows, hashes = rows[order], hashes[order]
        starts = [part.start for part in split_by_size(self.store.measure_rows(rows), max_part_bytes)]
        bounds = [*np.unique(hashes.searchsorted(hashes[starts])).tolist(), len(rows)]
        return [np.sort(rows[start:end]) for start, end in pairwise(bounds)]

    def _fire_rows(self, rows: Array, step: OperatorStep) -> OrderedBatch:
        watermark = step.watermark.current
        with open_rows(self, rows) as state, open_key_states(self.state_type, state, "fail", step) as states:
            is_covered = watermark.select_covered(np.array(watermark.time_ms), hash_keys(state.keys)[0])
            next_ends_ms = self._find_next_ends_ms(watermark.time_ms - 1 + is_covered)
            pane_ends_ms, first_ends_ms = state[_PANE_END_COLUMN], state[DUE_COLUMN]
            closing_times_ms = self.compute_closing_times_ms(pane_ends_ms)
            last_ends_ms = np.minimum(closing_times_ms, next_ends_ms - self.slide_ms)
            panes = defaultdict[tuple[Key, int], list[int]](list)  # by key and end of the window, in time order
            order = pane_ends_ms.argsort(kind="stable")
            for index, key, first_ms, last_ms in zip(
                *(each.tolist() for each in (order, state.keys[order], first_ends_ms[order], last_ends_ms[order])),
                strict=True,
            ):
                for end_ms in range(first_ms, last_ms + 1, self.slide_ms):
                    panes[key, end_ms].append(index)
            results = self._build_merged_results(panes, states, step)
            is_closed = last_ends_ms == closing_times_ms
            state.update(DUE_COLUMN, ~is_closed, next_ends_ms[~is_closed])
            states.clear_collections(np.flatnonzero(is_closed).tolist())
            state.delete(is_closed)
        self._count_panes(first_ends_ms, last_ends_ms, -1)
        step.fired_count += sum(map(len, panes.values()))
        return results

    def _build_merged_results(
        self, panes: dict[tuple[Key, int], list[int]], states: KeyStates, step: OperatorStep
    ) -> OrderedBatch:
        functions, taken_indexes = self.functions, set[int]()

        def take_pane(index: int) -> Any:
            """merge and result may change their arguments, so each window decodes its panes."""
            context = states.contexts[index]
            if index in taken_indexes:
                states.restore_context(context, states.contents[index])
            taken_indexes.add(index)
            state: Any = context.state
            return functions.create_state(state.copy()) if self.state_type.collection else state

        batch = Batch.from_columns([key for key, _ in panes], [end_ms - 1 for _, end_ms in panes])
        windows, results = order_fired_records(batch, step.operator_index), []
        for index, ((key, end_ms), indexes) in step.track_progress(panes.items()):
            window, pane_states = Window(key, end_ms - self.size_ms, end_ms), list(map(take_pane, indexes))
            try:
                results.append(copy_result(functions.result(window, reduce(functions.merge_states, pane_states))))
            except Exception as error:
                record = window._asdict() | {"states": [copy_result(take_pane(each)) for each in indexes]}
                step.reject_record(error, self.on_error, windows, index, record)
                results.append(REJECTED)
        return build_output(windows, results, "map", step, self.on_error)

    def _find_next_ends_ms(self, times_ms: Array) -> Array:
        """Return the first end of a window after each time."""
        return np.asarray(((times_ms - self.size_ms) // self.slide_ms + 1) * self.slide_ms + self.size_ms)

    def _count_panes(self, first_ends_ms: Array, last_ends_ms: Array, sign: int) -> None:
        if len(first_ends_ms):
            bounds_ms, counts = np.unique(np.stack([first_ends_ms, last_ends_ms], axis=1), axis=0, return_counts=True)
            for (first_ms, last_ms), count in zip(bounds_ms.tolist(), counts.tolist(), strict=True):
                self._add_counts(np.arange(first_ms, last_ms + 1, self.slide_ms), sign * count)


class MergingSlidingWindowOperator(SlidingWindowOperator, MergingWindowOperator):
    """With combine=True. A PartialState belongs to one pane."""
