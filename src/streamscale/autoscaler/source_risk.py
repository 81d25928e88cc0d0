"""Finds the spikes and outages of one source's demand, and the rate for which its job holds capacity."""

from typing import NamedTuple

import msgspec

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import IncidentKind
from streamscale.autoscaler.holds import (
    RECURRENCE_LEVEL_FRACTION,
    Incident,
    IncidentHistory,
    RunningMean,
    compute_budget_s,
)
from streamscale.autoscaler.sources import SourceEstimate
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.autoscaler.trend import Trend

OUTAGE_FRACTION = 0.05  # of the mean rate
# Traffic nearly always returns after an outage, so that is priced like an incident with this many recurrences.
OUTAGE_RECURRENCE_COUNT = 2


class Rise(NamedTuple):
    """A spike in progress: demand exceeds the capacity that a forecast would have had ready."""

    start_time_s: float
    base_rate: float  # the forecast at its start
    normal_rate: float  # SourceRisk.normal_rate at its start
    time_s: float = 0.0  # at which it last exceeded that capacity
    peak_rate: float = 0.0


class HeldRate(NamedTuple):
    rate: float
    kind: IncidentKind
    start_time_s: float
    expiry_time_s: float


class SourceRisk(msgspec.Struct, frozen=True):
    """The level of a spike is its excess over normal_rate, and its cause is its peak rate.

    The first traffic counts as an earlier spike, since nothing is known about the time before it.
    """

    mean_rate: RunningMean = RunningMean()  # over a day
    normal_rate: RunningMean = RunningMean()  # over Timing.trend_s
    forecast_rate: float = 0.0  # follows a falling forecast at once, and a rising one a lead time later
    rise: Rise | None = None
    spikes: IncidentHistory[float] = IncidentHistory()
    outage: HeldRate | None = None
    held: HeldRate | None = None  # the highest

    def add_sample(
        self, config: JobConfig, source: SourceEstimate, lead_s: float, utilization: float, cost_s: float
    ) -> "SourceRisk":
        """Add the newest sample of source.trend. cost_s is the job's busy time for one record of this source."""
        trend, timing = source.trend, config.timing
        time_s, duration_s, _ = trend.samples[0]
        mean_rate = self.mean_rate.add_value(trend.rate, duration_s, timing.day_s)
        # Without a hold, the job lags from the rise until it has been measured and new nodes are in use.
        lateness_s = max(MIN_MEASURED_S + lead_s - config.slack_s, 0.0)
        rise, spikes = self._track_rise(config, trend, lead_s, utilization, cost_s), self.spikes
        if rise and rise.time_s == time_s and rise.peak_rate > rise.normal_rate:
            incident = Incident(rise.peak_rate, rise.start_time_s, time_s, rise.peak_rate - rise.normal_rate)
            # The spare pool holds the capacity for a spike that has not recurred.
            spikes = spikes.add_incident(incident, mean_rate.value, lateness_s, must_recur=True)
        normal_rate = self.normal_rate.add_value(trend.rate, duration_s, timing.trend_s)
        # A hold falls with the normal rate, so that it never exceeds the level that it has paid for.
        held = [
            HeldRate(min(each.cause, normal_rate.value + each.level), "spike", each.start_time_s, each.expiry_time_s)
            for each in spikes.list_held(time_s)
        ]
        high_rate = trend.predict_rate(lead_s) + trend.margin
        forecast_rate = min(high_rate, self.forecast_rate + abs(high_rate - self.forecast_rate) * duration_s / lead_s)
        if rise and time_s - rise.start_time_s > lead_s:
            rise, forecast_rate = None, high_rate  # nodes that were requested for it are ready
        outage = self._track_outage(config, source, lateness_s)
        if outage and time_s < outage.expiry_time_s:
            held.append(outage)
            forecast_rate = max(forecast_rate, outage.rate)
        return SourceRisk(mean_rate, normal_rate, forecast_rate, rise, spikes, outage, max(held, default=None))

    def _track_rise(
        self, config: JobConfig, trend: Trend, lead_s: float, utilization: float, cost_s: float
    ) -> Rise | None:
        low_rate, absorbed_rate = trend.rate - trend.margin, self.forecast_rate / utilization
        if cost_s:
            # A job that shares a worker can use all of that worker's headroom.
            absorbed_rate = max(absorbed_rate, self.forecast_rate + (1 - utilization) / cost_s)
        time_s, rise = trend.samples[0][0], self.rise
        if low_rate <= absorbed_rate * (1 + config.slack_s / lead_s):
            # Noise can interrupt a spike, so it ends only when the rate has fallen halfway back.
            return rise if rise and 2 * trend.rate > rise.base_rate + rise.peak_rate else None
        rise = rise or Rise(time_s, self.forecast_rate, self.normal_rate.value)
        return rise._replace(time_s=time_s, peak_rate=max(rise.peak_rate, low_rate))

    def _track_outage(self, config: JobConfig, source: SourceEstimate, lateness_s: float) -> HeldRate | None:
        rate, time_s, outage = source.trend.rate, source.trend.samples[0][0], self.outage
        if outage:
            end_fraction = RECURRENCE_LEVEL_FRACTION if time_s < outage.expiry_time_s else OUTAGE_FRACTION
            return outage if rate < end_fraction * outage.rate else None
        # A return to the rate that the source has most of the time is no outage.
        if rate >= OUTAGE_FRACTION * self.mean_rate.value or rate >= OUTAGE_FRACTION * source.pattern.get_median(1):
            return None
        sustained_rate = source.pattern.get_median(config.timing.trend_s / config.timing.day_s)
        if rate >= OUTAGE_FRACTION * sustained_rate:
            return None
        hold_s = self.mean_rate.value * compute_budget_s(lateness_s, OUTAGE_RECURRENCE_COUNT) / sustained_rate
        return HeldRate(sustained_rate, "outage", time_s, time_s + hold_s)
