"""Measures one StateStore alone: update throughput, restore time and handover time. Every result is checked.

python benchmarks/state/measure_store.py {updates,restore}
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

from streamscale.checkpoint.bundle import BundlePart, write_bundle
from streamscale.checkpoint.catalog import SegmentCatalog
from streamscale.checkpoint.references import SegmentRef
from streamscale.engine.state.disk_quota import DiskQuota
from streamscale.engine.state.store import StateStore
from streamscale.graph.key_groups import hash_keys
from streamscale.storage.factory import open_store

KEY_GROUP_COUNT = 128
ALL_KEY_GROUPS = np.ones(KEY_GROUP_COUNT, bool)
# The keys, the Zipf exponent, the events per checkpoint, the payload bytes, and whether each update rewrites them.
UPDATE_CASES = [
    (1_000_000, 0.8, 1_000_000, 0, False),
    (3_000_000, 0.8, 1_000_000, 0, False),
    (330_000, 0.6, 500_000, 64, False),
    (200_000, 0.8, 100_000, 3, True),
    (100_000, 0.8, 20_000, 1000, True),
]


class CountingJob:
    def __init__(self, directory, key_count, zipf_exponent, payload_bytes=0):
        self.directory, self.payload_bytes = directory, payload_bytes
        self.schema = {"count": "int64"} | ({"payload": "bytes"} if payload_bytes else {})
        self.object_store, self.catalog = open_store(str(directory / "objects")).initialize(), SegmentCatalog()
        self.random = np.random.default_rng(0)
        self.cumulative_weights = np.cumsum(np.arange(1, key_count + 1) ** -zipf_exponent)
        self.keys_by_rank = self.random.permutation(key_count)
        self.expected_counts = np.zeros(key_count, np.int64)
        self.epoch, self.cpu_s, self.checkpoint_durations_s, self.uploaded_bytes = 1, 0.0, [], 0
        self.store = self.create_store()
        self.store.restore(0, ALL_KEY_GROUPS, [], True)
        for start in range(0, key_count, 10_000):
            self.update_keys(np.arange(start, min(start + 10_000, key_count)), bool(payload_bytes))
        self.commit_checkpoint()
        self.cpu_s, self.checkpoint_durations_s, self.uploaded_bytes = 0.0, [], 0

    def create_store(self):
        quota = DiskQuota(self.directory, 1 << 40)
        return StateStore("count", self.schema, KEY_GROUP_COUNT, self.directory, quota, self.object_store, lambda: None)

    def draw_keys(self, event_count):
        samples = np.sort(self.random.random(event_count)) * self.cumulative_weights[-1]
        ranks = np.searchsorted(self.cumulative_weights, samples)
        return self.keys_by_rank[ranks[np.diff(ranks, prepend=-1) > 0]]

    def update_keys(self, keys, rewrite=False):
        identities = hash_keys(keys)
        payloads = [self.random.bytes(self.payload_bytes)] * len(keys)
        self.expected_counts[keys] += 1
        start_s = time.process_time()
        self.store.begin_epoch(self.epoch)
        rows, _ = self.store.find_rows(*identities)
        counts = self.store.read("count", rows) + 1
        self.store.write("count", rows, counts)
        if self.payload_bytes:
            self.store.read_bytes("payload", rows)
        if rewrite:
            self.store.write_bytes("payload", rows, payloads)
        self.store.poll()
        self.cpu_s += time.process_time() - start_s
        assert np.array_equal(counts, self.expected_counts[keys])
        return len(keys)

    def upload_segment(self, epoch, content):
        self.uploaded_bytes += len(content)
        return write_bundle(self.object_store, "state", [BundlePart("job", 1, epoch, content)])[0]

    def commit_checkpoint(self):
        segments, duration_s, start_s = [], 0.0, time.thread_time()
        for info, content in self.store.checkpoint(True, self.upload_segment):
            duration_s += time.thread_time() - start_s
            segments.append(
                SegmentRef(info, self.upload_segment(self.epoch, content) if isinstance(content, bytes) else content)
            )
            start_s = time.thread_time()
        self.store.commit(self.epoch)
        self.checkpoint_durations_s.append(duration_s + time.thread_time() - start_s)
        self.cpu_s += self.checkpoint_durations_s[-1]
        previous_paths = self.catalog.get_paths()
        self.catalog.add_segments(segments)
        self.object_store.delete(list(previous_paths - self.catalog.get_paths()))
        self.epoch += 1

    def run_checkpoints(self, checkpoint_count, event_count, rewrite=False):
        update_count = 0
        for _ in range(checkpoint_count):
            update_count += sum(self.update_keys(self.draw_keys(event_count // 5), rewrite) for _ in range(5))
            self.commit_checkpoint()
        return update_count


def measure_updates(directory):
    for key_count, zipf_exponent, event_count, payload_bytes, rewrite in UPDATE_CASES:
        job = CountingJob(directory, key_count, zipf_exponent, payload_bytes)
        update_count = job.run_checkpoints(20, event_count, rewrite)
        print(
            f"{key_count} keys, payload {payload_bytes} B: {update_count / job.cpu_s / 1e6:.2f} M key updates and "
            f"{20 * event_count / job.cpu_s / 1e6:.2f} M events per CPU second, "
            f"{sum(job.checkpoint_durations_s) / job.cpu_s:.0%} of it in checkpoints "
            f"(longest {max(job.checkpoint_durations_s):.3f} s), {job.uploaded_bytes / 20e6:.1f} MB each"
        )
        job.store.close()


def measure_restore(directory):
    job = CountingJob(directory, 333_000, 0.8, 3000)
    job.run_checkpoints(300, 10_000)
    segments = job.catalog.list_segments()
    print(
        f"{len(segments)} segments, {sum(segment.info.row_count for segment in segments)} rows, "
        f"{job.uploaded_bytes / 300e6:.2f} MB per checkpoint, longest {max(job.checkpoint_durations_s):.3f} s"
    )
    for lazy in (True, False) * 3:
        job.store.close()
        job.store, keys, start_s = job.create_store(), job.draw_keys(2000), time.monotonic()
        job.store.restore(job.epoch - 1, ALL_KEY_GROUPS, job.catalog.list_segments(), lazy)
        job.update_keys(keys)
        print(f"restore and first batch, lazy={lazy}: {time.monotonic() - start_s:.3f} s")
        job.commit_checkpoint()

    receiver, moved, start_s = job.create_store(), np.arange(KEY_GROUP_COUNT) % 4 == 0, time.monotonic()
    receiver.prefetch(moved, job.epoch - 1, job.catalog.list_segments())
    while receiver.prefetched_epoch is None:
        if not receiver.poll():
            time.sleep(0.001)
    print(f"prefetch of {receiver.prefetched_bytes / 1e6:.0f} MB: {time.monotonic() - start_s:.2f} s")
    job.run_checkpoints(2, 10_000)
    expected_bytes, start_s = job.store.get_key_group_bytes() * moved, time.monotonic()
    receiver.accept_handover(moved, job.epoch - 1, job.store.export_handover(moved, receiver.prefetched_epoch))
    print(f"handover of 2 checkpoints: {time.monotonic() - start_s:.4f} s")
    assert np.array_equal(receiver.get_key_group_bytes(), expected_bytes)
    receiver.close()
    job.store.close()


if __name__ == "__main__":
    measurements = {"updates": measure_updates, "restore": measure_restore}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=measurements)
    with tempfile.TemporaryDirectory() as temporary_directory:
        measurements[parser.parse_args().measurement](Path(temporary_directory))
