"""Combines the trend, the daily pattern and the schedules into the loads that a decision compares."""

import math

import msgspec

from streamscale.autoscaler.job_model import GroupLoads, JobModel, SourceRates

# A rescale leads a rising or falling trend by up to these shares of the band's width. Utilization then crosses
# the target halfway to the next rescale, so that its mean is the target.
RISE_LEAD_SHARE = 0.6
FALL_LEAD_SHARE = 0.5
TREND_HORIZON_CURVE_S = 2400.0
MAX_TREND_FACTOR = 2.0
SCHEDULE_MARGIN_S = 5.0
# A pause within this share of the freshness target is free. Each further second costs PAUSE_WEIGHT seconds of the job.
FREE_PAUSE_SHARE = 0.2
PAUSE_WEIGHT = 5.0


class Demand(msgspec.Struct):
    current: GroupLoads
    sustained: GroupLoads  # a lower estimate for when a scale-up would be ready; compared with the band's upper limit
    peak: GroupLoads  # the highest expected until then; compared with the band's risk limit
    scheduled: GroupLoads  # compared with the target
    scale_up: GroupLoads  # what a scale-up sizes for
    scale_down: GroupLoads  # what a scale-down sizes for
    is_settled: bool  # False shortly after a step and during a steep fall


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
    band, timing, lead_s = model.band, model.timing, model.get_lead_s()
    horizon_s = TREND_HORIZON_CURVE_S / model.environment.time_scale
    columns: list[SourceRates] = [{}, {}, {}, {}, {}, {}]
    is_settled = True
    for name, source in model.sources.items():
        forecast = source.forecast
        rate, growth, error = forecast.rate, forecast.get_growth_rate(), forecast.get_relative_error()
        is_confirmed = now_s - forecast.step_time_s >= timing.confirmation_s
        ready_rate = rate * min(max(1 + growth * lead_s, 0.0), MAX_TREND_FACTOR)
        expected_peak = max(
            min(forecast.predict_surge(lead_s), MAX_TREND_FACTOR * rate),
            forecast.pattern.predict_peak(int((now_s + 2 * lead_s) / timing.pattern_bin_s)),
        )
        scheduled_rate = get_scheduled_rate(model, name, now_s)
        if growth > 0:
            # The second term is the step that minimizes idle capacity plus the cost of the pauses.
            step = max(
                min(growth * horizon_s, RISE_LEAD_SHARE * band.width), math.sqrt(2 * get_pause_cost_s(model) * growth)
            )
            up_rate = down_rate = max(ready_rate * min(1 + step, MAX_TREND_FACTOR), rate)
        else:
            up_rate = rate
            down_rate = max(rate, forecast.slow.level) * (1 + max(growth * horizon_s, -FALL_LEAD_SHARE * band.width))
        later_s = now_s + 2 * lead_s + timing.reversal_window_s
        down_rate = max(
            down_rate * (1 + max(2 * error - band.width / 2, 0.0)),
            forecast.get_outage_rate(),
            max(expected_peak, forecast.pattern.predict_peak(int(later_s / timing.pattern_bin_s)))
            * band.target
            / band.upper,
            get_scheduled_rate(model, name, now_s, timing.reversal_window_s),
        )
        if not is_confirmed or rate < forecast.slow.level * (1 - band.width):
            is_settled = False
        values = (
            rate,
            ready_rate * max(1 - error, 0.0) if is_confirmed else 0.0,
            max(rate * max(1 - error, 0.0), expected_peak),
            scheduled_rate,
            max(up_rate, expected_peak, scheduled_rate),
            down_rate,
        )
        for column, value in zip(columns, values, strict=True):
            column[name] = value
    current, sustained, peak, scheduled, scale_up, scale_down = map(model.compute_loads, columns)
    return Demand(current, sustained, peak, scheduled, scale_up, scale_down, is_settled)
