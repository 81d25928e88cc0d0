"""`streamscale rollback` returns a job to an earlier version of its code, and `streamscale versions` lists them."""

import argparse
import sys
import time
from typing import TYPE_CHECKING

from streamscale.cli.arguments import Subparsers, add_state_arguments, parse_count
from streamscale.cli.connection import add_client_parser, create_client
from streamscale.errors import ClusterUnavailableError, InvalidInputError

if TYPE_CHECKING:
    from streamscale.cluster.api import SavepointInfo, VersionInfo
    from streamscale.cluster.client import ClusterClient

COMMIT_TIMEOUT_S = 60.0
POLL_INTERVAL_S = 0.2


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "rollback", "restore a job's previous code, and on request its state")
    parser.add_argument("--to", type=parse_count, metavar="VERSION", help="(default: the previous one)")
    parser.add_argument(
        "--state",
        action="store_true",
        help="also restore the state and offsets that the version left; later output is emitted again",
    )
    parser.add_argument("--dry-run", action="store_true", help="only say what would happen")
    parser.add_argument(
        "--skip-input-check",
        action="store_true",
        help="with --state, do not check from this host that the input still exists",
    )
    add_state_arguments(parser)
    parser.set_defaults(run=run_rollback)
    parser = add_client_parser(subparsers, "versions", "list a job's code versions and their savepoints")
    parser.set_defaults(run=run_versions)


def run_rollback(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import print_json
    from streamscale.cluster.api import RollbackRequest

    client, name = create_client(arguments), arguments.job
    *earlier, current = client.list_versions(name)
    target = _select_version(arguments, earlier, current)
    request = RollbackRequest(
        expected_version=current.version,
        version=target.version,
        restores_state=arguments.state,
        dropped_state=tuple(arguments.drop_state),
        kept_state=tuple(arguments.keep_state),
        accepts_deleted_partitions=True,  # verify_input tells a rotated partition from a deleted one
    )
    if not arguments.state:
        from streamscale.cli.job_loading import rebuild_previous_graph

        current_code, target_code = (client.get_submission(name, each.version) for each in (current, target))
        request.current_graph = rebuild_previous_graph(current_code, target_code.graph)
        request.target_graph = rebuild_previous_graph(target_code, current_code.graph)
    preview = client.preview_rollback(name, request)
    if arguments.state and not arguments.skip_input_check:
        from streamscale.cli.job_loading import verify_input

        verify_input(client, name, target.version)
    elif preview.deleted_partitions:
        partitions = ", ".join(preview.deleted_partitions)
        print(f"streamscale: warning: unless it was only rotated, this input is lost: {partitions}", file=sys.stderr)
    if not arguments.dry_run:
        client.roll_back_job(name, request)
        _wait_for_commit(client, name, current.version + 1)
    removed, reset = preview.removed_operators, preview.reset_operators
    if arguments.json:
        effects = {"removed_operators": removed, "reset_operators": reset}
        print_json({"target": target, "restores_state": arguments.state, **effects})
        return
    verb = "Would restore" if arguments.dry_run else "Restored"
    subject = "code, parameters, state and offsets" if arguments.state else "code and parameters"
    print(f"{verb} the {subject} of version {target.version} of {name}, as version {current.version + 1}.")
    if removed:
        print(f"Operators removed: {', '.join(removed)}. The savepoint of version {current.version} keeps their state.")
    if arguments.state and target.savepoint:
        print(_describe_repeated_output(target.savepoint))
    elif reset:
        print(f"State or offsets dropped: {', '.join(reset)}. The other operators keep theirs.")
    else:
        print("State and offsets are kept, so no output is emitted again. --state also restores them.")


def _wait_for_commit(client: "ClusterClient", name: str, version: int) -> None:
    deadline_s, hint = time.monotonic() + COMMIT_TIMEOUT_S, f"see `streamscale history {name}`"
    while (latest := client.list_versions(name)[-1]).is_pending:
        if time.monotonic() > deadline_s:
            raise ClusterUnavailableError(
                f"the rollback is stored as version {version}, but no coordinator committed it within "
                f"{COMMIT_TIMEOUT_S:g} s. It takes effect when one does; see `streamscale status {name}`"
            )
        time.sleep(POLL_INTERVAL_S)
    if latest.version < version:
        raise InvalidInputError(f"the coordinator refused the rollback, and the job is unchanged; {hint}")


def run_versions(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import MISSING, format_time, print_json, print_table

    versions = create_client(arguments).list_versions(arguments.job)
    if arguments.json:
        print_json(versions)
        return
    rows = [
        (
            info.version,
            format_time(info.deployed_at_s),
            info.digest,
            "submit" if info.rolled_back_to is None else f"rollback to {info.rolled_back_to}",
            format_time(info.savepoint.expires_at_s) if info.savepoint else MISSING,
        )
        for info in versions
    ]
    print_table((">VERSION", "DEPLOYED (UTC)", "DIGEST", "BY", "SAVEPOINT UNTIL (UTC)"), rows)


def _select_version(
    arguments: argparse.Namespace, earlier: "list[VersionInfo]", current: "VersionInfo"
) -> "VersionInfo":
    version, hint = arguments.to, f"see `streamscale versions {arguments.job}`"
    if version is None and current.rolled_back_to is not None:
        # The previous version is the one that was rolled back.
        if not arguments.state:
            raise InvalidInputError(f"version {current.version} is already a rollback; pass --to VERSION, and {hint}")
        version = current.rolled_back_to
    version = current.version - 1 if version is None else version
    target = next((info for info in earlier if info.version == version), None)
    if target is None:
        raise InvalidInputError(
            f"job {arguments.job!r} has no earlier version{f' {version}' if earlier else ''}; {hint}"
        )
    if arguments.state and target.savepoint is None:
        raise InvalidInputError(
            f"version {version} has no savepoint: it has expired, or the version never ran or is still stopping; {hint}"
        )
    return target


def _describe_repeated_output(savepoint: "SavepointInfo") -> str:
    from streamscale.cli.tables import format_time

    text = f"Input read since {format_time(savepoint.time_s)} UTC is processed again."
    if not savepoint.later_record_counts:
        return f"{text} It has produced no output so far."
    counts = "".join(f"\n  {sink}: {count:,} records" for sink, count in savepoint.later_record_counts.items())
    return (
        f"{text} Its output stays committed and is emitted again:{counts}\n"
        f"These are epochs {savepoint.epoch + 1} to {savepoint.latest_epoch}. "
        "A running job can commit a few more before it stops."
    )
