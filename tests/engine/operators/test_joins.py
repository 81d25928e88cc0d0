"""Interval joins, against a plain reference."""

import tempfile
import tracemalloc
from collections import Counter, defaultdict

import pytest

from streamscale import Job
from streamscale.connectors import JsonLinesSource
from streamscale.engine.collections import pages
from streamscale.engine.operators import joins
from streamscale.errors import InvalidInputError
from streamscale.submission.key_signatures import build_job_graph
from streamscale.testing import start_job
from tests.support.event_traffic import MAX_DELAY_S, generate_rows
from tests.support.stored_keys import describe_stored_key
from tests.support.tracked_run import TrackedRun
from tests.support.workers import BoundedListSource

JOINS = {
    "after": ((0, 3), "inner"),
    "around": ((-1.5, 0.5), "left"),
    "before": ((-4, -0.1), "left"),
    "equal": ((0, 0), "inner"),
    "later": ((0.5, 1), "left"),
}


def list_pairs(left_rows, right_rows, bounds_s, how):
    expected = defaultdict(Counter)
    for key, left_ms, left in left_rows:
        bounds_ms = [left_ms + round(1000 * bound_s) for bound_s in bounds_s]
        matches = [
            right for other, time_ms, right in right_rows if other == key and bounds_ms[0] <= time_ms <= bounds_ms[1]
        ]
        expected[key].update((left[1], right and right[1]) for right in matches or [None] * (how == "left"))
    return {key: pairs for key, pairs in expected.items() if pairs}


def build_pair(left, right):
    return left[1], right and right[1]


def run_joins(start_workers, left_rows, right_rows, seed):
    def build_job():
        job = Job("job", key_groups=16)
        # The padding gives the hot key several pages.
        left, right = (
            job.source(name, BoundedListSource(rows, MAX_DELAY_S)).map(
                f"{name}-padded", lambda each: (*each, "x" * 300)
            )
            for name, rows in (("left", left_rows), ("right", right_rows))
        )
        for name, (bounds_s, how) in JOINS.items():
            on_error = "dead_letter" if seed % 2 else "fail"
            pairs = left.join(name, right, within_s=bounds_s, how=how, result=build_pair, on_error=on_error)
            pairs.sink(f"{name}-output")
        left.join("self", left, within_s=(-1, 0), result=build_pair).sink("self-output")
        count = {"state": int, "add": lambda count, _: count + 1, "result": lambda _, count: count}
        pairs.key_by(lambda _: 0).window("count", size_s=0.1, **count).sink("count-output")
        return job

    return TrackedRun(start_workers(build_job, range(1, 4), seed), [5, 40]).run_until_drained()


@pytest.mark.parametrize("seed", range(3))
def test_output_equals_the_reference_through_rescales_shifts_and_crashes(start_workers, seed):
    left_rows, right_rows = generate_rows(seed, 200), generate_rows(seed + 100, 200)
    right_rows = sorted(right_rows + left_rows[::10], key=lambda row: row[1])
    output = run_joins(start_workers, left_rows, right_rows, seed)
    expected = {name: list_pairs(left_rows, right_rows, *arguments) for name, arguments in JOINS.items()}
    expected["self"] = list_pairs(left_rows, left_rows, (-1, 0), "inner")
    for name, pairs in expected.items():
        assert pairs and {key: Counter(each) for key, each in output[f"{name}-output"].items()} == pairs
    assert sum(output["count-output"][0]) == sum(each.total() for each in expected["later"].values())
    assert not output["dead-letters"]


def test_order_of_the_pairs_does_not_depend_on_the_run(start_workers):
    left_rows, right_rows = (sorted(generate_rows(seed, 100), key=lambda row: row[1]) for seed in (1, 2))
    first, second = (run_joins(start_workers, left_rows, right_rows, seed) for seed in (0, 1))
    assert all(first[f"{name}-output"] == second[f"{name}-output"] for name in ("after", "equal", "self"))


def define_join(time="at", **options):
    job = Job("job")
    left = job.source("left", JsonLinesSource("unused", key="key", time="at", time_format="ms"))
    right = job.source("right", JsonLinesSource("unused", key="key", time=time, time_format="ms"))
    options = {"within_s": (0, 60), "result": lambda left, right: (left["at"], right and right["at"])} | options
    pairs = left.join("join", options.pop("right", right), **options)
    pairs.process("times", lambda pair, context: [(context.time_ms, pair)], state=None).sink("out")
    return job


def send_times(run, side, *times_ms):
    run.send(side, [{"key": "a", "at": time_ms} for time_ms in times_ms])


