"""Where time merges are inserted, and that they keep every record in order if the input is not in time order."""

import random
from collections import defaultdict
from functools import partial

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from streamscale import Job
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.cluster.coordinator.epochs import CheckpointDraft
from streamscale.cluster.coordinator.freshness import FreshnessTracker
from streamscale.cluster.coordinator.frontiers import STALL_TIMEOUT_S, STOP_TIMEOUT_S, MergeFrontiers
from streamscale.connectors import JsonLinesSource
from streamscale.engine.program import load_job, read_program
from streamscale.engine.protocol import EpochDone, EpochWatermark, StartEpoch
from streamscale.engine.time_merges import add_time_merges
from tests.engine.worker.tracked_run import TrackedRun
from tests.support.workers import ListSource

JOB_CODE = """
from streamscale import Job
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.cluster.coordinator.frontiers import STALL_TIMEOUT_S, STOP_TIMEOUT_S, MergeFrontiers
from streamscale.cluster.coordinator.epochs import CheckpointDraft
from streamscale.cluster.coordinator.freshness import FreshnessTracker
from streamscale.engine.protocol import EpochDone, EpochWatermark, StartEpoch
from streamscale.connectors import JsonLinesSource
job = Job("job")
events = job.source("events", JsonLinesSource("events", time="at", time_format="s"))
events.union(events.window("count", size_s=1, state=int, add=max, result=max)).process("join", print, state=int)
"""


class MergedSource(ListSource):
    merges_by_event_time = True


def add_window(stream, name="count", size_s=1):
    return stream.window(name, size_s=size_s, state=int, add=lambda count, _: count + 1, result=lambda _, count: count)


def list_merges(job):
    return {each.spec.name: [edge.upstream for edge in each.inputs] for each in job.vertices if each.spec.is_time_merge}


def number_record(record, context):
    context.state, context.timer_ms = (context.state or 0) + 1, context.time_ms + 150
    yield context.key, context.state, record


def number_timer(context):
    context.state += 1
    yield context.key, context.state, None


def copy_record(record, _context):
    yield record


def test_merges_precede_only_state_with_event_times():
    job = Job("job")
    events = job.source("events", JsonLinesSource("events", time="at", time_format="s"))
    mixed = events.union(counts := add_window(events))
    mixed.key_by().sink("appended")
    mixed.sort_by_time("sort")
    mixed.rebalance().map("copy-merge", dict).process("copy", copy_record, state=int)
    counts.union(job.source("untimed", JsonLinesSource("untimed"))).process("other", copy_record, state=int)
    add_time_merges(job)
    assert list_merges(job) == {"copy-merge1": ["copy-merge"]}
    assert job.build_graph().groups["copy"].operators == ("copy-merge1", "copy")


def test_program_of_an_earlier_release_keeps_its_stored_graph(tmp_path):
    (path := tmp_path / "job.py").write_text(JOB_CODE)
    assert list_merges(load_job(program := read_program(path, {}))) == {"join-merge": ["events", "count"]}
    assert list_merges(load_job(replace(program, has_time_merges=UNSET))) == {}


def test_deployment_may_add_a_merge_but_not_drop_its_records(tmp_path):
    (path := tmp_path / "job.py").write_text(JOB_CODE)
    merged = load_job(program := read_program(path, {})).build_graph()
    unmerged = load_job(replace(program, has_time_merges=UNSET)).build_graph()
    assert [*find_data_losses(unmerged, merged), *find_data_losses(merged, merged)] == []
    assert [(loss.kind, loss.path) for loss in find_data_losses(merged, unmerged)] == [("input", "join-merge")]


