"""Parses the command line and runs one subcommand."""

import argparse
import importlib
import os
import signal
import sys
from collections.abc import Sequence

from streamscale.errors import ClusterUnavailableError, InvalidInputError
from streamscale.hash_seed import restart_with_hash_seed
from streamscale.redaction import reveal_text

# Each module has add_parser(subparsers), which sets the default `run`: (arguments) -> exit status or None.
COMMAND_MODULES = (
    "up",
    "submit",
    "apply",
    "status",
    "read",
    "rollback",
    "cancel",
    "delete",
    "repair",
    "repair_sink",
    "explain",
    "history",
    "logs",
    "state",
    "profile",
    "nodes",
    "teams",
    "token",
    "dashboard",
    "configure",
    "rescale",
    "demo",
    "bench",
    "simulate",
    "flink",
    "controller",
    "coordinator",
    "agent",
    "certificates",
)
# They describe a job's keys, which can depend on the order of a set.
_DEPLOYMENT_COMMANDS = {"submit", "apply", "rollback"}


def build_parser(command: str = "") -> argparse.ArgumentParser:
    """If command has a module of its name, only that one is imported, which shortens the start-up."""
    parser = argparse.ArgumentParser(
        prog="streamscale", description="Run stateful stream jobs, and size each operator for its traffic."
    )
    subparsers = parser.add_subparsers(title="commands", metavar="COMMAND", required=True)
    for name in [command] if command in COMMAND_MODULES else COMMAND_MODULES:
        importlib.import_module(f"streamscale.cli.{name}").add_parser(subparsers)
    return parser


def main(argv: Sequence[str] | None = None) -> int:
    if argv is None and not _DEPLOYMENT_COMMANDS.isdisjoint(sys.argv[1:2]):
        restart_with_hash_seed()
    argv = sys.argv[1:] if argv is None else argv
    arguments = build_parser(*argv[:1]).parse_args(argv)
    if sys.stdout is (stream := sys.__stdout__) and stream and stream.write_through:
        # With PYTHONUNBUFFERED, the stream drops the rest of a short write.
        sys.stdout = open(stream.fileno(), "w", 1, stream.encoding, stream.errors, closefd=False)  # noqa: SIM115
    try:
        exit_status: int = arguments.run(arguments) or 0
        sys.stdout.flush()
        return exit_status
    except (InvalidInputError, ClusterUnavailableError) as error:
        print(f"streamscale: error: {reveal_text(str(error))}", file=sys.stderr)
        return 2 if isinstance(error, InvalidInputError) else 1
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except BrokenPipeError:
        # The interpreter flushes stdout again at exit, which would fail a second time.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 128 + signal.SIGPIPE
