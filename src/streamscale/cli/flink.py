"""`streamscale flink`: autoscale the jobs of Apache Flink clusters."""

import argparse
import math
from pathlib import Path

from streamscale.cli.arguments import Subparsers, parse_positive_count, parse_positive_number
from streamscale.cli.connection import add_connection_arguments, create_client
from streamscale.cli.flink_report import add_report_arguments, prepare_report, write_report
from streamscale.cli.settings import add_settings_arguments, build_settings
from streamscale.errors import InvalidInputError
from streamscale.flink.options import FlinkOptions


def add_parser(subparsers: Subparsers) -> None:
    description = "recommend a parallelism per vertex for Apache Flink jobs, and optionally apply it"
    parser = subparsers.add_parser("flink", help=description, description=description)
    parser.add_argument("urls", nargs="+", metavar="URL", help="a cluster's REST API, such as http://localhost:8081")
    parser.add_argument("--apply", action="store_true", help="rescale the jobs; without it, nothing is changed")
    parser.add_argument(
        "--sole-autoscaler",
        action="store_true",
        help="confirm that the Flink Kubernetes operator's autoscaler is disabled, so that --apply rescales its jobs",
    )
    parser.add_argument(
        "--job", action="append", default=[], metavar="NAME_OR_ID", help="repeatable; default: all jobs"
    )
    parser.add_argument("--json", action="store_true", help="print one JSON line per job and cycle")
    for name, default, help_text in (
        ("--duration-s", None, "run for this long, then print one result per job and exit"),
        ("--interval-s", FlinkOptions.interval_s, "the time between cycles (default: %(default)g)"),
        ("--rescale-timeout-s", FlinkOptions.rescale_timeout_s, "until a request is withdrawn (default: %(default)g)"),
        ("--taskmanager-disk-mb", math.inf, "refuse a scale-down whose checkpoint would not fit this disk size"),
        ("--time-scale", FlinkOptions.time_scale, "for experiments: seconds of traffic played per second"),
    ):
        parser.add_argument(name, type=parse_positive_number, default=default, metavar="NUMBER", help=help_text)
    parser.add_argument(
        "--max-slots",
        type=parse_positive_count,
        default=0,
        metavar="COUNT",
        help="the slots of a cluster that starts TaskManagers on demand (default: the registered slots)",
    )
    access = parser.add_argument_group("access to Flink")
    for name, help_text in (
        ("--authorization-file", "holds the value of the Authorization header, such as `Bearer TOKEN`"),
        ("--ca-file", "the trusted certificates, as PEM (default: the system's)"),
        ("--client-certificate", "a certificate and its unencrypted key for mutual TLS, as PEM"),
    ):
        access.add_argument(name, type=Path, metavar="FILE", help=help_text)
    add_report_arguments(parser)
    add_settings_arguments(parser)
    parser.add_argument(
        "--publish",
        action="store_true",
        help="show the jobs in the commands and dashboard of the local streamscale cluster; implied by --controller",
    )
    add_connection_arguments(parser)
    parser.set_defaults(run=run_flink)


def run_flink(arguments: argparse.Namespace) -> int:
    import asyncio

    from streamscale.cli.flink_output import ReportPrinter
    from streamscale.flink.access import load_access, normalize_url
    from streamscale.flink.monitor import monitor_clusters
    from streamscale.logs import configure_logging

    prepare_report(arguments)
    urls = list(dict.fromkeys(map(normalize_url, arguments.urls)))
    access = load_access(arguments.authorization_file, arguments.ca_file, arguments.client_certificate)
    options = FlinkOptions(
        state_directory=arguments.directory / "flink",
        settings=build_settings(arguments),
        apply=arguments.apply,
        is_sole_autoscaler=arguments.sole_autoscaler,
        job_filters=tuple(arguments.job),
        interval_s=arguments.interval_s,
        rescale_timeout_s=arguments.rescale_timeout_s,
        taskmanager_disk_bytes=arguments.taskmanager_disk_mb * 2**20,
        max_slot_count=arguments.max_slots,
        time_scale=arguments.time_scale,
    )
    controller = create_client(arguments) if arguments.publish or arguments.controller else None
    try:
        options.state_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"cannot create {options.state_directory}: {error.strerror}") from error
    configure_logging("flink")
    printer = ReportPrinter(urls, arguments.json, is_deferred=arguments.duration_s is not None)
    asyncio.run(monitor_clusters(urls, access, options, printer, controller, arguments.duration_s))
    if not arguments.report:
        printer.print_last_reports()
    elif not asyncio.run(write_report(arguments, printer.get_last_reports(), options)):
        return 1
    return 1 if printer.has_failures else 0
