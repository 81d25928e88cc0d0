"""Sliding and session windows, against plain references."""

import operator
from collections import defaultdict

import pytest

from streamscale import Job, MapState
from streamscale.connectors import JsonLinesSource
from streamscale.engine.worker.memory import MemoryBudget
from streamscale.errors import InvalidInputError
from streamscale.submission.key_signatures import build_job_graph
from streamscale.testing import start_job
from tests.support.event_traffic import MAX_DELAY_S, generate_rows
from tests.support.tracked_run import TrackedRun
from tests.support.workers import BoundedListSource, WorkerHarness


def add_number(numbers, record):
    numbers.append(record[1])
    return numbers


def merge_and_clear(first, second):
    first += second
    second.clear()
    return first


def add_element(elements, record):
    elements[record[1]] = "x" * 400
    return elements


def merge_elements(first, second):
    first.update(second)
    return first


def describe_window(window, numbers):
    result = [window.start_ms, window.end_ms, sorted(numbers)]
    numbers.clear()
    return result


LIST = {"state": list[int], "add": add_number, "merge": merge_and_clear, "result": describe_window}
MAP = {"state": MapState[int, str], "add": add_element, "merge": merge_elements, "result": describe_window}
COUNT = {"state": int, "add": lambda count, _: count + 1, "merge": operator.add, "result": lambda *pair: pair[1]}
SLIDING = {
    "even": LIST | {"size_s": 6, "slide_s": 2},
    "uneven": LIST | {"size_s": 5.001, "slide_s": 2},
    "combined": LIST | {"size_s": 7, "slide_s": 3, "combine": True},
    "collection": MAP | {"size_s": 20, "slide_s": 10, "on_error": "dead_letter"},
}


