"""Measure the garbage collector's CPU time, requests and memory while history grows.

    python -m benchmarks.garbage_collection --nodes 1000 --duration-s 900

The real log writer and bundle format fill an SQLite file in virtual time: each second, every node writes one bundle
with the state and output of its four jobs, and every fourth node writes its state separately. One upload in 1,000 is
never committed. The real collector runs every 10 virtual seconds in a process of its own.
"""

import argparse
import inspect
import itertools
import multiprocessing
import sqlite3
import tempfile
import time
from collections import Counter
from contextlib import nullcontext
from pathlib import Path

from streamscale.checkpoint import manifest
from streamscale.checkpoint.bundle import BundlePart, write_bundle
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.references import OutputInfo, OutputRef, SegmentInfo, SegmentRef
from streamscale.storage.base import ObjectInfo, ObjectStore
from tests.support.manifest_log import take_over_log

JOBS_PER_NODE = 4
JOBS_PER_SHARD = 250
JOBS_PER_ENTRY = 25
BASE_INTERVAL = 10  # checkpoints
PASS_INTERVAL_S = 10
ORPHAN_INTERVAL = 1000  # bundles
START_S = 1_800_000_000


class SqliteStore(ObjectStore):
    read_thread_count = 1

    def __init__(self, path):
        super().__init__(str(path))
        self.counts = Counter()
        self.database = sqlite3.connect(path)
        self.database.executescript(
            "PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;"
            "CREATE TABLE IF NOT EXISTS objects (path TEXT PRIMARY KEY, data BLOB)"
        )

    def _translate_errors(self):
        self.counts["requests"] += 1
        return nullcontext()

    def _put(self, path, buffers):
        self.database.execute("INSERT OR REPLACE INTO objects VALUES (?, ?)", (path, b"".join(buffers)))

    def _create(self, path, buffers):
        return (
            self.database.execute("INSERT OR IGNORE INTO objects VALUES (?, ?)", (path, b"".join(buffers))).rowcount > 0
        )

    def _get(self, path, max_length):
        for (data,) in self.database.execute("SELECT data FROM objects WHERE path = ?", (path,)).fetchall():
            return data[:max_length]
        raise FileNotFoundError(path)

    def _get_ranges(self, path, ranges):
        return [self._get(path, offset + length)[offset:] for offset, length in ranges]

    def _list_objects(self, prefix, start_after):
        query = "SELECT path FROM objects WHERE path > ? AND path < ? ORDER BY path LIMIT 1000"
        cursor = max(start_after, f"{prefix}/")
        while page := self.database.execute(query, (cursor, f"{prefix}0")).fetchall():
            self.counts["listed"] += len(page)
            for (cursor,) in page:
                yield ObjectInfo(cursor, 0)

    def _delete(self, paths):
        self.database.executemany("DELETE FROM objects WHERE path = ?", zip(paths))


def run_collector(path, connection):
    now_s = START_S
    time.time = lambda: now_s
    from streamscale.checkpoint.garbage import GarbageCollector

    collector = GarbageCollector(store := SqliteStore(path))
    connection.send(None)
    while now_s := connection.recv():
        started_s = time.process_time()
        store.counts["deleted"] += collector.collect_garbage()
        store.database.commit()
        store.counts["cpu_s"] = time.process_time() - started_s
        connection.send(store.counts)
        store.counts = Counter()


