"""`streamscale read`: prints a job's committed output as JSON Lines, directly from the checkpoint store."""

import argparse
import sys
from typing import TYPE_CHECKING

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_connection_arguments, create_client
from streamscale.errors import ClusterUnavailableError, InvalidInputError

if TYPE_CHECKING:
    from streamscale.checkpoint.reader import CommitReader


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser("read", help="print a job's committed output as JSON Lines")
    parser.add_argument("job", metavar="JOB", help="the job's name")
    parser.add_argument("-f", "--follow", action="store_true", help="keep printing output as it is committed")
    selection = parser.add_mutually_exclusive_group()
    selection.add_argument("--sink", help="the sink to read; required if the job has several")
    selection.add_argument("--dead-letters", action="store_true", help="print rejected records, with their reasons")
    parser.add_argument("--with-metadata", action="store_true", help="wrap each record with its key, time and epoch")
    add_connection_arguments(parser)
    parser.set_defaults(run=run_read)


def run_read(arguments: argparse.Namespace) -> None:
    from streamscale.checkpoint.reader import CommitReader
    from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
    from streamscale.checkpoint.versioning import StoredFormatError
    from streamscale.storage.base import StoreError
    from streamscale.storage.factory import open_store

    client = create_client(arguments)
    location = client.get_output_location(arguments.job)
    sinks = [operator.name for operator in client.get_job(arguments.job).graph.operators if operator.kind == "sink"]
    sink = DEAD_LETTER_OUTPUT if arguments.dead_letters else arguments.sink or (sinks[0] if len(sinks) == 1 else None)
    reader = CommitReader(open_store(location.store_url), location.shard, arguments.job)
    try:
        # A sink of earlier code keeps its output.
        if sink and (arguments.dead_letters or sink in sinks or sink in reader.initial_job.output_counts):
            _print_output(reader, sink, arguments.follow, arguments.with_metadata)
        # The sinks of a job from format version 1 are known only from its history.
        elif (
            not sink
            or reader.initial_job.lineage.job_id
            or not _print_output(reader, sink, False, arguments.with_metadata)
        ):
            raise InvalidInputError(f"--sink must name one of the job's sinks: {', '.join(sinks) or 'it has none'}")
    except (StoreError, StoredFormatError) as error:
        raise ClusterUnavailableError(f"the output is incomplete: {error}") from error


def _print_output(reader: "CommitReader", sink: str, follow: bool, with_metadata: bool) -> int:
    """Return the number of parts printed. Report each gap where it occurs, and fail at the end if there was one."""
    from streamscale.checkpoint.output_stream import EncodedPart, OutputStart, OutputStream
    from streamscale.checkpoint.reader import OutputGapError

    part_count = gap_count = 0
    for item in OutputStream(reader, sink, follow):
        match item:
            case EncodedPart(epoch, content):
                try:
                    lines = _format_part(epoch, content, with_metadata)
                except (TypeError, ValueError, RecursionError) as error:
                    print(f"streamscale: gap in the output: a part of epoch {epoch}: {error}", file=sys.stderr)
                    gap_count += 1
                    continue
                sys.stdout.buffer.write(lines)
                sys.stdout.flush()
                part_count += 1
            case OutputStart(expired_epoch):
                print(f"streamscale: the output up to epoch {expired_epoch} is past its retention", file=sys.stderr)
            case OutputGapError():
                print(f"streamscale: gap in the output: {item}", file=sys.stderr)
                gap_count += 1
            case _:
                print(f"streamscale: retrying: {item}", file=sys.stderr)
    if gap_count:
        raise ClusterUnavailableError(f"the output is incomplete; gaps: {gap_count}")
    return part_count


def _format_part(epoch: int, content: bytes, with_metadata: bool) -> bytes:
    from streamscale.records.encoding import decode_batch, encode_json_lines

    batch = decode_batch(content)
    records = batch.to_records()
    if with_metadata:
        records = [
            {"key": key, "time_ms": time_ms, "epoch": epoch, "record": record}
            for key, time_ms, record in zip(batch.keys.tolist(), batch.times_ms.tolist(), records, strict=True)
        ]
    return encode_json_lines(records)
