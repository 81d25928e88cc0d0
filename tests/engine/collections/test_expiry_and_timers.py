"""TTLs and sets of timers give the output of one record at a time, whatever the epochs, rescales and crashes."""

import math
from ast import literal_eval
from collections import defaultdict
from functools import partial
from itertools import pairwise
from types import SimpleNamespace

import pytest

from streamscale import Job, ListState, MapState
from streamscale.engine.operators import keyed
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import EpochDone
from tests.engine.operators.test_operators import define_job
from tests.engine.worker.test_replay import FINAL_TIME_MS, RATES, Traffic, TrafficSource
from tests.support.tracked_run import TrackedRun
from tests.support.worker_state import count_state_bytes
from tests.support.workers import WorkerFailedError

TTL_MS = 1500
STATE_TYPES = {"value": list[int], "map": MapState[int, list[int]], "list": ListState[int]}


@pytest.fixture
def busy_partitions(monkeypatch):
    """A rare partition would hold back the watermark, so that nothing expires between records."""
    monkeypatch.setitem(RATES, "prices", [5])
    monkeypatch.setitem(RATES, "orders", [5, 5])


def add_value(kind, may_fail, value, context):
    if kind == "map":
        context.state.setdefault(value % 11, []).append(value)
        context.state.get(value % 7)  # A read does not extend the TTL.
    else:
        context.state = context.state or []
        context.state.append(value)
    context.timers.add(context.time_ms + value % 5 * 700 + 1)
    if value % 3 == 0:
        context.timers.discard(max(context.timers))
        context.timer_ms = context.time_ms + 701
    if may_fail and value % 10 == 0:
        raise ValueError("rejected")
    yield describe_context(context)


def report_timer(context):
    yield describe_context(context)


def describe_context(context):
    state = context.state or []
    return repr(
        (context.time_ms, sorted(context.timers), sorted(state.items()) if hasattr(state, "items") else [*state])
    )


def compute_expected_output(records, kind, may_fail):
    """Each key has the event time of each element's latest change, or one for its whole value."""
    output = defaultdict(list)
    contexts = defaultdict(lambda: SimpleNamespace(state={} if kind == "map" else [], timers=set(), timer_ms=None))
    change_times_ms = defaultdict(dict if kind == "map" else list)

    def expire_state(key, watermark_ms):
        state, times_ms = contexts[key].state, change_times_ms[key]
        if kind == "map":
            for each in [each for each, time_ms in times_ms.items() if time_ms + TTL_MS <= watermark_ms]:
                del state[each], times_ms[each]
        while kind != "map" and times_ms and times_ms[0 if kind == "list" else -1] + TTL_MS <= watermark_ms:
            del state[0], times_ms[0]

    def advance_watermark(key, watermark_ms):
        context = contexts[key]
        while (time_ms := min([*context.timers, context.timer_ms or math.inf])) <= watermark_ms:
            expire_state(key, time_ms - 1)
            context.timers.discard(time_ms)
            context.time_ms, context.timer_ms = time_ms, None if context.timer_ms == time_ms else context.timer_ms
            output[key] += report_timer(context)
        expire_state(key, watermark_ms)

    for watermark_ms, key, time_ms, value in records:
        advance_watermark(key, watermark_ms)
        if not (may_fail and value % 10 == 0):
            contexts[key].time_ms = time_ms
            output[key] += add_value(kind, False, value, contexts[key])
            if kind == "map":
                change_times_ms[key][value % 11] = time_ms
            else:
                change_times_ms[key].append(time_ms)
    for key in contexts:
        advance_watermark(key, FINAL_TIME_MS)
    return output


@pytest.mark.usefixtures("immediate_confirmation", "busy_partitions", "small_pages")
@pytest.mark.parametrize(("seed", "on_error"), list(enumerate(["fail", "dead_letter"] * 2)))
def test_output_equals_that_of_one_record_at_a_time(start_workers, seed, on_error):
    max_delay_ms, may_fail = seed // 2 * 300, on_error != "fail"
    traffic = Traffic(seed, max_delay_ms, has_ties=False)
    traffic.append_records(len(traffic.records))

    def build_job():
        job = Job("job", key_groups=16)
        prices, orders = (job.source(name, TrafficSource(traffic, name, max_delay_ms)) for name in RATES)
        for kind, state_type in STATE_TYPES.items():
            options = {"state": state_type, "ttl_s": TTL_MS / 1000, "on_timer": report_timer, "on_error": on_error}
            prices.union(orders).process(kind, partial(add_value, kind, may_fail), **options).sink(f"{kind}-sink")
        return job

    harness = start_workers(build_job, range(1, 4), seed)
    TrackedRun(harness, record_limits=[1, 2, 5, 10, 60]).run_until_watermark(Watermark(FINAL_TIME_MS))
    for kind in STATE_TYPES:
        assert harness.output[f"{kind}-sink"] == compute_expected_output(traffic.records, kind, may_fail), kind
    sizes = [len(literal_eval(each)[2]) for each in harness.output["value-sink"][0]]
    assert any(later < earlier for earlier, later in pairwise(sizes[:-5]))


