"""Finds the samples of small, steady jobs that can wait for a later evaluation. Most samples of a fleet can."""

import math

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import Decision
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.samples import subtract_counters
from streamscale.autoscaler.trend import OUTLIER_DEVIATIONS

RATE_TOLERANCE = 0.2  # the relative change of the arrivals that can wait


def can_skip_sample(
    config: JobConfig, estimate: Estimate, decision: Decision, previous: JobMetrics, metrics: JobMetrics
) -> bool:
    """Return whether metrics cannot change decision. Counters are cumulative, so a skipped sample loses nothing."""
    if (
        not 0 <= metrics.time_s - decision.time_s < config.timing.smoothing_s / 2
        or (metrics.attempt, metrics.generation) != (previous.attempt, previous.generation)
        or metrics.operators.keys() != previous.operators.keys()
        or metrics.freshness_s > config.settings.freshness_target_s
        or config.settings.schedules
    ):
        return False
    load = 0.0
    for name, sample in metrics.operators.items():
        if sample.subtask_count != 1 or sample.due_count or sample.age_s > config.environment.max_metrics_age_s:
            return False
        interval = subtract_counters(sample, previous.operators[name])
        if interval.duration_s <= 0 or estimate.operators[name].measured_s < config.timing.smoothing_s:
            return False
        load += interval.busy_s / interval.duration_s
        if source := estimate.sources.get(name):
            expected_count = source.trend.rate * interval.duration_s
            tolerance = RATE_TOLERANCE * expected_count + OUTLIER_DEVIATIONS * math.sqrt(expected_count)
            error = interval.records_arrived - expected_count
            if abs(error) > tolerance or sample.backlog > config.slack_s * source.trend.rate:
                return False
    return load < decision.headroom.target_utilization / 2
