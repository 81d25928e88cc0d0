"""The requests for a job's data in the checkpoint store, and the frames that answer them.

A client with the cluster's token reads the store itself. A team has no access to it, so a controller reads for it.
"""

import struct
from typing import TYPE_CHECKING, Annotated

import msgspec

from streamscale.cluster.api import JobDetail, OutputLocation

if TYPE_CHECKING:
    from streamscale.graph.assignment import KeyGroupMask

FRAME_HEADER = struct.Struct("<I")  # the size of the msgpack frame that follows
HEARTBEAT_INTERVAL_S = 1.0


class OutputRequest(msgspec.Struct, kw_only=True, tag="output", forbid_unknown_fields=True):
    sink: str | None = None  # required if the job has several
    reads_dead_letters: bool = False
    follows: bool = False
    # To continue an interrupted read: the job's ID, the last epoch received, and how many of its parts were.
    job_id: str | None = None
    last_epoch: int = 0
    last_epoch_part_count: int = 0


class StateRequest(msgspec.Struct, tag="state", forbid_unknown_fields=True):
    operator: str
    schema: dict[str, str]  # its columns, which only the job's code knows
    key_groups: Annotated[list[Annotated[int, msgspec.Meta(ge=0)]], msgspec.Meta(max_length=2)]
    version: int  # of that code

    def build_mask(self, key_group_count: int) -> "KeyGroupMask":
        import numpy as np

        return np.isin(np.arange(key_group_count), self.key_groups)


class StateChunks(msgspec.Struct, tag=True):
    epoch: int
    chunks: list[bytes]  # see export_key_groups


class OutputPart(msgspec.Struct, tag=True):
    epoch: int
    content: bytes  # see decode_batch


class Notice(msgspec.Struct, tag=True):
    """The read continues after it."""

    text: str
    is_gap: bool = False


class Heartbeat(msgspec.Struct, tag=True):
    pass


class End(msgspec.Struct, tag=True):
    """A response without it was interrupted."""

    error: str = ""
    is_invalid_input: bool = False


ReadRequest = OutputRequest | StateRequest
DataFrame = OutputPart | StateChunks | Notice
Frame = DataFrame | Heartbeat | End


class ReadTask(msgspec.Struct):
    job_name: str
    job_id: str
    sinks: list[str]
    key_group_count: int
    location: OutputLocation
    request: ReadRequest


def create_read_task(location: OutputLocation, detail: JobDetail, request: ReadRequest) -> ReadTask:
    sinks = [operator.name for operator in detail.graph.operators if operator.kind == "sink"]
    return ReadTask(detail.status.name, detail.job_id, sinks, detail.graph.key_group_count, location, request)


def encode_frame(frame: Frame) -> bytes:
    content = msgspec.msgpack.encode(frame)
    return FRAME_HEADER.pack(len(content)) + content
