"""Messages between the workers of a job, and the encoding of records in them."""

import struct
from collections.abc import Sequence
from functools import lru_cache, partial

import msgspec
import numpy as np

from streamscale.buffers import Buffer
from streamscale.engine.state.loans import Loan, Return
from streamscale.graph.watermark import Watermark
from streamscale.records.batch import Batch, ColumnLoader
from streamscale.records.encoding import (
    ColumnType,
    decode_column,
    encode_column_ranges,
    get_column_type,
    list_columns,
)
from streamscale.records.lazy_column import LazyColumn
from streamscale.records.ordering import OrderedBatch

# Copying a larger chunk costs more than another message or another buffer in a write.
MAX_COPIED_CHUNK_BYTES = 32 << 10
# A MessagePack type code and a length.
_MSGPACK_HEADER = struct.Struct(">BI")
_MSGPACK_ARRAY_32, _MSGPACK_BIN_32 = 0xDD, 0xC6


class _Layout(msgspec.Struct, array_like=True):
    """Describes a chunk's buffers: the positions, one per path level, and then the batch's columns."""

    path_levels: list[int]
    names: list[str]
    types: list[ColumnType]


class Chunk(msgspec.Struct, array_like=True, gc=False):
    """The records that one worker sends to another over one edge in one epoch."""

    layout: bytes
    buffers: tuple[memoryview, ...]

    def count_records(self) -> int:
        return len(self.buffers[0]) // np.uint64().itemsize

    def is_large(self) -> bool:
        return sum(map(len, self.buffers)) > MAX_COPIED_CHUNK_BYTES


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    attempt: int
    epoch: int
    operator_index: int


class Records(_Message):
    """Input of an operator. Each sender or relay sends exactly one per edge and epoch, so it is also the marker."""

    chunks: list[Chunk | None]  # None announces a LargeChunk


class LargeChunk(_Message):
    """A chunk that bypasses the relay, because copying it there would cost more than another message."""

    chunk: Chunk


class Relayed(_Message):
    """The first hop on a wide edge: one sender's chunks for a bucket of receivers."""

    input_index: int
    sender_count: int  # the senders that use this relay
    addresses: msgspec.Raw  # list[str]
    chunks: list[list[msgspec.Raw]]  # for each address; each is a Chunk or None


class Forwarded(_Message, tag="Records"):
    """The second hop. It decodes as Records, so a relay decodes no chunk."""

    chunks: list[msgspec.Raw]


class Handover(_Message):
    """The latest changes to the key groups that move from the sender to the receiver before epoch."""

    chunks: list[bytes]
    in_band_watermark: Watermark = Watermark()


class Transfer(_Message):
    """What a shift moves from the sender to the receiver before epoch."""

    sender: str  # its address
    in_band_watermark: Watermark
    chunks: list[bytes] = []  # a source's partitions
    loan: Loan | None = None
    returned: Return | None = None


class StateCopy(_Message):
    """The sender's changes to the key groups that generation moves to the receiver, up to epoch at least."""

    generation: int
    chunks: list[bytes]
    part_count: int  # in the last of the sender's messages of this round, their number; otherwise 0


OperatorInput = Records | LargeChunk | Handover | Transfer
PeerMessage = OperatorInput | StateCopy | Relayed
OutgoingMessage = PeerMessage | Forwarded

encode_message = msgspec.msgpack.Encoder().encode


def encode_message_parts(message: OutgoingMessage) -> list[Buffer]:
    """Return buffers whose concatenation is the encoded message. They share memory with a large chunk."""
    match message:
        case LargeChunk(chunk=chunk):
            message = msgspec.structs.replace(message, chunk=Chunk(chunk.layout, ()))
        case Records(chunks=[Chunk() as chunk]) if chunk.is_large():
            message = msgspec.structs.replace(message, chunks=[Chunk(chunk.layout, ())])
        case _:
            return [encode_message(message)]
    # Chunk.buffers is the last value of both messages, and an empty array is one byte.
    parts: list[Buffer] = [encode_message(message)[:-1] + _MSGPACK_HEADER.pack(_MSGPACK_ARRAY_32, len(chunk.buffers))]
    for buffer in chunk.buffers:
        parts += [_MSGPACK_HEADER.pack(_MSGPACK_BIN_32, len(buffer)), buffer]
    return parts


def encode_chunks(records: OrderedBatch, ranges: Sequence[tuple[int, int]]) -> list[Chunk]:
    """Return one chunk for each (start, end) range of records. Chunks share memory with the records."""
    columns = [records.positions, *records.paths.values(), *list_columns(records.batch)]
    types = [get_column_type(column) for column in columns]
    layout = encode_message(_Layout(list(records.paths), list(records.batch.columns), types))
    column_buffers = [encode_column_ranges(column, ranges) for column in columns]
    return [Chunk(layout, buffers) for buffers in zip(*column_buffers, strict=True)]


def decode_chunks(chunks: Sequence[Chunk]) -> list[OrderedBatch]:
    """Return one batch per layout. Buffers are joined first, so NumPy calls do not grow with the senders."""
    buffers_by_layout: dict[bytes, list[tuple[memoryview, ...]]] = {}
    for chunk in chunks:
        buffers_by_layout.setdefault(chunk.layout, []).append(chunk.buffers)
    batches = []
    for encoded_layout, buffers in buffers_by_layout.items():
        layout = _decode_layout(encoded_layout)
        loaders = list(map(_create_loader, layout.types, zip(*buffers, strict=True)))
        first_named_index = len(loaders) - len(layout.names)
        positions, *paths, keys, times_ms = [load() for load in loaders[:first_named_index]]
        columns = dict(zip(layout.names, loaders[first_named_index:], strict=True))
        records = OrderedBatch(
            Batch(keys, times_ms, columns), positions, dict(zip(layout.path_levels, paths, strict=True))
        )
        batches.append(records)
    return batches


def _create_loader(column_type: ColumnType, buffers: Sequence[memoryview]) -> ColumnLoader:
    if not _has_fixed_width(column_type):
        return partial(decode_column, column_type, buffers)
    if len(buffers) > 1:
        return LazyColumn(partial(decode_column, column_type, buffers))
    return LazyColumn(
        lambda: np.frombuffer(buffers[0].toreadonly(), column_type.dtype).reshape(-1, *column_type.row_shape)
    )


@lru_cache(maxsize=256)
def _has_fixed_width(column_type: ColumnType) -> bool:
    return not decode_column(column_type, []).dtype.hasobject


@lru_cache(maxsize=256)
def _decode_layout(encoded_layout: bytes) -> _Layout:
    return msgspec.msgpack.decode(encoded_layout, type=_Layout)
