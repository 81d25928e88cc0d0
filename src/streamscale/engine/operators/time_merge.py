"""Holds records until no earlier window or timer result can arrive. See journal/time-merge.md."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from streamscale.engine.batch import Array
from streamscale.engine.exchange.messages import Chunk, decode_chunks, encode_chunks, encode_message
from streamscale.engine.operators.batch_state import BYTES_TYPE, DUE_COLUMN
from streamscale.engine.operators.merge_order import get_due_keys, order_released, select_due, select_released
from streamscale.engine.operators.step import ErrorPolicy, OperatorStep
from streamscale.engine.operators.timed import FiringOperator
from streamscale.engine.ordering import OrderedBatch, concatenate_ordered
from streamscale.engine.state.due_index import DueCounts
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.graph.watermark import MAX_TICK, Watermark

_INPUT_BITS = 16
# The timer of an out-of-order record can be due before its key's held records. This many are searched for those.
_MAX_SEARCHED_COUNT = 10_000

_decode_chunk = msgspec.msgpack.Decoder(Chunk).decode


class _Part(NamedTuple):
    """The results, or the other records, that one input delivered in one epoch. It has a row in each key group."""

    epoch: int
    input_index: int
    has_results: bool

    def encode_id(self) -> int:
        return (self.epoch << _INPUT_BITS | self.input_index) << 1 | self.has_results


def _decode_part(part_id: int) -> _Part:
    return _Part(*divmod(part_id >> 1, 1 << _INPUT_BITS), bool(part_id & 1))


class TimeMergeOperator(FiringOperator):
    """Its watermark and its due times are ticks: see compute_tick."""

    def __init__(self, consumer: str, on_error: ErrorPolicy, key_group_count: int) -> None:
        self.schema = dict.fromkeys([DUE_COLUMN, "due_hash", "last_tick", "part", "count"], "<i8")
        self.schema["records"] = BYTES_TYPE
        self.consumer, self.on_error = consumer, on_error  # for the key functions of its inputs
        self._key_group_count = key_group_count
        self._arrived: dict[_Part, OrderedBatch] = {}  # those with due records, until fire_due

    def process_records(self, records: OrderedBatch, step: OperatorStep) -> None:
        labels = records.get_input_indexes(step.operator_index) * 2 + (records.get_result_ticks() > 0)
        for label in np.unique(labels).tolist():
            part, selected = _Part(step.epoch, label // 2, bool(label % 2)), records.take_records(labels == label)
            if select_due(selected, step.watermark.current).any():
                self._arrived[part] = selected
            else:
                self._store_part(part, selected, step.operator_index)

    def fire_due(self, step: OperatorStep, max_part_bytes: int) -> OrderedBatch | None:
        arrived, self._arrived, stored = self._arrived, {}, dict(self._list_parts())
        due = [*arrived, *(part for part, rows in stored.items() if self._is_due(rows, step.watermark.current))]
        outputs = []
        for input_index in {part.input_index for part in due}:
            parts = [part for part in due if part.input_index == input_index]
            batches = {
                part: arrived.get(part) or self._load_rows(stored[part], step.operator_index)
                for part in {*parts, *self._list_predecessors(parts, stored)}
            }
            outputs.append(self._release_records(batches, stored, step))
        return concatenate_ordered(outputs)

    def count_by_due_time(self, input_watermark_ms: int) -> DueCounts:
        read = self.store.read
        ranges = sorted(
            (read(DUE_COLUMN, rows).min(), read("last_tick", rows).max(), read("count", rows).sum())
            for _, rows in self._list_parts()
        )
        firsts, lasts, counts = np.array(ranges, np.int64).reshape(-1, 3).T
        return DueCounts(firsts, lasts, counts)

    def find_oldest_epoch(self) -> int | None:
        """Return the epoch in which the oldest held record arrived."""
        return next((part.epoch for part, _ in self._list_parts()), None)

    def reset_counts(self) -> None:
        self._arrived = {}

    def _list_parts(self) -> Iterator[tuple[_Part, Array]]:
        """Yield the stored parts with their rows, the oldest first."""
        rows = self.store.open_due_index(DUE_COLUMN).find_rows(Watermark(MAX_TICK))
        order = (part_ids := self.store.read("part", rows)).argsort(kind="stable")
        distinct_ids, starts = np.unique(part_ids[order], return_index=True)
        return zip(map(_decode_part, distinct_ids.tolist()), np.split(rows[order], starts)[1:], strict=True)

    def _is_due(self, rows: Array, watermark: Watermark) -> bool:
        ticks, hashes = self.store.read(DUE_COLUMN, rows), self.store.read("due_hash", rows)
        return bool(watermark.select_covered(ticks, hashes.astype(np.uint64)).any())

    def _list_predecessors(self, due: list[_Part], stored: dict[_Part, Array]) -> list[_Part]:
        """Return the parts whose records those of due, which are of one input, must not overtake."""
        last = max(due)
        earlier = [part for part in stored if part.input_index == last.input_index and part.epoch <= last.epoch]
        if sum([self.store.read("count", stored[part]).sum() for part in earlier]) <= _MAX_SEARCHED_COUNT:
            return earlier
        last_epoch = max([part.epoch for part in due if not part.has_results], default=0)
        return [part for part in earlier if part.epoch <= last_epoch]

    def _release_records(
        self, batches: dict[_Part, OrderedBatch], stored: dict[_Part, Array], step: OperatorStep
    ) -> OrderedBatch:
        records, counts = concatenate_ordered(list(batches.values())), list(map(len, batches.values()))
        assert records is not None
        order = records.compute_order()
        order = order[np.repeat([part.epoch for part in batches], counts)[order].argsort(kind="stable")]
        is_released = np.empty(len(records), bool)
        is_released[order] = select_released(records.take_records(order), step.watermark.current)
        for (part, batch), mask in zip(batches.items(), np.split(is_released, np.cumsum(counts)[:-1]), strict=True):
            if mask.any():
                if part in stored:
                    self.store.delete(stored[part])
                self._store_part(part, batch.take_records(~mask), step.operator_index)
        step.fired_count += int(is_released.sum())
        return order_released(records.take_records(order[is_released[order]]))

    def _load_rows(self, rows: Array, operator_index: int) -> OrderedBatch:
        chunks = list(map(_decode_chunk, self.store.read_bytes("records", rows)))
        records = concatenate_ordered(decode_chunks(chunks, operator_index))
        assert records is not None
        return records

    def _store_part(self, part: _Part, records: OrderedBatch, operator_index: int) -> None:
        if not records:
            return
        key_hashes, (ticks, due_hashes) = hash_keys(records.batch.keys)[0], get_due_keys(records)
        key_groups = get_key_groups(key_hashes, self._key_group_count)
        order = np.lexsort([due_hashes, ticks, key_groups])
        _, starts, counts = np.unique(key_groups[order], return_index=True, return_counts=True)
        firsts, ends = order[starts], starts + counts
        rows, _ = self.store.find_rows(key_hashes[firsts], np.full(len(starts), part.encode_id(), np.uint64))
        self.store.write(DUE_COLUMN, rows, ticks[firsts])
        self.store.write("due_hash", rows, due_hashes[firsts].astype(np.int64))
        self.store.write("last_tick", rows, ticks[order[ends - 1]])
        self.store.write("part", rows, part.encode_id())
        self.store.write("count", rows, counts)
        grouped = records.take_records(order).remove_input_mark(operator_index)
        chunks = encode_chunks(grouped, part.input_index, list(zip(starts.tolist(), ends.tolist(), strict=True)))
        self.store.write_bytes("records", rows, list(map(encode_message, chunks)))
