"""What a job has learned about its incidents, and the capacity that it or the spare pool holds for them."""

import msgspec

from streamscale.autoscaler.config import JobConfig
from streamscale.autoscaler.decision import Headroom, Hold, Spike
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.freshness_history import FreshnessHistory
from streamscale.autoscaler.loads import compute_loads
from streamscale.autoscaler.metrics import JobMetrics
from streamscale.autoscaler.source_risk import SourceRisk
from streamscale.autoscaler.utilization import compute_recoverable_utilization


class Risk(msgspec.Struct, frozen=True):
    sources: dict[str, SourceRisk] = {}
    freshness: FreshnessHistory = FreshnessHistory()


def restore_risk(config: JobConfig, saved: Risk) -> Risk:
    """Fit saved, which can belong to an earlier graph, to config."""
    sources = {name: saved.sources.get(name, SourceRisk()) for name in config.graph.sources}
    return Risk(sources, msgspec.structs.replace(saved.freshness, time_s=None))


def update_risk(
    config: JobConfig, risk: Risk, previous: Estimate, estimate: Estimate, metrics: JobMetrics, headroom: Headroom
) -> Risk:
    """estimate is previous with metrics added."""
    sources, load, lead_s = {}, 0.0, estimate.get_lead_s(config)
    for name, source in estimate.sources.items():
        sources[name], cost_s = risk.sources[name], _compute_cost_s(config, estimate, name)
        if source.trend.sample_count != previous.sources[name].trend.sample_count:
            sources[name] = sources[name].add_sample(config, source, lead_s, headroom.target_utilization, cost_s)
        load += cost_s * source.trend.rate
    has_spike = any(source.rise for source in sources.values())
    return Risk(sources, risk.freshness.add_sample(config, estimate, metrics, load, headroom, has_spike))


def measure_spike(config: JobConfig, risk: Risk, estimate: Estimate, headroom: Headroom, load: float) -> Spike | None:
    """Return the spike that began within the last lead time, if the job holds no capacity for its return.

    load is the job's current load, as far as its bounds let it process that.
    """
    ready_load, start_times_s = 0.0, []
    for name, source in risk.sources.items():
        rate, rise = estimate.sources[name].trend.rate, source.rise
        # A job's first traffic has no normal rate.
        if rise and rise.normal_rate:
            rate = max(rise.base_rate, source.held.rate if source.held else 0.0)
            start_times_s.append(rise.start_time_s)
        ready_load += rate * _compute_cost_s(config, estimate, name)
    needed_slots = load / headroom.saturation
    missing_slots = needed_slots - ready_load / headroom.target_utilization
    if not start_times_s or missing_slots <= 0:
        return None
    # The larger the missing share, the larger the backlog that builds up during the rescale.
    return Spike(min(start_times_s), load, missing_slots * (1 + missing_slots / needed_slots))


def list_holds(config: JobConfig, risk: Risk, estimate: Estimate, headroom: Headroom, job: str) -> list[Hold]:
    holds = []
    for name, source in risk.sources.items():
        if (held := source.held) and held.rate > estimate.sources[name].trend.rate:
            load = (held.rate - estimate.sources[name].trend.rate) * _compute_cost_s(config, estimate, name)
            slots = load / headroom.target_utilization
            holds.append(Hold(job, "job", held.kind, held.start_time_s, slots, held.expiry_time_s))
    history = risk.freshness
    stalls = history.late_stalls.list_held(history.time_s or 0.0)
    if stalls and config.settings.target_utilization is None:
        load, utilization = history.mean_load.value, compute_recoverable_utilization(config, history)[0]
        stall, slots = max(stalls, key=lambda each: each.expiry_time_s), load / headroom.target_utilization
        holds.append(Hold(job, "job", "stall", stall.start_time_s, slots - load / utilization, stall.expiry_time_s))
    return holds


def _compute_cost_s(config: JobConfig, estimate: Estimate, source: str) -> float:
    """Return the busy time of all operators for one record of source."""
    return sum(compute_loads(config.graph, estimate, {source: 1.0}, {}).values())
