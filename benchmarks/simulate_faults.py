"""Simulate the fault runs that were measured on VMs, and print each fault's seconds over the freshness target.

The machine settings come from the workers' counters in those runs. See journal/simulator-model.md.
"""

import argparse
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import tomli_w

from benchmarks import wide_job
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report
from streamscale.scenario.simulator.run import Simulation

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
ONE_CORE_VMS = {"speed_spread": 0.06, "core_wait_fraction": 0.13, "transfer_cpu_factor": 2}
TWO_CORE_VMS = {"speed_spread": 0.05, "core_wait_fraction": 0.12, "transfer_cpu_factor": 2}
# Workers that sleep instead of computing depend less on their host.
SLEEPING_WORKER_VMS = {"speed_spread": 0.015, "core_wait_fraction": 0.01, "transfer_cpu_factor": 2}
NODE_LOSS = {"action": "pause", "target": "node"}


def build_wide_steady():
    table = tomllib.loads((SCENARIO_DIRECTORY / "deep/wide-steady.toml").read_text())
    table["cluster"] |= TWO_CORE_VMS
    return table | {
        "events": [{"at_s": 65, "action": "slow", "target": "node", "value": 0.42}, NODE_LOSS | {"at_s": 250}]
    }


def build_wide_day():
    table = tomllib.loads((SCENARIO_DIRECTORY / "deep/wide-day.toml").read_text())
    table["cluster"] |= TWO_CORE_VMS
    table["jobs"][0]["sources"][0]["curve"] = str(SCENARIO_DIRECTORY.resolve() / "curves/video-evening.csv")
    return table


def build_many_keys():
    table = tomllib.loads((SCENARIO_DIRECTORY / "many-keys.toml").read_text())
    table["cluster"] |= ONE_CORE_VMS
    table["jobs"][0]["operators"][0]["cost_us"] = 293  # with the engine's time for a per-record function
    return table | {"events": [NODE_LOSS | {"at_s": 370}]}


def build_day(rate):
    arguments = SimpleNamespace(
        autoscale=True,
        rate=rate,
        cost_factor=9,
        zipf_exponent=0.5,
        duration_s=540,
        target_utilization=0.9,
        node_slots=40,
        subtasks=3000,
        key_fraction=0.04,
        key_groups=16384,
        state_bytes_per_key=200,
    )
    events = [NODE_LOSS | {"at_s": 190, "during_rescale": True}, NODE_LOSS | {"at_s": 325}]
    table = wide_job.build_scenario(arguments)
    table["cluster"] |= SLEEPING_WORKER_VMS
    return table | {"events": events}


RUNS = {
    "wide-steady": build_wide_steady,
    "wide-day": build_wide_day,
    "many-keys": build_many_keys,
    "day": partial(build_day, 190_000),
    "third-day": partial(build_day, 56_000),
}


def simulate_run(arguments, seed):
    table = RUNS[arguments.run]() | {"seed": seed}
    table["target_utilization"] = arguments.target_utilization or table["target_utilization"]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "scenario.toml")
        path.write_text(tomli_w.dumps(table))
        scenario = read_scenario(path)
    run = Simulation(scenario).run_to_end()
    report, lines = build_report(scenario, run), []
    if arguments.verbose:
        lines += [f"{each.decided_s:.0f}-{each.finished_s:.1f} s: {each.reason}" for each in run.rescales]
        points = report["timeline"][::4]
        lines.append(" ".join(f"{each['t_s']:.0f}:{each['freshness_s']:.1f}/{each['node_count']}" for each in points))
    lines.append(
        f"{arguments.run}, seed {seed}: over the target {[each['over_target_s'] for each in report['faults']]} s, "
        f"{report['freshness']['within_target']:.1%} fresh, median {np.median(run.freshness_s):.1f} s, "
        f"maximum {run.freshness_s.max():.1f} s, {len(run.rescales)} rescales, {report['peak_node_count']} nodes, "
        f"saving {report['machine_saving']:.1%} of {report['ideal_saving']:.1%}"
    )
    return "\n".join(lines)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", choices=RUNS)
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 3), metavar=("FIRST", "END"))
    parser.add_argument("--target-utilization", type=float)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--verbose", action="store_true", help="print the rescales, and time:freshness/nodes")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as pool:
        for text in pool.map(partial(simulate_run, arguments), range(*arguments.seeds)):
            print(text, flush=True)


if __name__ == "__main__":
    main()
