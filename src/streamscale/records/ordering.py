"""The total order of an epoch's records, which is independent of parallelism.

Records sort by position and then by derivation path. A position is (source, partition, offset),
(merge key, source) for a source that merges by event time, or the firing time for a record that a
window or timer produced when the watermark reached it. The results of an in-band watermark precede
the records of the merge time at which they became due. A path has one column per level; a
missing level is 0 for all records. Levels are numbered from operator indexes so that, in ascending
order, they hold each operator's firing order, emission rank and branch rank (most upstream first).
The operator at which two paths diverge therefore decides their order for all operators below it.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import ArrayLike

from streamscale.graph.key_groups import hash_keys
from streamscale.graph.spec import MAX_SOURCE_COUNT
from streamscale.graph.watermark import compute_firing_order
from streamscale.records.batch import Array, Batch, concatenate_batches, slice_batch
from streamscale.records.grouping import group_identities, invert_permutation, scatter_rows
from streamscale.records.lazy_column import LazyColumn

_OFFSET_BITS = 45
_SOURCE_SHIFT = 59
MAX_OFFSET = 2**_OFFSET_BITS - 1
MAX_PARTITION_COUNT = 2 ** (_SOURCE_SHIFT - _OFFSET_BITS)
_FIRED_POSITION_BASE = np.uint64((MAX_SOURCE_COUNT << _SOURCE_SHIFT) + 2 ** (_SOURCE_SHIFT - 1))
_LEVELS_PER_OPERATOR = 4
_RANK_OFFSET, _BRANCH_OFFSET = 2, 3  # among an operator's levels, after the two of order_fired_records
# A position has this many bits for the rank among the records of one series that have equal merge times.
MERGE_RANK_BITS = 17
_SOURCE_BITS = 64 - _SOURCE_SHIFT
# The most significant levels. They have the partition index and the offset of a merged record.
_LOCATION_LEVEL = -(2**15)
_HIGH_INDEX_LEVEL = _LOCATION_LEVEL - 1
# Above them, the rank and the source index of a record whose rank does not fit its position.
_HIGH_RANK_LEVEL = _HIGH_INDEX_LEVEL - 1
# Below them, the former position and the operator index of a result of an in-band watermark.
_RESULT_POSITION_LEVEL, _RESULT_OPERATOR_LEVEL = _LOCATION_LEVEL + 1, _LOCATION_LEVEL + 2
MAX_MERGE_TIME_MS = (MAX_SOURCE_COUNT << _SOURCE_SHIFT >> (_SOURCE_BITS + MERGE_RANK_BITS)) - 1
_LOCATION_INDEX_BITS = 63 - _OFFSET_BITS
# The least significant levels, which never decide the order: the operator index and the firing order of the window or
# timer from which a record derives.
_ORIGIN_LEVEL, _FIRING_LEVEL = 2**15, 2**15 + 1
_SIDE_LEVEL = _FIRING_LEVEL + 1  # 1 on the right input of a join


@dataclass(slots=True)
class OrderedBatch:
    batch: Batch
    positions: Array
    paths: dict[int, Array]
    is_exclusive: bool = False  # has_exclusive_records needs no check. A derived batch does not inherit it.

    def __len__(self) -> int:
        return len(self.positions)

    def permute_records(self, order: Array) -> "OrderedBatch":
        """Return the records at the indexes in order, which is a permutation made of a few ascending runs.

        It scatters the records, which reads each cache line once. A gather would read it once per run.
        """
        scatter = partial(scatter_rows, destinations=invert_permutation(order))
        columns = {
            name: column.take_rows(order) if isinstance(column, LazyColumn) else scatter(self.batch[name])
            for name, column in self.batch.lazy_columns.items()
        }
        paths = {level: scatter(column) for level, column in self.paths.items()}
        batch = Batch(scatter(self.batch.keys), scatter(self.batch.times_ms), columns)
        return OrderedBatch(batch, scatter(self.positions), paths)

    def slice_records(self, start: int, end: int) -> "OrderedBatch":
        paths = {level: column[start:end] for level, column in self.paths.items()}
        return OrderedBatch(slice_batch(self.batch, start, end), self.positions[start:end], paths)

    def sort_records(self) -> "OrderedBatch":
        if _is_increasing(self.positions):
            return self
        # The stable algorithm merges the sorted runs that senders deliver.
        order = np.argsort(self.positions, kind="stable")
        if self.paths and not _is_increasing(self.positions.take(order)):
            order = np.lexsort([*(self.paths[level] for level in sorted(self.paths, reverse=True)), self.positions])
        batch = self.batch
        columns = {
            name: column.take_rows(order)
            if isinstance(column, LazyColumn)
            else partial(_take_column, batch, name, order)
            for name, column in batch.lazy_columns.items()
        }
        return self._attach_order(Batch(batch.keys.take(order), batch.times_ms.take(order), columns), order)

    def order_output(self, output: Batch, operator_index: int) -> "OrderedBatch":
        """Order the output that an operator's function derived from self.batch."""
        if not isinstance(output, Batch):
            raise TypeError(f"the batch function returned {type(output).__name__}; expected Batch")
        if output.input_indexes is None:
            if output.keys is not self.batch.keys:
                raise ValueError(
                    "the returned batch must derive from the input by take, repeat, with_columns or select"
                )
            return OrderedBatch(output, self.positions, self.paths)
        indexes = output.input_indexes % max(len(self), 1)
        derived = self._attach_order(output, indexes)
        if not _is_increasing(indexes):
            derived.paths[operator_index * _LEVELS_PER_OPERATOR + _RANK_OFFSET] = _rank_emissions(indexes)
        return derived

    def mark_branch(self, operator_index: int, branch_rank: int) -> "OrderedBatch":
        """Record through which edge the records leave an operator. See compute_branch_ranks."""
        if branch_rank == 0:
            return self
        level = operator_index * _LEVELS_PER_OPERATOR + _BRANCH_OFFSET
        paths = {**self.paths, level: np.full(len(self), branch_rank, np.uint64)}
        return OrderedBatch(self.batch, self.positions, paths)

    def mark_right_side(self) -> "OrderedBatch":
        return OrderedBatch(self.batch, self.positions, self.paths | {_SIDE_LEVEL: np.ones(len(self), np.uint64)})

    def get_join_sides(self) -> Array:
        """Return 0 for each record of a join's left input, and 1 for each of its right."""
        return self.paths.get(_SIDE_LEVEL, np.zeros(len(self), np.uint64))

    def remove_join_sides(self) -> None:
        self.paths = {level: column for level, column in self.paths.items() if level != _SIDE_LEVEL}

    def mark_results(self, selection: Array | slice, operator_index: int) -> None:
        """Record that the operator's windows or timers have emitted the selected records, under their current keys."""
        operator_indexes, firing_orders = map(np.copy, self.get_result_origins())
        operator_indexes[selection] = operator_index
        firing_orders[selection] = compute_firing_order(hash_keys(self.batch.keys[selection])[0])
        self.paths = self.paths | {_ORIGIN_LEVEL: operator_indexes, _FIRING_LEVEL: firing_orders}

    def get_result_origins(self) -> tuple[Array, Array]:
        """Return the operator index and the firing order of each record from mark_results, or 0 for both."""
        zeros = np.zeros(len(self), np.uint64)
        return self.paths.get(_ORIGIN_LEVEL, zeros), self.paths.get(_FIRING_LEVEL, zeros)

    def set_step_positions(self, merge_times_ms: Array, operator_index: int) -> None:
        """Move the operator's fired records before the source records of merge_times_ms. They sort by time there."""
        operator_indexes = np.full(len(self), operator_index, np.uint64)
        self.paths = self.paths | {_RESULT_POSITION_LEVEL: self.positions, _RESULT_OPERATOR_LEVEL: operator_indexes}
        self.positions = merge_times_ms.view(np.uint64) << np.uint64(_SOURCE_BITS + MERGE_RANK_BITS)

    def get_step_positions(self) -> tuple[Array, Array]:
        """Return each record's merge time, and the time of its result, or MAX_MERGE_TIME_MS for a source record."""
        positions = self.paths.get(_RESULT_POSITION_LEVEL, np.zeros(len(self), np.uint64))
        result_times_ms = np.where(positions, (positions - _FIRED_POSITION_BASE).view(np.int64), MAX_MERGE_TIME_MS)
        return (self.positions >> np.uint64(_SOURCE_BITS + MERGE_RANK_BITS)).view(np.int64), result_times_ms

    def locate_record(self, index: int) -> tuple[int, int, int] | None:
        """Return a record's (source index, partition index, offset), or None if it derives from a window or timer."""
        position = int(self.positions[index])
        if (source_index := position >> _SOURCE_SHIFT) == MAX_SOURCE_COUNT:
            return None
        if _RESULT_POSITION_LEVEL in self.paths and self.paths[_RESULT_POSITION_LEVEL][index]:
            return None
        if _LOCATION_LEVEL in self.paths and (location := int(self.paths[_LOCATION_LEVEL][index])):
            low_bits = (location >> _OFFSET_BITS) % 2**_LOCATION_INDEX_BITS
            high_bits = int(self.paths[_HIGH_INDEX_LEVEL][index]) if _HIGH_INDEX_LEVEL in self.paths else 0
            if _HIGH_RANK_LEVEL in self.paths:
                position = int(self.paths[_HIGH_RANK_LEVEL][index]) or position
            return position % 2**_SOURCE_BITS, high_bits << _LOCATION_INDEX_BITS | low_bits, location & MAX_OFFSET
        return source_index, (position >> _OFFSET_BITS) % MAX_PARTITION_COUNT, position & MAX_OFFSET

    def get_firing_times_ms(self) -> Array:
        """Return the times of the windows or timers of records that derive from order_fired_records."""
        return np.asarray((self.positions - _FIRED_POSITION_BASE).view(np.int64))

    def _attach_order(self, batch: Batch, indexes: Array) -> "OrderedBatch":
        paths = {level: column.take(indexes) for level, column in self.paths.items()}
        return OrderedBatch(Batch(batch.keys, batch.times_ms, batch.lazy_columns), self.positions.take(indexes), paths)


