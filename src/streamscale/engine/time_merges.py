"""Inserts a TimeMergeOperator wherever timing would decide the order of the records that reach state."""

from dataclasses import replace
from itertools import count

from msgspec import structs

from streamscale.engine.api import Input, Job, Vertex
from streamscale.engine.event_time import StreamOrders
from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.time_merge import TimeMergeOperator
from streamscale.graph.spec import Edge, OperatorSpec

_MAX_NAME_PREFIX_LENGTH = 90


def add_time_merges(job: Job) -> None:
    """Each merge takes over the inputs of one operator, and runs in its subtasks."""
    job.declared_vertices, job.vertices, orders = job.vertices, [], StreamOrders()
    used_names = {vertex.spec.name for vertex in job.declared_vertices}
    for vertex in job.declared_vertices:
        added, spec, operator = [vertex], vertex.spec, vertex.implementation
        if isinstance(operator, StatefulOperator) and not spec.holds_records and orders.needs_merge(vertex.inputs):
            candidates = (f"{spec.name[:_MAX_NAME_PREFIX_LENGTH]}-merge{number or ''}" for number in count())
            used_names.add(name := next(each for each in candidates if each not in used_names))
            merge_spec = OperatorSpec(name, "keyed", spec.inputs, state_signature="time merge", is_time_merge=True)
            merge = TimeMergeOperator(spec.name, operator.on_error, job.key_group_count)
            added = [
                Vertex(merge_spec, merge, vertex.inputs),
                replace(vertex, spec=structs.replace(spec, inputs=(Edge(name, "forward"),)), inputs=(Input(name),)),
            ]
        for each in added:
            job.vertices.append(each)
            orders.add_vertex(each)
