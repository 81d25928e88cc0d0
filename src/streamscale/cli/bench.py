"""`streamscale bench`: run a scenario on real processes."""

import argparse
from pathlib import Path

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import create_client
from streamscale.cli.scenario_arguments import (
    add_scenario_arguments,
    create_output_directory,
    interrupt_on_termination,
    publish_report,
)
from streamscale.cluster.config import ClusterAccess
from streamscale.errors import InvalidInputError


def add_parser(subparsers: Subparsers) -> None:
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
    parser.add_argument("--pin-cores", action="store_true", help="confine each node to slots_per_node cores of its own")
    group = parser.add_argument_group(
        "running cluster", "These options and --store select a cluster that runs already."
    )
    group.add_argument("--controller", metavar="URLS", help="its comma-separated controller URLs")
    group.add_argument("--metadata", metavar="URL", help="its metadata store")
    group.add_argument("--credentials", metavar="DIRECTORY", type=Path, help="its credentials")
    parser.set_defaults(run=run_bench, directory=Path())


def validate_cluster_arguments(arguments: argparse.Namespace) -> None:
    if arguments.controller or arguments.metadata or arguments.credentials:
        if not (arguments.controller and arguments.metadata and arguments.credentials and arguments.store):
            raise InvalidInputError(
                "a running cluster needs all of --controller, --metadata, --credentials and --store"
            )
        if arguments.etcd:
            raise InvalidInputError("--etcd applies only to a cluster that bench starts, not with --controller")


def run_bench(arguments: argparse.Namespace) -> int:
    from streamscale.scenario.bench.benchmark import BenchOptions, bench_local_cluster, bench_running_cluster
    from streamscale.scenario.bench.cluster import BenchCluster
    from streamscale.scenario.reader import read_scenario

    validate_cluster_arguments(arguments)
    scenario = read_scenario(arguments.scenario, arguments.first_speed_column)
    if scenario.jobs[0].table.flink:
        raise InvalidInputError(f"{arguments.scenario}: jobs.flink applies only to `streamscale simulate`")
    create_output_directory(arguments.output)
    interrupt_on_termination()
    options = BenchOptions(
        policy=arguments.policy,
        rescale_mode=arguments.rescale_mode,
        is_quiet=arguments.quiet,
        use_etcd=arguments.etcd,
        store_url=arguments.store,
        keep_data=arguments.keep_data,
        pin_cores=arguments.pin_cores,
    )
    if arguments.controller:
        access = ClusterAccess(
            metadata_url=arguments.metadata, store_url=arguments.store, credentials_directory=str(arguments.credentials)
        )
        report = bench_running_cluster(scenario, BenchCluster(access, create_client(arguments)), options)
    else:
        report = bench_local_cluster(scenario, arguments.output, options)
    return publish_report(report, arguments.output)
