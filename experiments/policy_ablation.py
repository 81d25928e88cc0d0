"""Simulates scenarios with one rule of the default policy disabled at a time, and prints a Markdown table.

    python -m experiments.policy_ablation scenarios/ramp.toml:default,no-trend scenarios/day.toml:rule-based

Without variants, a scenario runs with all of them.
"""

import argparse
import math
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

from experiments.rule_based_policy.autoscaler import RuleBasedAutoscaler
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report
from streamscale.scenario.simulator.run import Simulation


def return_zero(*_arguments):
    return 0


# Variant -> replacements for names in streamscale.
VARIANTS: dict[str, dict[str, object]] = {
    "default": {},
    "rule-based": {"control.job.JobAutoscaler": RuleBasedAutoscaler},
    "no-trend": {"autoscaler.trend.Trend.predict_rate": lambda trend, *_, **__: trend.rate - trend.margin},
    "no-confidence-bounds": {"autoscaler.trend.CONFIDENCE_DEVIATIONS": 1e-9},
    "no-trend-lead": {"autoscaler.demand.MAX_TREND_LEAD": 0.0},
    "no-fluctuation-margin": {"autoscaler.trend.Trend.get_unexplained_peak": return_zero},
    "no-daily-pattern": {"autoscaler.daily_pattern.DailyPattern.predict_peak": return_zero},
    "no-recurring-holds": {"autoscaler.holds._compute_recurring_hold_s": return_zero},
    "no-outage-hold": {"autoscaler.source_risk.OUTAGE_FRACTION": 0.0},
    "no-fixed-cost": {"autoscaler.costs.MAX_FIXED_LOAD": 0.0},
    "no-contention": {"autoscaler.groups.MAX_COST_EXPONENT": 0.0},
    "no-skew": {"autoscaler.capacity.MAX_SKEW": 1.0, "autoscaler.groups.CONFIRMATION_S": math.inf},
    "no-external-limit": {"autoscaler.external_limit.MIN_GAIN": -math.inf},
    "no-window-bursts": {"autoscaler.size._compute_burst_loads": lambda *_: {}},
    "no-drain": {"autoscaler.drain.DRAIN_FACTOR": 1e9},
    "no-band": {"autoscaler.decision.BAND_SHARE": 0.0},
    "no-reversal-guard": {"autoscaler.damp._get_blocked_direction": return_zero},
    "no-undone-cost": {"autoscaler.damp.UNDONE_COST_EXPONENT": 0},
    "no-scale-down-delay": {"autoscaler.damp._find_scale_down_delay": lambda *_: ""},
    "no-new-job-headroom": {"autoscaler.utilization.DEFAULT_TARGET_UTILIZATION": 0.9},
    "no-spare-pool": {"autoscaler.spares.SpareSizer.list_holds": lambda *_: []},
    "no-spare-margin": {"autoscaler.spares.MAX_LEVEL_MARGIN": 0.0},
    "no-request-steps": {"control.node_requests.INITIAL_GROWTH_RATIO": math.inf},
    "no-price-doubling": {"autoscaler.holds.compute_budget_s": lambda lateness_s, *_: 9 * lateness_s},
}


def simulate_variant(path: Path, variant: str) -> str:
    scenario = read_scenario(path)
    with ExitStack() as patches:
        for name, value in VARIANTS[variant].items():
            patches.enter_context(patch(f"streamscale.{name}", value))
        report = build_report(scenario, Simulation(scenario).run_to_end())
    freshness, rescales = report["freshness"], report["rescales"]
    return (
        f"| {path.stem} | {variant} | {report['node_seconds']:,.0f} | {freshness['worst_job_within_target']:.2%} "
        f"| {freshness['max_s']:.1f} | {rescales['count']} | {rescales['reversals']} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="SCENARIO[:VARIANT,...]")
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    runs = [
        (Path(path), variant)
        for path, _, variants in (run.partition(":") for run in arguments.runs)
        for variant in (variants.split(",") if variants else VARIANTS)
    ]
    print("| Scenario | Variant | Node seconds | Within target | Max freshness (s) | Rescales | Reversals |")
    print("| --- " * 7 + "|")
    with ProcessPoolExecutor(arguments.processes) as pool:
        for row in pool.map(simulate_variant, *zip(*runs, strict=True)):
            print(row, flush=True)


if __name__ == "__main__":
    main()
