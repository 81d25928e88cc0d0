"""The time of a run as bench sees it."""

import asyncio
import math
import time


class RunTimer:
    def __init__(self) -> None:
        # Unix time; set once every job runs.
        self.start_time_s = math.inf

    def get_time_s(self) -> float:
        return time.time() - self.start_time_s

    async def sleep_until(self, time_s: float) -> None:
        while (remaining_s := time_s - self.get_time_s()) > 0:
            await asyncio.sleep(remaining_s)
