"""`streamscale certificates`: creates the credential of a cluster on several hosts."""

import argparse
from pathlib import Path

from streamscale.cli.arguments import Subparsers


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("certificates", help="create a cluster's token and TLS certificates")
    parser.add_argument("directory", type=Path, help="the credentials directory to create")
    parser.add_argument(
        "--host",
        action="append",
        default=[],
        help="a name or address of a controller or etcd member, for browsers and etcd clients to verify; repeatable",
    )
    parser.set_defaults(run=run_certificates)


def run_certificates(arguments: argparse.Namespace) -> None:
    from streamscale.transport.certificates import create_certificates

    create_certificates(arguments.directory, arguments.host)
    print(f"Created {arguments.directory}. Keep it private: it allows running code on every node.")
