"""Records what `streamscale read`, the API, PostgreSQL and the file sink's directory return over time."""

import os
import statistics
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import psutil
import psycopg

from benchmarks.promise_check.follower import Follower
from benchmarks.promise_check.operations import list_compactions, list_logged_operations
from benchmarks.promise_check.recording import JobSample, Output
from benchmarks.promise_check.workload import DEAD_LETTERS, JOBS, OUTPUT_TOPIC
from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.reader import CommitReader
from streamscale.cluster.records import get_bounds
from streamscale.errors import ClusterUnavailableError, InvalidInputError
from streamscale.storage.factory import open_store
from tests.support.services import run_sql
from tests.support.waiting import wait_until

SNAPSHOT_QUERY = """
SELECT key, row_count, highest_count, coalesce(totals.count, 0)
FROM (SELECT key, count(*) AS row_count, max(count) AS highest_count FROM items GROUP BY key) AS inserted
LEFT JOIN totals USING (key)
"""
ROWS_QUERY = """
SELECT (to_jsonb(items) - 'position' - 'inserted_at_s' - 'streamscale_commit')::text, inserted_at_s
FROM items ORDER BY position
"""


def reduce_commit(commit):
    checkpoint = commit.checkpoint
    reduced = checkpoint and Checkpoint(checkpoint.epoch, checkpoint.generation, checkpoint.cut_time_s)
    return msgspec.structs.replace(commit, checkpoint=reduced)


