"""Checks simulated reports against the expectations.toml files under scenarios/."""

import functools
import math
import operator
import tomllib
from pathlib import Path

from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report, count_violations
from streamscale.scenario.simulator.run import Simulation

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
CAPACITY_SCENARIO_NAMES = ("hot-partition", "large-state-morning", "long-backfill", "zone-outage")


def simulate_report(scenario):
    return build_report(scenario, Simulation(scenario).run_to_end())


def get_report_value(report, key):
    """Return the number at a dotted key of a report or of one of its timeline points. A table of counts is summed."""
    if key == "saving_ratio":
        return report["machine_saving"] / report["ideal_saving"]
    if key == "over_target_s":
        return (1 - report["freshness"]["worst_job_within_target"]) * (report["duration_s"] - report["warmup_s"])
    value = functools.reduce(operator.getitem, key.split("."), report)
    return sum(value.values()) if isinstance(value, dict) else value


def read_simulated_checks():
    """Return (path, checks) of each scenario whose mode is "simulate", by its name."""
    return {
        name: (path.with_name(f"{name}.toml"), table["checks"])
        for path in SCENARIO_DIRECTORY.rglob("expectations.toml")
        for name, table in tomllib.loads(path.read_text()).items()
        if table.get("mode") == "simulate"
    }


def list_failed_checks(name):
    path, checks = read_simulated_checks()[name]
    report = simulate_report(read_scenario(path))
    failures = [f"violations: {report['violations']}"] if count_violations(report) else []
    for check in checks:
        value = get_report_value(report, check["key"])
        if not check.get("min", -math.inf) <= value <= check.get("max", math.inf):
            failures.append(f"{check}: got {value}")
    return failures
