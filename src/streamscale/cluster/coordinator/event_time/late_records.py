"""Measures the share of each window operator's recent records that were late. No I/O."""

import math

from streamscale.protocol.worker import EpochDone

_DECAY_TIME_S = 60.0
# Fewer late records than this are no evidence of a share.
_MIN_LATE_COUNT = 10


class LateRecordTracker:
    def __init__(self) -> None:
        self._counts: dict[str, tuple[float, float]] = {}  # as in EpochDone.window_inputs, but decaying

    def add_report(self, total: EpochDone, span_s: float) -> None:
        decay = math.exp(-max(0.0, span_s) / _DECAY_TIME_S)
        for name in self._counts.keys() | total.window_inputs.keys():
            previous, added = self._counts.get(name, (0.0, 0.0)), total.window_inputs.get(name, (0, 0))
            self._counts[name] = previous[0] * decay + added[0], previous[1] * decay + added[1]

    def get_late_shares(self) -> dict[str, float]:
        return {
            name: late_count / record_count
            for name, (record_count, late_count) in sorted(self._counts.items())
            if late_count >= _MIN_LATE_COUNT
        }
