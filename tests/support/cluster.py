"""Clusters of real processes, and a job whose whole output can be verified.

with start_cluster(tmp_path, max_nodes=3) as cluster:
    job = CountingJob(cluster)
    job.submit()
    job.log.append_events(1000)
    job.verify_output()
"""

import json
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from streamscale.checkpoint.reader import CommitReader, read_output
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.cluster.submission import SubmitRequest
from streamscale.records.encoding import decode_batch
from streamscale.storage.factory import open_store
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import load_job, read_program
from tests.support import counting_job
from tests.support.waiting import wait_until

COUNTING_JOB_FILE = Path(counting_job.__file__)
LOG_TAIL_CHARACTERS = 4000


@contextmanager
def start_cluster(directory, **options):
    """Run a LocalCluster with the given LocalClusterOptions. After a failure, print the end of each process's log."""
    cluster = LocalCluster(directory / "cluster", LocalClusterOptions(**options))
    try:
        with cluster:
            yield cluster
    except BaseException:
        for path in sorted(cluster.directory.logs.glob("*.log")):
            print(f"--- {path}\n{path.read_text(errors='replace')[-LOG_TAIL_CHARACTERS:]}")
        raise


def run_command(*arguments, **options):
    """Run `streamscale` and return its CompletedProcess."""
    command = [sys.executable, "-m", "streamscale", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, **options)


@contextmanager
def start_command(directory, *arguments):
    command = [sys.executable, "-m", "streamscale", *arguments]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def is_alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def submit_file(client, path, parameters=None, name=None, **request_fields):
    """Submit a job file with the given SubmitRequest fields, and return the job's name."""
    program = read_program(path, parameters or {})
    job = load_job(program)
    client.submit_job(name or job.name, SubmitRequest(graph=build_job_graph(job), program=program, **request_fields))
    return name or job.name


def wait_for_state(client, name, state="running"):
    wait_until(lambda: client.get_job(name).status.state == state, description=f"{name} to be {state}")


def rescale_and_wait(client, name, parallelism):
    """Rescale by operator name. Pause the job's autoscaling first, or the policy can undo it."""
    groups = client.rescale_job(name, parallelism).graph.group_names
    expected = {groups[operator]: count for operator, count in parallelism.items()}
    wait_until(lambda: expected.items() <= client.get_job(name).parallelism.items(), description=f"{expected}")


class OutputReader:
    """Accumulates a sink's committed records. Only its constructor needs a controller."""

    def __init__(self, client, name, sink):
        location = client.get_output_location(name)
        self._store = open_store(location.store_url)
        self._reader = CommitReader(self._store, location.shard, name)
        self._sink = sink
        self._records = []

    def read_new_parts(self):
        for commit in self._reader.read_commits():
            for output in commit.checkpoint.outputs if commit.checkpoint else ():
                if output.info.sink == self._sink:
                    yield output

    def read_new_batches(self):
        for part in self.read_new_parts():
            yield decode_batch(read_output(self._store, part))

    def read_records(self):
        for batch in self.read_new_batches():
            self._records += batch.to_records()
        return self._records


class EventLog:
    """The input of counting_job.py: a number of events that can grow at a constant rate."""

    def __init__(self, path):
        self.path = path
        self._log = {"count": 0, "rate": 0, "time_s": 0.0}
        self.set_rate(0)

    def count_events(self):
        return counting_job.count_events(self._log, time.time())

    def append_events(self, count):
        self._log["count"] += count
        self.path.write_text(json.dumps(self._log) + "\n")

    def set_rate(self, rate):
        # Workers wait while the file is empty, so none of them applies the previous rate beyond now_s.
        with self.path.open("w") as file:
            now_s = time.time()
            self._log = {"count": counting_job.count_events(self._log, now_s), "rate": rate, "time_s": now_s}
            file.write(json.dumps(self._log) + "\n")


class CountingJob:
    def __init__(self, cluster, name="counter"):
        self.name = name
        self.client = cluster.create_client(timeout_s=60)
        self.log = EventLog(cluster.directory.root / f"{name}-events.json")
        self.output = None

    def submit(self, parameters=None, **request_fields):
        parameters = {"log": str(self.log.path), **(parameters or {})}
        submit_file(self.client, COUNTING_JOB_FILE, parameters, self.name, **request_fields)
        self.output = self.output or OutputReader(self.client, self.name, "output")

    def verify_output(self):
        """Stop the input, wait until all of it is committed, and verify every output record."""
        self.log.set_rate(0)
        event_count = self.log.count_events()
        wait_until(lambda: len(self.output.read_records()) >= event_count, description=f"{event_count} records")
        verify_counts(self.output.read_records(), event_count)


def verify_counts(records, event_count):
    assert sorted(record["event"] for record in records) == list(range(event_count))
    counts = [0] * counting_job.KEY_COUNT
    for record in records:
        earlier_count, key = divmod(record["event"], counting_job.KEY_COUNT)
        counts[key] += 1
        assert record["count"] == counts[key] == earlier_count + 1
