"""A scenario with its job copies expanded. The benchmark and the simulator both start from it."""

import math
from dataclasses import dataclass, replace
from functools import cache, cached_property

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.scenario.curve import CONSTANT_CURVE, Curve, Floats
from streamscale.scenario.events import Event, get_set_values, select_events
from streamscale.scenario.format import (
    OPERATOR_ACTIONS,
    TRAFFIC_ACTIONS,
    EventTable,
    JobTable,
    OperatorTable,
    ScenarioTable,
    VertexTable,
)
from streamscale.scenario.node_speeds import NodeSpeeds
from streamscale.scenario.seeds import derive_seed, draw_normal, draw_uniform
from streamscale.scenario.traffic import SourceTraffic

# The kinds of operator that each action can target.
TARGET_KINDS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(TRAFFIC_ACTIONS, ("source",)),
    **dict.fromkeys(OPERATOR_ACTIONS, ("source", "map", "keyed", "window", "sink")),
    "set_cost": ("map", "keyed", "window", "sink"),
    "set_selectivity": ("map", "keyed"),
    "set_max_rate": ("sink",),
}


@dataclass(frozen=True, eq=False)
class ScenarioJob:
    """One copy of a [[jobs]] table. Copies share table and graph."""

    name: str
    seed: int
    table: JobTable  # operators are in topological order
    sources: dict[str, SourceTraffic]
    events: list[Event]  # those that target a source or operator of this job
    # True in bench. The simulated engine spends no time on payloads, so its sizing must not include any.
    reads_payloads: bool = False

    @cached_property
    def graph(self) -> JobGraph:
        return build_graph(self.table)

    @cached_property
    def operators(self) -> dict[str, OperatorTable]:
        return {operator.name: operator for operator in self.table.operators}

    @cached_property
    def key_counts(self) -> dict[str, int]:
        """The number of keys of each source and operator. Keys are the integers below it."""
        counts = {source.name: source.key_count for source in self.table.sources}
        for operator in self.table.operators:
            counts[operator.name] = operator.key_count or max(counts[edge.upstream] for edge in operator.inputs)
        return counts

    def get_input_key_count(self, operator: str) -> int:
        return max(self.key_counts[edge.upstream] for edge in self.operators[operator].inputs)

    def get_costs_us(self, operator: str, times_s: ArrayLike) -> Floats:
        """Return cost_us at each time, before cost_exponent."""
        return self._get_values("set_cost", operator, self.operators[operator].cost_us, times_s)

    def get_selectivities(self, operator: str, append_times_s: ArrayLike) -> Floats:
        return self._get_values("set_selectivity", operator, self.operators[operator].selectivity, append_times_s)

    def get_max_rates(self, operator: str, times_s: ArrayLike) -> Floats:
        """Return a sink's max_rate at each time; inf means unlimited."""
        return self._get_values("set_max_rate", operator, self.operators[operator].max_rate or math.inf, times_s)

    def get_dropped_metric_shares(self, operator: str, times_s: ArrayLike) -> Floats:
        return self._get_values("drop_metrics", operator, 0.0, times_s)

    def get_metric_delays_s(self, operator: str, times_s: ArrayLike) -> Floats:
        return self._get_values("delay_metrics", operator, 0.0, times_s)

    def remove_short_events(self, min_duration_s: float) -> "ScenarioJob":
        """Return a copy of the job without the events that are undone within min_duration_s."""

        def select_lasting(events: list[Event]) -> list[Event]:
            return [event for event in events if (event.table.duration_s or math.inf) >= min_duration_s]

        if len(events := select_lasting(self.events)) == len(self.events):
            return self
        sources = {name: replace(source, events=select_lasting(source.events)) for name, source in self.sources.items()}
        return replace(self, sources=sources, events=events)

    def _get_values(self, action: str, operator: str, initial_value: float, times_s: ArrayLike) -> Floats:
        return get_set_values(initial_value, select_events(self.events, action, operator), times_s)


