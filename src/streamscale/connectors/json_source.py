"""What the sources of JSON records share: their options, and the collection of records and dead letters."""

from collections.abc import Sequence
from typing import Any, TypedDict

import msgspec
import numpy as np

from streamscale.api.connectors import DeadLetter, OffsetRange, Source, SourceBatch
from streamscale.api.encoded_source import EncodedSource
from streamscale.connectors.event_clock import EventClock
from streamscale.connectors.record_parsing import (
    TIME_FORMATS,
    FieldSelector,
    RecordBlock,
    TimeFormat,
    decode_json,
    extract_keys,
    extract_times,
)
from streamscale.errors import InvalidInputError
from streamscale.records.batch import Batch


class JsonOptions(TypedDict, total=False):
    """The keyword arguments of JsonSource."""

    key: FieldSelector | None
    time: FieldSelector | None
    time_format: TimeFormat | None
    schema: Any
    max_delay_s: float
    idle_timeout_s: float
    skip_deleted: bool


class JsonSource(EncodedSource):
    """key and time are field names or functions of the record. schema is a type that each record must match."""

    def __init__(
        self,
        *,
        key: FieldSelector | None = None,
        time: FieldSelector | None = None,
        time_format: TimeFormat | None = None,
        schema: Any = None,
        max_delay_s: float = Source.max_delay_s,
        idle_timeout_s: float = Source.idle_timeout_s,
        skip_deleted: bool = False,
    ) -> None:
        if time is not None and time_format not in TIME_FORMATS:
            raise InvalidInputError(
                f"time_format is {time_format!r}; expected 'iso' (ISO 8601) or the unit of Unix times: "
                "'s', 'ms', 'us' or 'ns'"
            )
        if not (max_delay_s >= 0 and idle_timeout_s > 0):
            raise InvalidInputError(
                f"expected max_delay_s ({max_delay_s}) >= 0 and idle_timeout_s ({idle_timeout_s}) > 0"
            )
        self.max_delay_s = max_delay_s
        self.idle_timeout_s = idle_timeout_s
        self.skips_deleted_input = skip_deleted
        self.merges_by_event_time = time is not None
        self._clock = EventClock()
        self._min_time_ms = self._coordinator_time_ms = 0
        self._key = self.key_selector = key
        self._time = time
        self._time_format = time_format or "iso"
        self._schema = schema
        self._validate_json = None if schema is None else msgspec.json.Decoder(schema).decode
        self._defers_decoding = False  # during read_encoded

    def can_defer_decoding(self) -> bool:
        """A job's own subclass may use the records of read, and so may a function for the key or the time."""
        is_built_in = type(self).__module__.startswith(f"{__package__}.")
        return is_built_in and not (callable(self._key) or callable(self._time) or self.emits_tombstones)

    def read_encoded(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        self._defers_decoding = True
        try:
            return self.read(ranges)
        finally:
            self._defers_decoding = False

    def decode_records(
        self, contents: list[bytes], field_names: frozenset[str] | None
    ) -> tuple[list[Any], list[DeadLetter]]:
        decode_json(block := RecordBlock("", list(range(len(contents))), contents, [], []), field_names)
        return block.records, sorted(block.dead_letters, key=lambda letter: letter.offset or 0)

    def get_append_watermark_ms(self) -> int | None:
        return None if self.merges_by_event_time else self._clock.get_time_ms() - round(self.max_delay_s * 1000)

    def set_min_time_ms(self, time_ms: int) -> None:
        self._min_time_ms = time_ms

    def set_coordinator_time_ms(self, time_ms: int) -> None:
        self._coordinator_time_ms = time_ms

    def extract_fields(self, block: RecordBlock, has_keys: bool = False, has_times: bool = False) -> None:
        """Apply the options key and time to the decoded records of block."""
        if self._key is not None and not has_keys:
            extract_keys(block, self._key)
        if self._time is not None and not has_times:
            extract_times(block, self._time, self._time_format, self._get_max_clock_ms())

    def _get_max_clock_ms(self) -> int:
        return max(self._clock.get_max_time_ms(), self._coordinator_time_ms)

    def _parse_block(self, block: RecordBlock) -> None:
        """Add the records to block, and replace its default keys and times."""
        now_ms = self._clock.get_time_ms()
        self._decode_block(block)
        self.extract_fields(block)
        if not block.times_ms:
            block.times_ms = [max(now_ms, self._min_time_ms)] * len(block.offsets)
        if self._defers_decoding:
            block.records = block.contents

    def _decode_block(self, block: RecordBlock) -> None:
        if not self._defers_decoding:
            decode_json(block)
        elif self._key is not None or self.merges_by_event_time or self._validate_json:
            decode_json(block, frozenset(each for each in (self._key, self._time) if isinstance(each, str)))
        if self._validate_json:
            block.map_values(self._validate_json, block.contents)


class SourceBatchBuilder:
    """Collects the records of one read, range after range."""

    def __init__(self) -> None:
        self._total = RecordBlock("", [], [], [], [])
        self._dead_letters: list[DeadLetter] = []
        self._boundaries = [(0, 0)]  # the numbers of records and dead letters after each range
        self._next_offsets: list[int] = []
        self._gap_counts: list[int] = []

    def add_block(self, block: RecordBlock) -> None:
        total = self._total
        total.offsets += block.offsets
        total.keys += block.keys
        total.append_times_ms += block.append_times_ms
        total.records += block.records
        total.times_ms += block.times_ms
        self._dead_letters += sorted(block.dead_letters, key=lambda letter: letter.offset or 0)

    def finish_range(self, next_offset: int, gap_count: int = 0) -> None:
        self._boundaries.append((len(self._total.records), len(self._dead_letters)))
        self._next_offsets.append(next_offset)
        self._gap_counts.append(gap_count)

    def build_batch(self) -> SourceBatch:
        total, (record_counts, letter_counts) = self._total, np.diff(self._boundaries, axis=0).T.tolist()
        return SourceBatch(
            Batch.from_records(total.keys, total.times_ms, total.records),
            np.array(total.offsets, np.int64),
            record_counts,
            self._next_offsets,
            self._dead_letters,
            letter_counts,
            np.array(total.append_times_ms, np.int64),
            self._gap_counts,
        )
