"""The skew that whole partitions cause among the subtasks of a source."""

import math

# A partition with less than this multiple of the others' mean rate differs from them by noise.
_MIN_HOT_RATIO = 1.5


def compute_partition_skew(partition_count: int, parallelism: int, hot_share: float) -> float:
    """Return the busiest subtask's load over the mean. One partition has hot_share of it, and the others are equal."""
    other_count = partition_count - 1
    if parallelism == 1 or not other_count or hot_share * other_count <= _MIN_HOT_RATIO * (1 - hot_share):
        return math.ceil(partition_count / parallelism) * parallelism / partition_count
    other_share = (1 - hot_share) / other_count
    # The number of other partitions with which the hot one's subtask would have the mean load.
    joined_count = max((1 / parallelism - hot_share) / other_share, 0.0) if other_share else 0.0
    return parallelism * min(
        max(hot_share + count * other_share, math.ceil((other_count - count) / (parallelism - 1)) * other_share)
        for count in (math.floor(joined_count), math.ceil(joined_count))
    )
