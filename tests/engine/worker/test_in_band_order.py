"""Window and timer results have one position among other records: live, in a replay, and under faults."""

import random
import time
from collections import defaultdict
from functools import partial
from itertools import pairwise
from types import SimpleNamespace

import numpy as np
import pytest

from streamscale import Job
from streamscale.engine.event_time import series_times
from streamscale.engine.event_time.graph_order import find_in_band_operators
from streamscale.engine.event_time.in_band import InBandOperator, ReaderSteps, compute_in_band_watermarks
from streamscale.engine.exchange import relay
from streamscale.engine.sources import operator as source
from streamscale.engine.sources.cut import combine_proposals
from streamscale.engine.worker import executor, origins
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import EpochWatermark, IdleRule
from tests.engine.worker.random_jobs import copy_value, expire_state, fold_value
from tests.engine.worker.test_replay import (
    FINAL_TIME_MS,
    RATES,
    Traffic,
    TrafficSource,
    build_merging_job,
    clear_state,
    drop_repeat,
    fold_in_order,
    fold_times,
    get_new_key,
    run_function,
    run_window,
)
from tests.engine.worker.test_total_order import MergedSource, add_window
from tests.support.tracked_run import TrackedRun

pytestmark = pytest.mark.usefixtures("immediate_confirmation")


def run_live_and_replay(start_workers, arrivals, add_operators):
    """arrivals are (partition, time_ms) pairs. Return the output of both runs."""
    partitions = {name: [] for name, _ in sorted(arrivals)}

    def build_job():
        job = Job("job", key_groups=16)
        add_operators(job.source("events", MergedSource(partitions))).key_by().sink("output")
        return job

    live = TrackedRun(start_workers(build_job, 1), record_limits=[100])
    for name, time_ms in arrivals:
        partitions[name].append(("a", time_ms, f"{name} {time_ms}"))
        live.run_until_unchanged()
    (replay := TrackedRun(start_workers(build_job, 1), record_limits=[100])).run_until_unchanged()
    return live.harness.output["output"]["a"], replay.harness.output["output"]["a"]


def add_window_results(stream):
    return stream.union(add_window(stream))


def start_run(start_workers, partitions, add_operators):
    def build_single_source_job():
        job = Job("job", key_groups=16)
        add_operators(job.source("events", MergedSource(partitions))).key_by().sink("output")
        return job

    return TrackedRun(start_workers(build_single_source_job, 1), record_limits=[1000])


def test_sink_gets_results_and_records_in_one_order(start_workers):
    arrivals = [("p", time_ms) for time_ms in (1000, 10_000, 20_000)]
    live, replay = run_live_and_replay(start_workers, arrivals, add_window_results)
    assert replay == live == ["p 1000", 1, "p 10000", 1, "p 20000"]


def test_records_do_not_wait_for_a_partition_that_holds_a_large_window(start_workers):
    partitions = {
        "busy": [(key, 1000, "first") for key in range(500)] + [("a", 5000, "later")],
        "quiet": [("a", 1500, 1)],
    }
    run = start_run(start_workers, partitions, add_window_results)
    run.run_until_unchanged()
    assert run.harness.output["output"]["a"] == [1, "later"]
    partitions["quiet"] += [("a", 1900, "timely"), ("a", 6000, "last")]
    run.run_until_unchanged()
    assert run.harness.output["output"]["a"] == [1, "later", "timely", 2, "last"]


def test_no_operator_passes_one_above_it_that_has_reached_its_ceiling():
    operators = {
        "timers": InBandOperator(1, 0, {"events": 0}, ["events"]),
        "window": InBandOperator(2, 1000, {"timers": 0}, ["events"]),
    }
    times_ms = np.array([0, 1000, 8000, 9000]).tobytes()
    planned = {"timers": EpochWatermark(ceiling=Watermark(2500)), "window": EpochWatermark(ceiling=Watermark(9999))}
    results = compute_in_band_watermarks(operators, [ReaderSteps("events", 0, 9000, times_ms, times_ms)], planned)
    assert [watermark for _, watermark in results.values()] == [Watermark(2500)] * 2


