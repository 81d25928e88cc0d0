"""Restores one lost subtask of the largest job on its survivors, from MinIO with S3's latency. Values are checked.

python -m benchmarks.state.measure_lost_subtask [--rewrite-fraction F]

Survivors restore one after another, each as if it had a machine to itself, while its records arrive at their rate.
"""

import argparse
import asyncio
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from streamscale.checkpoint.bundle import BundlePart, write_bundle
from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.exchange import shared_reads
from streamscale.engine.exchange.peers import PeerNetwork
from streamscale.engine.state.core_pacer import idle_signal
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.store import StateStore
from streamscale.graph.assignment import Assignment, Slot
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from streamscale.scenario.bench.store_latency import add_store_latency
from streamscale.storage.factory import open_store
from streamscale.transport.credentials import create_credentials
from tests.support.services import MinioServer
from tests.support.tools import extend_path

KEY_GROUP_COUNT, LOST_KEY_GROUP_COUNT, RECEIVER_COUNT = 16384, 68, 34
KEY_COUNT, VALUE_BYTES, RECORDS_PER_S = 90_000, 7200, 3000
CHECKPOINT_COUNT, EPOCH_LENGTH_S, STORE_LATENCY_S = 90, 0.1, 0.07
SCHEMA = {"count": "int64", "payload": "bytes"}
GRAPH = JobGraph(
    (OperatorSpec("events", "source"), OperatorSpec("count", "keyed", (Edge("events", "hash"),))), KEY_GROUP_COUNT
)


