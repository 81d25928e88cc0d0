"""Simulates the largest job through two real-time days with default settings, on measured speeds and with lost nodes.

A node is lost every 19,000 s, which is 1% a day, and about 5% at once in the second evening's peak.
Usage: python -m benchmarks.simulate_largest_job [--equal] [--fraction 0.1]
"""

import argparse
import tempfile
import tomllib
from pathlib import Path

import tomli_w

from streamscale.scenario.reader import read_scenario
from streamscale.scenario.report import build_report
from streamscale.scenario.simulator.run import Simulation
from streamscale.scenario.summary import format_summary

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[1] / "scenarios"
DURATION_S = 176_400
SINGLE_LOSS_TIMES_S = range(9_000, DURATION_S, 19_000)
LARGE_LOSS_TIME_S, LARGE_LOSS_NODE_COUNT = 88_000, 40
MAX_NODE_COUNT = 1500


def build_table(fraction, has_equal_nodes):
    table = tomllib.loads((SCENARIO_DIRECTORY / "largest-job.toml").read_text())
    (job,) = table["jobs"]
    (source,) = job["sources"]
    source.update(peak_rate=source["peak_rate"] * fraction, curve=str(SCENARIO_DIRECTORY / source["curve"]))
    for each in (source, *job["operators"]):
        if "key_count" in each:
            each["key_count"] = round(each["key_count"] * fraction)
    del table["target_utilization"]
    table["duration_s"], table["cluster"]["max_nodes"] = DURATION_S, MAX_NODE_COUNT
    if not has_equal_nodes:
        table["cluster"]["node_speeds"] = str(SCENARIO_DIRECTORY / "noisy" / "node-speeds.csv")
    counts = dict.fromkeys(SINGLE_LOSS_TIMES_S, 1) | {
        LARGE_LOSS_TIME_S: max(1, round(LARGE_LOSS_NODE_COUNT * fraction))
    }
    table["events"] = [
        {"at_s": at_s, "action": "wipe", "target": "node", "value": count} for at_s, count in counts.items()
    ]
    return table


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--equal", action="store_true", help="give all nodes the same, constant speed")
    parser.add_argument("--fraction", type=float, default=1.0, help="of the job's rate and keys")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "scenario.toml"
        path.write_text(tomli_w.dumps(build_table(arguments.fraction, arguments.equal)))
        scenario = read_scenario(path)
    print(format_summary(build_report(scenario, Simulation(scenario).run_to_end())))


if __name__ == "__main__":
    main()