def test_large_window_fires_over_several_epochs_before_the_next_record_is_read(start_workers):
    partitions = {"p": [(key, 1000, "first") for key in range(900)] + [("a", 5000, "later")]}
    run, counts = start_run(start_workers, partitions, add_window_results), [0]
    while "a" not in run.harness.output["output"]:
        run.commit_checkpoint()
        counts.append(sum(records.count(1) for records in run.harness.output["output"].values()))
    assert counts[-1] == 900
    assert max(after - before for before, after in pairwise(counts)) < 400


def test_timers_that_a_ceiling_delays_count_as_due(start_workers, monkeypatch):
    def set_timer(value, context):
        context.timer_ms = context.time_ms + 3000
        return ()

    def record_due_count(operator, epoch, step, max_part_bytes):
        output = origins.fire_due(operator, epoch, step, max_part_bytes)
        due_counts.append(epoch.meter.counters[step.operator_index].due_count)
        return output

    def add_timers(stream):
        return stream.union(stream.process("timers", set_timer, state=int, on_timer=lambda context: [1]))

    due_counts = []
    monkeypatch.setattr(executor, "fire_due", record_due_count)
    partitions = {"p": [(key, 1000 + key * 10, 0) for key in range(300)]}
    (run := start_run(start_workers, partitions, add_timers)).run_until_unchanged()
    partitions["p"] += [(key, 1000 + key * 10, 0) for key in range(300, 600)]
    run.run_until_unchanged()
    assert max(due_counts) >= 90
    assert due_counts[-1] == 0


@pytest.fixture
def clock(immediate_confirmation, monkeypatch):
    """Replace the readers' clock, and restore the confirmation timeout."""
    monkeypatch.setattr(series_times, "CONFIRMATION_TIMEOUT_S", 10.0)
    virtual_clock = SimpleNamespace(time=time.time, thread_time=time.thread_time, monotonic=lambda: 0.0)
    for each in series_times, source:
        monkeypatch.setattr(each, "time", virtual_clock)
    return virtual_clock


def test_backlog_does_not_wait_for_the_last_jump_of_each_of_many_series(start_workers, clock):
    times_ms = [*range(600), 50_000]
    partitions = {f"p{index}": [("a", index * 100_000 + each, 0) for each in times_ms] for index in range(1, 21)}
    run = start_run(start_workers, partitions, add_window_results)
    clock.monotonic = lambda: run.harness.epoch / 2
    while run.harness.output["output"]["a"].count(0) < 20 * len(times_ms):
        run.commit_checkpoint()
    assert clock.monotonic() < 60


@pytest.mark.parametrize("is_initial_backlog", [True, False])
@pytest.mark.parametrize("is_in_backlog", [True, False])
def test_jump_after_a_backlog_waits_for_its_confirmation(start_workers, clock, is_initial_backlog, is_in_backlog):
    partitions = {"p": [("a", 1000, "first")]}
    run = start_run(start_workers, partitions, add_window_results)
    if not is_initial_backlog:
        run.run_until_unchanged()
        clock.monotonic = lambda: 20.0
    partitions["p"] += [("b", 1001, "backlog")] * 1100
    if not is_in_backlog:
        run.run_until_unchanged()
    partitions["p"].append(("a", 50_000, "jump"))
    run.run_until_unchanged()
    clock.monotonic = lambda: 40.0
    run.run_until_unchanged()
    assert run.harness.output["output"]["a"] == ["first", 1, "jump"]


@pytest.mark.parametrize("fault", [None, "roll_back", "hand_over"])
@pytest.mark.parametrize("jump_count", [1, 5])
def test_fault_does_not_restart_the_wait_at_a_jump(clock, fault, jump_count):
    times_ms = [*range(1000, 1300), *[50_000] * jump_count]
    partitions = {
        name: [("a", start_ms + each, 0) for each in times_ms] for name, start_ms in [("p", 0), ("q", 60_000)]
    }
    offsets, states, owned, start_s = {}, {}, np.ones(1, bool), time.time()
    reader = source.SourceReader(MergedSource(partitions), 0, ["p", "q"], offsets, owned)
    for epoch in range(1, 13):
        clock.monotonic, clock.time = partial(float, epoch), partial(float, start_s + epoch)
        if epoch % 4 == 0 and fault == "roll_back":
            reader = source.SourceReader(MergedSource(partitions), 0, ["p", "q"], offsets, owned, states)
        elif epoch % 4 == 0 and fault:
            reader.accept_handover(reader.export_handover(owned))
        reader.start_epoch(epoch, 1000, IdleRule())
        reader.record_proposals(combined := combine_proposals([reader.propose_cut(has_in_band_watermarks=True)]))
        offsets |= reader.cut_epoch(combined).offsets
        states |= reader.take_states()
        assert epoch > 10 or offsets == {0: 300, 1: 0}
    assert (offsets, reader.report_time().active_ms) == (dict.fromkeys([0, 1], len(times_ms)), 50_000)


