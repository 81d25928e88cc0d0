"""The source that takes the place of each of a job's own in a test."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np

from streamscale.api.connectors import DeadLetter, OffsetRange, Source, SourceBatch
from streamscale.connectors.json_source import JsonSource
from streamscale.connectors.record_parsing import RecordBlock
from streamscale.errors import InvalidInputError
from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.records.batch import Batch, Key, build_keys
from streamscale.records.value_copies import copy_value

PARTITION = "test"


class MemorySource(Source):
    """Its records never move a watermark, since the test does that."""

    is_bounded = True
    max_delay_s = -NO_WATERMARK_MS / 1000

    def __init__(self, name: str, original: Source) -> None:
        self.merges_by_event_time = original.merges_by_event_time
        self.end_offset = 0
        self.latest_time_ms: int | None = None
        self._name, self._original = name, original
        self._block = RecordBlock(PARTITION, [], [], [], [])  # of the latest append_records

    def append_records(
        self,
        records: Iterable[Any],
        key: Key | Callable[[Any], Key] | None,
        time_ms: int | Callable[[Any], int] | None,
        default_time_ms: int,
    ) -> list[DeadLetter]:
        """Return the records that the job's source would reject. The previous ones must have been read."""
        records = list(map(copy_value, records))
        count, original = len(records), self._original
        offsets = list(range(self.end_offset, self.end_offset + count))
        block = RecordBlock(PARTITION, offsets, [b""] * count, [PARTITION] * count, [], [default_time_ms] * count)
        block.records = list(records)
        if isinstance(original, JsonSource):
            original.extract_fields(block, has_keys=key is not None, has_times=time_ms is not None)
        elif key is None and original.key_selector is not None:
            selector: Any = original.key_selector
            key = selector if callable(selector) else lambda record: record[selector]
        elif key is None:
            raise InvalidInputError(f"source {self._name!r} has no key_selector; pass key to send")
        if key is not None:
            block.keys = [key(each) if callable(key) else key for each in block.records]
        if time_ms is not None:
            block.times_ms = [time_ms(each) if callable(time_ms) else time_ms for each in block.records]
        build_keys(block.keys)
        for letter in block.dead_letters:
            letter.record, letter.operator = records[(letter.offset or 0) - self.end_offset], self._name
        if block.times_ms:
            self.latest_time_ms = max(self.latest_time_ms or 0, *block.times_ms)
        self._block, self.end_offset = block, self.end_offset + count
        return sorted(block.dead_letters, key=lambda letter: letter.offset or 0)

    def list_partitions(self) -> list[str]:
        return [PARTITION]

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        return [self.end_offset] * len(partitions)

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        (_, start, end), block = ranges[0], self._block
        rows = slice(*np.searchsorted(block.offsets, [start, end]))
        batch = Batch.from_records(block.keys[rows], block.times_ms[rows], block.records[rows])
        return SourceBatch(batch, np.array(block.offsets[rows], np.int64), [len(batch)], [end])
