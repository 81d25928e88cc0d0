"""Measure real controllers, coordinators and etcd with thousands of small jobs on lightweight agents.

From the repository root, with etcd on PATH:

    python -m benchmarks.control_plane --jobs 4000 --coordinators 4 --directory /dev/shm/control-plane

There is one node for every 4 medium or 200 small jobs, and the checkpoint store is a directory. All jobs are submitted
through the API before the first node joins. The run then measures their start, a steady period, further submissions,
a leading controller at half speed, and the loss of that controller, of a coordinator and of some nodes.
"""

import argparse
import contextlib
import itertools
import math
import multiprocessing
import os
import random
import resource
import shutil
import sys
import time
import timeit
from collections import ChainMap, Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http import HTTPStatus
from pathlib import Path

import numpy as np
import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks import lightweight_agents
from streamscale.autoscaler.settings import JobSettings
from streamscale.checkpoint.layout import list_shards
from streamscale.checkpoint.reader import CommitReader
from streamscale.cluster.api import API_PREFIX
from streamscale.cluster.config import NodeSize, PoolProviderConfig
from streamscale.cluster.controller.leader import MAX_HISTORY_WRITES_PER_S
from streamscale.cluster.coordinator.service import garbage_process
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from streamscale.cluster.submission import SubmitRequest
from streamscale.protocol.worker import JobProgram
from streamscale.scheduler.demand import GroupDemand
from streamscale.storage.factory import open_store
from tests.support.cluster import run_command
from tests.support.reported_jobs import send_request

JOBS_PER_PROCESS = 500
TARGET_UTILIZATION = 0.7
STARTUP_TIMEOUT_S = 600
CLIENT_COUNT = 16  # as in `streamscale apply`
READER_COUNT = 8
LOST_JOB_COUNT = 40
ADDED_JOB_FRACTION = 0.1
THROTTLE_INTERVAL_S = 0.01
WARMUP_S = 20
FAULT_DURATION_S = 15
REQUEST_LOG_VARIABLE = "STORE_REQUEST_LOG"  # see request_counting/sitecustomize.py
DASHBOARD_PATHS = ("cluster", "timeline", "jobs", "nodes")
ETCD_COUNTERS = {
    "grpc_server_msg_received_total": "requests",
    "etcd_network_client_grpc_sent_bytes_total": "bytes sent",
    "etcd_network_client_grpc_received_bytes_total": "bytes received",
}


def run_agent_process(log_path, *arguments):
    with log_path.open("a") as log:
        os.dup2(log.fileno(), sys.stderr.fileno())
    lightweight_agents.run_agents(*arguments)


