"""Keeps cores free for the busy workers of a node that also has many small ones. See journal/crowded-nodes.md.

The kernel shares cores equally among runnable threads. When a hundred small jobs start their epochs together, a busy
worker therefore gets almost nothing until they have finished, and its one thread cannot use the idle cores afterwards.
"""

import asyncio
import math
import os
import time
from collections.abc import Callable, Mapping
from contextlib import suppress

import psutil

from streamscale.cluster.agent.node import Worker
from streamscale.cluster.agent.threads import list_thread_ids
from streamscale.cluster.time_slices import iterate_in_time_slices

_INTERVAL_S = 3.0  # every job has an epoch in this time
# With fewer workers, equal shares delay none of them by much.
_MIN_WORKERS_PER_CORE = 2
# In cores. A worker below it can still finish an epoch's work after the others have finished theirs.
_BUSY_LOAD = 0.25
# Of the protected cores, unless the node as a whole is busier.
_PROTECTED_UTILIZATION = 0.85
_MAX_CONFINED_UTILIZATION = 0.95
# Per interval. Workers that lack cores use less than they need, so their earlier load is remembered.
_SMALL_DEMAND_DECAY = 0.95


def divide_cores(loads: Mapping[int, float], core_count: int, small_demand: float = 0.0) -> tuple[int, set[int]]:
    """Return the number of protected cores, and the workers that must not use them. loads is in cores, by process ID.

    The workers with the highest loads may use all cores, as long as the protected cores alone could carry them.
    More may if the other cores could not carry the rest. small_demand is what the workers that are not busy need.
    """
    utilization = min(1.0, max(_PROTECTED_UTILIZATION, sum(loads.values()) / core_count))
    busy_loads = [min(load, utilization) for load in loads.values() if load >= _BUSY_LOAD]
    protected_count = min(math.ceil(sum(busy_loads) / utilization), core_count - 1)
    small_load, confined_pids = _sum_small_loads(loads), set[int]()
    # A worker with a backlog takes all that it can get, which must not leave the others too little.
    confined_fraction = (core_count - protected_count) * _MAX_CONFINED_UTILIZATION / max(small_demand, small_load, 1e-9)
    free_load = max(protected_count * utilization, sum(loads.values()) - small_load * confined_fraction)
    for pid in sorted(loads, key=loads.__getitem__, reverse=True) if protected_count else ():
        if loads[pid] >= _BUSY_LOAD or 0 < loads[pid] <= free_load:
            free_load -= loads[pid]
        else:
            confined_pids.add(pid)
    return protected_count, confined_pids


def _sum_small_loads(loads: Mapping[int, float]) -> float:
    return sum(load for load in loads.values() if load < _BUSY_LOAD)


async def protect_busy_workers(list_workers: Callable[[], list[Worker]], interval_s: float = _INTERVAL_S) -> None:
    cpu_times_s: dict[int, float] = {}
    affinities: dict[int, list[int]] = {}  # by process ID, unless the worker may use all cores
    measured_at_s, small_demand = time.monotonic(), 0.0
    while True:
        await asyncio.sleep(interval_s)
        cores = sorted(os.sched_getaffinity(0))
        pids = [worker.process.pid for worker in list_workers() if worker.process.pid]
        previous_times_s, previous_at_s, measured_at_s = cpu_times_s, measured_at_s, time.monotonic()
        cpu_times_s = await _read_cpu_times_s(pids if len(pids) > _MIN_WORKERS_PER_CORE * len(cores) else [])
        # A new worker keeps all cores until its load is known.
        loads = {
            pid: (cpu_s - previous_times_s[pid]) / (measured_at_s - previous_at_s)
            for pid, cpu_s in cpu_times_s.items()
            if pid in previous_times_s
        }
        small_demand = max(_sum_small_loads(loads), _SMALL_DEMAND_DECAY * small_demand)
        protected_count, confined_pids = divide_cores(loads, len(cores), small_demand)
        previous_affinities, affinities = affinities, dict.fromkeys(confined_pids, cores[protected_count:])
        async for pid in iterate_in_time_slices(pids):
            if affinities.get(pid) != previous_affinities.get(pid):
                _set_affinity(pid, affinities.get(pid, cores))


async def _read_cpu_times_s(pids: list[int]) -> dict[int, float]:
    times_s = {}
    async for pid in iterate_in_time_slices(pids):
        with suppress(psutil.NoSuchProcess):
            times_s[pid] = sum(psutil.Process(pid).cpu_times()[:2])
    return times_s


def _set_affinity(pid: int, cores: list[int]) -> None:
    for thread_id in list_thread_ids(pid):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread_id, cores)
