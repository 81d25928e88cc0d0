"""The bounds of an epoch's size other than its work time: memory, and failures. See journal/epoch-bounds.md."""

import math

from streamscale.protocol.worker import EpochDone

MAX_RECORD_LIMIT = 120_000  # per worker
_MEMORY_DECAY = 0.8  # per epoch with records
_OVERRUN_FACTOR = 10  # no slow node reaches it
_RETRY_RECORD_LIMIT = 8
# The limit of a retry doubles in this time. Small epochs follow each other without a pause.
_DOUBLING_S = 1.0
# Above half the size of a retry that failed too, each further failure slows that growth by this factor.
_SLOWDOWN_FACTOR = 8
_MAX_REPEAT_COUNT = 3


class SizeBounds:
    def __init__(self) -> None:
        self._memory_loads: dict[str, float] = {}  # by origin: OriginReport.memory_load per record of all workers
        self._output_load = 0.0  # the sum of EpochDone.output_load since a checkpoint started
        self._retry_limit = self._slow_growth_limit = math.inf
        self._repeat_count = 0  # the failures of retries

    @property
    def is_retrying(self) -> bool:
        return self._retry_limit < MAX_RECORD_LIMIT

    @property
    def overrun_factor(self) -> float:
        """The multiple of the planned work in flight at which an attempt is abandoned, or 0 if epochs cannot shrink."""
        if not self.is_retrying:
            return _OVERRUN_FACTOR
        return _OVERRUN_FACTOR * (2 + self._repeat_count) if self._retry_limit >= 2 else 0

    @property
    def is_output_full(self) -> bool:
        return self._output_load >= 1

    def get_limit(self, origin: str, worker_count: int) -> int:
        """Return the most records for each of an origin's worker_count workers."""
        load = self._memory_loads.get(origin, 0.0) * worker_count
        return max(1, int(min(MAX_RECORD_LIMIT, self._retry_limit, 1 / load if load else math.inf)))

    def record_epoch(self, total: EpochDone, span_s: float) -> None:
        self._output_load += total.output_load
        for name, origin in total.origins.items():
            if origin.total_count:
                decayed_load = _MEMORY_DECAY * self._memory_loads.get(name, 0.0)
                self._memory_loads[name] = max(origin.memory_load / origin.total_count, decayed_load)
        if self.is_retrying:
            limit, span_s = self._retry_limit, min(span_s, _DOUBLING_S)
            fast_limit = min(self._slow_growth_limit, limit * 2 ** (span_s / _DOUBLING_S))
            self._retry_limit = max(
                fast_limit, limit * 2 ** (span_s / _DOUBLING_S / _SLOWDOWN_FACTOR**self._repeat_count)
            )

    def record_checkpoint_start(self) -> None:
        self._output_load = 0.0

    def record_failure(self, slows_growth: bool = True) -> None:
        """An epoch may have been too large. slows_growth is False if only the failure's recurrence suggests that."""
        if not self.is_retrying:
            self._repeat_count = 0
        elif slows_growth and self._retry_limit >= 2:  # An epoch of one record was not too large.
            self._repeat_count = min(_MAX_REPEAT_COUNT, self._repeat_count + 1)
            self._slow_growth_limit = self._retry_limit / 2
        self._retry_limit = max(1.0, min(_RETRY_RECORD_LIMIT, self._retry_limit / _RETRY_RECORD_LIMIT))

    def forget_failures(self) -> None:
        self._retry_limit = math.inf
