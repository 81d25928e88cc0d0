"""Simulate seeded random scenarios, and print a summary and the worst cases.

    python -m benchmarks.random_scenarios --output random --seeds 0 200 --processes 8

Each scenario plays one day. Its file and report stay in OUTPUT/SEED/, so that `streamscale bench` can repeat it.
"""

import argparse
import math
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.compare_policies import MIN_FRESH_FRACTION
from streamscale.autoscaler.settings import DAY_S, POLICY_NAMES
from streamscale.scenario.demand import get_input_rates
from streamscale.scenario.report import build_report, count_violations, write_report
from streamscale.scenario.simulator.run import Simulation
from tests.support.scenarios import build_event, build_operator, create_scenario

WORST_CASE_COUNT = 8


def draw_log_uniform(generator, low, high):
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def write_curve(generator, path):
    """Write one to three peaks or plateaus above a night level, in half of the cases with a ripple."""
    hours = np.linspace(0, 24, 145)
    values = np.zeros(len(hours))
    for _ in range(generator.randint(1, 3)):
        distances = np.abs((hours - generator.uniform(0, 24) + 12) % 24 - 12)
        exponent = generator.choice([2, 2, 4])
        width = generator.uniform(exponent, 6)
        values += generator.uniform(0.4, 1) * np.exp(-((distances / width) ** exponent))
    night_level = generator.uniform(0.08, 0.35)
    values = night_level + (1 - night_level) * values / values.max()
    values *= 1 + generator.choice([0, 0, 0.02, 0.05]) * np.sin(2 * np.pi * generator.randint(4, 10) * hours / 24)
    rows = [f"{3600 * hour:.0f},{value:.4f}" for hour, value in zip(hours, values, strict=True)]
    path.write_text("\n".join(["time_s,value", *rows, ""]))


def draw_source(generator, directory, name):
    write_curve(generator, directory / f"{name}.csv")
    return {
        "name": name,
        "peak_rate": round(draw_log_uniform(generator, 5000, 40_000)),
        "curve": f"{name}.csv",
        "curve_start_s": generator.randrange(int(DAY_S)),
        "noise": generator.choice([0, 0.02, 0.03, 0.05, 0.08, 0.15]),
        "partitions": generator.choice([32, 64, 128]),
        "key_count": round(draw_log_uniform(generator, 50_000, 600_000)),
        "zipf_exponent": generator.choice([0, 0.5, 0.7, 0.8]),
    }


def draw_operators(generator, source_names):
    """Return a graph in which every operator leads to the sink."""
    names, unread_names, operators = list(source_names), list(source_names), []
    kinds = generator.choices(["map", "keyed", "window"], [4, 5, 1], k=generator.randint(1, 6))
    for index, kind in enumerate([*kinds, "sink"]):
        upstreams = [generator.choice(unread_names if generator.random() < 0.8 else names)]
        upstreams = unread_names if kind == "sink" else upstreams
        partitionings = ["hash"] if kind != "map" else ["rebalance"]
        if kind in ("map", "sink") and len(upstreams) == 1:
            partitionings.append("forward")
        inputs = " ".join(f"{upstream}:{generator.choice(partitionings)}" for upstream in upstreams)
        operator = build_operator(f"{kind}{index}", kind, inputs, cost_mode="wait")
        if kind in ("map", "keyed"):
            operator["selectivity"] = generator.choice([0.1, 0.3, 0.5, 1, 1, 1.5])
        if kind == "keyed":
            operator |= {"state_bytes_per_key": generator.choice([64, 500, 2000]), "preload_state": True}
        if kind == "window":
            operator |= {"window_s": generator.choice([2, 5, 10, 30]), "key_count": generator.choice([1000, 5000])}
        operators.append(operator)
        names.append(operator["name"])
        unread_names = [*(name for name in unread_names if name not in upstreams), operator["name"]]
    return operators


def assign_costs(generator, operators, scenario):
    """Divide 6 to 60 busy slots at the peak among the operators, at no more than 1 ms per record."""
    input_rates = get_input_rates(scenario.jobs[0], np.linspace(0, scenario.table.duration_s, 200))
    weights = [generator.lognormvariate(0, 0.8) * math.sqrt(input_rates[each["name"]].max()) for each in operators]
    total_slots = draw_log_uniform(generator, 6, 60) / len(scenario.jobs)
    for operator, weight in zip(operators, weights, strict=True):
        slots, exponent = total_slots * weight / sum(weights), generator.choice([0, 0, 0, 0.1, 0.2])
        cost_us = 1e6 * slots / max(slots, 1) ** exponent / input_rates[operator["name"]].max()
        operator |= {"cost_us": round(min(cost_us, 1000)), "cost_exponent": exponent}


