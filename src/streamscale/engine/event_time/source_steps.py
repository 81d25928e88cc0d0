"""A reader's part of the in-band watermarks: the lowest time that its series have reached at each merge time.

Each argument series_times_ms has, for every series that is not idle, the merge times of its last taken record and
of its pending ones. A record holds the watermark until its series' next one, or for idle_timeout_ms of event time.
"""

from collections.abc import Sequence

import numpy as np

from streamscale.records.batch import Array
from streamscale.records.ordering import MAX_MERGE_TIME_MS


def compute_lowest_times_ms(series_times_ms: Sequence[Array], idle_timeout_ms: int, end_ms: int) -> tuple[Array, Array]:
    """Return ReaderSteps.merge_times_ms up to end_ms, and ReaderSteps.lowest_times_ms."""
    holds = [np.full((2, 1), MAX_MERGE_TIME_MS)]  # the columns are (start, end)
    for times_ms in series_times_ms:
        count = int(times_ms.searchsorted(end_ms, "right"))
        starts_ms, next_ms = times_ms[:count], np.append(times_ms[1 : count + 1], MAX_MERGE_TIME_MS)[:count]
        holds.append(np.stack([starts_ms, np.minimum(next_ms, starts_ms + idle_timeout_ms)])[:, starts_ms < next_ms])
    starts_ms, ends_ms = np.concatenate(holds, axis=1)
    merge_times_ms = np.unique(np.minimum(end_ms, np.concatenate([[0], starts_ms, ends_ms])))
    order = ends_ms.argsort(kind="stable")
    lowest_ms = np.minimum.accumulate(starts_ms[order][::-1])[::-1]
    return merge_times_ms, lowest_ms[ends_ms[order].searchsorted(merge_times_ms, "right")]


def find_crossing_time_ms(series_times_ms: Sequence[Array], idle_timeout_ms: int, limit_ms: int) -> int:
    """Return the first merge time at which the lowest time exceeds limit_ms.

    A series without a later record holds the watermark within limit_ms, so the result is then MAX_MERGE_TIME_MS.
    """
    crossing_ms = limit_ms + 1
    for times_ms in series_times_ms:
        if (count := int(times_ms.searchsorted(limit_ms, "right"))) == len(times_ms):
            return MAX_MERGE_TIME_MS
        if count:
            crossing_ms = max(crossing_ms, min(int(times_ms[count - 1]) + idle_timeout_ms, int(times_ms[count])))
    return crossing_ms
