"""Adds the batches of some producers to the steady arrivals of the others. A trend alone ignores such brief peaks."""

import math

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.autoscaler.trend import OUTLIER_DEVIATIONS, Sample

PEAK_RATIO = 2.0  # to the steady rate
MAX_BATCH_COUNT = 16  # that the mean covers
MAX_INTERVAL_RATIO = 3.0  # the batches have ended after this multiple of their longest interval


class BatchFilter(msgspec.Struct, frozen=True):
    """Replaces peaks of under MIN_MEASURED_S with their mean rate, once three have occurred."""

    steady_rate: float = 0.0  # of the last sample outside a peak
    peak: tuple[Sample, ...] = ()  # the samples of one that has not ended
    batch_time_s: float | None = None  # the end of the last batch
    batches: tuple[tuple[float, float], ...] = ()  # (interval_s since the previous batch, record count)
    max_rate: float = 0.0  # of the samples of all batches

    def filter_sample(self, sample: Sample, timeout_s: float) -> tuple["BatchFilter", list[Sample]]:
        """Return the next state and the samples of the demand, oldest first. timeout_s is the longest interval."""
        time_s, duration_s, rate = sample
        state = self._expire_batches(time_s, timeout_s)
        batch_rate, peak = state._compute_batch_rate(), (*state.peak, sample)
        if batch_rate and duration_s >= MIN_MEASURED_S:  # it can contain batches, like the mean over a stall
            demand_rate = max(rate, state._add_batch_rate(min(rate, state.steady_rate), batch_rate))
            return replace(state, peak=()), [(time_s, duration_s, demand_rate)]
        if 0 < PEAK_RATIO * state.steady_rate < rate - OUTLIER_DEVIATIONS * math.sqrt(rate / duration_s):
            if sum([each_s for _, each_s, _ in peak]) < MIN_MEASURED_S:
                return replace(state, peak=peak), [] if batch_rate else [sample]
        elif state.peak:
            peak = (*[(end_s, each_s, state.steady_rate) for end_s, each_s, _ in state.peak], sample)
            state = state._add_batch()
        samples = [(end_s, each_s, state._add_batch_rate(each, batch_rate)) for end_s, each_s, each in peak]
        return replace(state, steady_rate=rate, peak=()), samples if batch_rate else [sample]

    def get_steady_rate(self, total_rate: float) -> float:
        """Return the part of total_rate that arrives between the batches."""
        return min(self.steady_rate, total_rate) if self._compute_batch_rate() else total_rate

    def _add_batch_rate(self, rate: float, batch_rate: float) -> float:
        """A mean cannot exceed the highest measured rate. A sample at that rate can be a long write of the batches."""
        return max(rate, min(rate + batch_rate, self.max_rate))

    def _compute_batch_rate(self) -> float:
        """The largest batch can be a single flush, so it counts like the second largest."""
        if len(self.batches) < 2:
            return 0.0
        counts = sorted([count for _, count in self.batches])[:-1]
        return (sum(counts) + counts[-1]) / sum([interval_s for interval_s, _ in self.batches])

    def _add_batch(self) -> "BatchFilter":
        time_s, batches = self.peak[-1][0], self.batches
        if self.batch_time_s is not None and time_s > self.batch_time_s:
            record_count = sum([(rate - self.steady_rate) * duration_s for _, duration_s, rate in self.peak])
            batches = (*batches, (time_s - self.batch_time_s, record_count))[-MAX_BATCH_COUNT:]
        max_rate = max(self.max_rate, *[rate for _, _, rate in self.peak])
        return replace(self, batch_time_s=time_s, batches=batches, max_rate=max_rate)

    def _expire_batches(self, time_s: float, timeout_s: float) -> "BatchFilter":
        if self.batch_time_s is None or self.peak:
            return self
        max_interval_s = max([interval_s for interval_s, _ in self.batches], default=timeout_s)
        is_recent = 0 <= time_s - self.batch_time_s <= min(MAX_INTERVAL_RATIO * max_interval_s, timeout_s)
        return self if is_recent else BatchFilter(self.steady_rate)
