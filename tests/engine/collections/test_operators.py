"""Collections in workers: through rescales, shifts, crashes, failed calls and new versions of a job."""

import random
from collections import defaultdict
from dataclasses import asdict, make_dataclass
from functools import partial
from statistics import median

import pytest

from streamscale import Job, ListState, MapState
from streamscale.api.context import get_context
from streamscale.engine.state import arrays
from streamscale.engine.state.access import StateAccess
from streamscale.engine.state.schema import find_state_changes
from streamscale.storage.base import CorruptObjectError
from tests.engine.collections.operations import Entry, change_list, change_map
from tests.engine.operators.test_keyed_state import run_checkpoint
from tests.engine.operators.test_operators import define_job
from tests.engine.worker.test_shifts import RandomShifts
from tests.support.worker_state import count_state_bytes, upgrade_job
from tests.support.workers import ListSource, WorkerFailedError

CASES = {"map": (MapState[int, Entry], dict, change_map), "list": (ListState[Entry], list, change_list)}


def change_state(change, may_fail, seed, context):
    result = change(context.state, random.Random(seed))
    if may_fail and seed % 5 == 0:
        raise ValueError("rejected")
    if seed < 0 or seed % 41 == 0:
        context.state = None
    yield result


def compute_expected_output(events, plain_class, change, may_fail):
    states, output = defaultdict(plain_class), defaultdict(list)
    for key, _, seed in events:
        if not (may_fail and seed % 5 == 0):
            output[key].append(change(states[key], random.Random(seed)))
            if seed < 0 or seed % 41 == 0:
                del states[key]
    return output


@pytest.mark.usefixtures("small_pages")
@pytest.mark.parametrize("on_error", ["fail", "dead_letter"])
@pytest.mark.parametrize(("seed", "kind"), list(enumerate([*CASES] * 2)))
def test_output_equals_that_of_plain_values_through_faults(start_workers, monkeypatch, seed, kind, on_error):
    if seed >= 2:
        monkeypatch.setattr(arrays, "MAX_IN_MEMORY_BYTES", 4096)
    (state_type, plain_class, change), generator, keys = CASES[kind], random.Random(seed), [0, 1, 2, "a", "b"]
    events = [(generator.choice(keys), 0, generator.randrange(10**6)) for _ in range(300)]
    events += [(key, 0, -1) for key in keys]
    function = partial(change_state, change, on_error != "fail")

    def build_job():
        job = Job("job", key_groups=8)
        stream = job.source("events", ListSource({"p0": events}, read_count=6))
        stream.process("state", function, state=state_type, on_error=on_error).sink("output")
        return job

    harness = start_workers(build_job, range(2, 4), seed)
    harness.checkpoint()
    shifts = RandomShifts(harness)
    while harness.offsets["events"][0] < len(events):
        shifts.shift()
        if (action := generator.choice(["rescale", "kill", "commit"])) == "rescale":
            shifts.rescale(harness.build_assignment(range(1, 4), slot_count=4))
        elif action == "kill":
            harness.kill_worker(generator.choice(list(harness.workers)))
            shifts.roll_back(harness.assignment)
        harness.checkpoint()
    assert harness.output["output"] == compute_expected_output(events, plain_class, change, on_error != "fail")
    assert count_state_bytes(harness) == 0


@pytest.mark.parametrize("kind", CASES)
def test_change_to_a_large_collection_reads_and_uploads_a_few_pages(start_workers, monkeypatch, kind):
    def change_element(number, context):
        if not number:
            context.state = dict.fromkeys(range(50_000), 0) if kind == "map" else [0] * 50_000
        context.state[number * 4999] += 1
        yield len(context.state)

    state_type = MapState[int, int] if kind == "map" else ListState[int]
    events = [("a", 0, number) for number in range(10)]
    harness = start_workers(define_job(events, lambda s: s.process("state", change_element, state=state_type)), 1)
    assert run_checkpoint(harness, 1) > 300_000
    read_value, reads = StateAccess.read_value, []
    monkeypatch.setattr(StateAccess, "read_value", lambda *each: reads.append(1) or read_value(*each))
    assert median(run_checkpoint(harness, 1) for _ in range(9)) < 5000  # Some include a compaction.
    assert len(reads) == 9 and harness.output["output"] == {"a": [50_000] * 10}


def test_slow_reads_of_small_collections_are_batched(start_workers, monkeypatch):
    def read_ends(number, context):
        if number:
            context.state.extend(range(number))
        yield context.state[0], context.state[-70]

    events = [(key, 0, number) for number in (3000, 0) for key in range(20)]
    harness = start_workers(define_job(events, lambda s: s.process("state", read_ends, state=ListState[int])), 1)
    run_checkpoint(harness, 20)
    read_bytes, row_counts = StateAccess.read_bytes, []
    monkeypatch.setattr(StateAccess, "has_slow_reads", lambda _: True)
    monkeypatch.setattr(StateAccess, "read_value", None)
    monkeypatch.setattr(StateAccess, "read_bytes", lambda *each: row_counts.append(len(each[2])) or read_bytes(*each))
    run_checkpoint(harness, 20)
    assert row_counts == [20, 40]


