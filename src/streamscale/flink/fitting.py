"""Fits a policy's decision to Flink's slots, which hold one subtask of every vertex of a slot sharing group."""

import math
from collections.abc import Set
from dataclasses import dataclass, field

from msgspec.structs import replace

from streamscale.autoscaler.decision import Constraint, Decision, Parallelism, RefusalReason
from streamscale.flink.topology import Topology
from streamscale.graph.fitting import iterate_bottleneck_first


@dataclass(frozen=True)
class Limits:
    slot_count: float = math.inf
    slot_reason: RefusalReason = "cluster_capacity"
    disk_per_slot_bytes: float = math.inf
    state_bytes: dict[str, int] | None = None  # by vertex ID; None if unknown
    unmeasured_groups: Set[str] = frozenset()  # keep their parallelism
    is_demand_known: bool = True
    min_reader_counts: Parallelism = field(default_factory=dict)  # at most the current parallelism
    heap_per_slot_bytes: float = math.inf

    @property
    def state_per_slot_bytes(self) -> float:
        return min(self.disk_per_slot_bytes, self.heap_per_slot_bytes)


def fit_decision(decision: Decision, topology: Topology, limits: Limits, is_mandatory: bool = False) -> Decision:
    """Return decision at the nearest size within limits. Unless is_mandatory, drop a change that gains nothing."""
    if decision.action not in ("rescale", "recommend"):
        return decision
    current = topology.get_parallelism()
    target = decision.get_recommended_parallelism()
    constraints = {name: group.constraint for name, group in decision.groups.items()}
    reasons, refusal, deferral = [decision.reason], decision.refusal, decision.deferral

    def apply_limit(limited: Parallelism, constraint: Constraint, reason: str) -> bool:
        names = [name for name in target if limited[name] != target[name]]
        if names:
            constraints.update(dict.fromkeys(names, constraint))
            reasons.append(f"{reason}: {', '.join(f'{name} at {limited[name]}' for name in names)}.")
            target.update(limited)
        return bool(names)

    if apply_limit(
        _keep_unmeasured(current, target, limits, is_mandatory), "missing_metrics", "A measurement is missing"
    ):
        deferral = "incomplete_metrics"
    sufficient = {name: max(count, limits.min_reader_counts.get(name, 1)) for name, count in target.items()}
    apply_limit(sufficient, "damping", "Fewer readers have fallen behind at this rate")
    storage = "heap" if limits.heap_per_slot_bytes < limits.disk_per_slot_bytes else "disks"
    if apply_limit(_fit_state(topology, target, limits), "state_fit", f"The checkpoint would not fit the {storage}"):
        refusal = "state_fit"
    slot_limit = max(limits.slot_count, topology.count_held_slots())
    reason = f"That needs {topology.count_slots(target)} slots and the job can have {slot_limit:g}"
    if apply_limit(_fit_slots(topology, decision, target, slot_limit), limits.slot_reason, reason):
        refusal = limits.slot_reason
    has_increase = any(target[name] > current[name] for name in target)
    if not (is_mandatory or has_increase or topology.count_slots(target) < topology.count_slots(current)):
        apply_limit(current, "damping", "The restart would free no slot")

    is_change = target != current or topology.has_forward_mismatch()
    action = decision.action if is_change else "refuse" if refusal else "defer" if deferral else "hold"
    groups = {
        name: replace(
            group,
            parallelism=target[name] if action == "rescale" else current[name],
            recommended_parallelism=target[name],
            constraint=constraints[name],
        )
        for name, group in decision.groups.items()
    }
    return replace(decision, action=action, reason=" ".join(reasons), groups=groups, refusal=refusal, deferral=deferral)


def _keep_unmeasured(current: Parallelism, target: Parallelism, limits: Limits, is_mandatory: bool) -> Parallelism:
    is_fit_known = limits.state_bytes is not None or limits.state_per_slot_bytes == math.inf
    can_scale_down = is_fit_known and (limits.is_demand_known or is_mandatory)
    fixed = () if is_mandatory else limits.unmeasured_groups
    return {
        name: value if name not in fixed and (can_scale_down or value > current[name]) else current[name]
        for name, value in target.items()
    }


def _fit_state(topology: Topology, target: Parallelism, limits: Limits) -> Parallelism:
    """Take back scale-downs, one subtask at a time, until the fullest slot's state fits."""
    current, fitted, group_names = topology.get_parallelism(), dict(target), topology.graph.group_names

    def get_subtask_bytes(name: str) -> float:
        vertex = topology.vertices[name]
        key_group_count = math.ceil(vertex.max_parallelism / fitted[group_names[name]])
        return (limits.state_bytes or {}).get(vertex.id, 0) * key_group_count / vertex.max_parallelism

    for operators in topology.get_slot_sharing_groups():
        while sum(map(get_subtask_bytes, operators)) > limits.state_per_slot_bytes:
            reduced = [name for name in operators if fitted[group_names[name]] < current[group_names[name]]]
            if not any(map(get_subtask_bytes, reduced)):
                break
            fitted[group_names[max(reduced, key=get_subtask_bytes)]] += 1
    return fitted


def _fit_slots(topology: Topology, decision: Decision, target: Parallelism, slot_limit: float) -> Parallelism:
    """Add subtasks one at a time, each to the most utilized group that can take one."""
    if topology.count_slots(target) <= slot_limit:
        return dict(target)
    fitted = {name: min(value, target[name]) for name, value in topology.get_parallelism().items()}
    loads = {name: group.load_slots for name, group in decision.groups.items()}
    for name in iterate_bottleneck_first(dict(fitted), target, loads):
        if topology.count_slots({**fitted, name: fitted[name] + 1}) <= slot_limit:
            fitted[name] += 1
    return fitted
