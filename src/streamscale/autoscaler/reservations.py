"""Computes the slots that the scheduler sets aside for a proposal."""

from streamscale.autoscaler.decision import GroupDecision, Parallelism
from streamscale.autoscaler.demand import MAX_TREND_FACTOR, get_scheduled_rate
from streamscale.autoscaler.drain import DRAIN_UTILIZATION
from streamscale.autoscaler.explanation import describe_constraint
from streamscale.autoscaler.job_model import JobModel
from streamscale.autoscaler.proposal import Proposal


def build_group_decisions(
    model: JobModel, proposal: Proposal, current: Parallelism, now_s: float
) -> dict[str, GroupDecision]:
    settings = model.settings
    target = settings.flink_rules.target_utilization if settings.policy == "flink-rules" else model.band.target
    rates, reserved_rates, growth = {}, {}, 0.0
    for name, source in model.sources.items():
        forecast = source.forecast
        rates[name] = forecast.rate
        reserved_rates[name] = max(forecast.rate, forecast.get_outage_rate(), get_scheduled_rate(model, name, now_s))
        growth = max(growth, forecast.get_growth_rate())
    trend_factor = min(1 + growth * model.get_lead_s(), MAX_TREND_FACTOR)
    loads = model.compute_loads(rates)
    reserved_loads = loads if reserved_rates == rates else model.compute_loads(reserved_rates)
    groups = {}
    for name, count in proposal.parallelism.items():
        load_slots = model.predict_busy_slots(name, loads[name], count)
        reserved_load = max(reserved_loads[name], proposal.planned_loads.get(name, 0.0))
        busy_slots = model.predict_busy_slots(name, reserved_load, count) if reserved_load > loads[name] else load_slots
        reserved_slots = steady_slots = min(busy_slots / target, count)
        if name in proposal.drain_loads:
            busy_slots = model.predict_busy_slots(name, loads[name] + proposal.drain_loads[name], count)
            reserved_slots = min(max(busy_slots / DRAIN_UTILIZATION, steady_slots), count)
        group = groups[name] = GroupDecision(
            count,
            count,
            min(proposal.steady_parallelism.get(name, count), count),
            load_slots,
            reserved_slots,
            reserved_slots - steady_slots,
            count,
            min(reserved_slots * trend_factor, count),
            model.get_state_bytes(name),
            load_slots / current[name],
        )
        if name in proposal.constraints:
            group.constraint = proposal.constraints[name]
            group.detail = describe_constraint(model, name, group.constraint)
    return groups
