"""Measures the lag that a restore adds to one survivor of a lost node. Every value that it reads is checked.

python -m benchmarks.state.measure_restore_lag [--without lookahead] [--without pacing]

The store is a directory with S3's behaviour: merged ranges, 30 ms of latency, 120 ms more for 5% of the requests, a
link of 125 MB/s, and the survivor's share of the 5,500 reads/s of one prefix. Records take CPU time.
"""

import argparse
import random
import sys
import tempfile
import threading
import time
from collections import deque
from pathlib import Path

import numpy as np

from benchmarks.state.measure_store import ALL_KEY_GROUPS, CountingJob
from streamscale.engine.state import core_pacer
from streamscale.graph.key_groups import hash_keys
from streamscale.storage.base import merge_ranges

PREFIX_READS_PER_S = 5500
LINK_BYTES_PER_S = 125e6
PACKET_BYTES = 256 << 10
EPOCH_LENGTH_S = 0.2
UTILIZATION = 0.84
# The survivor's keys, their value bytes, their records per second, and the number of survivors.
CASES = {
    "largest job at its peak": (9000, 7200, 300, 50),
    "largest job at night": (70_000, 7200, 300, 8),
    "many small keys": (200_000, 200, 670, 15),
}


class RateLimit:
    def __init__(self, units_per_s):
        self._units_per_s, self._free_at_s, self._lock = units_per_s, 0.0, threading.Lock()

    def consume_units(self, unit_count):
        with self._lock:
            end_s = self._free_at_s = max(self._free_at_s, time.monotonic()) + unit_count / self._units_per_s
        time.sleep(max(0.0, end_s - time.monotonic()))


def limit_reads(object_store, reads_per_s):
    """Return a list that receives the bytes of each request."""
    request_sizes, get_ranges = [], object_store.get_ranges
    requests, link = RateLimit(reads_per_s), RateLimit(LINK_BYTES_PER_S)

    def get_limited_ranges(path, ranges):
        sizes = [end - start for start, end in zip(*merge_ranges(ranges), strict=True)]
        request_sizes.extend(sizes)
        requests.consume_units(len(sizes))
        time.sleep(0.03 + 0.12 * (random.random() < 0.05))
        for remaining_bytes in range(sum(sizes), 0, -PACKET_BYTES):
            link.consume_units(min(remaining_bytes, PACKET_BYTES))
        return get_ranges(path, ranges)

    object_store.get_ranges, object_store.read_thread_count = get_limited_ranges, 128
    return request_sizes


def run_epochs(job, record_rate, has_lookahead):
    """Process epochs until the download has ended, and return the lag that each has in addition to its work."""
    with core_pacer.idle_signal:
        store, queued, lags_s, start_s = job.store, deque(), [], time.monotonic()
    store.restore(job.epoch - 1, ALL_KEY_GROUPS, job.catalog.list_segments(), True)
    store.begin_epoch(job.epoch)
    store.read_bytes("payload", np.zeros(0, np.int64))  # a survivor has read this column before
    while store._table.count_remote_bytes() or not lags_s:
        store.poll()
        while start_s + (index := len(lags_s) + len(queued)) * EPOCH_LENGTH_S <= time.monotonic():
            identities = hash_keys(job.random.choice(job.keys_by_rank, int(record_rate * EPOCH_LENGTH_S), False))
            queued.append((identities, store.request_values(*identities, job.epoch + index) if has_lookahead else []))
        if not queued or not all(read.done() for read in queued[0][1]):
            with core_pacer.idle_signal:
                time.sleep(0.003)
            continue
        store.begin_epoch(job.epoch + len(lags_s))
        rows, _ = store.find_rows(*queued.popleft()[0])
        assert set(map(len, store.read_bytes("payload", rows))) == {job.payload_bytes}
        end_s = time.thread_time() + UTILIZATION * EPOCH_LENGTH_S
        while time.thread_time() < end_s:
            pass
        lags_s.append(time.monotonic() - start_s - (len(lags_s) + UTILIZATION) * EPOCH_LENGTH_S)
    return lags_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--without", choices=["lookahead", "pacing"], action="append", default=[])
    omitted = parser.parse_args().without
    sys.setswitchinterval(0.0005)  # as in a worker
    if "pacing" in omitted:
        core_pacer.MIN_BYTES_PER_S = 1e18
    for name, (key_count, value_bytes, record_rate, survivor_count) in CASES.items():
        with tempfile.TemporaryDirectory() as directory:
            job = CountingJob(Path(directory), key_count, 0.0, value_bytes)
            job.store.close()
            request_sizes = limit_reads(job.object_store, PREFIX_READS_PER_S / survivor_count)
            job.store = job.create_store()
            lags_s = run_epochs(job, record_rate, "lookahead" not in omitted)
            job.store.close()
            print(
                f"{name}: largest added lag {max(lags_s):.2f} s, download of {sum(request_sizes) / 1e6:.0f} MB in "
                f"{len(lags_s) * EPOCH_LENGTH_S + lags_s[-1]:.1f} s and {len(request_sizes)} requests"
            )


if __name__ == "__main__":
    main()
