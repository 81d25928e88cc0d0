"""Predicts a source's rate from the same time on the previous two days."""

import math
import statistics

import msgspec

BINS_PER_DAY = 144
# A past day is comparable if today's multiple of it varied by at most MAX_SHAPE_RATIO in so many bins.
COMPARED_BIN_COUNT = 12
MAX_SHAPE_RATIO = 1.2


class DailyPattern(msgspec.Struct, frozen=True):
    """Times are in days."""

    peaks: tuple[float, ...] = ()  # the highest rate in each completed bin, oldest first; 0 if unknown
    bin_index: int = 0
    bin_peak: float = 0.0
    past_days: tuple[tuple[int, float], ...] = ()  # (index in peaks of this time of day, today's multiple)

    def add_rate(self, time_days: float, duration_days: float, rate: float) -> "DailyPattern":
        bin_index, max_bin_count = int(time_days * BINS_PER_DAY), 2 * BINS_PER_DAY + COMPARED_BIN_COUNT
        if bin_index <= self.bin_index:
            return msgspec.structs.replace(self, bin_peak=max(rate, self.bin_peak))
        bin_count = min(bin_index - self.bin_index, max_bin_count) if self.peaks or self.bin_peak else 0
        # A sample can span several bins. Those of a gap between samples are unknown.
        is_known = bin_count <= 2 * math.ceil(duration_days * BINS_PER_DAY)
        peaks = (self.peaks + (float(f"{self.bin_peak:.3g}") * is_known,) * bin_count)[-max_bin_count:]
        return DailyPattern(peaks, bin_index, rate, _find_past_days(peaks))

    def predict_peak(self, until_days: float) -> float:
        """Return the highest rate up to until_days that every past day predicts, or 0 if none is comparable."""
        bin_count = max(int(until_days * BINS_PER_DAY) - self.bin_index, 0) + 1
        predictions = [factor * max(self.peaks[start : start + bin_count]) for start, factor in self.past_days]
        return min(predictions, default=0.0)

    def get_median(self, duration_days: float) -> float:
        """Return the median peak of the bins of the last duration_days."""
        return statistics.median_low(self.peaks[-max(round(duration_days * BINS_PER_DAY), 1) :] or (self.bin_peak,))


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