def order_source_records(
    batch: Batch, source_index: int, partition_indexes: list[int], record_counts: ArrayLike, offsets: ArrayLike
) -> OrderedBatch:
    """The batch has record_counts[i] consecutive records of the partition partition_indexes[i]."""
    bases = np.array([source_index << _SOURCE_SHIFT | index << _OFFSET_BITS for index in partition_indexes], np.uint64)
    positions = bases.repeat(np.asarray(record_counts, np.intp))
    positions |= np.asarray(offsets, np.int64).view(np.uint64)
    return OrderedBatch(Batch(batch.keys, batch.times_ms, batch.columns), positions, {})


def order_merged_records(
    batch: Batch,
    source_index: int,
    partition_indexes: list[int],
    record_counts: ArrayLike,
    offsets: ArrayLike,
    merge_times_ms: Array,
    ranks: Array,
) -> OrderedBatch:
    """Like order_source_records, but by (merge key, source, partition, offset), for any number of partitions."""
    indexes = np.array(partition_indexes, np.uint64).repeat(np.asarray(record_counts, np.intp))
    low_bits, time_shift = ranks.view(np.uint64) << _SOURCE_BITS | source_index, _SOURCE_BITS + MERGE_RANK_BITS
    positions = merge_times_ms.view(np.uint64) << time_shift | np.minimum(low_bits, 2**time_shift - 1)
    # The top bit tells it from the 0 of a record without this level.
    paths = {_LOCATION_LEVEL: indexes << _OFFSET_BITS | np.asarray(offsets, np.int64).view(np.uint64) | 1 << 63}
    if low_bits.max() >> time_shift:
        paths[_HIGH_RANK_LEVEL] = low_bits * (low_bits >> time_shift > 0)
    if max(partition_indexes) >> _LOCATION_INDEX_BITS:
        paths[_HIGH_INDEX_LEVEL] = indexes >> _LOCATION_INDEX_BITS
    return OrderedBatch(Batch(batch.keys, batch.times_ms, batch.columns), positions, paths)


