"""Slows a process group, as a CPU quota or a busy hypervisor does."""

import threading
from collections.abc import Callable

THROTTLE_PERIOD_S = 0.1


class Throttle:
    """From start to stop, it lets the processes run for the fraction speed of each period."""

    def __init__(self, pause: Callable[[], None], resume: Callable[[], None], speed: float) -> None:
        self._pause, self._resume, self._speed = pause, resume, speed
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run_periods, name="throttle", daemon=True)

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        self._stopped.set()
        self._thread.join()

    def _run_periods(self) -> None:
        while not self._stopped.wait(THROTTLE_PERIOD_S * self._speed):
            self._pause()
            self._stopped.wait(THROTTLE_PERIOD_S * (1 - self._speed))
            self._resume()
