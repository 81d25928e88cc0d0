"""Measures the CPU time of a rollback, a restore and a peer copy: that of the compute thread, and of all threads.

python -m benchmarks.state.measure_transfers KEY_COUNT VALUE_BYTES

Real state stores run in one process, on a directory. A sample of the restored counters is checked.
"""

import argparse
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from benchmarks.state.measure_store import ALL_KEY_GROUPS, KEY_GROUP_COUNT, CountingJob
from streamscale.protocol.worker import COPY_PART_BYTES

CHECKPOINT_COUNT = 100
SURVIVOR_COUNT = 16


@contextmanager
def measure_cpu(label):
    thread_s, process_s = time.thread_time(), time.process_time()
    yield
    print(f"{label}: {time.thread_time() - thread_s:.3f} s, {time.process_time() - process_s:.3f} s", flush=True)


def finish_prefetch(store, epoch):
    while store.prefetched_epoch != epoch:
        if not store.poll():
            time.sleep(0.005)


def restore_rows(job, owned):
    job.store.restore(job.epoch - 1, owned, job.catalog.select_segments("count", owned), True)
    job.store.begin_epoch(job.epoch)


def measure_restore(job, label):
    with measure_cpu(f"rows of {label}"):
        restore_rows(job, ALL_KEY_GROUPS)
    with measure_cpu(f"values of {label}"):
        job.store.prefetch(~ALL_KEY_GROUPS, job.epoch, [])
        finish_prefetch(job.store, job.epoch)
    job.update_keys(job.draw_keys(10_000))
    job.commit_checkpoint()


def measure_peer_copy(job):
    receiver, epoch, moved = job.create_store(), job.epoch - 1, np.arange(KEY_GROUP_COUNT // 2)
    size_bytes = int(job.store.get_key_group_bytes()[moved].sum())
    parts = np.array_split(moved, min(len(moved), size_bytes // COPY_PART_BYTES + 1))
    thread_times_s, process_s = np.zeros(2), time.process_time()
    for part in parts:
        times_s = [time.thread_time()]
        chunks = job.store.export_changes(np.isin(np.arange(KEY_GROUP_COUNT), part), 0)
        times_s.append(time.thread_time())
        receiver.prefetch_chunks(np.isin(np.arange(KEY_GROUP_COUNT), moved), epoch * (part is parts[-1]), chunks)
        while receiver.poll():
            pass
        if part is parts[-1]:
            finish_prefetch(receiver, epoch)
        thread_times_s += np.diff([*times_s, time.thread_time()])
    print(
        f"peer copy of {size_bytes / 1e6:.0f} MB: export {thread_times_s[0]:.3f} s, load {thread_times_s[1]:.3f} s, "
        f"{time.process_time() - process_s:.3f} s"
    )
    receiver.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("key_count", type=int)
    parser.add_argument("value_bytes", type=int)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job = CountingJob(Path(directory), arguments.key_count, 0.6, arguments.value_bytes)
        job.run_checkpoints(CHECKPOINT_COUNT, arguments.key_count // 300, rewrite=True)
        measure_peer_copy(job)
        with measure_cpu("rollback"):
            restore_rows(job, ALL_KEY_GROUPS)
        job.store.close()
        job.store = job.create_store()
        measure_restore(job, "all keys")
        job.store.close()
        job.store, kept = job.create_store(), np.arange(KEY_GROUP_COUNT) >= KEY_GROUP_COUNT // SURVIVOR_COUNT
        job.store.restore(job.epoch - 1, kept, job.catalog.select_segments("count", kept), False)
        measure_restore(job, "a survivor's share")
        job.store.close()


if __name__ == "__main__":
    main()
