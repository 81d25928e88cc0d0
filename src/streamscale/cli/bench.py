"""`streamscale bench`: run a scenario on real processes."""

import argparse
from typing import Any

from streamscale.cli.scenario_arguments import add_scenario_arguments, create_output_directory, publish_report


def add_parser(subparsers: Any) -> None:
    parser = subparsers.add_parser(
        "bench",
        help="run a scenario on real processes and check its output",
        description="Run a scenario on real processes. Exit with 1 if the report has a violation.",
    )
    add_scenario_arguments(parser)
    parser.add_argument("--quiet", action="store_true", help="do not show progress")
    parser.add_argument("--etcd", action="store_true", help="start a three-member etcd from PATH instead of SQLite")
    parser.add_argument("--store", metavar="URL", help="the checkpoint store, a directory or s3://BUCKET/PREFIX")
    parser.add_argument("--keep-data", action="store_true", help="keep the checkpoints and node directories")
    parser.set_defaults(run=run_bench)


def run_bench(arguments: argparse.Namespace) -> int:
    from streamscale.scenario.bench.benchmark import BenchOptions, bench_local_cluster
    from streamscale.scenario.reader import read_scenario

    scenario = read_scenario(arguments.scenario)
    create_output_directory(arguments.output)
    options = BenchOptions(
        policy=arguments.policy,
        rescale_mode=arguments.rescale_mode,
        is_quiet=arguments.quiet,
        use_etcd=arguments.etcd,
        store_url=arguments.store,
        keep_data=arguments.keep_data,
    )
    return publish_report(bench_local_cluster(scenario, arguments.output, options), arguments.output)
