import dis
from functools import partial

import pytest

from streamscale import Job
from streamscale.connectors import JsonLinesSource
from streamscale.engine.event_time.graph_order import find_related_sources, find_timer_delays_ms


def add_source(job, name, max_delay_s=0):
    return job.source(name, JsonLinesSource(name, time="at", time_format="s", max_delay_s=max_delay_s))


def add_timer(stream, name, on_timer):
    return stream.process(name, lambda record, _: [record], state=int, on_timer=on_timer)


def clear_state(context):
    if context.state:
        context.state = None


def yield_state(context):
    yield context.state


def return_state_if_set(context):
    return [context.state] if context.state else None


def test_sources_are_related_only_if_their_records_meet():
    job = Job("job")
    first, second, third, separate = (add_source(job, name) for name in "abcd")
    first.union(second).sink("left")
    third.union(second.map("copy", dict)).sink("right")
    separate.union(job.source("untimed", JsonLinesSource("untimed"))).sink("other")
    assert find_related_sources(job) == {name: list("abc") for name in "abc"} | {"d": ["d"]}


@pytest.mark.parametrize("on_timer", [clear_state, yield_state, return_state_if_set, lambda context: context.state])
def test_records_fire_no_timers_while_results_of_other_keys_or_streams_may_still_arrive(on_timer):
    job = Job("job")
    events = add_source(job, "a", 1).union(add_source(job, "b", 2))
    first = add_timer(events, "first", on_timer)
    add_timer(first, "same-key", yield_state)
    add_timer(first.key_by("other"), "other-key", yield_state)
    windows = events.window("count", size_s=1, state=int, add=max, result=max)
    add_timer(windows.key_by("other"), "after-windows", yield_state)
    add_timer(windows.union(events), "with-windows", yield_state)
    add_timer(events.union(job.source("untimed", JsonLinesSource("untimed"))), "with-untimed", yield_state)
    expected = {"first": 2000, "same-key": 2000, "after-windows": 0}
    assert find_timer_delays_ms(job) == expected | ({"other-key": 2000} if on_timer is clear_state else {})


def return_empty_list(context):
    if context.state:
        return ()
    return []


class Cleaner:
    def __call__(self, context):
        context.state = None


@pytest.mark.parametrize(
    ("on_timer", "may_emit"),
    [
        (lambda context: setattr(context, "state", None), False),
        (return_empty_list, False),
        (partial(clear_state), False),
        (Cleaner(), False),
        (Cleaner().__call__, False),
        (lambda context: [setattr(context, "state", None)], True),
        (lambda context: str(setattr(context, "state", None)).split(), True),
        (lambda context: context.state or [], True),
        (lambda context: [1, 2, 3], True),
        (partial(yield_state), True),
    ],
)
def test_timer_without_results_keeps_the_order_of_its_stream(on_timer, may_emit):
    job = Job("job")
    add_timer(add_timer(add_source(job, "a"), "first", on_timer).key_by("other"), "second", yield_state)
    assert ("second" not in find_timer_delays_ms(job)) == may_emit


def test_timer_without_results_is_recognized_in_the_bytecode_of_python_3_15(monkeypatch):
    load, result = list(dis.get_instructions(lambda value: value))[-2:]
    instructions = [load._replace(opname="LOAD_COMMON_CONSTANT", argval=None), result]
    monkeypatch.setattr(dis, "get_instructions", lambda _: instructions)
    job = Job("job")
    add_timer(add_timer(add_source(job, "a"), "first", lambda _: None).key_by("other"), "second", yield_state)
    assert "second" in find_timer_delays_ms(job)
