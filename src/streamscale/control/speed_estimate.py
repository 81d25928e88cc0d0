"""Estimates one node's speed, and its uncertainty, from noisy samples. See journal/node-speed.md."""

import math
import statistics
from dataclasses import dataclass, field

from streamscale.scheduler.ledger import SLOW_NODE_SPEED

MEMORY_S = 120.0  # for how long a sample is evidence of a node's speed
SPEED_RESOLUTION = 0.04  # of the logarithm: the uncertainty of an estimate from exact samples
# A CUSUM test confirms a step once the deviations beyond the usual variation have this sum.
_STEP_THRESHOLD = 1.5
_MIN_STEP_SAMPLE_COUNT = 3  # a single stall can span two samples


@dataclass(slots=True)
class SpeedEstimate:
    """The logarithm of the speed is modelled as a level with rare steps, plus noise whose variance is measured."""

    sampled_at_s: float = -math.inf
    speed: float = 1.0  # follows the level only when they differ by more than the uncertainty
    last_sample: float = 1.0
    _offset: float = 0.0  # the level minus log(speed)
    _sample_count: float = _MIN_STEP_SAMPLE_COUNT  # that the level averages
    _variance: float = SPEED_RESOLUTION**2
    _step_sum: float = 0.0  # negative for a slowdown
    _step_deviations: list[float] = field(default_factory=list)  # from the level, since _step_sum was 0

    @property
    def uncertainty(self) -> float:
        """Of the level. Samples are correlated for minutes, so it falls with the fourth root of their count."""
        return SPEED_RESOLUTION + 2 * math.sqrt(self._variance / math.sqrt(self._sample_count))

    @property
    def variation(self) -> float:
        """The usual distance of a sample from the level."""
        return min(SPEED_RESOLUTION + 2 * math.sqrt(self._variance), -math.log(SLOW_NODE_SPEED))

    @property
    def provisional_speed(self) -> float:
        """speed, or the last sample while a step is suspected."""
        return self.last_sample if self._step_sum and abs(self._step_sum) > self.uncertainty else self.speed

    def add_sample(self, sample: float, now_s: float) -> None:
        max_count = MEMORY_S  # metrics arrive once a second
        self.sampled_at_s, self.last_sample = now_s, sample
        deviation, variation = math.log(sample / self.speed) - self._offset, self.variation
        # Steps count too, so a node that alternates between speeds gets their mean.
        self._variance += (_clip(deviation, -math.log(SLOW_NODE_SPEED)) ** 2 - self._variance) / max_count
        total = self._step_sum + _clip(deviation, variation + _STEP_THRESHOLD / _MIN_STEP_SAMPLE_COUNT)
        self._step_sum = round(total - _clip(total, variation), 9)
        deviations = self._step_deviations
        deviations.append(deviation)
        if abs(self._step_sum) >= _STEP_THRESHOLD:
            self._sample_count = count = max(_MIN_STEP_SAMPLE_COUNT, len(deviations) // 2)  # the others may precede it
            self._offset += statistics.median(deviations[-count:])
            self._step_sum = 0.0
        elif self._step_sum and len(deviations) < max_count:
            return
        else:
            for each in deviations:
                self._sample_count = min(self._sample_count + 1, max_count)
                self._offset += _clip(each, variation) / max(self._sample_count, len(deviations))
        deviations.clear()
        if abs(self._offset) > self.uncertainty:
            self._set_speed(level := math.log(self.speed) + self._offset, level)

    def scale_speed(self, factor: float) -> None:
        log_speed = math.log(self.speed * factor)
        self._set_speed(log_speed, log_speed + self._offset)

    def _set_speed(self, log_speed: float, level: float) -> None:
        self.speed = float(f"{math.exp(log_speed):.3g}") if abs(log_speed) > self.uncertainty else 1.0
        self._offset = level - math.log(self.speed)


def _clip(value: float, limit: float) -> float:
    return min(max(value, -limit), limit)
