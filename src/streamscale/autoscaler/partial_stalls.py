"""Separates the flush after a stall of only some producers from the arrival rate."""

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.stalls import FLUSH_RATIO
from streamscale.autoscaler.steps import CONFIRMING_INTERVAL_COUNT
from streamscale.autoscaler.timing import MIN_MEASURED_S, Timing
from streamscale.autoscaler.trend import Sample, Trend

# A shorter fall of the rate is noise, and a flush begins within this time of the end of its stall.
MIN_STALL_S = 2 * MIN_MEASURED_S
# A real rise has the same arrivals as a flush, so one that could last longer gets its capacity at once.
MAX_FLUSH_S = 15.0


class PartialStallFilter(msgspec.Struct, frozen=True, gc=False):
    """A fall of the rate can be real, so its samples pass. Its missing records count as backlog if they follow."""

    rate: float = 0.0  # before the stall; 0 without one
    max_stall_s: float = 0.0  # a longer fall is a change of the traffic
    stall_s: float = 0.0
    sample_count: int = 0  # of the stall; a single long sample can be low because it misses one batch
    normal_s: float = 0.0  # since the last sample of the stall or of its flush
    flush_s: float = 0.0
    missing_count: float = 0.0  # the most that the flush can still deliver

    def filter_sample(self, sample: Sample, trend: Trend, timing: Timing) -> tuple["PartialStallFilter", Sample]:
        """Return the next state and the sample of the demand. trend is the estimate before sample."""
        time_s, duration_s, sample_rate = sample
        if not self.rate and trend.duration_s < timing.smoothing_s / 2:
            return self, sample  # the rate has no level from which it could fall, as between batches
        state = self if self.rate else PartialStallFilter(trend.rate, min(trend.duration_s, timing.confirmation_s))
        missing_count = (state.rate - sample_rate) * duration_s
        if FLUSH_RATIO * sample_rate < state.rate:
            # The stalled producers' traffic can have risen meanwhile.
            missing_count = state.missing_count + FLUSH_RATIO * missing_count
            state = replace(
                state,
                stall_s=state.stall_s + duration_s,
                sample_count=state.sample_count + 1,
                normal_s=0.0,
                missing_count=missing_count,
            )
            return state if state.stall_s <= state.max_stall_s else PartialStallFilter(), sample
        is_stall = state.stall_s >= MIN_STALL_S and state.sample_count >= CONFIRMING_INTERVAL_COUNT
        if not is_stall or state.normal_s > MIN_STALL_S or state.flush_s >= MAX_FLUSH_S:
            return PartialStallFilter(), sample
        if sample_rate < max(FLUSH_RATIO * state.rate, state.rate + state.missing_count / MAX_FLUSH_S):
            return replace(state, normal_s=state.normal_s + duration_s), sample
        if (missing_count := state.missing_count + missing_count) < 0:
            return PartialStallFilter(), (time_s, duration_s, state.rate - missing_count / duration_s)
        state = replace(state, normal_s=0.0, flush_s=state.flush_s + duration_s, missing_count=missing_count)
        return state, (time_s, duration_s, state.rate)
