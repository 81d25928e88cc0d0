"""Reads single values from the checkpoint store before their epoch runs. See journal/non-blocking-restore.md."""

from collections import defaultdict
from collections.abc import Container, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial

import numpy as np

from streamscale.engine.state.background import BackgroundIo
from streamscale.engine.state.layout import OFFSET_BITS, OFFSET_MASK, Records
from streamscale.engine.state.sources import ByteSource
from streamscale.engine.state.value_files import ValueFile, split_at_changes

# Beyond this, values reach their epoch through the disk.
MAX_FETCHED_BYTES = 32 << 20


@dataclass(eq=False)
class _Fetch:
    values: Future[list[bytes]]
    references: list[tuple[int, ...]]
    size_bytes: int
    last_epoch: int  # that needs one of the values


class ValueFetcher:
    """A fetched value is found by its whole reference, checksum included, so a changed row never gets an old one."""

    def __init__(self, files: Mapping[int, ValueFile], background: BackgroundIo) -> None:
        self._files = files
        self._background = background
        self._fetches: list[_Fetch] = []
        self._positions: dict[tuple[int, ...], tuple[_Fetch, int]] = {}  # by reference

    def request_values(
        self, references: Records, epoch: int, downloading_ids: Container[int]
    ) -> tuple[list[Future[list[bytes]]], list[ValueFile]]:
        """Return the reads that epoch needs for these remote references, and the blocks to download whole instead.

        A block's values are fetched singly only until they have cost as much as the block, which at most doubles its
        cost, and bounds the requests of a restore by its bytes.
        """
        references = references.take(references["location"].argsort())
        positions = list(map(self._positions.get, references.tolist()))
        fetches = {position[0] for position in positions if position}
        for fetch in fetches:
            fetch.last_epoch = max(fetch.last_epoch, epoch)
        references = references.compress([position is None for position in positions])
        locations, lengths = references["location"], references["length"].astype(np.int64)
        gap_bytes = locations - np.append(0, locations + lengths)[:-1]
        costs = (lengths + np.minimum(gap_bytes, self._background.request_cost_bytes)).tolist()
        self._background.fetch_cost_bytes += sum(costs)
        fetched_bytes = sum(fetch.size_bytes for fetch in self._fetches)
        blocks, indexes_by_source = [], defaultdict[ByteSource, list[int]](list)
        for part in split_at_changes(locations >> OFFSET_BITS):
            block = self._files[locations.item(part.start) >> OFFSET_BITS]
            block.fetch_cost_bytes += sum(costs[part])
            is_cheaper_whole = block.fetch_cost_bytes >= block.size_bytes or block.file_id in downloading_ids
            if is_cheaper_whole or fetched_bytes > MAX_FETCHED_BYTES:
                blocks.append(block)
            else:
                indexes_by_source[block.source] += range(part.start, part.stop)
                fetched_bytes += int(lengths[part].sum())
        fetches.update(self._start_fetch(references.take(indexes), epoch) for indexes in indexes_by_source.values())
        return [fetch.values for fetch in fetches], blocks

    def get_values(self, references: Records) -> list[bytes | None]:
        """Return None for each value that was not requested, and wait for the others."""
        positions = map(self._positions.get, references.tolist())
        return [position[0].values.result()[position[1]] if position else None for position in positions]

    def discard_values(self, before_epoch: float) -> None:
        """Forget the values that only earlier epochs need."""
        for fetch in self._fetches:
            if fetch.last_epoch < before_epoch:
                fetch.values.cancel()
                for reference in fetch.references:
                    del self._positions[reference]
        self._fetches = [fetch for fetch in self._fetches if fetch.last_epoch >= before_epoch]

    def _start_fetch(self, references: Records, epoch: int) -> _Fetch:
        """references are distinct, and in the blocks of one segment."""
        references = references.take((references["location"] & OFFSET_MASK).argsort())
        block = self._files[references["location"].item(0) >> OFFSET_BITS]
        values = self._background.submit_read(partial(block.read_verified, references))
        fetch = _Fetch(values, references.tolist(), int(references["length"].sum()), epoch)
        self._fetches.append(fetch)
        self._positions.update((reference, (fetch, index)) for index, reference in enumerate(fetch.references))
        return fetch
