"""Estimates one node's lasting speed from noisy samples. See journal/lasting-speeds.md."""

import math
import statistics
from collections import deque
from itertools import islice

MEMORY_S = 120.0  # for how long a sample is evidence of a node's speed
_WINDOW_COUNT = int(MEMORY_S) + 1  # samples arrive once a second
# The following are differences of the logarithms of speeds.
_RESOLUTION = 0.05
_FLUCTUATION = 0.2  # a sample that differs from the speed by more is no measurement error
# A step is confirmed once its deviations beyond _RESOLUTION have this sum, which half speed reaches in three samples.
_STEP_THRESHOLD = 1.5
_MIN_STEP_SAMPLE_COUNT = 3  # a single stall can span two samples


class SpeedEstimate:
    """The speed is the median of MEMORY_S, since shifts bridge shorter slow periods.

    A slowdown for which the node holds a job back is a step, unless other nodes commonly have such slow periods.
    A step is followed within seconds, and so is its end.
    """

    def __init__(self, speed: float = 1.0, sampled_at_s: float = -math.inf) -> None:
        self.speed, self.sampled_at_s = speed, sampled_at_s
        self._samples = deque([speed] * _WINDOW_COUNT, _WINDOW_COUNT)  # newest first
        self._step_sum, self._step_sample_count = 0.0, 0
        self._speed_before_step = 0.0  # 0 unless the speed is that of a step

    @property
    def current_speed(self) -> float:
        """speed, or the last sample during a fluctuation."""
        return self._samples[0] if abs(math.log(self._samples[0] / self.speed)) > _FLUCTUATION else self.speed

    @property
    def has_step(self) -> bool:
        return self._speed_before_step > 0

    def add_sample(self, sample: float, holds_job_back: bool, now_s: float, common_ratio: float = 1.0) -> None:
        """common_ratio is the fraction of their speeds to which nodes commonly fall."""
        self.sampled_at_s = now_s
        self._samples.appendleft(sample)
        if holds_job_back and (excess := math.log(common_ratio * self.speed / sample) - _RESOLUTION) > 0:
            self._step_sum += min(excess, _STEP_THRESHOLD / _MIN_STEP_SAMPLE_COUNT)
            self._step_sample_count += 1
        else:
            self._step_sum, self._step_sample_count = 0.0, 0
        if self._step_sum >= _STEP_THRESHOLD:
            self._speed_before_step = max(self._speed_before_step, self.speed)
            self._restart_at(statistics.median(islice(self._samples, self._step_sample_count)))
        elif 0 < self._speed_before_step * self.speed < min(islice(self._samples, _MIN_STEP_SAMPLE_COUNT)) ** 2:
            self._restart_at(self._speed_before_step)
            self._speed_before_step = 0.0
        else:
            self._follow_median()

    def _restart_at(self, speed: float) -> None:
        self.speed = _round_speed(speed)
        self._samples.extend([self.speed] * _WINDOW_COUNT)
        self._step_sum, self._step_sample_count = 0.0, 0

    def _follow_median(self) -> None:
        """Each change can cause a migration, so the more the recent samples vary, the larger it must be."""
        deviation = math.log(statistics.median(self._samples) / self.speed)
        if abs(deviation) < _RESOLUTION / 2:
            return
        # When a change reaches the median of the window, it has filled the newer half.
        low, recent, high = statistics.quantiles(islice(self._samples, _WINDOW_COUNT // 2))
        change, tolerance = math.log(recent / self.speed), _RESOLUTION + math.log(high / low) / 2
        if abs(change) > tolerance and deviation / change > 0.5:
            self.speed = _round_speed(recent)
            if self.speed >= self._speed_before_step * math.exp(-_FLUCTUATION):
                self._speed_before_step = 0.0


def compute_shortfall(sample: float, speed: float) -> float:
    """Return the fraction by which sample falls short of speed, or 0 if it may be a measurement error."""
    return 1 - sample / speed if math.log(speed / sample) > _FLUCTUATION else 0.0


def _round_speed(speed: float) -> float:
    return float(f"{speed:.3g}") if abs(math.log(speed)) > _RESOLUTION else 1.0
