"""Combines the trend, the daily pattern, returning load and schedules into the arrival rates to size for."""

import math
from typing import NamedTuple

from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig
from streamscale.autoscaler.daily_pattern import SIMILAR_LOAD_RATIO
from streamscale.autoscaler.decision import Constraint, Headroom
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.timing import MIN_MEASURED_S

# A rescale without a costly pause leads the trend by at most this fraction of the rate.
MAX_TREND_LEAD = 0.08
# Each second of a pause beyond half the slack costs this many seconds of the whole job's slots.
PAUSE_WEIGHT = 5.0


class SourceDemand(NamedTuple):
    """Arrival rates in records/s."""

    known: float  # the current rate, or a higher one that does not depend on extrapolation
    required: float  # a lower confidence bound for when new nodes would be ready; it causes a scale-up
    planned: float  # what a rescale sizes for
    constraint: Constraint


def get_pause_cost_s(config: JobConfig, estimate: Estimate) -> float:
    """Return the cost of a rescale's pause, in seconds of the whole job's slots."""
    return PAUSE_WEIGHT * max(estimate.get_rescale_cost(config)[1] - config.slack_s / 2, 0.0)


def get_notice_s(lead_s: float) -> float:
    """Return how early capacity is requested for load whose time is known. One node request may fail."""
    return 2 * (lead_s + MIN_MEASURED_S)


def forecast_demand(config: JobConfig, estimate: Estimate, headroom: Headroom, name: str, now_s: float) -> SourceDemand:
    source, timing, lead_s = estimate.sources[name], config.timing, estimate.get_lead_s(config)
    trend, band_ratio = source.trend, headroom.max_utilization / headroom.target_utilization
    growth = trend.slope / trend.rate if trend.rate else 0.0
    # A step of sqrt(2 * cost * growth) minimizes the sum of idle capacity and the cost of the rescales.
    step = min(math.sqrt(2 * timing.rescale_cost_s * abs(growth)), MAX_TREND_LEAD)
    if growth > 0:
        step = max(step, math.sqrt(2 * get_pause_cost_s(config, estimate) * growth))
        led_rate = trend.predict_rate(lead_s) * (1 + min(step, 1.0))
        # The new size must also last until the scale-up after it could be ready.
        trend_rate = max(led_rate, trend.predict_rate(get_notice_s(lead_s)) / band_ratio)
    else:
        trend_rate = trend.rate * max(1 - step, 1 / math.sqrt(band_ratio))

    trend_rate = max(trend_rate, min(trend.rate + trend.margin, trend.rate / headroom.target_utilization) / band_ratio)
    # Traffic wanders, so a small fall that is no lasting trend is likely to be undone.
    if (peak_rate := trend.get_unexplained_peak(timing.reversal_window_s)) <= SIMILAR_LOAD_RATIO * trend.rate:
        trend_rate = max(trend_rate, peak_rate / math.sqrt(band_ratio))

    def get_pattern_rate(until_s: float) -> float:
        rate = source.pattern.predict_peak(until_s / timing.day_s)
        return rate if rate > SIMILAR_LOAD_RATIO * trend.rate else 0.0

    def get_scheduled_rate(until_s: float) -> float:
        schedules = config.settings.schedules
        return max([s.min_rate for s in schedules if s.source == name and s.overlaps(now_s, until_s)], default=0.0)

    # Capacity that is needed again within the reversal window is not given up.
    soon_s = now_s + get_notice_s(lead_s)
    later_s = soon_s + timing.reversal_window_s
    scheduled_rate = get_scheduled_rate(soon_s)
    expected_rate = max(source.returning_rate, get_pattern_rate(soon_s))
    candidates: dict[Constraint, float] = {
        "demand": trend_rate,
        "schedule": get_scheduled_rate(later_s),
        "returning_load": source.returning_rate,
        "daily_pattern": max(expected_rate, get_pattern_rate(later_s) / band_ratio),
    }
    constraint = max(candidates, key=candidates.__getitem__)
    # A backlog shows that a high estimate is not noise.
    required_rate = max(
        trend.predict_rate(lead_s, is_lower_bound=source.lag_s <= STEADY_LAG_S),
        expected_rate,
        scheduled_rate * math.sqrt(band_ratio),
    )
    return SourceDemand(
        max(trend.rate, expected_rate, scheduled_rate), required_rate, candidates[constraint], constraint
    )