@dataclass(frozen=True, eq=False)
class Scenario:
    table: ScenarioTable
    jobs: list[ScenarioJob]
    events: list[Event]
    node_speeds: NodeSpeeds | None

    def get_event_jobs(self, event: Event) -> list[ScenarioJob]:
        """Return the jobs that event applies to; for a fault without a job key, all of them."""
        return [job for job in self.jobs if is_event_for_job(event.table, job.table, job.name)]

    def get_provisioning_failure_share(self, time_s: float) -> float:
        return float(get_set_values(0.0, select_events(self.events, "fail_provisioning"), time_s))


def get_copy_names(table: JobTable) -> list[str]:
    return [table.name] if table.count == 1 else [f"{table.name}-{index}" for index in range(table.count)]


def is_event_for_job(event: EventTable, table: JobTable, copy_name: str) -> bool:
    if event.job not in (None, table.name, copy_name):
        return False
    if event.action not in TARGET_KINDS:
        return True
    target = build_graph(table).operators_by_name.get(event.target or "")
    return target is not None and target.kind in TARGET_KINDS[event.action]


@cache
def build_graph(table: JobTable) -> JobGraph:
    vertices: list[VertexTable] = [*table.sources, *table.operators]
    return JobGraph(tuple(map(_build_operator_spec, vertices)), table.key_groups)


def _build_operator_spec(vertex: VertexTable) -> OperatorSpec:
    bounds = (vertex.min_parallelism, vertex.max_parallelism, vertex.initial_parallelism)
    if isinstance(vertex, OperatorTable):
        edges = tuple(Edge(edge.upstream, edge.partitioning) for edge in vertex.inputs)
        return OperatorSpec(vertex.name, vertex.kind, edges, *bounds)
    return OperatorSpec(vertex.name, "source", (), *bounds)


def expand_scenario(table: ScenarioTable, curves: dict[str, Curve], node_speeds: NodeSpeeds | None) -> Scenario:
    """Create the job copies of a validated table. curves has an entry for each value of a source's curve key."""
    events = [
        Event(index, event, None if event.during_rescale else event.at_s) for index, event in enumerate(table.events)
    ]
    job_events = [event for event in events if event.table.action in TARGET_KINDS]
    jobs = []
    for job in table.jobs:
        indexes = np.arange(job.count)
        rate_factors = np.exp(job.rate_spread * draw_normal(derive_seed(table.seed, job.name, "rate"), indexes))
        shifts_s = job.phase_spread_s * draw_uniform(derive_seed(table.seed, job.name, "phase"), indexes)
        for name, factor, shift_s in zip(get_copy_names(job), rate_factors.tolist(), shifts_s.tolist(), strict=True):
            seed = derive_seed(table.seed, name)
            own_events = [event for event in job_events if is_event_for_job(event.table, job, name)]
            sources = {
                source.name: SourceTraffic(
                    msgspec.structs.replace(
                        source, peak_rate=source.peak_rate * factor, curve_start_s=source.curve_start_s + shift_s
                    ),
                    CONSTANT_CURVE if source.curve is None else curves[source.curve],
                    table.time_scale,
                    derive_seed(seed, source.name),
                    [event for event in own_events if event.table.target == source.name],
                )
                for source in job.sources
            }
            jobs.append(ScenarioJob(name, seed, job, sources, own_events))
    return Scenario(table, jobs, events, node_speeds)


def change_play_speed(scenario: Scenario, factor: float) -> Scenario:
    """Return scenario with the same span of curve time played factor times as fast. Events keep their times."""
    table = msgspec.structs.replace(
        scenario.table,
        duration_s=scenario.table.duration_s / factor,
        warmup_s=scenario.table.warmup_s / factor,
        time_scale=scenario.table.time_scale * factor,
    )
    sources = [source for job in scenario.jobs for source in job.sources.values()]
    curves = {source.table.curve: source.curve for source in sources if source.table.curve}
    return expand_scenario(table, curves, scenario.node_speeds)