def list_sliding_windows(rows, size_ms, slide_ms):
    numbers, expected = defaultdict(list), defaultdict(list)
    for key, time_ms, (_, number) in rows:
        for start_ms in range(time_ms // slide_ms * slide_ms, time_ms - size_ms, -slide_ms):
            numbers[start_ms, key].append(number)
    for start_ms, key in sorted(numbers, key=operator.itemgetter(0)):
        expected[key].append([start_ms, start_ms + size_ms, sorted(numbers[start_ms, key])])
    return expected


def list_sessions(rows, gap_ms):
    expected = defaultdict(list)
    for key, time_ms, (_, number) in sorted(rows, key=operator.itemgetter(1)):
        if not expected[key] or expected[key][-1][1] <= time_ms:
            expected[key].append([time_ms, 0, []])
        expected[key][-1][1:] = time_ms + gap_ms, sorted([*expected[key][-1][2], number])
    return expected


@pytest.mark.parametrize("seed", range(6))
def test_output_equals_the_reference_through_rescales_shifts_and_crashes(start_workers, monkeypatch, seed):
    rows = generate_rows(seed)
    if seed % 3 == 0:  # The due state is read in many parts.
        monkeypatch.setattr(MemoryBudget, "state_part_bytes", 200)
        assert WorkerHarness.memory_budget.state_part_bytes == 200

    def build_job():
        job = Job("job", key_groups=16)
        events = job.source("events", BoundedListSource(rows, MAX_DELAY_S))
        streams = {name: events.window(name, **options) for name, options in SLIDING.items()}
        streams["sessions"] = events.window("sessions", gap_s=0.6, **LIST, on_error=["fail", "dead_letter"][seed % 2])
        for name, stream in streams.items():
            stream.sink(f"{name}-output")
        # With a union, their watermarks are in band.
        results = streams["sessions"].union(*list(streams.values())[: 4 * (seed % 2)])
        results.key_by(lambda _: 0).window("count", size_s=1, **COUNT).sink("count-output")
        return job

    output = TrackedRun(start_workers(build_job, range(1, 4), seed), [5, 40]).run_until_drained()
    expected = {
        name: list_sliding_windows(rows, round(options["size_s"] * 1000), options["slide_s"] * 1000)
        for name, options in SLIDING.items()
    } | {"sessions": list_sessions(rows, 600)}
    assert {name: output[f"{name}-output"] for name in expected} == expected
    counted = expected.values() if seed % 2 else [expected["sessions"]]
    assert sum(output["count-output"][0]) == sum(len(each) for by_key in counted for each in by_key.values())
    assert not output["dead-letters"]


def define_window(**options):
    job = Job("job")
    job.source("events", JsonLinesSource("unused", time="at", time_format="ms")).window("window", **options).sink("out")
    return job


def send_times(run, *times_ms):
    run.send("events", [{"at": time_ms} for time_ms in times_ms], key="a")


TIMES = {"state": list[int], "add": lambda times, record: [*times, record["at"]], "merge": operator.add}


def test_record_is_added_once_and_panes_merge_in_time_order():
    added = []
    options = TIMES | {"add": lambda times, record: added.append(1) or [*times, record["at"]]}
    run = start_job(define_window(size_s=100, slide_s=1, **options, result=lambda _, times: times))
    send_times(run, 202_000, 200_000, 201_000)
    run.finish()
    assert len(added) == 3
    assert run.read_output("out") == [
        [time_ms for time_ms in (200_000, 201_000, 202_000) if end_s - 100 <= time_ms // 1000 < end_s]
        for end_s in range(201, 303)
    ]


def test_sliding_record_is_late_only_once_all_its_windows_have_closed():
    run = start_job(define_window(size_s=3, slide_s=1, **TIMES, result=lambda window, times: (window.end_ms, times)))
    run.advance_time(12_000)
    send_times(run, 9999, 10_000)
    run.finish()
    assert run.read_output("out") == [(13_000, [10_000])]
    assert [(each.reason, each.record) for each in run.read_dead_letters()] == [
        ("late record: its window closed at 12000 ms", {"at": 9999})
    ]


def test_record_between_two_sessions_merges_them():
    run = start_job(define_window(gap_s=10, **TIMES, result=lambda window, times: (*window[1:], times)))
    send_times(run, 29_000, 11_000, 39_000, 20_000)
    run.advance_time(38_999)
    assert run.read_output("out") == []
    run.advance_time(39_000)
    assert run.read_output("out") == [(11_000, 39_000, [11_000, 29_000, 20_000])]
    send_times(run, 29_000)
    assert [each.reason for each in run.read_dead_letters()] == ["late record: its session closed at 39000 ms"]


@pytest.mark.parametrize(
    ("shape", "expected", "rejected"),
    [
        ({"gap_s": 1}, [[5000]], [{"state": [1000]}]),
        ({"size_s": 2, "slide_s": 1}, [[5000], [5000]], [{"states": [[1000]]}] * 2),
    ],
)
def test_failed_result_is_a_dead_letter_with_its_state(shape, expected, rejected):
    def build_result(_window, times):
        if times == [1000]:
            times.clear()
            raise ValueError("bad")
        return times

    run = start_job(define_window(**shape, **TIMES, result=build_result, on_error="dead_letter"))
    send_times(run, 1000, 5000)
    run.finish()
    assert run.read_output("out") == expected
    assert [{name: each.record[name] for name in rejected[0]} for each in run.read_dead_letters()] == rejected


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"size_s": 10, "slide_s": 2, "merge": None}, "merge of window 'window' is None"),
        ({"gap_s": 10, "merge": None}, "merge of window 'window' is None"),
        ({}, "size_s of window 'window' is None"),
        ({"size_s": 1, "slide_s": 2}, "expected at most its size_s"),
        ({"size_s": 86_400, "slide_s": 1}, "at least 1/10000"),
        ({"size_s": 1, "gap_s": 1}, "cannot have size_s"),
        ({"gap_s": 1, "combine": True}, "or combine"),
        ({"gap_s": 0}, "gap_s of window 'window' is 0"),
        ({"gap_s": 1, "state": MapState[int, int]}, "is a collection"),
    ],
)
def test_invalid_window_is_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        define_window(**COUNT | options)


def test_each_shape_has_its_own_state_signature():
    shapes = [{"size_s": 6}, {"size_s": 6, "slide_s": 2}, {"size_s": 6, "slide_s": 3}, {"gap_s": 6}, {"gap_s": 7}]
    operators = [build_job_graph(define_window(**COUNT, **shape)).operators_by_name["window"] for shape in shapes]
    assert len({each.state_signature for each in operators}) == len(shapes)
    assert all(each.keys for each in operators)
