"""Learns one operator's cost per record, fixed cost and output ratio."""

import math

import msgspec

from experiments.rule_based_policy.samples import Interval

MIN_MEASURED_S = 2.5
MAX_FIXED_LOAD = 0.15
# Two input rates must differ by this factor to separate what follows the rate from what does not.
MIN_RATE_CONTRAST = 1.5
# An interval is an outlier if it misses the predicted busy time by both of these.
COST_STEP_FRACTION = 0.25
COST_STEP_BUSY_FRACTION = 0.1
# Consecutive outliers that confirm a new cost. A stall resembles a rise, and can span two intervals.
COST_FALL_INTERVAL_COUNT = 2
COST_RISE_INTERVAL_COUNT = 3
MAX_STALL_WEIGHT = 0.1  # of an unconfirmed rise in an interval of up to MAX_STALL_S
MAX_STALL_S = 25.0
WINDOW_RATE_COUNT = 3


class OperatorModel(msgspec.Struct, gc=False):
    """Busy seconds per second = fixed_load * parallelism + cost_s * input rate."""

    cost_s: float = 0.0
    fixed_load: float = 0.0
    # Smoothed over the intervals that had input, and summed over the subtasks.
    input_rate: float = 0.0
    output_rate: float = 0.0
    busy_slots: float = 0.0
    busy_fraction: float = 0.0  # smoothed over all intervals
    parallelism: int = 0  # at which the values above were measured
    measured_s: float = 0.0  # since the parallelism or the cost last changed
    unchanged_s: float = 0.0  # since the parallelism last changed
    previous_cost_s: float = 0.0  # at the previous parallelism
    output_exponent: float = 1.0  # the output rate is proportional to the input rate ** output_exponent
    # Decaying sums of the records received, and of those that the upstream operators emitted.
    received_count: float = 1.0
    offered_count: float = 1.0
    outlier_count: int = 0  # consecutive; negative if they were less busy than predicted
    cost_anchor: tuple[float, float] | None = None  # an earlier (input rate per subtask, busy fraction)
    output_anchor: tuple[float, float] | None = None  # an earlier (input rate, output rate)
    window_rates: list[tuple[float, float]] = []  # (input rate, output rate) of the last few whole windows

    def add_interval(self, interval: Interval, parallelism: int, smoothing_s: float, is_lagging: bool) -> None:
        duration_s = interval.duration_s
        input_rate, busy_slots = interval.records_in / duration_s, interval.busy_s / duration_s
        if parallelism != self.parallelism:
            self.parallelism, self.previous_cost_s = parallelism, self.cost_s
            self.measured_s, self.unchanged_s, self.outlier_count = 0.0, 0.0, 0
            if self.busy_fraction > MAX_FIXED_LOAD:
                self.cost_anchor = None
        else:
            self._detect_cost_step(input_rate, busy_slots)
        weight = duration_s / (min(self.measured_s, smoothing_s) + duration_s)
        if self.outlier_count > 0 and self.measured_s >= MIN_MEASURED_S and duration_s <= MAX_STALL_S:
            weight = min(weight, MAX_STALL_WEIGHT)
        self.measured_s += duration_s
        self.unchanged_s += duration_s
        self.busy_fraction += weight * (busy_slots / parallelism - self.busy_fraction)
        if input_rate <= 0:
            if busy_slots <= MAX_FIXED_LOAD * parallelism and not is_lagging:
                self.fixed_load = busy_slots / parallelism
            return
        self.input_rate += weight * (input_rate - self.input_rate)
        self.output_rate += weight * (interval.records_out / duration_s - self.output_rate)
        self.busy_slots += weight * (busy_slots - self.busy_slots)
        if is_lagging:
            # A saturated operator stays fully busy whatever its throughput, which resembles a fixed cost.
            self.cost_anchor = None
        elif self.measured_s >= smoothing_s:
            self._learn_fixed_load(self.input_rate / parallelism, self.busy_slots / parallelism)
        if self.fixed_load * parallelism > self.busy_slots:
            self.fixed_load = self.busy_slots / parallelism
        self.cost_s = max(self.busy_slots - self.fixed_load * parallelism, 0.01 * self.busy_slots) / self.input_rate

    def add_edge_counts(self, interval: Interval, offered_count: float, smoothing_s: float) -> None:
        if offered_count or interval.records_in:
            decay = math.exp(-interval.duration_s / smoothing_s)
            self.received_count = decay * self.received_count + interval.records_in
            self.offered_count = max(decay * self.offered_count + offered_count, 1.0)

    def is_measured_at(self, parallelism: int) -> bool:
        return self.parallelism == parallelism and min(self.unchanged_s, self.measured_s + 1) >= MIN_MEASURED_S

    def learn_window_output(self, cycle: Interval) -> None:
        """Add a whole window. Its results, one per key, do not follow the input rate in proportion."""
        rates = (cycle.records_in / cycle.duration_s, cycle.records_out / cycle.duration_s)
        if rates[0] <= 0:
            return
        self.window_rates = [*self.window_rates, rates][-WINDOW_RATE_COUNT:]
        input_rate, output_rate = self._get_typical_rates()
        if len(self.window_rates) < WINDOW_RATE_COUNT or output_rate <= 0:
            return
        if self.output_anchor is not None:
            input_change = math.log(input_rate / self.output_anchor[0])
            if abs(input_change) < math.log(MIN_RATE_CONTRAST):
                return
            exponent = math.log(output_rate / self.output_anchor[1]) / input_change
            self.output_exponent = min(max(exponent, 0.0), 1.0)
        self.output_anchor = (input_rate, output_rate)

    def predict_output_rate(self, input_rate: float) -> float:
        typical_input_rate, typical_output_rate = self._get_typical_rates()
        if typical_input_rate <= 0 or input_rate <= 0:
            return 0.0
        return typical_output_rate * math.pow(input_rate / typical_input_rate, self.output_exponent)

    def _get_typical_rates(self) -> tuple[float, float]:
        """Return (input rate, output rate). A rescale can hide a part of a window, so the median window counts."""
        if not self.window_rates:
            return self.input_rate, self.output_rate
        ordered = sorted(self.window_rates, key=lambda rates: rates[1] / math.pow(rates[0], self.output_exponent))
        return ordered[len(ordered) // 2]

    def _detect_cost_step(self, input_rate: float, busy_slots: float) -> None:
        """Restart the smoothing once consecutive outliers confirm a new cost."""
        predicted = self.fixed_load * self.parallelism + self.cost_s * input_rate
        error = busy_slots - predicted
        if abs(error) <= max(COST_STEP_BUSY_FRACTION * self.parallelism, COST_STEP_FRACTION * predicted):
            self.outlier_count = 0
            return
        self.outlier_count = max(self.outlier_count, 0) + 1 if error > 0 else min(self.outlier_count, 0) - 1
        if self.outlier_count in (COST_RISE_INTERVAL_COUNT, -COST_FALL_INTERVAL_COUNT):
            self.measured_s, self.outlier_count = 0.0, 0

    def _learn_fixed_load(self, rate: float, busy_fraction: float) -> None:
        if self.cost_anchor is not None:
            anchor_rate, anchor_busy_fraction = self.cost_anchor
            if anchor_rate / MIN_RATE_CONTRAST < rate < anchor_rate * MIN_RATE_CONTRAST:
                return
            intercept = (anchor_busy_fraction * rate - busy_fraction * anchor_rate) / (rate - anchor_rate)
            if intercept <= MAX_FIXED_LOAD:
                self.fixed_load = max(intercept, 0.0)
        self.cost_anchor = (rate, busy_fraction)
