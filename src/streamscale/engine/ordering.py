"""The total order of an epoch's records, which is independent of parallelism.

Records sort by position and then by derivation path. A position is (source, partition, offset),
(merge key, source) for a source that merges by event time, or the firing time for a record that a
window or timer produced when the watermark reached it. A path has one column per level; a
missing level is 0 for all records. Levels are numbered from operator indexes so that, in ascending
order, they hold the input index of each merge (most downstream first) and then each operator's
emission rank (most upstream first).
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import ArrayLike

from streamscale.engine.batch import Array, Batch, concatenate_batches
from streamscale.engine.grouping import group_identities, invert_permutation, scatter_rows
from streamscale.engine.lazy_column import LazyColumn
from streamscale.graph.key_groups import hash_keys
from streamscale.graph.spec import MAX_SOURCE_COUNT
from streamscale.graph.watermark import FIRING_HASH_BITS, TICKS_PER_MS, compute_firing_order, compute_tick

_OFFSET_BITS = 45
_SOURCE_SHIFT = 59
MAX_OFFSET = 2**_OFFSET_BITS - 1
MAX_PARTITION_COUNT = 2 ** (_SOURCE_SHIFT - _OFFSET_BITS)
_FIRED_POSITION_BASE = np.uint64((MAX_SOURCE_COUNT << _SOURCE_SHIFT) + 2 ** (_SOURCE_SHIFT - 1))
_LEVELS_PER_OPERATOR = 3
# A merge key has this many bits for the rank among the records of one series that have equal merge times.
MERGE_RANK_BITS = 17
SOURCE_BITS = 64 - _SOURCE_SHIFT
MERGE_TIME_SHIFT = SOURCE_BITS + MERGE_RANK_BITS
# Below it, two levels for each time merge keep the order of arrival among the records whose positions it has lowered.
_ARRIVAL_LEVEL = -(2**16)
# The next levels have the partition index and the offset of a merged record.
_LOCATION_LEVEL = -(2**15)
_HIGH_INDEX_LEVEL = _LOCATION_LEVEL - 1
_LOCATION_INDEX_BITS = 63 - _OFFSET_BITS
_READ_LOCATION = 2**63  # set for a merged source record, but not for a result that a time merge has positioned
# The least significant levels, which never decide the order: by how much a record's reached time trails its position,
_LAG_LEVEL = 2**15
# and the tick and the firing order of a result that a time merge will receive.
_TICK_LEVEL, _FIRING_LEVEL = _LAG_LEVEL + 1, _LAG_LEVEL + 2
_LIMIT_LEVEL = _LAG_LEVEL + 3  # in a time merge: the complement of the record's highest position


@dataclass(slots=True)
class OrderedBatch:
    batch: Batch
    positions: Array
    paths: dict[int, Array]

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

    def take_records(self, selection: Array) -> "OrderedBatch":
        """Return the records at the given indexes, or those where a boolean mask is true."""
        batch = Batch(self.batch.keys, self.batch.times_ms, self.batch.lazy_columns).take(selection)
        assert batch.input_indexes is not None
        return self._attach_order(batch, batch.input_indexes)

    def compute_order(self) -> Array:
        """Return the indexes that sort the records."""
        # The stable algorithm merges the sorted runs that senders deliver.
        order = np.argsort(self.positions, kind="stable")
        if self.paths and not _is_increasing(self.positions.take(order)):
            order = np.lexsort([*(self.paths[level] for level in sorted(self.paths, reverse=True)), self.positions])
        return order

    def sort_records(self) -> "OrderedBatch":
        if _is_increasing(self.positions):
            return self
        batch, order = self.batch, self.compute_order()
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
            derived.paths[operator_index * _LEVELS_PER_OPERATOR + 2] = _rank_emissions(indexes)
        return derived

    def mark_input(self, operator_index: int, input_index: int) -> "OrderedBatch":
        """Record through which input the records reach an operator."""
        if input_index == 0:
            return self
        paths = {**self.paths, -operator_index: np.full(len(self), input_index, np.uint64)}
        return OrderedBatch(self.batch, self.positions, paths)

    def mark_results(self, selection: Array | slice, operator_index: int, max_delay_ms: int) -> None:
        """Give the selected records, which the operator's windows or timers have just emitted, their ticks."""
        ticks, firing_order = self._get_level(_TICK_LEVEL).copy(), self._get_level(_FIRING_LEVEL).copy()
        ticks[selection] = compute_tick(np.maximum(0, self.batch.times_ms[selection] + max_delay_ms), operator_index)
        firing_order[selection] = compute_firing_order(hash_keys(self.batch.keys[selection])[0])
        self.paths = self.paths | {_TICK_LEVEL: ticks, _FIRING_LEVEL: firing_order}

    def get_result_ticks(self) -> Array:
        """Return the ticks of mark_results, and 0 for other records."""
        return self._get_level(_TICK_LEVEL).view(np.int64)

    def get_due_keys(self) -> tuple[Array, Array]:
        """Return the tick and the firing hash of each record, after position_for_merge."""
        ticks, merge_times_ms = self.get_result_ticks(), (self.positions >> MERGE_TIME_SHIFT).view(np.int64)
        return np.where(ticks > 0, ticks, compute_tick(merge_times_ms)), self._get_firing_hashes() * (ticks > 0)

    def limit_positions(self, max_positions: Array) -> "OrderedBatch":
        """Set upper bounds for position_for_merge."""
        if not np.count_nonzero(complements := np.maximum(self._get_level(_LIMIT_LEVEL), ~max_positions)):
            return self
        return OrderedBatch(self.batch, self.positions, self.paths | {_LIMIT_LEVEL: complements})

    def position_for_merge(self, epoch: int, operator_index: int) -> "OrderedBatch":
        """Return the records, which a time merge received in epoch, in the order of its output.

        A marked result moves to its tick. A record at its upper bound becomes like a source record there.
        """
        times_ms, operator_indexes = np.divmod(self.get_result_ticks(), TICKS_PER_MS)
        is_result, max_positions = operator_indexes > 0, ~self._get_level(_LIMIT_LEVEL)
        positions = np.where(is_result, times_ms.view(np.uint64) << MERGE_TIME_SHIFT, self.positions)
        reached_times_ms = np.where(is_result, times_ms - 1, self.get_reached_times_ms())
        is_lowered = positions >= max_positions
        paths = self._build_result_paths(operator_indexes * ~is_lowered)
        if paths.pop(_LIMIT_LEVEL, None) is not None:
            paths[_TICK_LEVEL] = self._get_level(_TICK_LEVEL) * ~is_lowered
            paths[_ARRIVAL_LEVEL - 2 * operator_index - 1] = is_lowered * np.uint64(epoch)
            paths[_ARRIVAL_LEVEL - 2 * operator_index] = is_lowered * self.positions
        merged = OrderedBatch(self.batch, np.minimum(positions, max_positions), paths)
        merged.set_reached_times(np.minimum(reached_times_ms, (max_positions >> MERGE_TIME_SHIFT).view(np.int64)))
        return merged

    def locate_record(self, index: int) -> tuple[int, int, int] | None:
        """Return a record's (source index, partition index, offset), or None if it derives from a window or timer."""
        position = int(self.positions[index])
        if (source_index := position >> _SOURCE_SHIFT) == MAX_SOURCE_COUNT:
            return None
        if _LOCATION_LEVEL in self.paths and (location := int(self.paths[_LOCATION_LEVEL][index])):
            if location < _READ_LOCATION:
                return None
            low_bits = (location >> _OFFSET_BITS) % 2**_LOCATION_INDEX_BITS
            high_bits = int(self.paths[_HIGH_INDEX_LEVEL][index]) if _HIGH_INDEX_LEVEL in self.paths else 0
            return position % 2**SOURCE_BITS, high_bits << _LOCATION_INDEX_BITS | low_bits, location & MAX_OFFSET
        return source_index, (position >> _OFFSET_BITS) % MAX_PARTITION_COUNT, position & MAX_OFFSET

    def get_reached_times_ms(self) -> Array:
        """Return the event time that the input had reached at each record. No record of an unmerged source has one."""
        is_fired = self.positions >> np.uint64(_SOURCE_SHIFT) == MAX_SOURCE_COUNT
        merge_times_ms = self.positions >> np.uint64(MERGE_TIME_SHIFT)
        fired_times_ms = (self.positions - _FIRED_POSITION_BASE).view(np.int64) // TICKS_PER_MS
        times_ms: Array = np.where(is_fired, fired_times_ms.view(np.uint64), merge_times_ms)
        return (times_ms - self.paths[_LAG_LEVEL] if _LAG_LEVEL in self.paths else times_ms).view(np.int64)

    def get_watermarks_ms(self, max_delay_ms: int) -> Array:
        """Return the watermark at each record. At a result, others of the same time may still follow."""
        is_read = self.positions >> np.uint64(_SOURCE_SHIFT) != MAX_SOURCE_COUNT
        return np.asarray(self.get_reached_times_ms() - np.where(is_read, max_delay_ms, 1))

    def set_reached_times(self, times_ms: Array) -> None:
        """Set the results of get_reached_times_ms, without changing the order."""
        if np.count_nonzero(lags_ms := (self.get_reached_times_ms() - times_ms).view(np.uint64)):
            self.paths = self.paths | {_LAG_LEVEL: self.paths.get(_LAG_LEVEL, 0) + lags_ms}

    def _build_result_paths(self, operator_indexes: Array) -> dict[int, Array]:
        """Return paths that are the same whether the watermark or a record has fired a result. 0 marks no result."""
        is_result, paths = operator_indexes > 0, {}
        for level, column in self.paths.items():
            is_upstream = (-operator_indexes <= level) & (level < operator_indexes * _LEVELS_PER_OPERATOR + 2)
            paths[level] = column * ~(is_result & (is_upstream | (level < _LOCATION_LEVEL)))
        for index in np.unique(operator_indexes[is_result]).tolist():
            level = index * _LEVELS_PER_OPERATOR
            paths[level] = np.where(operator_indexes == index, paths[_FIRING_LEVEL], paths.get(level, 0))
        locations = operator_indexes.view(np.uint64) << FIRING_HASH_BITS | self._get_firing_hashes()
        return paths | {
            _LOCATION_LEVEL: np.where(is_result, locations, np.maximum(self._get_level(_LOCATION_LEVEL), 1))
        }

    def _get_firing_hashes(self) -> Array:
        return self._get_level(_FIRING_LEVEL) >> np.uint64(64 - FIRING_HASH_BITS)

    def _get_level(self, level: int) -> Array:
        return self.paths[level] if level in self.paths else np.zeros(len(self), np.uint64)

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
    merge_keys: Array,
) -> OrderedBatch:
    """Like order_source_records, but by (merge key, source, partition, offset), for any number of partitions."""
    indexes = np.array(partition_indexes, np.uint64).repeat(np.asarray(record_counts, np.intp))
    positions = merge_keys.view(np.uint64) << SOURCE_BITS | source_index
    paths = {_LOCATION_LEVEL: indexes << _OFFSET_BITS | np.asarray(offsets, np.int64).view(np.uint64) | _READ_LOCATION}
    if max(partition_indexes) >> _LOCATION_INDEX_BITS:
        paths[_HIGH_INDEX_LEVEL] = indexes >> _LOCATION_INDEX_BITS
    return OrderedBatch(Batch(batch.keys, batch.times_ms, batch.columns), positions, paths)


