"""`streamscale submit`: starts a job, or replaces its code. The file runs here, never in the controller."""

import argparse
import os
import sys
from contextlib import redirect_stdout, suppress
from functools import partial
from pathlib import Path

from streamscale.cli.arguments import (
    Subparsers,
    add_rescale_mode_argument,
    add_state_arguments,
    parse_assignment,
    parse_number,
)
from streamscale.cli.connection import add_client_parser, create_client
from streamscale.cli.settings import add_settings_arguments, build_settings_patch
from streamscale.errors import InvalidInputError

MAX_LISTED_FILE_COUNT = 10


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(
        subparsers, "submit", "start a job, or replace its code and keep its state", has_job=False
    )
    parser.add_argument("file", metavar="FILE", type=Path, help="a Python file that defines one Job")
    parser.add_argument("--name", help="the job's name (default: the name in the file)")
    parser.add_argument(
        "--unset-parameter",
        action="append",
        default=[],
        metavar="NAME",
        help="remove a parameter, or all with '*'; repeatable",
    )
    parser.add_argument("--wait", action="store_true", help="return once the job has finished its bounded input")
    add_job_arguments(parser)
    parser.set_defaults(run=run_submit)


def add_job_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that are also the keys of a job in a fleet file."""
    parser.add_argument(
        "-p",
        "--parameter",
        dest="parameters",
        type=parse_assignment,
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="a value for get_context().parameters; repeatable; the job keeps those that are not given",
    )
    parser.add_argument(
        "--requirements",
        type=lambda text: text and Path(text),
        metavar="FILE",
        help="a lock file of the job's packages, as from `uv pip compile`; '' removes it",
    )
    parser.add_argument(
        "--include",
        action="append",
        metavar="PATH",
        help="also ship this file or directory, relative to FILE's directory; repeatable; replaces the earlier list",
    )
    parser.add_argument(
        "--exclude",
        action="append",
        metavar="NAME",
        help="do not ship this module, file or directory; repeatable; replaces the earlier list",
    )
    add_state_arguments(parser)
    parser.add_argument(
        "--static-slots",
        type=parse_number,
        metavar="SLOTS",
        help="what the job would hold without autoscaling, for the saving; initially 0, which uses its peak demand",
    )
    parser.add_argument(
        "--checkpoint-interval-s",
        type=lambda text: text if text == "auto" else parse_number(text),
        metavar="SECONDS",
        help="initially auto: 1, or up to 3 for a small job in a fleet",
    )
    parser.add_argument(
        "--output-retention-s",
        type=parse_number,
        metavar="SECONDS",
        help="delete committed output at this age; initially 0, which keeps it forever",
    )
    add_rescale_mode_argument(parser)
    add_settings_arguments(parser)


def run_submit(arguments: argparse.Namespace) -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # A thread for each core doubles the cost of importing NumPy.
    from streamscale.cli.completion import wait_until_finished
    from streamscale.cli.job_loading import (
        SubmissionChangedError,
        list_input_files,
        load_submission,
        rebuild_previous_graph,
        verify_submission,
    )
    from streamscale.cli.tables import print_json, print_text
    from streamscale.cluster.submission import SubmitRequest
    from streamscale.submission.program import read_program

    program, settings_patch = read_program(arguments.file, dict(arguments.parameters)), build_settings_patch(arguments)
    client = create_client(arguments)
    while True:
        with redirect_stdout(sys.stderr):  # the file's own output must not corrupt --json
            name, submission, previous = load_submission(client, arguments, program)
            submitted_files = {} if previous else list_input_files()
            previous_graph = rebuild_previous_graph(previous, submission.graph) if previous else None
        if arguments.wait and (names := submission.graph.list_unbounded_sources()):
            raise InvalidInputError(f"--wait needs a job that finishes, but source {names[0]!r} is not bounded")
        request = SubmitRequest(
            graph=submission.graph,
            program=submission.require_program(),
            required_modules=submission.required_modules,
            included_paths=submission.included_paths,
            excluded_names=submission.excluded_names,
            previous_graph=previous_graph,
            submitted_files=submitted_files,
            dropped_state=tuple(arguments.drop_state),
            kept_state=tuple(arguments.keep_state),
            settings_patch=settings_patch,
            checkpoint_interval_s=arguments.checkpoint_interval_s,
            output_retention_s=arguments.output_retention_s,
            rescale_mode=arguments.rescale_mode,
            static_slots=arguments.static_slots,
        )
        with suppress(SubmissionChangedError):
            detail = client.submit_job(name, request, partial(verify_submission, client, name, previous))
            break
    if not any(operator.kind == "sink" for operator in request.graph.operators):
        print(f"streamscale: warning: {name} has no output; end a stream with .sink(NAME)", file=sys.stderr)
    if arguments.json:
        print_json(wait_until_finished(client, name) if arguments.wait else detail)
        return
    print(f"Submitted {name}. See `streamscale status` and `streamscale read {name} --follow`.")
    if previous and detail.version != previous.version:
        print(f"It replaces version {previous.version}, and continues from its state.")
    if names := [*request.program.files, *request.program.working_files]:
        remainder = f" and {len(names) - MAX_LISTED_FILE_COUNT} more" if len(names) > MAX_LISTED_FILE_COUNT else ""
        print_text(f"Shipped with it: {', '.join(names[:MAX_LISTED_FILE_COUNT])}{remainder}.")
    if request.dropped_state and previous:
        outcome = (
            "Already dropped by this version, and not dropped again"
            if detail.version == previous.version
            else "Dropped"
        )
        print_text(f"{outcome}: {', '.join(request.dropped_state)}.")
    if kept_names := sorted(request.program.parameters.keys() - program.parameters.keys()):
        print_text(f"Parameters kept from the previous version: {', '.join(kept_names)}.")
    if arguments.wait:
        sys.stdout.flush()
        status = wait_until_finished(client, name).status
        rejections = f" Records rejected: {status.dead_letter_count:,}." if status.dead_letter_count else ""
        print(f"Finished {name}.{rejections}")
