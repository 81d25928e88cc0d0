"""Builds output parts. One with a block for each range of key hashes lets a JobSource subtask read only its share.

See journal/job-source.md.
"""

from collections.abc import Callable, Collection, Sequence
from itertools import accumulate, groupby, pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.records.batch import Array, Batch, concatenate_batches
from streamscale.records.encoding import (
    StoredBatch,
    build_stored_batch,
    build_stored_ranges,
    concatenate_stored_batches,
    decode_stored_batch,
    encode_block,
    encode_value,
    have_same_columns,
    join_stored_batches,
)
from streamscale.records.sizes import estimate_batch_bytes

BLOCK_COUNT = 16
# Of the decoded records, which is about 15 KiB of encoded dictionaries. Below it, the blocks' headers would dominate.
MIN_SPLIT_BYTES = 64 << 10


class BlockIndex(msgspec.Struct, array_like=True, frozen=True):
    """What the manifest log has about a part with blocks."""

    lengths: list[int]  # in bytes, by range of hashes; 0 without records. The last block ends where the part does
    median_time_ms: int
    max_time_ms: int

    def list_runs(self, block_numbers: Collection[int], end_offset: int) -> list[list[tuple[int, int]]]:
        """Return the (offset, length) of the nonempty blocks, in adjacent runs. The part ends at end_offset."""
        offsets = list(accumulate(self.lengths, initial=end_offset - sum(self.lengths)))
        runs = groupby((number for number, length in enumerate(self.lengths) if length), block_numbers.__contains__)
        return [[(offsets[each], self.lengths[each]) for each in run] for is_selected, run in runs if is_selected]


decode_block_index = msgspec.msgpack.Decoder(BlockIndex).decode


class EncodedOutput(NamedTuple):
    record_count: int
    content: bytes
    block_index: bytes = b""  # an encoded BlockIndex, if content has blocks


class _SplitBatch(NamedTuple):
    blocks: dict[int, StoredBatch]  # by block number
    block_numbers: Array  # of each record
    times_ms: Array


class OutputPartBuilder:
    """Encodes each batch at once: objects that outlive their epoch would leave the CPU cache, and fragment the heap."""

    def __init__(self, has_reader: Callable[[], bool]) -> None:
        """A part gets blocks if it is large and has_reader returns true."""
        self._has_reader = has_reader
        self.record_count = 0
        self.decoded_bytes = 0  # an estimate
        # Only one of these has elements.
        self._whole_batches: list[StoredBatch] = []
        self._split_batches: list[_SplitBatch] = []

    def add_batch(self, batch: Batch) -> None:
        """Raise TypeError, and add nothing, if a record has no encoding."""
        decoded_bytes = self.decoded_bytes + estimate_batch_bytes(batch)
        if self._split_batches or (decoded_bytes >= MIN_SPLIT_BYTES and self._has_reader()):
            self._split_batches += [
                _split_batch(each) for each in (*map(decode_stored_batch, self._whole_batches), batch)
            ]
            self._whole_batches = []
        else:
            self._whole_batches.append(build_stored_batch(batch))
        self.record_count, self.decoded_bytes = self.record_count + len(batch), decoded_bytes

    def build_part(self) -> EncodedOutput:
        if self._whole_batches:
            return EncodedOutput(self.record_count, join_stored_batches(self._whole_batches))
        batches = self._split_batches
        if not have_same_columns([next(iter(each.blocks.values())) for each in batches]):
            batches = [_split_batch(concatenate_batches(list(map(_restore_batch, batches))))]
        rows, ranges = _group_rows(np.concatenate([each.block_numbers for each in batches]))
        blocks = [b""] * BLOCK_COUNT
        for number, (start, end) in ranges.items():
            stored = concatenate_stored_batches([each.blocks[number] for each in batches if number in each.blocks])
            blocks[number] = encode_block(stored, rows[start:end])
        times_ms = np.concatenate([each.times_ms for each in batches])
        index = BlockIndex(list(map(len, blocks)), *summarize_times_ms(times_ms))
        content = encode_value({"version": stored.version, "blocks": [msgspec.Raw(each) for each in blocks if each]})
        return EncodedOutput(self.record_count, content, encode_value(index))


def summarize_times_ms(times_ms: Array) -> tuple[int, int]:
    """Return the median and the maximum."""
    return int(np.partition(times_ms, len(times_ms) // 2)[len(times_ms) // 2]), int(times_ms.max())


def find_block_numbers(range_indexes: Collection[int], range_count: int, block_count: int) -> set[int]:
    """Return the blocks that overlap the given ones of range_count equal ranges of hashes."""
    return {
        number
        for index in range_indexes
        for number in range(index * block_count // range_count, -(-(index + 1) * block_count // range_count))
    }


def _group_rows(block_numbers: Array) -> tuple[Array, dict[int, tuple[int, int]]]:
    """Return the rows in the order of their blocks, and the (start, end) in them of each block that has rows."""
    bounds: Sequence[int] = [0, *np.bincount(block_numbers).cumsum().tolist()]
    ranges = {number: (start, end) for number, (start, end) in enumerate(pairwise(bounds)) if start < end}
    return block_numbers.argsort(kind="stable"), ranges


def _split_batch(batch: Batch) -> _SplitBatch:
    block_numbers = get_key_groups(hash_keys(batch.keys)[0], BLOCK_COUNT).astype(np.uint8)
    rows, ranges = _group_rows(block_numbers)
    columns = {name: column.take(rows, axis=0) for name, column in batch.columns.items()}
    grouped = Batch(batch.keys.take(rows), batch.times_ms.take(rows), columns)
    blocks = build_stored_ranges(grouped, list(ranges.values()))
    return _SplitBatch(dict(zip(ranges, blocks, strict=True)), block_numbers, grouped.times_ms)


def _restore_batch(split: _SplitBatch) -> Batch:
    stored = concatenate_stored_batches(list(split.blocks.values()))
    return decode_stored_batch(stored, _group_rows(split.block_numbers)[0])