def draw_events(generator, operators, duration_s):
    """Return at most one gradual change of the traffic or of a cost."""
    at_s, ramp_s = round(generator.uniform(0.2, 0.8) * duration_s), round(duration_s / 10)
    operator, factor = generator.choice(operators), generator.choice([0.6, 1.5])
    events = [
        build_event(at_s, "scale_traffic", "source0", factor, ramp_s=ramp_s),
        build_event(at_s, "set_cost", operator["name"], factor * operator["cost_us"], ramp_s=ramp_s),
    ]
    return generator.sample(events, 1) if generator.random() < 0.3 else []


def create_random_scenario(seed, directory):
    generator = random.Random(seed)
    time_scale = generator.choices([1, 60, 120, 144, 240, 360, 480], [1, 1, 3, 3, 6, 3, 3])[0]
    warmup_s = max(30, 600 // time_scale)
    sources = [draw_source(generator, directory, f"source{index}") for index in range(generator.choice([1, 1, 1, 2]))]
    operators = draw_operators(generator, [source["name"] for source in sources])
    job = {"key_groups": generator.choice([256, 1024]), "sources": sources, "operators": operators}
    if generator.random() < 0.1:
        job |= {"count": generator.randint(2, 8), "rate_spread": 0.5, "phase_spread_s": 7200}
    slots_per_node = generator.choice([1, 2, 2, 4])
    table = {
        "name": f"random-{seed}",
        "duration_s": warmup_s + DAY_S / time_scale,
        "warmup_s": warmup_s,
        "time_scale": time_scale,
        "seed": seed,
        "target_utilization": generator.choice([0.6, 0.7, 0.75, 0.75, 0.8]),
        "cluster": {
            "max_nodes": 240 // slots_per_node,
            "slots_per_node": slots_per_node,
            "node_startup_s": generator.choice([60, 120, 120, 300]),
            "min_billing_s": generator.choice([0, 0, 0, 600]),
        },
    }
    assign_costs(generator, operators, create_scenario(directory, job=job, **table))
    return create_scenario(directory, job=job, events=draw_events(generator, operators, table["duration_s"]), **table)


def simulate_seed(create, arguments, seed):
    directory = arguments.output / str(seed)
    directory.mkdir(parents=True, exist_ok=True)
    scenario, overrides = create(seed, directory), {"target_utilization": None} if arguments.automatic else {}
    report = build_report(scenario, Simulation(scenario, arguments.policy, **overrides).run_to_end())
    write_report(report, directory)
    return {
        "seed": seed,
        "time_scale": scenario.table.time_scale,
        "saving": report["machine_saving"],
        "below_ideal": report["ideal_saving"] - report["machine_saving"],
        "utilization": report["utilization"]["mean"],
        "within_target": report["freshness"]["worst_job_within_target"],
        "max_freshness_s": report["freshness"]["max_s"],
        "rescales": report["rescales"]["max_per_job"],
        "reversals": report["rescales"]["reversals"],
        "violations": count_violations(report),
    }


def print_summary(results):
    for key in list(results[0])[2:]:
        values = sorted(result[key] for result in results)
        print(f"{key}: mean {statistics.mean(values):.4f}, from {values[0]:.4g} to {values[-1]:.4g}")
    late_count = sum(result["within_target"] < MIN_FRESH_FRACTION for result in results)
    print(f"{late_count} of {len(results)} scenarios are fresh for less than {MIN_FRESH_FRACTION:.1%} of the time")
    for key, sign in (("within_target", 1), ("below_ideal", -1)):
        print(f"\nWorst by {key}:")
        for result in sorted(results, key=lambda result: sign * result[key])[:WORST_CASE_COUNT]:
            print(", ".join(f"{name} {value:.4g}" for name, value in result.items()))


def run_seeds(description, create):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 200), metavar=("START", "STOP"))
    parser.add_argument("--policy", choices=POLICY_NAMES, default="default")
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--automatic", action="store_true", help="let the policy choose the utilization")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = pool.map(partial(simulate_seed, create, arguments), range(*arguments.seeds))
        print_summary(list(results))


if __name__ == "__main__":
    run_seeds(__doc__, create_random_scenario)
