"""Jobs with bounded sources on real processes."""

import json
import os
import signal
from collections import Counter

import pytest

from streamscale.autoscaler.settings import JobSettings
from tests.support.cluster import (
    OutputReader,
    rescale_and_wait,
    run_command,
    start_cluster,
    submit_file,
    wait_for_state,
)
from tests.support.waiting import wait_until

START_MS, KEY_COUNT = 1_700_000_040_000, 7
SOURCE = f"""
import os
from streamscale import Batch, Job, Source, SourceBatch, get_context
from streamscale.connectors import JsonLinesSink

parameters = get_context().parameters

class Numbers(Source):
    is_bounded = parameters.get("is_bounded") != "no"
    merges_by_event_time = True

    def list_partitions(self):
        return ["0", "1", "empty"][: int(parameters.get("partition_count", 3))]

    def has_final_end_offsets(self):
        return self.is_bounded and not os.path.exists(parameters.get("lock", ""))

    def get_end_offsets(self, partitions):
        count = int(parameters["count"]) // (2 if self.has_final_end_offsets() else 4)
        return [count * (name != "empty") for name in partitions]

    def read(self, ranges):
        numbers = [2 * offset + int(name) for name, start, end in ranges for offset in range(start, end)]
        times_ms = [{START_MS} + 100 * number for number in numbers]
        batch = Batch.from_records([number % {KEY_COUNT} for number in numbers], times_ms, numbers)
        counts = [end - start for _, start, end in ranges]
        return SourceBatch(batch, [number // 2 for number in numbers], counts, [each.end for each in ranges])

job = Job("numbers")
numbers = job.source("numbers", Numbers())
"""
WINDOWS = """
def count_number(number, context):
    context.state = (context.state or 0) + 1
    context.timer_ms = context.time_ms + 86_400_000
    context.processing_timers.clear()
    context.processing_timers.add(context.processing_time_ms + 86_400_000)

def emit_count(context):
    yield context.state
    context.state //= 10
    context.timer_ms = context.time_ms + 3_600_000 if context.state else None

def emit_tick(context):
    context.processing_timers.add(context.processing_time_ms + 1)
    yield 1_000_000

add_options = {"state": int, "add": lambda total, count: total + count}
minutes = numbers.map("one", lambda _: 1).window("minutes", size_s=60, **add_options, result=lambda _, count: count)
minutes.sink("minutes-output")
timers = numbers.process("timers", count_number, state=int, on_timer=emit_count, on_processing_timer=emit_tick)
total = minutes.union(timers).key_by(lambda _: 0).window(
    "total", size_s=1e10, **add_options, result=lambda _, total: {"total": total}
)
total.sink("total-output", JsonLinesSink(parameters["output"], roll_s=3600))
numbers.key_by().process("pids", lambda *_: [os.getpid()], state=int).sink("pids-output")
"""
TICKS = """
def set_timer(number, context):
    context.timer_ms = context.timer_ms or context.time_ms + 1000

def emit_tick(context):
    yield context.time_ms
    if not (context.has_input_ended and parameters["stops"] == "yes"):
        context.timer_ms = context.time_ms + 1000

numbers.key_by(lambda _: 0).process("ticks", set_timer, state=None, on_timer=emit_tick).sink("output")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("bounded"), max_nodes=2) as cluster:
        yield cluster


def submit_and_wait(cluster, path, name, **parameters):
    options = [f"--parameter={key}={value}" for key, value in parameters.items()]
    environment = os.environ | {"STREAMSCALE_DIRECTORY": str(cluster.directory.root)}
    return run_command("submit", path, "--name", name, "--wait", *options, env=environment)


def test_everything_fires_and_is_published_through_a_rescale_and_a_crash(cluster, tmp_path):
    (tmp_path / "job.py").write_text(SOURCE + WINDOWS)
    (lock := tmp_path / "lock").touch()
    client, parameters = cluster.create_client(timeout_s=60), {"lock": str(lock), "output": str(tmp_path / "output")}
    name = submit_file(client, tmp_path / "job.py", parameters | {"count": "7000"}, settings=JobSettings(paused=True))
    pids = OutputReader(client, name, "pids-output")
    wait_until(lambda: len(pids.read_records()) == 3500)
    rescale_and_wait(client, name, {"numbers": 2, "minutes": 2, "timers": 2})
    assert client.get_job(name).status.state != "finished"
    lock.unlink()
    os.kill(pids.read_records()[-1], signal.SIGKILL)
    wait_for_state(client, name, "finished")

    rows = [json.loads(line) for path in tmp_path.glob("output/*.jsonl") for line in path.read_text().splitlines()]
    assert rows == [{"total": 7000 + KEY_COUNT * (1111 + 1_000_000)}]
    expected = Counter((number // 600, number % KEY_COUNT) for number in range(7000))
    assert sorted(OutputReader(client, name, "minutes-output").read_records()) == sorted(expected.values())
    status = client.get_job(name).status
    assert (status.subtask_count, status.reserved_slots, status.dead_letter_count) == (0, 0, 0)


def test_finished_job_resumes_with_more_input(cluster, tmp_path):
    window = "numbers.window('w', size_s=60, state=int, add=lambda n, _: n + 1, result=lambda _, n: n).sink('output')"
    (path := tmp_path / "job.py").write_text(SOURCE + window)
    for count in (0, 1200, 1200, 1800):
        result = submit_and_wait(cluster, path, "resumed", count=count)
        assert (result.returncode, result.stdout.splitlines()[-1:]) == (0, ["Finished resumed."]), result.stderr
        assert sum(OutputReader(cluster.create_client(), "resumed", "output").read_records()) == count


def test_periodic_timer_stops_at_the_end_of_the_input(cluster, tmp_path):
    (path := tmp_path / "job.py").write_text(SOURCE + TICKS)
    assert submit_and_wait(cluster, path, "periodic", count=100, stops="yes").returncode == 0
    times_ms = OutputReader(cluster.create_client(), "periodic", "output").read_records()
    assert times_ms == list(range(START_MS + 1000, START_MS + 10_001, 1000))


def test_endless_timer_fails_the_job(cluster, tmp_path):
    (path := tmp_path / "job.py").write_text(SOURCE + TICKS)
    result = submit_and_wait(cluster, path, "endless", count=100, stops="no")
    assert result.returncode and "set no periodic timer once context.has_input_ended" in result.stderr
    cluster.create_client().cancel_job("endless")


def test_source_without_partitions_finishes(cluster, tmp_path):
    (path := tmp_path / "job.py").write_text(SOURCE + "numbers.sink('output')")
    assert submit_and_wait(cluster, path, "empty", count=0, partition_count=0).returncode == 0


def test_waiting_for_an_unbounded_job_is_refused(cluster, tmp_path):
    (path := tmp_path / "job.py").write_text(SOURCE + "numbers.sink('output')")
    result = submit_and_wait(cluster, path, "unbounded", count=0, is_bounded="no")
    assert result.returncode and "source 'numbers' is not bounded" in result.stderr
