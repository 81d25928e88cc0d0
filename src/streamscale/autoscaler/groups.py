"""Estimates how a forward group's capacity departs from linear: contention, skew, and waits that busy time omits."""

import math
from typing import NamedTuple

import msgspec

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.costs import COST_STEP_BUSY_FRACTION
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.external_limit import (
    CONFIRMATION_S,
    SATURATED_BUSY_FRACTION,
    LimitDetector,
    limit_evidence_s,
)
from streamscale.autoscaler.holds import compute_budget_s
from streamscale.autoscaler.timing import MIN_MEASURED_S

MAX_COST_EXPONENT = 0.6  # a larger one means an external limit or a change of the cost
# The weight of the earlier estimate of the exponent, as a squared logarithm of a parallelism ratio.
EXPONENT_PRIOR_WEIGHT = 0.1


class Gauges(NamedTuple):
    """The busy fractions of a group's mean subtask, busiest subtask and busiest key group."""

    mean: float
    busiest: float
    hottest: float

    def scale_subtask_loads(self, ratio: float) -> "Gauges":
        """Return the gauges after the parallelism is divided by ratio. That changes no key group's load."""
        return Gauges(ratio * self.mean, ratio * self.busiest, self.hottest)

    def remove_noise(self, tail_work_s: float, parallelism: int) -> "Gauges":
        """Lower busiest by the expected maximum of the subtasks' random slow calls, which no rebalance evens out."""
        noise = math.sqrt(2 * math.log(parallelism) * tail_work_s / parallelism / CONFIRMATION_S)
        return self._replace(busiest=max(self.busiest - noise, min(self.busiest, self.mean)))


class Contention(msgspec.Struct, frozen=True, gc=False):
    """The cost per record is proportional to parallelism ** exponent."""

    exponent: float = 0.0
    # Of the last measurement in which the fixed cost did not hide the cost per input record.
    parallelism: int = 0
    cost_s: float = 0.0
    # (exponent, parallelism, cost_s) before the last change of the parallelism.
    previous: tuple[float, int, float] | None = None

    def add_cost(self, parallelism: int, load: float, input_rate: float) -> "Contention":
        if load <= 0 or input_rate <= 0:
            return Contention(self.exponent)
        exponent, cost_s, previous = self.exponent, load / input_rate, self.previous
        if previous and self.parallelism == parallelism:
            # A cost that falls again after a scale-up was that of cold caches, also if it leaves the group nearly idle.
            exponent = min(exponent, _fit_exponent(previous, parallelism, cost_s))
        if load <= COST_STEP_BUSY_FRACTION * parallelism:
            return Contention(exponent)
        if self.parallelism not in (0, parallelism):
            previous = (exponent, self.parallelism, self.cost_s)
            exponent = _fit_exponent(previous, parallelism, cost_s)
        return Contention(exponent, parallelism, cost_s, previous)


def _fit_exponent(previous: tuple[float, int, float], parallelism: int, cost_s: float) -> float:
    exponent, previous_parallelism, previous_cost_s = previous
    size_change = math.log(parallelism / previous_parallelism)
    measured = math.log(cost_s / previous_cost_s) / size_change
    if abs(measured) < MAX_COST_EXPONENT:
        exponent += (measured - exponent) / (1 + EXPONENT_PRIOR_WEIGHT / size_change**2)
    return max(exponent, 0.0)


