"""Sizes the free slots that a cluster holds for spikes, from the error of its jobs' summed forecasts."""

import math

import msgspec

from streamscale.autoscaler.exceedances import Exceedances
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.timing import Timing

# A rise that lasts is unlikely to repeat on top of itself, so the pool lets the demand exceed its recent peak only
# by this fraction.
MAX_GROWTH_FRACTION = 0.2
# Spares for a lost node are held only if they cost at most this fraction of the cluster.
MAX_FAILOVER_FRACTION = 0.03


class SpareSizer(msgspec.Struct, frozen=True):
    """Encodes as JSON, so that it can survive a controller failover."""

    time_s: float | None = None
    errors: Exceedances = Exceedances()
    demand_slots: float = 0.0
    peak_slots: float = 0.0

    def add_demand(self, now_s: float, demand_slots: float, unforecast_slots: float, timing: Timing) -> "SpareSizer":
        """Add sums over all jobs. Spikes at different times therefore share the pool, and simultaneous ones add up."""
        # A longer gap is an outage of the controller, during which nothing was measured.
        duration_s = 0.0 if self.time_s is None else min(max(now_s - self.time_s, 0.0), timing.smoothing_s)
        errors = self.errors.add_value(unforecast_slots, duration_s, timing.day_s)
        excess_slots = max(self.peak_slots - demand_slots, 0.0) * math.exp(-duration_s / timing.day_s)
        return SpareSizer(now_s, errors, demand_slots, demand_slots + excess_slots)

    def count_spike_slots(self) -> int:
        max_slots = max(self.peak_slots - self.demand_slots, MAX_GROWTH_FRACTION * self.demand_slots)
        return min(math.ceil(self.errors.get_high_quantile()), round(max_slots))


def uses_spare_slots(settings: JobSettings) -> bool:
    """A job with a stated utilization has its own headroom, and one that is not rescaled cannot use the pool."""
    is_autoscaled = settings.policy in ("default", "whole-job") and not (settings.advisory or settings.paused)
    return is_autoscaled and settings.target_utilization is None


def count_failover_slots(held_slots: float, slots_per_node: int) -> int:
    return slots_per_node if slots_per_node <= MAX_FAILOVER_FRACTION * held_slots else 0
