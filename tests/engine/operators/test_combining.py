"""A combined window gives the results and dead letters of an ordinary one."""

import operator
import random
from collections import Counter
from dataclasses import replace
from functools import partial

import pytest

from streamscale import Job, ListState, MapState
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.engine.operators.window_functions import WindowFunctions
from streamscale.errors import InvalidInputError
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import EpochWatermark
from streamscale.submission.key_signatures import build_job_graph
from tests.engine.operators.test_keyed_state import run_checkpoint
from tests.engine.operators.test_operators import define_job
from tests.engine.worker.test_replay import FINAL_TIME_MS, TrafficSource
from tests.support.tracked_run import TrackedRun
from tests.support.worker_state import upgrade_job
from tests.support.workers import ListSource, WorkerFailedError


def append_number(numbers, number):
    numbers.append(number)
    assert number % 10, "rejected"
    return numbers


def count_number(counts, number):
    counts[number % 7] = counts.get(number % 7, 0) + 1
    assert number % 10, "rejected"
    return counts


def merge_counts(first, second):
    for key, count in second.range():
        first[key] = first.get(key, 0) + count
    return first


SUM = {"size_s": 1, "state": int, "add": operator.add, "merge": operator.add, "result": lambda _, total: total}
WINDOWS = {
    "int": SUM,
    "list": SUM | {"state": list[int], "add": append_number, "result": lambda _, numbers: sorted(numbers)},
    "ListState": SUM | {"state": ListState[int], "add": append_number, "result": lambda _, numbers: sorted(numbers)},
    "MapState": SUM | {"state": MapState[int, int], "add": count_number, "merge": merge_counts},
}


def get_key(number):
    return max(0, number % 8 - 3)


def list_letters(harness, name):
    return sorted((each["record"], each["reason"]) for each in harness.output["dead-letters"][name])


@pytest.mark.usefixtures("immediate_confirmation")
@pytest.mark.parametrize(("seed", "is_in_band"), list(enumerate([False, True] * 2)))
def test_output_equals_that_of_an_ordinary_window_through_faults(start_workers, seed, is_in_band):
    generator = random.Random(seed)
    events = [(0, 10_000 + 50 * index - generator.choice([0] * 9 + [2000]), index) for index in range(300)]
    traffic = type("Traffic", (), {"append_records": lambda: None})
    traffic.partitions = {"events": {"p0": [*events, (0, FINAL_TIME_MS + 1000, 1)]}}

    def build_job():
        job = Job("job", key_groups=16)
        stream = job.source("events", TrafficSource(traffic, "events", 0)).key_by(get_key)
        for name, options in WINDOWS.items():
            windows = [
                (stream.forward() if name == "list" and each else stream).window(
                    f"{name}-{each}", combine=each, on_error="dead_letter", **options
                )
                for each in (False, True)
            ]
            for window in windows:
                window.sink(f"{window.inputs[0].upstream}-sink")
            if is_in_band:
                windows[0].union(windows[1]).sink(f"{name}-union")
        return job

    harness = start_workers(build_job, range(1, 4), seed)
    (run := TrackedRun(harness, record_limits=[5, 20])).run_until_watermark(Watermark(FINAL_TIME_MS))
    events += [(0, 10_000, number) for number in (300, 301, 302)]
    traffic.partitions["events"]["p0"] += events[300:]
    run.run_until_unchanged()
    for name in WINDOWS:
        late_numbers = [
            {number for number, reason in list_letters(harness, f"{name}-{each}") if reason.startswith("late")}
            for each in (False, True)
        ]
        assert (
            {300, 301, 302} <= late_numbers[1] <= {each for _, time_ms, each in events if time_ms < 10_000 + 50 * each}
        )
        if late_numbers[0] == late_numbers[1]:  # Each window's watermark is planned on its own.
            assert harness.output[f"{name}-True-sink"] == harness.output[f"{name}-False-sink"]
        totals = Counter()
        for _, time_ms, number in events:
            if number not in late_numbers[1] and (name == "int" or number % 10):
                totals[get_key(number), time_ms // 1000] += number if name == "int" else 1
        get_total = {"int": int, "MapState": lambda counts: sum(counts.values())}.get(name, len)
        output = harness.output[f"{name}-True-sink"]
        assert [get_total(each) for key in sorted(output) for each in output[key]] == [
            total for _, total in sorted(totals.items())
        ]
        rejected = {number for number, _ in list_letters(harness, f"{name}-True")} - late_numbers[1]
        assert rejected == (set() if name == "int" else set(range(0, 300, 10)) - late_numbers[1])


def test_one_key_is_added_on_every_subtask_and_merged_once_for_each(start_workers, monkeypatch):
    fold_record, counts = WindowFunctions.fold_record, Counter()
    monkeypatch.setattr(WindowFunctions, "fold_record", lambda *each: counts.update(each[:1]) or fold_record(*each))
    merges = []
    options = SUM | {"merge": lambda first, second: merges.append(1) or first + second, "combine": True}

    def build_job():
        job = Job("job", key_groups=256)
        job.source("events", ListSource({"p0": [("hot", 0, 1)] * 900})).window("sum", **options).sink("output")
        return job

    (harness := start_workers(build_job, 3)).checkpoint(watermark_ms=1000)
    assert harness.output["output"] == {"hot": [900]}
    assert len(counts) == 3 and max(counts.values()) < 400 and len(merges) == 2


def test_state_that_reaches_a_closed_window_is_a_dead_letter(start_workers):
    events = [(0, 0, 1)]
    (harness := start_workers(define_job(events, lambda s: s.window("sum", combine=True, **SUM)), 1)).checkpoint(1000)
    ((_, environment),) = harness.workers.values()
    combiner = environment.job.vertices[1].implementation
    process_records = combiner.process_records
    combiner.process_records = lambda records, step: process_records(records, replace(step, watermark=EpochWatermark()))
    events += [(0, 0, 2), (0, 0, 3)]
    harness.checkpoint(1000)
    assert [each["record"] for each in harness.output["dead-letters"]["sum"]] == [{"record_count": 2, "state": 5}]


def test_combining_can_be_turned_on_and_off_while_a_window_is_open(start_workers):
    versions = [
        define_job(
            [(0, 0, 1)] * 6, partial(lambda combine, s: s.key_by(get_key).window("sum", combine=combine, **SUM), each)
        )
        for each in (False, True, False)
    ]
    harness = start_workers(versions[0], 1)
    for version in versions[1:]:
        run_checkpoint(harness, 2)
        old_graph, harness.graph = harness.graph, build_job_graph(version())
        assert not list(find_data_losses(old_graph, harness.graph))
        harness.assignment = harness.build_assignment(1)
        upgrade_job(harness, version)
    harness.checkpoint(watermark_ms=1000)
    assert harness.output["output"] == {0: [6]}


@pytest.mark.parametrize("on_error", ["fail", "dead_letter"])
def test_error_of_merge_fails_the_job(start_workers, on_error):
    options = SUM | {"merge": lambda first, second: None, "combine": True, "on_error": on_error}
    harness = start_workers(define_job([(0, 0, 1)] * 2, lambda stream: stream.window("sum", **options)), 1)
    run_checkpoint(harness, 1)
    with pytest.raises(WorkerFailedError, match="the window's merge function returned None"):
        harness.checkpoint()


@pytest.mark.parametrize("options", [{"merge": None, "combine": True}, {"merge": "sum"}])
def test_window_without_a_merge_function_is_refused(options):
    with pytest.raises(InvalidInputError, match="merge of window 'sum' is"):
        define_job([], lambda stream: stream.window("sum", **SUM | options))()
