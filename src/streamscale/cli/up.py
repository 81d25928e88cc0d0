"""`streamscale up`: runs a whole cluster on this machine until it is interrupted."""

import argparse
import signal
import socket
import time
from contextlib import suppress

from streamscale.cli import role_arguments
from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_directory_argument
from streamscale.cluster.config import DEFAULT_API_PORT, NodeSize
from streamscale.cluster.resource_limits import get_core_count
from streamscale.cluster.server_process import lock_free_port

SUPERVISION_INTERVAL_S = 1.0


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("up", help="run a whole cluster on this machine, and resume its jobs")
    add_directory_argument(parser)
    parser.add_argument(
        "--port", type=role_arguments.parse_port, help=f"the API's port (default: {DEFAULT_API_PORT}, or a free one)"
    )
    role_arguments.add_node_count_arguments(parser, max(2, get_core_count() // NodeSize().slot_count))
    role_arguments.add_node_size_arguments(parser)
    parser.set_defaults(run=run_up)


def run_up(arguments: argparse.Namespace) -> None:
    from streamscale.cluster.local import LocalCluster, LocalClusterOptions
    from streamscale.cluster.viewer_token import format_dashboard_url

    role_arguments.validate_node_counts(arguments)
    port_lock = socket.socket(socket.AF_UNIX)
    options = LocalClusterOptions(
        port=_choose_default_port(port_lock) if arguments.port is None else arguments.port,
        node_size=role_arguments.build_node_size(arguments),
        max_nodes=arguments.max_nodes,
        min_nodes=arguments.min_nodes,
        min_spare_slots=arguments.min_spare_slots,
    )
    # A shell starts a background process with SIGINT ignored, so that handler is set too.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    with suppress(KeyboardInterrupt), port_lock, LocalCluster(arguments.directory, options) as cluster:
        print(f"The cluster is running in {cluster.directory.root}, with up to {options.max_nodes} nodes.")
        print(f"Dashboard: {format_dashboard_url(cluster.controller_urls[0], cluster.credentials)}")
        print("Start a job with `streamscale submit FILE`. Ctrl-C stops the cluster.", flush=True)
        while True:
            time.sleep(SUPERVISION_INTERVAL_S)
            cluster.restart_exited_processes()
    print("Stopped. `streamscale up` resumes the cluster's jobs.")


def _choose_default_port(port_lock: socket.socket) -> int:
    """port_lock keeps a concurrent `up` from choosing the port before it is in use."""
    return DEFAULT_API_PORT if lock_free_port(port_lock, DEFAULT_API_PORT) else 0
