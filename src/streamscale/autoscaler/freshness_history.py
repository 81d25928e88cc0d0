"""Measures how a job's freshness responds to stalls: its latency, its outages, and how fast it catches up."""

import math
from typing import NamedTuple

import msgspec

from streamscale.autoscaler.config import STEADY_LAG_S, JobConfig
from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.holds import Incident, IncidentHistory, RunningMean
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.settings import DEFAULT_TARGET_UTILIZATION
from streamscale.autoscaler.timing import MIN_MEASURED_S
from streamscale.autoscaler.variation import compute_usable_fraction
from streamscale.graph.transfer import MAX_BUSY_FRACTION

# From the loss of a node to the first epoch of the next attempt, until that has been measured.
DEFAULT_OUTAGE_S = 3.0
MEASUREMENT_COUNT = 3  # their median is used, so a single unusual stall changes nothing
MEASUREMENT_LIFETIME_DAYS = 3
SETTLING_S = 4 * MIN_MEASURED_S

Measurements = tuple[tuple[float, float], ...]  # (time_s, value), oldest first


class Stall(NamedTuple):
    """Lasts from a rollback, or from the first sample over the freshness target, until the backlog has drained."""

    start_time_s: float
    late_s: float = 0.0
    peak_freshness_s: float = 0.0
    peak_busy_fraction: float = 0.0  # 0 if subtasks shared their workers, or had slots to spare
    has_rollback: bool = False
    has_spike: bool = False


