"""Runs the job of state-move.toml on a real cluster with scheduled rescales or node kills, and checks its output.

Rescales alternate between --other-parallelism and --parallelism. Prints one JSON line for each resource sample,
rescale and kill.
"""

import argparse
import asyncio
import json
import os
import statistics
import tempfile
from contextlib import suppress
from functools import partial
from itertools import cycle, pairwise
from pathlib import Path

import psutil
import uvloop

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.reader import CommitReader
from streamscale.logs import configure_logging
from streamscale.scenario.bench.cluster import start_local_cluster
from streamscale.scenario.bench.progress import ProgressDisplay
from streamscale.scenario.bench.results import build_measurements
from streamscale.scenario.bench.run import BenchRun
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report

JOB = "playback"
SCENARIO = """
name = "state"
duration_s = {duration_s}
time_scale = 120
seed = {seed}
events = [{events}]

[cluster]
max_nodes = 7
slots_per_node = {node_slots}
memory_per_node_mb = {memory_mb}
disk_per_node_mb = 40000

[[jobs]]
name = "playback"
key_groups = {key_groups}

[[jobs.sources]]
name = "events"
peak_rate = {rate}
initial_parallelism = 1
partitions = 16
key_count = {key_count}
zipf_exponent = {zipf_exponent}

[[jobs.operators]]
name = "sessions"
kind = "keyed"
inputs = [{{ from = "events", partitioning = "hash" }}]
cost_us = {cost_us}
cost_mode = "wait"
selectivity = {selectivity}
state_bytes_per_key = {state_bytes}
state_update_bytes = {update_bytes}
preload_state = true
initial_parallelism = {parallelism}

[[jobs.operators]]
name = "store"
kind = "sink"
inputs = [{{ from = "sessions", partitioning = "forward" }}]
initial_parallelism = {parallelism}
"""
DEFAULTS = {
    "duration_s": 90,
    "seed": 11,
    "key_count": 1_000_000,
    "zipf_exponent": 0.8,
    "key_groups": 128,
    "parallelism": 3,
    "other_parallelism": 4,
    "node_slots": 1,
    "state_bytes": 3000,
    "update_bytes": 0,
    "rate": 20_000,
    "cost_us": 80,
    "selectivity": 1.0,
    "memory_mb": 4096,
    "backlog": 0,
    "mode": "live",
    "store": "",  # by default a temporary directory
    # An interval of 0 disables the action.
    "rescale_interval_s": 8,
    "kill_interval_s": 0,
    "sample_interval_s": 0,
    "evict_interval_s": 0,
}


def print_line(**fields):
    rounded = {name: round(value, 3) if isinstance(value, float) else value for name, value in fields.items()}
    print(json.dumps(rounded), flush=True)


async def request_rescales(parallelisms, run, interval_s):
    """Request the next rescale interval_s after the previous one has ended."""
    records, duration_s = run.traces[JOB].rescales, run.scenario.table.duration_s
    for parallelism in cycle(parallelisms):
        await asyncio.sleep(interval_s)
        if run.timer.get_time_s() > duration_s - interval_s:
            return
        known_ids = set(records)
        await asyncio.to_thread(run.cluster.client.update_settings, JOB, {"paused": True})
        await asyncio.to_thread(run.cluster.client.rescale_job, JOB, {"sessions": parallelism})
        while all(records[rescale_id].outcome == "in_flight" for rescale_id in set(records) - known_ids):
            await asyncio.sleep(0.2)


def print_resources(run):
    state, _ = ChainReader(ShardObjects(run.store, run.shards[JOB])).read_latest_state()
    segments = state.catalogs[JOB].list_segments()
    memory_bytes = []
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            memory = process.memory_info()
            memory_bytes.append(memory.rss - memory.shared)
    print_line(
        sample_at_s=round(run.timer.get_time_s()),
        stored_state_mb=sum(item.size_bytes for item in run.store.list_objects("state")) // 10**6,
        segment_count=len(segments),
        segment_rows=sum(segment.info.row_count for segment in segments),
        cluster_memory_mb=sum(memory_bytes) // 10**6,
        largest_process_mb=max(memory_bytes) // 10**6,
    )


async def sample_resources(run, interval_s):
    while True:
        await asyncio.sleep(interval_s)
        await asyncio.to_thread(print_resources, run)