@pytest.mark.usefixtures("small_pages")
@pytest.mark.parametrize("kind", STATE_TYPES)
def test_expired_state_leaves_no_row(start_workers, kind):
    def add_element(number, context):
        context.state = {**context.state, number: []} if kind == "map" else [*(context.state or []), number]

    events = [(number % 3, number, number) for number in range(100)]
    harness = start_workers(define_job(events, lambda s: s.process("s", add_element, state=STATE_TYPES[kind], ttl_s=1)))
    harness.checkpoint(watermark_ms=1098)
    assert count_state_bytes(harness) > 0
    harness.checkpoint(watermark_ms=1099)
    assert count_state_bytes(harness) == 0


def count_record(_, context):
    context.state = (context.state or 0) + 1
    yield {"count": context.state}


def count_batch(batch, state):
    counts = state["count"]
    assert not counts[state.is_new].any() and counts[~state.is_new].all()
    state["count"] = counts + state.record_counts
    return batch.select().with_columns(count=counts[state.key_indexes] + state.occurrences + 1)


@pytest.mark.usefixtures("immediate_confirmation", "busy_partitions")
@pytest.mark.parametrize("seed", range(3))
def test_columns_expire_like_a_plain_value(start_workers, seed):
    traffic = Traffic(seed, seed * 100, has_ties=False)
    traffic.append_records(len(traffic.records))

    def build_job():
        job = Job("job", key_groups=16)
        prices, orders = (job.source(name, TrafficSource(traffic, name, seed * 100)) for name in RATES)
        prices.union(orders).process("values", count_record, state=int, ttl_s=0.3).sink("expected")
        prices.union(orders).process_batches("columns", count_batch, state={"count": "int64"}, ttl_s=0.3).sink("actual")
        return job

    harness = start_workers(build_job, range(1, 4), seed)
    TrackedRun(harness, record_limits=[2, 10, 60]).run_until_watermark(Watermark(FINAL_TIME_MS))
    counts = [record["count"] for records in harness.output["expected"].values() for record in records]
    assert harness.output["actual"] == harness.output["expected"] and counts.count(1) > 12 and max(counts) > 2


def test_initial_columns_expire_only_after_a_record(start_workers):
    def add_operator(stream):
        options = {
            "initial_keys": lambda: [["a", "b"]],
            "initialize": lambda state: state.update("count", slice(None), 5),
        }
        return stream.process_batches("columns", count_batch, state={"count": "int64"}, ttl_s=1, **options)

    events = [("a", 0, 0)]
    harness = start_workers(define_job(events, add_operator))
    harness.start_epoch(1000, initial_epoch=1)
    harness.checkpoint(watermark_ms=1000)
    events += [("a", 1000, 0), ("b", 1000, 0)]
    harness.checkpoint(watermark_ms=1000)
    assert harness.output["output"] == {"a": [{"count": 6}, {"count": 1}], "b": [{"count": 6}]}


def run_at_clock(harness, time_ms, watermark_ms=500):
    harness.start_epoch(watermark_ms, is_checkpoint=True, coordinator_time_ms=time_ms)
    harness.run_until(lambda: len(harness.get_events(EpochDone, epoch=harness.epoch)) == len(harness.workers))
    harness.commit_epochs(harness.epoch)


@pytest.mark.parametrize("on_error", ["fail", "dead_letter"])
def test_processing_timers_fire_once_without_input_through_a_crash(start_workers, monkeypatch, on_error):
    monkeypatch.setattr(keyed, "MAX_PROCESSING_KEY_COUNT", 1)

    def start_timers(_, context):
        context.processing_timers.add(context.processing_time_ms + 100)
        context.processing_timers.add(context.processing_time_ms + 200)
        yield "record"

    def report_silence(context):
        context.state = (context.state or 0) + 1
        if context.processing_time_ms == 10_200:
            context.processing_timers.add(10_250)
        if on_error != "fail" and context.processing_time_ms == 10_100:
            raise ValueError("rejected")
        yield context.processing_time_ms, context.time_ms, context.state

    def add_operator(stream):
        return stream.process("state", start_timers, state=int, on_processing_timer=report_silence, on_error=on_error)

    harness = start_workers(define_job([(key, 0, 0) for key in "ab"], add_operator))
    for time_ms in (10_000, 10_099):
        run_at_clock(harness, time_ms)
    assert harness.output["output"] == {"a": ["record"], "b": ["record"]}
    assert min(time_ms for each in harness.get_events(EpochDone) for time_ms in each.processing_due_ms) == 10_100
    harness.start_epoch(500, coordinator_time_ms=10_100)
    harness.run_steps(100)
    harness.kill_worker(next(iter(harness.workers)))
    harness.deploy(harness.build_assignment(3))
    for time_ms in (10_300, 10_300, 10_050, 20_000):
        run_at_clock(harness, time_ms)
    times_ms = [10_100, 10_200, 10_250][on_error != "fail" :]
    expected = ["record", *((time_ms, 501, count) for count, time_ms in enumerate(times_ms, 1))]
    assert harness.output["output"] == {"a": expected, "b": expected}


@pytest.mark.parametrize("options", [{}, {"ttl_s": 1}])
@pytest.mark.parametrize(("name", "function"), [("timers", "on_timer"), ("processing_timers", "on_processing_timer")])
def test_timer_without_its_function_fails_before_the_commit(start_workers, options, name, function):
    def add_operator(stream):
        return stream.process("state", lambda _, context: getattr(context, name).add(10**9), state=int, **options)

    with pytest.raises(WorkerFailedError, match=f"the operator has no {function} function"):
        start_workers(define_job([("a", 0, 0)], add_operator)).checkpoint()