def order_fired_records(batch: Batch, operator_index: int) -> OrderedBatch:
    """Order window results or timers, whose (time, key) pairs are distinct, as a Watermark covers them."""
    hashes, tags = hash_keys(batch.keys)
    level = operator_index * _LEVELS_PER_OPERATOR
    positions = batch.times_ms.astype(np.uint64) + _FIRED_POSITION_BASE
    return OrderedBatch(batch, positions, {level: compute_firing_order(hashes), level + 1: tags})


def count_source_records(records: OrderedBatch, source_index: int) -> int:
    """Return how many of records derive from the source."""
    source_indexes = records.positions >> np.uint64(_SOURCE_SHIFT)
    if _LOCATION_LEVEL in records.paths:
        high_ranks = records.paths.get(_HIGH_RANK_LEVEL, np.uint64(0))
        merged_indexes = np.where(high_ranks, high_ranks, records.positions) & np.uint64(2**_SOURCE_BITS - 1)
        source_indexes = np.where(records.paths[_LOCATION_LEVEL], merged_indexes, source_indexes)
    if _RESULT_POSITION_LEVEL in records.paths:
        source_indexes = source_indexes[records.paths[_RESULT_POSITION_LEVEL] == 0]
    return int(np.count_nonzero(source_indexes == source_index))


