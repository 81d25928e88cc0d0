"""A fleet of small jobs on a real cluster: long epochs, polls and measured memory."""

import json
import os
import signal

import psutil

from streamscale.cluster.config import NodeSize
from streamscale.cluster.coordinator.epochs.long_epochs import MIN_FLEET_JOB_COUNT
from tests.support.cluster import (
    COUNTING_JOB_FILE,
    EventLog,
    OutputReader,
    rescale_and_wait,
    start_cluster,
    submit_file,
    verify_counts,
)
from tests.support.waiting import wait_until

WINDOW_JOB = """
from pathlib import Path

from streamscale import Job, get_context
from streamscale.connectors import JsonLinesSource


class TracedSource(JsonLinesSource):
    def set_coordinator_time_ms(self, time_ms):
        self.poll_count = 0
        super().set_coordinator_time_ms(time_ms)

    def get_end_offsets(self, partitions):
        self.poll_count = getattr(self, "poll_count", 0) + 1
        Path(get_context().parameters["trace"]).write_text(str(self.poll_count))
        return super().get_end_offsets(partitions)


job = Job("windows")
source = TracedSource(get_context().parameters["input"], key="key", time="time", time_format="ms", max_delay_s=0)
job.source("events", source).window(
    "counts", size_s=10, state=int, add=lambda count, _: count + 1, result=lambda window, count: count
).sink("output")
"""
LARGE_WORKER = "\nBALLAST = b'x' * (250 << 20)\n"


def append_events(path, times_s):
    with path.open("a") as file:
        file.writelines(json.dumps({"key": "a", "time": 1_700_000_000_000 + each * 1000}) + "\n" for each in times_s)


def test_idle_jobs_resume_through_a_new_file_a_crash_and_a_rescale(tmp_path):
    (input_directory := tmp_path / "input").mkdir()
    (tmp_path / "job.py").write_text(WINDOW_JOB)
    append_events(input_directory / "first.jsonl", [1, 2])
    names = [f"job-{index}" for index in range(MIN_FLEET_JOB_COUNT)]
    settings = {"paused": True, "freshness_target_s": 4}
    with start_cluster(tmp_path, max_nodes=1, node_size=NodeSize(slot_count=4)) as cluster:
        client = cluster.create_client(timeout_s=60)
        for name in names:
            parameters = {"input": str(input_directory), "trace": str(tmp_path / name)}
            submit_file(client, tmp_path / "job.py", parameters, name, settings_patch=settings)
        readers = [OutputReader(client, name, "output") for name in names]

        def is_polled():
            """An epoch reads the end offsets at most three times."""
            return (tmp_path / names[0]).exists() and int((tmp_path / names[0]).read_text() or 0) > 3

        def wait_for_output(expected):
            wait_until(lambda: all(reader.read_records() == expected for reader in readers), description=f"{expected}")

        wait_until(is_polled, description="polls")
        append_events(input_directory / "first.jsonl", [3, 11])
        wait_for_output([3])
        wait_until(is_polled, description="polls")
        append_events(input_directory / "second.jsonl", [12, 21])
        wait_until(lambda: not is_polled(), description="an epoch")
        (agent,) = cluster.get_agents().values()
        fork_servers = psutil.Process(agent.get_pid()).children()
        killed_workers = [worker for fork_server in fork_servers for worker in fork_server.children()[::2]]
        for worker in killed_workers:
            os.kill(worker.pid, signal.SIGKILL)

        def count_recovered_jobs():
            return sum(any(entry.action == "recovery" for entry in client.get_history(name)) for name in names)

        # A crash that the coordinator has yet to see would abort the rescale.
        wait_until(lambda: count_recovered_jobs() >= len(killed_workers), description="the recoveries")
        rescale_and_wait(client, names[0], {"counts": 2})
        append_events(input_directory / "first.jsonl", [22, 31])
        append_events(input_directory / "second.jsonl", [32])
        wait_for_output([3, 2, 2])


def test_jobs_that_exhaust_a_node_together_are_spread(tmp_path):
    (tmp_path / "job.py").write_text(COUNTING_JOB_FILE.read_text() + LARGE_WORKER)
    log, names = EventLog(tmp_path / "events.json"), ["first", "second", "third"]
    log.append_events(1000)
    with start_cluster(tmp_path, max_nodes=3, node_size=NodeSize(slot_count=4, memory_mb=900)) as cluster:
        client = cluster.create_client(timeout_s=60)
        for name in names:
            submit_file(client, tmp_path / "job.py", {"log": str(log.path)}, name)

        def is_spread():
            jobs_per_node = [len(node.jobs) for node in client.list_nodes() if node.jobs]
            return sorted(jobs_per_node) == [1, 2] and all(job.state == "running" for job in client.list_jobs())

        wait_until(is_spread, description="the jobs to use two nodes")
        log.append_events(1000)
        for reader in [OutputReader(client, name, "output") for name in names]:
            wait_until(lambda reader=reader: len(reader.read_records()) >= 2000, description="all records")
            verify_counts(reader.read_records(), 2000)