def test_bounds_are_inclusive_and_an_unmatched_record_waits_for_the_watermark():
    run = start_job(define_join(how="left"))
    send_times(run, "right", 999, 1000)
    send_times(run, "left", 1000, 100_000)
    run.advance_time(61_000)
    send_times(run, "right", 61_000, 61_001)
    run.advance_time(160_000)
    assert run.read_output("out") == [(1000, (1000, 1000)), (61_000, (1000, 61_000))]
    run.advance_time(160_001)
    assert run.read_output("out") == [(160_001, (100_000, None))]


def test_stored_records_can_be_inspected():
    run = start_job(define_join())
    send_times(run, "left", 2000, 1000)
    assert describe_stored_key(run, "join", "a") == [
        {"key": "a", "state": {"left": [(at, {"key": "a", "at": at}) for at in (1000, 2000)], "right": []}}
    ]


def test_record_behind_the_watermark_is_late():
    run = start_job(define_join())
    send_times(run, "left", 1000)
    run.advance_time(5000)
    send_times(run, "right", 4999, 5000)
    assert run.read_output("out") == [(5000, (1000, 5000))]
    assert [each.record["at"] for each in run.read_dead_letters()] == [4999]


@pytest.mark.parametrize("how", ["inner", "left"])
def test_watermark_removes_all_state(how):
    run = start_job(define_join(how=how))
    for side in ("left", "right"):
        run.send(side, [{"key": index % 3, "at": index * 100_000, "padding": "x" * 500} for index in range(300)])
    store = run._worker._environment.stores[2]
    assert store.get_key_group_bytes().sum() > 300_000
    run.advance_time(150 * 100_000)
    assert 150_000 < store.get_key_group_bytes().sum() < 250_000
    run.advance_time(301 * 100_000)
    assert store.get_key_group_bytes().sum() == 0


@pytest.mark.parametrize("is_matched", [True, False])
def test_pairs_of_a_large_key_are_not_all_in_memory(monkeypatch, is_matched):
    monkeypatch.setattr(joins, "_MAX_PAIR_BYTES", 100_000)
    monkeypatch.setattr(pages, "MAX_CACHED_BYTES", 100_000)
    run = start_job(define_join(how="left", result=lambda left, right: (left["text"][:5], right is not None)))
    run.send("left", [{"key": "a", "at": 1000, "text": f"{index:05}" * 4000} for index in range(1000)])
    tracemalloc.start()
    try:
        send_times(run, "right", 1000) if is_matched else run.advance_time(10**6)
        assert tracemalloc.get_traced_memory()[1] < 5_000_000  # The key has 20 MB.
    finally:
        tracemalloc.stop()
    assert [result for _, result in run.read_output("out")] == [(f"{index:05}", is_matched) for index in range(1000)]


@pytest.mark.parametrize("max_pair_bytes", [0, 10**6])
def test_failed_result_is_one_dead_letter_and_changes_no_record(monkeypatch, max_pair_bytes):
    def build_result(left, right):
        return left.pop("at") / (right.pop("at") - 2000)

    monkeypatch.setattr(joins, "_MAX_PAIR_BYTES", max_pair_bytes)
    run = start_job(define_join(result=build_result, on_error="dead_letter"))
    send_times(run, "right", 1000, 2000, 3000)
    send_times(run, "left", 1000)
    assert run.read_output("out") == [(1000, -1), (3000, 1)]
    assert [each.record for each in run.read_dead_letters()] == [
        {"left": {"key": "a", "at": 1000}, "right": {"key": "a", "at": 2000}}
    ]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"time": None}, "needs event times, but source 'right' has no time option"),
        ({"within_s": 60}, "expected a lower and an upper bound"),
        ({"within_s": (5, 1)}, "expected a lower and an upper bound"),
        ({"within_s": (0, float("inf"))}, "expected a finite value"),
        ({"how": "outer"}, "expected 'inner' or 'left'"),
        ({"result": None}, "expected a function"),
        ({"right": Job("other").source("s", JsonLinesSource(tempfile.gettempdir()))}, "a Stream of this job"),
    ],
)
def test_invalid_join_is_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        define_join(**options)


def test_key_below_a_join_follows_the_field_that_it_reads():
    def describe_key(result):
        job = Job("job")
        left, right = (job.source(name, BoundedListSource([])) for name in ("left", "right"))
        left.join("join", right, within_s=(0, 1), result=result).key_by("key").process("below", print, state=int)
        return build_job_graph(job).operators_by_name["below"].keys

    original = describe_key(lambda left, right: {"key": left["a"], "value": 1})
    assert original and original == describe_key(lambda left, right: {"key": left["a"], "value": right})
    assert original != describe_key(lambda left, right: {"key": right["a"], "value": 1})
