"""Inject random faults into loaded clusters on etcd and MinIO, and check all of their output.

From the repository root, with etcd and minio on PATH:

    python -m benchmarks.fault_campaign --output campaign --runs 48 --parallel 8

Each run is one `streamscale bench` of a generated scenario, which stays in the run's directory so that it can
be repeated. The exit status is 1 if a run fails, has a violation, or has an output gap over 10 s.
"""

import argparse
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from streamscale.scenario.format import OUTAGE_ACTIONS, ROLES
from streamscale.scenario.report import count_violations
from tests.support.scenarios import build_event, build_operator, write_scenario
from tests.support.services import MinioServer

MAX_OUTPUT_GAP_S = 10
FAULT_SPACING_S = 20
PHASES = ("reserve", "prefetch", "switch", "commit")
# Traffic takes the next step before each fault, so that a rescale follows.
TRAFFIC_FACTORS = (1.5, 2.2, 1.2, 1.8, 2.6, 1.0)
# (role, action, rescale phase or None). Consecutive seeds go through shuffled copies of this list.
FAULT_KINDS = [(role, action, phase) for role in ROLES for action in OUTAGE_ACTIONS for phase in (*PHASES, None, None)]


def choose_fault_kind(index):
    cycle, position = divmod(index, len(FAULT_KINDS))
    return random.Random(cycle).sample(FAULT_KINDS, len(FAULT_KINDS))[position]


def build_job():
    """Return a job with two sources, a diamond, re-keying, a flat-map, rewritten state, a window and two sinks."""
    create = partial(build_operator, cost_mode="wait")
    state = {"state_bytes_per_key": 1000, "state_update_bytes": 50, "preload_state": True}
    return {
        "key_groups": 256,
        "sources": [
            {"name": "events", "peak_rate": 2000, "noise": 0.03, "partitions": 32, "key_count": 60_000},
            {"name": "clicks", "peak_rate": 200, "partitions": 4, "key_count": 60_000, "zipf_exponent": 1.1},
        ],
        "operators": [
            create("parse", "map", "events:rebalance", cost_us=250),
            create("sessions", "keyed", "parse:hash clicks:hash", cost_us=700, selectivity=1.2, **state)
            | {"min_parallelism": 2, "max_parallelism": 10},
            create("titles", "keyed", "sessions:hash parse:hash", cost_us=120, selectivity=0.5, key_count=5000),
            create("store", "sink", "titles:forward", cost_us=50, max_parallelism=6),
            create("totals", "window", "sessions:hash", cost_us=100, key_count=500, window_s=7),
            create("archive", "sink", "totals:hash"),
        ],
    }


def write_campaign_scenario(directory, seed, fault_count):
    generator = random.Random(seed)
    events = []
    for index in range(fault_count):
        start_s = 10 + index * FAULT_SPACING_S
        factor = TRAFFIC_FACTORS[index % len(TRAFFIC_FACTORS)]
        events.append(build_event(start_s, "scale_traffic", "events", factor, duration_s=FAULT_SPACING_S))
        role, action, phase = choose_fault_kind(seed * fault_count + index)
        timing = {"during_rescale": True, "rescale_phase": phase} if phase else {}
        at_s = start_s if phase else round(start_s + generator.uniform(0, 5), 2)
        events.append(build_event(at_s, action, role, duration_s=round(generator.uniform(1, 14), 2), **timing))
    return write_scenario(
        directory,
        name=f"campaign-{seed}",
        seed=seed,
        duration_s=20 + fault_count * FAULT_SPACING_S,
        time_scale=600,
        target_utilization=0.6,
        cluster={"max_nodes": 12, "memory_per_node_mb": 1024, "disk_per_node_mb": 2048},
        job=build_job(),
        events=events,
    )


def run_scenario(arguments, seed):
    """Return the run's report, or None if bench wrote none."""
    directory = arguments.output / f"seed-{seed}"
    directory.mkdir(parents=True)
    scenario_path = write_campaign_scenario(directory, seed, arguments.faults_per_run)
    server = MinioServer(directory.resolve() / "minio")
    server.start()
    environment = os.environ | server.environment
    command = [sys.executable, "-m", "streamscale", "bench", scenario_path, "--output", directory]
    command += ["--etcd", "--store", server.create_url(), "--rescale-mode", arguments.rescale_mode]
    try:
        with (directory / "bench.log").open("w") as log:
            subprocess.run(command, env=environment, stdout=log, stderr=log)
    finally:
        server.stop()
        shutil.rmtree(directory / "minio")
    report_path = directory / "report.json"
    return json.loads(report_path.read_text()) if report_path.exists() else None


def list_failures(seed, report):
    if report is None:
        yield f"seed {seed}: bench wrote no report"
        return
    if count_violations(report):
        yield f"seed {seed}: violations {report['violations']}"
    for fault in report["faults"]:
        if (fault["output_gap_s"] or 0) > MAX_OUTPUT_GAP_S:
            yield f"seed {seed}: {fault}"


def print_summary(reports):
    faults = [fault for report in reports for fault in report["faults"] if fault["fired_at_s"] is not None]
    phases = Counter(fault["rescale_phase"] for fault in faults if fault["rescale_phase"])
    print(f"{len(faults)} faults in {len(reports)} runs; {phases.total()} during a rescale: {dict(phases)}")
    event_count = sum(report["events_appended"] for report in reports)
    rescale_count = sum(report["rescales"]["count"] for report in reports)
    print(f"{event_count:,} events, {rescale_count} rescales, {sum(map(count_violations, reports))} violations")
    gaps_s = defaultdict(list)
    for fault in faults:
        gaps_s[fault["target"], fault["action"]].append(fault["output_gap_s"])
    print("\n| Role | Action | Faults | Median gap (s) | Longest gap (s) |\n| --- | --- | --- | --- | --- |")
    for (role, action), values in sorted(gaps_s.items()):
        print(f"| {role} | {action} | {len(values)} | {statistics.median(values):.1f} | {max(values):.1f} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--runs", type=int, default=48)
    parser.add_argument("--faults-per-run", type=int, default=8)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--parallel", type=int, default=1, help="clusters at a time; each needs about two cores")
    parser.add_argument("--rescale-mode", choices=("live", "restart"), default="live")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with ThreadPoolExecutor(arguments.parallel) as executor:
        reports = dict(zip(seeds, executor.map(partial(run_scenario, arguments), seeds), strict=True))
    print_summary(list(filter(None, reports.values())))
    failures = [failure for seed, report in reports.items() for failure in list_failures(seed, report)]
    print(*failures, sep="\n")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
