"""The keys of synthetic records: a Zipf distribution split into partitions, and re-keying."""

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.key_groups import Hashes
from streamscale.scenario.curve import Floats
from streamscale.scenario.seeds import derive_seed

Integers = NDArray[np.int64]

# The key that set_hot_key sends events to. It is in partition 0.
HOT_KEY = 0
# The most frequent keys of each partition have exact weights. The others use the integral of the density,
# which is within 0.2% of each exact weight for exponents up to 1.2 and needs no table.
HEAD_LENGTH = 8


class KeyDistribution:
    """Key k, from 0 to key_count - 1, has weight (k + 1) ** -exponent and is in partition k % partition_count."""

    def __init__(self, key_count: int, partition_count: int, exponent: float) -> None:
        self._partition_count = partition_count
        self._exponent = exponent
        partitions = np.arange(partition_count)
        self._lengths = np.maximum(0, -((partitions - key_count) // partition_count))
        head_keys = partitions[:, None] + partition_count * np.arange(HEAD_LENGTH)
        head_sums = np.cumsum(np.where(head_keys < key_count, (head_keys + 1.0) ** -exponent, 0), axis=1)
        tail_ends = np.maximum(self._lengths, HEAD_LENGTH)
        tail_start = self._integrate_density(np.add(partitions, 1 + partition_count * (HEAD_LENGTH - 0.5)))
        tail_end = self._integrate_density(partitions + 1 + partition_count * (tail_ends - 0.5))
        self._weights = head_sums[:, -1] + (tail_end - tail_start)
        self._tail_origins = tail_start - head_sums[:, -1]
        head_shares = head_sums / np.where(self._weights > 0, self._weights, 1)[:, None]
        self._head_shares = head_shares[:, -1].copy()
        self._head_bounds = (partitions[:, None] + head_shares).ravel()
        self.partition_shares: Floats = self._weights / self._weights.sum()

    def sample_keys(self, partitions: Integers, uniforms: Floats) -> Integers:
        """Return, for each partition, its key at the given quantile."""
        is_head = uniforms < self._head_shares[partitions]
        integrals = self._tail_origins[partitions] + uniforms * self._weights[partitions]
        # Head records are outside the domain of the inverse; their results are overwritten.
        with np.errstate(all="ignore"):
            positions = (self._invert_integral(integrals) - (partitions + 1)) / self._partition_count + 0.5
            indexes = positions.astype(np.int64)
        head = np.flatnonzero(is_head)
        head_partitions = partitions[head]
        found = np.searchsorted(self._head_bounds, head_partitions + uniforms[head], "right")
        indexes[head] = found - head_partitions * HEAD_LENGTH
        indexes = np.maximum(np.minimum(indexes, self._lengths[partitions] - 1), 0)
        return np.asarray(partitions + self._partition_count * indexes)

    def _integrate_density(self, ranks: Floats) -> Floats:
        power = 1 - self._exponent
        return (np.log(ranks) if abs(power) < 1e-6 else ranks**power / power) / self._partition_count

    def _invert_integral(self, integrals: Floats) -> Floats:
        power = 1 - self._exponent
        if abs(power) < 1e-6:
            return np.exp(integrals * self._partition_count)
        return np.asarray((integrals * (self._partition_count * power)) ** (1 / power))


def rekey(keys: Integers, record_ids: Hashes, operator: str, input_key_count: int, key_count: int) -> Integers:
    """Map keys below input_key_count onto all of an operator's key_count keys.

    With fewer output keys the result depends on the key alone, so a hot key stays hot. With more, each
    input key is split by record ID.
    """
    split_count = -(-key_count // input_key_count)
    if split_count > 1:
        keys = keys + input_key_count * (record_ids % np.uint64(split_count)).view(np.int64)
    return (keys + derive_seed(0, operator) % key_count) % key_count
