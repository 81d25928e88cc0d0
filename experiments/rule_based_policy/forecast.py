"""Estimates and forecasts the arrival rate of one source."""

import math

import msgspec

from experiments.rule_based_policy.daily_pattern import DailyPattern
from experiments.rule_based_policy.timing import Timing
from experiments.rule_based_policy.trend import TrendFilter

TYPICAL_NOISE = 0.03
NOISE_SAMPLE_COUNT = 50
MIN_FAST_SMOOTHING_S = 2.0
MAX_SURGE_ERROR = 0.025  # the relative standard error that the fast slope may add to a forecast
# A sample is an outlier if it misses the prediction by this fraction plus this many standard deviations.
STEP_FRACTION = 0.1
STEP_DEVIATIONS = 3.0
STEADY_DEVIATIONS = 5.0
TREND_DEVIATIONS = 4.0
RISE_DEVIATIONS = 3.0
# A shorter outlier can be an artifact of when the counters were read, so the next sample must confirm it.
SELF_CONFIRMING_S = 5.0
# An outlier this far above the prediction can be a backlog that was appended at once, and needs one more sample.
BACKLOG_BURST_RATIO = 3.0
# An outage starts and ends at these fractions of the recent peak rate.
OUTAGE_START_FRACTION = 0.04
OUTAGE_END_FRACTION = 0.7


