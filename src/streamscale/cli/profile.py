"""`streamscale profile`: shows in which lines a running job's workers spend their time."""

import argparse
import math
from collections import Counter
from typing import TYPE_CHECKING

from streamscale.cli.arguments import Subparsers, parse_positive_number
from streamscale.cli.connection import add_client_parser, create_client
from streamscale.errors import ClusterUnavailableError

if TYPE_CHECKING:
    from streamscale.protocol.profiles import Profile, StackFrame

_MAX_ROW_COUNT = 25


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "profile", "show the lines in which a job's workers spend their time")
    parser.add_argument("--seconds", type=parse_positive_number, default=10.0, help="for how long (default: 10)")
    parser.add_argument("--node", help="profile only the job's workers on this node")
    parser.add_argument("--folded", action="store_true", help="print whole stacks with milliseconds, for a flame graph")
    parser.set_defaults(run=run_profile)


def run_profile(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import print_json, print_text
    from streamscale.protocol.profiles import MAX_PROFILE_DURATION_S, Profile, ProfileRequest, merge_profiles

    client, request_count = create_client(arguments), math.ceil(arguments.seconds / MAX_PROFILE_DURATION_S)
    request = ProfileRequest(min(arguments.seconds / request_count, MAX_PROFILE_DURATION_S), arguments.node)
    profile, worker_count = Profile(), 0
    for _ in range(request_count):
        part = client.profile_job(arguments.job, request)
        profile, worker_count = merge_profiles([profile, part]), max(worker_count, part.worker_count)
    if not worker_count:
        raise ClusterUnavailableError(f"no worker of job {arguments.job!r} answered")
    profile.worker_count = worker_count
    if arguments.json:
        print_json(profile)
    elif arguments.folded:
        for stack in profile.stacks:
            names = [stack.operator or "engine", *map(_format_frame, stack.frames)]
            print_text(f"{';'.join(names)} {round(1000 * stack.time_s)}")
    else:
        _print_lines(profile)


def _print_lines(profile: "Profile") -> None:
    """A row has the innermost line of the job's own code, and the function that it had called."""
    from streamscale.cli.tables import MISSING, print_table

    times_us = dict[tuple[str, str], Counter[str]]()
    for stack in profile.stacks:
        line, callee = next((frame for frame in reversed(stack.frames) if frame.is_job_code), None), stack.frames[-1]
        callees = times_us.setdefault(
            (stack.operator or MISSING, _format_frame(line) if line else "(engine)"), Counter()
        )
        callees[MISSING if callee.is_job_code else f"{callee.file_name}.{callee.function}"] += round(1e6 * stack.time_s)
    busy_s = sum(stack.time_s for stack in profile.stacks)
    print(f"Workers sampled: {profile.worker_count}. They were {busy_s / (busy_s + profile.idle_s):.0%} busy.\n")
    rows = [
        (f"{callees.total() / 1e6 / busy_s:.1%}", operator, line, callees.most_common(1)[0][0])
        for (operator, line), callees in sorted(times_us.items(), key=lambda item: -item[1].total())[:_MAX_ROW_COUNT]
    ]
    print_table((">BUSY TIME", "OPERATOR", "LINE", "MOSTLY IN"), rows)


def _format_frame(frame: "StackFrame") -> str:
    return f"{frame.function} ({frame.file_name}:{frame.line_number})"