def test_held_records_of_a_restored_backlog_count_in_freshness(tmp_path):
    (path := tmp_path / "job.py").write_text(JOB_CODE)
    frontiers = MergeFrontiers(load_job(read_program(path, {})).build_topology(), lambda _: 0, committed_at_s=100.0)
    start = StartEpoch(1, 1, 1, True, {"join-merge": EpochWatermark()})
    frontiers.detect_stalls(start, EpochDone(1, 1, unread_since_s=0.0), 120.0, 120.0)
    held_since_s = frontiers.take_held_since_s(EpochDone(1, 2, held_since_epochs={"join-merge": 2}))
    freshness = FreshnessTracker(100.0)
    freshness.record_checkpoint(CheckpointDraft(epoch=2, cut_time_s=121.0, due_since_s=held_since_s), False)
    freshness.record_publication(None)
    assert freshness.covered_until_s == 100.0


def build_numbering_job(partitions):
    job = Job("job", key_groups=16)
    events = job.source("events", MergedSource(partitions))
    numbered = events.process("number", number_record, state=int, on_timer=number_timer)
    collected = numbered.key_by(lambda _: 0).process("collect", copy_record, state=int)
    collected.sink("output")
    # One branch passes an earlier merge.
    collected.union(numbered.key_by(lambda _: 0)).process("diamond", copy_record, state=int).sink("diamond-output")
    # The second merge also waits for a window, and the first gets results that unordered records have caused.
    mixed = events.union(events.sort_by_time("sort"), add_window(events, "short", 0.1))
    renumbered = mixed.process("renumber", number_record, state=int, on_timer=number_timer)
    renumbered.union(add_window(events)).process("chain", copy_record, state=int).sink("chain-output")
    add_time_merges(job)
    return job


@pytest.mark.parametrize("seed", range(2))
def test_unordered_input_keeps_the_order_of_each_partition_and_key(start_workers, seed):
    generator, partitions, time_ms = random.Random(seed), {f"p{index}": [] for index in range(3)}, 1000
    harness = start_workers(partial(build_numbering_job, partitions), range(1, 4), seed)
    run = TrackedRun(harness, record_limits=[5, 100])
    run.commit_checkpoint()
    for step in range(30):
        for name in generator.choices(list(partitions), [5, 5, 1], k=generator.randrange(12)):
            time_ms += generator.randrange(60)
            error_ms = generator.choice([0] * (3 + seed % 2 * 60) + [-900, -100, 300, 5000])
            partitions[name].append((generator.randrange(5), time_ms + error_ms, (name, len(partitions[name]))))
        (run.commit_checkpoint if step % 5 else run.run_round)()
    run.run_until_unchanged()
    run.time_s += 60
    run.run_until_unchanged()
    numbers, offsets = defaultdict(list), defaultdict(list)
    for key, number, record in harness.output["output"][0]:
        numbers[key].append(number)
        if record:
            offsets[record[0]].append(record[1])
    assert offsets == {name: list(range(len(records))) for name, records in partitions.items()}
    assert numbers == {key: list(range(1, len(values) + 1)) for key, values in numbers.items()}
    copies = [record for _, _, record in harness.output["diamond-output"][0] if record]
    assert copies == [record for _, _, record in harness.output["output"][0] if record for _ in range(2)]
    for rows in harness.output["chain-output"].values():
        chained_numbers = [row[1] for row in rows if not isinstance(row, int)]
        assert chained_numbers == list(range(1, len(chained_numbers) + 1))


@pytest.mark.parametrize(("last_ms", "timeout_s"), [(2100, STOP_TIMEOUT_S), (9000, STALL_TIMEOUT_S)])
def test_record_waits_only_for_a_due_window_and_until_a_timeout(start_workers, last_ms, timeout_s):
    partitions = {"early": [(0, 1000, "a"), (0, 1500, "b")], "late": [(0, 1900, "c"), (0, last_ms, "d")]}

    def build_job():
        job = Job("job", key_groups=16)
        events = job.source("events", MergedSource(partitions))
        events.union(add_window(events)).process("join", copy_record, state=int).sink("output")
        add_time_merges(job)
        return job

    run = TrackedRun(harness := start_workers(build_job), record_limits=[100])
    run.run_until_unchanged()
    run.time_s += timeout_s - 1
    run.run_until_unchanged()
    assert harness.output["output"][0] == list("abc")
    run.time_s += 2
    run.run_until_unchanged()
    assert harness.output["output"][0] == list("abcd")
