"""Compares the default policy with static, whole-job and flink-rules in simulation, and prints Markdown tables.

flink-rules runs with its defaults and restarts, and with live rescales and the values that a seeded search finds.
Results are appended to --cache, so an interrupted comparison resumes. Delete the file after changing the code.
"""

import argparse
import json
import math
import random
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

import msgspec

from streamscale.autoscaler.settings import FlinkRulesSettings, PolicyName
from streamscale.control.time_compression import compress_flink_rules
from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report
from streamscale.scenario.settings import get_target_utilization
from streamscale.scenario.simulator.run import Simulation

MIN_FRESH_FRACTION = 0.999
# The search may raise the utilization target of flink-rules, so the default policy also runs with these.
RAISED_TARGETS = (0.8, 0.85, 0.9)
SEARCH_SPACE: dict[str, tuple[float, ...]] = {
    "metrics_window_s": (120, 300, 600, 900, 1800),
    "stabilization_s": (0, 60, 300),
    "target_utilization": (0.4, 0.45, 0.5, 0.55, 0.6, 0.65, 0.7, 0.75, 0.8, 0.85, 0.9),
    "utilization_boundary": (0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3),
    "scale_down_interval_s": (0, 300, 900, 1800, 3600, 7200),
    "max_scale_down_factor": (0.1, 0.2, 0.6),
    "catch_up_duration_s": (300, 1800),
    "restart_time_s": (0, 30),
    "align_parallelism": (False, True),
}


class Run(NamedTuple):
    scenario: str
    policy: PolicyName
    rescale_mode: str = "live"
    rules: FlinkRulesSettings | None = None
    target_utilization: float | None = None  # for the policy only: the static and ideal sizes keep the scenario's


class Result(NamedTuple):
    saving: float
    ideal_saving: float
    utilization: float
    within_target: float  # of the worst job
    rescale_count: int

    @property
    def excess(self) -> float:
        """Node time above the ideal, as a fraction of the ideal."""
        return (1 - self.saving) / (1 - self.ideal_saving) - 1


def simulate_run(run: Run) -> Result:
    scenario = read_scenario(Path(run.scenario))
    simulation = Simulation(
        scenario,
        run.policy,
        run.rescale_mode,
        flink_rules=compress_flink_rules(run.rules or FlinkRulesSettings(), scenario.table.time_scale),
        target_utilization=run.target_utilization or scenario.table.target_utilization,
    )
    report = build_report(scenario, simulation.run_to_end())
    return Result(
        report["machine_saving"],
        report["ideal_saving"],
        report["utilization"]["mean"],
        report["freshness"]["worst_job_within_target"],
        report["rescales"]["count"],
    )


def build_tuned_run(scenario: str, rules: FlinkRulesSettings) -> Run:
    return Run(scenario, "flink-rules", "live", rules)


def list_fixed_runs(scenario: str) -> dict[str, Run]:
    return {
        "default": Run(scenario, "default"),
        **{
            f"default, target {target}": Run(scenario, "default", target_utilization=target)
            for target in RAISED_TARGETS
        },
        "static": Run(scenario, "static"),
        "whole-job": Run(scenario, "whole-job"),
        "flink-rules, defaults, restart": Run(scenario, "flink-rules", "restart"),
    }


