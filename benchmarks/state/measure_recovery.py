"""Counts what the survivors of a lost worker read while they replay, and times a small move of key groups.

python -m benchmarks.state.measure_recovery

Real state stores run in one process, on a directory whose reads take 30 ms and merge their ranges as on S3.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.state.measure_store import KEY_GROUP_COUNT, CountingJob
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.storage.base import merge_ranges

KEY_COUNT = 100_000
PAYLOAD_BYTES = 1500
SURVIVOR_COUNT = 4
EVENTS_PER_CHECKPOINT = 20_000
REPLAYED_EPOCH_COUNT = 25
READ_LATENCY_S = 0.03


def delay_reads(object_store):
    """Return a list that receives the bytes of each request."""
    request_sizes, get_ranges = [], object_store.get_ranges

    def get_delayed_ranges(path, ranges):
        request_sizes.extend(end - start for start, end in zip(*merge_ranges(ranges), strict=True))
        time.sleep(READ_LATENCY_S)
        return get_ranges(path, ranges)

    object_store.get_ranges, object_store.read_thread_count = get_delayed_ranges, 128
    return request_sizes


def replay_epochs(job, batches, survivor_index):
    store, owned = job.create_store(), np.arange(KEY_GROUP_COUNT) * SURVIVOR_COUNT // KEY_GROUP_COUNT == survivor_index
    store.restore(job.epoch - 1, owned, job.catalog.select_segments("count", owned), True)
    for epoch, (hashes, tags) in enumerate(batches, start=job.epoch):
        is_owned = owned[get_key_groups(hashes, KEY_GROUP_COUNT)]
        store.begin_epoch(epoch)
        store.poll()
        rows, _ = store.find_rows(hashes[is_owned], tags[is_owned])
        assert set(map(len, store.read_bytes("payload", rows))) == {PAYLOAD_BYTES}
    return store


def measure_move(job):
    receiver, moved, start_s = job.create_store(), np.arange(KEY_GROUP_COUNT) % 4 == 0, time.monotonic()
    receiver.prefetch_chunks(moved, job.epoch - 1, job.store.export_changes(moved, 0))
    while receiver.prefetched_epoch is None:
        if not receiver.poll():
            time.sleep(0.001)
    print(f"peer copy of {receiver.prefetched_bytes / 1e6:.0f} MB: {time.monotonic() - start_s:.2f} s")
    receiver.close()


def main():
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(SURVIVOR_COUNT) as executor:
        job = CountingJob(Path(directory), KEY_COUNT, 0.6, PAYLOAD_BYTES)
        job.run_checkpoints(50, EVENTS_PER_CHECKPOINT)
        measure_move(job)
        batches = [hash_keys(job.draw_keys(EVENTS_PER_CHECKPOINT // 5)) for _ in range(REPLAYED_EPOCH_COUNT)]
        request_sizes, start_s = delay_reads(job.object_store), time.monotonic()
        stores = list(executor.map(partial(replay_epochs, job, batches), range(SURVIVOR_COUNT)))
        print(
            f"replay on {job.store.get_key_group_bytes().sum() / 1e6:.0f} MB: {time.monotonic() - start_s:.2f} s, "
            f"{len(request_sizes)} requests, {sum(request_sizes) / 1e6:.0f} MB read"
        )
        for store in (job.store, *stores):
            store.close()


if __name__ == "__main__":
    main()