class Fleet:
    def __init__(self, store, node_count, retention_s):
        self._store, self._bundle_indexes = store, itertools.count(1)
        self._jobs = [f"job-{index}" for index in range(node_count * JOBS_PER_NODE)]
        shard_count = -(-len(self._jobs) // JOBS_PER_SHARD)
        # Releases that write format version 1 take a writer ID.
        writer_ids = ["writer"] * ("writer_id" in inspect.signature(take_over_log).parameters)
        self._logs = [
            take_over_log(ShardObjects(store, f"shared-{index}"), *writer_ids) for index in range(shard_count)
        ]
        for index, log in enumerate(self._logs if retention_s else []):
            definitions = (
                manifest.JobDefinition(job, retention_s=retention_s) for job in self._jobs[index::shard_count]
            )
            log.commit_entry(log.create_entry([], [manifest.DefinitionChange(0, 0.0, each) for each in definitions]))

    def commit_epoch(self, epoch):
        commits = [
            commit for node in range(len(self._jobs) // JOBS_PER_NODE) for commit in self._upload_parts(node, epoch)
        ]
        for index, log in enumerate(self._logs):
            shard_commits = commits[index :: len(self._logs)]
            for start in range(0, len(shard_commits), JOBS_PER_ENTRY):
                log.write_entry(entry := log.create_entry(shard_commits[start : start + JOBS_PER_ENTRY]))
                log.apply_entry(entry)
            if log.has_folds():
                log.write_folds()

    def verify_live_state(self):
        for log in self._logs:
            for path in set().union(*(catalog.get_paths() for catalog in log.state.catalogs.values())):
                self._store.get(path)

    def _upload_parts(self, node, epoch):
        jobs = self._jobs[node * JOBS_PER_NODE : (node + 1) * JOBS_PER_NODE]
        parts = [BundlePart(job, 2, epoch, b"x") for job in jobs]
        outputs = write_bundle(self._store, "output", parts)
        states = outputs if node % 4 else write_bundle(self._store, "state", parts)
        if next(self._bundle_indexes) % ORPHAN_INTERVAL == 0:
            write_bundle(self._store, "output", [BundlePart(jobs[0], 1, epoch, b"x")])
        info = SegmentInfo("count", epoch - 1 if (epoch + node) % BASE_INTERVAL else 0, epoch, bytes(2))
        for job, state, output in zip(jobs, states, outputs, strict=True):
            references = {
                "outputs": [OutputRef(OutputInfo("sink", epoch, 0, 1, 0), output)],
                "segments": [SegmentRef(info, state)],
            }
            yield manifest.JobCommit(job, 2, time.time(), manifest.Checkpoint(epoch, 1, 0.0, **references))


def read_peak_memory_mb(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024 / 1e6


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--duration-s", type=int, default=900, help="in virtual time")
    parser.add_argument("--report-interval-s", type=int, default=300)
    parser.add_argument("--retention-s", type=float, help="by default all output is kept")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        store, context = SqliteStore(Path(directory, "store.db")), multiprocessing.get_context("spawn")
        connection, child_connection = context.Pipe()
        collector = context.Process(target=run_collector, args=(store.url, child_connection), daemon=True)
        collector.start()
        child_connection.close()
        connection.recv()
        fleet, counts = Fleet(store, arguments.nodes, arguments.retention_s), Counter()
        for epoch in range(1, arguments.duration_s + 1):
            time.time = lambda now_s=float(START_S + epoch): now_s
            fleet.commit_epoch(epoch)
            if epoch % PASS_INTERVAL_S == 0:
                store.database.commit()
                connection.send(time.time())
                counts += connection.recv()
            if epoch % arguments.report_interval_s == 0:
                fleet.verify_live_state()
                print(
                    f"up to {epoch} s: {counts['cpu_s']:.1f} CPU s, {counts['requests']} requests, "
                    f"{counts['listed']} objects listed, {counts['deleted']} deleted, "
                    f"peak memory {read_peak_memory_mb(collector.pid):.0f} MB",
                    flush=True,
                )
                counts.clear()
        connection.send(None)
        for kind in ("state", "output"):
            (count,) = store.database.execute(
                "SELECT count(*) FROM objects WHERE path GLOB ?", (f"{kind}/*",)
            ).fetchone()
            print(f"{kind} bundles per node at the end: {count / arguments.nodes:.1f}")


if __name__ == "__main__":
    main()
