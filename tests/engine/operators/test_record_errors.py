import collections

import numpy as np
import pytest

from tests.engine.operators.test_operators import define_job
from tests.support.workers import WorkerFailedError

EVENTS = [("a", 0, 1), ("a", 0, 0), ("b", 0, 0), ("a", 0, 2)]


def divide(record):
    return 4 // record


async def divide_asynchronously(record):
    return divide(record)


def emit_then_divide(record):
    yield record
    yield divide(record)


def append_then_divide(records, record):
    records.append(record)
    divide(record)
    return records


def collect_records(record, context):
    context.state = append_then_divide(context.state or [], record)
    yield context.state


def add_window(stream, add=append_then_divide, result=lambda _, records: records, **options):
    return stream.window("bad", size_s=1, state=list[int], add=add, result=result, **options)


OPERATORS = [
    (lambda stream, **options: stream.map("bad", divide, **options), [4, 2]),
    (lambda stream, **options: stream.map("bad", divide_asynchronously, **options), [4, 2]),
    (lambda stream, **options: stream.filter("bad", divide, **options), [1, 2]),
    (lambda stream, **options: stream.flat_map("bad", emit_then_divide, **options), [1, 4, 2, 2]),
    (lambda stream, **options: stream.process("bad", collect_records, state=list[int], **options), [[1], [1, 2]]),
    (add_window, [[1, 2]]),
]


@pytest.mark.parametrize(
    "add_operator",
    [
        *(add_operator for add_operator, _ in OPERATORS),
        lambda stream: stream.key_by(divide),
        lambda stream: stream.key_by(lambda record: record or None),
    ],
)
def test_exception_names_the_key_and_offset_of_its_record(start_workers, add_operator):
    harness = start_workers(define_job(EVENTS, add_operator), parallelism=1)
    with pytest.raises(WorkerFailedError, match="key 'a' at offset 1 of partition 'p0' of 'events'"):
        harness.checkpoint()


@pytest.mark.parametrize(("add_operator", "expected"), OPERATORS)
def test_dead_lettered_record_affects_neither_output_nor_state(start_workers, add_operator, expected):
    harness = start_workers(define_job(EVENTS, lambda stream: add_operator(stream, on_error="dead_letter")))
    harness.checkpoint(watermark_ms=1000)
    assert harness.output["output"] == {"a": expected}
    letters = sorted(harness.output["dead-letters"]["bad"], key=lambda letter: letter["offset"])
    assert [(each["partition"], each["offset"], each["record"]) for each in letters] == [("p0", 1, 0), ("p0", 2, 0)]
    assert letters[0]["reason"].startswith("ZeroDivisionError for key 'a'")


def pop_and_divide(record, _context=None):
    return [divide(record.pop("divisor"))]


async def pop_and_divide_asynchronously(record):
    return pop_and_divide(record)


@pytest.mark.parametrize(
    "add_operator",
    [
        lambda stream: stream.map("bad", pop_and_divide, on_error="dead_letter"),
        lambda stream: stream.map("bad", pop_and_divide_asynchronously, on_error="dead_letter"),
        lambda stream: stream.process("bad", pop_and_divide, state=int, on_error="dead_letter"),
        lambda stream: stream.key_by(lambda record: pop_and_divide(record)[0]).map("bad", len, on_error="dead_letter"),
    ],
)
def test_dead_letter_has_the_record_as_it_was_before_the_call(start_workers, add_operator):
    harness = start_workers(
        define_job(EVENTS, lambda stream: add_operator(stream.map("wrap", lambda value: {"divisor": value})))
    )
    harness.checkpoint()
    assert [letter["record"] for letter in harness.output["dead-letters"]["bad"]] == [{"divisor": 0}] * 2


