"""Estimates and forecasts the arrival rate of one source."""

import math

import msgspec

from streamscale.autoscaler.daily_pattern import DailyPattern
from streamscale.autoscaler.timing import Timing
from streamscale.autoscaler.trend import TrendFilter

TYPICAL_NOISE = 0.03
NOISE_SAMPLE_COUNT = 30
MIN_FAST_SMOOTHING_S = 2.0
# A sample is an outlier if it misses the prediction by this fraction plus this many standard deviations.
STEP_FRACTION = 0.1
STEP_DEVIATIONS = 3.0
# A shorter outlier can be an artifact of when the counters were read, so the next sample must confirm it.
SELF_CONFIRMING_S = 5.0
OUTAGE_FRACTION = 0.04


class ArrivalForecast(msgspec.Struct):
    """A slow filter gives the sustained rate and a fast one the risk of overload. A step restarts both."""

    slow: TrendFilter = msgspec.field(default_factory=TrendFilter)
    fast: TrendFilter = msgspec.field(default_factory=TrendFilter)
    pattern: DailyPattern = msgspec.field(default_factory=DailyPattern)
    rate: float = 0.0  # the slow level, limited to the confidence interval of the fast one
    time_s: float = 0.0
    sample_count: int = 0
    noise_variance: float = TYPICAL_NOISE**2  # of a one-second sample, relative to the rate
    step_time_s: float = 0.0
    consecutive_steps: int = 0  # signed by their direction
    outlier: tuple[float, float] | None = None  # (rate, duration_s) of a sample that awaits confirmation
    recent_peak_rate: float = 0.0
    outage_start_s: float | None = None

    def add_sample(self, time_s: float, rate: float, duration_s: float, lead_s: float, timing: Timing) -> None:
        """Add the mean rate over the duration_s before time_s. Forecasts will look lead_s ahead."""
        slow, fast = self.slow, self.fast
        step_s = max(time_s - self.time_s, duration_s)
        noise = math.sqrt(self.noise_variance)
        stretch = math.sqrt(noise / TYPICAL_NOISE) if noise > TYPICAL_NOISE else 1.0
        slow_s = max(timing.trend_smoothing_s * stretch, duration_s)
        fast_s = min(max(lead_s / 4, MIN_FAST_SMOOTHING_S * stretch, duration_s), slow_s)
        predicted = max(fast.level + fast.slope * step_s, 0.0)
        error_variance = 1 / duration_s + fast.level_variance
        tolerance = predicted * (STEP_FRACTION + STEP_DEVIATIONS * noise * math.sqrt(error_variance))
        is_step = abs(rate - predicted) > tolerance
        if self.outlier is not None:
            (outlier_rate, outlier_s), self.outlier = self.outlier, None
            is_step = is_step and (rate > predicted) == (outlier_rate > predicted)
            if not is_step:
                self._add_error(outlier_rate, predicted, error_variance)
                rate = (rate * duration_s + outlier_rate * outlier_s) / (duration_s + outlier_s)
                duration_s += outlier_s
        elif is_step and self.sample_count and duration_s < SELF_CONFIRMING_S:
            self.outlier = (rate, duration_s)
            return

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
        self.time_s = time_s
        self.sample_count += 1
        self.pattern.add_rate(int(time_s / timing.pattern_bin_s), min(self.rate, slow.level))
        self._track_outage(step_s, timing)

    def get_relative_error(self) -> float:
        """Return the standard error of the sustained rate, as a fraction of it."""
        return math.sqrt(self.noise_variance * self.slow.level_variance)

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

    def _add_error(self, rate: float, predicted: float, error_variance: float) -> None:
        scale = max(self.slow.level, predicted, rate / 4)
        if scale > 0:
            weight = 1 / min(self.sample_count + 2, NOISE_SAMPLE_COUNT)
            self.noise_variance += weight * (((rate - predicted) / scale) ** 2 / error_variance - self.noise_variance)

    def _track_outage(self, step_s: float, timing: Timing) -> None:
        if self.rate >= OUTAGE_FRACTION * self.recent_peak_rate:
            self.outage_start_s = None
            self.recent_peak_rate = max(self.rate, self.recent_peak_rate * math.exp(-step_s / timing.outage_memory_s))
        elif self.outage_start_s is None:
            self.outage_start_s = self.time_s
        elif self.time_s - self.outage_start_s > timing.outage_hold_s:
            self.outage_start_s, self.recent_peak_rate = None, self.rate


def _shrink_estimate(value: float, threshold_squared: float) -> float:
    """Apply the non-negative garrote: 0 up to the threshold, and nearly value far above it."""
    return value - threshold_squared / value if value * value > threshold_squared else 0.0
