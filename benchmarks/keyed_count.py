"""Measure a keyed count through one network shuffle, and check every key's final count. Prints one JSON line."""

import argparse
import json
import multiprocessing
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks import keyed_count_job
from benchmarks.keyed_count_job import KEY_COUNT, generate_keys
from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.reader import CommitReader, read_output
from streamscale.cluster.config import NodeSize
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.records.encoding import decode_batch
from streamscale.storage.factory import open_store
from tests.support.cluster import submit_file

CHECK_BLOCK_SIZE = 8192


class CommitObserver:
    def __init__(self, location, job_name):
        self.store = open_store(location.store_url)
        self.reader = CommitReader(self.store, location.shard, job_name)
        self.offsets = {}
        self.counts = np.full(KEY_COUNT, -1)
        self.commits = []  # (time at which the commit was seen, events committed before it)

    def follow_until(self, is_done):
        """Return directly after the first commit at which is_done() holds."""
        while True:
            checkpoints = [commit.checkpoint for commit in self.reader.read_commits() if commit.checkpoint]
            for checkpoint in checkpoints:
                self.commits.append((time.time(), sum(self.offsets.values())))
                for cut in checkpoint.cuts:
                    self.offsets |= cut.offsets.get("events", {})
                for output in checkpoint.outputs:
                    batch = decode_batch(read_output(self.store, output))
                    self.counts[batch.keys] = batch["count"]
            if checkpoints and is_done():
                return
            time.sleep(0.02)

    def sample_after(self, duration_s):
        """Return the time, the committed events, and the values of measure_cpu_times_s."""
        end_s = time.time() + duration_s
        self.follow_until(lambda: time.time() >= end_s)
        return np.array([time.time(), sum(self.offsets.values()), *measure_cpu_times_s()])


def measure_cpu_times_s():
    """Return the user and system time of all cluster processes, and the machine's iowait and steal time."""
    cluster_times_s = np.sum([process.cpu_times()[:2] for process in psutil.Process().children(recursive=True)], axis=0)
    machine_times_s = psutil.cpu_times()
    return *cluster_times_s, machine_times_s.iowait, machine_times_s.steal


def count_partition_keys(partition_index, end_offset):
    counts = np.zeros(KEY_COUNT, np.int32)
    for start in range(0, end_offset, CHECK_BLOCK_SIZE):
        offsets = np.arange(start, min(end_offset, start + CHECK_BLOCK_SIZE))
        np.add.at(counts, generate_keys(partition_index, offsets), np.int32(1))
    return counts


def count_wrong_keys(observer):
    with multiprocessing.Pool(min(len(observer.offsets), psutil.cpu_count())) as pool:
        expected = np.sum(pool.starmap(count_partition_keys, observer.offsets.items()), axis=0)
    return int((expected != observer.counts).sum())


def measure_keyed_count(arguments, directory):
    parameters = {name: str(getattr(arguments, name)) for name in ("api", "parallelism", "rate", "payload_bytes")}
    node_count = arguments.parallelism
    options = LocalClusterOptions(node_size=NodeSize(slot_count=1), max_nodes=node_count, min_nodes=node_count)
    with LocalCluster(directory, options) as cluster:
        client = cluster.create_client()
        job_name = submit_file(client, Path(keyed_count_job.__file__), parameters, settings=JobSettings(paused=True))
        observer = CommitObserver(client.get_output_location(job_name), job_name)
        observer.follow_until(lambda: True)
        start_s = time.time()
        client.set_variables(job_name, {"phase": "events", "start_s": str(start_s)})
        first = observer.sample_after(arguments.warmup_s)
        observer.commits.clear()
        elapsed_s, event_count, *cpu_times_s = observer.sample_after(arguments.duration_s) - first
        user_cores, system_cores, iowait_cores, steal_cores = np.divide(cpu_times_s, elapsed_s)
        result = {
            **parameters,
            "events_per_cpu_second": round(event_count / elapsed_s / (user_cores + system_cores)),
            "events_per_second": round(event_count / elapsed_s),
            "cores": round(user_cores + system_cores, 2),
            "system_cores": round(system_cores, 2),
            "iowait_cores": round(iowait_cores, 2),
            "steal_cores": round(steal_cores, 2),
        }
        if arguments.rate:
            ages_s = [seen_s - start_s - count / arguments.rate for seen_s, count in observer.commits]
            result["max_freshness_s"] = round(max(ages_s), 2)
        client.set_variables(job_name, {"phase": "stopped"})
        time.sleep(3)
        client.set_variables(job_name, {"phase": "queries"})
        observer.follow_until(lambda: observer.counts.min() >= 0)
    return result | {"wrong_key_count": count_wrong_keys(observer)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--api", choices=["batch", "record"], default="batch")
    parser.add_argument("--parallelism", type=int, default=2, help="also the number of workers")
    parser.add_argument("--rate", type=float, default=0, help="events/s; 0 reads as fast as possible")
    parser.add_argument("--payload-bytes", type=int, default=88, help="1 is a control without most memory traffic")
    parser.add_argument("--warmup-s", type=float, default=10)
    parser.add_argument("--duration-s", type=float, default=15)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        result = measure_keyed_count(arguments, Path(directory))
    print(json.dumps(result))
    raise SystemExit(result["wrong_key_count"] > 0)


if __name__ == "__main__":
    main()
