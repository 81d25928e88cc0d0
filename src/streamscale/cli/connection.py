"""How commands find a running cluster."""

import argparse
import os
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from streamscale.cli.arguments import Subparsers
from streamscale.errors import ClusterUnavailableError, InvalidInputError
from streamscale.transport.urls import parse_http_url

if TYPE_CHECKING:
    from streamscale.cluster.client import ClusterClient
    from streamscale.transport.credentials import Credentials


def add_directory_argument(parser: argparse._ActionsContainer) -> None:
    parser.add_argument(
        "--directory",
        type=_parse_directory,
        default=os.environ.get("STREAMSCALE_DIRECTORY", ".streamscale"),
        help="the directory of a local cluster (default: $STREAMSCALE_DIRECTORY or ./.streamscale)",
    )


def add_connection_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("cluster connection")
    add_directory_argument(group)
    group.add_argument(
        "--controller",
        metavar="URLS",
        default=os.environ.get("STREAMSCALE_CONTROLLER"),
        help="comma-separated controller URLs, instead of a local cluster (default: $STREAMSCALE_CONTROLLER)",
    )
    group.add_argument(
        "--credentials",
        metavar="DIRECTORY",
        type=_parse_directory,
        default=os.environ.get("STREAMSCALE_CREDENTIALS"),
        help="a team's credentials, or those for --controller (default: $STREAMSCALE_CREDENTIALS, or local ones)",
    )


def add_client_parser(
    subparsers: Subparsers, name: str, description: str, *, has_job: bool = True
) -> argparse.ArgumentParser:
    """Add a command that calls the API and can print its result as JSON."""
    parser = subparsers.add_parser(name, help=description, description=description)
    if has_job:
        parser.add_argument("job", metavar="JOB", help="the job's name")
    parser.add_argument("--json", action="store_true", help="print JSON")
    add_connection_arguments(parser)
    return parser


def create_client(arguments: argparse.Namespace) -> "ClusterClient":
    from streamscale.cluster.client import ClusterClient
    from streamscale.cluster.processes import ClusterDirectory, is_locked
    from streamscale.transport.credentials import load_credentials
    from streamscale.transport.tokens import get_token_kind

    directory = ClusterDirectory(arguments.directory)
    if arguments.controller:
        urls = [_validate_url(url.strip().rstrip("/")) for url in arguments.controller.split(",")]
        return ClusterClient(lambda: urls, find_credentials(arguments))
    if not is_locked(directory.owner_lock):
        raise ClusterUnavailableError(
            f"no cluster is running in {directory.root}; "
            "start one with `streamscale up`, or pass --directory or --controller"
        )
    credentials = load_credentials(directory.credentials)
    # The variable can be for another cluster. A mistyped option must not give the command the cluster's token.
    with suppress(InvalidInputError) if "STREAMSCALE_CREDENTIALS" in os.environ else nullcontext():
        if get_token_kind((given := find_credentials(arguments)).token) == "team":
            credentials = given
    return ClusterClient(directory.read_controller_urls, credentials)


def find_credentials(arguments: argparse.Namespace) -> "Credentials":
    from streamscale.cluster.processes import ClusterDirectory
    from streamscale.transport.credentials import load_credentials

    return load_credentials(arguments.credentials or ClusterDirectory(arguments.directory).credentials)


def _parse_directory(text: str) -> Path:
    """A command can change its working directory to run a job's code."""
    return Path(text).absolute()


def _validate_url(url: str) -> str:
    parts = parse_http_url(url)
    if parts is None or parts.path:
        raise InvalidInputError(f"controller URL {url!r} must be http://HOST:PORT or https://HOST:PORT")
    return url
