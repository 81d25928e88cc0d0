"""References from manifests to the state and output that workers uploaded."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

DEAD_LETTER_OUTPUT = "dead-letters"
# A request to the checkpoint store costs about as much as transferring this many bytes.
REQUEST_COST_BYTES = 256 << 10


class ObjectRange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    path: str
    offset: int
    length: int


class SegmentInfo(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A state segment: the changes to some key groups in the epochs (since_epoch, epoch].

    With since_epoch 0 it holds the whole key groups. For each of its key groups it supersedes the
    segments whose range of epochs is a proper subset of its own.
    """

    operator: str
    since_epoch: int
    epoch: int
    key_groups: bytes  # sorted little-endian uint16
    row_count: int = 0
    checksum: int = 0  # of the segment's header, which holds the checksums of its content

    @property
    def key_group_count(self) -> int:
        return len(self.key_groups) // 2

    def get_key_groups(self) -> NDArray[np.uint16]:
        return np.frombuffer(self.key_groups, "<u2")


class SegmentRef(msgspec.Struct, frozen=True, array_like=True, gc=False):
    info: SegmentInfo
    location: ObjectRange


def concatenate_key_groups(segments: Sequence[SegmentRef]) -> tuple[NDArray[np.uint16], NDArray[np.int64]]:
    """Return the key groups of all segments in order, and the number that each segment lists."""
    key_groups = np.frombuffer(b"".join([segment.info.key_groups for segment in segments]), "<u2")
    return key_groups, np.array([segment.info.key_group_count for segment in segments], np.int64)


def estimate_read_cost(segments: Sequence[SegmentRef]) -> int:
    """Return the bytes of segments, plus REQUEST_COST_BYTES for each."""
    return sum(segment.location.length + REQUEST_COST_BYTES for segment in segments)


class OutputInfo(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """An output part: what one worker's sink received between two checkpoints, as an encoded batch.

    (sink, epoch, part_index) identifies a committed part. A sink's parts of one epoch have disjoint keys.
    """

    sink: str
    epoch: int
    part_index: int
    record_count: int
    checksum: int  # XXH3-64 of the encoded batch
    block_index: bytes = b""  # see streamscale.records.output_blocks


class OutputRef(msgspec.Struct, frozen=True, array_like=True, gc=False):
    info: OutputInfo
    # A small part is stored in the manifest itself.
    content: ObjectRange | bytes


def list_bundle_paths(outputs: Sequence[OutputRef]) -> list[str]:
    return [output.content.path for output in outputs if isinstance(output.content, ObjectRange)]
