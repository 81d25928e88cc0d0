"""Sizes the free slots that a cluster holds for spikes, from the error of its jobs' summed forecasts."""

import msgspec

from streamscale.autoscaler.exceedances import UNCOVERED_FRACTION, Exceedances
from streamscale.autoscaler.timing import Timing


class SpareSizer(msgspec.Struct, frozen=True):
    """Encodes as JSON, so that it can survive a controller failover."""

    time_s: float | None = None
    errors: Exceedances = Exceedances()

    def add_error(self, now_s: float, unforecast_slots: float, timing: Timing) -> "SpareSizer":
        """unforecast_slots is the sum of Decision.unforecast_slots over all jobs.

        Spikes at different times share the pool, and simultaneous ones add up.
        """
        elapsed_s = 0.0 if self.time_s is None else max(now_s - self.time_s, 0.0)
        # A longer gap is an outage of the controller, during which nothing was measured.
        duration_s = min(elapsed_s, timing.smoothing_s)
        return SpareSizer(now_s, self.errors.add_value(unforecast_slots, duration_s, timing.risk_memory_s))

    def get_slot_count(self) -> float:
        return self.errors.get_high_quantile()

    def describe_reason(self) -> str:
        """Return one sentence for `explain` and the dashboard."""
        if not (slot_count := self.get_slot_count()):
            return "Demand has not risen faster than nodes start, so no slots are held for spikes."
        return (
            f"{slot_count:.1f} slots are held for spikes: they cover the unforecast rise of the summed demand "
            f"during one node start-up for {1 - UNCOVERED_FRACTION:.2%} of the measured time."
        )
