"""What windows and timers share: finding the state that is due, and summarizing the state that will be."""

import time
from abc import abstractmethod

import numpy as np

from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import DUE_COLUMN
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.state.due_index import DueCounts
from streamscale.engine.state.value_files import split_by_size
from streamscale.protocol.worker import DueRange
from streamscale.records.batch import Array
from streamscale.records.ordering import OrderedBatch, concatenate_ordered

# A DueRange of several times holds at most this fraction of the total count, or _MIN_RANGE_COUNT if that is more.
_MAX_RANGE_FRACTION = 1 / 32
_MIN_RANGE_COUNT = 32


class TimedOperator(StatefulOperator):
    """An operator that emits records when its watermark covers the DUE_COLUMN of a state entry."""

    def fire_due(self, step: OperatorStep, max_part_bytes: int) -> OrderedBatch | None:
        """Emit what step.watermark covers, with about max_part_bytes of state in memory. It follows process_records."""
        if not len(rows := self._find_due_rows(step)):
            return None
        outputs = []
        step.expected_call_count += len(rows)
        for part in self._split_rows(rows, max_part_bytes):
            outputs.append(self._fire_rows(part, step))
            step.loop_start_count += len(part)
        return concatenate_ordered(outputs)

    def count_by_due_time(self, input_watermark_ms: int, lookahead_ms: int) -> DueCounts:
        """Count the entries that EpochDone.due_ranges must include. No range spans input_watermark_ms."""
        index = self.store.open_due_index(DUE_COLUMN)
        return index.count_rows(input_watermark_ms, input_watermark_ms + lookahead_ms)

    def reset_counts(self) -> None:
        """Called when the store's key groups have been restored or moved."""

    @abstractmethod
    def _fire_rows(self, rows: Array, step: OperatorStep) -> OrderedBatch | None:
        """Emit the results of due entries, and add their number to step.fired_count."""

    def _split_rows(self, rows: Array, max_part_bytes: int) -> list[Array]:
        return [rows[part] for part in split_by_size(self.store.measure_rows(rows), max_part_bytes)]

    def _find_due_rows(self, step: OperatorStep) -> Array:
        start_s = time.monotonic()
        rows = self.store.open_due_index(DUE_COLUMN).find_rows(step.watermark.current)
        step.search_s += time.monotonic() - start_s
        return rows


def build_due_ranges(due_counts: DueCounts) -> list[DueRange]:
    """Merge consecutive ranges with small counts."""
    firsts_ms, lasts_ms, counts = due_counts
    if len(counts) <= 2:
        return list(map(DueRange, firsts_ms.tolist(), lasts_ms.tolist(), counts.tolist()))
    ends = counts.cumsum()
    range_count = max(_MIN_RANGE_COUNT, int(ends[-1] * _MAX_RANGE_FRACTION))
    crosses_quantile = ends // range_count != (ends - counts) // range_count
    firsts = np.flatnonzero(crosses_quantile | np.append(True, crosses_quantile[:-1]))
    lasts = np.append(firsts[1:], len(counts)) - 1
    totals = np.add.reduceat(counts, firsts)
    return list(map(DueRange, firsts_ms[firsts].tolist(), lasts_ms[lasts].tolist(), totals.tolist()))
