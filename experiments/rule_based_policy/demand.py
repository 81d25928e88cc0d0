"""Combines the trend, the daily pattern and the schedules into the loads that a decision compares."""

import math
from typing import NamedTuple

import msgspec

from experiments.rule_based_policy.job_model import GroupLoads, JobModel
from experiments.rule_based_policy.operator_model import MIN_MEASURED_S

# A scale-up leads a rising trend by up to this share of the band's width, and a scale-down leads a falling one up to
# the band's upper limit. Utilization then crosses the target between two rescales, so that its mean is near the target.
RISE_LEAD_SHARE = 0.5
# A scale-down relies on this share of the fall that is forecast until it completes, up to the band's width.
FALL_LEAD_SHARE = 0.5
TREND_HORIZON_CURVE_S = 2400.0
MAX_TREND_FACTOR = 2.0
NOISE_DEVIATIONS = 4.0
DECISION_DELAY_S = MIN_MEASURED_S + 1.0  # after a rescale, until its costs are measured and reported
# Steps in a source with a smaller share of the arrivals do not delay a scale-down.
MIN_SOURCE_SHARE = 0.05
SCHEDULE_MARGIN_S = 5.0
# A pause within this share of the freshness target is free. Each further second costs PAUSE_WEIGHT seconds of the job.
FREE_PAUSE_SHARE = 0.2
PAUSE_WEIGHT = 5.0


class Demand(msgspec.Struct):
    current: GroupLoads
    denoised: GroupLoads  # as forecast, but with each steady source at its long-term mean
    sustained: GroupLoads  # a lower estimate for when a scale-up would be ready; compared with the band's upper limit
    peak: GroupLoads  # the highest expected until then; compared with the band's risk limit
    scheduled: GroupLoads  # compared with the target
    scale_up: GroupLoads  # what a scale-up sizes for
    scale_down: GroupLoads  # what a scale-down sizes for
    is_settled: bool  # False shortly after a step and during a steep fall


class _Rates(NamedTuple):
    """One source's arrival rates for the fields of Demand."""

    current: float
    denoised: float
    sustained: float
    peak: float
    scheduled: float
    required: float  # scale_up without the lead on the trend
    scale_up: float
    scale_down: float


def get_pause_cost_s(model: JobModel) -> float:
    """Return the cost of a rescale's pause, in seconds of the whole job's slots."""
    return PAUSE_WEIGHT * max(model.get_rescale_cost()[1] - FREE_PAUSE_SHARE * model.settings.freshness_target_s, 0.0)


def get_scheduled_rate(model: JobModel, source: str, now_s: float, extra_horizon_s: float = 0.0) -> float:
    """Return the rate that schedules require now. They start early enough for one failed node request."""
    if not model.settings.schedules:
        return 0.0
    end_s = now_s + 2 * model.get_lead_s() + SCHEDULE_MARGIN_S + extra_horizon_s
    schedules = model.settings.schedules
    return max((s.min_rate for s in schedules if s.source == source and s.overlaps(now_s, end_s)), default=0.0)


def estimate_demand(model: JobModel, now_s: float) -> Demand:
    rates = {name: _estimate_rates(model, name, now_s) for name in model.sources}
    current, denoised, sustained, peak, scheduled, required, scale_up, scale_down = (
        model.compute_loads(dict(zip(rates, column, strict=True))) for column in zip(*rates.values(), strict=True)
    )
    # Rounding up already leads a rising trend by half a subtask on average.
    rounding_load = model.band.target / 2
    scale_up = {name: max(load - rounding_load, required[name]) for name, load in scale_up.items()}
    is_settled = all(
        now_s - source.forecast.step_time_s >= model.timing.confirmation_s
        and source.forecast.rate >= source.forecast.slow.level * (1 - model.band.width)
        for source in model.sources.values()
        if source.forecast.recent_peak_rate >= MIN_SOURCE_SHARE * sum(other.current for other in rates.values())
    )
    return Demand(current, denoised, sustained, peak, scheduled, scale_up, scale_down, is_settled)


def _estimate_rates(model: JobModel, source: str, now_s: float) -> _Rates:
    band, timing, lead_s, forecast = model.band, model.timing, model.get_lead_s(), model.sources[source].forecast
    rate, growth = forecast.rate, forecast.get_growth_rate()
    # The band absorbs ordinary noise. Stronger noise widens it, except during a rise.
    error = 0.0 if forecast.is_rising() else forecast.get_relative_error(lead_s)
    noise_margin = max(NOISE_DEVIATIONS * error - band.width, 0.0)
    ready_rate = rate * min(max(1 + growth * lead_s, 0.0), MAX_TREND_FACTOR)
    is_steady = forecast.is_steady()
    surge_rate = 0.0 if is_steady else min(forecast.predict_surge(lead_s), MAX_TREND_FACTOR * rate)
    pattern_rate, later_pattern_rate = (
        forecast.pattern.predict_peak(int((now_s + 2 * lead_s + extra_s) / timing.pattern_bin_s))
        for extra_s in (0.0, timing.reversal_window_s)
    )
    trend_change = growth * TREND_HORIZON_CURVE_S / model.environment.time_scale
    if growth > 0:
        # The second term is the step that minimizes idle capacity plus the cost of the pauses.
        step = max(min(trend_change, RISE_LEAD_SHARE * band.width), math.sqrt(2 * get_pause_cost_s(model) * growth))
        down_rate = min(ready_rate * (1 + step), MAX_TREND_FACTOR * rate)
        up_rate = max(down_rate, min(surge_rate * (1 + step), MAX_TREND_FACTOR * rate))
    else:
        up_rate = rate
        ready_factor = 1 + FALL_LEAD_SHARE * max(growth * model.get_rescale_cost()[0], -band.width)
        down_rate = max(rate, forecast.slow.level) * max(1 + trend_change, ready_factor * band.target / band.upper)
    # A new size must stay within the band until the scale-up after it could be ready.
    next_ready_rate = rate * min(1 + growth * (2 * lead_s + DECISION_DELAY_S), MAX_TREND_FACTOR)
    scheduled_rate = get_scheduled_rate(model, source, now_s)
    required_rate = max(rate, next_ready_rate * band.target / band.upper, surge_rate, pattern_rate, scheduled_rate)
    return _Rates(
        current=rate,
        denoised=forecast.mean_rate if is_steady else ready_rate,
        sustained=ready_rate / (1 + noise_margin) if now_s - forecast.step_time_s >= timing.confirmation_s else 0.0,
        peak=max(max(rate, surge_rate) / (1 + noise_margin / 2), pattern_rate),
        scheduled=scheduled_rate,
        required=required_rate,
        scale_up=up_rate,
        scale_down=max(
            down_rate * (1 + noise_margin / 2),
            forecast.mean_rate * math.sqrt(band.target / band.upper) if is_steady else 0.0,
            forecast.get_outage_rate(),
            max(surge_rate, later_pattern_rate) * band.target / band.upper,
            get_scheduled_rate(model, source, now_s, timing.reversal_window_s),
        ),
    )
