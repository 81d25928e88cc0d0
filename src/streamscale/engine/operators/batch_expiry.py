"""process_batches with ttl_s. DUE_COLUMN has the watermark at which a key's state is removed."""

from collections.abc import Callable, Iterable

import numpy as np

from streamscale.engine.operators.batch_state import DUE_COLUMN, BatchState, open_state
from streamscale.engine.operators.key_states import NO_TIMER_MS
from streamscale.engine.operators.keyed import BatchKeyedOperator
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.operators.timed import TimedOperator
from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.records.batch import Array, Batch
from streamscale.records.grouping import scatter_rows
from streamscale.records.ordering import OrderedBatch, concatenate_ordered


class ExpiringBatchOperator(BatchKeyedOperator, TimedOperator):
    """A batch is split where the state of one of its keys expires, so the results do not depend on its boundaries."""

    def __init__(
        self,
        function: Callable[[Batch, BatchState], Batch | None],
        schema: dict[str, str],
        initial_keys: Callable[[], Iterable[Array]],
        initialize: Callable[[BatchState], None],
        ttl_ms: int,
    ) -> None:
        def initialize_without_expiry(state: BatchState) -> None:
            state[DUE_COLUMN] = NO_TIMER_MS
            initialize(state)

        super().__init__(function, schema | {DUE_COLUMN: "<i8"}, initial_keys, initialize_without_expiry)
        self._ttl_ms = ttl_ms

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch | None:
        with open_state(self, records.batch.keys) as state:
            if not (expiry_counts := self._count_expiries(records, state, step)).any():
                return self._call_function(records, state, step)
            state.delete(state.is_new)
        outputs = []
        for count in np.unique(expiry_counts).tolist():
            part = records.order_output(records.batch.take(expiry_counts == count), step.operator_index)
            if count:
                with open_state(self, part.batch.keys) as expired:
                    expired.delete(slice(None))
            with open_state(self, part.batch.keys) as state:
                outputs.append(self._call_function(part, state, step))
        return concatenate_ordered(outputs)

    def _fire_rows(self, rows: Array, step: OperatorStep) -> None:
        self.store.delete(rows)
        step.fired_count += len(rows)

    def _call_function(self, records: OrderedBatch, state: BatchState, step: OperatorStep) -> OrderedBatch | None:
        expiries_ms = _read_expiries_ms(state)
        np.maximum.at(expiries_ms, state.key_indexes, records.batch.times_ms + self._ttl_ms)
        state[DUE_COLUMN] = expiries_ms
        output = self._function(records.batch, state)
        return None if output is None else records.order_output(output, step.operator_index)

    def _count_expiries(self, records: OrderedBatch, state: BatchState, step: OperatorStep) -> Array:
        """Return, for each record, how often the state of its key has expired before it in this batch."""
        if not step.watermark_steps:
            return np.zeros(len(records), np.int64)
        order, stored_ms = state.grouped_order, _read_expiries_ms(state)
        key_indexes, starts = state.key_indexes[order], state.record_counts.cumsum() - state.record_counts
        # A running maximum for each key: the ranks of a later key exceed all those of the earlier ones.
        times_ms, ranks = np.unique(records.batch.times_ms[order], return_inverse=True)
        latest_ms = times_ms[np.maximum.accumulate(ranks + key_indexes * len(times_ms)) % len(times_ms)]
        expiries_ms = np.maximum(np.roll(latest_ms, 1) + self._ttl_ms, stored_ms[key_indexes])
        expiries_ms[starts] = np.where(stored_ms == NO_WATERMARK_MS, NO_TIMER_MS, stored_ms)
        watermarks_ms = step.watermark_steps.compute_record_watermarks_ms(records, step.watermark.current)
        totals = np.append(0, (expiries_ms <= watermarks_ms[order]).cumsum())
        return scatter_rows(totals[1:] - totals[starts][key_indexes], order)


def _read_expiries_ms(state: BatchState) -> Array:
    """Return NO_WATERMARK_MS for a key that has had no record."""
    expiries_ms = state[DUE_COLUMN]
    return np.where(state.is_new | (expiries_ms == NO_TIMER_MS), NO_WATERMARK_MS, expiries_ms)
