"""Where time merges are inserted, and that they keep every record in order if the input is not in time order."""

import random
from collections import defaultdict
from functools import partial

import pytest
from msgspec.structs import replace

from streamscale import Job
from streamscale.connectors import JsonLinesSource, PostgresSink
from streamscale.engine.event_time import add_time_merges
from streamscale.engine.program import load_job, read_program
from tests.engine.worker.tracked_run import TrackedRun
from tests.support.workers import ListSource

JOB_CODE = """
from streamscale import Job
from streamscale.connectors import JsonLinesSource
job = Job("job")
events = job.source("events", JsonLinesSource("events", time="at", time_format="s"))
events.union(events.window("count", size_s=1, state=int, add=max, result=max)).process("join", print, state=int)
"""


class MergedSource(ListSource):
    merges_by_event_time = True


def add_window(stream):
    return stream.window("count", size_s=1, state=int, add=lambda count, _: count + 1, result=lambda _, count: count)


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


def test_merges_precede_only_state_and_upserts_with_event_times():
    job = Job("job")
    events = job.source("events", JsonLinesSource("events", time="at", time_format="s"))
    mixed = events.union(counts := add_window(events))
    mixed.key_by().sink("appended")
    mixed.key_by().sink("upserted", PostgresSink("", "table", upsert_on="key"))
    mixed.rebalance().map("copy", dict).process("copy-merge", copy_record, state=int)
    counts.union(job.source("untimed", JsonLinesSource("untimed"))).process("other", copy_record, state=int)
    add_time_merges(job)
    assert list_merges(job) == {"upserted-merge": ["events", "count"], "copy-merge1": ["events", "count"]}
    assert job.build_graph().groups["upserted"].operators == ("upserted-merge", "upserted")


def test_program_of_an_earlier_release_keeps_its_stored_graph(tmp_path):
    (path := tmp_path / "job.py").write_text(JOB_CODE)
    assert list_merges(load_job(program := read_program(path, {}))) == {"join-merge": ["events", "count"]}
    assert list_merges(load_job(replace(program, has_time_merges=False))) == {}


def build_numbering_job(partitions):
    job = Job("job", key_groups=16)
    events = job.source("events", MergedSource(partitions))
    numbered = events.process("number", number_record, state=int, on_timer=number_timer)
    numbered.key_by(lambda _: 0).process("collect", copy_record, state=int).sink("output")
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
            error_ms = generator.choice([0, 0, 0, -900, -100, 300, 5000])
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


def test_record_waits_only_for_a_due_window_and_at_most_for_the_idle_timeout(start_workers):
    partitions = {"early": [(0, 1000, "a"), (0, 1500, "b")], "late": [(0, 1900, "c"), (0, 2100, "d")]}

    def build_job():
        job = Job("job", key_groups=16)
        events = job.source("events", MergedSource(partitions))
        events.union(add_window(events)).process("join", copy_record, state=int).sink("output")
        add_time_merges(job)
        return job

    run = TrackedRun(harness := start_workers(build_job), record_limits=[100])
    run.run_until_unchanged()
    assert harness.output["output"][0] == list("abc")
    run.time_s += 31
    run.run_until_unchanged()
    assert harness.output["output"][0] == list("abcd")
