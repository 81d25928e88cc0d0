"""The arguments and the final step that the commands which run a scenario share."""

import argparse
import signal
from pathlib import Path
from typing import Any

from streamscale.autoscaler.settings import POLICY_NAMES
from streamscale.cli.arguments import add_rescale_mode_argument
from streamscale.errors import InvalidInputError


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", type=Path, metavar="SCENARIO.toml", help="see docs/scenarios.md for the format")
    parser.add_argument("--output", type=Path, required=True, metavar="DIR", help="gets report.json and report.html")
    parser.add_argument("--policy", choices=POLICY_NAMES, default="default", help="the autoscaling policy")
    add_rescale_mode_argument(parser)
    parser.add_argument(
        "--first-speed-column",
        type=int,
        default=0,
        metavar="INDEX",
        help="the column of cluster.node_speeds that the first node takes, counted from 0",
    )


def create_output_directory(output_directory: Path) -> None:
    """Call it before a run, so that an unusable directory does not cost the run's result."""
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"cannot create the output directory {output_directory}: {error.strerror}") from None


def interrupt_on_termination() -> None:
    """Treat SIGTERM like Ctrl-C, so that a terminated run deletes its data."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))


def publish_report(report: dict[str, Any], output_directory: Path) -> int:
    """Write report.json and report.html, print a summary, and return the exit status."""
    from streamscale.scenario.report import count_violations, write_report
    from streamscale.scenario.summary import format_summary
    from streamscale.web.pages import write_report_html

    write_report(report, output_directory)
    write_report_html(report, output_directory / "report.html", report["freshness"]["target_s"])
    print(format_summary(report))
    print(f"Wrote {output_directory / 'report.json'} and {output_directory / 'report.html'}")
    return 1 if count_violations(report) else 0
