"""Describes why each operator has its size."""

from streamscale.autoscaler.decision import Constraint, Decision, OperatorExplanation, Parallelism
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.loads import compute_flows
from streamscale.autoscaler.metrics import OperatorMetrics
from streamscale.autoscaler.samples import Observation
from streamscale.autoscaler.size import GroupSize
from streamscale.graph.spec import COMBINE_SUFFIX, ForwardGroup, JobGraph

_MIN_LARGE_VALUE_FRACTION = 0.5


def describe_constraint(
    group: ForwardGroup, constraint: Constraint, size: GroupSize, estimate: Estimate, observation: Observation
) -> str:
    """Return the key, partition or limit behind the group's constraint, or "" if it has none."""
    match constraint:
        case "damping":
            return f"the current demand needs a parallelism of {size.parallelism}"
        case "hot_key":
            samples = [observation.latest[name] for name in group.operators]
            key = max(samples, key=lambda sample: sample.max_key_group_busy_fraction).hot_key
            return f"key {key} alone fills a subtask" if key else "one key group fills a subtask"
        case "partition_backlog":
            sources = [estimate.sources[name] for name in group.operators if name in estimate.sources]
            partitions = [source.lagging_partition for source in sources if source.lagging_partition]
            return f"most of the backlog is in partition {', '.join(partitions)}"
        case "returning_load":
            return "traffic is likely to return faster than nodes start"
        case "external_limit" if limit := size.capacity.estimate.detector.limit:
            return f"throughput is limited to {limit.rate:,.0f} records/s"
        case "state_fit":
            return f"{size.state_bytes / 1e6:,.0f} MB of state would not fit on the disks of fewer subtasks"
    return ""


def _describe_remedy(graph: JobGraph, name: str, constraint: Constraint, sample: OperatorMetrics) -> str:
    """Return the change to the job's code that would relieve the operator, or ""."""
    if sample.large_value_busy_s > _MIN_LARGE_VALUE_FRACTION * sample.busy_s:
        fraction = sample.large_value_busy_s / max(sample.busy_s, sample.large_value_busy_s)
        return f"decoding and encoding large state takes {fraction:.0%} of its time, which MapState or ListState avoids"
    if constraint == "hot_key" and sample.window_s and name + COMBINE_SUFFIX not in graph.operators_by_name:
        return "window(..., merge=, combine=True) spreads one key over many subtasks"
    return ""


def explain_operators(
    graph: JobGraph, estimate: Estimate, observation: Observation, decision: Decision, current: Parallelism
) -> list[OperatorExplanation]:
    flows = compute_flows(graph, estimate, {name: source.trend.rate for name, source in estimate.sources.items()})
    rows = []
    for name, cost in estimate.operators.items():
        group, flow = graph.groups[graph.group_names[name]], flows[name]
        size = decision.groups[group.name]
        constraint, detail = size.constraint, size.detail
        costliest = max(group.operators, key=lambda operator: flows[operator].load)
        if constraint == "demand" and name != costliest:
            constraint, detail = "forward_group", f"shares subtasks with {costliest}"
        detail = "; ".join(filter(None, [detail, _describe_remedy(graph, name, constraint, observation.latest[name])]))
        is_measured, busy_slots = cost.parallelism > 0, cost.busy_fraction * cost.parallelism
        rows.append(
            OperatorExplanation(
                name,
                group.name,
                flow.input_rate if is_measured else None,
                cost.input_rate / busy_slots if busy_slots > 0 and cost.input_rate > 0 else None,
                flow.load / current[group.name] + cost.fixed_load if is_measured else None,
                current[group.name],
                size.recommended_parallelism,
                constraint,
                detail,
                cost.busy_fraction if is_measured else None,
            )
        )
    return rows
