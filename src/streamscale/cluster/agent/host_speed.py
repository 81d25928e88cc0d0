"""Measures the share of the time in which the node's host lets it run. See journal/lasting-speeds.md."""

import asyncio
import operator
import os
import time
from collections import deque
from collections.abc import Callable, Set
from contextlib import closing
from typing import NamedTuple

import psutil

from streamscale.thread_times import BusyClock

_PROBE_INTERVAL_S = 0.01
# A shorter delay of the probe can be the time that an idle virtual core takes to wake.
_MIN_STOP_S = 0.01
_SAMPLE_INTERVAL_S = 0.25
_WINDOW_S = 1.0


class HostTimes(NamedTuple):
    """Counters. The first two are means over the cores that the node may use."""

    steal_s: float
    running_s: float
    stopped_s: float  # in which the agent did not run although it was due, and did not wait for a core
    elapsed_s: float
    core_indexes: Set[int] = frozenset()


def compute_host_speed(start: HostTimes, end: HostTimes) -> float:
    """Steal time is exact. Stops reveal a host that reports none, or that freezes the node."""
    steal_s, running_s, stopped_s, elapsed_s = map(operator.sub, end[:4], start[:4])
    # The steal time of a mostly idle node is the delay of its wake-ups, which does not grow with its load.
    steal_fraction = steal_s / max(steal_s + running_s, elapsed_s / 2)
    return round(max(0.01, 1 - max(steal_fraction, stopped_s / elapsed_s)), 2)


class HostSpeedMeter:
    def __init__(self) -> None:
        self.speed = 1.0  # in about the last second

    async def run(self, has_workers: Callable[[], bool]) -> None:
        """Run it on the agent's event loop."""
        with closing(BusyClock()) as clock:
            history, stopped_s = deque([_read_host_times(0.0)]), 0.0
            while True:
                # Without core waits, the node's own workers would seem to stop it.
                if has_workers() and clock.measures_core_waits:
                    stopped_s += await _measure_stops_s(clock)
                else:
                    await asyncio.sleep(_SAMPLE_INTERVAL_S)
                history.append(latest := _read_host_times(stopped_s))
                if latest.core_indexes != history[0].core_indexes:  # The counters of other cores are not comparable.
                    history = deque([latest])
                    continue
                while latest.elapsed_s - history[1].elapsed_s >= _WINDOW_S:
                    history.popleft()
                self.speed = compute_host_speed(history[0], latest)


async def _measure_stops_s(clock: BusyClock) -> float:
    """Return the time for which the node is stopped in the next _SAMPLE_INTERVAL_S."""
    end_s, stopped_s = time.monotonic() + _SAMPLE_INTERVAL_S, 0.0
    previous_s = clock.read_times().busy_s - time.process_time()
    while time.monotonic() < end_s:
        await asyncio.sleep(_PROBE_INTERVAL_S)
        idle_s = clock.read_times().busy_s - time.process_time()
        if (delay_s := idle_s - previous_s - _PROBE_INTERVAL_S) >= _MIN_STOP_S:
            stopped_s += delay_s + _PROBE_INTERVAL_S / 2  # on average, the stop began in the middle of the sleep
        previous_s = idle_s
    return stopped_s


def _read_host_times(stopped_s: float) -> HostTimes:
    all_cores, indexes = psutil.cpu_times(percpu=True), os.sched_getaffinity(0)
    # A container's /proc/stat can number its cores differently.
    cores = [core for index, core in enumerate(all_cores) if index in indexes] or all_cores
    running_s = sum(core.user + core.nice + core.system + core.irq + core.softirq for core in cores)
    steal_s = sum(core.steal for core in cores)
    return HostTimes(steal_s / len(cores), running_s / len(cores), stopped_s, time.monotonic(), indexes)
