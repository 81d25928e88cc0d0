"""What the graph of a job implies about the order of its records in event time. See journal/event-time.md."""

import dis
import inspect
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from streamscale.api.connectors import Source
from streamscale.api.job import Job
from streamscale.engine.event_time.in_band import InBandOperator
from streamscale.engine.operators.keyed import TimerOperator
from streamscale.engine.operators.time_sort import release_records
from streamscale.engine.operators.timed import TimedOperator

_EMPTY_VALUE_INSTRUCTIONS = (
    ("LOAD_CONST", None),
    ("LOAD_COMMON_CONSTANT", None),
    ("LOAD_CONST", ()),
    ("BUILD_LIST", 0),
)


class _Order(NamedTuple):
    """At each record of such a stream, no earlier record than OrderedBatch.get_watermarks_ms is still to come."""

    window: str  # the operator whose results the records derive from, or "" for the merge of event-time sources
    max_delay_ms: int
    # The timer operator whose results the stream includes, if any. It is then in order only within each of its keys.
    timer: str = ""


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
    orders = _find_input_orders(job)
    names = [vertex.spec.name for vertex in job.vertices if isinstance(vertex.implementation, TimerOperator)]
    return {name: order.max_delay_ms for name in names if (order := orders[name])}


def find_marking_operators(job: Job) -> set[str]:
    """Return the operators above each sort_by_time whose input order depends on timing."""
    orders, names = _find_input_orders(job), set[str]()
    for vertex in reversed(job.vertices):
        if vertex.spec.name in names or (vertex.spec.holds_records and not orders[vertex.spec.name]):
            names.update(each.upstream for each in vertex.inputs)
    return names


def find_in_band_operators(job: Job) -> dict[str, InBandOperator]:
    """Return the timed operators at or above each operator whose input order would otherwise depend on timing."""
    names, related = _find_unordered_ancestors(job), find_related_sources(job)
    operators: dict[str, InBandOperator] = {}
    # By operator: the largest max_delay of its sources, and the nearest sources and timed operators of its output.
    delays_ms: dict[str, int] = {}
    origins: dict[str, set[str]] = {}
    for index, vertex in enumerate(job.vertices):
        name, operator = vertex.spec.name, vertex.implementation
        if name not in names:
            continue
        if isinstance(operator, Source):
            delays_ms[name], origins[name] = round(operator.max_delay_s * 1000), {name}
            continue
        origins[name] = {origin for each in vertex.inputs for origin in origins[each.upstream]}
        delays_ms[name], related[name] = max(delays_ms[each] for each in origins[name]), related[min(origins[name])]
        if isinstance(operator, TimedOperator):
            size_ms = vertex.spec.window_size_ms
            lags_ms = {each: 0 if size_ms else delays_ms[name] - delays_ms[each] for each in origins[name]}
            operators[name], origins[name] = InBandOperator(index, size_ms, lags_ms, related[name]), {name}
    return operators


def _find_unordered_ancestors(job: Job) -> set[str]:
    """Return the keyed operators and sinks whose input has event times but no _Order, and all operators above them."""
    orders, untimed, names = _find_input_orders(job), set(), set()
    for vertex in job.vertices:
        name, operator = vertex.spec.name, vertex.implementation
        is_untimed_source = isinstance(operator, Source) and not operator.merges_by_event_time
        if is_untimed_source or any(each.upstream in untimed for each in vertex.inputs):
            untimed.add(name)
        elif vertex.spec.kind in ("keyed", "sink", "window") and not (orders[name] or vertex.spec.holds_records):
            names.add(name)
    for vertex in reversed(job.vertices):
        if vertex.spec.name in names:
            names.update(each.upstream for each in vertex.inputs)
    return names


def _find_input_orders(job: Job) -> dict[str, _Order | None]:
    input_orders: dict[str, _Order | None] = {}
    orders: dict[str, _Order | None] = {}
    for vertex in job.vertices:
        name, operator = vertex.spec.name, vertex.implementation
        order = _merge_orders([(orders[each.upstream], each.get_keys is not None) for each in vertex.inputs])
        input_orders[name] = order
        if isinstance(operator, Source) and operator.merges_by_event_time:
            order = _Order("", round(operator.max_delay_s * 1000))
        elif vertex.spec.kind == "window":
            order = _Order(name, 0)
        elif isinstance(operator, TimerOperator) and order:
            order = order._replace(timer=name) if _may_emit(operator.on_timer) else order
        elif isinstance(operator, TimerOperator) and operator.on_timer is release_records:
            order = _Order(name, 0)  # As in a window, only the watermark emits.
        orders[name] = order
    return input_orders


def _merge_orders(inputs: list[tuple[_Order | None, bool]]) -> _Order | None:
    """Each input has its order, and whether it replaces the keys."""
    orders = [order for order, replaces_keys in inputs if order and not (order.timer and replaces_keys)]
    if len(orders) < len(inputs) or len({(order.window, order.timer) for order in orders}) != 1:
        return None
    return max(orders)


def _may_emit(function: Callable[..., object]) -> bool:
    """Return False only for a function that has no yield, and visibly returns None or an empty sequence."""
    if isinstance(function, partial):
        return _may_emit(function.func)
    candidates = function, getattr(function, "__func__", None), type(function).__call__
    plain_function = next(filter(inspect.isfunction, candidates), None)
    if plain_function is None or inspect.isgeneratorfunction(plain_function):
        return True
    setattr_starts = set()  # a call starts at the same line and column as the name of its function
    for previous, each in pairwise(dis.get_instructions(plain_function)):
        start = previous.positions and (previous.positions.lineno, previous.positions.col_offset)
        if previous.opname == "LOAD_GLOBAL" and previous.argval == "setattr" and start and None not in start:
            setattr_starts.add(start)
        loads_empty = (previous.opname, previous.argval) in _EMPTY_VALUE_INSTRUCTIONS
        is_empty = loads_empty or (previous.opname == "CALL" and start in setattr_starts)
        if each.opname.startswith("RETURN_") and not (
            each.argval in (None, ()) if each.opname == "RETURN_CONST" else is_empty and not each.is_jump_target
        ):
            return True
    return False
