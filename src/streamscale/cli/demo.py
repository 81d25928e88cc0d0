"""`streamscale demo`: one day of traffic in two minutes, on real processes."""

import argparse
import tempfile
from pathlib import Path

from streamscale.cli.arguments import Subparsers, parse_positive_count
from streamscale.cli.scenario_arguments import create_output_directory, interrupt_on_termination, publish_report

DEMO_SCENARIO_PATH = Path(__file__).parent.parent / "scenario" / "demo" / "demo.toml"
INTRODUCTION = """\
A stateful job follows one day of video traffic, played in {duration_s} s. It starts sized for the evening
peak. Each node is a set of processes on this machine, which the autoscaler requests and releases.
"""


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("demo", help="autoscale a job through a day of traffic, in two minutes")
    parser.add_argument("--output", type=Path, metavar="DIR", help="gets the report (default: a temporary directory)")
    parser.add_argument(
        "--duration-s", type=parse_positive_count, default=120, metavar="N", help="the length of the day (default: 120)"
    )
    parser.set_defaults(run=run_demo)


def run_demo(arguments: argparse.Namespace) -> int:
    from streamscale.scenario.bench.benchmark import BenchOptions, bench_local_cluster
    from streamscale.scenario.model import change_play_speed
    from streamscale.scenario.reader import read_scenario

    output_directory = arguments.output or Path(tempfile.mkdtemp(prefix="streamscale-demo-"))
    create_output_directory(output_directory)
    print(INTRODUCTION.format(duration_s=arguments.duration_s), flush=True)
    scenario = read_scenario(DEMO_SCENARIO_PATH)
    scenario = change_play_speed(scenario, (scenario.table.duration_s - scenario.table.warmup_s) / arguments.duration_s)
    interrupt_on_termination()
    report = bench_local_cluster(scenario, output_directory, BenchOptions())
    return publish_report(report, output_directory)
