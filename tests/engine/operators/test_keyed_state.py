"""What per-record functions upload, and what a dead letter does to their state."""

import itertools
import random
import time
from dataclasses import dataclass, field

import pytest

from streamscale.engine.operators import key_calls
from streamscale.engine.operators.value_codec import ValueCodec
from streamscale.protocol.worker import EpochDone
from tests.engine.operators.test_operators import define_job

KEY_COUNT = 20


@dataclass
class Profile:
    count: int = 0
    document: bytes = field(default_factory=lambda: random.Random(0).randbytes(5000))
    scores: dict[str, int] = field(default_factory=lambda: {f"item-{index}": 0 for index in range(100)})
    tags: set[str] = field(default_factory=lambda: {f"tag-{index}" for index in range(150)})
    pages: list[str] = field(default_factory=list)


def increment_count(profile, number):
    profile.count = 7**number % 2**40  # its encoded length varies


CHANGES = {
    "counter": increment_count,
    "dictionary": lambda profile, number: profile.scores.update({f"item-{number * 37 % 100}": 1000 * number}),
    "append": lambda profile, number: profile.pages.append(f"/products/category/item-{number:020}"),
    "set": lambda profile, number: profile.tags.add(f"new-{number}"),
}


def run_checkpoint(harness, record_limit):
    """Return the bytes of its segments."""
    segment_count = len(harness.segments)
    harness.start_epoch(is_checkpoint=True, record_limit=record_limit)
    harness.run_until(lambda: harness.get_events(EpochDone, epoch=harness.epoch))
    harness.commit_epochs(harness.epoch)
    return sum(each.location.length for each in harness.segments[segment_count:])


@pytest.mark.parametrize("options", [{}, {"on_timer": lambda context: None}])
def test_unchanged_value_uploads_nothing(start_workers, options):
    def read_profile(_, context):
        context.state = context.state or Profile()

    events = [(key, 0, 0) for _ in range(3) for key in range(KEY_COUNT)]
    job = define_job(events, lambda stream: stream.process("state", read_profile, state=Profile, **options))
    harness = start_workers(job, parallelism=1)
    assert [run_checkpoint(harness, KEY_COUNT) > 0 for _ in range(3)] == [True, False, False]


@pytest.mark.parametrize("change", CHANGES)
def test_small_change_to_a_large_value_uploads_under_500_bytes_and_is_restored(start_workers, change):
    def update_profile(number, context):
        context.state = context.state or Profile()
        CHANGES[change](context.state, number)
        if number == 41:
            yield context.state == expected

    expected = Profile()
    for number in range(42):
        CHANGES[change](expected, number)
    events = [(key, 0, number) for number in range(42) for key in range(KEY_COUNT)]
    job = define_job(events, lambda stream: stream.process("state", update_profile, state=Profile))
    harness = start_workers(job, parallelism=1)
    assert run_checkpoint(harness, KEY_COUNT) > KEY_COUNT * 7000
    assert sum(run_checkpoint(harness, KEY_COUNT) for _ in range(40)) < 40 * KEY_COUNT * 500
    harness.kill_worker(*harness.workers)
    harness.deploy(harness.build_assignment(3))
    harness.checkpoint()
    assert harness.output["output"] == {key: [True] for key in range(KEY_COUNT)}


def test_value_with_many_changes_is_written_whole_and_replaces_its_patches(start_workers):
    def update_profile(_, context):
        context.state = context.state or Profile()
        context.state.count += 1
        yield context.state.count

    counts = [1, 1, 20, 1]  # of each key's records in one epoch
    events = [(key, 0, number) for number in range(sum(counts) + 1) for key in range(KEY_COUNT)]
    harness = start_workers(define_job(events, lambda each: each.process("state", update_profile, state=Profile)), 1)
    assert [run_checkpoint(harness, each * KEY_COUNT) > KEY_COUNT * 7000 for each in counts] == [True, False] * 2
    harness.kill_worker(*harness.workers)
    harness.deploy(harness.build_assignment(2))
    harness.checkpoint()
    assert harness.output["output"] == {key: list(range(1, sum(counts) + 2)) for key in range(KEY_COUNT)}


