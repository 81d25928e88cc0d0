"""Finds out whether an operator's cost per record has risen, and has not levelled off yet."""

import msgspec

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.samples import Interval

MIN_RISE_RATIO = 1.25
# A rise has ended once this many consecutive intervals exceed their prediction by at most this fraction.
STEADY_INTERVAL_COUNT = 2
STEADY_EXCESS_FRACTION = 0.02


class CostRise(msgspec.Struct, frozen=True, gc=False):
    base_cost_s: float = 0.0  # follows a fall of the cost at once, and a rise with Timing.smoothing_s
    steady_count: int = 0

    def is_in_progress(self, cost_s: float) -> bool:
        return 0 < MIN_RISE_RATIO * self.base_cost_s < cost_s and self.steady_count < STEADY_INTERVAL_COUNT

    def add_interval(
        self, config: JobConfig, interval: Interval, cost_s: float, busy_s: float, excess_s: float
    ) -> "CostRise":
        """cost_s includes interval, and excess_s is the part of busy_s that the previous cost did not predict."""
        base_cost_s = min(self.base_cost_s or cost_s, cost_s)
        weight = interval.duration_s / (config.timing.smoothing_s + interval.duration_s)
        is_steady = excess_s <= STEADY_EXCESS_FRACTION * busy_s
        return CostRise(base_cost_s + weight * (cost_s - base_cost_s), (self.steady_count + 1) * is_steady)
