import asyncio
import os
import subprocess
import sys
from contextlib import ExitStack
from types import SimpleNamespace
from unittest import mock

import pytest

from streamscale.cluster.agent import core_affinity
from streamscale.cluster.agent.core_affinity import divide_cores, protect_busy_workers
from streamscale.cluster.agent.priority import list_thread_ids

PROGRAM = "import sys, threading; threading.Thread(target=sys.stdin.read).start(); print(flush=True)"


@pytest.mark.parametrize(
    ("busy_loads", "small_count", "expected_count"),
    [([], 300, 0), ([0.3], 300, 1), ([0.8], 250, 1), ([1.0], 200, 1), ([0.6, 0.6], 200, 2), ([0.9] * 4, 20, 3)],
)
def test_both_sets_of_cores_can_carry_their_workers(busy_loads, small_count, expected_count):
    loads = dict(enumerate(busy_loads + [0.01] * small_count))
    protected_count, confined_pids = divide_cores(loads, 4)
    assert protected_count == expected_count
    assert bool(confined_pids) == bool(busy_loads)
    assert all(loads[pid] == 0.01 for pid in confined_pids)
    assert sum(loads[pid] for pid in confined_pids) <= 0.86 * (4 - protected_count)
    if 0 < protected_count < 3:
        assert sum(loads[pid] for pid in loads.keys() - confined_pids) <= max(0.86 * protected_count, *busy_loads)


def test_workers_with_backlogs_do_not_take_the_cores_that_the_others_need():
    """The small workers needed two cores until three others began to catch up."""
    loads = dict(enumerate([1.0] * 3 + [0.005] * 200))
    protected_count, confined_pids = divide_cores(loads, 4, small_demand=2.0)
    assert protected_count == 3
    assert len(confined_pids) == pytest.approx(0.95 / 2.0 * 200, abs=1)


def test_single_core_is_not_divided():
    assert divide_cores({1: 0.7, 2: 0.01, 3: 0.01}, 1) == (0, set())


async def test_all_threads_follow_a_change_of_load():
    cores = os.sched_getaffinity(0)
    with ExitStack() as stack:
        command = [sys.executable, "-c", PROGRAM]
        processes = [
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            for _ in range(2)
        ]
        assert all(process.stdout.readline() for process in processes)
        workers = [SimpleNamespace(process=process) for process in processes]
        divide = stack.enter_context(mock.patch.object(core_affinity, "divide_cores", return_value=(0, set())))
        stack.callback(asyncio.create_task(protect_busy_workers(lambda: workers, interval_s=0.01)).cancel)
        for confined in (*processes, None):
            divide.return_value = (len(cores) - 1, {confined.pid} if confined else set())
            expected = [{max(cores)} if process is confined else cores for process in processes for _ in range(2)]
            async with asyncio.timeout(30):
                while [
                    os.sched_getaffinity(key) for each in processes for key in list_thread_ids(each.pid)
                ] != expected:
                    await asyncio.sleep(0.01)