class Comparison:
    def __init__(self, cache_path: Path, process_count: int) -> None:
        self._cache_path, self._process_count = cache_path, process_count
        cache_path.touch()
        self.results = dict(msgspec.json.Decoder(tuple[Run, Result]).decode_lines(cache_path.read_bytes()))

    def simulate_runs(self, runs: list[Run]) -> None:
        with ProcessPoolExecutor(self._process_count) as pool, self._cache_path.open("ab", buffering=0) as cache:
            futures = {pool.submit(simulate_run, run): run for run in dict.fromkeys(runs) if run not in self.results}
            for future in as_completed(futures):
                self.results[futures[future]] = future.result()
                cache.write(msgspec.json.encode((futures[future], future.result())) + b"\n")

    def list_tried_rules(self, scenario: str) -> list[FlinkRulesSettings]:
        return sorted((run.rules for run in self.results if run.scenario == scenario and run.rules), key=repr)

    def is_eligible(self, scenario: str, rules: FlinkRulesSettings) -> bool:
        """Return whether rules hold the freshness target with no more rescales than the default policy."""
        result, default = self.results[build_tuned_run(scenario, rules)], self.results[Run(scenario, "default")]
        return result.within_target >= MIN_FRESH_FRACTION and result.rescale_count <= default.rescale_count

    def rank_rules(self, scenarios: list[str]) -> list[FlinkRulesSettings]:
        """Sort the settings tried on all of scenarios: most often eligible first, then by excess and distance."""

        def get_penalty(scenario: str, rules: FlinkRulesSettings) -> float:
            result, default = self.results[build_tuned_run(scenario, rules)], self.results[Run(scenario, "default")]
            extra_rescales = max(0.0, math.log((result.rescale_count + 1) / (default.rescale_count + 1)))
            missing_freshness = max(0.0, MIN_FRESH_FRACTION - result.within_target)
            is_excluded = not self.is_eligible(scenario, rules)
            return 100 * is_excluded + result.excess + extra_rescales + 20 * missing_freshness

        tried = [
            rules
            for rules in self.list_tried_rules(scenarios[0])
            if all(build_tuned_run(scenario, rules) in self.results for scenario in scenarios)
        ]
        return sorted(tried, key=lambda rules: sum(get_penalty(scenario, rules) for scenario in scenarios))

    def find_best_at_target(self, scenario: str) -> list[FlinkRulesSettings]:
        """Return the best setting, if any, whose utilization target is at most the scenario's."""
        target = get_target_utilization(read_scenario(Path(scenario)))
        return [rules for rules in self.rank_rules([scenario]) if rules.target_utilization <= target][:1]

    def list_finalists(self, scenarios: list[str]) -> list[FlinkRulesSettings]:
        finalists = self.rank_rules(scenarios)[:3]
        for name in scenarios:
            finalists += self.rank_rules([name])[:1] + self.find_best_at_target(name)
        return finalists

    def search_rules(self, scenarios: list[str], round_count: int, candidate_count: int) -> None:
        """Try random settings, then neighbours of the best for all scenarios together and for each one alone."""
        generator = random.Random(0)
        parents: list[FlinkRulesSettings | None] = [None]
        while (tried_count := len(self.rank_rules(scenarios))) < round_count * candidate_count:
            if tried_count >= candidate_count:
                parents = [*self.list_finalists(scenarios)]
            candidates = [draw_rules(generator, generator.choice(parents)) for _ in range(candidate_count)]
            self.simulate_runs([build_tuned_run(name, rules) for name in scenarios for rules in candidates])

    def print_table(self, scenario: str, best_rules: FlinkRulesSettings) -> None:
        runs = list_fixed_runs(scenario) | {"flink-rules, best overall, live": build_tuned_run(scenario, best_rules)}
        eligible = [rules for rules in self.rank_rules([scenario]) if self.is_eligible(scenario, rules)]
        print(f"\n{Path(scenario).stem}: {len(eligible)} of {len(self.list_tried_rules(scenario))} settings eligible")
        for label, ranked in (("best here", eligible), ("best here at the target", self.find_best_at_target(scenario))):
            if ranked and ranked[0] in eligible:
                runs[f"flink-rules, {label}, live"] = build_tuned_run(scenario, ranked[0])
                print(f"{label}: {format_rules(ranked[0])}")
        print("\n| Policy | Saving | Above ideal | Utilization | Within target | Rescales |\n" + "| --- " * 6 + "|")
        for label, run in runs.items():
            result = self.results[run]
            print(
                f"| {label} | {result.saving:.1%} | {result.excess:.1%} | {result.utilization:.2f} "
                f"| {result.within_target:.2%} | {result.rescale_count:,} |"
            )


def draw_rules(generator: random.Random, parent: FlinkRulesSettings | None) -> FlinkRulesSettings:
    values = {}
    for name, choices in SEARCH_SPACE.items():
        if parent is None:
            values[name] = generator.choice(choices)
        else:
            index = choices.index(getattr(parent, name)) + generator.choice((-1, 0, 0, 0, 1))
            values[name] = choices[min(max(index, 0), len(choices) - 1)]
    return msgspec.convert(values, FlinkRulesSettings)


def format_rules(rules: FlinkRulesSettings) -> str:
    return json.dumps({name: getattr(rules, name) for name in SEARCH_SPACE})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", help="scenario files on which the search runs")
    parser.add_argument("--validate", nargs="*", default=[], help="slow scenarios, on which only the finalists run")
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--candidates", type=int, default=32, help="settings per round")
    parser.add_argument("--processes", type=int, default=2)
    arguments = parser.parse_args()
    searched, scenarios = arguments.scenarios, arguments.scenarios + arguments.validate
    comparison = Comparison(arguments.cache, arguments.processes)
    comparison.simulate_runs([run for name in searched for run in list_fixed_runs(name).values()])
    comparison.search_rules(searched, arguments.rounds, arguments.candidates)
    finalists = comparison.list_finalists(searched)
    for name in arguments.validate:
        comparison.simulate_runs(
            [*list_fixed_runs(name).values(), *(build_tuned_run(name, rules) for rules in finalists)]
        )
    best_rules = comparison.rank_rules(scenarios)[0]
    print(f"Best overall: {format_rules(best_rules)}")
    for name in scenarios:
        comparison.print_table(name, best_rules)


if __name__ == "__main__":
    main()
