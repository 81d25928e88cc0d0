"""`streamscale apply`: makes the cluster's teams and jobs match a fleet file."""

import argparse
import os
from pathlib import Path

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "apply", "make teams and jobs match a fleet file", has_job=False)
    parser.add_argument("file", metavar="FILE", type=Path, help='TOML with [teams.NAME] and [jobs."TEAM.NAME"] tables')
    parser.add_argument("--dry-run", action="store_true", help="validate and list the changes, but make none")
    parser.add_argument(
        "--prune", action="store_true", help="cancel the jobs of the file's teams that it lacks, and keep their data"
    )
    parser.set_defaults(run=run_apply)


def run_apply(arguments: argparse.Namespace) -> None:
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from streamscale.cli.fleet_file import read_fleet
    from streamscale.cli.fleet_plan import Change, FleetPlan
    from streamscale.cli.tables import print_json, print_text

    fleet, applied = read_fleet(arguments.file), list[Change]()
    plan = FleetPlan(create_client(arguments), fleet, arguments.prune)
    try:
        if arguments.dry_run:
            applied = plan.changes
        else:
            plan.apply_changes(applied.append)
    finally:
        applied.sort(key=lambda change: (change.kind != "team", change.name))
        if arguments.json:
            print_json({"changes": applied, "unchanged_count": plan.unchanged_count, "is_dry_run": arguments.dry_run})
        for change in () if arguments.json else applied:
            details = f" ({', '.join(change.details)})" if change.details else ""
            print_text(f"{change.action} {change.kind} {change.name}{details}")
    if not arguments.json:
        verb = "would be made" if arguments.dry_run else "made"
        print(f"Changes {verb}: {len(applied)}. Unchanged jobs: {plan.unchanged_count}.")