@pytest.mark.parametrize("events", [EVENTS, EVENTS[1:3]])
@pytest.mark.parametrize("get_key", [lambda record: divide(record) and "new", lambda record: "new" if record else None])
def test_key_by_follows_on_error_of_the_receiving_operator(start_workers, get_key, events):
    def add_operator(stream, **options):
        return stream.key_by(get_key).process("bad", collect_records, state=list[int], **options)

    with pytest.raises(WorkerFailedError, match="the key_by of operator 'bad' raised"):
        start_workers(define_job(events, add_operator)).checkpoint()
    harness = start_workers(define_job(events, lambda stream: add_operator(stream, on_error="dead_letter")))
    harness.checkpoint()
    assert harness.output["output"] == ({"new": [[1], [1, 2]]} if events == EVENTS else {})
    assert [letter["record"] for letter in harness.output["dead-letters"]["bad"]] == [0, 0]


def test_filter_refuses_a_generator_function(start_workers):
    with pytest.raises(WorkerFailedError, match="the predicate returned a generator"):
        start_workers(define_job(EVENTS, lambda stream: stream.filter("bad", emit_then_divide))).checkpoint()


def add_failing_timer(stream, **options):
    def set_timer(record, context):
        context.timer_ms = 999

    return stream.process("bad", set_timer, state=int, on_timer=lambda _: divide(0), **options)


@pytest.mark.parametrize(
    "add_operator",
    [add_failing_timer, lambda stream, **options: add_window(stream, result=lambda *_: divide(0), **options)],
)
def test_exception_while_firing_names_the_key_and_time(start_workers, add_operator):
    with pytest.raises(WorkerFailedError, match="key 'a' at event time 999 ms"):
        start_workers(define_job(EVENTS[:1], add_operator)).checkpoint(watermark_ms=1000)
    harness = start_workers(define_job(EVENTS[:1], lambda stream: add_operator(stream, on_error="dead_letter")))
    harness.checkpoint(watermark_ms=1000)
    harness.checkpoint(watermark_ms=2000)
    (letter,) = harness.output["dead-letters"]["bad"]
    assert "key 'a' at event time 999 ms" in letter["reason"]


def test_dead_letter_keeps_the_text_of_a_record_that_cannot_be_stored(start_workers):
    def add_operators(stream):
        return stream.map("wrap", lambda record: collections.deque([record])).map("bad", divide, on_error="dead_letter")

    harness = start_workers(define_job(EVENTS[:1], add_operators))
    harness.checkpoint()
    assert [letter["record"] for letter in harness.output["dead-letters"]["bad"]] == ["deque([1])"]


@pytest.mark.parametrize("invalid_key", [2**63, "\ud83d"], ids=["overflow", "surrogate"])
def test_invalid_key_among_string_keys_is_a_dead_letter(start_workers, invalid_key):
    def add_operator(stream):
        keyed = stream.key_by(lambda record: "new" if record else invalid_key)
        return keyed.process("bad", collect_records, state=list[int], on_error="dead_letter")

    harness = start_workers(define_job(EVENTS, add_operator))
    harness.checkpoint()
    assert harness.output["output"] == {"new": [[1], [1, 2]]}
    assert len(harness.output["dead-letters"]["bad"]) == 2


def test_unsigned_batch_key_does_not_wrap_around(start_workers):
    job = define_job(EVENTS, lambda stream: stream.key_batches_by(lambda batch: np.full(len(batch), 2**63, np.uint64)))
    with pytest.raises(WorkerFailedError, match="signed 64-bit"):
        start_workers(job).checkpoint()


def emit_cycle(record, _context=None):
    root = {"value": record}
    root["children"] = [{"parent": root}]
    yield root


@pytest.mark.parametrize(
    "add_operator",
    [
        lambda stream: stream.flat_map("cycle", emit_cycle, on_error="dead_letter"),
        lambda stream: stream.process("cycle", emit_cycle, state=int, on_error="dead_letter"),
    ],
)
def test_cyclic_result_is_a_dead_letter_only_before_a_sink(start_workers, add_operator):
    harness = start_workers(define_job(EVENTS[:1], lambda stream: add_operator(stream).rebalance().map("size", len)))
    harness.checkpoint()
    assert harness.output == {"output": {"a": [2]}}
    harness = start_workers(define_job(EVENTS[:1], add_operator))
    harness.checkpoint()
    assert list(harness.output) == ["dead-letters"]
