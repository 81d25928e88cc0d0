"""High quantiles of a quantity that is 0 most of the time."""

import math

import msgspec

# A job may be over its freshness target for this fraction of the time.
BUDGET_FRACTION = 0.001
# Exceeding the capacity for one second costs more than one second of the budget, since the backlog has to drain.
UNCOVERED_FRACTION = BUDGET_FRACTION / 2
BIN_RATIO = 1.1


class Exceedances(msgspec.Struct, frozen=True):
    """A histogram of the positive values, weighted by duration. Weights decay exponentially."""

    observed_s: float = 0.0
    durations_s: dict[int, float] = {}  # by the exponent of the bin's upper bound, in ascending order

    def add_value(self, value: float, duration_s: float, memory_s: float) -> "Exceedances":
        decay = math.exp(-duration_s / memory_s)
        durations_s = {index: decay * weight for index, weight in self.durations_s.items()}
        if value > 0:
            index = math.ceil(math.log(max(value, BUDGET_FRACTION), BIN_RATIO))
            durations_s = dict(sorted((durations_s | {index: durations_s.get(index, 0.0) + duration_s}).items()))
        return Exceedances(decay * self.observed_s + duration_s, durations_s)

    def get_high_quantile(self) -> float:
        """Return the lowest value that was exceeded for at most UNCOVERED_FRACTION of the time."""
        remaining_s = UNCOVERED_FRACTION * self.observed_s
        for index, duration_s in reversed(self.durations_s.items()):
            remaining_s -= duration_s
            if remaining_s < 0:
                return BIN_RATIO**index
        return 0.0
