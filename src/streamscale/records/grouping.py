"""Groups the equal elements of arrays by one sort, from which every per-group and per-element index follows."""

from typing import NamedTuple

import numpy as np

from streamscale.graph.key_groups import mix_integers
from streamscale.records.batch import Array


class Grouping(NamedTuple):
    order: Array  # the indexes of all elements, group after group, and ascending within a group
    starts: Array  # for each group, its first index into order
    sizes: Array  # for each group, the number of its elements

    def get_first_indexes(self) -> Array:
        """Return, for each group, the index of its first element."""
        return self.order.take(self.starts)

    def sort_groups(self) -> "Grouping":
        """Return the same groups in the order of their first elements."""
        old_indexes = np.full(len(self.order), -1)
        old_indexes[self.get_first_indexes()] = np.arange(len(self.starts))
        old_indexes = old_indexes.compress(old_indexes >= 0)
        sizes = self.sizes.take(old_indexes)
        starts = sizes.cumsum() - sizes
        shifts = (self.starts.take(old_indexes) - starts).repeat(sizes)
        return Grouping(self.order.take(shifts + np.arange(len(self.order))), starts, sizes)

    def compute_group_indexes(self) -> Array:
        """Return, for each element, the index of its group."""
        is_later_start = np.zeros(len(self.order), np.intp)
        is_later_start[self.starts[1:]] = 1
        return scatter_rows(is_later_start.cumsum(out=is_later_start), self.order)

    def rank_occurrences(self, group_indexes: Array) -> Array:
        """Return, for each element, the number of earlier elements in its group."""
        ranks = invert_permutation(self.order)
        ranks -= self.starts.take(group_indexes)
        return ranks


def group_identities(hashes: Array, tags: Array) -> Grouping:
    """Group the equal (hash, tag) pairs of two uint64 arrays.

    The sort ignores the low len(hashes).bit_length() bits. Pairs that differ only there need a second, slower sort.
    """
    # On small arrays, count_nonzero is several times faster than ndarray.any, which is a ufunc reduction.
    has_tags = np.count_nonzero(tags) > 0
    # Sorting values, with the element's index in their low bits, is several times faster than argsort.
    index_mask = np.uint64(2 ** len(hashes).bit_length() - 1)
    packed = (hashes ^ mix_integers(tags) if has_tags else hashes) & ~index_mask
    packed |= np.arange(len(hashes), dtype=np.uint64)
    packed.sort()
    columns = [tags, hashes] if has_tags else [hashes]
    grouping = _split_at_changes(columns, (packed & index_mask).view(np.int64))
    high_bits = packed.take(grouping.starts) | index_mask
    if np.count_nonzero(high_bits[1:] == high_bits[:-1]):
        # Distinct identities have the same high bits, so their elements may be interleaved.
        return _split_at_changes(columns, np.lexsort(columns))
    return grouping


def scatter_rows(column: Array, destinations: Array) -> Array:
    """Return an array that has row i of column at destinations[i], which is a permutation."""
    result = np.empty(column.shape, column.dtype)
    result[destinations] = column
    return result


def invert_permutation(order: Array) -> Array:
    return scatter_rows(np.arange(len(order)), order)


def _split_at_changes(columns: list[Array], order: Array) -> Grouping:
    is_boundary = np.zeros(len(order) + 1, bool)
    is_boundary[0] = is_boundary[-1] = True
    for column in columns:
        values = column.take(order)
        is_boundary[1:-1] |= values[1:] != values[:-1]
    (boundaries,) = is_boundary.nonzero()
    return Grouping(order, boundaries[:-1], boundaries[1:] - boundaries[:-1])
