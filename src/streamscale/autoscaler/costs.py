"""Estimates one operator's cost per input record, fixed cost and output ratio."""

import math

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.cost_rise import CostRise
from streamscale.autoscaler.samples import Interval
from streamscale.autoscaler.steps import CONFIRMING_INTERVAL_COUNT, StepDetector
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.autoscaler.warm_up import MIN_COST_RECORD_COUNT, WarmUp

# While records take less of a subtask than this, an error of the prediction is attributed to the fixed cost.
MIN_VARIABLE_LOAD = 0.03
MAX_FIXED_LOAD = 0.2
MIN_RATE_CONTRAST = 1.5  # between two input rates that separate the two costs
# An interval is an outlier if it misses the predicted busy time by both of these.
COST_STEP_FRACTION = 0.25
COST_STEP_BUSY_FRACTION = 0.1
COMMON_NOISE_FRACTION = 0.15  # the busy time of all subtasks varies by this much together, as on a busy machine
COST_PRECISION = 0.1  # a smaller relative error of the cost causes no rescale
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
    cost_steps: StepDetector = StepDetector()  # of the busy seconds
    # Smoothed rates of the records received, and of those that the upstream operators emitted.
    received_rate: float = 1.0
    offered_rate: float = 1.0
    load: float = 0.0  # busy_fraction without the work of firings
    anchor: tuple[float, float] | None = None  # an earlier (input_rate, load) at this parallelism
    # (duration_s, busy seconds per subtask beyond the prediction) since key groups moved, while caches may be cold.
    warm_up: tuple[float, float] | None = None
    pause_s: float = 0.0  # for how long the operator has been busy with nearly no progress
    known_warm_up: WarmUp = WarmUp()
    record_count: float = 0.0  # of all measured intervals
    ratio_steps: StepDetector = StepDetector()  # of the output records
    rise: CostRise = CostRise()

    def has_few_records(self, smoothing_s: float) -> bool:
        return self.record_count < MIN_COST_RECORD_COUNT and self.measured_s < smoothing_s / 2

    def is_overestimated(self, smoothing_s: float) -> bool:
        """Return whether cost_s is probably too high for a scale-up to rely on it."""
        steps = self.cost_steps
        is_falling = (
            2 * steps.observed_sum < steps.predicted_sum and steps.outlier_count < 2 * CONFIRMING_INTERVAL_COUNT
        )
        return (self.has_few_records(smoothing_s) and self.load > MAX_FIXED_LOAD) or is_falling

    def get_tail_work_s(self) -> float:
        """Return the busy slots times the duration of the call that a busy subtask is typically in."""
        load = self.load * self.parallelism
        return load * max(self.cost_steps.dispersion - COMMON_NOISE_FRACTION**2 * load, 0.0)

    def begin_execution(self, config: JobConfig, parallelism: int) -> "OperatorCost":
        """Expect cold caches. A rollback and a restart empty them, as a move of key groups does."""
        warm_up = (0.0, 0.0) if self.cost_s else None
        is_rising = parallelism > self.parallelism and self.rise.is_in_progress(self.cost_s)
        known = self.known_warm_up.begin_execution(config, parallelism != self.parallelism, is_rising)
        steps = self.cost_steps
        if self.known_warm_up.is_expected and steps.observed_sum > steps.predicted_sum:
            steps = steps.discard_outliers()  # misses could confirm a rise, but not a fall
        return replace(self, warm_up=warm_up, known_warm_up=known, cost_steps=steps)

    def add_interval(self, config: JobConfig, interval: Interval, parallelism: int) -> "OperatorCost":
        busy_s = interval.busy_s - interval.firing_busy_s - self.fixed_load * interval.duration_s * parallelism
        excess_s = busy_s - self.cost_s * interval.records_in
        has_misses = excess_s > max(COST_STEP_FRACTION * busy_s, MIN_VARIABLE_LOAD * interval.duration_s)
        known = self.known_warm_up.add_interval(config, interval, parallelism, busy_s, excess_s * has_misses)
        if known.is_active:
            return replace(self, known_warm_up=known)
        cost = self._filter_interval(config, interval, parallelism, excess_s)
        if excess_s <= COST_PRECISION * busy_s:  # otherwise cost_s can be low only because it is outdated
            known = known.compare_cost(config, cost.cost_s, cost.cost_steps)
        if known.is_expected and not known.is_overdue(config):
            # Caches that fill raise the rate more than the load, so a line through two loads has a false intercept.
            cost = replace(cost, anchor=None)
            if not self.known_warm_up.is_expected and cost.input_rate:  # such a line can have been fitted already
                fixed_cost_s = cost.fixed_load * cost.parallelism / cost.input_rate
                cost = replace(cost, cost_s=cost.cost_s + fixed_cost_s, fixed_load=0.0)
        rise = self.rise.add_interval(config, interval, cost.cost_s, busy_s, excess_s)
        return replace(cost, known_warm_up=known, rise=rise)

    def _filter_interval(
        self, config: JobConfig, interval: Interval, parallelism: int, excess_s: float
    ) -> "OperatorCost":
        """Keep the earlier cost through a pause, and after a move until a higher one lasts or exceeds the slack."""
        is_paused = (
            interval.records_in < PAUSE_RATE_FRACTION * self.input_rate * interval.duration_s
            and interval.busy_s - interval.firing_busy_s > MAX_FIXED_LOAD * interval.duration_s * parallelism
            and not (interval.records_in and excess_s < self.cost_steps.get_tolerance(interval.busy_s))
        )
        if is_paused and self.pause_s + interval.duration_s <= MAX_PAUSE_S:
            return replace(self, pause_s=self.pause_s + interval.duration_s)
        if warm_up := self.warm_up:
            warm_up = (warm_up[0] + interval.duration_s, warm_up[1] + excess_s / parallelism)
            if (
                excess_s > MIN_VARIABLE_LOAD * interval.duration_s * parallelism
                and warm_up[0] < config.timing.smoothing_s
                and warm_up[1] < config.slack_s
            ):
                return replace(self, warm_up=warm_up)
        cost = self._fit_interval(config, interval, parallelism)
        return replace(cost, pause_s=MAX_PAUSE_S) if is_paused else cost

    def _fit_interval(self, config: JobConfig, interval: Interval, parallelism: int) -> "OperatorCost":
        smoothing_s = config.timing.smoothing_s
        duration_s, elapsed_s = interval.duration_s, interval.duration_s * parallelism
        rate, load = interval.records_in / elapsed_s, max(interval.busy_s - interval.firing_busy_s, 0.0) / elapsed_s
        predicted = self.fixed_load + self.cost_s * rate
        # One interval replaces the cost only as far as it is precise. This much time averages the noise out.
        averaging_s = self.cost_steps.dispersion / max(self.load * self.parallelism, 1.0) / COST_PRECISION**2
        retained_s = smoothing_s if self.known_warm_up.cold_s else averaging_s  # the last misses do not replace it
        measured_s = self.measured_s if parallelism == self.parallelism else min(self.measured_s, retained_s)
        cost_s, fixed_load, steps = self.cost_s, self.fixed_load, self.cost_steps.discard_outliers()
        if measured_s >= MIN_MEASURED_S and cost_s:
            tolerance = max(COST_STEP_BUSY_FRACTION, COST_STEP_FRACTION * predicted)
            steps = self.cost_steps.add_value(
                load * elapsed_s, predicted * elapsed_s, self.load * elapsed_s, abs(load - predicted) > tolerance
            )
            if steps.has_step:
                measured_s = min(averaging_s, steps.outlier_count / 2 * duration_s)
                step_ratio = steps.observed_sum / steps.predicted_sum if rate else 1.0
                cost_s, fixed_load = cost_s * step_ratio, fixed_load * min(step_ratio, 1.0)
                predicted, steps = fixed_load + cost_s * rate, steps.discard_outliers()
            else:
                load = min(load, predicted + max(tolerance, steps.get_tolerance(load * elapsed_s) / elapsed_s))
        weight = duration_s / (min(measured_s, smoothing_s) + duration_s)
        variable_load = max(load - fixed_load, self.cost_s * rate)
        is_idle = load < MAX_FIXED_LOAD and (not rate or (self.cost_s > 0 and variable_load < MIN_VARIABLE_LOAD))
        smoothed_load = self.load + weight * (load - self.load)
        fixed_load = max(min(fixed_load + weight * is_idle * (load - predicted), smoothed_load), 0.0)
        input_rate = self.input_rate + weight * (rate * parallelism - self.input_rate)
        output_ratio, ratio_steps = self.output_ratio, self.ratio_steps
        if rate:
            # Intervals count by their records, so a nearly idle one says little.
            record_weight = weight * rate * parallelism / input_rate
            if not (is_idle and fixed_load):
                cost_s = max(cost_s + record_weight * (load - predicted) / rate, 0.0)
            if not interval.fired_count:
                output_ratio, ratio_steps = self._fit_output_ratio(config, interval, record_weight)
        anchor = self.anchor if parallelism == self.parallelism else None
        if anchor is None or not anchor[0] / MIN_RATE_CONTRAST <= input_rate <= anchor[0] * MIN_RATE_CONTRAST:
            load_error = steps.get_tolerance(smoothed_load) / math.sqrt(parallelism * MIN_MEASURED_S)
            if anchor and (line := _find_cost_line(anchor, (input_rate, smoothed_load), load_error)):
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
            steps,
            self.received_rate,
            self.offered_rate,
            smoothed_load,
            anchor,
            record_count=self.record_count + interval.records_in,
            ratio_steps=ratio_steps,
        )

    def _fit_output_ratio(self, config: JobConfig, interval: Interval, weight: float) -> tuple[float, StepDetector]:
        """Follow a rise at once if it outlasts the slack. A fall causes no lag, so it is only smoothed."""
        count, predicted = interval.records_out, self.output_ratio * interval.records_in
        steps, mean = self.ratio_steps, self.output_ratio * self.input_rate * interval.duration_s
        if self.record_count:
            steps = steps.add_value(count, predicted, mean, abs(count - predicted) > COST_STEP_FRACTION * predicted)
        if steps.has_step and steps.outlier_count * interval.duration_s > config.slack_s:
            # The first outlier can contain the step, so the last counts as far as it exceeds the noise.
            pooled = predicted * steps.observed_sum / steps.predicted_sum if steps.predicted_sum else 0.0
            predicted = max(predicted, min(pooled, count), count - steps.get_tolerance(count))
            steps = steps.discard_outliers()
        return (predicted + weight * (count - predicted)) / interval.records_in, steps

    def add_edge_counts(self, interval: Interval, offered_count: float, smoothing_s: float) -> "OperatorCost":
        if not offered_count:
            return self
        total_s = smoothing_s + interval.duration_s
        return replace(
            self,
            received_rate=(smoothing_s * self.received_rate + interval.records_in) / total_s,
            offered_rate=(smoothing_s * self.offered_rate + offered_count) / total_s,
        )


def _find_cost_line(
    first: tuple[float, float], second: tuple[float, float], load_error: float
) -> tuple[float, float] | None:
    """Return (intercept, slope) through two (input rate, load), unless noise or a change of the cost explains them."""
    slope = (second[1] - first[1]) / (second[0] - first[0])
    intercept = second[1] - slope * second[0]
    is_plausible = (
        slope > 0
        and abs(second[1] - first[1]) > max(MIN_VARIABLE_LOAD, load_error)
        and 0 <= intercept <= MAX_FIXED_LOAD
    )
    return (intercept, slope) if is_plausible else None