def evict_cached_pages(directory):
    """Node memory limits do not cover the machine's page cache, so this makes reads go to the disk."""
    for parent, _, names in os.walk(directory):
        has_segments = "/state/" in f"{parent}/" and "rows" not in names
        for name in names if "values-" in parent or has_segments else []:
            with suppress(FileNotFoundError), open(Path(parent, name), "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def evict_repeatedly(run, interval_s):
    while True:
        await asyncio.to_thread(evict_cached_pages, run.cluster.local.directory.root)
        await asyncio.sleep(interval_s)


async def execute_run(run, arguments):
    async with asyncio.TaskGroup() as tasks:
        execution = tasks.create_task(run.execute())
        while not run.samples:
            await asyncio.sleep(0.2)
        parallelisms = [arguments.other_parallelism, arguments.parallelism]
        actions = {
            partial(request_rescales, parallelisms): arguments.rescale_interval_s,
            sample_resources: arguments.sample_interval_s,
            evict_repeatedly: arguments.evict_interval_s,
        }
        running = [tasks.create_task(action(run, interval_s)) for action, interval_s in actions.items() if interval_s]
        await execution
        for task in running:
            task.cancel()


def count_lost_key_groups(run, fault):
    commits = CommitReader(run.store, run.shards[JOB], JOB).read_commits()
    fired_at_s = run.timer.start_time_s + fault.fired_at_s
    *_, assignment = (each.deployment.assignment for each in commits if each.deployment and each.time_s < fired_at_s)
    slots = assignment.placement["sessions"]
    return sum(slots[owner].node_id in fault.process_names for owner in assignment.get_owners("sessions"))


def print_results(run):
    measurements = build_measurements(run)
    records = {record.started_at_s - run.timer.start_time_s: record for record in run.traces[JOB].rescales.values()}
    for rescale in measurements.rescales:
        record = records[rescale.started_s]
        phases = [*record.phases, ("", run.timer.start_time_s + rescale.finished_s)]
        print_line(
            rescale_to=rescale.parallelism["sessions"],
            outcome=record.failure or record.outcome,
            pause_s=rescale.pause_s,
            handover_wait_s=record.handover_wait_s,
            moved_mb=rescale.bytes_moved // 10**6,
            **{f"{phase}_s": end_s - start_s for (phase, start_s), (_, end_s) in pairwise(phases)},
        )
    for fault in measurements.faults:
        pause_s = fault.output_gap_s - run.scenario.table.checkpoint_interval_s
        print_line(kill_at_s=fault.fired_at_s, pause_s=pause_s, lost_key_groups=count_lost_key_groups(run, fault))
    report = build_report(run.scenario, measurements)
    violations = {name: count for name, count in report["violations"].items() if count}
    freshness_s = [point["freshness_s"] for point in report["timeline"]]
    p90_s, max_s = statistics.quantiles(freshness_s, n=10)[-1], report["freshness"]["max_s"]
    worst_point = max(report["timeline"], key=lambda point: point["freshness_s"])
    print_line(max_freshness_at_s=worst_point["t_s"], backlog=worst_point["backlog"])
    print_line(violations=violations, p90_freshness_s=p90_s, max_freshness_s=max_s, **report["nodes"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in DEFAULTS.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    arguments = parser.parse_args()
    events = []
    if arguments.backlog:
        events.append(f'{{ at_s = 2, action = "add_backlog", target = "events", value = {arguments.backlog} }}')
    if interval_s := arguments.kill_interval_s:
        kill_times_s = range(interval_s, arguments.duration_s, interval_s)
        # The fraction varies the kill's phase within the checkpoint interval.
        events += [
            f'{{ at_s = {at_s + index * 0.37 % 1}, action = "kill", target = "node" }}'
            for index, at_s in enumerate(kill_times_s)
        ]
    configure_logging("bench")
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "state.toml")
        path.write_text(SCENARIO.format(events=", ".join(events), **vars(arguments)))
        scenario = read_scenario(path)
        with start_local_cluster(scenario, Path(directory, "cluster"), store_url=arguments.store or None) as cluster:
            run = BenchRun(scenario, cluster, "static", arguments.mode, ProgressDisplay(arguments.duration_s, True))
            uvloop.run(execute_run(run, arguments))
        print_results(run)


if __name__ == "__main__":
    main()