def order_fired_records(batch: Batch, operator_index: int, are_timers: bool = False) -> OrderedBatch:
    """Order window results or timers, whose (time, key) pairs are distinct, as a Watermark covers them."""
    hashes, tags = hash_keys(batch.keys)
    level = operator_index * _LEVELS_PER_OPERATOR
    # A timer follows what its operator has derived from results of the same time.
    positions = compute_tick(batch.times_ms, operator_index * are_timers).astype(np.uint64) + _FIRED_POSITION_BASE
    return OrderedBatch(batch, positions, {level: compute_firing_order(hashes), level + 1: tags})


def count_source_records(records: OrderedBatch, source_index: int) -> int:
    """Return how many of records derive from the source."""
    source_indexes = records.positions >> np.uint64(_SOURCE_SHIFT)
    if _LOCATION_LEVEL in records.paths:
        merged_indexes = records.positions & np.uint64(2**SOURCE_BITS - 1)
        merged_indexes[records.paths[_LOCATION_LEVEL] < _READ_LOCATION] = MAX_SOURCE_COUNT
        source_indexes = np.where(records.paths[_LOCATION_LEVEL], merged_indexes, source_indexes)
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


def _rank_emissions(input_indexes: Array) -> Array:
    """Return, for each output record, the number of earlier ones that derive from the same input record."""
    identities = input_indexes.astype(np.uint64) << np.uint64(32)  # group_identities sorts by the high bits
    grouping = group_identities(identities, np.zeros(len(identities), np.uint64))
    return grouping.rank_occurrences(grouping.compute_group_indexes()).view(np.uint64)


def _take_column(batch: Batch, name: str, indexes: Array) -> Array:
    return batch[name].take(indexes, axis=0)


def _is_increasing(values: Array) -> bool:
    return not np.count_nonzero(values[1:] <= values[:-1])
