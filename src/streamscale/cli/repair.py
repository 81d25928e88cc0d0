"""`streamscale repair`: resumes the jobs of a shard whose manifest log has a damaged entry."""

import argparse
from contextlib import suppress

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_connection_arguments, create_client
from streamscale.errors import ClusterUnavailableError, InvalidInputError, NotFoundError


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("repair", help="resume the jobs of a shard from before a damaged log entry")
    parser.add_argument("job", metavar="JOB", help="a job that the damaged entry has stalled, or a name that it blocks")
    add_connection_arguments(parser)
    parser.set_defaults(run=run_repair)


def run_repair(arguments: argparse.Namespace) -> None:
    from streamscale.checkpoint.layout import ShardObjects
    from streamscale.checkpoint.log import FencedError
    from streamscale.checkpoint.repair import REPAIR_HINT, repair_log
    from streamscale.checkpoint.versioning import StoredFormatError
    from streamscale.storage.base import StoreError
    from streamscale.storage.factory import open_store

    client = create_client(arguments)
    with suppress(NotFoundError):  # A name without a job has a location only if its shard is damaged and has no jobs.
        # A coordinator that still runs the shard has the entry in memory, and folds it without any loss.
        if REPAIR_HINT not in client.get_job(arguments.job).status.reason:
            raise InvalidInputError(f"job {arguments.job!r} is not stalled by a damaged log entry")
    try:
        location = client.get_output_location(arguments.job)
    except NotFoundError as error:
        raise NotFoundError(f"{error}; name a job that the damaged log entry has stalled") from error
    try:
        repair = repair_log(ShardObjects(open_store(location.store_url), location.shard))
    except (StoreError, StoredFormatError, FencedError) as error:
        raise ClusterUnavailableError(f"cannot repair the log of shard {location.shard}: {error}") from error
    if repair is None:
        print(f"The log of shard {location.shard} is intact. Its jobs resume by themselves.")
        return
    print(f"Discarded the end of the log, because {repair.damage}.")
    for name, epoch in sorted(repair.epochs.items()):
        print(f"  {name} resumes from epoch {epoch}")
    print("Later output is computed and committed again. A job whose external sink already has it stalls and says so.")
