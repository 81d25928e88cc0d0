from streamscale import Job
from streamscale.connectors import JsonLinesSource
from streamscale.engine.event_time.graph_order import find_in_band_operators, find_related_sources


def add_source(job, name, max_delay_s=0):
    return job.source(name, JsonLinesSource(name, time="at", time_format="s", max_delay_s=max_delay_s))


def add_timer(stream, name, on_timer):
    return stream.process(name, lambda record, _: [record], state=int, on_timer=on_timer)


def yield_state(context):
    yield context.state


def test_sources_are_related_only_if_their_records_meet():
    job = Job("job")
    first, second, third, separate = (add_source(job, name) for name in "abcd")
    first.union(second).sink("left")
    third.union(second.map("copy", dict)).sink("right")
    separate.union(job.source("untimed", JsonLinesSource("untimed"))).sink("other")
    assert find_related_sources(job) == {name: list("abc") for name in "abc"} | {"d": ["d"]}


def test_timers_below_timed_sources_have_in_band_watermarks():
    job = Job("job")
    events = add_source(job, "a", 1).union(add_source(job, "b", 2))
    add_timer(events, "first", yield_state)
    add_timer(events.window("count", size_s=1, state=int, add=max, result=max), "after-windows", yield_state)
    events.window("separate", size_s=1, state=int, add=max, result=max).sink("output")
    add_timer(events.union(job.source("untimed", JsonLinesSource("untimed"))), "with-untimed", yield_state)
    operators = find_in_band_operators(job)
    assert operators.keys() == {"first", "count", "after-windows"}
    assert operators["first"].origin_lags_ms == {"a": 1000, "b": 0}
