"""Estimates the work that the records of one origin cause in the worker that has the most of it. No I/O."""

import math
import statistics
from collections import deque

_RATE_HORIZON_S = 3.0
_MIN_FIXED_COST_SAMPLE_COUNT = 5
# An epoch with this much more work than predicted is ignored, unless another one came within the interval.
_OUTLIER_FACTOR = 3.0
_MIN_OUTLIER_WORK_S = 0.3
_OUTLIER_INTERVAL = 50  # epochs
_RETAINED_WEIGHT = 0.2  # of the measurements of earlier attempts and generations


class OriginCost:
    """An epoch's work is fixed_cost_s plus a cost per record. See OriginReport for what an origin is."""

    def __init__(self) -> None:
        self.fixed_cost_s = 0.0
        self.search_s = 0.0  # the latest OriginReport.search_s: a further fixed cost, which needs no estimate
        self.is_limited = False  # whether the latest epoch left a backlog
        self.limited_work_s = 0.0  # of the latest consecutive epochs that did
        # Decayed sums over the epochs that had records.
        self._epoch_sum = 0.0
        self._record_sum = 0.0  # as if each worker had created the most
        self._total_sum = 0.0
        self._work_sum_s = 0.0
        self._epochs_since_outlier = _OUTLIER_INTERVAL
        self._fixed_cost_samples_s: deque[float] = deque(maxlen=21)
        self._previous_limited_epoch: tuple[float, float] | None = None

    @property
    def is_measured(self) -> bool:
        return self._record_sum > 0

    def get_record_rate(self) -> float:
        """Return the records, over all workers, per second of work."""
        return self._record_sum / max(self._work_sum_s - self.fixed_cost_s * self._epoch_sum, 0.2 * self._work_sum_s)

    def get_mean_fraction(self) -> float:
        """Return the records of the mean worker, relative to those of the worker with the most."""
        return min(1.0, self._total_sum / self._record_sum) or 1.0

    def is_fixed_cost_below(self, limit_s: float) -> bool:
        samples_s = self._fixed_cost_samples_s
        return len(samples_s) >= _MIN_FIXED_COST_SAMPLE_COUNT and statistics.fmean(samples_s) < limit_s

    def discount_measurements(self, rate_factor: float) -> None:
        """Multiply the rate by rate_factor, and let the measurements of a new deployment replace it quickly."""
        self._epoch_sum *= _RETAINED_WEIGHT
        self._record_sum *= _RETAINED_WEIGHT * rate_factor
        self._total_sum *= _RETAINED_WEIGHT * rate_factor
        self._work_sum_s *= _RETAINED_WEIGHT
        self._previous_limited_epoch = None

    def record_epoch(
        self, record_count: int, worker_count: int, total_count: int, work_s: float, is_limited: bool
    ) -> None:
        """Learn from an epoch in which each of worker_count workers created up to record_count records.

        work_s grows with total_count. One worker that catches up changes record_count, but hardly that.
        """
        self.is_limited = is_limited
        self.limited_work_s = self.limited_work_s + work_s if is_limited else 0.0
        previous, self._previous_limited_epoch = self._previous_limited_epoch, None
        if not record_count or self._detect_isolated_outlier(record_count * worker_count, work_s):
            return
        if is_limited:
            self._previous_limited_epoch = total_count / worker_count, work_s
            if previous:
                self._estimate_fixed_cost(*self._previous_limited_epoch, *previous)
        self.fixed_cost_s = min(self.fixed_cost_s, work_s)
        decay = 0.95 * math.exp(-work_s / _RATE_HORIZON_S)
        self._epoch_sum = self._epoch_sum * decay + 1
        self._record_sum = self._record_sum * decay + record_count * worker_count
        self._total_sum = self._total_sum * decay + total_count
        self._work_sum_s = self._work_sum_s * decay + max(work_s, 1e-4)

    def _detect_isolated_outlier(self, total_count: int, work_s: float) -> bool:
        """A pause or a cold cache is over when it is reported, and would shrink the epochs that must catch up."""
        self._epochs_since_outlier += 1
        if not self.is_measured or work_s < _MIN_OUTLIER_WORK_S:
            return False
        if work_s < _OUTLIER_FACTOR * (self.fixed_cost_s + total_count / self.get_record_rate()):
            return False
        epoch_count, self._epochs_since_outlier = self._epochs_since_outlier, 0
        if epoch_count == 1:
            # The cost has changed. The many cheap records before would outweigh the few expensive ones for long.
            self._epoch_sum = self._record_sum = self._total_sum = self._work_sum_s = 0.0
        return epoch_count > _OUTLIER_INTERVAL

    def _estimate_fixed_cost(
        self, record_count: float, work_s: float, previous_count: float, previous_s: float
    ) -> None:
        if abs(record_count - previous_count) > 0.5 * max(record_count, previous_count):
            record_cost_s = (work_s - previous_s) / (record_count - previous_count)
            self._fixed_cost_samples_s.append(work_s - record_cost_s * record_count)
            if len(self._fixed_cost_samples_s) >= _MIN_FIXED_COST_SAMPLE_COUNT:
                # The samples are noisy, and an overestimate adds latency, so use the lower quartile.
                self.fixed_cost_s = max(0.0, statistics.quantiles(self._fixed_cost_samples_s)[0])
        elif record_count <= 2:
            # The limit cannot shrink further, so all of the work is independent of it.
            self.fixed_cost_s = min(work_s, previous_s)