@pytest.mark.usefixtures("small_pages")
def test_store_error_is_no_dead_letter_and_cannot_be_caught(start_workers, monkeypatch):
    def read_element(number, context):
        context.state.extend(range(number))
        try:
            yield context.state[50]
        except Exception:
            yield "caught"

    def fail_read(*_):
        raise CorruptObjectError("the page is corrupt")

    def add_operator(stream):
        return stream.process("state", read_element, state=ListState[int], on_error="dead_letter")

    harness = start_workers(define_job([("a", 0, 100), ("a", 0, 0)], add_operator), 1)
    run_checkpoint(harness, 1)
    monkeypatch.setattr(StateAccess, "read_value", fail_read)
    with pytest.raises(WorkerFailedError, match="the page is corrupt"):
        harness.checkpoint()


def test_emitted_collection_is_a_copy_in_the_plain_type(start_workers):
    def add_key(number, context):
        context.state[str(-number)] = [number]
        yield context.state

    job = define_job([("a", 0, 2), ("a", 0, 1)], lambda s: s.process("state", add_key, state=MapState[str, list[int]]))
    (harness := start_workers(job)).checkpoint()
    assert harness.output["output"] == {"a": [{"-2": [2]}, {"-1": [1], "-2": [2]}]}


@pytest.mark.usefixtures("small_pages")
def test_window_with_a_collection_leaves_no_page(start_workers):
    def add_viewer(viewers, number):
        if number < 1000:
            viewers[number % 70] = 1 // (number - 3) == 0
        return viewers

    def count_viewers(window, viewers):
        viewers.pop(0, None)
        return (100 // (len(viewers) - 1) and viewers.copy()) or window.start_ms

    def add_window(stream):
        options = {"state": MapState[int, bool], "add": add_viewer, "result": count_viewers, "on_error": "dead_letter"}
        return stream.window("state", size_s=1, **options)

    events = [("a", number * 10, number) for number in range(200)]
    events += [("empty", 1000, 1000), ("rejected", 0, 3), ("failing", 0, 0), ("failing", 0, 5)]
    harness = start_workers(define_job(events, add_window), 1)
    for _ in range(5):
        run_checkpoint(harness, 50)
    harness.checkpoint(watermark_ms=2000)
    assert {key: list(map(len, each)) for key, each in harness.output["output"].items() if key == "a"} == {
        "a": [69, 69]
    }
    assert harness.output["output"].keys() == {"a", "empty"} and harness.output["output"]["empty"] == [1000]
    assert harness.output["dead-letters"]["state"][-1]["record"]["state"] == {0: False, 5: True}
    assert count_state_bytes(harness) == 0


def test_plain_value_becomes_a_collection_whose_elements_change_type(start_workers, monkeypatch):
    first_type = make_dataclass("Item", [("count", int), ("label", str, "old")])
    second_type = make_dataclass("Item", [("count", float), ("added", int, 7)])

    def define_version(state_type, item_type):
        def add_item(number, context):
            context.state = context.state or {each: item_type(each) for each in range(300)}
            context.state[number].count += 1
            yield len(context.state), asdict(context.state[0]), asdict(context.state[299])

        return define_job([("a", 0, 0)] * 4, lambda stream: stream.process("sum", add_item, state=state_type))

    versions = [
        define_version(dict[int, first_type], first_type),
        define_version(MapState[int, first_type], first_type),
        define_version(MapState[int, second_type], second_type),
    ]
    specs = [each().vertices[1].spec for each in versions]
    assert find_state_changes(*specs[:2]) == []
    assert [change.path for change in find_state_changes(*specs[1:])] == ["sum[].label"]
    assert [change.path for change in find_state_changes(specs[1], specs[0])] == [""]
    harness = start_workers(versions[0], 1)
    run_checkpoint(harness, 1)
    run_checkpoint(harness, 1)  # stores a patch
    upgrade_job(harness, versions[1])
    run_checkpoint(harness, 1)
    monkeypatch.setattr(get_context(), "dropped_state", ("sum[].label",))
    upgrade_job(harness, versions[2])
    run_checkpoint(harness, 1)
    assert harness.output["output"]["a"][2:] == [
        (300, {"count": 3, "label": "old"}, {"count": 299, "label": "old"}),
        (300, {"count": 4.0, "added": 7}, {"count": 299.0, "added": 7}),
    ]


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ({"state": MapState[int, int]}, {"state": MapState[str, int]}),
        ({"state": MapState[tuple[int], int]}, {"state": MapState[tuple[int, int], int]}),
        ({"state": MapState[int, int]}, {"state": ListState[int]}),
        ({"state": ListState[int]}, {"state": object}),
        ({"state": ListState[int], "on_timer": print}, {"state": ListState[int], "on_timer": print, "ttl_s": 1}),
    ],
)
def test_change_that_would_misread_a_collection_is_refused(old, new):
    jobs = (define_job([], lambda stream, each=each: stream.process("sum", print, **each))() for each in (old, new))
    assert [change.path for change in find_state_changes(*(job.vertices[1].spec for job in jobs))] == [""]