class ArrivalForecast(msgspec.Struct):
    """A slow filter gives the sustained rate and a fast one the risk of overload. A step restarts both."""

    slow: TrendFilter = msgspec.field(default_factory=TrendFilter)
    fast: TrendFilter = msgspec.field(default_factory=TrendFilter)
    pattern: DailyPattern = msgspec.field(default_factory=DailyPattern)
    rate: float = 0.0  # the slow level, limited to the confidence interval of the fast one
    mean_rate: float = 0.0  # over Timing.reversal_window_s, without a trend
    time_s: float = 0.0
    sample_count: int = 0
    noise_variance: float = TYPICAL_NOISE**2  # of a one-second sample, relative to the rate
    step_time_s: float = 0.0
    trailing_s: float = 0.0  # for how long the slow level has been far above a falling rate
    consecutive_steps: int = 0  # signed by their direction
    outliers: list[tuple[float, float]] = []  # (rate, duration_s) of the samples that await confirmation as a step
    burst_time_s: float | None = None
    recent_peak_rate: float = 0.0
    outage_start_s: float | None = None

    def add_sample(self, time_s: float, rate: float, duration_s: float, lead_s: float, timing: Timing) -> None:
        """Add the mean rate over the duration_s before time_s. Forecasts will look lead_s ahead."""
        slow, fast = self.slow, self.fast
        step_s = max(time_s - self.time_s, duration_s)
        noise = math.sqrt(self.noise_variance)
        stretch = math.sqrt(noise / TYPICAL_NOISE) if noise > TYPICAL_NOISE else 1.0
        slow_s = max(timing.trend_smoothing_s * stretch, duration_s)
        surge_s = math.cbrt(math.sqrt(2) * (noise * lead_s / MAX_SURGE_ERROR) ** 2)
        fast_s = min(max(lead_s / 4, surge_s, MIN_FAST_SMOOTHING_S * stretch, duration_s), slow_s)
        predicted = max(fast.level + fast.slope * step_s, 0.0)
        error_variance = 1 / duration_s + fast.level_variance
        tolerance = predicted * (STEP_FRACTION + STEP_DEVIATIONS * noise * math.sqrt(error_variance))
        is_step = abs(rate - predicted) > tolerance
        if self.outliers and not (is_step and (rate > predicted) == (self.outliers[0][0] > predicted)):
            is_step = False
            rate, duration_s = self._merge_outliers(rate, duration_s, predicted, timing)
        elif is_step and self.sample_count:
            self.outliers.append((rate, duration_s))
            if not self._is_step_confirmed(predicted):
                return
            self.outliers = []

        direction = (1 if rate > predicted else -1) if is_step and self.sample_count else 0
        self.consecutive_steps = direction + (self.consecutive_steps if direction * self.consecutive_steps > 0 else 0)
        if is_step or not self.sample_count:
            slope = (rate - fast.level) / step_s
            slow.reset_level(rate, duration_s, slow_s)
            fast.reset_level(rate, duration_s, fast_s)
            self.step_time_s = time_s
            # One step can span two samples. A third in the same direction is a steep ramp.
            if abs(self.consecutive_steps) > 2:
                fast.slope = slope
        else:
            self._add_error(rate, predicted, error_variance)
            slow.add_sample(rate, duration_s, step_s, slow_s)
            fast.add_sample(rate, duration_s, step_s, fast_s)
        margin = 2 * noise * math.sqrt(fast.level_variance) * max(fast.level, slow.level)
        self.rate = min(max(slow.level, fast.level - margin), fast.level + margin)
        self.trailing_s = self.trailing_s + step_s if self.rate < (1 - STEP_FRACTION) * slow.level else 0.0
        if self.trailing_s > timing.confirmation_s:
            slow.level, slow.slope = self.rate, 0.0
        self.time_s = time_s
        self.sample_count += 1
        self.mean_rate += (rate - self.mean_rate) * max(
            1 / self.sample_count, step_s / (step_s + timing.reversal_window_s)
        )
        self.pattern.add_rate(int(time_s / timing.pattern_bin_s), min(self.rate, slow.level))
        self._track_outage(step_s, timing)

    def get_relative_error(self, lead_s: float) -> float:
        """Return the standard error of the sustained rate after lead_s, as a fraction of the rate."""
        slow = self.slow
        variance = slow.level_variance + lead_s * (2 * slow.covariance + lead_s * slow.slope_variance)
        return math.sqrt(self.noise_variance * variance)

    def has_unconfirmed_rise(self) -> bool:
        return bool(self.outliers) and self.outliers[0][0] > self.rate

    def is_steady(self) -> bool:
        """Return whether noise around mean_rate can explain the current rate."""
        has_trend = abs(self.slow.slope) > TREND_DEVIATIONS * self._get_slope_error()
        tolerance = STEADY_DEVIATIONS * self.get_relative_error(0.0) * self.mean_rate
        return not has_trend and abs(self.rate - self.mean_rate) <= tolerance

    def is_rising(self) -> bool:
        """Return whether the sustained rate rises faster than noise can explain."""
        return self.slow.slope > RISE_DEVIATIONS * self._get_slope_error()

    def get_growth_rate(self) -> float:
        """Return the sustained relative change per second, shrunk towards 0 where noise could explain it."""
        slow = self.slow
        if slow.level <= 0:
            return 0.0
        return _shrink_estimate(slow.slope / slow.level, 0.5 * self.noise_variance * slow.slope_variance)

    def predict_surge(self, lead_s: float) -> float:
        """Return the rate after lead_s if the last few samples show a significant rise, and otherwise 0."""
        fast = self.fast
        slope = _shrink_estimate(fast.slope, 3 * self.noise_variance * fast.slope_variance * fast.level**2)
        return self.rate + slope * lead_s if slope > 0 else 0.0

    def get_outage_rate(self) -> float:
        """Return the rate at which a source that has just stopped is expected to resume, and otherwise 0."""
        return 0.0 if self.outage_start_s is None else self.recent_peak_rate

    def _get_slope_error(self) -> float:
        return self.slow.level * math.sqrt(self.noise_variance * self.slow.slope_variance)

    def _is_step_confirmed(self, predicted: float) -> bool:
        rate, duration_s = self.outliers[-1]
        # A counter that is read late lowers one sample and raises the next.
        needs_confirmation = duration_s < SELF_CONFIRMING_S or (self.consecutive_steps == -1 and rate > predicted)
        return len(self.outliers) > needs_confirmation + (self.outliers[0][0] > BACKLOG_BURST_RATIO * predicted)

    def _merge_outliers(self, rate: float, duration_s: float, predicted: float, timing: Timing) -> tuple[float, float]:
        """Return the (rate, duration_s) of a sample together with the unconfirmed outliers before it."""
        outliers, self.outliers = self.outliers, []
        if max(outliers)[0] > BACKLOG_BURST_RATIO * predicted:
            # An isolated burst is backlog. Only recurring bursts are part of the arrival rate.
            is_isolated = self.burst_time_s is None or self.time_s - self.burst_time_s > timing.reversal_window_s
            self.burst_time_s = self.time_s
            if is_isolated:
                return rate, duration_s
        record_count = rate * duration_s
        for outlier_rate, outlier_s in outliers:
            self._add_error(outlier_rate, predicted, 1 / outlier_s + self.fast.level_variance)
            record_count += outlier_rate * outlier_s
            duration_s += outlier_s
        return record_count / duration_s, duration_s

    def _add_error(self, rate: float, predicted: float, error_variance: float) -> None:
        scale = max(self.slow.level, predicted, rate / 4)
        if scale > 0:
            weight = 1 / min(self.sample_count + 2, NOISE_SAMPLE_COUNT)
            self.noise_variance += weight * (((rate - predicted) / scale) ** 2 / error_variance - self.noise_variance)

    def _track_outage(self, step_s: float, timing: Timing) -> None:
        fraction = OUTAGE_START_FRACTION if self.outage_start_s is None else OUTAGE_END_FRACTION
        if self.rate >= fraction * self.recent_peak_rate:
            self.outage_start_s = None
            self.recent_peak_rate = max(self.rate, self.recent_peak_rate * math.exp(-step_s / timing.outage_memory_s))
        elif self.outage_start_s is None:
            self.outage_start_s = self.time_s
        elif self.time_s - self.outage_start_s > timing.outage_hold_s:
            self.outage_start_s, self.recent_peak_rate = None, self.rate


def _shrink_estimate(value: float, threshold_squared: float) -> float:
    """Apply the non-negative garrote: 0 up to the threshold, and nearly value far above it."""
    return value - threshold_squared / value if value * value > threshold_squared else 0.0