def start_agents(stack, cluster, fleet, node_count):
    """Return the processes. The agents of the last one have room for LOST_JOB_COUNT jobs or more."""
    kept_count = node_count - math.ceil(LOST_JOB_COUNT / fleet.jobs_per_node)
    bounds, processes = [*range(0, kept_count, JOBS_PER_PROCESS // fleet.jobs_per_node), kept_count], []
    for first, end in itertools.pairwise([*bounds, node_count]):
        node_ids = [f"node-{index:05d}" for index in range(first, end)]
        arguments = (cluster.directory.logs / "agents.log", fleet, node_ids, cluster.access, cluster.credentials)
        process = multiprocessing.get_context("spawn").Process(target=run_agent_process, args=arguments, daemon=True)
        process.start()
        stack.callback(process.kill)
        processes.append(process)
    return processes


def submit_jobs(client, fleet, job_count, prefix="job"):
    graph, fractions = lightweight_agents.GRAPH, fleet.busy_fractions
    demand = {
        name: GroupDemand(1, sum(fractions[operator] for operator in group.operators) / TARGET_UTILIZATION)
        for name, group in graph.groups.items()
    }
    settings = JobSettings(target_utilization=TARGET_UTILIZATION)
    request = SubmitRequest(graph=graph, program=JobProgram("job.py", ""), settings=settings, initial_demand=demand)
    # Equal jobs are placed by name. Shuffled, the jobs of a node belong to different coordinators, as in a real fleet.
    names = [f"{prefix}-{index}" for index in random.Random(0).sample(range(job_count), job_count)]
    started_s = time.time()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(client.submit_job, names, itertools.repeat(request)))
    print(f"{job_count} jobs submitted at {job_count / (time.time() - started_s):.0f} a second", flush=True)


def wait_until_running(client, job_count):
    started_s = time.time()
    while (states := Counter(job.state for job in client.list_jobs())).keys() - {"running", "rescaling"}:
        print(f"{time.time() - started_s:.0f} s: {dict(states)}", flush=True)
        if time.time() - started_s > STARTUP_TIMEOUT_S:
            sys.exit("the jobs did not start")
        time.sleep(3)
    print(f"{job_count} jobs running after {time.time() - started_s:.0f} s", flush=True)


def read_url(url, token=None):
    status, body = send_request(url, token)
    if status != HTTPStatus.OK:
        raise RuntimeError(f"{url} returned HTTP {status}")
    return body


def read_etcd_counters(etcd):
    totals = Counter()
    for address in etcd.direct_url.removeprefix("etcd://").split(","):
        for family in text_string_to_metric_families(read_url(f"http://{address}/metrics").decode()):
            for sample in family.samples:
                if sample.name in ETCD_COUNTERS:
                    totals[ETCD_COUNTERS[sample.name]] += sample.value
    return totals


def refresh_dashboard(client):
    urls = [f"{client.leader_url}{API_PREFIX}/{path}" for path in DASHBOARD_PATHS]
    with ThreadPoolExecutor(len(urls)) as executor:
        list(executor.map(read_url, urls, itertools.repeat(client.credentials.token)))


def find_role_processes(cluster, leader, etcd, agents):
    pids = {
        "controller": [leader.get_pid()],
        "coordinators": [process.get_pid() for process in cluster.coordinators],
        "etcd": etcd.get_pids(),
        "agents": [process.pid for process in agents],
    }
    roles = {role: [psutil.Process(pid) for pid in role_pids] for role, role_pids in pids.items()}
    children = (child for coordinator in roles["coordinators"] for child in coordinator.children())
    return roles | {"garbage collector": [child for child in children if garbage_process.__name__ in child.cmdline()]}


def print_store_requests(log_offset, elapsed_s, client):
    with open(os.environ[REQUEST_LOG_VARIABLE]) as log:
        log.seek(log_offset)
        counts = Counter(log.read().splitlines())
    print("store requests/s:", ", ".join(f"{name} {count / elapsed_s:.1f}" for name, count in sorted(counts.items())))
    rate = sum(count for name, count in counts.items() if name.startswith(("PUT", "LIST"))) / elapsed_s
    print(f"PUT or LIST per node second: {rate / client.get_cluster_status().node_count:.3f}")


def measure_steady_period(cluster, client, etcd, roles, duration_s):
    """A user runs `status` and a dashboard refreshes throughout."""
    psutil.cpu_percent()
    for process in itertools.chain(*roles.values()):
        process.cpu_percent()
    first_counters, started_s = read_etcd_counters(etcd), time.time()
    log_offset = os.path.getsize(os.environ[REQUEST_LOG_VARIABLE])
    requests = {
        "status command": lambda: run_command("status", "--directory", cluster.directory.root, check=True),
        "dashboard refresh": lambda: refresh_dashboard(client),
    }
    evaluation_ages_s, durations_s = [], defaultdict(list)
    while time.time() < started_s + duration_s:
        for name, request in requests.items():
            evaluation_ages_s.append(client.get_cluster_status().max_evaluation_age_s)
            durations_s[name].append(timeit.timeit(request, number=1))
            time.sleep(0.75)
    elapsed_s = time.time() - started_s
    print_store_requests(log_offset, elapsed_s, client)
    print(
        "etcd:",
        *(f"{count / elapsed_s:.0f} {name}/s" for name, count in (read_etcd_counters(etcd) - first_counters).items()),
    )
    print(f"machine: {psutil.cpu_percent():.0f}% busy; nodes: {client.get_cluster_status().node_count}")
    print(f"longest time without an evaluation: {max(evaluation_ages_s):.1f} s")
    for name, values_s in durations_s.items():
        print(f"{name}: median {np.median(values_s):.2f} s, longest {max(values_s):.2f} s")
    for role, processes in roles.items():
        core_count = sum(process.cpu_percent() for process in processes) / 100
        memory_bytes = sum(process.memory_info().rss for process in processes)
        cpu_time = f"{core_count * elapsed_s:.1f} s of CPU time in {elapsed_s:.0f} s"
        print(f"{role}: {core_count:.2f} cores ({cpu_time}), {memory_bytes >> 20} MiB", flush=True)


def measure_added_jobs(client, fleet, job_count):
    added_count = int(ADDED_JOB_FRACTION * job_count)
    submit_jobs(client, fleet, added_count, "added")
    wait_until_running(client, job_count + added_count)


def measure_half_speed(client, leader, duration_s):
    """The leader is suspended for every other THROTTLE_INTERVAL_S, while a dashboard refreshes."""
    process, deadline_s = psutil.Process(leader.get_pid()), time.time() + duration_s

    def throttle_leader():
        while time.time() < deadline_s:
            for change_state in (process.suspend, process.resume):
                change_state()
                time.sleep(THROTTLE_INTERVAL_S)

    evaluation_ages_s, durations_s = [], []
    with ThreadPoolExecutor(1) as executor:
        throttling = executor.submit(throttle_leader)
        while not throttling.done():
            evaluation_ages_s.append(client.get_cluster_status().max_evaluation_age_s)
            durations_s.append(timeit.timeit(partial(refresh_dashboard, client), number=1))
            time.sleep(2)
        throttling.result()
    print(f"half speed: at most {max(evaluation_ages_s):.1f} s without an evaluation,", end=" ")
    print(f"and {max(durations_s):.2f} s for a dashboard refresh", flush=True)


def count_terms(cluster):
    return sum(path.read_text().count("became the leader") for path in cluster.directory.logs.glob("controller*"))


def kill_and_wait(process):
    process.kill()
    time.sleep(FAULT_DURATION_S)


def measure_controller_failover(client, leader):
    leader.kill()
    killed_at_s = time.time()
    client.get_cluster_status()
    elected_at_s = time.time()
    while time.time() - client.get_cluster_status().max_evaluation_age_s <= elected_at_s:
        if time.time() - killed_at_s > STARTUP_TIMEOUT_S:
            sys.exit("the new controller did not evaluate every job")
        time.sleep(1)
    print(f"controller failover: API after {elected_at_s - killed_at_s:.1f} s,", end=" ")
    print(f"every job evaluated after {time.time() - killed_at_s:.0f} s", flush=True)


def read_commit_times(store_url, shard):
    """Return the times of each job's checkpoints."""
    times_s = defaultdict(list)
    for commit in CommitReader(open_store(store_url), shard).read_commits():
        if commit.checkpoint:
            times_s[commit.job].append(commit.time_s)
    return dict(times_s)


def print_commit_gaps(store, periods):
    with multiprocessing.get_context("spawn").Pool(READER_COUNT) as pool:
        times_s = ChainMap(*pool.map(partial(read_commit_times, store.url), list_shards(store)))
    last_s = max(end_s for _, end_s in periods.values())
    # A job that stopped committing has a gap that lasts until the end of the run.
    starts_s = np.concatenate(list(times_s.values()))
    ends_s = np.concatenate([[*times[1:], max(last_s, times[-1])] for times in times_s.values()])
    for name, (start_s, end_s) in periods.items():
        gaps_s = (ends_s - starts_s)[(ends_s > start_s) & (ends_s <= end_s)]
        median_s, p99_s, longest_s = np.percentile(gaps_s, [50, 99, 100])
        print(f"commit gap, {name}: median {median_s:.2f} s, p99 {p99_s:.2f} s, longest {longest_s:.2f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=4000)
    parser.add_argument("--job-size", choices=lightweight_agents.FLEETS, default="medium")
    parser.add_argument("--coordinators", type=int, default=4, help="at least 2")
    parser.add_argument("--duration-s", type=float, default=60, help="of the steady period")
    parser.add_argument("--warmup-s", type=float, help="default: until the history entry of each start is stored")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory, which keeps the logs")
    arguments = parser.parse_args()
    fleet = lightweight_agents.FLEETS[arguments.job_size]
    directory, node_count = arguments.directory.resolve(), arguments.jobs // fleet.jobs_per_node
    directory.mkdir(parents=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.environ[REQUEST_LOG_VARIABLE] = str(directory / "requests")
    search_paths = [str(Path(__file__).with_name("request_counting")), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, search_paths))
    periods = {}
    with contextlib.ExitStack() as stack:
        etcd = LocalEtcdCluster(directory / "etcd", proxies_peers=False)
        etcd.start()
        stack.callback(etcd.stop)
        options = LocalClusterOptions(
            metadata_url=etcd.direct_url,
            provider=PoolProviderConfig(),
            node_size=NodeSize(slot_count=fleet.capacity.slot_count, memory_mb=fleet.capacity.memory_bytes >> 20),
            min_nodes=node_count,
            max_nodes=node_count,
            controller_count=2,
            coordinator_count=arguments.coordinators,
        )
        cluster = stack.enter_context(LocalCluster(directory / "cluster", options))
        client = cluster.create_client(timeout_s=120)
        submit_jobs(client, fleet, arguments.jobs)
        agents = start_agents(stack, cluster, fleet, node_count)
        wait_until_running(client, arguments.jobs)
        time.sleep(arguments.warmup_s or WARMUP_S + arguments.jobs / MAX_HISTORY_WRITES_PER_S)
        leader_id = client.get_cluster_status().controller_id
        leader = next(process for process in cluster.controllers if process.name == leader_id)
        roles = find_role_processes(cluster, leader, etcd, agents)
        for name, run_period in {
            "steady": lambda: measure_steady_period(cluster, client, etcd, roles, arguments.duration_s),
            "submissions": lambda: measure_added_jobs(client, fleet, arguments.jobs),
            "half speed": lambda: measure_half_speed(client, leader, arguments.duration_s),
            "controller killed": lambda: measure_controller_failover(client, leader),
            "coordinator killed": lambda: kill_and_wait(cluster.coordinators[0]),
            "nodes killed": lambda: kill_and_wait(agents[-1]),
        }.items():
            started_s = time.time()
            run_period()
            periods[name] = (started_s, time.time())
            print(f"terms of leaders after {name}: {count_terms(cluster)}", flush=True)
        print(f"job states at the end: {dict(Counter(job.state for job in client.list_jobs()))}")
    store = open_store(cluster.access.store_url)
    print(f"state bundles per node at the end: {len(store.list_objects('state')) / node_count:.0f}")
    print_commit_gaps(store, periods)
    shutil.rmtree(cluster.access.store_url)


if __name__ == "__main__":
    main()
