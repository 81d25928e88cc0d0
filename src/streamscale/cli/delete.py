"""`streamscale delete`: removes a job and frees its storage."""

import argparse
import time
from contextlib import suppress

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client
from streamscale.errors import ClusterUnavailableError, InvalidInputError, NotFoundError

DELETION_TIMEOUT_S = 50.0
POLL_INTERVAL_S = 0.2


def add_parser(subparsers: Subparsers) -> None:
    parser = add_client_parser(subparsers, "delete", "delete a cancelled job with its state, output and history")
    parser.add_argument("--force", action="store_true", help="delete it even if it has not been cancelled")
    parser.set_defaults(run=run_delete)


def run_delete(arguments: argparse.Namespace) -> None:
    from streamscale.cli.tables import print_json

    client, name = create_client(arguments), arguments.job

    def verify_job() -> None:
        state = client.get_job(name).status.state
        if state not in ("cancelling", "cancelled", "finished", "deleting") and not arguments.force:
            raise InvalidInputError(f"job {name!r} is {state}; cancel it first, or pass --force. A deletion is final")

    client.get_job(name)  # Only from here on does NotFoundError mean that the deletion is complete.
    deadline_s = time.monotonic() + DELETION_TIMEOUT_S
    with suppress(NotFoundError):
        job_id = client.delete_job(name, verify_job).job_id
        while (detail := client.get_job(name)).status.state == "deleting":
            if time.monotonic() > deadline_s:
                raise ClusterUnavailableError(
                    f"the deletion of job {name!r} is recorded, but no coordinator has completed it "
                    f"within {DELETION_TIMEOUT_S:g} s"
                )
            time.sleep(POLL_INTERVAL_S)
        if detail.job_id == job_id:
            raise ClusterUnavailableError(f"job {name!r} was not deleted, because its record was outdated; try again")
    if arguments.json:
        print_json({"deleted": name})
    else:
        print(f"Deleted {name}. Garbage collection frees its state and output. What its sinks have published stays.")
