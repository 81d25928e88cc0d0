"""`streamscale controller`: runs a controller."""

import argparse

from streamscale.cli import role_arguments
from streamscale.cli.arguments import Subparsers, parse_number, parse_positive_number
from streamscale.cluster.config import (
    DEFAULT_API_PORT,
    CommandProviderConfig,
    ControllerConfig,
    KubernetesProviderConfig,
    PoolProviderConfig,
    ProviderConfig,
)
from streamscale.errors import InvalidInputError

DEFAULT_MAX_NODES = 100
DEFAULT_MACHINE_STARTUP_S = 60.0


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("controller", help="run a controller, which autoscales jobs and serves the API")
    role_arguments.add_access_arguments(parser)
    parser.add_argument(
        "--port", type=role_arguments.parse_port, default=DEFAULT_API_PORT, help="the API's port (default: %(default)s)"
    )
    role_arguments.add_node_count_arguments(parser, DEFAULT_MAX_NODES)
    role_arguments.add_node_size_arguments(parser)
    parser.add_argument(
        "--time-scale",
        type=parse_positive_number,
        default=1.0,
        metavar="FACTOR",
        help="the time_scale of the scenario that `bench` runs on this cluster (default: 1, real time)",
    )
    parser.add_argument(
        "--hold-cluster-version",
        action="store_true",
        help="after a rolling upgrade, keep the previous release's formats, so that a downgrade stays possible",
    )
    group = parser.add_argument_group(
        "node provider",
        "Without --start-command or --pod-template, nodes come from the pool of running agents. "
        "The commands run in a shell, with the node's ID in $STREAMSCALE_NODE_ID.",
    )
    providers = group.add_mutually_exclusive_group()
    providers.add_argument("--pod-template", metavar="NAME", help="create each node as a pod, from this PodTemplate")
    providers.add_argument(
        "--pool-startup-delay-s",
        type=parse_number,
        default=0.0,
        metavar="SECONDS",
        help="for experiments: an idle agent becomes a node this long after its request",
    )
    providers.add_argument("--start-command", metavar="COMMAND", help="starts a machine whose agent has that ID")
    group.add_argument("--stop-command", metavar="COMMAND", help="stops it; must also succeed if it does not exist")
    group.add_argument(
        "--node-zones",
        type=role_arguments.parse_zones,
        default=(),
        metavar="ZONE,...",
        help="spread new nodes over these zones; the start command gets one as $STREAMSCALE_ZONE",
    )
    group.add_argument(
        "--node-startup-s",
        type=parse_number,
        metavar="SECONDS",
        help=f"the usual time until a requested node is usable (default: {DEFAULT_MACHINE_STARTUP_S:g}; in a pool, 0)",
    )
    group.add_argument(
        "--min-billing-s", type=parse_number, default=0.0, metavar="SECONDS", help="keep a node for at least this long"
    )
    parser.set_defaults(run=run_controller)


def run_controller(arguments: argparse.Namespace) -> None:
    from streamscale.cluster.roles import run_role

    role_arguments.validate_node_counts(arguments)
    if bool(arguments.start_command) != bool(arguments.stop_command):
        raise InvalidInputError("--start-command and --stop-command must be given together")
    provider: ProviderConfig = PoolProviderConfig(startup_delay_s=arguments.pool_startup_delay_s)
    if arguments.start_command:
        provider = CommandProviderConfig(start_command=arguments.start_command, stop_command=arguments.stop_command)
    elif arguments.pod_template:
        provider = KubernetesProviderConfig(pod_template=arguments.pod_template)
    elif arguments.node_zones:
        raise InvalidInputError("--node-zones needs --start-command or --pod-template; a pool's agents have --zone")
    default_startup_s = (
        provider.startup_delay_s if isinstance(provider, PoolProviderConfig) else DEFAULT_MACHINE_STARTUP_S
    )
    config = ControllerConfig(
        access=role_arguments.build_access(arguments),
        controller_id=role_arguments.get_process_id(arguments),
        port=arguments.port,
        provider=provider,
        node_size=role_arguments.build_node_size(arguments),
        node_zones=arguments.node_zones,
        max_nodes=arguments.max_nodes,
        min_nodes=arguments.min_nodes,
        min_spare_slots=arguments.min_spare_slots,
        node_startup_s=default_startup_s if arguments.node_startup_s is None else arguments.node_startup_s,
        time_scale=arguments.time_scale,
        min_billing_s=arguments.min_billing_s,
        holds_cluster_version=arguments.hold_cluster_version,
    )
    run_role(config)
