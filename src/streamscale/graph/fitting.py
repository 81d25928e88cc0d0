"""The rules for fitting forward groups to limited disks and slots, shared by the policy and the scheduler."""

import heapq
import math
from collections.abc import Iterable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

# State is placed up to this fraction of a disk. The rest covers uneven key groups, uncommitted overlays and growth.
DISK_FILL_LIMIT = 0.85
# State that has grown to this fraction of a disk is moved or split.
DISK_OVERLOAD_LIMIT = 0.92
_SMALL_KEY_GROUP_SLOTS = 0.15
_MIN_DIVISIBLE_KEY_GROUP_COUNT = 5  # per subtask


def count_subtasks_for_state(state_bytes: float, disk_bytes: float, limit: float = DISK_FILL_LIMIT) -> int:
    """Return the lowest parallelism at which a subtask's state fills at most limit of a disk."""
    return math.ceil(state_bytes / (limit * disk_bytes))


def select_large_key_groups(key_group_bytes: NDArray[np.int64], disk_bytes: float) -> NDArray[np.int64]:
    """Return the key groups that exceed the margin of a disk of disk_bytes, largest first."""
    key_groups = np.flatnonzero(key_group_bytes > (1 - DISK_FILL_LIMIT) * disk_bytes)
    return key_groups[np.argsort(-key_group_bytes[key_groups], kind="stable")]


def assign_to_smallest_subtasks(sizes: Iterable[int], parallelism: int) -> list[int]:
    """Return, for each of sizes in turn, the index of the subtask that has the lowest total so far."""
    heap = [(0, index) for index in range(parallelism)]
    return [heapq.heapreplace(heap, (heap[0][0] + size, heap[0][1]))[1] for size in sizes]


def count_subtasks_for_key_groups(key_group_bytes: NDArray[np.int64], disk_bytes: float) -> int:
    """Return the lowest parallelism at which the key groups that exceed a disk's margin fit, assigned largest first."""
    sizes = key_group_bytes[select_large_key_groups(key_group_bytes, disk_bytes)].tolist()
    for count in range(1, len(sizes)):
        totals = sorted(sizes[:count])
        if all(
            heapq.heapreplace(totals, totals[0] + size) + size <= DISK_FILL_LIMIT * disk_bytes for size in sizes[count:]
        ):
            return count
    return len(sizes)


def is_group_divisible(busy_slots: float, max_key_group_slots: float, key_groups_per_subtask: float) -> bool:
    """Return whether a group's subtasks can get chosen shares of its load. Only key groups with load count.

    A few large key groups among many do not prevent that, since balancing gives them to subtasks with full shares.
    """
    has_many = key_groups_per_subtask >= _MIN_DIVISIBLE_KEY_GROUP_COUNT and max_key_group_slots <= busy_slots / 3
    return bool(has_many or max_key_group_slots <= _SMALL_KEY_GROUP_SLOTS)


def iterate_bottleneck_first(
    start: Mapping[str, int], requested: Mapping[str, int], loads: Mapping[str, float]
) -> Iterator[str]:
    """Yield the group that gets each subtask from start up to requested: the one with the most load per subtask."""
    queue = [(-loads[name] / count, name, count) for name, count in start.items() if count < requested[name]]
    heapq.heapify(queue)
    while queue:
        _, name, count = heapq.heappop(queue)
        yield name
        if count + 1 < requested[name]:
            heapq.heappush(queue, (-loads[name] / (count + 1), name, count + 1))