@pytest.mark.parametrize(("state_type", "is_large"), [(Profile, True), (int, False)])
def test_metrics_have_the_time_for_large_values(start_workers, state_type, is_large):
    def keep_state(_, context):
        context.state = context.state or state_type()

    events = [(key, 0, 0) for _ in range(3) for key in range(KEY_COUNT)]
    harness = start_workers(define_job(events, lambda each: each.process("state", keep_state, state=state_type)), 1)
    for _ in range(3):
        run_checkpoint(harness, KEY_COUNT)
    metrics = harness.wait_for_metrics()["state"]
    assert (0 < metrics.large_value_busy_s < metrics.busy_s) if is_large else metrics.large_value_busy_s == 0


def test_closed_window_leaves_no_patch(start_workers):
    def add_page(profile, number):
        CHANGES["append"](profile, number)
        return profile

    def add_window(stream):
        return stream.window("state", size_s=1, state=Profile, add=add_page, result=lambda _, each: len(each.pages))

    harness = start_workers(define_job([("a", 0, number) for number in range(10)], add_window), parallelism=1)
    for _ in range(10):
        run_checkpoint(harness, 1)
    harness.checkpoint(watermark_ms=1000)
    assert harness.output["output"] == {"a": [10]}
    ((_, environment),) = harness.workers.values()
    assert [store.get_key_group_bytes().sum() for store in environment.stores.values()] == [0]


def run_with_dead_letters(start_workers, events, function, **options):
    job = define_job(events, lambda stream: stream.process("state", function, on_error="dead_letter", **options))
    harness = start_workers(job, parallelism=1)
    harness.checkpoint(watermark_ms=10**6)
    return harness.output["output"], harness.output["dead-letters"]["state"]


@pytest.mark.parametrize("snapshot_interval_s", [0, 1e9])
def test_state_agrees_with_the_output_of_a_non_deterministic_function(start_workers, monkeypatch, snapshot_interval_s):
    monkeypatch.setattr(key_calls, "_SNAPSHOT_INTERVAL_S", snapshot_interval_s)
    generator, call_numbers = random.Random(1), itertools.count()

    def append_call(record, context):
        context.state = context.state or []
        context.state.append((record.pop("n"), next(call_numbers)))
        context.timer_ms = 1000 + context.state[-1][1]
        yield context.state[-1]
        if generator.random() < 0.2:
            raise ValueError("rejected")

    events = [(number % 3, 0, {"n": number}) for number in range(300)]
    options = {"state": list[tuple[int, int]], "on_timer": lambda context: [(context.time_ms, context.state)]}
    output, letters = run_with_dead_letters(start_workers, events, append_call, **options)
    numbers = [letter["offset"] for letter in letters]
    for *emitted, (timer_ms, state) in output.values():
        assert emitted == state == sorted(state) and timer_ms == 1000 + state[-1][1]
        numbers += [number for number, _ in state]
    assert len(output) == 3 and sorted(numbers) == list(range(300))


def test_state_is_not_copied_for_each_record(start_workers, monkeypatch):
    monkeypatch.setattr(key_calls, "_SNAPSHOT_INTERVAL_S", 1e9)
    encode_values, encodings = ValueCodec.encode_values, []
    monkeypatch.setattr(ValueCodec, "encode_values", lambda *each: encodings.append(1) or encode_values(*each))

    def append_number(number, context):
        context.state = [*(context.state or ()), 1 // (number - 500)]

    run_with_dead_letters(start_workers, [("a", 0, number) for number in range(1000)], append_number, state=list[int])
    assert len(encodings) == 2


def test_slow_call_is_not_repeated(start_workers):
    numbers = []

    def call_service(number, context):
        numbers.append(number)
        time.sleep(0.002)
        context.state = 1 // number

    run_with_dead_letters(start_workers, [("a", 0, number) for number in (2, 1, 0, 3)], call_service, state=int)
    assert numbers == [2, 1, 0, 3]


def test_state_that_is_nested_too_deeply_rejects_its_record(start_workers):
    def nest_state(depth, context):
        value = {}
        for _ in range(depth):
            value = {"v": value}
        context.state = (context.state or {}) | {str(depth): value}
        yield list(context.state)

    events = [("a", 0, depth) for depth in (1, 100_000, 2)]
    output, letters = run_with_dead_letters(start_workers, events, nest_state, state=dict)
    assert output == {"a": [["1"], ["1", "2"]]} and [letter["offset"] for letter in letters] == [1]
