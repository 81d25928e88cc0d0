"""Measure how downloads delay the tasks of two workers on two cores, if a tunnel process pays for each megabyte too."""

import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import numpy as np

from streamscale.engine.state import background as background_module
from streamscale.engine.state import core_pacer
from streamscale.engine.state.background import BackgroundIo
from streamscale.protocol.download_limit import DownloadLimit
from streamscale.scenario.synthetic.costs import consume_cpu

PART_COUNT, PART_BYTES, PART_CPU_S, TUNNEL_CPU_S = 400, 1_000_000, 0.004, 0.01
EPOCH_S, UTILIZATION = 0.1, 0.55


def run_worker(thread_count, spacing_ratio, allows_lag=False):
    background_module.SPACING_RATIO = spacing_ratio
    background = BackgroundIo(SimpleNamespace(read_thread_count=thread_count), lambda: None)
    background.start_prefetch(PART_COUNT * PART_BYTES, max_added_lag_s=2.0)
    background.download_limit = DownloadLimit(allows_lag=allows_lag)
    with tempfile.TemporaryFile() as file, ProcessPoolExecutor(1) as tunnel:
        with core_pacer.idle_signal:
            tunnel.submit(int).result()

        def download_part(_background=None):
            tunnel.submit(consume_cpu, TUNNEL_CPU_S).result()
            consume_cpu(PART_CPU_S)
            background.pace_copies(file.fileno(), PART_BYTES, 0.0, PART_CPU_S)

        submit = background.submit_download if thread_count > 1 else background.submit_local_copy
        downloads, delays_s, start_s = [submit(download_part) for _ in range(PART_COUNT)], [], time.monotonic()
        while not downloads[-1].done():
            due_s = start_s + len(delays_s) * EPOCH_S
            if (idle_s := due_s - time.monotonic()) > 0:
                with core_pacer.idle_signal:
                    time.sleep(idle_s)
            consume_cpu(UTILIZATION * EPOCH_S)
            delays_s.append(time.monotonic() - due_s - UTILIZATION * EPOCH_S)
        background.close()
    print(
        f"{thread_count=} {spacing_ratio=} {allows_lag=} duration_s={time.monotonic() - start_s:.1f} "
        f"mean_delay_s={np.mean(delays_s):.3f} max_delay_s={max(delays_s):.3f}"
    )


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    for arguments in (1, 0), (16, 0), (16, 1), (16, 2), (16, 3), (16, 1, True):
        workers = [multiprocessing.Process(target=run_worker, args=arguments) for _ in range(2)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
