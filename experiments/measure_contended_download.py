"""Measure how prefetches delay the tasks of workers on two cores, if a tunnel process pays for each megabyte too."""

import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import numpy as np

from streamscale.engine.state import core_pacer
from streamscale.engine.state.background import BackgroundIo
from streamscale.protocol.download_limit import DownloadLimit
from streamscale.scenario.synthetic.costs import consume_cpu

PART_COUNT, PART_BYTES, PART_CPU_S, TUNNEL_CPU_S = 800, 1_000_000, 0.004, 0.01
# By the number of workers: the epoch length, and a task's CPU time and waiting time in each of its steps.
TASKS = {2: (0.1, [(0.055, 0.0)]), 7: (0.25, [(0.002, 0.014)] * 10)}
PACINGS = ("allowed lag", "idle time", "idle time and core waits")


def run_worker(worker_count, pacing):
    """Return the download's duration, and the mean and the maximum delay of a task."""
    background = BackgroundIo(SimpleNamespace(read_thread_count=16), lambda: None)
    part_count, (epoch_s, steps) = PART_COUNT // worker_count, TASKS[worker_count]
    background.download_limit = DownloadLimit(allows_lag=pacing == PACINGS[0])
    background.replace_read_limiter(is_prefetch=pacing == PACINGS[2])
    background.start_prefetch(part_count * PART_BYTES, max_added_lag_s=2.0)
    with tempfile.TemporaryFile() as file, ProcessPoolExecutor(1) as tunnel:
        with core_pacer.idle_signal:
            tunnel.submit(int).result()

        def download_part():
            with background.read_limiter.acquire_permit(PART_BYTES):
                tunnel.submit(consume_cpu, TUNNEL_CPU_S).result()
                consume_cpu(PART_CPU_S)
            background.pace_copies(file.fileno(), PART_BYTES, 0.0, PART_CPU_S)

        downloads = [background.submit_download(download_part) for _ in range(part_count)]
        delays_s, start_s = [], time.monotonic()
        while not all(each.done() for each in downloads):
            due_s = start_s + len(delays_s) * epoch_s
            if (idle_s := due_s - time.monotonic()) > 0:
                with core_pacer.idle_signal:
                    time.sleep(idle_s)
            for cpu_s, wait_s in steps:
                consume_cpu(cpu_s)
                time.sleep(wait_s)
            delays_s.append(time.monotonic() - due_s - np.sum(steps))
        background.close()
    return time.monotonic() - start_s, np.mean(delays_s), max(delays_s)


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    for count in TASKS:
        for name in PACINGS:
            with ProcessPoolExecutor(count, multiprocessing.get_context("fork")) as workers:
                durations_s, means_s, maxima_s = zip(
                    *workers.map(run_worker, [count] * count, [name] * count), strict=True
                )
            print(
                f"{count} workers, {name}: {max(durations_s):.1f} s; "
                f"delay of a task: mean {np.mean(means_s):.3f} s, maximum {max(maxima_s):.3f} s"
            )
