"""A replayable source: a record is a function of the seed, its partition and its offset."""

from collections.abc import Sequence

import numpy as np

from streamscale.api.connectors import OffsetRange, Source, SourceBatch
from streamscale.api.context import get_context
from streamscale.graph.key_groups import Hashes
from streamscale.records.batch import Array, Batch, build_object_array
from streamscale.scenario.synthetic.clock import START_TIME_VARIABLE, RunClock
from streamscale.scenario.synthetic.records import generate_events, split_rows
from streamscale.scenario.traffic import AppendLog, SourceTraffic


def build_columns(
    ids: Hashes, values: Hashes, padding_word_count: int, is_per_record: bool = False
) -> dict[str, Array]:
    """Return the columns of new records. Each padding word repeats the ID that the record is created with."""
    padding = np.broadcast_to(ids[:, None], (len(ids), padding_word_count))
    if is_per_record:
        strings = split_rows(padding.copy().view(np.uint8)) if padding_word_count else [b""] * len(ids)
        return {"id": ids, "value": values, "padding": build_object_array(strings)}
    return {"id": ids, "value": values} | ({"padding": padding.copy()} if padding_word_count else {})


def convert_to_columns(batch: Batch, padding_word_count: int) -> Batch:
    """Return the records of a job with per-record functions as the columns of one with batch functions."""
    records = batch.to_records()
    ids, values = (np.array([record[name] for record in records], np.uint64) for name in ("id", "value"))
    padding = np.frombuffer(b"".join([record["padding"] for record in records]), np.uint64)
    columns = {"padding": padding.reshape(-1, padding_word_count)} if padding_word_count else {}
    return batch.select().with_columns(id=ids, value=values, **columns)


class SyntheticSource(Source):
    """The end offsets follow the wall clock, whether or not the job reads them."""

    # Event times are append times, so each partition is in order.
    max_delay_s = 0.0

    def __init__(
        self, traffic: SourceTraffic, clock: RunClock, padding_word_count: int, is_per_record: bool = False
    ) -> None:
        self._traffic = traffic
        self._clock = clock
        self._padding_word_count = padding_word_count
        self._is_per_record = is_per_record
        self._build_log()

    def list_partitions(self) -> Sequence[str]:
        return [str(index) for index in range(self._traffic.table.partitions)]

    def get_append_watermark_ms(self) -> int:
        return int(self._clock.get_time_s() * 1000) - 1

    def get_end_offsets(self, partitions: Sequence[str]) -> Sequence[int]:
        time_s = self._clock.get_time_s()
        if self._pending_event_count != len(self._clock.pending_events):
            self._build_log()
        end_offsets = self._log.get_end_offsets(time_s).tolist()
        return [end_offsets[int(partition)] for partition in partitions]

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        rows = [(int(partition), start, max(0, end - start)) for partition, start, end in ranges]
        partitions, starts, counts = np.array(rows, np.int64).reshape(-1, 3).T
        offsets, keys, times_ms, ids = generate_events(self._traffic, self._log, partitions, starts, counts)
        batch = Batch(keys, times_ms, build_columns(ids, ids, self._padding_word_count, self._is_per_record))
        # Event times count from the start of the run, but arrival times are Unix times.
        start_time_ms = int(float(get_context().variables.get(START_TIME_VARIABLE, 0)) * 1000)
        last_times_ms = ((np.append(0, times_ms)[counts.cumsum()] + start_time_ms) * (counts > 0)).tolist()
        return SourceBatch(batch, offsets, counts, (starts + counts).tolist(), min_arrival_times_ms=last_times_ms)

    def _build_log(self) -> None:
        self._pending_event_count = len(self._clock.pending_events)
        self._log = AppendLog(self._traffic, self._clock.parameters.duration_s)
