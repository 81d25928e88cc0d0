"""Measures the elapsed time per record of a store whose files are not in the page cache.

python -m benchmarks.state.measure_uncached [--key-count 10000000]

Each key has a counter and 100 bytes. A batch has 500 uniformly random keys. TMPDIR must be on a disk.
"""

import argparse
import ctypes
import mmap
import os
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.state.measure_store import CountingJob

BATCH_COUNT, RECORD_COUNT = 20, 500


def evict_files(directory):
    """The kernel keeps a page that is mapped or dirty."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        if str(directory) in line:
            start, end = (int(each, 16) for each in line.split()[0].split("-"))
            ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--key-count", type=int, default=10_000_000)
    key_count = parser.parse_args().key_count
    with tempfile.TemporaryDirectory() as name:
        job = CountingJob(Path(name), key_count, 0.0, payload_bytes=100)
        for is_evicted in (False, True):
            times_us = []
            for _ in range(BATCH_COUNT):
                if is_evicted:
                    job.update_keys(np.arange(1))  # It writes back the rows of the previous batch.
                    evict_files(Path(name))
                keys, start_s = np.unique(job.random.integers(key_count, size=RECORD_COUNT)), time.monotonic()
                job.update_keys(keys)
                times_us.append(1e6 * (time.monotonic() - start_s) / len(keys))
            label = "evicted" if is_evicted else "cached"
            print(f"{label}: median {np.median(times_us):.0f} µs, at most {max(times_us):.0f} µs", flush=True)
        job.store.close()


if __name__ == "__main__":
    main()
