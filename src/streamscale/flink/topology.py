"""Translates between Flink's vertices and slots, and the job graph that the policy reads."""

import re
from collections import Counter
from collections.abc import Set
from dataclasses import dataclass
from graphlib import TopologicalSorter

from streamscale.autoscaler.decision import Parallelism
from streamscale.flink.responses import ParallelismBounds, Plan, Requirements, Vertex, VertexRequirements
from streamscale.graph.spec import Edge, JobGraph, OperatorKind, OperatorSpec, Partitioning

# (upstream vertex ID, downstream vertex ID)
VertexEdge = tuple[str, str]

MAX_NAME_LENGTH = 60


@dataclass(frozen=True)
class Topology:
    """Each Flink vertex, which is a chain of Flink operators, is one operator of graph."""

    graph: JobGraph
    vertices: dict[str, Vertex]  # by operator name

    def get_parallelism(self) -> Parallelism:
        """Return the running parallelism. A group whose vertices differ has their smallest, which fits in its slots."""
        return {
            name: min(self.vertices[operator].parallelism for operator in group.operators)
            for name, group in self.graph.groups.items()
        }

    def has_forward_mismatch(self) -> bool:
        groups = self.graph.groups.values()
        return any(len({self.vertices[name].parallelism for name in group.operators}) > 1 for group in groups)

    def get_slot_sharing_groups(self) -> list[list[str]]:
        operators: dict[str | None, list[str]] = {}
        for name, vertex in self.vertices.items():
            operators.setdefault(vertex.slot_sharing_group_id, []).append(name)
        return list(operators.values())

    def count_slots(self, parallelism: Parallelism) -> int:
        """A slot holds one subtask of every vertex of a slot sharing group."""
        return sum(
            max(parallelism[self.graph.group_names[name]] for name in operators)
            for operators in self.get_slot_sharing_groups()
        )

    def count_held_slots(self) -> int:
        return sum(
            max(self.vertices[name].parallelism for name in operators) for operators in self.get_slot_sharing_groups()
        )

    def build_requirements(self, parallelism: Parallelism, minimums: Parallelism) -> Requirements:
        """Flink runs a vertex below its upper bound when slots are short, so forward-linked ones get equal bounds."""
        requirements = {}
        for name, group in self.graph.groups.items():
            lower_bound = parallelism[name] if len(group.operators) > 1 else min(minimums[name], parallelism[name])
            for operator in group.operators:
                bounds = ParallelismBounds(lower_bound, parallelism[name])
                requirements[self.vertices[operator].id] = VertexRequirements(bounds)
        return requirements


def sanitize_name(name: str) -> str:
    """Return a valid job or operator name for a Flink name, which is free text."""
    return re.sub(r"[^A-Za-z0-9_.]+", "-", name)[:MAX_NAME_LENGTH].strip("-_.") or "unnamed"


def find_forward_edges(plan: Plan) -> set[VertexEdge]:
    return {(edge.id, node.id) for node in plan.nodes for edge in node.inputs if edge.ship_strategy == "FORWARD"}


def build_topology(vertices: list[Vertex], plan: Plan, forward_edges: Set[VertexEdge]) -> Topology:
    """forward_edges has every edge ever seen as FORWARD: the plan shows REBALANCE while its two ends differ."""
    vertices_by_id = {vertex.id: vertex for vertex in vertices}
    names = _assign_names(vertices)
    inputs = {node.id: node.inputs for node in sorted(plan.nodes, key=lambda node: node.id)}
    upstream_ids = {vertex_id: [edge.id for edge in edges] for vertex_id, edges in inputs.items()}
    producer_ids = {edge.id for edges in inputs.values() for edge in edges}
    window_ids = {node.id for node in plan.nodes if "Window" in node.description}
    operators = []
    for vertex_id in TopologicalSorter(upstream_ids).static_order():
        edges = tuple(
            Edge(names[edge.id], _get_partitioning(edge.ship_strategy, (edge.id, vertex_id) in forward_edges))
            for edge in inputs[vertex_id]
        )
        kind = _get_kind(edges, vertex_id in producer_ids, vertex_id in window_ids)
        max_parallelism = vertices_by_id[vertex_id].max_parallelism
        operators.append(OperatorSpec(names[vertex_id], kind, edges, max_parallelism=max_parallelism))
    graph = JobGraph(tuple(operators), max(vertex.max_parallelism for vertex in vertices))
    return Topology(graph, {names[vertex.id]: vertex for vertex in vertices})


def _assign_names(vertices: list[Vertex]) -> dict[str, str]:
    names = {vertex.id: sanitize_name(vertex.name) for vertex in vertices}
    counts = Counter(names.values())
    return {vertex_id: name if counts[name] == 1 else f"{name}-{vertex_id}" for vertex_id, name in names.items()}


def _get_partitioning(ship_strategy: str, is_forward: bool) -> Partitioning:
    if is_forward:
        return "forward"
    return "hash" if ship_strategy == "HASH" else "rebalance"


def _get_kind(inputs: tuple[Edge, ...], has_output: bool, has_window: bool) -> OperatorKind:
    if not inputs:
        return "source"
    if has_window:
        return "window"
    if not has_output:
        return "sink"
    return "keyed" if any(edge.partitioning == "hash" for edge in inputs) else "map"
