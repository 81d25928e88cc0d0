"""Describes why each operator has its size."""

from streamscale.autoscaler.decision import Decision, OperatorExplanation, Parallelism
from streamscale.autoscaler.job_model import JobModel
from streamscale.autoscaler.proposal import Proposal


def describe_constraint(model: JobModel, group: str, proposal: Proposal) -> str:
    """Return the key, partition or limit behind the group's constraint, or "" if it has none."""
    names, constraint = model.graph.groups[group].operators, proposal.constraints[group]
    if constraint == "damping":
        return f"the current demand needs a parallelism of {proposal.required_parallelism[group]}"
    if constraint == "hot_key":
        sample = max((model.samples.latest[name] for name in names), key=lambda s: s.max_key_group_busy_fraction)
        return f"key {sample.hot_key} alone fills a subtask" if sample.hot_key else "one key group fills a subtask"
    if constraint == "partition_backlog":
        partitions = [model.sources[name].lagging_partition for name in names if name in model.sources]
        return f"most of the backlog is in partition {', '.join(filter(None, partitions))}"
    if constraint == "external_limit" and (limit := model.limits[group].limit):
        return f"throughput is limited to {limit.rate:,.0f} records/s"
    if constraint == "state_fit":
        return f"{model.get_state_bytes(group) / 1e6:,.0f} MB of state would not fit on the disks of fewer subtasks"
    return ""


def explain_operators(model: JobModel, decision: Decision, current: Parallelism) -> list[OperatorExplanation]:
    demands: dict[str, float] = {}
    model.compute_loads(model.get_arrival_rates(), demands)
    loads = {name: demands[name] * operator.cost_s for name, operator in model.operators.items()}
    rows = []
    for name, operator in model.operators.items():
        group = model.graph.groups[model.graph.group_names[name]]
        size = decision.groups[group.name]
        constraint, detail = size.constraint, size.detail
        costliest = max(group.operators, key=loads.__getitem__)
        if constraint == "demand" and name != costliest:
            constraint, detail = "forward_group", f"shares subtasks with {costliest}"
        is_measured = operator.parallelism > 0
        rows.append(
            OperatorExplanation(
                name,
                group.name,
                demands[name] if is_measured else None,
                operator.input_rate / operator.busy_slots if operator.busy_slots > 0 else None,
                loads[name] / current[group.name] + operator.fixed_load if is_measured else None,
                current[group.name],
                size.recommended_parallelism,
                constraint,
                detail,
                operator.busy_fraction if is_measured else None,
            )
        )
    return rows
