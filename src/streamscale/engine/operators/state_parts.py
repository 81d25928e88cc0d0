"""Divides a batch by key, so that an operator needs only a part of its stored values at a time."""

from collections.abc import Iterator

import numpy as np

from streamscale.engine.operators.base import StatefulOperator
from streamscale.engine.operators.batch_state import compute_identities
from streamscale.engine.state.value_files import split_by_size
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_key_groups, hash_keys
from streamscale.records.grouping import group_identities
from streamscale.records.ordering import OrderedBatch


def split_by_ownership(
    records: OrderedBatch, operator_index: int, own_key_groups: KeyGroupMask
) -> tuple[OrderedBatch | None, OrderedBatch | None]:
    """Return the records of own_key_groups, and the others, whose state arrives while those are processed."""
    is_own = own_key_groups.take(get_key_groups(hash_keys(records.batch.keys)[0], len(own_key_groups)))
    if is_own.all() or not is_own.any():
        return (records, None) if is_own.any() else (None, records)
    own, other = (records.batch.take(np.flatnonzero(is_selected)) for is_selected in (is_own, ~is_own))
    return records.order_output(own, operator_index), records.order_output(other, operator_index)


def split_by_state_size(
    operator: StatefulOperator, records: OrderedBatch, operator_index: int, max_bytes: int
) -> Iterator[OrderedBatch]:
    """Yield parts whose keys have max_bytes of state, plus one value at most. A key's records stay in order in one."""
    if len(records) * operator.store.max_value_bytes <= max_bytes:
        yield records
        return
    hashes, tags = compute_identities(records.batch.keys, operator.compute_window_ends_ms(records.batch))
    grouping = group_identities(hashes, tags)
    first_indexes = grouping.get_first_indexes()
    sizes = operator.store.measure_values(hashes.take(first_indexes), tags.take(first_indexes))
    if len(parts := split_by_size(sizes, max_bytes)) == 1:
        yield records
        return
    bounds = np.append(0, grouping.sizes.cumsum())
    for part in parts:
        indexes = np.sort(grouping.order[bounds[part.start] : bounds[part.stop]])
        yield records.order_output(records.batch.take(indexes), operator_index)
