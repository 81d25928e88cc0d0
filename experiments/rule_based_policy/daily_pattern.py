"""Predicts a source's rate from the same time on the previous two days."""

import msgspec

from experiments.rule_based_policy.timing import PATTERN_BIN_CURVE_S
from streamscale.autoscaler.settings import DAY_S

BINS_PER_DAY = round(DAY_S / PATTERN_BIN_CURVE_S)
DAY_COUNT = 2
# A past day is comparable if, over the last COMPARED_BIN_COUNT bins, today's rate is a nearly constant multiple of it.
COMPARED_BIN_COUNT = 12
MAX_RATIO_SPREAD = 1.2
MAX_FILLED_BIN_COUNT = 3
# A rate far above that of a past day can be the lasting result of that day's rise, which will not repeat.
MAX_GROWTH = 1.1
MAX_BIN_COUNT = DAY_COUNT * BINS_PER_DAY + COMPARED_BIN_COUNT


class DailyPattern(msgspec.Struct):
    peaks: list[float] = []  # the highest rate in each completed bin, oldest first; 0 if unknown
    bin_index: int = 0
    bin_peak: float = 0.0

    def add_rate(self, bin_index: int, rate: float) -> None:
        if bin_index > self.bin_index:
            if self.peaks or self.bin_peak:
                # Samples can be further apart than one bin. A longer gap is unknown.
                bin_count = min(bin_index - self.bin_index, MAX_BIN_COUNT)
                self.peaks += [float(f"{self.bin_peak:.3g}") if bin_count <= MAX_FILLED_BIN_COUNT else 0.0] * bin_count
                del self.peaks[:-MAX_BIN_COUNT]
            self.bin_index, self.bin_peak = bin_index, rate
        elif rate > self.bin_peak:
            self.bin_peak = rate

    def predict_peak(self, last_bin_index: int) -> float:
        """Return the highest rate up to last_bin_index that every comparable day predicts, or 0 without one."""
        peaks, predictions = self.peaks, []
        bin_count = max(last_bin_index - self.bin_index, 0) + 1
        for start in range(len(peaks) - BINS_PER_DAY, COMPARED_BIN_COUNT - 1, -BINS_PER_DAY):
            past = peaks[start - COMPARED_BIN_COUNT : start]
            if min(past) > 0:
                ratios = [peak / past_peak for peak, past_peak in zip(peaks[-COMPARED_BIN_COUNT:], past, strict=True)]
                if max(ratios) <= MAX_RATIO_SPREAD * min(ratios):
                    predictions.append(
                        min(ratios[-1], sum(ratios) / len(ratios), MAX_GROWTH) * max(peaks[start : start + bin_count])
                    )
        return min(predictions, default=0.0)