class FreshnessHistory(msgspec.Struct, frozen=True):
    time_s: float | None = None
    attempt: int = 0
    observed_s: float = 0.0
    over_target_s: float = 0.0  # decays over a day
    mean_load: RunningMean = RunningMean()  # in slots, over a day
    subtask_state_bytes: float = 0.0
    steady_freshness_s: RunningMean = RunningMean()
    stall: Stall | None = None
    # The stalls that exceeded the target without a spike. Their level is a fraction of the job's capacity.
    late_stalls: IncidentHistory[None] = IncidentHistory()
    outages_s: Measurements = ()
    max_busy_fractions: Measurements = ()  # reached while catching up
    counted_until_s: float | None = None  # as time_s, but it is kept when the saved state is restored

    def get_outage_s(self, config: JobConfig) -> float:
        return self._get_median(config, self.outages_s, DEFAULT_OUTAGE_S)

    def get_max_busy_fraction(self, config: JobConfig) -> float:
        return self._get_median(config, self.max_busy_fractions, config.environment.max_busy_fraction)

    def add_sample(
        self,
        config: JobConfig,
        estimate: Estimate,
        metrics: JobMetrics,
        load: float,
        headroom: Headroom,
        has_spike: bool,
    ) -> "FreshnessHistory":
        now_s, timing, lag_s = metrics.time_s, config.timing, estimate.get_lag_s()
        elapsed_s = 0.0 if self.time_s is None else min(max(now_s - self.time_s, 0.0), timing.reversal_window_s)
        freshness_s, stall, steady = metrics.freshness_s or lag_s, self.stall, self.steady_freshness_s
        excess_s = freshness_s - config.settings.freshness_target_s
        # Freshness grows by at most one second per second, which bounds the first part of a stall.
        late_s = 0.0 if excess_s <= 0 else elapsed_s if stall and stall.late_s else min(elapsed_s, excess_s)
        # The rest of the excess lies in a time without samples, such as an outage of the controller.
        unsampled_s = 0.0 if self.counted_until_s is None else now_s - self.counted_until_s - elapsed_s
        unsampled_late_s = max(0.0, min(unsampled_s, excess_s - late_s, timing.day_s))
        has_rollback = self.time_s is not None and metrics.attempt != self.attempt
        history = self
        if has_rollback or (lag_s > STEADY_LAG_S and (stall or excess_s > 0)) or (stall and excess_s > 0):
            stall = stall or Stall(now_s)
            # The busy fractions are smoothed, so a short stall does not show their maximum.
            is_settled = now_s - stall.start_time_s >= SETTLING_S
            busy_fraction = _measure_busy_fraction(estimate, load, metrics.speed_variation)
            stall = Stall(
                stall.start_time_s,
                stall.late_s + late_s,
                max(stall.peak_freshness_s, freshness_s),
                max(stall.peak_busy_fraction, busy_fraction * is_settled),
                stall.has_rollback or has_rollback,
                stall.has_spike or has_spike,
            )
        elif stall:
            history, stall = self._end_stall(config, stall, now_s, estimate.get_lead_s(config)), None
        else:
            steady = steady.add_value(metrics.freshness_s, elapsed_s, timing.trend_s)
        return msgspec.structs.replace(
            history,
            time_s=now_s,
            attempt=metrics.attempt,
            observed_s=self.observed_s + elapsed_s,
            over_target_s=math.exp(-elapsed_s / timing.day_s) * self.over_target_s + late_s + unsampled_late_s,
            counted_until_s=now_s,
            mean_load=self.mean_load.add_value(load, elapsed_s * (not has_spike and not stall), timing.day_s),
            subtask_state_bytes=estimate.subtask_state_bytes,
            steady_freshness_s=steady,
            stall=stall,
        )

    def _end_stall(self, config: JobConfig, stall: Stall, now_s: float, lead_s: float) -> "FreshnessHistory":
        late_stalls, outages_s, busy_fractions = self.late_stalls, self.outages_s, self.max_busy_fractions
        # A longer outage, such as one of the checkpoint store, is no lost node, and no headroom would absorb it.
        if stall.has_rollback and stall.peak_freshness_s <= lead_s + config.settings.freshness_target_s:
            # A rollback discards the work in flight, and the pipeline must fill again.
            outages_s = _append_measurement(
                outages_s, now_s, stall.peak_freshness_s - 2 * self.steady_freshness_s.value
            )
        if stall.peak_busy_fraction:
            busy_fractions = _append_measurement(busy_fractions, now_s, min(stall.peak_busy_fraction, 1.0))
        if stall.late_s and not stall.has_spike:
            level = config.environment.max_busy_fraction / DEFAULT_TARGET_UTILIZATION - 1
            incident = Incident(None, stall.start_time_s, now_s, level)
            lateness_s = min(stall.late_s, lead_s)
            late_stalls = late_stalls.add_incident(incident, 1.0, lateness_s, must_recur=True)
        return msgspec.structs.replace(
            self, late_stalls=late_stalls, outages_s=outages_s, max_busy_fractions=busy_fractions
        )

    def _get_median(self, config: JobConfig, measurements: Measurements, default: float) -> float:
        min_time_s = (self.time_s or 0.0) - MEASUREMENT_LIFETIME_DAYS * config.timing.day_s
        values = [value for time_s, value in measurements if time_s >= min_time_s]
        return sorted(values + [default] * (MEASUREMENT_COUNT - len(values)))[MEASUREMENT_COUNT // 2]


def _append_measurement(measurements: Measurements, time_s: float, value: float) -> Measurements:
    return (*measurements, (time_s, value))[-MEASUREMENT_COUNT:]


def _measure_busy_fraction(estimate: Estimate, load: float, speed_variation: float) -> float:
    """Return the mean busy fraction of the busiest group, or 0 if the subtasks are too many to saturate workers.

    It is that of steady machines, since each group's headroom accounts for speed_variation.
    """
    groups = estimate.groups.values()
    is_loaded = load >= DEFAULT_TARGET_UTILIZATION * sum([group.parallelism for group in groups])
    fractions = [
        each.skew.gauges.mean / compute_usable_fraction(speed_variation, each.parallelism or 1) for each in groups
    ]
    return min(max(fractions), MAX_BUSY_FRACTION if speed_variation else 1.0) if is_loaded else 0.0
