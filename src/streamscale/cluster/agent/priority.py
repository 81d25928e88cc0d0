"""Keeps the agent responsive among hundreds of workers, by lowering their priority."""

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress

from streamscale.cluster.agent.node import CROWDED_WORKERS_PER_SLOT, Worker
from streamscale.cluster.agent.threads import list_thread_ids

# The kernel then weighs the agent like 28 workers.
_NICENESS_INCREMENT = 15
_INTERVAL_S = 0.25


async def lower_worker_priority(
    list_workers: Callable[[], list[Worker]], fork_server_pid: int, slot_count: int
) -> None:
    """Wait until the node is crowded, and then lower all workers for good, so that they stay equal to each other."""
    while len(list_workers()) <= CROWDED_WORKERS_PER_SLOT * slot_count:
        await asyncio.sleep(_INTERVAL_S)
    niceness = os.getpriority(os.PRIO_PROCESS, 0) + _NICENESS_INCREMENT
    # Later workers inherit the fork server's values. The second pass finds what started during the first.
    for _ in range(2):
        for pid in [fork_server_pid, *(worker.process.pid for worker in list_workers())]:
            if pid:
                _lower_threads(pid, niceness)
        await asyncio.sleep(_INTERVAL_S)


def _lower_threads(pid: int, niceness: int) -> None:
    """With SCHED_BATCH, a worker that the agent wakes does not take its core."""
    for thread_id in list_thread_ids(pid):
        with suppress(OSError):  # The thread has exited.
            os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
            os.sched_setscheduler(thread_id, os.SCHED_BATCH, os.sched_param(0))
