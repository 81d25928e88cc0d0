"""With on_error="dead_letter", timers share their key's snapshots, and run again like other calls."""

import itertools
import random
from unittest import mock

import pytest

from streamscale.engine.operators import key_calls, time_sort
from streamscale.engine.operators.value_codec import ValueCodec
from tests.engine.operators.test_operators import define_job
from tests.support.workers import ListSource


@pytest.fixture
def run_job(start_workers, monkeypatch):
    monkeypatch.setattr(key_calls, "_SNAPSHOT_INTERVAL_S", float("inf"))
    monkeypatch.setattr(ListSource, "merges_by_event_time", True)  # Timers also fire between records.

    def compute_output(events, add_operator):
        harness = start_workers(define_job(events, add_operator), parallelism=1)
        harness.checkpoint(watermark_ms=10**6)
        return harness.output

    return compute_output


def add_process(function, on_timer, on_error="dead_letter"):
    return lambda stream: stream.process("timed", function, state=list[int], on_timer=on_timer, on_error=on_error)


def add_time(_record, context):
    context.state = [*(context.state or []), context.time_ms]
    context.timer_ms = max(context.state[0] + 20, context.time_ms + 1)
    return [context.state]


def expire_time(context):
    del context.state[0]
    context.timer_ms = max(context.state[0] + 20, context.time_ms + 1) if context.state else None
    return [[context.time_ms, context.state]]


def test_timer_does_not_encode_the_state_of_its_key(run_job):
    with mock.patch.object(ValueCodec, "encode_values", autospec=True, side_effect=ValueCodec.encode_values) as encode:
        output = run_job([("a", time_ms, 0) for time_ms in range(100)], add_process(add_time, expire_time))
    assert len(output["output"]["a"]) == 200
    assert encode.call_count < 5


@pytest.mark.parametrize("seed", range(10))
def test_failed_calls_and_timers_equal_ones_that_do_nothing(run_job, seed):
    generator = random.Random(seed)
    events = [(generator.choice("abc"), time_ms, 0) for time_ms in range(150)]
    failing_times_ms = generator.sample(range(170), 25)

    def inject_failures(function):
        def call_function(*arguments):
            yield from function(*arguments)
            assert arguments[-1].time_ms not in failing_times_ms

        return call_function

    def skip_failures(function):
        return lambda *arguments: None if arguments[-1].time_ms in failing_times_ms else function(*arguments)

    output = run_job(events, add_process(*map(inject_failures, (add_time, expire_time))))
    expected = run_job(events, add_process(*map(skip_failures, (add_time, expire_time)), "fail"))
    assert output["output"] == expected["output"] and output["dead-letters"]


def test_repeated_call_that_sets_another_time_loses_no_timer(run_job):
    delays_ms = itertools.count(1)

    def set_deadline(record, context):
        context.timer_ms = context.time_ms + next(delays_ms)
        context.state = [context.timer_ms, 4 // record.pop()]

    def emit_at_deadline(context):
        yield context.time_ms == context.state[0] and context.state[1]

    events = [("b", 1, [0]), ("a", 2, [1]), ("a", 1000, [0]), ("a", 2000, [2]), ("c", 3000, [4])]
    output = run_job(events, add_process(set_deadline, emit_at_deadline))
    assert output["output"] == {"a": [4, 2], "c": [1]}
    assert [(each["offset"], each["record"]) for each in output["dead-letters"]["timed"]] == [(0, [0]), (2, [0])]


def test_repeated_timer_that_sets_another_time_agrees_with_its_output(run_job):
    delays_ms = itertools.count(1)

    def set_next_timer(context):
        context.state.pop()
        context.timer_ms = context.time_ms + next(delays_ms)
        yield context.timer_ms

    output = run_job([("a", 0, 0)], add_process(add_time, set_next_timer))
    assert output["output"]["a"][1:] == [letter["record"]["timer_ms"] for letter in output["dead-letters"]["timed"]]


def test_record_that_sort_by_time_cannot_hold_affects_no_other(run_job, monkeypatch):
    encode_record = time_sort.encode_held_record
    monkeypatch.setattr(time_sort, "encode_held_record", lambda record: 1 / record and encode_record(record))
    events = [("a", 5, record) for record in (1, 2, 0, 3)]
    output = run_job(events, lambda stream: stream.sort_by_time("sorted", on_error="dead_letter"))
    assert output["output"] == {"a": [1, 2, 3]}