class Skew(msgspec.Struct, frozen=True):
    gauges: Gauges = Gauges(0.0, 0.0, 0.0)  # smoothed, in this generation
    residual: float = 1.0  # the busiest subtask's load over the mean, as far as rebalancing leaves it
    overloaded_s: float = 0.0  # for how long more skew than that has overloaded one subtask

    @property
    def needs_rebalance(self) -> bool:
        return self.overloaded_s >= CONFIRMATION_S

    def add_gauges(
        self,
        config: JobConfig,
        headroom: Headroom,
        sample: Gauges,
        duration_s: float,
        is_reassigned: bool,
        is_bottleneck: bool,
    ) -> "Skew":
        weight, (mean, busiest, hottest) = duration_s / (duration_s + MIN_MEASURED_S * (not is_reassigned)), self.gauges
        mean += weight * (sample.mean - mean)
        busiest += weight * (sample.busiest - busiest)
        hottest += weight * (sample.hottest - hottest)
        skew = max(busiest / max(mean, hottest, COST_STEP_BUSY_FRACTION), 1.0) if sample.mean else self.residual
        if self.needs_rebalance and (is_reassigned or not config.environment.can_rebalance):
            # Key-group loads are averages, so the first rebalance after a change sees only a part of it.
            accepted_share = 1 / 2 if config.environment.can_rebalance else 1.0
        else:
            accepted_share = duration_s / (duration_s + config.timing.reversal_window_s)
        residual = min(self.residual + accepted_share * (skew - self.residual), skew)
        limit = headroom.max_busiest_utilization
        is_overloaded = (busiest > limit or is_bottleneck) and skew * min(
            headroom.target_utilization, headroom.max_utilization / residual
        ) > limit
        overloaded_s = self.overloaded_s + limit_evidence_s(duration_s) if is_overloaded and not is_reassigned else 0.0
        return Skew(Gauges(mean, busiest, hottest), residual, overloaded_s)


class Saturation(msgspec.Struct, frozen=True, gc=False):
    """The busy fraction at which the group's subtasks are saturated, as when they wait for fetches or a core."""

    busy_fraction: float = 1.0
    expiry_time_s: float = 0.0
    parallelism: int = 0  # at which the job last fell behind

    def add_busy_fraction(self, time_s: float, busiest_fraction: float) -> "Saturation":
        """A subtask that is clearly busier shows that the waits have ended, as after a move to a core of its own."""
        has_ended = time_s >= self.expiry_time_s or busiest_fraction > self.busy_fraction + COST_STEP_BUSY_FRACTION
        if self.busy_fraction < 1 and (has_ended or busiest_fraction >= SATURATED_BUSY_FRACTION):
            return Saturation(1.0, min(self.expiry_time_s, time_s))
        return self

    def add_finding(
        self, config: JobConfig, time_s: float, busy_fraction: float, parallelism: int, lead_s: float
    ) -> "Saturation":
        """It is kept for as long as the lateness of its return is worth, and longer if it has returned before."""
        window_s = config.timing.reversal_window_s
        has_returned = 0 < self.expiry_time_s <= time_s < self.expiry_time_s + window_s
        lifetime_s = window_s if has_returned else min(compute_budget_s(lead_s + CONFIRMATION_S), window_s)
        return Saturation(busy_fraction, max(self.expiry_time_s, time_s + lifetime_s), parallelism)


class LargeKeyGroups(msgspec.Struct, frozen=True, gc=False):
    """The key groups of at least LARGE_KEY_GROUP_SLOTS, without the busiest one's excess over the others."""

    key_group_count: int = 0
    share: float = 0.0  # of the forward group's load, in each


class GroupEstimate(msgspec.Struct, frozen=True):
    parallelism: int = 0
    measured_s: float = 0.0  # at this parallelism
    contention: Contention = Contention()
    skew: Skew = Skew()
    saturation: Saturation = Saturation()
    detector: LimitDetector = LimitDetector()
    large_key_groups: LargeKeyGroups = LargeKeyGroups()

    @property
    def hot_share(self) -> float:
        """The share of the group's load that is in its busiest key group."""
        mean, _, hottest = self.skew.gauges
        return min(hottest / mean / self.parallelism, 1.0) if mean else 0.0

    def is_measured_at(self, parallelism: int) -> bool:
        """Return whether a rescale may rely on the group's costs."""
        return self.parallelism == parallelism and self.measured_s >= MIN_MEASURED_S and not self.detector.is_comparing
