import heapq

import pytest

from streamscale.autoscaler.partitions import compute_partition_skew


@pytest.mark.parametrize("hot_ratio", [1, 2, 5, 9.5, 30])
@pytest.mark.parametrize("partition_count", [2, 16, 64])
def test_skew_is_that_of_assigning_the_largest_partitions_first(partition_count, hot_ratio):
    loads = [hot_ratio] + [1] * (partition_count - 1)
    for parallelism in range(1, partition_count + 1):
        totals = [0.0] * parallelism
        for load in loads:
            heapq.heapreplace(totals, totals[0] + load)
        skew = compute_partition_skew(partition_count, parallelism, hot_ratio / sum(loads))
        assert skew == pytest.approx(max(totals) * parallelism / sum(loads))


def test_source_whose_only_active_partition_has_all_records():
    assert compute_partition_skew(8, 4, 1.0) == 4
