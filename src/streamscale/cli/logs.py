"""`streamscale logs`: prints a job's failures and recoveries, and what its code printed on any node."""

import argparse
import sys
import time

from streamscale.cli.arguments import Subparsers, parse_count
from streamscale.cli.connection import add_client_parser, create_client

POLL_INTERVAL_S = 1.0


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "logs", "print a job's latest tracebacks and printed lines, from all nodes")
    parser.add_argument("-f", "--follow", action="store_true", help="keep printing new entries")
    parser.add_argument("--tail", type=parse_count, metavar="N", help="start with only the last N entries")
    parser.set_defaults(run=run_logs)


def run_logs(arguments: argparse.Namespace) -> None:
    import msgspec

    from streamscale.cli.tables import format_time, print_text

    client = create_client(arguments)
    lines = client.get_logs(arguments.job)
    known_lines = set(lines[: 0 if arguments.tail is None else max(0, len(lines) - arguments.tail)])
    while True:
        for line in lines:
            if line not in known_lines:
                text = f"{format_time(line.time_s, '%Y-%m-%dT%H:%M:%SZ')} {line.origin or line.kind}: {line.text}"
                print(msgspec.json.encode(line).decode()) if arguments.json else print_text(text.rstrip())
        if not arguments.follow:
            return
        sys.stdout.flush()
        time.sleep(POLL_INTERVAL_S)
        known_lines, lines = set(lines), client.get_logs(arguments.job)
