"""`streamscale agent`: runs a node agent."""

import argparse
import os
import socket

from streamscale.cli.arguments import Subparsers, parse_number, parse_positive_number
from streamscale.cli.role_arguments import (
    add_access_arguments,
    add_node_size_arguments,
    build_access,
    build_node_size,
    get_process_id,
    parse_port,
    parse_port_range,
)
from streamscale.cluster.config import DEFAULT_HANG_TIMEOUT_S, AgentConfig
from streamscale.cluster.resource_limits import detect_node_size


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("agent", help="run a node agent, which runs workers on this machine")
    add_access_arguments(parser)
    add_node_size_arguments(parser, detect_node_size())
    parser.add_argument(
        "--data-directory",
        required=True,
        type=os.path.abspath,
        metavar="DIRECTORY",
        help="a directory on local disk for the workers' cache of their state",
    )
    parser.add_argument(
        "--hang-timeout-s",
        type=parse_positive_number,
        default=DEFAULT_HANG_TIMEOUT_S,
        metavar="SECONDS",
        help="restart a worker whose job code makes no progress for this long (default: %(default)g)",
    )
    parser.add_argument("--port", type=parse_port, default=0, help="the agent's port (default: a free one)")
    parser.add_argument(
        "--worker-ports", type=parse_port_range, metavar="FIRST-LAST", help="the workers' ports (default: free ones)"
    )
    parser.add_argument(
        "--drain-timeout-s",
        type=parse_number,
        default=25.0,
        metavar="SECONDS",
        help="after SIGTERM, wait this long for the node's subtasks to move (default: %(default)g)",
    )
    parser.set_defaults(run=run_agent, id=os.environ.get("STREAMSCALE_NODE_ID") or socket.gethostname())


def run_agent(arguments: argparse.Namespace) -> None:
    from streamscale.cluster.roles import run_role

    config = AgentConfig(
        access=build_access(arguments),
        node_id=get_process_id(arguments),
        data_directory=arguments.data_directory,
        size=build_node_size(arguments),
        hang_timeout_s=arguments.hang_timeout_s,
        port=arguments.port,
        worker_ports=arguments.worker_ports,
        drain_timeout_s=arguments.drain_timeout_s,
    )
    run_role(config)
