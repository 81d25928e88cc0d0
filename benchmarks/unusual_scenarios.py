"""Run valid scenarios at the edges of the format through bench or simulate.

    python -m benchmarks.unusual_scenarios bench --output unusual --parallel 4

The exit status is 1 if a run fails or has a violation.
"""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tests.support.scenarios import build_event, build_operator, write_scenario

LOADED = {"cost_us": 2000, "cost_mode": "wait", "preload_state": True}
UNDERSIZED = LOADED | {"initial_parallelism": 1}
WINDOW = build_operator("counter", "window", "events:hash", cost_us=1500, cost_mode="wait", initial_parallelism=1)

CASES = {
    "no-traffic": {"source": {"peak_rate": 0}},
    "rare-events": {"source": {"peak_rate": 0.2, "partitions": 64}},
    "half-second": {"duration_s": 0.5},
    "one-key-group": {"source": {"key_count": 1, "partitions": 1}, "job": {"key_groups": 1}},
    "few-key-groups": {"source": {"partitions": 500}, "job": {"key_groups": 3}, "counter": UNDERSIZED},
    "most-key-groups": {"source": {"key_count": 10**11}, "job": {"key_groups": 32768}},
    "no-sink": {"job": {"operators": [build_operator("counter", "keyed", "events:forward")]}},
    "no-output": {"counter": {"selectivity": 0}},
    "fan-out": {"counter": {"selectivity": 100}},
    "large-events": {"source": {"peak_rate": 100, "event_bytes": 100_000}},
    "large-payloads": {
        "source": {"key_count": 20},
        "counter": UNDERSIZED | {"state_bytes_per_key": 2_000_000, "state_update_bytes": 10},
    },
    "short-interval": {"checkpoint_interval_s": 0.05, "counter": UNDERSIZED},
    "long-interval": {"checkpoint_interval_s": 15, "freshness_target_s": 40, "counter": UNDERSIZED},
    "one-slot": {"cluster": {"max_nodes": 1, "slots_per_node": 1}, "counter": LOADED},
    "minimum-over-capacity": {"cluster": {"max_nodes": 1}, "counter": {"min_parallelism": 6}},
    "full-cluster": {"cluster": {"max_nodes": 2}, "counter": LOADED | {"cost_us": 700}, "job": {"count": 8}},
    "wide-nodes": {"cluster": {"max_nodes": 2, "slots_per_node": 16}, "counter": UNDERSIZED},
    "small-nodes": {
        "cluster": {"max_nodes": 8, "slots_per_node": 1, "memory_per_node_mb": 200, "disk_per_node_mb": 50},
        "counter": LOADED | {"state_bytes_per_key": 100_000, "state_update_bytes": 1},
        "events": [build_event(5, "scale_traffic", "events", 0.05)],
    },
    "full-utilization": {"target_utilization": 1, "counter": UNDERSIZED},
    "steep-zipf": {"source": {"zipf_exponent": 3, "noise": 1.5}, "counter": UNDERSIZED},
    "hot-key": {"counter": LOADED, "events": [build_event(5, "set_hot_key", "events", 1, ramp_s=10)]},
    "contention": {"counter": UNDERSIZED | {"cost_us": 900, "cost_exponent": 1.2}},
    "short-window": {"counter": WINDOW | {"window_s": 0.01}},
    "open-window": {"counter": WINDOW | {"window_s": 3600, "preload_state": True}},
    "blocked-sink": {"events": [build_event(5, "set_max_rate", "store", 0, duration_s=15)]},
    "initial-backlog": {"counter": UNDERSIZED, "events": [build_event(0, "add_backlog", "events", 1_000_000)]},
    "no-new-nodes": {"counter": UNDERSIZED, "events": [build_event(0, "fail_provisioning")]},
    "all-nodes-killed": {"counter": LOADED, "events": [build_event(5, "wipe", "node", 10)]},
    "no-controller": {
        "counter": LOADED,
        "events": [build_event(0, "kill", "controller"), build_event(5, "kill", "node")],
    },
    "no-coordinator": {"counter": LOADED, "events": [build_event(5, "kill", "coordinator", 9, duration_s=5)]},
    "no-quorum": {"counter": LOADED, "events": [build_event(5, "kill", "metadata", 3, duration_s=15)]},
    "events-during-rescale": {
        "counter": UNDERSIZED,
        "events": [
            build_event(0, action, target, value, duration_s=8, during_rescale=True)
            for action, target, value in [
                ("scale_traffic", "events", 1.5),
                ("add_backlog", "events", 2000),
                ("set_hot_key", "events", 0.1),
                ("set_selectivity", "counter", 2),
                ("delay_metrics", "counter", 3),
                ("kill", "coordinator", 1),
            ]
        ],
    },
    "schedule": {
        "counter": LOADED,
        "cluster": {"max_nodes": 6, "min_billing_s": 600},
        "job": {"schedules": [{"start_s": 15, "end_s": 22, "source": "events", "min_rate": 3000}]},
    },
}


def run_case(arguments, name):
    """Print one line about the case, and return whether it passed."""
    directory = arguments.output / name
    directory.mkdir(parents=True, exist_ok=True)
    path = write_scenario(directory, **{"name": name, "duration_s": 30, "time_scale": 120, **CASES[name]})
    command = [sys.executable, "-m", "streamscale", arguments.command, path, "--output", directory]
    started_s = time.monotonic()
    with (directory / "run.log").open("w") as log:
        exit_status = subprocess.run(command, stdout=log, stderr=log).returncode
    description = (directory / "run.log").read_text().splitlines()[-1]
    if description.startswith("Wrote"):
        report = json.loads((directory / "report.json").read_text())
        violations = {key: count for key, count in report["violations"].items() if count}
        description = (
            f"{report['rescales']['count']} rescales, {report['peak_node_count']} nodes, "
            f"freshness up to {report['freshness']['max_s']:.1f} s, violations {violations}"
        )
    print(f"{name}: exit status {exit_status} after {time.monotonic() - started_s:.0f} s; {description}", flush=True)
    return exit_status == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=("bench", "simulate"))
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--parallel", type=int, default=1)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.parallel) as executor:
        return not all(list(executor.map(partial(run_case, arguments), arguments.cases)))


if __name__ == "__main__":
    sys.exit(main())
