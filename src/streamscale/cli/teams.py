"""`streamscale teams`: shows each team's quota and use."""

import argparse

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "teams", "show each team's slots, quota and saving", has_job=False)
    parser.set_defaults(run=run_teams)


def run_teams(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import format_value, print_json, print_table

    teams = create_client(arguments).list_teams()
    if arguments.json:
        print_json(teams)
    elif teams:
        rows = [
            (
                team.name,
                team.job_count,
                f"{team.reserved_slots:.2f}",
                format_value(team.settings.slot_quota, "g"),
                f"{team.usage.node_time_s / 3600:.2f} h",
                format_value(team.usage.saving, "z.0%"),
            )
            for team in teams
        ]
        print_table(("TEAM", ">JOBS", ">SLOTS", ">QUOTA", ">NODE TIME", ">SAVED"), rows)
    else:
        print("No teams. Create them with `streamscale apply FILE`.")
