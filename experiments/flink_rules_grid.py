"""Simulates a scenario with a grid of flink-rules settings and live rescales, and prints one row for each."""

import argparse
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from streamscale.autoscaler.settings import FlinkRulesSettings
from streamscale.control.time_compression import compress_flink_rules
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report
from streamscale.scenario.simulator.run import Simulation

TARGETS = (0.25, 0.3, 0.35, 0.4, 0.45, 0.55)
# (metrics_window_s, utilization_boundary, scale_down_interval_s)
REACTIONS = ((30, 0.05, 900), (30, 0.1, 7200), (300, 0.1, 3600))


def simulate_rules(path: Path, target: float, window_s: float, boundary: float, scale_down_interval_s: float) -> str:
    scenario = read_scenario(path)
    rules = FlinkRulesSettings(
        window_s,
        0,
        target,
        boundary,
        scale_down_interval_s,
        catch_up_duration_s=60,
        restart_time_s=0,
        align_parallelism=False,
    )
    simulation = Simulation(scenario, "flink-rules", flink_rules=compress_flink_rules(rules, scenario.table.time_scale))
    report = build_report(scenario, simulation.run_to_end())
    return (
        f"| {target} | {window_s} | {boundary} | {scale_down_interval_s} | {report['node_seconds']:,.0f} "
        f"| {report['freshness']['worst_job_within_target']:.2%} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    print("| Target | Window (s) | Band | Scale-down interval (s) | Node seconds | Worst job within target |")
    with ProcessPoolExecutor(arguments.processes) as pool:
        runs = [
            pool.submit(simulate_rules, arguments.scenario, target, *each) for target in TARGETS for each in REACTIONS
        ]
        for run in as_completed(runs):
            print(run.result(), flush=True)


if __name__ == "__main__":
    main()
