"""Fits a line to the longest recent part of a rate's history that one line explains.

The measured noise decides how long that is, so one estimator follows steps, ramps and steady traffic at any
sampling interval.
"""

import math

import msgspec

from streamscale.autoscaler.timing import MIN_MEASURED_S

INITIAL_NOISE = 0.05
NOISE_SAMPLE_COUNT = 50
MODEL_ERROR = 0.01  # the relative standard deviation from a line that traffic has even without noise
OUTLIER_DEVIATIONS = 3.0
CONFIDENCE_DEVIATIONS = 2.0
MIN_LINE_SAMPLE_COUNT = 4  # a step that spans one sample resembles a line through three
MIN_RISE_SAMPLE_COUNT = 8  # noise often resembles a steep line through fewer
STEP_FRACTION = 0.15  # a line that rises by more of the rate in one sample may be a step

# (end time, duration_s, mean rate)
Sample = tuple[float, float, float]


class Trend(msgspec.Struct, frozen=True):
    rate: float = 0.0
    slope: float = 0.0  # shrunk towards 0 as far as noise could explain it
    margin: float = 0.0  # half the width of the confidence interval of rate
    slope_margin: float = 0.0
    duration_s: float = 0.0  # of the history that the line explains
    noise_variance: float = INITIAL_NOISE**2  # of a one-second sample, relative to the rate
    sample_count: int = 0
    samples: tuple[Sample, ...] = ()  # newest first; older ones are merged

    def predict_rate(self, horizon_s: float, lowers_rate: bool = False, lowers_slope: bool = False) -> float:
        """Extrapolate a rise for at most twice as long as it has lasted, and by at most half the rate.

        lowers_rate and lowers_slope select the lower end of that confidence interval.
        """
        slope = max(self.slope - self.slope_margin * lowers_slope, 0.0)
        return self.rate - self.margin * lowers_rate + min(slope * min(horizon_s, 2 * self.duration_s), self.rate / 2)

    def get_unexplained_peak(self, max_age_s: float) -> float:
        """Return the highest rate within max_age_s that precedes the line, or 0."""
        now_s = self.samples[0][0] if self.samples else 0.0
        return max([rate for end_s, _, rate in self.samples if self.duration_s <= now_s - end_s < max_age_s], default=0)

    def add_sample(self, sample: Sample, max_age_s: float) -> "Trend":
        samples = _merge_samples((sample, *self.samples), max_age_s)
        variance = self._estimate_noise(samples)
        # Random arrivals have at least this variance, however even the few samples so far were.
        min_variance = 1 / max(self.rate, sample[2], 1 / sample[1])
        assumed = max(variance, min_variance)
        line = _fit_line(samples, assumed)
        if line is None or _has_step_ended(samples, slope=line[1]) or _is_brief_peak(samples, rate=line[0]):
            line = self._follow_step(samples, assumed)
        return Trend(*line, variance, self.sample_count + 1, samples)

    def _estimate_noise(self, samples: tuple[Sample, ...]) -> float:
        """Use second differences, which a ramp does not affect. A step counts as one ordinary outlier."""
        if len(samples) <= 2:
            return self.noise_variance
        (_, first_s, first), (_, second_s, second), (_, third_s, third), *_ = samples
        expected = (first + third) / 2
        if expected + second <= 0:
            return self.noise_variance
        error = 2 * (second - expected) / (second + expected)
        variance = error**2 / (1 / second_s + 1 / (first_s + third_s))
        variance = min(variance, OUTLIER_DEVIATIONS * CONFIDENCE_DEVIATIONS * (self.noise_variance + MODEL_ERROR**2))
        count = min(self.sample_count + MIN_LINE_SAMPLE_COUNT, NOISE_SAMPLE_COUNT)
        return self.noise_variance + (variance - self.noise_variance) / count

    def _follow_step(self, samples: tuple[Sample, ...], variance: float) -> tuple[float, float, float, float, float]:
        """Move the rate as far as all samples of the last MIN_MEASURED_S agree. Shorter peaks are backlog."""
        rates = [rate for _, _, rate in samples]
        recent = [duration_s for end_s, duration_s, _ in samples if samples[0][0] - end_s < MIN_MEASURED_S]
        count = len(recent)
        # A counter that is read late lowers one sample and raises the next.
        deficit = max(self.rate - rates[1], 0.0) if count == 1 < len(rates) else 0.0
        rate = min(self.rate, max(rates[: max(count, 2)]))
        if min(rates[:count]) - deficit > rate:
            rate = min(rates[: max(count - 1, 1)]) - deficit  # the oldest sample can contain the step
        margin = CONFIDENCE_DEVIATIONS * rate * math.sqrt(variance / sum(recent))
        min_rise = OUTLIER_DEVIATIONS * rate * math.sqrt(2 * variance / recent[0])  # of one sample over the next
        if len(rates) > 1 and rate > self.rate > 0 and rates[0] - max(rates[1], self.rate) > min_rise:
            # The rise has not ended yet. That of an input that begins only shows how its readers start.
            return rate, (rates[0] - max(rates[1], self.rate)) / recent[0], margin, 0.0, recent[0]
        is_step = len(samples) >= MIN_LINE_SAMPLE_COUNT  # otherwise the history has only begun
        return rate, 0.0, margin, 0.0, 0.0 if is_step else sum(recent)