class Observer:
    def __init__(self, deployment, recording):
        self._deployment = deployment
        self._recording = recording
        self._client = deployment.cluster.create_client(timeout_s=1)
        self._followers = []
        self._history = {job: {} for job in JOBS}
        self.table_lock = threading.Lock()

    @contextmanager
    def follow_output(self, job, sink):
        output = self._recording.outputs[f"{job}/{sink}"] = Output()
        start_reader = partial(self._start_reader, job, sink, "--follow")
        follower = Follower(start_reader, output, JOBS[job].output_retention_s, self._get_log_path(job, sink))
        self._followers.append(follower)
        follower.start()
        try:
            yield
        finally:
            if follower.process.poll() is not None:
                self._recording.liveness_failures.append(f"`read --follow` of {job}/{sink} exited")
            follower.stop()

    def stop_followers(self):
        for follower in self._followers:
            if follower.process.poll() is not None:
                self._recording.liveness_failures.append(f"{follower.process.args} exited")
            follower.stop()

    def restart_followers(self):
        """Return once they no longer need a controller."""
        for follower in self._followers:
            follower.start()
        try:
            wait_until(lambda: all(follower.has_output for follower in self._followers), 60)
        except AssertionError:
            commands = [follower.process.args[3:] for follower in self._followers if not follower.has_output]
            self._recording.liveness_failures.append(f"no output within 60 s of a restore from {commands}")

    def sample_jobs(self):
        percentages = psutil.cpu_percent(percpu=True)
        load = statistics.mean(percentages[core] for core in os.sched_getaffinity(0)) / 100
        self._recording.load_samples.append((time.time(), load))
        with suppress(ClusterUnavailableError, InvalidInputError):  # no job exists after a loss of the metadata
            for job in JOBS:
                requested_at_s, detail = time.time(), self._client.get_job(job)
                groups = detail.graph.group_names.items()
                parallelism = {name: detail.parallelism[group] for name, group in groups if detail.parallelism}
                status, bounds = detail.status, get_bounds(detail.graph)
                sample = JobSample(time.time(), job, status.state, status.reason, parallelism, bounds)
                sample.freshness_s, sample.requested_at_s = status.freshness_s, requested_at_s
                self._recording.samples.append(sample)

    def sample_history(self, client=None):
        """The API keeps only a job's last 200 entries."""
        with suppress(*(() if client else (ClusterUnavailableError, InvalidInputError))):
            for job, entries in self._history.items():
                current = {entry.entry_id: entry for entry in (client or self._client).get_history(job)}
                for entry_id, entry in current.items():
                    if entry.outcome != "requested":
                        if entries.get(entry_id, entry).outcome != entry.outcome:
                            self._recording.outcome_changes.append((entries[entry_id], entry))
                        entries[entry_id] = entry
                self._recording.history[job] = list((entries | current).values())

    def sample_sinks(self):
        for path in self._list_files():
            if path.name not in self._recording.file_checksums:
                with suppress(FileNotFoundError):  # repair-sink has renamed it
                    self._recording.file_modified_at_s[path.name] = path.stat().st_mtime
                    self._recording.file_checksums[path.name] = {zlib.crc32(path.read_bytes())}
        with self.table_lock, suppress(psycopg.OperationalError):
            self._recording.table_snapshots.append(self.query_snapshot())

    def query_snapshot(self):
        return {row[0]: row[1:] for row in run_sql(self._deployment.dsn, SNAPSHOT_QUERY)}

    def read_rolled_files(self):
        """Return whether they have a record of each event."""
        paths = sorted(self._deployment.output_directory.glob("archive/digit=*/*.jsonl"))
        self._recording.rolled_records = msgspec.json.Decoder().decode_lines(b"".join(map(Path.read_bytes, paths)))
        return len({record["id"] for record in self._recording.rolled_records}) == len(self._recording.events)

    def read_final_state(self):
        recording, dsn = self._recording, self._deployment.dsn
        readers = {name: self._start_reader(*name.split("/")) for name in recording.outputs}
        threads = [threading.Thread(target=self._reread_output, args=item) for item in readers.items()]
        for thread in threads:
            thread.start()
        paths = list(self._list_files())
        contents = {path.name: path.read_bytes() for path in paths}
        for name, checksums in recording.file_checksums.items():
            checksums.add(zlib.crc32(contents[name]) if name in contents else -1)
        for path in paths:
            records = msgspec.json.Decoder().decode_lines(contents[path.name])
            recording.file_records += records
            recording.file_written_at_s += [path.stat().st_mtime] * len(records)
        for row, inserted_at_s in run_sql(dsn, ROWS_QUERY):
            recording.table_rows.append(msgspec.json.decode(row))  # unlike json, it shares the keys between rows
            recording.table_inserted_at_s.append(inserted_at_s)
        recording.upserted_rows = [row for (row,) in run_sql(dsn, "SELECT to_jsonb(totals) FROM totals")]
        if self._deployment.kafka:
            recording.topic_records = self._deployment.kafka.read_records(OUTPUT_TOPIC)
        for thread in threads:
            thread.join()

    def read_history(self):
        client = self._deployment.cluster.create_client()
        self.sample_history(client)
        store = open_store(self._deployment.cluster.access.store_url)
        operation_counts = Counter(list_logged_operations(self._deployment.cluster.coordinators))
        for shard in {client.get_output_location(job).shard for job in JOBS}:
            commits = list(CommitReader(store, shard).read_commits())
            operation_counts.update(list_compactions(commits))
            self._recording.commits += map(reduce_commit, commits)
        self._recording.operation_counts = dict(operation_counts)

    def _reread_output(self, name, process):
        output = self._recording.outputs[name]
        with process:
            for line in process.stdout:
                output.reread_at_s = output.reread_at_s or time.time()
                output.reread_checksums.append(zlib.crc32(line))
        output.reread_at_s = output.reread_at_s or time.time()  # All output may have expired.
        if process.returncode:
            self._recording.liveness_failures.append(f"`read` of {name} exited with status {process.returncode}")

    def _list_files(self):
        return sorted(self._deployment.output_directory.glob("*.jsonl"))

    def _get_log_path(self, job, sink):
        return self._deployment.cluster.directory.logs / f"read-{job}-{sink}.log"

    def _start_reader(self, job, sink, *options):
        directory = self._deployment.cluster.directory
        command = [sys.executable, "-m", "streamscale", "read", job, "--with-metadata", "--directory", directory.root]
        command += ["--dead-letters"] if sink == DEAD_LETTERS else ["--sink", sink]
        with self._get_log_path(job, sink).open("a") as log:
            return subprocess.Popen([*command, *options], stdout=subprocess.PIPE, stderr=log)
