from collections import Counter

import numpy as np
import pytest

from streamscale.records.grouping import group_identities


@pytest.mark.parametrize("hash_shift", [0, 50], ids=["equal-high-bits", "distinct-high-bits"])
@pytest.mark.parametrize("tag_count", [1, 3])
@pytest.mark.parametrize("element_count", [0, 1, 1000])
def test_elements_are_grouped_by_identity_in_their_order(hash_shift, tag_count, element_count):
    generator = np.random.default_rng(0)
    hashes = generator.integers(0, 20, element_count, np.uint64) << np.uint64(hash_shift)
    tags = generator.integers(0, tag_count, element_count, np.uint64)
    identities = list(zip(hashes.tolist(), tags.tolist(), strict=True))

    grouping = group_identities(hashes, tags)
    group_indexes = grouping.compute_group_indexes()
    distinct = [identities[index] for index in grouping.get_first_indexes()]
    assert sorted(zip(distinct, grouping.sizes.tolist(), strict=True)) == sorted(Counter(identities).items())
    assert [distinct[index] for index in group_indexes] == identities
    assert grouping.order.tolist() == np.argsort(group_indexes, kind="stable").tolist()
    expected_ranks = [identities[:index].count(identity) for index, identity in enumerate(identities)]
    assert grouping.rank_occurrences(group_indexes).tolist() == expected_ranks


def test_sorted_groups_follow_their_first_elements():
    hashes = np.array([9, 5, 9, 7, 5, 9], np.uint64) << np.uint64(32)
    grouping = group_identities(hashes, np.zeros(len(hashes), np.uint64)).sort_groups()
    assert grouping.order.tolist() == [0, 2, 5, 1, 4, 3]
    assert grouping.compute_group_indexes().tolist() == [0, 1, 0, 2, 1, 0]
