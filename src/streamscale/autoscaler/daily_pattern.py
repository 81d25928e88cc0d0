"""Predicts a source's rate from the same time on the previous two days, and in the previous three weeks."""

import math
import statistics
from typing import NamedTuple

import msgspec

BINS_PER_DAY = 144
# A past day is comparable if today's multiple of it varied by at most MAX_SHAPE_RATIO in so many bins.
COMPARED_BIN_COUNT = 12
MAX_SHAPE_RATIO = 1.2
BINS_PER_WEEK = 7 * BINS_PER_DAY
WEEK_COUNT = 3  # a rise is expected if two of them had it, so that one holiday does not end a pattern
MAX_RISE_COUNT = 96


class Rise(NamedTuple):
    """A bin whose peak neither the bin before it nor the previous days predicted. Whole weeks would take 70 KB."""

    bin_index: int
    peak: float
    predicted_peak: float


class DailyPattern(msgspec.Struct, frozen=True):
    """Times are in days."""

    peaks: tuple[float, ...] = ()  # the highest rate in each completed bin, oldest first; 0 if unknown
    bin_index: int = 0
    bin_peak: float = 0.0
    past_days: tuple[tuple[int, float], ...] = ()  # (index in peaks of this time of day, today's multiple)
    rises: tuple[Rise, ...] = ()  # of the last WEEK_COUNT weeks

    def add_rate(self, time_days: float, duration_days: float, rate: float) -> "DailyPattern":
        bin_index, max_bin_count = int(time_days * BINS_PER_DAY), 2 * BINS_PER_DAY + COMPARED_BIN_COUNT
        if bin_index <= self.bin_index:
            return msgspec.structs.replace(self, bin_peak=max(rate, self.bin_peak))
        bin_count = min(bin_index - self.bin_index, max_bin_count) if self.peaks or self.bin_peak else 0
        # A sample can span several bins. Those of a gap between samples are unknown.
        is_known = bin_count <= 2 * math.ceil(duration_days * BINS_PER_DAY)
        peaks = (self.peaks + (float(f"{self.bin_peak:.3g}") * is_known,) * bin_count)[-max_bin_count:]
        return DailyPattern(peaks, bin_index, rate, _find_past_days(peaks), self._add_rise())

    def predict_peak(self, until_days: float) -> float:
        """Return the highest rate up to until_days that every past day predicts, or 0 if none is comparable."""
        bin_count = max(int(until_days * BINS_PER_DAY) - self.bin_index, 0) + 1
        predictions = [factor * max(self.peaks[start : start + bin_count]) for start, factor in self.past_days]
        return min(predictions, default=0.0)

    def predict_weekly_peak(self, until_days: float) -> float:
        """Return the highest rate up to until_days that rises in two past weeks predict, or 0."""
        last_index, peaks = max(int(until_days * BINS_PER_DAY), self.bin_index), [0.0] * WEEK_COUNT
        for rise in self.rises:
            week_count = (last_index - rise.bin_index) // BINS_PER_WEEK
            if 1 <= week_count <= WEEK_COUNT and rise.bin_index + week_count * BINS_PER_WEEK >= self.bin_index:
                peaks[week_count - 1] = max(peaks[week_count - 1], rise.peak)
        return sorted(peaks)[-2]

    def get_median(self, duration_days: float) -> float:
        """Return the median peak of the bins of the last duration_days."""
        return statistics.median_low(self.peaks[-max(round(duration_days * BINS_PER_DAY), 1) :] or (self.bin_peak,))

    def _add_rise(self) -> tuple[Rise, ...]:
        """Return rises once the current bin has ended. Beyond MAX_RISE_COUNT, the smallest is dropped."""
        rises = [rise for rise in self.rises if self.bin_index - rise.bin_index < WEEK_COUNT * BINS_PER_WEEK]
        if self.peaks:
            predicted_peak = max(self.peaks[-1], self.predict_peak(0.0))
            if self.bin_peak > MAX_SHAPE_RATIO * predicted_peak:
                rises.append(Rise(self.bin_index, float(f"{self.bin_peak:.3g}"), float(f"{predicted_peak:.3g}")))
        return tuple(sorted(rises, key=lambda rise: rise.peak - rise.predicted_peak)[-MAX_RISE_COUNT:])


def _find_past_days(peaks: tuple[float, ...]) -> tuple[tuple[int, float], ...]:
    days, has_comparable_day = [], False
    for start in range(len(peaks) - BINS_PER_DAY, COMPARED_BIN_COUNT - 1, -BINS_PER_DAY):
        past = peaks[start - COMPARED_BIN_COUNT : start]
        if min(past) > 0:
            ratios = [peak / past_peak for peak, past_peak in zip(peaks[-COMPARED_BIN_COUNT:], past, strict=True)]
            has_comparable_day |= max(ratios) <= MAX_SHAPE_RATIO * min(ratios)
            # A rate above that of a past day can be the lasting result of that day's rise, which will not repeat.
            days.append((start, min(ratios[-1], sum(ratios) / len(ratios), 1.0)))
    return tuple(days) if has_comparable_day else ()