def _has_step_ended(samples: tuple[Sample, ...], slope: float) -> bool:
    """Subtasks report at different times, so a step spans several samples. Unlike a ramp, it then levels off."""
    (_, duration_s, rate), (_, _, previous_rate), *_ = samples
    return slope * duration_s > max(STEP_FRACTION * rate, OUTLIER_DEVIATIONS * (rate - previous_rate))


def _is_brief_peak(samples: tuple[Sample, ...], rate: float) -> bool:
    """Recurring peaks raise the noise until one is no outlier. A line's rate can then rest on that sample alone."""
    return samples[0][1] < MIN_MEASURED_S and rate > 2 * max(samples[1][2], samples[2][2])


def _merge_samples(samples: tuple[Sample, ...], max_age_s: float) -> tuple[Sample, ...]:
    """Keep a number of samples that is logarithmic in max_age_s."""
    now_s, merged = samples[0][0], [samples[0]]
    for sample in samples[1:]:
        (end_s, duration_s, rate), (newer_end_s, newer_s, newer_rate) = sample, merged[-1]
        if not 0 <= now_s - end_s <= max_age_s:
            break
        total_s = duration_s + newer_s
        if total_s * 2 < now_s - newer_end_s:
            merged[-1] = (newer_end_s, total_s, (rate * duration_s + newer_rate * newer_s) / total_s)
        else:
            merged.append(sample)
    return tuple(merged)


def _fit_line(samples: tuple[Sample, ...], variance: float) -> tuple[float, float, float, float, float] | None:
    """Extend a weighted regression into the past up to the first outlier. Return the first fields of Trend."""
    now_s = samples[0][0]
    total_s = mean_time_s = mean_rate = time_moment = joint_moment = slope = 0.0
    count, model_variance, threshold = 0, MODEL_ERROR**2, OUTLIER_DEVIATIONS**2
    min_rate, rising_fit = -math.inf, (0.0,) * 6  # the highest lower bound of the current rate, and its regression
    for end_s, duration_s, rate in samples:
        offset_s = end_s - duration_s / 2 - now_s - mean_time_s
        if time_moment:
            # An outlier must miss the mean too, or noise that tilts the newest samples would end the fit.
            error, scale = rate - mean_rate, threshold * mean_rate * mean_rate
            limit = scale * (variance * (1 / duration_s + 1 / total_s) + model_variance)
            line_limit = limit + scale * variance * offset_s * offset_s / time_moment
            if error * error > limit and (error - slope * offset_s) ** 2 > line_limit:
                if 2 * rate < mean_rate and count <= 2 * MIN_LINE_SAMPLE_COUNT:
                    # The oldest sample can contain the step, which would tilt so short a line.
                    return _fit_line(samples[: count - 1], variance)
                break
        weight = duration_s / (total_s + duration_s)
        time_moment += total_s * weight * offset_s * offset_s
        joint_moment += total_s * weight * offset_s * (rate - mean_rate)
        mean_time_s += weight * offset_s
        mean_rate += weight * (rate - mean_rate)
        total_s += duration_s
        count += 1
        slope = joint_moment / time_moment if time_moment else 0.0
        if count >= MIN_RISE_SAMPLE_COUNT and time_moment:
            # A gradual rise has no outlier, but a line that includes the time before it misses the current rate.
            if (current_rate := mean_rate - slope * mean_time_s) < min_rate:
                total_s, mean_time_s, mean_rate, time_moment, joint_moment, slope = rising_fit
                break
            leverage = 1 / total_s + mean_time_s * mean_time_s / time_moment
            low_rate = current_rate - mean_rate * math.sqrt(threshold * (variance * leverage + model_variance))
            if low_rate > min_rate:
                min_rate, rising_fit = low_rate, (total_s, mean_time_s, mean_rate, time_moment, joint_moment, slope)
    if count < MIN_LINE_SAMPLE_COUNT or not time_moment:
        return None
    scale = CONFIDENCE_DEVIATIONS * mean_rate * math.sqrt(variance)
    # The non-negative garrote: 0 within the confidence interval, and nearly 1 far outside it.
    shrinkage = max(1 - scale * scale / (slope * joint_moment), 0.0) if slope * joint_moment else 0.0
    margin = scale * math.sqrt(1 / total_s + (shrinkage * mean_time_s) ** 2 / time_moment)
    return (
        max(mean_rate - shrinkage * slope * mean_time_s, 0.0),
        shrinkage * slope,
        margin,
        scale / math.sqrt(time_moment),
        total_s,
    )