class LostSubtask:
    def __init__(self, directory, object_store):
        self.directory, self.object_store, self.catalog = directory, object_store, SegmentCatalog()
        self.random, self.epoch = np.random.default_rng(0), 0
        hashes, tags = hash_keys(np.arange(KEY_COUNT * KEY_GROUP_COUNT // LOST_KEY_GROUP_COUNT))
        key_groups = get_key_groups(hashes, KEY_GROUP_COUNT)
        is_lost = key_groups < LOST_KEY_GROUP_COUNT
        self.hashes, self.tags, self.key_groups = hashes[is_lost], tags[is_lost], key_groups[is_lost]
        self.counts, self.versions = np.zeros((2, len(self.hashes)), np.int64)

    def create_store(self, reader):
        quota = DiskQuota(self.directory, 1 << 40)
        return StateStore("count", SCHEMA, KEY_GROUP_COUNT, self.directory, quota, reader, lambda: None)

    def build_values(self, keys):
        return [int(key << 20 | self.versions[key]).to_bytes(8) * (VALUE_BYTES // 8) for key in keys]

    def write_chain(self, rewrite_fraction):
        store = self.create_store(self.object_store)
        store.restore(0, np.arange(KEY_GROUP_COUNT) < LOST_KEY_GROUP_COUNT, [], True)
        self._run_checkpoint(store, np.arange(len(self.hashes)), 1.0)
        for _ in range(CHECKPOINT_COUNT):
            self._run_checkpoint(store, self.random.choice(len(self.hashes), RECORDS_PER_S, False), rewrite_fraction)
        store.close()

    def _run_checkpoint(self, store, keys, rewrite_fraction):
        self.epoch += 1
        store.begin_epoch(self.epoch)
        rows, _ = store.find_rows(self.hashes[keys], self.tags[keys])
        rewritten = slice(round(rewrite_fraction * len(keys)))
        self.counts[keys] += 1
        self.versions[keys[rewritten]] += 1
        store.write("count", rows, self.counts[keys])
        store.write_bytes("payload", rows[rewritten], self.build_values(keys[rewritten]))
        segments = [
            SegmentRef(info, self._upload_segment(self.epoch, content) if isinstance(content, bytes) else content)
            for info, content in store.checkpoint(True, self._upload_segment)
        ]
        store.commit(self.epoch)
        store._background.submit_upload(lambda: None).result()  # A second between checkpoints suffices for it.
        while store.poll():
            pass
        previous_paths = self.catalog.get_paths()
        self.catalog.add_segments(segments)
        self.object_store.delete(list(previous_paths - self.catalog.get_paths()))

    def _upload_segment(self, epoch, content):
        return write_bundle(self.object_store, "state", [BundlePart("job", 1, epoch, content)])[0]

    def restore_share(self, owned, reader):
        """Return the times of the rows, of the first epoch and of the values, the largest lag and the CPU time."""
        store, owned_keys = self.create_store(reader), np.flatnonzero(owned[self.key_groups])
        record_count = round(RECORDS_PER_S * EPOCH_LENGTH_S * len(owned_keys) / len(self.hashes))
        store.read_bytes("payload", np.zeros(0, np.int64))  # a survivor has read this column before
        start_s, start_cpu_s, times_s, queued = time.monotonic(), time.process_time(), [], []
        store.restore(self.epoch, owned, self.catalog.select_segments("count", owned), True)
        store.begin_epoch(self.epoch + 1)
        rows_s = time.monotonic() - start_s
        while store.is_downloading or not times_s:
            while (index := len(times_s) + len(queued)) * EPOCH_LENGTH_S <= time.monotonic() - start_s:
                keys = self.random.choice(owned_keys, record_count, False)
                queued.append((keys, store.request_values(self.hashes[keys], self.tags[keys], self.epoch + 1 + index)))
            if queued and all(read.done() for read in queued[0][1]):
                keys, _ = queued.pop(0)
                store.begin_epoch(self.epoch + 1 + len(times_s))
                self._verify_keys(store, keys)
                times_s.append(time.monotonic() - start_s)
            elif not store.poll():
                with idle_signal:
                    time.sleep(0.003)
        values_s, cpu_s = time.monotonic() - start_s, time.process_time() - start_cpu_s
        self._verify_keys(store, owned_keys)
        store.close()
        return rows_s, times_s[0], values_s, max(times_s - EPOCH_LENGTH_S * np.arange(len(times_s))), cpu_s

    def _verify_keys(self, store, keys):
        rows, _ = store.find_rows(self.hashes[keys], self.tags[keys])
        assert np.array_equal(store.read("count", rows), self.counts[keys])
        assert store.read_bytes("payload", rows) == self.build_values(keys)


def measure_restores(subtask, store_url):
    """One process has the servers of all survivors, so their CPU time counts for the survivor that asks first."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    network = PeerNetwork(create_credentials(subtask.directory / "credentials"), print)
    asyncio.run_coroutine_threadsafe(network.start("127.0.0.1", "127.0.0.1"), loop).result()
    slots = tuple(Slot("node", index) for index in range(RECEIVER_COUNT))
    owners = np.minimum(np.arange(KEY_GROUP_COUNT) * RECEIVER_COUNT // LOST_KEY_GROUP_COUNT, RECEIVER_COUNT - 1)
    assignment = Assignment(1, {"count": slots}, {"count": owners.astype("<u2").tobytes()})
    addresses, results = dict.fromkeys(slots, network.address), []
    shared_reads._RETENTION_S = 3600
    network.on_request = (server := shared_reads.SegmentServer(open_store(store_url))).handle_request
    for index in range(RECEIVER_COUNT):
        owned = (owners == index) & (np.arange(KEY_GROUP_COUNT) < LOST_KEY_GROUP_COUNT)
        segments = subtask.catalog.select_segments("count", owned)
        reader = shared_reads.SharedSegmentReader(open_store(store_url), network.connect_for_requests, loop)
        reader.route_segments(segments, assignment, addresses, GRAPH)
        times_s = subtask.restore_share(owned, reader)
        results.append((len(segments), reader.counts.request_count, reader.counts.read_bytes / 1e6, *times_s))
    names = ("segments", "requests", "MB", "rows s", "first epoch s", "values s", "largest lag s", "CPU s")
    print("For a survivor: the median, the first and the maximum")
    for name, values in zip(names, np.transpose(results), strict=True):
        print(f"  {name:14} {np.median(values):7.2f} {values[0]:7.2f} {values.max():7.2f}")
    print(f"{sum(each[1] for each in results) + len(server._downloads)} requests in all")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rewrite-fraction", type=float, default=0.0, help="of the records; others change a counter")
    arguments = parser.parse_args()
    sys.setswitchinterval(0.0005)  # as in a worker
    extend_path()
    with tempfile.TemporaryDirectory() as directory:
        server = MinioServer(Path(directory))
        server.start()
        try:
            os.environ.update(server.environment)
            store_url = server.create_url()
            subtask = LostSubtask(Path(directory, "state"), open_store(store_url))
            subtask.directory.mkdir()
            subtask.write_chain(arguments.rewrite_fraction)
            segments = subtask.catalog.list_segments()
            print(f"{len(segments)} segments of {sum(each.location.length for each in segments) / 1e6:.0f} MB")
            with add_store_latency(store_url, STORE_LATENCY_S, seed=0):
                measure_restores(subtask, store_url)
        finally:
            server.stop()


if __name__ == "__main__":
    main()