def count_fired_records(records: OrderedBatch, operator_index: int) -> int:
    """Return how many of records derive from the operator's windows or timers."""
    return int(np.count_nonzero(records.paths.get(operator_index * _LEVELS_PER_OPERATOR, ())))


def concatenate_ordered(parts: Sequence[OrderedBatch | None]) -> OrderedBatch | None:
    """Return the records of all parts, or None if there are none."""
    present = [part for part in parts if part]
    if len(present) <= 1:
        return present[0] if present else None
    paths = {
        level: np.concatenate([part.paths.get(level, np.zeros(len(part), np.uint64)) for part in present])
        for level in {level for part in present for level in part.paths}
    }
    positions = np.concatenate([part.positions for part in present])
    return OrderedBatch(concatenate_batches([part.batch for part in present]), positions, paths)


def append_fired_records(emitted: OrderedBatch | None, fired: OrderedBatch, operator_index: int) -> OrderedBatch | None:
    """Join an operator's output for its input records and that of the timers which its watermark fired afterwards.

    A fired record that would sort before an emitted one of its key continues the emission ranks of the key's last.
    """
    if not emitted or emitted.positions.max() < fired.positions.min():
        return concatenate_ordered([emitted, fired])
    emitted, fired = emitted.sort_records(), fired.sort_records()
    joined = concatenate_ordered([emitted, fired])
    assert joined is not None
    last_indexes = {key: index for index, key in enumerate(emitted.batch.keys.tolist())}
    previous_indexes = np.array([last_indexes.get(key, -1) for key in fired.batch.keys.tolist()])
    is_early = (previous_indexes >= 0) & (emitted.positions[previous_indexes] >= fired.positions)
    indexes = np.arange(len(joined))
    indexes[len(emitted) :][is_early] = previous_indexes[is_early]
    output, level = joined._attach_order(joined.batch, indexes), operator_index * _LEVELS_PER_OPERATOR + _RANK_OFFSET
    output.paths[level] = output.paths.get(level, 0) + _rank_emissions(indexes)
    output.paths |= {level: column for level, column in joined.paths.items() if level >= _ORIGIN_LEVEL}
    return output


def _rank_emissions(input_indexes: Array) -> Array:
    """Return, for each output record, the number of earlier ones that derive from the same input record."""
    identities = input_indexes.astype(np.uint64) << np.uint64(32)  # group_identities sorts by the high bits
    grouping = group_identities(identities, np.zeros(len(identities), np.uint64))
    return grouping.rank_occurrences(grouping.compute_group_indexes()).view(np.uint64)


def _take_column(batch: Batch, name: str, indexes: Array) -> Array:
    return batch[name].take(indexes, axis=0)


def _is_increasing(values: Array) -> bool:
    return not np.count_nonzero(values[1:] <= values[:-1])
