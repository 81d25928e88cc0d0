"""Tells a step in a per-record quantity, such as a cost or an output ratio, from the measured noise."""

import math

import msgspec

from streamscale.autoscaler.trend import (
    MIN_LINE_SAMPLE_COUNT,
    MIN_RISE_SAMPLE_COUNT,
    NOISE_SAMPLE_COUNT,
    OUTLIER_DEVIATIONS,
)

# Consecutive intervals that confirm a finding. A stall resembles several findings, and can span two intervals.
CONFIRMING_INTERVAL_COUNT = 3
INITIAL_DISPERSION = 0.8  # less for a mean under 1, which no frequent large value can have entered
DISPERSION_SAMPLE_COUNT = 200  # enough to contain several rare slow calls
MAX_VALUE_RATIO = 5.0  # limits the dispersion that one stall of a nearly idle operator causes
STEP_DEVIATIONS = 4.0  # more than for an outlier, since every interval is tested and the tails are heavy


class StepDetector(msgspec.Struct, frozen=True, gc=False):
    """Values are sums over an interval's records, so their variance is proportional to their size."""

    dispersion: float = 0.0  # the variance of a value divided by the value
    sample_count: int = 0
    # Of the consecutive outliers on one side of the prediction. They enter dispersion only if they are no step.
    outlier_count: int = 0
    observed_sum: float = 0.0
    predicted_sum: float = 0.0
    dispersion_sum: float = 0.0
    min_dispersion: float = 0.0  # assumed, since the first samples can lack the tail

    @property
    def has_step(self) -> bool:
        variance = max(self.dispersion, self.min_dispersion) * max(self.observed_sum, self.predicted_sum)
        error = self.observed_sum - self.predicted_sum
        return self.outlier_count >= CONFIRMING_INTERVAL_COUNT and error**2 > STEP_DEVIATIONS**2 * variance

    def get_tolerance(self, value: float) -> float:
        """Return the error of one value that noise explains."""
        return OUTLIER_DEVIATIONS * math.sqrt(self.dispersion * max(value, 0.0))

    def add_value(self, observed: float, predicted: float, mean: float, is_outlier: bool) -> "StepDetector":
        """mean is the usual value of such an interval. A slow record also lowers its count, and so predicted."""
        # Noise has errors on both sides. A prediction that is only too high is outdated, as while caches fill.
        dispersion = 2 * max(observed - predicted, 0.0) ** 2 / (max(predicted, mean, observed / MAX_VALUE_RATIO) or 1.0)
        state = self
        is_continued = is_outlier and (observed > predicted) == (self.observed_sum > self.predicted_sum)
        if self.outlier_count and not is_continued:
            state = self._add_noise(self.dispersion_sum, self.outlier_count)
        if not is_outlier:
            return state._add_noise(dispersion, 1)
        # A false fall causes lag, and so does a late rise.
        initial_count = 2 * MIN_RISE_SAMPLE_COUNT if observed > predicted else NOISE_SAMPLE_COUNT
        return StepDetector(
            state.dispersion,
            state.sample_count,
            state.outlier_count + 1,
            state.observed_sum + observed,
            state.predicted_sum + predicted,
            state.dispersion_sum + dispersion,
            min(INITIAL_DISPERSION, mean**2 / 2) * (1 - state.sample_count / initial_count),
        )

    def discard_outliers(self) -> "StepDetector":
        return StepDetector(self.dispersion, self.sample_count)

    def _add_noise(self, dispersion_sum: float, count: int) -> "StepDetector":
        weight = min(self.sample_count + MIN_LINE_SAMPLE_COUNT, DISPERSION_SAMPLE_COUNT)
        return StepDetector((weight * self.dispersion + dispersion_sum) / (weight + count), self.sample_count + count)
