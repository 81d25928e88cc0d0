"""Simulate seeded random incidents with the default settings, and check what they cost in node time and in lateness.

    python -m benchmarks.random_incidents --output incidents --seeds 100 160 --baseline OTHER_CHECKOUT/src

Each seed draws a job, six hours of a daily curve and one to three incidents. Node time is compared with the same
scenario without incidents. The time over the freshness target is compared with that of the release in --baseline,
in its own simulator. The exit status is 1 if a limit is exceeded. Files and reports stay in OUTPUT/SEED/.
"""

import argparse
import json
import os
import random
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.random_scenarios import assign_costs, draw_log_uniform, draw_operators, draw_source
from streamscale.autoscaler.settings import DEFAULT_TARGET_UTILIZATION
from streamscale.scenario.demand import get_input_rates
from tests.support.expectations import get_report_value, simulate_report
from tests.support.scenarios import build_event, create_scenario

DURATION_S = 21_600
INCIDENT_KINDS = ("spike", "stall", "cost", "sink")
# Beyond the work that it brings, each incident may add this fraction of the node time.
MAX_INCIDENT_COST = 0.1
# The time over the target may exceed the baseline's by this factor, plus this much for each incident.
MAX_LATENESS_RATIO = 1.05
MAX_ADDED_LATENESS_S = 10.0


class IncidentCost(NamedTuple):
    kinds: list[str]
    node_seconds: float
    quiet_node_seconds: float  # without the incidents
    work_node_seconds: float  # for the records that spikes add
    over_target_s: float

    def get_max_node_seconds(self):
        return self.quiet_node_seconds * (1 + MAX_INCIDENT_COST * len(self.kinds)) + self.work_node_seconds

    def get_max_over_target_s(self, baseline_s):
        return MAX_LATENESS_RATIO * baseline_s + MAX_ADDED_LATENESS_S * len(self.kinds)


def draw_incident(generator, kind, at_s, operators, scenario):
    """Return the events of one incident."""
    rates = {name: float(each[0]) for name, each in get_input_rates(scenario.jobs[0], np.array([at_s])).items()}
    match kind:
        case "spike":
            factor, duration_s = round(draw_log_uniform(generator, 1.5, 50), 1), draw_log_uniform(generator, 5, 120)
            return [build_event(at_s, "scale_traffic", "source0", factor, duration_s=round(duration_s))]
        case "stall":
            duration_s = round(draw_log_uniform(generator, 10, 900))
            return [
                build_event(at_s, "scale_traffic", "source0", 0.0, duration_s=duration_s),
                build_event(at_s + duration_s, "add_backlog", "source0", round(duration_s * rates["source0"])),
            ]
        case "cost":
            operator, duration_s = generator.choice(operators), round(draw_log_uniform(generator, 10, 300))
            cost_us = round(operator["cost_us"] * generator.uniform(2, 8))
            return [build_event(at_s, "set_cost", operator["name"], cost_us, duration_s=duration_s)]
        case "sink":
            name, duration_s = operators[-1]["name"], round(draw_log_uniform(generator, 30, 600))
            max_rate = round(rates[name] * generator.uniform(0.05, 0.7), 1)
            return [build_event(at_s, "set_max_rate", name, max_rate, duration_s=duration_s)]


def measure_incident_cost(seed, directory):
    """Simulate seed without and with its incidents. The scenario with them stays in directory."""
    generator = random.Random(seed)
    # A hot key or a partition that exceeds a subtask would hide the policy's behavior.
    source = draw_source(generator, directory, "source0") | {"zipf_exponent": 0.4, "partitions": 512}
    operators = draw_operators(generator, ["source0"])
    cluster = {"slots_per_node": generator.choice([2, 4]), "node_startup_s": generator.choice([60, 90, 120])}
    table = {
        "name": f"incidents-{seed}",
        "duration_s": DURATION_S,
        "warmup_s": 600,
        "seed": seed,
        "cluster": cluster | {"max_nodes": 1000, "min_billing_s": 60},
        "job": {"key_groups": 2048, "sources": [source], "operators": operators},
    }
    assign_costs(generator, operators, create_scenario(directory, **table))
    quiet = create_scenario(directory, **table)
    kinds = [INCIDENT_KINDS[seed % 4], *generator.choices(INCIDENT_KINDS, k=generator.choice([0, 0, 1, 2]))]
    events = []
    for index, kind in enumerate(kinds):
        at_s = round((index + generator.uniform(0.2, 0.7)) * DURATION_S / len(kinds))
        events += draw_incident(generator, kind, at_s, operators, quiet)
    quiet_report, report = simulate_report(quiet), simulate_report(create_scenario(directory, events=events, **table))
    added_fraction = max(report["events_appended"] / quiet_report["events_appended"] - 1, 0.0)
    busy_node_seconds = quiet_report["node_seconds"] * quiet_report["utilization"]["mean"]
    return IncidentCost(
        kinds,
        report["node_seconds"],
        quiet_report["node_seconds"],
        added_fraction * busy_node_seconds / DEFAULT_TARGET_UTILIZATION,
        get_report_value(report, "over_target_s"),
    )


def measure_baseline_lateness_s(source_directory, directory):
    command = ["-m", "streamscale", "simulate", directory / "scenario.toml", "--output", directory / "baseline"]
    environment = os.environ | {"PYTHONPATH": str(source_directory)}
    subprocess.run([sys.executable, *command], env=environment, stdout=subprocess.DEVNULL)
    return get_report_value(json.loads((directory / "baseline/report.json").read_text()), "over_target_s")


def check_seed(arguments, seed):
    """Print one row, and return whether the seed is within its limits."""
    directory = arguments.output / str(seed)
    directory.mkdir(parents=True)
    cost, baseline_s = (
        measure_incident_cost(seed, directory),
        measure_baseline_lateness_s(arguments.baseline, directory),
    )
    is_cheap = cost.node_seconds <= cost.get_max_node_seconds()
    is_fresh = cost.over_target_s <= cost.get_max_over_target_s(baseline_s)
    print(
        f"seed {seed} ({', '.join(cost.kinds)}): node time {cost.node_seconds / cost.quiet_node_seconds - 1:+.1%} "
        f"(limit {cost.get_max_node_seconds() / cost.quiet_node_seconds - 1:+.1%}), "
        f"{cost.over_target_s:.0f} s over the target (baseline {baseline_s:.0f} s)"
        + " TOO COSTLY" * (not is_cheap)
        + " TOO LATE" * (not is_fresh),
        flush=True,
    )
    return is_cheap and is_fresh


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--baseline", type=Path, required=True, help="the src directory of another release")
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 60), metavar=("START", "STOP"))
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        results = list(pool.map(partial(check_seed, arguments), range(*arguments.seeds)))
    print(f"{sum(results)} of {len(results)} seeds are within their limits")
    return not all(results)


if __name__ == "__main__":
    sys.exit(main())
