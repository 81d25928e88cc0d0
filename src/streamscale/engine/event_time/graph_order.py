"""What the graph of a job implies about the order of its records in event time. See journal/event-time.md."""

from streamscale.api.connectors import Source
from streamscale.api.job import Job
from streamscale.engine.event_time.in_band import InBandOperator
from streamscale.engine.operators.timed import TimedOperator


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


def find_marking_operators(job: Job) -> set[str]:
    """Return the operators above each sort_by_time."""
    names = set[str]()
    for vertex in reversed(job.vertices):
        if vertex.spec.name in names or vertex.spec.holds_records:
            names.update(each.upstream for each in vertex.inputs)
    return names


def find_in_band_operators(job: Job) -> dict[str, InBandOperator]:
    """Return the timed operators at or above each timer, and each operator whose input order would depend on timing."""
    names, related = _find_ordered_operators(job), find_related_sources(job)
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


def _find_ordered_operators(job: Job) -> set[str]:
    """Return the operators that need one order of records and results in event time, and all operators above them."""
    untimed, names = set(), set()
    # By operator: the nearest windows and timers on its input paths, and "" for the merge of event-time sources.
    origins: dict[str, set[str]] = {}
    for vertex in job.vertices:
        name, operator = vertex.spec.name, vertex.implementation
        origins[name] = {origin for each in vertex.inputs for origin in origins[each.upstream]} or {""}
        is_mixed = len(origins[name]) > 1 and vertex.spec.kind in ("keyed", "sink", "window")
        is_untimed_source = isinstance(operator, Source) and not operator.merges_by_event_time
        if is_untimed_source or any(each.upstream in untimed for each in vertex.inputs):
            untimed.add(name)
        elif is_mixed or (isinstance(operator, TimedOperator) and vertex.spec.kind == "keyed"):
            names.add(name)
        if isinstance(operator, TimedOperator):
            origins[name] = {name}
    for vertex in reversed(job.vertices):
        if vertex.spec.name in names:
            names.update(each.upstream for each in vertex.inputs)
    return names
