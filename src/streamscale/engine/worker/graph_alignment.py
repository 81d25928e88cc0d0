"""Gives a worker's load of the job file the order of the submitted graph.

Messages name operators and their inputs by index, and a file can define them in another order at each load.
"""

import dataclasses

from msgspec.structs import replace

from streamscale.api.job import Job, Vertex
from streamscale.errors import InvalidInputError
from streamscale.graph.outline import GraphOutline, OperatorOutline, build_graph_outline
from streamscale.graph.spec import Edge

_ADVICE = "the graph may depend only on the job's parameters and shipped files"


def align_job(job: Job, submitted: GraphOutline) -> None:
    """Reorder the operators of job and their inputs. Raise InvalidInputError on any other difference."""
    loaded = build_graph_outline(job.build_topology())
    if loaded.key_group_count != submitted.key_group_count:
        raise InvalidInputError(
            f"key_groups is {loaded.key_group_count} on this node, but was {submitted.key_group_count} at the "
            f"submission; {_ADVICE}"
        )
    actual, expected = (
        {each.name: _describe_operator(each) for each in graph.operators} for graph in (loaded, submitted)
    )
    for name in expected | actual:
        if actual.get(name) != expected.get(name):
            raise InvalidInputError(
                f"operator {name!r} is {actual.get(name, 'undefined')} on this node, but was "
                f"{expected.get(name, 'undefined')} at the submission; {_ADVICE}"
            )
    vertices = {vertex.spec.name: vertex for vertex in job.vertices}
    job.vertices = [_order_inputs(vertices[each.name], each.inputs) for each in submitted.operators]


def _describe_operator(operator: OperatorOutline) -> str:
    inputs = ", ".join(sorted(f"{edge.upstream!r} ({edge.partitioning})" for edge in operator.inputs))
    return f"a {operator.kind} operator{' with a connector' * operator.publishes}{inputs and f' after {inputs}'}"


def _order_inputs(vertex: Vertex, edges: tuple[Edge, ...]) -> Vertex:
    indexes: dict[Edge, list[int]] = {}
    for index, edge in enumerate(vertex.spec.inputs):
        indexes.setdefault(edge, []).append(index)
    inputs = tuple(vertex.inputs[indexes[edge].pop(0)] for edge in edges)
    return dataclasses.replace(vertex, spec=replace(vertex.spec, inputs=edges), inputs=inputs)
