"""What windows and timers share: finding the state that is due, and summarizing the state that will be."""

import time
from abc import abstractmethod

import numpy as np

from streamscale.engine.batch import Array
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import DUE_COLUMN, BatchState, open_rows
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.ordering import OrderedBatch
from streamscale.engine.protocol import DueRange

# A DueRange of several times holds at most this fraction of the total count, or _MIN_RANGE_COUNT if that is more.
_MAX_RANGE_FRACTION = 1 / 32
_MIN_RANGE_COUNT = 32


class TimedOperator(StatefulOperator):
    """An operator that emits records when its watermark covers the DUE_COLUMN of a state entry."""

    @abstractmethod
    def fire_due(self, step: OperatorStep) -> OrderedBatch | None:
        """Emit what step.watermark covers, and set step.fired_count. Called in every epoch, after process_records."""

    @abstractmethod
    def count_by_due_time(self, input_watermark_ms: int) -> tuple[Array, Array]:
        """Return the ascending due times that EpochDone.due_ranges must include, and the number of entries at each."""

    def reset_counts(self) -> None:
        """Called when the store's key groups have been restored or moved."""

    def _open_due_state(self, step: OperatorStep) -> BatchState | None:
        watermark, start_s = step.watermark.current, time.monotonic()
        rows, times_ms, hashes = self.store.find_due_rows(DUE_COLUMN, watermark.time_ms)
        if len(rows) and watermark.complete_time_ms < watermark.time_ms:
            rows = rows[watermark.select_covered(times_ms, hashes)]
        step.search_s += time.monotonic() - start_s
        return open_rows(self, rows) if len(rows) else None


def build_due_ranges(times_ms: Array, counts: Array) -> list[DueRange]:
    """Merge consecutive times with small counts. A time with a large count has its own range."""
    if len(times_ms) <= 2:
        return list(map(DueRange, times_ms.tolist(), times_ms.tolist(), counts.tolist()))
    ends = counts.cumsum()
    range_count = max(_MIN_RANGE_COUNT, int(ends[-1] * _MAX_RANGE_FRACTION))
    crosses_quantile = ends // range_count != (ends - counts) // range_count
    firsts = np.flatnonzero(crosses_quantile | np.append(True, crosses_quantile[:-1]))
    lasts = np.append(firsts[1:], len(times_ms)) - 1
    totals = np.add.reduceat(counts, firsts)
    return list(map(DueRange, times_ms[firsts].tolist(), times_ms[lasts].tolist(), totals.tolist()))
