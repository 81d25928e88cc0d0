"""Estimates one operator's cost per input record, fixed cost and output ratio."""

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.samples import Interval
from streamscale.autoscaler.timing import MIN_MEASURED_S

# While records take less of a subtask than this, an error of the prediction is attributed to the fixed cost.
MIN_VARIABLE_LOAD = 0.03
MAX_FIXED_LOAD = 0.2
MIN_RATE_CONTRAST = 1.5  # between two input rates that separate the two costs
# An interval is an outlier if it misses the predicted busy time by both of these.
COST_STEP_FRACTION = 0.25
COST_STEP_BUSY_FRACTION = 0.1
# Consecutive intervals that confirm a finding. A stall resembles several findings, and can span two intervals.
CONFIRMING_INTERVAL_COUNT = 3
# Below this fraction of its rate, a busy operator is paused, as by garbage collection, for at most this time.
PAUSE_RATE_FRACTION = 0.02
MAX_PAUSE_S = 10.0


class OperatorCost(msgspec.Struct, frozen=True, gc=False):
    """Busy seconds per second = fixed_load * parallelism + cost_s * input rate, without the work of firings."""

    cost_s: float = 0.0
    fixed_load: float = 0.0
    output_ratio: float = 0.0
    input_rate: float = 0.0  # smoothed
    busy_fraction: float = 0.0  # smoothed; includes the work of firings
    parallelism: int = 0  # at which the values above were measured
    measured_s: float = 0.0  # since the parallelism or the cost last changed
    outlier_count: int = 0  # consecutive; negative if they were less busy than predicted
    # Smoothed rates of the records received, and of those that the upstream operators emitted.
    received_rate: float = 1.0
    offered_rate: float = 1.0
    load: float = 0.0  # busy_fraction without the work of firings
    anchor: tuple[float, float] | None = None  # an earlier (input_rate, load) at this parallelism
    # (duration_s, busy seconds per subtask beyond the prediction) since key groups moved, while caches may be cold.
    warm_up: tuple[float, float] | None = None
    pause_s: float = 0.0  # for how long the operator has been busy with nearly no progress

    def add_interval(self, config: JobConfig, interval: Interval, parallelism: int) -> "OperatorCost":
        """Keep the earlier cost through a pause, and after a move until a higher one lasts or exceeds the slack."""
        is_paused = (
            interval.records_in < PAUSE_RATE_FRACTION * self.input_rate * interval.duration_s
            and interval.busy_s - interval.firing_busy_s > MAX_FIXED_LOAD * interval.duration_s * parallelism
        )
        if is_paused and self.pause_s + interval.duration_s <= MAX_PAUSE_S:
            return replace(self, pause_s=self.pause_s + interval.duration_s)
        warm_up = (0.0, 0.0) if interval.starts_generation and self.cost_s else self.warm_up
        if warm_up:
            predicted_s = self.fixed_load * interval.duration_s * parallelism + self.cost_s * interval.records_in
            excess_s = (interval.busy_s - interval.firing_busy_s - predicted_s) / parallelism
            warm_up = (warm_up[0] + interval.duration_s, warm_up[1] + excess_s)
            if (
                excess_s > MIN_VARIABLE_LOAD * interval.duration_s
                and warm_up[0] < config.timing.smoothing_s
                and warm_up[1] < config.slack_s
            ):
                return replace(self, warm_up=warm_up)
        cost = self._fit_interval(interval, parallelism, config.timing.smoothing_s)
        return replace(cost, pause_s=MAX_PAUSE_S) if is_paused else cost

    def _fit_interval(self, interval: Interval, parallelism: int, smoothing_s: float) -> "OperatorCost":
        duration_s, elapsed_s = interval.duration_s, interval.duration_s * parallelism
        rate, load = interval.records_in / elapsed_s, max(interval.busy_s - interval.firing_busy_s, 0.0) / elapsed_s
        predicted = self.fixed_load + self.cost_s * rate
        measured_s, outlier_count = self.measured_s if parallelism == self.parallelism else 0.0, 0
        tolerance = max(COST_STEP_BUSY_FRACTION, COST_STEP_FRACTION * predicted)
        if abs(load - predicted) > tolerance and measured_s >= MIN_MEASURED_S and self.cost_s:
            direction = 1 if load > predicted else -1
            outlier_count = direction + self.outlier_count * (direction * self.outlier_count > 0)
            if abs(outlier_count) == CONFIRMING_INTERVAL_COUNT:
                measured_s, outlier_count = 0.0, 0
            else:
                load = min(load, predicted + tolerance)
        weight = duration_s / (min(measured_s, smoothing_s) + duration_s)
        variable_load = max(load - self.fixed_load, self.cost_s * rate)
        is_idle = load < MAX_FIXED_LOAD and (not rate or (self.cost_s > 0 and variable_load < MIN_VARIABLE_LOAD))
        smoothed_load = self.load + weight * (load - self.load)
        fixed_load = max(min(self.fixed_load + weight * is_idle * (load - predicted), smoothed_load), 0.0)
        input_rate = self.input_rate + weight * (rate * parallelism - self.input_rate)
        cost_s, output_ratio = self.cost_s, self.output_ratio
        if rate:
            # Intervals count by their records, so a nearly idle one says little.
            record_weight = weight * rate * parallelism / input_rate
            if not (is_idle and fixed_load):
                cost_s = max(cost_s + record_weight * (load - predicted) / rate, 0.0)
            if not interval.fired_count:
                output_ratio += record_weight * (interval.records_out / interval.records_in - output_ratio)
        anchor = self.anchor if parallelism == self.parallelism else None
        if anchor is None or not anchor[0] / MIN_RATE_CONTRAST <= input_rate <= anchor[0] * MIN_RATE_CONTRAST:
            if anchor and (line := _find_cost_line(anchor, (input_rate, smoothed_load))):
                fixed_load, cost_s = line[0], line[1] * parallelism
            anchor = (input_rate, smoothed_load) if measured_s >= MIN_MEASURED_S else None
        return OperatorCost(
            cost_s,
            fixed_load,
            output_ratio,
            input_rate,
            self.busy_fraction + weight * (interval.busy_s / elapsed_s - self.busy_fraction),
            parallelism,
            measured_s + duration_s,
            outlier_count,
            self.received_rate,
            self.offered_rate,
            smoothed_load,
            anchor,
        )

    def add_edge_counts(self, interval: Interval, offered_count: float, smoothing_s: float) -> "OperatorCost":
        if not offered_count:
            return self
        total_s = smoothing_s + interval.duration_s
        return replace(
            self,
            received_rate=(smoothing_s * self.received_rate + interval.records_in) / total_s,
            offered_rate=(smoothing_s * self.offered_rate + offered_count) / total_s,
        )


def _find_cost_line(first: tuple[float, float], second: tuple[float, float]) -> tuple[float, float] | None:
    """Return (intercept, slope) through two (input rate, load), unless noise or a change of the cost explains them."""
    slope = (second[1] - first[1]) / (second[0] - first[0])
    intercept = second[1] - slope * second[0]
    is_plausible = slope > 0 and abs(second[1] - first[1]) > MIN_VARIABLE_LOAD and 0 <= intercept <= MAX_FIXED_LOAD
    return (intercept, slope) if is_plausible else None
