"""What the graph of a job implies about the order of its records in event time. See journal/event-time.md."""

import dis
import inspect
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import count, pairwise
from typing import NamedTuple

from msgspec import structs

from streamscale.engine.api import Input, Job, Vertex
from streamscale.engine.connectors.base import Source
from streamscale.engine.operators.base import Operator
from streamscale.engine.operators.keyed import TimerOperator
from streamscale.engine.operators.sink import SinkOperator
from streamscale.engine.operators.time_merge import TimeMergeOperator
from streamscale.engine.operators.time_sort import release_records
from streamscale.engine.operators.timed import TimedOperator
from streamscale.graph.spec import Edge, OperatorSpec, Partitioning

_MAX_NAME_PREFIX_LENGTH = 90


class _Order(NamedTuple):
    """At each record of such a stream, no earlier record than OrderedBatch.get_watermarks_ms is still to come."""

    window: str  # the window or time merge that has emitted the records, or "" for the merge of event-time sources
    max_delay_ms: int
    # The timer operator whose results the stream includes, if any. It is then in order only within each of its keys.
    timer: str = ""
    is_fired: bool = False  # in a union, such records of one time sort by input, but only within an epoch


def find_related_sources(job: Job) -> dict[str, list[str]]:
    """Return, for each source that merges by event time, all whose records meet its own, also by way of others."""
    upstream: dict[str, set[str]] = {}
    related: dict[str, set[str]] = {}
    for vertex in job.vertices:
        name, operator = vertex.spec.name, vertex.implementation
        upstream[name] = {source for each in vertex.inputs for source in upstream[each.upstream]}
        if isinstance(operator, Source) and operator.merges_by_event_time:
            upstream[name] = related[name] = {name}
        group = {source for each in upstream[name] for source in related[each]}
        related |= dict.fromkeys(group, group)
    return {source: sorted(group) for source, group in related.items()}


def find_timer_delays_ms(job: Job) -> dict[str, int]:
    """Return the largest max_delay of the inputs of each timer operator for which every record has a watermark."""
    orders, delays_ms = _StreamOrders(), {}
    for vertex in job.vertices:
        if (order := orders.add_vertex(vertex)) and isinstance(vertex.implementation, TimerOperator):
            delays_ms[vertex.spec.name] = order.max_delay_ms
    return delays_ms


def find_result_delays_ms(job: Job) -> dict[str, int | None]:
    """Return the largest max_delay of the sources of each operator with windows or timers above a time merge."""
    orders, names = _StreamOrders(), _find_ancestors(job, lambda vertex: vertex.spec.is_time_merge)
    for vertex in job.vertices:
        orders.add_vertex(vertex)
        if not isinstance(vertex.implementation, TimedOperator):
            names.discard(vertex.spec.name)
    return {name: orders.delays_ms[name] for name in names}


def add_time_merges(job: Job) -> None:
    """Insert a TimeMergeOperator wherever timing would decide the order of records that reach state."""
    ordered_names, orders = _find_ancestors(job, _depends_on_order), _StreamOrders()
    vertices, job.vertices, ordered_streams = job.vertices, [], dict[str, str]()

    def add_merge(prefix: str, suffix: str, consumer: Vertex, inputs: list[tuple[Input, Partitioning]]) -> str:
        used_names = {vertex.spec.name for vertex in vertices + job.vertices}
        candidates = (f"{prefix[:_MAX_NAME_PREFIX_LENGTH]}-{suffix}{number or ''}" for number in count())
        name = next(each for each in candidates if each not in used_names)
        on_error = getattr(consumer.implementation, "on_error", Operator.on_error)
        edges = tuple(Edge(input_.upstream, partitioning) for input_, partitioning in inputs)
        spec = OperatorSpec(name, "keyed", edges, state_signature="time merge", is_time_merge=True)
        operator = TimeMergeOperator(consumer.spec.name, on_error, job.key_group_count)
        job.vertices.append(Vertex(spec, operator, tuple(input_ for input_, _ in inputs)))
        orders.add_vertex(job.vertices[-1])
        return name

    for vertex in vertices:
        inputs = list(zip(vertex.inputs, [edge.partitioning for edge in vertex.spec.inputs], strict=True))
        if inputs and vertex.spec.name in ordered_names and orders.find_delay_ms(vertex.inputs) is not None:
            for index, (input_, partitioning) in enumerate(inputs):
                if not orders.merge_inputs([input_]):  # It gives the results of timers new keys.
                    if (name := input_.upstream) not in ordered_streams:
                        ordered_streams[name] = add_merge(name, "order", vertex, [(Input(name), "forward")])
                    inputs[index] = replace(input_, upstream=ordered_streams[name]), partitioning
            if not orders.merge_inputs([input_ for input_, _ in inputs]):
                is_rebalanced = vertex.spec.kind == "map" and all(mode == "rebalance" for _, mode in inputs)
                name = add_merge(vertex.spec.name, "merge", vertex, inputs)
                inputs = [(Input(name), "rebalance" if is_rebalanced else "forward")]
        spec = structs.replace(vertex.spec, inputs=tuple(Edge(input_.upstream, mode) for input_, mode in inputs))
        job.vertices.append(replace(vertex, spec=spec, inputs=tuple(input_ for input_, _ in inputs)))
        orders.add_vertex(job.vertices[-1])


