"""Learns how a forward group's capacity departs from linear: contention and skew."""

import math

import msgspec

MAX_COST_EXPONENT = 0.6
# The weight of the prior exponent 0, as a squared logarithm of a parallelism ratio.
EXPONENT_PRIOR_WEIGHT = 0.05
EXPONENT_DECAY = 0.85
# Below this busy fraction the fixed cost hides the cost per record.
MIN_INFORMATIVE_BUSY_FRACTION = 0.15
MAX_SAMPLE_EXPONENT = 0.75  # a larger one means an external limit or a change of the cost
MIN_SKEW = 1.15
MAX_RESIDUAL_SKEW = 1.5
SKEW_CONFIRMATION_S = 4.0


class ScalingModel(msgspec.Struct, gc=False):
    """The cost per record is proportional to parallelism ** cost_exponent."""

    parallelism: int = 0  # of the last complete measurement
    busy_fraction: float = 0.0
    cost_exponent: float = 0.0
    sum_of_products: float = 0.0
    sum_of_squares: float = 0.0

    def learn_exponent(self, parallelism: int, cost_ratio: float, busy_fraction: float) -> None:
        """Learn from a rescale to parallelism that multiplied the cost per record by cost_ratio."""
        size_change = math.log(parallelism / self.parallelism)
        exponent = math.log(cost_ratio) / size_change
        if (
            abs(exponent) < MAX_SAMPLE_EXPONENT
            and min(busy_fraction, self.busy_fraction) > MIN_INFORMATIVE_BUSY_FRACTION
        ):
            self.sum_of_products = EXPONENT_DECAY * self.sum_of_products + exponent * size_change**2
            self.sum_of_squares = EXPONENT_DECAY * self.sum_of_squares + size_change**2
            estimate = self.sum_of_products / (self.sum_of_squares + EXPONENT_PRIOR_WEIGHT)
            self.cost_exponent = min(max(estimate, 0.0), MAX_COST_EXPONENT)

    def reset_exponent(self) -> None:
        self.cost_exponent = self.sum_of_products = self.sum_of_squares = 0.0


class SkewModel(msgspec.Struct, gc=False):
    """Requests a rebalance when one subtask is overloaded, and remembers the skew that a rebalance leaves."""

    hot_share: float = 0.0  # of the group's load, in its busiest key group
    residual_skew: float = 1.0  # the busiest subtask's load over the mean
    residual_parallelism: int = 1  # at which residual_skew was measured
    skewed_s: float = 0.0  # for how long movable load has overloaded one subtask, in this generation
    balanced_s: float = 0.0  # in this generation
    rebalance_count: int = 0  # consecutive reassignments that did not remove the skew
    rebalance_time_s: float = 0.0

    def add_gauges(
        self, duration_s: float, mean: float, busiest: float, hottest: float, overload: float, memory_s: float
    ) -> None:
        """Add the busy fractions of the mean subtask, the busiest subtask and the hottest key group."""
        if busiest > overload and busiest > MIN_SKEW * max(mean, hottest):
            self.skewed_s += duration_s
        else:
            self.skewed_s = 0.0
            self.balanced_s += duration_s
            if self.balanced_s > 3 * SKEW_CONFIRMATION_S:
                self.rebalance_count = 0
            if busiest < self.residual_skew * mean:
                self.residual_skew = 1 + (self.residual_skew - 1) * math.exp(-duration_s / memory_s)

    def accept_skew(self, mean: float, busiest: float, parallelism: int) -> None:
        """Size for the busiest subtask from now on."""
        self.residual_skew = busiest / max(mean, busiest / MAX_RESIDUAL_SKEW)
        self.residual_parallelism = parallelism

    def predict_skew(self, parallelism: int) -> float:
        """Fewer subtasks have more key groups each, which evens out their loads."""
        return 1 + (self.residual_skew - 1) * min(parallelism / self.residual_parallelism, 1.0) ** 2

    def record_reassignment(self, time_s: float) -> None:
        """Note a new generation. Repeated rebalances back off exponentially."""
        self.rebalance_count = min(self.rebalance_count + 1, 10) if self.is_skewed else 0
        self.rebalance_time_s = time_s + SKEW_CONFIRMATION_S * (2**self.rebalance_count - 1)
        self.skewed_s = self.balanced_s = 0.0

    @property
    def is_skewed(self) -> bool:
        return self.skewed_s >= SKEW_CONFIRMATION_S
