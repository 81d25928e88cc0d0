"""Which held records of one input a time merge releases, and in which order. See journal/time-merge.md.

Records leave in the order of their ticks. If the source records did not arrive in time order, that can contradict the
order in which a key's records, or all source records, have arrived. The earlier record then moves forward.
"""

import numpy as np

from streamscale.engine.batch import Array
from streamscale.engine.grouping import invert_permutation
from streamscale.engine.ordering import SOURCE_BITS, OrderedBatch
from streamscale.graph.key_groups import hash_keys
from streamscale.graph.watermark import Watermark, compute_tick


def get_due_keys(records: OrderedBatch) -> tuple[Array, Array]:
    """Return the tick and the firing hash of each record."""
    ticks = records.get_result_ticks()
    return np.where(ticks > 0, ticks, compute_tick(records.get_reached_times_ms())), records.get_firing_hashes()


def select_due(records: OrderedBatch, watermark: Watermark) -> Array:
    return watermark.select_covered(*get_due_keys(records))


def select_released(records: OrderedBatch, watermark: Watermark) -> Array:
    """Return a mask of the due records and their predecessors. records are in the order of their arrival."""
    is_released, sequences, count = select_due(records, watermark), _list_sequences(records), 0
    while count < (count := int(is_released.sum())):
        for indexes, sequence_ids in sequences:
            next_released_ids = np.minimum.accumulate(np.where(is_released[indexes], sequence_ids, len(records))[::-1])
            is_released[indexes] = next_released_ids[::-1] == sequence_ids
    return is_released


def order_released(records: OrderedBatch) -> OrderedBatch:
    """Return records, which are in the order of their arrival, with the positions that they have in the merge."""
    merged, sequences = records.position_results(), _list_sequences(records)
    reached_times_ms = merged.get_reached_times_ms()
    while any(_restore_sequences(merged, *each) for each in sequences):
        pass
    merged.set_reached_times(reached_times_ms)
    return merged


def _list_sequences(records: OrderedBatch) -> list[tuple[Array, Array]]:
    """Return record indexes with ascending sequence IDs: one sequence of all source records, and one for each key."""
    (source_indexes,) = (records.get_result_ticks() == 0).nonzero()
    key_ids = np.unique(hash_keys(records.batch.keys)[0], return_inverse=True)[1]
    key_order = key_ids.argsort(kind="stable")
    return [(source_indexes, np.zeros_like(source_indexes)), (key_order, key_ids[key_order])]


def _restore_sequences(records: OrderedBatch, indexes: Array, sequence_ids: Array) -> bool:
    """Lower the positions of the records that sort after a successor, and return whether there were any."""
    ranks = invert_permutation(records.compute_order())[indexes]
    is_inverted = (ranks[1:] < ranks[:-1]) & (sequence_ids[1:] == sequence_ids[:-1])
    for sequence_id in np.unique(sequence_ids[1:][is_inverted]):
        reversed_indexes = indexes[slice(*sequence_ids.searchsorted([sequence_id, sequence_id + 1]))][::-1]
        keys, steps = (
            (records.positions[reversed_indexes] >> SOURCE_BITS).view(np.int64),
            np.arange(len(reversed_indexes)),
        )
        lowered_keys = np.minimum.accumulate(keys + steps) - steps
        records.positions += max(0, -int(lowered_keys[-1])) << SOURCE_BITS
        records.positions[reversed_indexes] -= (keys - lowered_keys).view(np.uint64) << SOURCE_BITS
    return bool(is_inverted.any())
