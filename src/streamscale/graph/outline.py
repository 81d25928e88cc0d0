"""The parts of a job's graph on which its coordinator and all its workers must agree."""

import msgspec

from streamscale.graph.spec import Edge, JobGraph, OperatorKind, OperatorSpec


class OperatorOutline(msgspec.Struct, frozen=True, array_like=True):
    name: str
    kind: OperatorKind
    inputs: tuple[Edge, ...]
    publishes: bool


class GraphOutline(msgspec.Struct, frozen=True, array_like=True):
    operators: tuple[OperatorOutline, ...]
    key_group_count: int


def build_operator_outline(spec: OperatorSpec) -> OperatorOutline:
    return OperatorOutline(spec.name, spec.kind, spec.inputs, spec.publishes)


def build_graph_outline(graph: JobGraph) -> GraphOutline:
    return GraphOutline(tuple(map(build_operator_outline, graph.operators)), graph.key_group_count)
