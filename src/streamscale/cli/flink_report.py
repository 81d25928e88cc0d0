"""`streamscale flink --report`: predict what autoscaling would save."""

import argparse
from contextlib import AsyncExitStack
from pathlib import Path
from typing import TYPE_CHECKING

from streamscale.cli.arguments import parse_positive_number
from streamscale.cli.scenario_arguments import create_output_directory
from streamscale.errors import InvalidInputError
from streamscale.flink.options import FlinkOptions

if TYPE_CHECKING:
    from streamscale.flink.report import JobReport

DEFAULT_OBSERVATION_S = 60.0


def add_report_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group(
        "report",
        f"Observe the jobs for --duration-s (default: {DEFAULT_OBSERVATION_S:g}), and replay their past traffic.",
    )
    group.add_argument("--report", type=Path, metavar="DIR", help="gets report.html, report.json and the scenarios")
    traffic = group.add_mutually_exclusive_group()
    traffic.add_argument("--prometheus", metavar="URL", help="a Prometheus that scrapes the TaskManagers")
    traffic.add_argument(
        "--traffic", type=Path, metavar="FILE", help="events/s over time, in a column for each job name"
    )
    group.add_argument("--prometheus-authorization-file", type=Path, metavar="FILE", help="as --authorization-file")
    group.add_argument("--query", help="PromQL for one source's events/s, with $job_name, $vertex_id and $step")
    for name, default, help_text in (
        ("--history-s", 172_800, "the span of traffic to query (default: %(default)g)"),
        ("--step-s", 120, "its resolution, of at least two scrape intervals (default: %(default)g)"),
        ("--restart-pause-s", None, "the pause of a rescale, for jobs that have never restarted"),
    ):
        group.add_argument(name, type=parse_positive_number, default=default, metavar="NUMBER", help=help_text)


def prepare_report(arguments: argparse.Namespace) -> None:
    from streamscale.flink.access import normalize_url
    from streamscale.scenario.curve_file import read_text_file

    if bool(arguments.report) != bool(arguments.prometheus or arguments.traffic):
        raise InvalidInputError("--report and one of --prometheus and --traffic must be given together")
    if not arguments.report:
        return
    if arguments.apply:
        raise InvalidInputError("--report changes nothing, so it cannot be combined with --apply")
    if arguments.traffic:
        read_text_file(arguments.traffic)
    else:
        arguments.prometheus = normalize_url(arguments.prometheus, "Prometheus")
    arguments.duration_s = arguments.duration_s or DEFAULT_OBSERVATION_S
    create_output_directory(arguments.report)


async def write_report(arguments: argparse.Namespace, reports: "list[JobReport]", options: FlinkOptions) -> bool:
    """Return whether every job was replayed."""
    from streamscale.cli.tables import print_text
    from streamscale.flink.access import load_access
    from streamscale.flink.rest import FlinkClient
    from streamscale.flink_report.fleet import predict_fleet
    from streamscale.flink_report.traffic import DEFAULT_QUERY, FileTraffic, PrometheusTraffic

    async with AsyncExitStack() as stack:
        traffic: PrometheusTraffic | FileTraffic = FileTraffic(arguments.traffic, len(reports) > 1)
        if arguments.prometheus:
            access = load_access(arguments.prometheus_authorization_file, arguments.ca_file, None)
            client = FlinkClient(arguments.prometheus, access)
            stack.push_async_callback(client.close)
            traffic = PrometheusTraffic(client, arguments.query or DEFAULT_QUERY, arguments.history_s, arguments.step_s)
        report = await predict_fleet(reports, traffic, options, arguments.restart_pause_s, arguments.report)
    print_text(f"{report.format_summary()}\nWrote {arguments.report / 'report.html'}")
    return not report.skipped_jobs
