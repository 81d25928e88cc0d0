"""Measure real controllers, coordinators and etcd with thousands of small jobs on lightweight agents.

From the repository root, with etcd on PATH:

    python -m benchmarks.control_plane --jobs 4000 --coordinators 4 --directory /dev/shm/control-plane

There is one node for every four jobs. The checkpoint store is a directory. The run measures a steady period,
then the loss of the leading controller, then the loss of a coordinator.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import resource
import shutil
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import psutil

from benchmarks import lightweight_agents
from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.layout import list_shards
from streamscale.checkpoint.reader import CommitReader
from streamscale.cluster.config import PoolProviderConfig
from streamscale.cluster.coordinator import garbage_process
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.cluster.metadata.factory import open_metadata_store
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.cluster.records import JOB_PREFIX, JobRecord, choose_shard, encode_program, encode_record
from streamscale.engine.protocol import JobProgram
from streamscale.scheduler.demand import GroupDemand
from streamscale.storage.factory import open_store
from streamscale.storage.write_log import WRITE_LOG_VARIABLE, read_write_totals
from tests.support.cluster import run_command

JOBS_PER_NODE = 4
AGENTS_PER_PROCESS = 125
TARGET_UTILIZATION = 0.7
STARTUP_TIMEOUT_S = 600
WRITE_BATCH_SIZE = 100


def run_agent_process(log_path, *arguments):
    with log_path.open("a") as log:
        os.dup2(log.fileno(), sys.stderr.fileno())
    lightweight_agents.run_agents(*arguments)


def start_agents(stack, cluster, node_count):
    for first in range(0, node_count, AGENTS_PER_PROCESS):
        node_ids = [f"node-{index:05d}" for index in range(first, min(node_count, first + AGENTS_PER_PROCESS))]
        arguments = (cluster.directory.logs / "agents.log", node_ids, cluster.access, cluster.credentials)
        process = multiprocessing.get_context("spawn").Process(target=run_agent_process, args=arguments, daemon=True)
        process.start()
        stack.callback(process.kill)


async def write_job_records(metadata_url, job_count):
    """Bypass the API, through which a busy controller accepts only about 25 jobs a second."""
    graph, fractions = lightweight_agents.GRAPH, lightweight_agents.BUSY_FRACTIONS
    demand = {
        name: GroupDemand(1, sum(fractions[operator] for operator in group.operators) / TARGET_UTILIZATION)
        for name, group in graph.groups.items()
    }
    program, _ = encode_program(JobProgram("job.py", ""))
    fields = {"settings": JobSettings(target_utilization=TARGET_UTILIZATION), "initial_demand": demand}
    metadata, job_counts, writes = open_metadata_store(metadata_url), Counter(), []
    for name in (f"job-{index}" for index in range(job_count)):
        record = JobRecord(name, graph, program, choose_shard(name, graph, job_counts), **fields)
        job_counts[record.shard] += 1
        writes.append(metadata.put(JOB_PREFIX + name, encode_record(record)))
    for first in range(0, job_count, WRITE_BATCH_SIZE):
        await asyncio.gather(*writes[first : first + WRITE_BATCH_SIZE])
    await metadata.close()


def wait_until_running(client, job_count):
    started_s = time.time()
    while (states := Counter(job.state for job in client.list_jobs())).keys() - {"running", "rescaling"}:
        print(f"{time.time() - started_s:.0f} s: {dict(states)}", flush=True)
        if time.time() - started_s > STARTUP_TIMEOUT_S:
            sys.exit("the jobs did not start")
        time.sleep(5)
    print(f"{job_count} jobs running after {time.time() - started_s:.0f} s", flush=True)


def measure_steady_period(cluster, client, etcd, duration_s):
    pids = {process.name: process.get_pid() for process in cluster.controllers + cluster.coordinators}
    pids |= {f"etcd-{index}": pid for index, pid in enumerate(etcd.get_pids())}
    processes = {name: psutil.Process(pid) for name, pid in pids.items()}
    for coordinator in cluster.coordinators:
        for child in processes[coordinator.name].children():
            if garbage_process.__name__ in child.cmdline():
                processes["garbage collector"] = child
    psutil.cpu_percent()
    for process in processes.values():
        process.cpu_percent()
    write_log, started_s = Path(os.environ[WRITE_LOG_VARIABLE]), time.time()
    first_put_count, _ = read_write_totals(write_log)
    evaluation_ages_s, status_durations_s = [], []
    while time.time() < started_s + duration_s:
        evaluation_ages_s.append(client.get_cluster_status().max_evaluation_age_s)
        command_started_s = time.monotonic()
        run_command("status", "--directory", cluster.directory.root, check=True)
        status_durations_s.append(time.monotonic() - command_started_s)
        time.sleep(2)
    print(f"PUT/s: {(read_write_totals(write_log)[0] - first_put_count) / (time.time() - started_s):.0f}")
    print(f"machine: {psutil.cpu_percent():.0f}% busy")
    print(f"nodes in use: {client.get_cluster_status().node_count}")
    print(f"longest time without an evaluation: {max(evaluation_ages_s):.1f} s")
    print(f"status command: median {np.median(status_durations_s):.2f} s, longest {max(status_durations_s):.2f} s")
    for name, process in processes.items():
        print(f"{name}: {process.cpu_percent() / 100:.2f} cores, {process.memory_info().rss >> 20} MiB", flush=True)


def kill_and_wait(process, duration_s):
    process.kill()
    time.sleep(duration_s)


def print_commit_gaps(store, periods):
    times_s = defaultdict(list)
    for shard in list_shards(store):
        for commit in CommitReader(store, shard).read_commits():
            if commit.checkpoint:
                times_s[commit.job].append(commit.time_s)
    last_s = max(end_s for _, end_s in periods.values())
    # A job that stopped committing has a gap that lasts until the end of the run.
    starts_s = np.concatenate(list(times_s.values()))
    ends_s = np.concatenate([[*times[1:], max(last_s, times[-1])] for times in times_s.values()])
    for name, (start_s, end_s) in periods.items():
        gaps_s = (ends_s - starts_s)[(ends_s > start_s) & (ends_s <= end_s)]
        median_s, p99_s, longest_s = np.percentile(gaps_s, [50, 99, 100])
        print(f"gap between commits, {name}: median {median_s:.2f} s, p99 {p99_s:.2f} s, longest {longest_s:.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=4000)
    parser.add_argument("--coordinators", type=int, default=4, help="at least 2")
    parser.add_argument("--duration-s", type=float, default=60, help="of the steady period")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory, which keeps the logs")
    arguments = parser.parse_args()
    directory, node_count = arguments.directory.resolve(), arguments.jobs // JOBS_PER_NODE
    directory.mkdir(parents=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.environ[WRITE_LOG_VARIABLE] = str(directory / "writes")
    periods = {}
    with contextlib.ExitStack() as stack:
        etcd = LocalEtcdCluster(directory / "etcd")
        etcd.start()
        stack.callback(etcd.stop)
        options = LocalClusterOptions(
            metadata_url=etcd.direct_url,
            provider=PoolProviderConfig(),
            min_nodes=node_count,
            max_nodes=node_count,
            controller_count=2,
            coordinator_count=arguments.coordinators,
        )
        cluster = stack.enter_context(LocalCluster(directory / "cluster", options))
        client = cluster.create_client(timeout_s=120)
        start_agents(stack, cluster, node_count)
        asyncio.run(write_job_records(etcd.direct_url, arguments.jobs))
        wait_until_running(client, arguments.jobs)
        time.sleep(20)
        leader_id = client.get_cluster_status().controller_id
        leader = next(process for process in cluster.controllers if process.name == leader_id)
        for name, run_period in {
            "steady": lambda: measure_steady_period(cluster, client, etcd, arguments.duration_s),
            "controller killed": lambda: kill_and_wait(leader, 25),
            "coordinator killed": lambda: kill_and_wait(cluster.coordinators[0], 20),
        }.items():
            started_s = time.time()
            run_period()
            periods[name] = (started_s, time.time())
        print(f"job states at the end: {dict(Counter(job.state for job in client.list_jobs()))}")
    store = open_store(cluster.access.store_url)
    print(f"state bundles per node at the end: {len(store.list_objects('state')) / node_count:.0f}")
    print_commit_gaps(store, periods)
    shutil.rmtree(cluster.access.store_url)


if __name__ == "__main__":
    main()
