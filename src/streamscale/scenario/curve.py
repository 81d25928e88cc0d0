"""Traffic curves."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class Curve:
    """A periodic, piecewise linear function of curve time. The maximum of values is 1."""

    times_s: Floats
    values: Floats
    peak_value: float = 1.0  # the maximum before scaling
    time_of_day_s: float = 0.0  # at curve time 0

    @property
    def period_s(self) -> float:
        return float(self.times_s[-1] - self.times_s[0]) or 1.0

    def get_values(self, curve_times_s: ArrayLike) -> Floats:
        first_s = self.times_s[0]
        wrapped_s = first_s + np.mod(np.asarray(curve_times_s) - first_s, self.period_s)
        return np.asarray(np.interp(wrapped_s, self.times_s, self.values))


CONSTANT_CURVE = Curve(np.zeros(1), np.ones(1))
