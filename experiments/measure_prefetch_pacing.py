"""Measure a compute thread's lag while it shares one core with a prefetch, whose reads are replaced by CPU work."""

import os
import tempfile
import time
from types import SimpleNamespace

from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.core_pacer import idle_signal
from streamscale.scenario.synthetic.costs import consume_cpu

PART_COUNT, PART_BYTES, PART_CPU_S = 250, 2_000_000, 0.025
EPOCH_S = 0.25


def measure_lag(utilization, is_paced, descriptor):
    background = BackgroundIo(SimpleNamespace(read_thread_count=4), lambda: None)

    def download_part():
        consume_cpu(PART_CPU_S)
        background.pace_copies(descriptor, PART_BYTES, 0.0, download_cpu_s=PART_CPU_S if is_paced else None)

    with idle_signal:
        start_s = due_s = time.monotonic()
    downloads, max_lag_s = [background.submit_download(download_part) for _ in range(PART_COUNT)], 0.0
    while not downloads[-1].done():
        if (idle_s := due_s - time.monotonic()) > 0:
            with idle_signal:
                time.sleep(idle_s)
        consume_cpu(utilization * EPOCH_S)
        max_lag_s, due_s = max(max_lag_s, time.monotonic() - due_s), due_s + EPOCH_S
    background.close()
    print(f"{utilization=} {is_paced=} duration_s={time.monotonic() - start_s:.1f} {max_lag_s=:.1f}")


if __name__ == "__main__":
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    with tempfile.TemporaryFile() as file:
        for utilization in (0.65, 0.8):
            for is_paced in (False, True):
                measure_lag(utilization, is_paced, file.fileno())
