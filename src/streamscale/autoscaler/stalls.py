"""Separates a producer's stall, and the flush that follows it, from the arrival rate."""

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.trend import Sample

# A sample belongs to a stall below the first multiple of the rate before it, and to the flush above the second.
STALL_RATIO = 0.01
FLUSH_RATIO = 1.2
# The traffic can have changed by this factor during the stall.
MAX_CHANGE_RATIO = 2.0


class StallFilter(msgspec.Struct, frozen=True, gc=False):
    """Replaces the samples of a stall and its flush with their mean. The flushed records count only as backlog.

    A stall that outlasts timeout_s, or the traffic before it, is an outage. Its samples pass, and those of its flush
    are replaced with the earlier rate.
    """

    traffic_s: float = 0.0  # since the last outage that had no flush
    rate: float = 0.0  # before the stall; 0 without one
    stall_s: float = 0.0
    flush_s: float = 0.0  # since the stall ended
    excess_s: float = 0.0  # the part of flush_s with more arrivals than before the stall, after its first sample
    record_count: float = 0.0

    def filter_sample(self, sample: Sample, rate: float, timeout_s: float) -> tuple["StallFilter", list[Sample]]:
        """Return the next state and the samples of the demand, oldest first. rate is the estimate before sample."""
        time_s, duration_s, sample_rate = sample
        state, samples = self, []
        if self.rate and not (self._is_flush(sample_rate, timeout_s) or self._is_stall(sample_rate)):
            total_s, is_outage = self.stall_s + self.flush_s, self._is_outage(timeout_s)
            samples = [] if is_outage else [(time_s - duration_s, total_s, self.record_count / total_s)]
            state = StallFilter(0.0 if is_outage and not self.flush_s else self.traffic_s + total_s)
        if not state.rate:
            if sample_rate >= STALL_RATIO * rate:
                return StallFilter(state.traffic_s + duration_s if sample_rate else 0.0), [*samples, sample]
            state = StallFilter(state.traffic_s, rate)
        is_stall, is_excess = state._is_stall(sample_rate), sample_rate >= FLUSH_RATIO * state.rate
        state = replace(
            state,
            stall_s=state.stall_s + duration_s * is_stall,
            flush_s=state.flush_s + duration_s * (not is_stall),
            excess_s=state.excess_s + duration_s * (is_excess and state.flush_s > 0),
            record_count=state.record_count + sample_rate * duration_s,
        )
        if state._is_outage(timeout_s):
            samples.append((time_s, duration_s, state.rate if is_excess else sample_rate))
        return state, samples

    def _is_stall(self, sample_rate: float) -> bool:
        return not self.flush_s and sample_rate < STALL_RATIO * self.rate

    def _is_flush(self, sample_rate: float, timeout_s: float) -> bool:
        """A flush that lasts for timeout_s needs capacity like any other traffic."""
        delayed_s = self.record_count / self.rate - self.flush_s  # the part of the stall whose records have arrived
        if self.excess_s >= timeout_s or delayed_s >= MAX_CHANGE_RATIO * self.stall_s:
            return False
        # The flush can begin after the traffic has resumed, or at the end of a sample.
        is_awaited = self.flush_s < min(self.stall_s, timeout_s) and delayed_s < self.stall_s / MAX_CHANGE_RATIO
        return sample_rate >= (STALL_RATIO if is_awaited else FLUSH_RATIO) * self.rate

    def _is_outage(self, timeout_s: float) -> bool:
        # A new source's first gaps can be those between its producer's batches.
        return self.stall_s > min(max(self.traffic_s, timeout_s / 4), timeout_s)
