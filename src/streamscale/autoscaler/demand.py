"""Combines the trend, the daily pattern, returning load and schedules into the arrival rates to size for."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig
from streamscale.autoscaler.daily_pattern import BINS_PER_DAY
from streamscale.autoscaler.decision import Constraint, Headroom
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.holds import MAX_RECURRENCE_COUNT, compute_budget_s
from streamscale.autoscaler.settings import DEFAULT_TARGET_UTILIZATION
from streamscale.autoscaler.source_risk import SourceRisk
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.autoscaler.trend import Trend
from streamscale.autoscaler.utilization import MAX_GROWTH_PER_DAY
from streamscale.graph.transfer import estimate_transfer_s

# A rescale without a costly pause leads the trend by at most this fraction of the rate.
MAX_TREND_LEAD = 0.08
STEEP_RISE = 0.08  # of the rate, until a second scale-up could be ready
# Each second of a pause beyond half the slack costs this many seconds of the whole job's slots.
PAUSE_WEIGHT = 5.0
# Two rates within this factor count as one level of traffic with autocorrelated noise.
FLUCTUATION_RATIO = 1.2
MAX_LOADING_RATIO = 4.0  # of the rate that a job with large state is sized for during a rise, to the current one


class SourceDemand(NamedTuple):
    """Arrival rates in records/s."""

    known: float  # the current rate, or a higher one that does not depend on extrapolation
    required: float  # a lower confidence bound for when new nodes would be ready; it causes a scale-up
    planned: float  # what a rescale sizes for
    constraint: Constraint


def get_pause_cost_s(config: JobConfig, estimate: Estimate) -> float:
    """Return the cost of a rescale's pause, in seconds of the whole job's slots."""
    return PAUSE_WEIGHT * max(estimate.get_rescale_cost(config)[1] - config.slack_s / 2, 0.0)


def get_request_lead_s(lead_s: float) -> float:
    """Return how early capacity is requested for load whose time is known. One node request may fail."""
    return 2 * (lead_s + MIN_MEASURED_S)


def _get_loading_rate(config: JobConfig, estimate: Estimate, trend: Trend, headroom: Headroom) -> float:
    """Return the rate to size for so that the added nodes load state as fast as a rise needs their capacity.

    Each node adds capacity at the speed of its link, so a job with large state needs many at once.
    """
    slot_count, rise_s = config.environment.slots_per_node, config.environment.node_startup_s + 2 * trend.duration_s
    absorbed_rate = trend.rate * (headroom.saturation / headroom.target_utilization - 1)
    # A step ends before any node has started.
    if trend.duration_s < config.timing.smoothing_s or (trend.slope - trend.slope_margin) * rise_s <= absorbed_rate:
        return 0.0
    node_load_s = estimate_transfer_s(estimate.subtask_state_bytes * slot_count, slot_count=slot_count)
    return min(trend.rate + trend.slope * node_load_s, MAX_LOADING_RATIO * trend.rate)


def forecast_demand(
    config: JobConfig, estimate: Estimate, risk: SourceRisk, headroom: Headroom, name: str, now_s: float
) -> SourceDemand:
    source, timing, lead_s = estimate.sources[name], config.timing, estimate.get_lead_s(config)
    trend, band_ratio = source.trend, headroom.max_utilization / headroom.target_utilization
    held_rate = risk.held.rate if risk.held else 0.0
    if trend.slope and not trend.slope_margin and trend.rate <= FLUCTUATION_RATIO * held_rate:
        trend = replace(trend, slope=0.0)  # a step to a known level is not extrapolated beyond it
    growth = trend.slope / trend.rate if trend.rate else 0.0
    # A step of sqrt(2 * cost * growth) minimizes the sum of idle capacity and the cost of the rescales.
    step = min(math.sqrt(2 * timing.rescale_cost_s * abs(growth)), MAX_TREND_LEAD)
    if growth > 0:
        # The band adds to the step, since the next scale-up comes only at its top.
        step = max(step - (band_ratio - 1), step / 2, math.sqrt(2 * get_pause_cost_s(config, estimate) * growth))
        led_rate = trend.predict_rate(lead_s) * (1 + min(step, 1.0))
        # The new size must also last until the scale-up after it could be ready.
        horizon_s = get_request_lead_s(lead_s)
        trend_rate = max(led_rate, trend.predict_rate(horizon_s) / band_ratio)
        is_steep = 0 < 2 * trend.slope_margin < trend.slope and growth * horizon_s > STEEP_RISE
        # With nodes that start slowly, this costs node time and avoids no lateness (journal/detector-ablations.md).
        is_steep &= config.environment.node_startup_s <= config.slack_s
        if is_steep and horizon_s <= trend.duration_s <= min(2 * horizon_s, timing.trend_s / 2):
            # A recent rise that has outlasted noise may have accelerated from 0, to twice the slope of its line.
            trend = replace(trend, slope=2 * trend.slope, slope_margin=2 * trend.slope_margin)
            trend_rate = max(trend_rate, trend.predict_rate(horizon_s))
        trend_rate = max(trend_rate, _get_loading_rate(config, estimate, source.trend, headroom))
        # A small scale-up loads its state as long as a large one, and a rise that has just begun can accelerate.
        transfer_s = estimate_transfer_s(estimate.subtask_state_bytes, DEFAULT_TARGET_UTILIZATION)
        trend_rate = max(trend_rate, trend.rate * min(1 + MAX_GROWTH_PER_DAY * 2 * transfer_s / timing.day_s, 1.5))
    else:
        trend_rate = trend.rate * max(1 - step, 1 / math.sqrt(band_ratio))

    trend_rate = max(trend_rate, min(trend.rate + trend.margin, trend.rate / headroom.target_utilization) / band_ratio)
    # A small fall that is no lasting trend is probably noise.
    if (peak_rate := trend.get_unexplained_peak(timing.reversal_window_s)) <= FLUCTUATION_RATIO * trend.rate:
        trend_rate = max(trend_rate, peak_rate / math.sqrt(band_ratio))

    def get_pattern_rate(until_s: float, budget_ratio: float = 1.0) -> float:
        pattern, until_days = source.pattern, until_s / timing.day_s
        hold_s = get_request_lead_s(lead_s) + timing.day_s / BINS_PER_DAY
        # A rise on one day can be an incident. One at the same time on two days or in two weeks is no coincidence.
        predictions = (
            (pattern.predict_peak(until_days), 1 if len(pattern.past_days) == 1 else MAX_RECURRENCE_COUNT),
            (pattern.predict_weekly_peak(until_days), MAX_RECURRENCE_COUNT),
        )
        expected_rate = 0.0
        for rate, recurrence_count in predictions:
            if rate > max(FLUCTUATION_RATIO * trend.rate, expected_rate):
                budget = risk.mean_rate.value * compute_budget_s(lead_s, recurrence_count) * budget_ratio
                expected_rate = rate if (rate - trend.rate) * hold_s <= budget else expected_rate
        return expected_rate

    def get_scheduled_rate(until_s: float) -> float:
        schedules = config.settings.schedules
        return max([s.min_rate for s in schedules if s.source == name and s.overlaps(now_s, until_s)], default=0.0)

    # Capacity that is needed again within the reversal window is not given up.
    request_horizon_s = now_s + get_request_lead_s(lead_s)
    retention_horizon_s = request_horizon_s + timing.reversal_window_s
    scheduled_rate = get_scheduled_rate(request_horizon_s)
    expected_rate = max(held_rate, get_pattern_rate(request_horizon_s))
    # So that noise does not undo it, capacity for the pattern is given up only if it costs twice its budget.
    retained_rate = max(get_pattern_rate(request_horizon_s, 2), get_pattern_rate(retention_horizon_s, 2) / band_ratio)
    candidates: dict[Constraint, float] = {
        "demand": trend_rate,
        "schedule": get_scheduled_rate(retention_horizon_s),
        "returning_load": held_rate,
        "daily_pattern": retained_rate,
    }
    constraint = max(candidates, key=candidates.__getitem__)
    # A backlog shows that a high estimate is not noise. A slope's error is multiplied, so it needs a larger backlog.
    required_rate = max(
        trend.predict_rate(lead_s, source.lag_s <= STEADY_LAG_S, source.lag_s <= config.slack_s),
        expected_rate,
        scheduled_rate * math.sqrt(band_ratio),
    )
    return SourceDemand(
        max(trend.rate, expected_rate, scheduled_rate), required_rate, candidates[constraint], constraint
    )
