"""The options that `up`, `controller`, `coordinator` and `agent` share."""

import argparse
import os
import socket

from streamscale.cli.arguments import parse_count, parse_positive_count
from streamscale.cluster.config import ClusterAccess, NodeSize
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import validate_name
from streamscale.transport.addresses import LOOPBACK_HOST

# Option -> metavar, help and default. An option without a default is required.
ACCESS_OPTIONS = {
    "metadata": ("URL", "etcd://HOST:PORT,HOST:PORT[/NAMESPACE], etcds:// for TLS, or sqlite://PATH", None),
    "store": ("URL", "the checkpoint store: s3://BUCKET/PREFIX, or a directory on a single host", None),
    "credentials": ("DIRECTORY", "the directory that `streamscale certificates` created", None),
    "bind-host": ("HOST", f"the address to listen on; {LOOPBACK_HOST} by default", LOOPBACK_HOST),
    "advertise-host": ("HOST", "the address that other hosts connect to; --bind-host by default", ""),
    "zone": ("NAME", "this host's availability zone, or another group of hosts that can fail together", ""),
}


def add_access_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--id", help="a name that no other process of this role has (default: from the host name)")
    for name, (metavar, description, default) in ACCESS_OPTIONS.items():
        variable = f"STREAMSCALE_{name.upper().replace('-', '_')}"
        value = os.environ.get(variable, default)
        parser.add_argument(
            f"--{name}", metavar=metavar, default=value, required=value is None, help=f"{description} (or ${variable})"
        )


def build_access(arguments: argparse.Namespace) -> ClusterAccess:
    advertise_host = arguments.advertise_host or arguments.bind_host
    if advertise_host in ("0.0.0.0", "::"):
        raise InvalidInputError(
            f"other hosts cannot connect to {advertise_host}; pass this host's address as --advertise-host"
        )
    return ClusterAccess(
        metadata_url=arguments.metadata,
        store_url=arguments.store if "://" in arguments.store else os.path.abspath(arguments.store),
        credentials_directory=os.path.abspath(arguments.credentials),
        bind_host=arguments.bind_host,
        advertise_host=advertise_host,
        zone=arguments.zone.strip(),
    )


def get_process_id(arguments: argparse.Namespace) -> str:
    process_id: str = arguments.id or f"{socket.gethostname()}-{os.getpid()}"
    validate_name("--id", process_id)
    return process_id


def add_node_size_arguments(parser: argparse.ArgumentParser, default: NodeSize | None = None) -> None:
    default = default or NodeSize()
    for name, value, description in (
        ("--node-slots", default.slot_count, "the cores that a node offers"),
        ("--node-memory-mb", default.memory_mb, "the memory that a node offers"),
        ("--node-disk-mb", default.disk_mb, "the disk space that a node offers for state"),
    ):
        parser.add_argument(
            name, type=parse_positive_count, default=value, metavar="N", help=f"{description} (default: {value})"
        )


def build_node_size(arguments: argparse.Namespace) -> NodeSize:
    return NodeSize(slot_count=arguments.node_slots, memory_mb=arguments.node_memory_mb, disk_mb=arguments.node_disk_mb)


def add_node_count_arguments(parser: argparse.ArgumentParser, default_max_nodes: int) -> None:
    parser.add_argument(
        "--max-nodes",
        type=parse_positive_count,
        default=default_max_nodes,
        metavar="N",
        help="the most nodes to hold (default: %(default)s)",
    )
    parser.add_argument(
        "--min-nodes", type=parse_count, default=0, metavar="N", help="the fewest nodes to hold (default: 0)"
    )
    parser.add_argument(
        "--min-spare-slots",
        type=parse_count,
        default=0,
        metavar="N",
        help="the fewest unreserved slots to hold (default: 0)",
    )


def validate_node_counts(arguments: argparse.Namespace) -> None:
    if arguments.min_nodes > arguments.max_nodes:
        raise InvalidInputError(f"--min-nodes {arguments.min_nodes} exceeds --max-nodes {arguments.max_nodes}")


def parse_zones(text: str) -> tuple[str, ...]:
    zones = tuple(dict.fromkeys(zone.strip() for zone in text.split(",")))
    if not all(zones):
        raise argparse.ArgumentTypeError(f"{text!r} has an empty zone name; expected ZONE,ZONE,...")
    return zones


def parse_port(text: str) -> int:
    return parse_count(text, maximum=65535)


def parse_port_range(text: str) -> tuple[int, int]:
    first, separator, last = text.partition("-")
    if not (separator and 0 < parse_port(first) <= parse_port(last)):
        raise argparse.ArgumentTypeError(f"{text!r} is not FIRST-LAST with 0 < FIRST <= LAST")
    return int(first), int(last)
