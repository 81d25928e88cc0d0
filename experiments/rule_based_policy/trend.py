"""A Kalman filter for the level and slope of a rate that is sampled at any interval."""

import math

import msgspec


class TrendFilter(msgspec.Struct, gc=False):
    """Variances are in units of the variance of a sample that covers one second."""

    level: float = 0.0
    slope: float = 0.0
    level_variance: float = 1.0
    covariance: float = 0.0
    slope_variance: float = 0.0

    def reset_level(self, level: float, duration_s: float, smoothing_s: float) -> None:
        """Restart from one sample, with a slope of 0 at its steady-state variance."""
        self.level, self.slope = level, 0.0
        self.level_variance, self.covariance = 1 / duration_s, 0.0
        self.slope_variance = math.sqrt(2) / smoothing_s**3

    def add_sample(self, value: float, duration_s: float, step_s: float, smoothing_s: float) -> None:
        """Advance by step_s, and add value, a mean over duration_s."""
        drift = step_s / smoothing_s**4
        slope_variance = self.slope_variance
        level_variance = self.level_variance + step_s * (2 * self.covariance + step_s * (slope_variance + drift / 3))
        covariance = self.covariance + step_s * (slope_variance + drift / 2)
        total_variance = level_variance + 1 / duration_s
        level_gain, slope_gain = level_variance / total_variance, covariance / total_variance
        predicted = self.level + self.slope * step_s
        self.level = max(predicted + level_gain * (value - predicted), 0.0)
        self.slope = self.slope + slope_gain * (value - predicted) if self.level else 0.0
        self.level_variance = level_variance * (1 - level_gain)
        self.covariance = covariance * (1 - level_gain)
        self.slope_variance = slope_variance + drift - slope_gain * covariance
