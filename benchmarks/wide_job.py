"""Run the 40-operator graph of largest-job.toml on real processes.

Operators wait instead of computing, so that thousands of subtasks fit on few cores. Arguments that this script does
not know go to benchmarks.sampled_bench.
"""

import argparse
import math
import tomllib
from pathlib import Path

import tomli_w

from benchmarks import sampled_bench

SCENARIO_PATH = Path(__file__).parent.parent / "scenarios" / "largest-job.toml"
NIGHT_RATE_FRACTION = 0.2  # the minimum of cosine.csv


def build_scenario(arguments):
    scenario = tomllib.loads(SCENARIO_PATH.read_text())
    (job,) = scenario["jobs"]
    (source,) = job["sources"]
    groups, output_ratios = {source["name"]: source}, {source["name"]: 1.0}
    group_costs_s = {}
    for operator in job["operators"]:
        (edge,) = operator["inputs"]
        group = groups[operator["name"]] = groups[edge["from"]] if edge["partitioning"] == "forward" else operator
        output_ratios[operator["name"]] = output_ratios[edge["from"]] * operator.get("selectivity", 1)
        operator.update(cost_mode="wait", cost_us=operator["cost_us"] * arguments.cost_factor)
        cost_s = output_ratios[edge["from"]] * operator["cost_us"] / 1e6
        group_costs_s[group["name"]] = group_costs_s.get(group["name"], 0) + cost_s
        if "state_bytes_per_key" in operator:
            operator["state_bytes_per_key"] = arguments.state_bytes_per_key
    for table in (source, *job["operators"]):
        if "key_count" in table:
            table["key_count"] = round(table["key_count"] * arguments.key_fraction)
    for name, cost_s in group_costs_s.items():
        if arguments.autoscale:
            night_load = NIGHT_RATE_FRACTION * arguments.rate * cost_s
            groups[name]["initial_parallelism"] = math.ceil(night_load / arguments.target_utilization)
        else:
            parallelism = math.ceil(arguments.subtasks * cost_s / sum(group_costs_s.values()))
            groups[name].update(min_parallelism=parallelism, max_parallelism=parallelism)

    del source["curve"], source["curve_start_s"], scenario["events"]
    job["key_groups"] = arguments.key_groups
    source.update(peak_rate=arguments.rate, zipf_exponent=arguments.zipf_exponent)
    if arguments.autoscale:
        source.update(curve=str(SCENARIO_PATH.parent.resolve() / "curves" / "cosine.csv"), curve_start_s=32400)
        scenario["time_scale"] = 86400 / arguments.duration_s
    scenario["target_utilization"] = arguments.target_utilization
    slot_count = arguments.rate * sum(group_costs_s.values()) / scenario["target_utilization"]
    scenario.update(name="wide-job", duration_s=arguments.duration_s, warmup_s=30)
    scenario["cluster"].update(
        slots_per_node=arguments.node_slots,
        max_nodes=math.ceil(1.5 * max(slot_count, arguments.subtasks / 6) / arguments.node_slots),
        node_startup_s=0,
    )
    return scenario


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--subtasks", type=int, default=3000, help="their fixed number, without --autoscale")
    parser.add_argument("--autoscale", action="store_true", help="follow one day of traffic from its minimum")
    parser.add_argument("--rate", type=float, default=150_000, help="events/s at the peak")
    parser.add_argument("--cost-factor", type=float, default=1, help="multiplies every operator's cost")
    parser.add_argument("--key-fraction", type=float, default=0.04)
    parser.add_argument(
        "--zipf-exponent", type=float, default=0.6, help="with fewer keys, the hottest has a larger share"
    )
    parser.add_argument("--key-groups", type=int, default=16384)
    parser.add_argument("--state-bytes-per-key", type=int, default=200)
    parser.add_argument("--target-utilization", type=float, default=0.75)
    parser.add_argument("--node-slots", type=int, default=16)
    parser.add_argument("--duration-s", type=float, default=120)
    arguments, bench_arguments = parser.parse_known_args()
    scenario = build_scenario(arguments)
    arguments.output.mkdir(parents=True, exist_ok=True)
    scenario_path = arguments.output / "wide-job.toml"
    scenario_path.write_text(tomli_w.dumps(scenario))
    raise SystemExit(sampled_bench.main([str(scenario_path), "--output", str(arguments.output), *bench_arguments]))


if __name__ == "__main__":
    main()
