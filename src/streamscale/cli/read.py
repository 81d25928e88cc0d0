"""`streamscale read`: prints a job's committed output as JSON Lines."""

import argparse
import sys
from typing import TYPE_CHECKING

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_connection_arguments, create_client
from streamscale.errors import ClusterUnavailableError

if TYPE_CHECKING:
    from collections.abc import Iterable

    from streamscale.cluster.store_reads import DataFrame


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
    from streamscale.cli.job_data import read_job_data
    from streamscale.cluster.store_reads import OutputRequest

    request = OutputRequest(sink=arguments.sink, reads_dead_letters=arguments.dead_letters, follows=arguments.follow)
    _print_output(read_job_data(create_client(arguments), arguments.job, request), arguments.with_metadata)


def _print_output(frames: "Iterable[DataFrame]", with_metadata: bool) -> None:
    """Report each gap where it occurs, and fail at the end if there was one."""
    from streamscale.cluster.store_reads import Notice, OutputPart

    gap_count = 0
    for frame in frames:
        if isinstance(frame, OutputPart):
            try:
                lines = _format_part(frame.epoch, frame.content, with_metadata)
            except (TypeError, ValueError, RecursionError) as error:
                frame = Notice(f"gap in the output: a part of epoch {frame.epoch}: {error}", is_gap=True)
            else:
                sys.stdout.buffer.write(lines)
                sys.stdout.flush()
        if isinstance(frame, Notice):
            print(f"streamscale: {frame.text}", file=sys.stderr)
            gap_count += frame.is_gap
    if gap_count:
        raise ClusterUnavailableError(f"the output is incomplete; gaps: {gap_count}")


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
