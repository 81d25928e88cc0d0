"""Virtual time, with callbacks that run at the first step boundary at or after their time."""

import heapq
import itertools
from collections.abc import Callable


class VirtualClock:
    def __init__(self) -> None:
        self.now_s = 0.0
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._sequence_numbers = itertools.count()

    def call_at(self, time_s: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (time_s, next(self._sequence_numbers), callback))

    def advance_to(self, now_s: float) -> None:
        self.now_s = now_s
        while self._timers and self._timers[0][0] <= now_s:
            heapq.heappop(self._timers)[2]()
