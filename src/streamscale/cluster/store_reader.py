"""Answers a request for a job's stored data: python -m streamscale.cluster.store_reader < TASK > FRAMES

A controller runs it as a process, because a read can use a core for minutes.
"""

import os
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress

import msgspec

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.output_stream import EncodedPart, OutputStart, OutputStream
from streamscale.checkpoint.reader import CommitReader, JobDeletedError, OutputGapError
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.cluster.store_reads import (
    HEARTBEAT_INTERVAL_S,
    DataFrame,
    End,
    Frame,
    Heartbeat,
    Notice,
    OutputPart,
    OutputRequest,
    ReadTask,
    StateChunks,
    StateRequest,
    encode_frame,
)
from streamscale.errors import ClusterUnavailableError, InvalidInputError
from streamscale.graph.spec import validate_name
from streamscale.storage.base import StoreError
from streamscale.storage.factory import open_store

_NICENESS = 10


def read_frames(task: ReadTask) -> Iterator[DataFrame]:
    """Raise InvalidInputError for an invalid request, and ClusterUnavailableError if the read cannot continue."""
    try:
        if isinstance(task.request, StateRequest):
            yield _read_state(task, task.request)
        else:
            yield from _read_output(task, task.request)
    except (StoreError, StoredFormatError) as error:
        problem = "the state cannot be read" if isinstance(task.request, StateRequest) else "the output is incomplete"
        raise ClusterUnavailableError(f"{problem}: {error}") from error


def _read_state(task: ReadTask, request: StateRequest) -> StateChunks:
    from streamscale.engine.operators.inspection import export_key_groups

    validate_name("operator name", request.operator)
    store = open_store(task.location.store_url)
    state, damage = ChainReader(ShardObjects(store, task.location.shard)).read_latest_state()
    if damage:
        raise damage
    job, mask = state.get_job(task.job_name), request.build_mask(task.key_group_count)
    if (job.definition.version if job.definition else 0) != request.version:
        raise ClusterUnavailableError(
            f"the latest checkpoint is not of version {request.version} of the job; try again"
        )
    segments = state.catalogs[task.job_name].select_segments(request.operator, mask)
    return StateChunks(job.epoch, export_key_groups(store, request.operator, request.schema, job.epoch, mask, segments))


def _read_output(task: ReadTask, request: OutputRequest) -> Iterator[DataFrame]:
    location, sinks = task.location, task.sinks
    if request.job_id not in (None, task.job_id):
        raise JobDeletedError(task.job_name)
    sink = DEAD_LETTER_OUTPUT if request.reads_dead_letters else request.sink or (sinks[0] if len(sinks) == 1 else None)
    reader = CommitReader(open_store(location.store_url), location.shard, task.job_name)
    # A sink of earlier code keeps its output.
    if sink and (request.reads_dead_letters or sink in sinks or sink in reader.initial_job.output_counts):
        yield from _skip_received(OutputStream(reader, sink, request.follows), request)
        return
    has_output = False
    # The sinks of a job from format version 1 are known only from its history.
    if sink and not reader.initial_job.lineage.job_id:
        for frame in _skip_received(OutputStream(reader, sink, follow=False), request):
            has_output |= isinstance(frame, OutputPart)
            yield frame
    if not has_output and not request.last_epoch_part_count:
        raise InvalidInputError(f"--sink must name one of the job's sinks: {', '.join(sinks) or 'it has none'}")


def _skip_received(
    items: Iterable[EncodedPart | OutputStart | Exception], request: OutputRequest
) -> Iterator[DataFrame]:
    """A gap before the last received part was reported already. If that part is lost now, so may later ones be."""
    remaining_count, skipped_gap = request.last_epoch_part_count, ""
    for item in items:
        if isinstance(item, EncodedPart):
            if remaining_count and item.epoch <= request.last_epoch:
                remaining_count -= item.epoch == request.last_epoch
                skipped_gap = ""
                continue
            if remaining_count:
                cause = skipped_gap or f"the output after epoch {request.last_epoch} may have expired"
                yield Notice(f"gap in the output: {cause}", is_gap=True)
                remaining_count = 0
            yield OutputPart(*item)
        elif isinstance(item, OutputStart):
            if not remaining_count:
                yield Notice(f"the output up to epoch {item.expired_epoch} is past its retention")
        elif not isinstance(item, OutputGapError):
            yield Notice(f"retrying: {item}")
        elif remaining_count:
            skipped_gap = str(item)
        else:
            yield Notice(f"gap in the output: {item}", is_gap=True)
    if remaining_count:
        yield Notice(f"gap in the output: {skipped_gap or f'epoch {request.last_epoch} has expired'}", is_gap=True)


def main() -> None:
    os.nice(_NICENESS)
    task, lock = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ReadTask), threading.Lock()

    def write_frame(frame: Frame) -> None:
        with lock, suppress(BrokenPipeError):
            sys.stdout.buffer.write(encode_frame(frame))
            sys.stdout.buffer.flush()
            if not isinstance(frame, End):
                return
        os._exit(0)  # also if the controller has exited

    def send_heartbeats() -> None:
        while True:
            time.sleep(HEARTBEAT_INTERVAL_S)
            write_frame(Heartbeat())

    threading.Thread(target=send_heartbeats, daemon=True).start()
    try:
        for frame in read_frames(task):
            write_frame(frame)
    except Exception as error:
        write_frame(End(str(error) or type(error).__name__, isinstance(error, InvalidInputError)))
    write_frame(End())


if __name__ == "__main__":
    main()
