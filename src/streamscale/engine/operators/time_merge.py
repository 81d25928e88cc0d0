"""Holds records until no earlier window or timer result can arrive. See journal/time-merge.md."""

import pickle
from collections.abc import Iterator

import numpy as np

from streamscale.engine.batch import Array, Batch
from streamscale.engine.operators.batch_state import BYTES_TYPE, DUE_COLUMN
from streamscale.engine.operators.held_records import encode_held_record
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import FiringOperator
from streamscale.engine.ordering import OrderedBatch, concatenate_ordered
from streamscale.engine.state.due_index import DueCounts
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.graph.watermark import MAX_TICK, Watermark


class TimeMergeOperator(FiringOperator):
    """Its watermark and its due times are ticks: see compute_tick.

    A part has the results, or the other records, that arrived in one epoch. Its ID is twice the epoch, plus 1 for
    results. It has a row in each key group, with the key hash of one of its records there.

    In an epoch with step.flushes, it emits all held records, and then the epoch's input in the order of arrival.
    """

    def __init__(self, consumer: str, on_error: ErrorPolicy, key_group_count: int) -> None:
        self.schema = dict.fromkeys([DUE_COLUMN, "last_tick", "part", "count", "read_epoch"], "<i8")
        self.schema |= {"due_hash": "<u8", "records": BYTES_TYPE}
        self.consumer, self.on_error = consumer, on_error  # for the key functions of its inputs
        self.held_bytes = self.held_since_epoch = 0  # as of count_by_due_time; 0 if it holds no source record
        self._key_group_count = key_group_count

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> OrderedBatch | None:
        position = step.epoch, step.watermark.previous_ms, step.merged_until_ms
        if step.flushes:
            flushed, others = records.split_flushed()
            flushed = flushed.position_for_merge(*position).mark_flushed()
            return _clear_reached_times(concatenate_ordered([flushed, others]))
        due, held = _split_due(records.position_for_merge(*position), step.watermark.current)
        is_result = held.get_result_origins()[0] > 0
        for has_results in (False, True):
            self._store_part(2 * step.epoch + has_results, held.take_records(is_result == has_results))
        return due

    def fire_due(self, step: OperatorStep, max_part_bytes: int) -> OrderedBatch | None:
        outputs, store = [], self.store
        watermark, rows = Watermark(MAX_TICK) if step.flushes else step.watermark.current, self._find_rows()
        is_due = watermark.select_covered(store.read(DUE_COLUMN, rows), store.read("due_hash", rows))
        for part_id, part_rows in self._group_by_part(rows[is_due]):
            records = concatenate_ordered(list(map(_decode_records, store.read_bytes("records", part_rows))))
            assert records is not None
            due, held = _split_due(records, watermark)
            store.delete(part_rows)
            self._store_part(part_id, held)
            outputs.append(due.mark_released(step.operator_index))
            step.fired_count += len(due)
            step.report_progress()
        output = concatenate_ordered(outputs)
        return _clear_reached_times(output.mark_flushed()) if output and step.flushes else output

    def count_by_due_time(self, input_watermark_ms: int) -> DueCounts:
        read, all_rows = self.store.read, self._find_rows()
        self.held_bytes = int(self.store.measure_rows(all_rows).sum())
        self.held_since_epoch = min(filter(None, np.unique(read("read_epoch", all_rows)).tolist()), default=0)
        ranges = sorted(
            (read(DUE_COLUMN, rows).min(), read("last_tick", rows).max(), read("count", rows).sum())
            for _, rows in self._group_by_part(all_rows)
        )
        firsts, lasts, counts = np.array(ranges, np.int64).reshape(-1, 3).T
        return DueCounts(firsts, lasts, counts)

    def _find_rows(self) -> Array:
        return self.store.open_due_index(DUE_COLUMN).find_rows(Watermark(MAX_TICK))

    def _group_by_part(self, rows: Array) -> list[tuple[int, Array]]:
        order = (part_ids := self.store.read("part", rows)).argsort(kind="stable")
        distinct_ids, starts = np.unique(part_ids[order], return_index=True)
        return list(zip(distinct_ids.tolist(), np.split(rows[order], starts)[1:], strict=True))

    def _store_part(self, part_id: int, records: OrderedBatch) -> None:
        if not records:
            return
        ticks, due_hashes = records.get_due_keys()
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
        self.store.write("read_epoch", rows, records.find_first_read_epoch())
        self.store.write_bytes("records", rows, list(_encode_ranges(records.take_records(order), starts, ends)))


def _split_due(records: OrderedBatch, watermark: Watermark) -> tuple[OrderedBatch, OrderedBatch]:
    is_due = watermark.select_covered(*records.get_due_keys())
    return records.take_records(is_due), records.take_records(~is_due)


def _clear_reached_times(records: OrderedBatch | None) -> OrderedBatch | None:
    """Earlier results may still follow flushed records, which therefore must fire no timer."""
    if records:
        records.set_reached_times(np.zeros(len(records), np.int64))
    return records


def _encode_ranges(records: OrderedBatch, starts: Array, ends: Array) -> Iterator[bytes]:
    batch, levels, columns = records.batch, list(records.paths), records.batch.columns
    numbers = np.stack([batch.times_ms.view(np.uint64), records.positions, *records.paths.values()], axis=1)
    for rows in map(slice, starts.tolist(), ends.tolist()):
        values = {name: column[rows] for name, column in columns.items()}
        yield encode_held_record((levels, numbers[rows].tobytes(), batch.keys[rows], values))


def _decode_records(content: bytes) -> OrderedBatch:
    levels, numbers, keys, columns = pickle.loads(content)
    times_ms, positions, *paths = np.frombuffer(numbers, np.uint64).reshape(len(keys), -1).T
    return OrderedBatch(Batch(keys, times_ms.view(np.int64), columns), positions, dict(zip(levels, paths, strict=True)))
