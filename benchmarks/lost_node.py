"""Silence nodes of the 40-operator graph at its peak, and print where the recovery's time went.

Operators are per-record functions that change their state. Arguments that this script does not know go to
`streamscale bench`.
"""

import argparse
import json
import re
import tomllib
from pathlib import Path

import tomli_w

from streamscale.cli.main import main as run_command

SCENARIO_PATH = Path(__file__).parent.parent / "scenarios" / "largest-job.toml"
TARGET_S = 5
SPEEDS_PATH = SCENARIO_PATH.resolve().parent / "noisy" / "node-speeds.csv"


def build_scenario(arguments):
    scenario = tomllib.loads(SCENARIO_PATH.read_text())
    (job,) = scenario["jobs"]
    (source,) = job["sources"]
    for operator in job["operators"]:
        operator.update(cost_mode="wait", cost_us=operator["cost_us"] * arguments.cost_factor)
        if "state_bytes_per_key" in operator:
            operator.update(state_bytes_per_key=arguments.state_bytes_per_key, state_update_bytes=64)
    for table in (source, *job["operators"]):
        if "key_count" in table:
            table["key_count"] = round(table["key_count"] * arguments.key_fraction)
    del source["curve"], source["curve_start_s"], scenario["target_utilization"]
    source.update(peak_rate=arguments.rate, partitions=128, zipf_exponent=0.4)
    job.update(key_groups=1024, per_record=True)
    scenario.update(name="lost-node", duration_s=arguments.duration_s, warmup_s=arguments.loss_at_s - 10)
    cluster = scenario["cluster"]
    cluster.update(slots_per_node=arguments.node_slots, memory_per_node_mb=8192, max_nodes=80, store_latency_s=0.07)
    cluster.update(node_startup_s=arguments.node_startup_s)
    if arguments.noisy:
        cluster["node_speeds"] = str(SPEEDS_PATH)
    scenario["seed"] = arguments.seed
    scenario["events"] = [
        {"at_s": arguments.loss_at_s, "action": "pause", "target": "node", "value": arguments.lost_count}
    ]
    return scenario


def print_results(output_directory, loss_at_s):
    for path in sorted((output_directory / "logs").glob("coordinator*")):
        for line in path.read_text().splitlines():
            if "in seconds after the" in line:
                print(re.sub(r"; the last, [^)]*", "", json.loads(line)["event"]))
    report = json.loads((output_directory / "report.json").read_text())
    lags_s, backlogs_s = {}, {}
    for point in report["timeline"]:
        if (step := (point["t_s"] - loss_at_s) // 2) >= -3:
            lags_s[step] = max(lags_s.get(step, 0), point["freshness_s"])
            backlogs_s[step] = max(backlogs_s.get(step, 0), point["backlog"] / max(1, point["source_rate"]))
    print("lag in steps of 2 s, from 6 s before the loss:", *(f"{lag_s:.1f}" for lag_s in lags_s.values()))
    print("backlog in seconds of input:", *(f"{backlog_s:.1f}" for backlog_s in backlogs_s.values()))
    for each in report["rescale_history"]:
        start_s, end_s = each["decided_s"] - loss_at_s, each["finished_s"] - loss_at_s
        print(f"rescale from {start_s:.0f} to {end_s:.0f} s: {each['reason'][:90]}")
    freshness = report["freshness"]
    late_times_s = [point["t_s"] - loss_at_s for point in report["timeline"] if point["freshness_s"] > TARGET_S]
    print(f"over the target from {late_times_s[0]:.1f} to {late_times_s[-1]:.1f} s" if late_times_s else "always fresh")
    print(
        f"nodes {report['peak_node_count']}, utilization {report['utilization']['mean']:.2f}, "
        f"violations {sum(filter(None, report['violations'].values()))}, "
        f"at most {freshness['max_s']:.1f} s behind, {freshness['over_target_s']:.1f} s over the target"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--rate", type=float, default=4000, help="events/s")
    parser.add_argument("--cost-factor", type=float, default=4.5, help="multiplies every operator's cost")
    parser.add_argument("--key-fraction", type=float, default=0.004)
    parser.add_argument("--state-bytes-per-key", type=int, default=1500)
    parser.add_argument("--node-slots", type=int, default=2)
    parser.add_argument("--node-startup-s", type=float, default=60)
    parser.add_argument("--noisy", action="store_true", help="play the measured speeds of shared hosts")
    parser.add_argument("--lost-count", type=int, default=1, help="the nodes that go silent together")
    parser.add_argument("--seed", type=int, default=1, help="selects them")
    parser.add_argument("--loss-at-s", type=float, default=35)
    parser.add_argument("--duration-s", type=float, default=70)
    arguments, bench_arguments = parser.parse_known_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    scenario_path = arguments.output / "lost-node.toml"
    scenario_path.write_text(tomli_w.dumps(build_scenario(arguments)))
    status = run_command(["bench", str(scenario_path), "--output", str(arguments.output), "--quiet", *bench_arguments])
    print_results(arguments.output, arguments.loss_at_s)
    raise SystemExit(status)


if __name__ == "__main__":
    main()
