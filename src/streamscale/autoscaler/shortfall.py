"""Finds out whether a source is read more slowly than its records arrive, and how long it waits for fetches."""

import math

import msgspec

from streamscale.autoscaler.external_limit import CONFIRMATION_S, SATURATED_BUSY_FRACTION, limit_evidence_s
from streamscale.autoscaler.samples import Interval
from streamscale.autoscaler.timing import Timing
from streamscale.autoscaler.trend import OUTLIER_DEVIATIONS

# A source falls behind if less than this share of its arrivals is read.
SHORTFALL_SHARE = 0.95
# Fetches can be slow for a reason that more readers do not remove, so one finding at most doubles their load.
MAX_READER_RATIO = 2.0


class Shortfall(msgspec.Struct, frozen=True, gc=False):
    """A time in which a source falls behind. Long epochs make reads uneven, so one good interval does not end it."""

    duration_s: float = 0.0  # of the intervals in which too few records were read, but some
    is_growing: bool = False  # the last interval was one of those
    # Sums that decay with CONFIRMATION_S.
    arrived_count: float = 0.0
    unread_count: float = 0.0
    elapsed_s: float = 0.0
    backpressured_s: float = 0.0

    @property
    def is_significant(self) -> bool:
        """Whether it grows, and exceeds the noise of counting random arrivals."""
        return self.is_growing and self.unread_count > OUTLIER_DEVIATIONS * math.sqrt(self.arrived_count)

    @property
    def is_confirmed(self) -> bool:
        return self.duration_s >= CONFIRMATION_S and self.is_significant

    @property
    def is_backpressured(self) -> bool:
        return self.backpressured_s >= (1 - SATURATED_BUSY_FRACTION) * self.elapsed_s

    def add_interval(self, interval: Interval, parallelism: int) -> "Shortfall":
        decay = CONFIRMATION_S / (CONFIRMATION_S + interval.duration_s)
        arrived_count = decay * self.arrived_count + interval.records_arrived
        unread_count = decay * self.unread_count + interval.records_arrived - interval.records_in
        if unread_count <= (1 - SHORTFALL_SHARE) * arrived_count:
            return Shortfall()
        is_growing = 0 < interval.records_in < SHORTFALL_SHARE * interval.records_arrived
        return Shortfall(
            self.duration_s + limit_evidence_s(interval.duration_s) * is_growing,
            is_growing,
            arrived_count,
            unread_count,
            decay * self.elapsed_s + interval.duration_s * parallelism,
            decay * self.backpressured_s + interval.backpressured_s,
        )


class FetchWait(msgspec.Struct, frozen=True, gc=False):
    """The time per record for which a source waits for fetches. Busy time omits it, so only a shortfall shows it."""

    wait_s: float = 0.0
    expiry_time_s: float = 0.0

    def add_interval(
        self, time_s: float, interval: Interval, idle_s: float, is_limiting: bool, timing: Timing
    ) -> "FetchWait":
        """is_limiting is whether the source has a confirmed shortfall that nothing else explains."""
        max_wait_s = idle_s / interval.records_in if interval.records_in else math.inf
        if not is_limiting:
            return FetchWait(min(self.wait_s, max_wait_s) if time_s < self.expiry_time_s else 0.0, self.expiry_time_s)
        wait_s = min(max_wait_s, MAX_READER_RATIO * idle_s / interval.records_arrived)
        # A wait that returns after it has expired is no incident.
        has_returned = 0 < self.expiry_time_s <= time_s < self.expiry_time_s + timing.memory_s
        lifetime_s = timing.memory_s if has_returned else timing.probe_interval_s
        return FetchWait(wait_s, max(self.expiry_time_s, time_s + lifetime_s))
