"""The watermark of an operator. It is stored in checkpoints."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.key_groups import Hashes

NO_WATERMARK_MS = -(2**62)
END_OF_TIME_MS = 2**57  # A window or timer with a later time has no position in the order of records.
# Results with equal due times fire in the order of the low bits of their key hashes. Key groups are chosen by the
# high bits, so every worker has a share of any range.
FIRING_HASH_BITS = 32
FIRING_HASH_COUNT = 1 << FIRING_HASH_BITS


class Watermark(NamedTuple):
    """Covers the windows and timers that are due before time_ms, or at it with a firing hash below hash_bound."""

    time_ms: int = NO_WATERMARK_MS
    hash_bound: int = FIRING_HASH_COUNT

    @property
    def complete_time_ms(self) -> int:
        """The latest time that is covered for every key."""
        return self.time_ms - (self.hash_bound < FIRING_HASH_COUNT)

    def select_covered(self, due_times_ms: NDArray[np.int64], key_hashes: Hashes) -> NDArray[np.bool_]:
        """Return a mask of the windows or timers that the watermark covers."""
        is_below_bound = key_hashes & np.uint64(FIRING_HASH_COUNT - 1) < np.uint64(self.hash_bound)
        return np.asarray(due_times_ms < self.time_ms + is_below_bound)


def compute_firing_order(key_hashes: Hashes) -> Hashes:
    """Return the values by which results with equal due times sort. Their high bits are the firing hash."""
    return key_hashes << np.uint64(64 - FIRING_HASH_BITS) | key_hashes >> np.uint64(FIRING_HASH_BITS)


# By operator name. An absent operator has Watermark().
Watermarks = dict[str, Watermark]
