"""`streamscale repair-sink`: resumes a job whose sink rejects committed records, or is ahead of the store."""

import argparse

from streamscale.api.sink_repair import (
    KEEP_PREFIX,
    LOST_PREFIX,
    MOVED_PREFIX,
    REPEAT_PREFIX,
    REPLACED_PREFIX,
    SKIP_PREFIX,
    WITHDRAW_PREFIX,
    get_dead_letter_variable,
    get_rewind_variable,
)
from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client
from streamscale.errors import InvalidInputError


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "repair-sink", "resume a stalled sink; `status JOB` prints the arguments")
    parser.add_argument("sink", metavar="SINK")
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument(
        "--dead-letter",
        type=int,
        metavar="EPOCH",
        help="send the rejected records of epochs up to EPOCH to dead letters",
    )
    action.add_argument(
        "--rewind", metavar="TERMS", help="abandon what TERMS published after the restored backup, and publish it again"
    )
    parser.set_defaults(run=run_repair_sink)


def run_repair_sink(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import print_json

    client, sink = create_client(arguments), arguments.sink
    sinks = [operator.name for operator in client.get_job(arguments.job).graph.operators if operator.publishes]
    if sink not in sinks:
        raise InvalidInputError(f"job {arguments.job!r} has no sink {sink!r} with a connector; it has {sinks}")
    if arguments.rewind is not None:
        change = {get_rewind_variable(sink): arguments.rewind}
        message = f"Sink {sink} will publish everything after the restored checkpoint again."
        choice_prefixes = LOST_PREFIX, MOVED_PREFIX, REPEAT_PREFIX, REPLACED_PREFIX, SKIP_PREFIX
        if any(prefix in arguments.rewind for prefix in choice_prefixes):
            message = f"Sink {sink} will continue with the choice {arguments.rewind!r}."
        elif KEEP_PREFIX in arguments.rewind:
            message = f"Sink {sink} will continue, and keep the output of the terms with {KEEP_PREFIX!r}."
        elif WITHDRAW_PREFIX in arguments.rewind:
            message = f"Sink {sink} will withdraw the output of those terms, even if the job does not compute it again."
    elif arguments.dead_letter >= 0:
        change = {get_dead_letter_variable(sink): str(arguments.dead_letter)}
        message = f"Records up to epoch {arguments.dead_letter} that sink {sink} rejects will go to dead letters."
    else:
        raise InvalidInputError(f"--dead-letter is {arguments.dead_letter}; expected an epoch of at least 0")
    variables = client.set_variables(arguments.job, change)
    if arguments.json:
        print_json(variables)
    else:
        print(message)
