"""Downloads and decodes the records that some partitions of a JobSource have in an output part."""

from collections.abc import Collection, Mapping
from typing import NamedTuple, cast

import numpy as np

from streamscale.checkpoint.reader import describe_output, read_bundle_ranges, read_output
from streamscale.checkpoint.references import ObjectRange, OutputRef
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.records.batch import Array, Batch
from streamscale.records.encoding import StoredRows, decode_keys_and_times, decode_rows, parse_blocks, parse_part
from streamscale.records.output_blocks import decode_block_index, find_block_numbers, summarize_times_ms
from streamscale.storage.base import ObjectStore


class PartitionShare(NamedTuple):
    """The records of one partition in one part."""

    batch: Batch  # It can also have those of other partitions.
    batch_rows: Array
    part_rows: Array  # ascending

    def select_records(self, start_row: int, end_row: int) -> tuple[Batch, Array]:
        """Return those in a range of the part's rows, and their rows."""
        selection = slice(*self.part_rows.searchsorted([start_row, end_row]))
        return self.batch.take(self.batch_rows[selection]), self.part_rows[selection]


PartShares = dict[int, PartitionShare | None]  # by partition index; None for a partition without records


class LoadedPart(NamedTuple):
    shares: PartShares
    # Of all records of the part.
    median_time_ms: int
    max_time_ms: int


class _Request(NamedTuple):
    reference: OutputRef
    ranges: list[tuple[int, int]]  # of adjacent blocks, as (offset, length); empty for the whole part


def has_blocks(reference: OutputRef) -> bool:
    return bool(reference.info.block_index) and isinstance(reference.content, ObjectRange)


def load_parts(
    store: ObjectStore, partition_indexes: Mapping[OutputRef, Collection[int]], partition_count: int
) -> dict[OutputRef, LoadedPart]:
    """Return the shares of the given partitions in each part."""

    def download_request(request: _Request) -> list[bytes]:
        if request.ranges:
            return read_bundle_ranges(store, cast(ObjectRange, request.reference.content).path, request.ranges)
        return [read_output(store, request.reference)]

    requests = [each for item in partition_indexes.items() for each in _list_requests(*item, partition_count)]
    contents: dict[OutputRef, list[bytes]] = {reference: [] for reference in partition_indexes}
    for request, chunks in zip(requests, store.map_reads(download_request, requests), strict=True):
        contents[request.reference] += chunks
    return {
        reference: _decode_part(reference, contents.pop(reference), indexes, partition_count)
        for reference, indexes in partition_indexes.items()
    }


def _list_requests(reference: OutputRef, partition_indexes: Collection[int], partition_count: int) -> list[_Request]:
    """Each run is a request of its own, because a store would also download the short gaps between ranges."""
    if not has_blocks(reference):
        return [_Request(reference, [])]
    index, location = decode_block_index(reference.info.block_index), cast(ObjectRange, reference.content)
    block_numbers = find_block_numbers(partition_indexes, partition_count, len(index.lengths))
    return [_Request(reference, run) for run in index.list_runs(block_numbers, location.offset + location.length)]


def _decode_part(
    reference: OutputRef, contents: list[bytes], partition_indexes: Collection[int], partition_count: int
) -> LoadedPart:
    shares: PartShares = dict.fromkeys(partition_indexes)
    if contents:
        stored, stored_rows = _parse_contents(reference, contents)
        header = decode_keys_and_times(stored)
        owners = get_key_groups(hash_keys(header.keys)[0], partition_count)
        own_rows = np.flatnonzero(np.isin(owners, list(shares)))
        batch, owners = decode_rows(stored, own_rows), owners[own_rows]
        part_rows = own_rows if stored_rows is None else stored_rows[own_rows]
        for partition_index in np.flatnonzero(np.bincount(owners)).tolist():
            rows = np.flatnonzero(owners == partition_index)
            rows = rows[part_rows[rows].argsort(kind="stable")]  # A partition can span several blocks.
            shares[partition_index] = PartitionShare(batch, rows, part_rows[rows])
    if not has_blocks(reference):
        return LoadedPart(shares, *summarize_times_ms(header.times_ms))
    index = decode_block_index(reference.info.block_index)
    return LoadedPart(shares, index.median_time_ms, index.max_time_ms)


def _parse_contents(reference: OutputRef, contents: list[bytes]) -> StoredRows:
    if not has_blocks(reference):
        return parse_part(contents[0])
    try:
        return parse_blocks(contents)
    except ValueError as error:
        raise StoredFormatError(f"{describe_output(reference)} is unreadable: {error}") from error
