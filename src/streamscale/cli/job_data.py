"""Reads a job's stored data: directly from the checkpoint store, or with a team's token through a controller."""

import time
from collections.abc import Iterator

from msgspec.structs import replace

from streamscale.cluster.client import ClusterClient, ReadInterruptedError
from streamscale.cluster.store_reader import read_frames
from streamscale.cluster.store_reads import (
    DataFrame,
    OutputPart,
    OutputRequest,
    ReadRequest,
    StateChunks,
    create_read_task,
)

_RETRY_INTERVAL_S = 0.5
_MAX_FAILURE_COUNT = 30  # of consecutive attempts without output, each shorter than _SHORT_ATTEMPT_S
_SHORT_ATTEMPT_S = 10.0


def read_job_data(client: ClusterClient, name: str, request: ReadRequest) -> Iterator[DataFrame]:
    location, detail = client.get_output_location(name), client.get_job(name)
    if not client.has_team_token:
        yield from read_frames(create_read_task(location, detail, request))
        return
    failure_count = 0
    while True:
        started_s = time.monotonic()
        try:
            for frame in client.stream_frames(name, request):
                if isinstance(frame, OutputPart) and isinstance(request, OutputRequest):
                    failure_count = 0
                    count = request.last_epoch_part_count * (frame.epoch == request.last_epoch) + 1
                    request = replace(
                        request, job_id=detail.job_id, last_epoch=frame.epoch, last_epoch_part_count=count
                    )
                yield frame
                if isinstance(frame, StateChunks):
                    return
            return
        except ReadInterruptedError:
            failure_count = 0 if time.monotonic() - started_s > _SHORT_ATTEMPT_S else failure_count + 1
            if failure_count > _MAX_FAILURE_COUNT:
                raise
        time.sleep(_RETRY_INTERVAL_S)
        client.get_output_location(name)  # finds the leader, or the reason why the read has ended
