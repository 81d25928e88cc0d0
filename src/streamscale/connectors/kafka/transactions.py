"""Dates the last stable offset of a Kafka partition, which overlapping transactions keep below its high watermark."""

from collections import deque

_SAMPLE_INTERVAL_S = 0.25
_MAX_SAMPLE_COUNT = 4096  # covers the default transaction.max.timeout.ms of 15 minutes


class TransactionTracker:
    def __init__(self) -> None:
        # Every message that was appended before this Unix time is stable. Set only while a transaction is open.
        self.stable_time_s: float | None = None
        self.has_open_transaction = False
        self._high_watermark = 0
        self._samples = deque[tuple[int, float]]()  # high watermarks above the last stable offset, with Unix times

    def record_high_watermark(self, offset: int, time_s: float) -> None:
        self._high_watermark, samples = offset, self._samples
        if not samples or (len(samples) < _MAX_SAMPLE_COUNT and abs(time_s - samples[-1][1]) >= _SAMPLE_INTERVAL_S):
            samples.append((offset, time_s))

    def record_stable_offset(self, offset: int) -> None:
        while self._samples and self._samples[0][0] <= offset:
            _, self.stable_time_s = self._samples.popleft()
        self.has_open_transaction = self._high_watermark > offset
        if not self.has_open_transaction:
            self._samples.clear()
            self.stable_time_s = None
