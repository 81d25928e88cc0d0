"""`streamscale nodes`: lists the nodes that the cluster holds, and drains one."""

import argparse

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client

_MAX_LISTED_JOB_COUNT = 10  # for each node; --json has all


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "nodes", "list the cluster's nodes, or drain one", has_job=False)
    parser.add_argument("--drain", metavar="NODE", help="move every subtask off this node, then release it")
    parser.set_defaults(run=run_nodes)


def _format_job_names(names: list[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_JOB_COUNT
    return ", ".join(names[:_MAX_LISTED_JOB_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")


def run_nodes(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import format_time, print_holds, print_json, print_table, print_text

    client = create_client(arguments)
    nodes = client.list_nodes() if arguments.drain is None else client.drain_node(arguments.drain)
    if arguments.json:
        print_json(nodes)
        return
    rows = [
        (
            node.node_id,
            node.state,
            node.zone,
            format_time(node.requested_at_s),
            node.slot_count,
            f"{node.reserved_slots:.2f}",
            f"{node.speed:.2f}",
            _format_job_names(node.jobs),
        )
        for node in nodes
    ]
    print_table(("NODE", "STATE", "ZONE", "REQUESTED (UTC)", ">SLOTS", ">RESERVED", ">SPEED", "JOBS"), rows)
    cluster = client.get_cluster_status()
    print_text(
        f"\nSpare slots: {cluster.spare_slots} (target {cluster.spare_target_slots:.1f}). {cluster.spare_reason}"
    )
    print_holds(cluster.holds)
    print_text(f"Cluster version: {cluster.cluster_version}. {cluster.upgrade_reason}".strip())
