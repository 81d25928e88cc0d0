"""Selects the survivors that take over a forward group's lost key groups. See journal/restore-spread.md."""

import math

import numpy as np
from numpy.typing import NDArray

from streamscale.scheduler.layout import Floats, Indexes

# Each receiver of a lost subtask's key groups reads its segments, so only as many take part as keep their growth
# below this fraction, and their download below these bytes, which one core restores in a fraction of a second.
MAX_SURVIVOR_GROWTH = 0.03
_MAX_RECEIVED_BYTES = 32 << 20


def count_receivers(lost_subtask_count: float, lost_bytes: float, survivor_count: int) -> int:
    return min(
        survivor_count, math.ceil(max(lost_subtask_count / MAX_SURVIVOR_GROWTH, lost_bytes / _MAX_RECEIVED_BYTES))
    )


def select_receivers(
    receiver_count: int,
    receiver_bytes: float,
    node_indexes: Indexes,
    loads: Floats,
    is_overloaded: NDArray[np.bool_],
    added_bytes: Floats,
    free_bytes: Floats,
) -> Indexes:
    """Return the indexes of receiver_count survivors, such that the node which downloads the most gets the least.

    node_indexes, loads and is_overloaded are by survivor. added_bytes, which a node downloads for other groups, and
    free_bytes are by node. Survivors without disk space come last, and overloaded ones before them.
    """
    order = np.lexsort((loads, node_indexes))
    ranks = np.empty(len(order))
    ranks[order] = np.arange(len(order)) - node_indexes[order].searchsorted(node_indexes[order])
    node_bytes = added_bytes[node_indexes] + (ranks + 1) * receiver_bytes
    is_full = node_bytes > free_bytes[node_indexes] + 0.5
    return np.lexsort((loads, node_bytes, is_overloaded, is_full))[:receiver_count]
