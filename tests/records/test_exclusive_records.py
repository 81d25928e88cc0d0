"""An exchange within one worker omits its copy only if no function could tell."""

from dataclasses import dataclass

import msgspec
import pytest

from streamscale import Job
from streamscale.records.columns import build_object_array
from streamscale.records.value_copies import are_exclusive
from tests.support.workers import ListSource, WorkerFailedError

SHARED = [1]


@dataclass
class View:
    content: object


class Event(msgspec.Struct, gc=False):
    content: object


WRAPPERS = [lambda value: value, lambda value: {"a": 1, "b": [value]}, lambda value: (1, value), View, Event]


@pytest.mark.parametrize("wrap", WRAPPERS)
def test_only_unshared_plain_records_are_exclusive(wrap):
    def check_last_record(build_value):
        return are_exclusive(build_object_array([*(wrap([index]) for index in range(600)), wrap(build_value())]))

    assert check_last_record(lambda: {1: "text", "b": [None, 1.5]})
    assert not check_last_record(lambda: SHARED)
    assert not check_last_record(lambda: [[1]] * 2)
    for build_value in (bytearray, set, object, lambda: {len: 1}, lambda: lambda: 1):
        assert not check_last_record(build_value)


def test_view_of_a_retained_column_is_not_exclusive():
    assert not are_exclusive(build_object_array([[1], [2]])[:1])


def test_cycle_is_not_exclusive():
    column = build_object_array([[]])
    column[0].append(column[0])
    assert not are_exclusive(column)


def append_mark(record, _context):
    record["marks"].append(1)
    yield record


def define_job(rows, add_operators):
    def build_job():
        job = Job("job", key_groups=4)
        stream = add_operators(job.source("events", ListSource({"0": rows})))
        stream.key_by().process("mark", append_mark, state=int).sink("output")
        return job

    return build_job


@pytest.mark.parametrize("parallelism", [1, 2])
@pytest.mark.parametrize("add_operators", [lambda stream: stream, lambda stream: stream.map("copy", dict)])
def test_function_changes_neither_another_record_nor_the_source(start_workers, parallelism, add_operators):
    marks = []
    rows = [("a", 0, {"marks": marks}) for _ in range(3)]
    harness = start_workers(define_job(rows, add_operators), parallelism)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [{"marks": [1]}] * 3}
    assert not marks


@pytest.mark.parametrize("parallelism", [1, 2])
def test_unpicklable_record_fails_at_any_parallelism(start_workers, parallelism):
    build_job = define_job([("a", 0, 0)], lambda stream: stream.map("local", lambda _: {"marks": [lambda: 0]}))
    with pytest.raises(WorkerFailedError, match="cannot pass a record to the next operator"):
        start_workers(build_job, parallelism).checkpoint()


def test_emitted_dictionary_does_not_follow_later_changes(start_workers):
    def emit_and_change(_record, _context):
        retained, marks, buffer = {"count": 0}, [], bytearray()
        yield retained
        yield {"marks": marks}
        yield {"buffer": buffer}
        yield {"count": 1}
        retained["count"] += 5
        marks.append(1)
        buffer.append(1)

    def build_job():
        job = Job("job", key_groups=4)
        job.source("events", ListSource({"0": [("a", 0, 0)]})).process("emit", emit_and_change, state=int).sink(
            "output"
        )
        return job

    harness = start_workers(build_job, 1)
    harness.checkpoint()
    assert harness.output["output"] == {"a": [{"count": 0}, {"marks": []}, {"buffer": bytearray()}, {"count": 1}]}
