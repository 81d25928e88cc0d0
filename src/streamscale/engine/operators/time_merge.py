"""Holds records until no earlier window or timer result can arrive. See journal/time-merge.md."""

import msgspec
import numpy as np

from streamscale.engine.batch import Array
from streamscale.engine.exchange.messages import Chunk, decode_chunks, encode_chunks, encode_message
from streamscale.engine.operators.batch_state import BYTES_TYPE, DUE_COLUMN
from streamscale.engine.operators.source_cut import Disorder
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import FiringOperator
from streamscale.engine.ordering import MERGE_TIME_SHIFT, OrderedBatch, concatenate_ordered
from streamscale.engine.state.due_index import DueCounts
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.graph.watermark import MAX_TICK, Watermark, compute_tick

_MAX_POSITION = 2**64 - 1

_decode_chunk = msgspec.msgpack.Decoder(Chunk).decode


class TimeMergeOperator(FiringOperator):
    """Its watermark and its due times are ticks: see compute_tick.

    A part has the results, or the other records, of one epoch. Its ID is twice the epoch, plus 1 for results.
    It has a row in each key group, with the key hash of one of its records there.
    """

    def __init__(self, consumer: str, on_error: ErrorPolicy, key_group_count: int) -> None:
        self.schema = dict.fromkeys([DUE_COLUMN, "last_tick", "part", "count"], "<i8")
        self.schema |= {"due_hash": "<u8", "max_position": "<u8", "records": BYTES_TYPE}
        self.consumer, self.on_error = consumer, on_error  # for the key functions of its inputs
        self.disorder: Disorder | None = None  # of the current epoch; the worker sets it
        self._key_group_count = key_group_count
        self._passed: OrderedBatch | None = None  # the current epoch's records that were due on arrival

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        max_positions = np.full(len(records), _MAX_POSITION, np.uint64)
        if self.disorder:
            max_positions[records.positions <= self.disorder.last_position] = self.disorder.min_position
        self._passed, held = _split_due(records.limit_positions(max_positions), step.epoch, step)
        is_result = held.get_result_ticks() > 0
        for has_results in (False, True):
            self._store_part(2 * step.epoch + has_results, held.take_records(is_result == has_results), step)

    def fire_due(self, step: OperatorStep, max_part_bytes: int) -> OrderedBatch | None:
        outputs, self._passed, store, rows = [self._passed], None, self.store, self._find_rows()
        if self.disorder:
            self._limit_positions(rows[store.read("part", rows) < 2 * step.epoch], self.disorder.min_position)
        is_due = step.watermark.current.select_covered(store.read(DUE_COLUMN, rows), store.read("due_hash", rows))
        for part_id, part_rows in self._group_by_part(rows[is_due]):
            due, held = _split_due(self._load_rows(part_rows), part_id // 2, step)
            store.delete(part_rows)
            self._store_part(part_id, held, step)
            outputs.append(due)
            step.fired_count += len(due)
        return concatenate_ordered(outputs)

    def count_by_due_time(self, input_watermark_ms: int) -> DueCounts:
        read = self.store.read
        ranges = sorted(
            (read(DUE_COLUMN, rows).min(), read("last_tick", rows).max(), read("count", rows).sum())
            for _, rows in self._group_by_part(self._find_rows())
        )
        firsts, lasts, counts = np.array(ranges, np.int64).reshape(-1, 3).T
        return DueCounts(firsts, lasts, counts)

    def find_oldest_epoch(self) -> int | None:
        """Return the epoch in which the oldest held record arrived."""
        return int(self.store.read("part", rows).min()) // 2 if len(rows := self._find_rows()) else None

    def reset_counts(self) -> None:
        self._passed = None

    def _find_rows(self) -> Array:
        return self.store.open_due_index(DUE_COLUMN).find_rows(Watermark(MAX_TICK))

    def _group_by_part(self, rows: Array) -> list[tuple[int, Array]]:
        order = (part_ids := self.store.read("part", rows)).argsort(kind="stable")
        distinct_ids, starts = np.unique(part_ids[order], return_index=True)
        return list(zip(distinct_ids.tolist(), np.split(rows[order], starts)[1:], strict=True))

    def _limit_positions(self, rows: Array, max_position: int) -> None:
        store, tick = self.store, compute_tick(max_position >> MERGE_TIME_SHIFT)
        rows = rows[store.read("max_position", rows) > max_position]
        store.write("max_position", rows, max_position)
        store.write("due_hash", rows[store.read(DUE_COLUMN, rows) > tick], 0)
        for column in (DUE_COLUMN, "last_tick"):
            store.write(column, rows, np.minimum(store.read(column, rows), tick))

    def _load_rows(self, rows: Array) -> OrderedBatch:
        """rows are of one part, so the max_position of each applies to all."""
        records = concatenate_ordered(
            decode_chunks(list(map(_decode_chunk, self.store.read_bytes("records", rows))), 0)
        )
        assert records is not None
        return records.limit_positions(np.full(len(records), self.store.read("max_position", rows).min()))

    def _store_part(self, part_id: int, records: OrderedBatch, step: OperatorStep) -> None:
        if not records:
            return
        ticks, due_hashes = records.position_for_merge(part_id // 2, step.operator_index).get_due_keys()
        key_groups = get_key_groups(key_hashes := hash_keys(records.batch.keys)[0], self._key_group_count)
        order = np.lexsort([due_hashes, ticks, key_groups])
        _, starts, counts = np.unique(key_groups[order], return_index=True, return_counts=True)
        firsts, ends = order[starts], starts + counts
        rows, _ = self.store.find_rows(key_hashes[firsts], np.full(len(starts), part_id, np.uint64))
        self.store.write(DUE_COLUMN, rows, ticks[firsts])
        self.store.write("due_hash", rows, due_hashes[firsts])
        self.store.write("last_tick", rows, ticks[order[ends - 1]])
        self.store.write("part", rows, part_id)
        self.store.write("count", rows, counts)
        self.store.write("max_position", rows, _MAX_POSITION)
        chunks = encode_chunks(records.take_records(order), 0, list(zip(starts.tolist(), ends.tolist(), strict=True)))
        self.store.write_bytes("records", rows, list(map(encode_message, chunks)))


def _split_due(records: OrderedBatch, epoch: int, step: OperatorStep) -> tuple[OrderedBatch, OrderedBatch]:
    """Return those of an epoch's records that are due, with their positions in the merge, and the others unchanged."""
    merged = records.position_for_merge(epoch, step.operator_index)
    is_due = step.watermark.current.select_covered(*merged.get_due_keys())
    return merged.take_records(is_due), records.take_records(~is_due)
