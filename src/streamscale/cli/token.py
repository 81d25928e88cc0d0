"""`streamscale token`: creates and revokes the credentials of teams, and creates that of the nodes."""

import argparse
from pathlib import Path

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, add_connection_arguments, create_client, find_credentials
from streamscale.errors import InvalidInputError


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("token", help="create, list and revoke the tokens of teams and nodes")
    actions = parser.add_subparsers(title="actions", metavar="ACTION", required=True)
    create_parser = add_client_parser(actions, "create", "create a team's credentials directory", has_job=False)
    list_parser = add_client_parser(actions, "list", "list a team's tokens", has_job=False)
    revoke_parser = add_client_parser(actions, "revoke", "revoke a team's token and its dashboard link", has_job=False)
    node_parser = actions.add_parser("node", help="create the credentials directory of agents, which the API refuses")
    add_connection_arguments(node_parser)
    for each in (create_parser, list_parser, revoke_parser):
        each.add_argument("team", metavar="TEAM")
    for each in (create_parser, node_parser):
        each.add_argument("output_directory", metavar="DIRECTORY", type=Path, help="must not exist yet")
    create_parser.add_argument("--note", default="", help="who uses the token, for `token list`")
    revoke_parser.add_argument("token_id", metavar="ID", help="from `token list`")
    create_parser.set_defaults(run=run_create)
    list_parser.set_defaults(run=run_list)
    revoke_parser.set_defaults(run=run_revoke)
    node_parser.set_defaults(run=run_node)


def run_create(arguments: argparse.Namespace) -> None:
    import shutil

    from streamscale.cli.tables import print_json
    from streamscale.cluster.team_api import TokenSecrets
    from streamscale.transport.credentials import export_credentials
    from streamscale.transport.tokens import compute_token_digest, create_team_token, derive_viewer_token

    client, directory = create_client(arguments), arguments.output_directory
    token_id, token = create_team_token(arguments.team)
    secrets = TokenSecrets(
        compute_token_digest(token), compute_token_digest(derive_viewer_token(token)), arguments.note
    )
    export_credentials(directory, token, client.credentials.tls, includes_key=False)
    try:
        info = client.add_token(arguments.team, token_id, secrets)
    except BaseException:
        shutil.rmtree(directory)
        raise
    if arguments.json:
        print_json(info)
    else:
        print(f"Created token {token_id} of team {arguments.team}. Use it with --credentials {directory}")


def run_list(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import MISSING, format_time, print_json, print_table

    tokens = create_client(arguments).list_tokens(arguments.team)
    if arguments.json:
        print_json(tokens)
        return
    rows = [
        (each.token_id, format_time(each.created_at_s), format_time(time_s) if time_s else MISSING, each.note)
        for each in tokens
        for time_s in [each.revoked_at_s]
    ]
    print_table(("ID", "CREATED (UTC)", "REVOKED (UTC)", "NOTE"), rows)


def run_revoke(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import print_json

    info = create_client(arguments).revoke_token(arguments.team, arguments.token_id)
    if arguments.json:
        print_json(info)
    else:
        print(f"Revoked token {info.token_id} of team {arguments.team}. The team's jobs keep running.")


def run_node(arguments: argparse.Namespace) -> None:
    from streamscale.transport.credentials import export_credentials
    from streamscale.transport.tokens import derive_peer_token, get_token_kind

    credentials = find_credentials(arguments)
    if get_token_kind(credentials.token) != "cluster":
        raise InvalidInputError("the nodes' token is derived from the cluster's token; pass that with --credentials")
    export_credentials(
        arguments.output_directory, derive_peer_token(credentials.token), credentials.tls, includes_key=True
    )
    print(f"Created {arguments.output_directory}. Give it to agents and coordinators as --credentials.")