def test_operators_above_an_unordered_input_have_in_band_watermarks():
    traffic = Traffic(0, 300, has_ties=False)
    assert list(find_in_band_operators(build_merging_job(traffic, sorts=False))) == ["sessions", "windows"]


@pytest.mark.parametrize(("seed", "is_live"), [(0, True), (1, False)])
def test_result_precedes_the_record_with_which_the_last_partition_passes_it(start_workers, seed, is_live):
    traffic = Traffic(seed, 300, has_ties=False)
    if not is_live:
        traffic.append_records(len(traffic.records))
    harness = start_workers(partial(build_merging_job, traffic, sorts=False), range(1, 4), seed)
    run = TrackedRun(harness, record_limits=[40, 100])
    run.run_until_watermark(Watermark(FINAL_TIME_MS))
    run.run_until_unchanged()
    results, records = run_window(traffic.records), []
    for record in traffic.records:
        while results and results[0].time_ms < record.watermark_ms:
            records.append(results.pop(0))
        records.append(record)
    expected = defaultdict(list)
    for record in run_function(records, fold_times):
        expected[record.key].append(record.value)
    assert harness.output["merged-sink"] == expected


def fold_with_aligned_timer(value, context):
    """Many keys and operators get equal timers, also at the times of window results."""
    context.state = fold_value(context.state, value)
    context.timer_ms = (context.time_ms // 350 + 1 + value % 3) * 350 - value % 2
    yield context.state


def build_random_job(traffic, seed):
    generator, job = random.Random(seed), Job("job", key_groups=16)
    streams = [job.source(name, TrafficSource(traffic, name, generator.choice([0, 350]))) for name in RATES]
    for index in range(5):
        inputs = generator.sample(streams[-4:], generator.randint(1, 2))
        first, *others = (each.key_by(get_new_key) if generator.random() < 0.3 else each.rebalance() for each in inputs)
        kind = generator.choice(["window", "window", "timer", "timer", "unique", "keyed", "copy", "sort"])
        stream, name = first.union(*others), f"{kind}-{index}"
        if kind == "window":
            stream = stream.window(name, size_s=0.7, state=int, add=fold_value, result=lambda _, state: state)
        elif kind == "copy":
            stream = stream.flat_map(name, copy_value)
        elif kind == "sort":
            stream = stream.sort_by_time(name)
        else:
            functions = {"timer": (fold_with_aligned_timer, expire_state), "unique": (drop_repeat, clear_state)}
            function, on_timer = functions.get(kind, (fold_in_order, None))
            stream = stream.process(name, function, state=int, on_timer=on_timer)
        stream.sink(f"{name}-sink")
        streams.append(stream)
    return job


@pytest.mark.parametrize("seed", [0, 4, 5])
def test_random_graph_gives_the_same_output_live_and_in_replays(start_workers, monkeypatch, seed):
    if seed % 2:
        monkeypatch.setattr(relay, "MIN_RELAYED_WORKER_COUNT", 2)
    outputs = []
    for mode, record_limits in enumerate([[1000], [3, 10, 60], [40, 100]]):
        traffic = Traffic(seed, 350, has_ties=False)
        if mode < 2:
            traffic.append_records(len(traffic.records))
        harness = start_workers(partial(build_random_job, traffic, seed), range(1, 4) if mode else 1, seed + mode)
        run = TrackedRun(harness, record_limits)
        run.commit_checkpoint()
        for _ in range(12 * bool(mode)):
            run.inject_event()
            for _ in range(run.random.randint(1, 5)):
                run.start_epoch()
            run.commit_checkpoint()
        traffic.append_records(len(traffic.records))
        run.run_until_unchanged()
        outputs.append(harness.output)
    assert outputs[0] and "dead-letters" not in outputs[0]
    assert outputs[1] == outputs[0]
    assert outputs[2] == outputs[0]