def _depends_on_order(vertex: Vertex) -> bool:
    if isinstance(operator := vertex.implementation, SinkOperator):
        return operator.connector is not None and operator.connector.overwrites_records
    return vertex.spec.is_stateful


def _find_ancestors(job: Job, is_selected: Callable[[Vertex], bool]) -> set[str]:
    """Return the selected operators, and all that are above one of them."""
    names: set[str] = set()
    for vertex in reversed(job.vertices):
        if vertex.spec.name in names or is_selected(vertex):
            names |= {vertex.spec.name, *(each.upstream for each in vertex.inputs)}
    return names


class _StreamOrders:
    """The order of each operator's output, or None if it has none. Add the vertices in topological order."""

    def __init__(self) -> None:
        # The largest max_delay of the sources above, or None if one of them does not merge by event time.
        self.delays_ms: dict[str, int | None] = {}
        self._orders: dict[str, _Order | None] = {}

    def add_vertex(self, vertex: Vertex) -> _Order | None:
        """Return the order of its input."""
        name, operator = vertex.spec.name, vertex.implementation
        order = input_order = self.merge_inputs(vertex.inputs)
        delay_ms = self.find_delay_ms(vertex.inputs)
        if isinstance(operator, Source) and operator.merges_by_event_time:
            order = _Order("", delay_ms := round(operator.max_delay_s * 1000))
        elif vertex.spec.is_time_merge:
            order = _Order(name, delay_ms or 0)
        elif vertex.spec.kind == "window":
            order = _Order(name, 0, is_fired=True)
        elif isinstance(operator, TimerOperator) and order:
            order = order._replace(timer=name) if _may_emit(operator.on_timer) else order
        elif isinstance(operator, TimerOperator) and operator.on_timer is release_records:
            order = _Order(name, 0, is_fired=True)  # As in a window, only the watermark emits.
        self._orders[name], self.delays_ms[name] = order, delay_ms
        return input_order

    def find_delay_ms(self, inputs: Sequence[Input]) -> int | None:
        delays_ms = [self.delays_ms[each.upstream] for each in inputs]
        return None if None in delays_ms or not inputs else max(each or 0 for each in delays_ms)

    def merge_inputs(self, inputs: Sequence[Input]) -> _Order | None:
        orders = [order for each in inputs if (order := self._orders[each.upstream])]
        if len(orders) < len(inputs) or len({order.window for order in orders}) != 1:
            return None
        if len(inputs) == 1:
            return None if orders[0].timer and inputs[0].get_keys else orders[0]
        return None if any(order.timer or order.is_fired for order in orders) else max(orders)


def _may_emit(function: Callable[..., object]) -> bool:
    """Return False only for a function that has no yield, and returns nothing but the constant None."""
    if not inspect.isfunction(function) or inspect.isgeneratorfunction(function):
        return True
    for previous, each in pairwise(dis.get_instructions(function)):
        loads_none = previous.opname == "LOAD_CONST" and previous.argval is None and not each.is_jump_target
        if each.opname.startswith("RETURN_") and not (
            each.argval is None if each.opname == "RETURN_CONST" else loads_none
        ):
            return True
    return False
