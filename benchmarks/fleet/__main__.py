"""Run six telemetry jobs through one day curve, and compare their node time with static and perfect sizing.

Usage: python -m benchmarks.fleet [--stall-at 1]. It takes 22 minutes and about two cores. $STREAMSCALE selects another
executable. The last line of output is a JSON summary. The exit status is 1 if output is wrong.
"""

import argparse
import itertools
import json
import math
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.fleet import harness
from benchmarks.fleet.queries import QUERIES
from benchmarks.fleet.traffic import PARTITION_COUNTS, STALL_S, get_peak_fraction, produce_events

NOMINAL_STATIC_NODES = 10
BASELINE_UTILIZATION = 0.75
STARTUP_S = 60
DRAIN_TIMEOUT_S = 90
# The sleep per input record in seconds, and the topics, of each job.
JOBS = {
    "sessions": (0.003, ["heartbeats"]),
    "qoe": (0.0015, ["heartbeats"]),
    "dedup": (0.001, ["heartbeats"]),
    "adjoin": (0.003, ["starts", "ads"]),
    "enrich": (0.0, ["starts", "catalog"]),
    "viewers": (0.0, ["heartbeats"]),
}


def compute_baselines(busy_s: float, duration_s: int, node_seconds: float) -> dict[str, float]:
    """Size one pool of whole nodes for busy_s of work that follows the day curve, without the stall."""
    fractions = [get_peak_fraction(second / duration_s) for second in range(duration_s)]
    peak_load = busy_s / sum(fractions)
    node_counts = [math.ceil(peak_load * value / BASELINE_UTILIZATION / harness.SLOTS_PER_NODE) for value in fractions]
    static_node_seconds = max(node_counts) * duration_s
    return {
        "peak_load_slots": round(peak_load, 1),
        "static_node_seconds": static_node_seconds,
        "perfect_node_seconds": sum(node_counts),
        "saving": round(1 - node_seconds / static_node_seconds, 3),
        "perfect_saving": round(1 - sum(node_counts) / static_node_seconds, 3),
    }


def run_fleet(cluster: harness.Cluster, duration_s: int, scale: float, stall_at: float) -> dict[str, Any]:
    topics = {name: harness.Topic(cluster.directory / name, count) for name, count in PARTITION_COUNTS.items()}
    start_s = time.time() + 1 + scale / 2  # The delay covers the generation of the plays before start_s.
    stall_start_s, end_s = start_s + stall_at * duration_s, start_s + duration_s

    def submit_job(job: str) -> None:
        # A job that started before its input would measure a spike from a rate of 0.
        time.sleep(max(0, start_s - time.time()))
        cluster.submit_job(Path(__file__).resolve().with_name("jobs.py"), job, sleep_s=JOBS[job][0])

    with ThreadPoolExecutor(len(JOBS)) as executor:
        submissions = executor.map(submit_job, JOBS)
        record_counts, overshoot_s = produce_events(topics, start_s, stall_start_s, duration_s, scale)
        list(submissions)
    status, load_average = cluster.get_json("status"), os.getloadavg()[2]
    jobs = {row["name"]: {"final_reserved_slots": round(row["reserved_slots"], 2)} for row in status["jobs"]}
    all_probes, outputs = [], {}
    for job, (_, names) in JOBS.items():
        probes, missing_count = cluster.wait_for_probes(job, [topics[name] for name in names], end_s + DRAIN_TIMEOUT_S)
        all_probes += probes
        changes = [entry for entry in cluster.get_changes(job) if entry["time_s"] < end_s]
        for entry in changes:
            print(f"{job} {entry['time_s'] - start_s:.0f} s:", entry["action"], entry["changes"], entry["reason"])
        jobs[job] |= {
            "seconds_over_5s": harness.compute_seconds_over_target(probes),
            "latency_s": harness.compute_latency_percentiles(probes),
            "missing_probes": missing_count,
            "history": Counter(entry["action"] for entry in changes),
        }
    database, deadline_s = harness.open_database(cluster.directory, list(topics.values())), time.time() + 45
    for (job, sink), query in QUERIES.items():
        # The final watermark trails end_s, so the last 10 s are not compared.
        condition = f"{'end_ms' if 'end_ms' in query else 'ts'} < {int(end_s - 10) * 1000}"
        outputs[f"{job}.{sink}"] = cluster.compare_output(database, job, sink, query, condition, deadline_s)

    samples = [sample for sample in cluster.samples if start_s <= sample.time_s <= end_s]
    node_seconds = sum(
        previous.node_count * max(0, min(end_s, sample.time_s) - max(start_s, previous.time_s))
        for previous, sample in itertools.pairwise(cluster.samples)
    )
    input_counts = [(sleep_s, sum(record_counts[name] for name in names)) for sleep_s, names in JOBS.values()]
    nominal_s = sum(sleep_s * count for sleep_s, count in input_counts)
    overhead_s = samples[-1].node_cpu_s + sum(overshoot_s * count for sleep_s, count in input_counts if sleep_s)
    periods = {
        "total": (start_s, math.inf),
        "startup": (start_s, min(start_s + STARTUP_S, stall_start_s)),
        "flush": (stall_start_s + STALL_S, stall_start_s + STALL_S + 60),
    }
    return {
        "node_seconds": round(node_seconds),
        "nominal_cost": compute_baselines(nominal_s, duration_s, node_seconds),
        # Adds the sleep overshoot and all CPU time of the nodes, including their idle overhead.
        "measured_cost": compute_baselines(nominal_s + overhead_s, duration_s, node_seconds),
        "claimed_saving": status["cluster"]["machine_saving"],
        "claimed_static_nodes": status["cluster"]["static_node_count"],
        "seconds_over_5s": {name: harness.compute_seconds_over_target(all_probes, *periods[name]) for name in periods},
        "wrong_outputs": sum(counts["missing"] + counts["unexpected"] for counts in outputs.values()),
        "dead_letters": sum(cluster.run_command("read", job, "--dead-letters").count(b"\n") for job in JOBS),
        "peak_nodes": max(sample.node_count for sample in samples),
        "node_timeline": [samples[index * (len(samples) - 1) // 20].node_count for index in range(1, 21)],
        "final_spare_slots": status["cluster"]["spare_slots"],
        "node_cores": round(samples[-1].node_cpu_s / duration_s, 2),
        "control_cores": round(samples[-1].control_cpu_s / duration_s, 2),
        "sleep_overshoot_ms": round(overshoot_s * 1000, 3),
        "host_load_average": round(load_average, 1),
        "record_count": record_counts.total(),
        "jobs": jobs,
        "outputs": outputs,
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=int, default=1200, help="the length of the day curve")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the peak of 2,200 heartbeats/s")
    parser.add_argument("--stall-at", type=float, default=0.3, help="a fraction of the duration; 1 disables the stall")
    parser.add_argument("--max-nodes", type=int, help="default: 2.5 times the static size, and at least 6")
    arguments = parser.parse_args()
    arguments.max_nodes = arguments.max_nodes or max(6, math.ceil(2.5 * NOMINAL_STATIC_NODES * arguments.scale))
    harness.install_signal_handlers()
    with harness.start_cluster(arguments.max_nodes) as cluster:
        summary = run_fleet(cluster, arguments.duration_s, arguments.scale, arguments.stall_at)
    print(json.dumps(vars(arguments) | summary))
    return int(summary["wrong_outputs"] > 0)


if __name__ == "__main__":
    sys.exit(main())
