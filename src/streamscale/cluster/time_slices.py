"""Lets a long loop share the event loop with lease renewals and requests."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

# A submission takes about 16 iterations of the event loop, and each runs one slice of every long loop.
TIME_SLICE_S = 0.002
# Paced items come in batches of this duration. One at a time, each would start with cold processor caches.
BATCH_INTERVAL_S = 0.2

Item = TypeVar("Item")


async def iterate_in_time_slices(items: Iterable[Item], interval_s: float = 0.0) -> AsyncIterator[Item]:
    """Yield items, on average at most one every interval_s, and let other tasks run after each TIME_SLICE_S."""
    started_s = resumed_s = time.monotonic()
    for index, item in enumerate(items):
        now_s = time.monotonic()
        ahead_s = started_s + index * interval_s - now_s
        if ahead_s > BATCH_INTERVAL_S or now_s - resumed_s > TIME_SLICE_S:
            await asyncio.sleep(ahead_s if ahead_s > BATCH_INTERVAL_S else 0)
            resumed_s = time.monotonic()
        yield item
