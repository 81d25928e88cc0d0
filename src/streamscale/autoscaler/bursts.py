"""Finds the rate to which a source's traffic keeps returning faster than nodes start."""

import math
import statistics
from itertools import pairwise

import msgspec

BURST_RATIO = 1.5  # the rise within one lead time that makes a burst
BURST_COUNT = 64


class Bursts(msgspec.Struct, frozen=True):
    """The first traffic counts as a burst, since nothing is known about the time before it."""

    base_rate: float = 0.0  # follows a fall at once, and a rise with the lead time as its time constant
    is_active: bool = False
    last_time_s: float = 0.0
    peaks: tuple[float, ...] = ()  # of the latest bursts that followed each other within hold_s

    def add_rate(
        self, time_s: float, duration_s: float, rate: float, margin: float, lead_s: float, hold_s: float
    ) -> "Bursts":
        threshold = math.sqrt(BURST_RATIO) if self.is_active else BURST_RATIO
        is_active = rate - margin > threshold * self.base_rate
        peaks = self.peaks if time_s - self.last_time_s <= hold_s else ()
        if is_active and self.is_active and peaks:
            peaks = (*peaks[:-1], max(peaks[-1], rate - margin))
        elif is_active:
            peaks = (*peaks, rate - margin)[-BURST_COUNT:]
        rising_rate = self.base_rate + (rate + margin - self.base_rate) * min(duration_s / lead_s, 1.0)
        return Bursts(min(rate + margin, rising_rate), is_active, time_s if is_active else self.last_time_s, peaks)

    def get_recurring_rate(self) -> float:
        """Return the highest rate that two bursts have reached, or 0. Many bursts of varying height add a margin."""
        if len(self.peaks) <= 1:
            return 0.0
        variation = statistics.median_low([abs(second - first) for first, second in pairwise(self.peaks)])
        return sorted(self.peaks)[-2] + variation * (len(self.peaks) - 2) / BURST_COUNT
