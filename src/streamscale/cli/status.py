"""`streamscale status`: shows the state of all jobs, or of one."""

import argparse

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "status", "show each job's state, traffic and freshness", has_job=False)
    parser.add_argument("job", metavar="JOB", nargs="?", help="show only this job")
    parser.set_defaults(run=run_status)


def run_status(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import format_bytes, print_jobs, print_json, print_lag_cause, print_text

    client = create_client(arguments)
    if arguments.job is not None:
        detail = client.get_job(arguments.job)
        if arguments.json:
            print_json(detail)
        else:
            print_jobs([detail.status])
            if sizes := [f"{name} {format_bytes(size)}" for name, size in detail.status.state_bytes.items()]:
                print_text(f"\nState size: {', '.join(sizes)}.")
            print_lag_cause(detail)
        return
    cluster, jobs = client.get_cluster_status(), client.list_jobs()
    if arguments.json:
        print_json({"cluster": cluster, "jobs": jobs})
        return
    basis = cluster.saving_basis
    print(
        f"Nodes: {cluster.node_count} of at most {cluster.max_nodes}. "
        f"Slots: {cluster.reserved_slots:.2f} of {cluster.slot_count} reserved.\n"
        f"Saving in the last {basis.period_s / 3600:.1f} h: {cluster.machine_saving:z.0%} "
        f"({basis.mean_node_count:.1f} nodes on average; the static size is {basis.mean_static_node_count:.1f}).\n"
    )
    if jobs:
        print_jobs(jobs)
    else:
        print("No jobs. Start one with `streamscale submit FILE`.")
