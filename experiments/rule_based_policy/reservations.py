"""Computes the slots that the scheduler sets aside for a proposal."""

from experiments.rule_based_policy.demand import get_scheduled_rate
from experiments.rule_based_policy.drain import DRAIN_UTILIZATION
from experiments.rule_based_policy.job_model import JobModel
from experiments.rule_based_policy.proposal import Proposal
from streamscale.autoscaler.decision import GroupDecision, Parallelism

# Subtasks that are kept for these reasons keep their slots too, or consolidation would release them at once.
HOLDING_CONSTRAINTS = ("damping", "no_scale_down_period")


def build_group_decisions(
    model: JobModel, proposal: Proposal, current: Parallelism, now_s: float, previous: dict[str, GroupDecision]
) -> dict[str, GroupDecision]:
    """previous holds the groups of the last decision that was based on measurements."""
    settings = model.settings
    target = settings.flink_rules.target_utilization if settings.policy == "flink-rules" else model.band.target
    rates, reserved_rates = {}, {}
    for name, source in model.sources.items():
        rates[name] = rate = source.forecast.rate
        reserved_rates[name] = max(rate, source.forecast.get_outage_rate(), get_scheduled_rate(model, name, now_s))
    loads = model.compute_loads(rates)
    reserved_loads = loads if reserved_rates == rates else model.compute_loads(reserved_rates)
    groups = {}
    for name, count in proposal.parallelism.items():
        load, constraint = loads[name], proposal.constraints.get(name, "demand")
        load_slots = busy_slots = current_slots = model.predict_busy_slots(name, load, count)
        if count != current[name]:
            current_slots = model.predict_busy_slots(name, load, current[name])
        if (reserved_load := max(reserved_loads[name], proposal.planned_loads.get(name, 0.0))) > load:
            busy_slots = model.predict_busy_slots(name, reserved_load, count)
        held_slots = 0.0
        if constraint in HOLDING_CONSTRAINTS:
            held_slots = min(count - 1, previous[name].reserved_slots) if previous else count - 1
        reserved_slots = steady_slots = min(max(busy_slots / target, held_slots), count)
        if name in proposal.drain_loads:
            busy_slots = model.predict_busy_slots(name, load + proposal.drain_loads[name], count)
            reserved_slots = min(max(busy_slots / DRAIN_UTILIZATION, steady_slots), count)
        groups[name] = GroupDecision(
            parallelism=count,
            recommended_parallelism=count,
            steady_parallelism=min(proposal.steady_parallelism.get(name, count), count),
            load_slots=load_slots,
            reserved_slots=reserved_slots,
            drain_slots=reserved_slots - steady_slots,
            state_bytes=model.get_state_bytes(name),
            utilization=current_slots / current[name],
            constraint=constraint,
        )
    return groups
