"""The limit that a coordinator sets for its job's background downloads. See journal/download-feedback.md."""

import math

import msgspec

READ_BYTES = 2 << 20  # A concurrency counts reads of this size.
MAX_CONCURRENCY = 16  # of one state store


class DownloadLimit(msgspec.Struct, frozen=True, array_like=True):
    """For a download of the mean size. It applies to a prefetch, and to the values that a restore does not need yet."""

    concurrency: float = MAX_CONCURRENCY
    request_rate: float = math.inf  # per second
    # A repeated read lengthens the queue of a slow host, so only a restore that has delayed no checkpoint may.
    allows_hedging: bool = True
    allows_lag: bool = True  # False while the job is late: see CorePacer
