"""Measures Flink's events per CPU second for a keyed count through one shuffle, with 1 M keys and 1 s checkpoints.

Usage: python -m benchmarks.flink.keyed_count [--backends heap rocksdb]. Prints one JSON line per backend.
CPU time is that of all TaskManagers, event generation included.
"""

import argparse
import json
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import numpy as np
import psutil

from tests.support.flink.cluster import FlinkCluster

COMMON_CONFIG = {"pipeline.object-reuse": "true", "metrics.fetcher.update-interval": "100ms"}
BACKEND_CONFIGS = {
    "heap": {"state.backend.type": "hashmap"},
    "rocksdb": {
        "state.backend.type": "rocksdb",
        "execution.checkpointing.incremental": "true",
        "state.backend.rocksdb.use-bloom-filter": "true",
    },
}
WINDOW_COUNT = 3


def read_counters(cluster: FlinkCluster, job_id: str, vertex_id: str) -> np.ndarray:
    """Return (time_s, cpu_s, event_count)."""
    # The first request starts an asynchronous fetch; the second returns the values of that fetch.
    cluster.get_metric_sum(job_id, vertex_id, "numRecordsIn")
    time_s = time.monotonic()
    taskmanagers = [process for name, process in cluster.processes.items() if name != "jobmanager"]
    cpu_s = sum(sum(psutil.Process(process.pid).cpu_times()[:2]) for process in taskmanagers)
    time.sleep(0.5)
    return np.array([time_s, cpu_s, cluster.get_metric_sum(job_id, vertex_id, "numRecordsIn")])


def measure_keyed_count(backend: str, parallelism: int, warmup_s: float, duration_s: float) -> dict:
    config = COMMON_CONFIG | BACKEND_CONFIGS[backend]
    with (
        tempfile.TemporaryDirectory() as directory,
        FlinkCluster(Path(directory), parallelism, config, [Path(__file__).parent / "jobs"]) as cluster,
    ):
        job_id = cluster.submit_job("CountJob", parallelism)
        vertex_id = cluster.get_vertex(job_id, "keyed")["id"]
        samples = []
        for delay_s in [warmup_s] + [duration_s / WINDOW_COUNT] * WINDOW_COUNT:
            time.sleep(delay_s)
            samples.append(read_counters(cluster, job_id, vertex_id))
    elapsed_s, cpu_s, event_count = samples[-1] - samples[0]
    windows = [end - start for start, end in pairwise(samples)]
    return {
        "system": f"flink-{backend}",
        "events_per_cpu_second": round(event_count / cpu_s),
        "events_per_cpu_second_by_window": [round(count / seconds) for _, seconds, count in windows],
        "events_per_second": round(event_count / elapsed_s),
        "cores": round(cpu_s / elapsed_s, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backends", nargs="+", choices=BACKEND_CONFIGS, default=list(BACKEND_CONFIGS))
    parser.add_argument("--parallelism", type=int, default=2, help="also the TaskManager count")
    parser.add_argument("--warmup-s", type=float, default=30)
    parser.add_argument("--duration-s", type=float, default=45)
    arguments = parser.parse_args()
    for backend in arguments.backends:
        result = measure_keyed_count(backend, arguments.parallelism, arguments.warmup_s, arguments.duration_s)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
