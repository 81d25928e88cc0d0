import asyncio
import os
import subprocess
import sys
from contextlib import ExitStack
from types import SimpleNamespace

from streamscale.cluster.agent.node import CROWDED_WORKERS_PER_SLOT
from streamscale.cluster.agent.priority import lower_worker_priority

PROGRAM = "import sys, threading; threading.Thread(target=sys.stdin.read).start(); print(flush=True)"


def list_thread_priorities(process):
    thread_ids = map(int, os.listdir(f"/proc/{process.pid}/task"))
    return [(os.getpriority(os.PRIO_PROCESS, each), os.sched_getscheduler(each)) for each in thread_ids]


async def test_workers_yield_to_the_agent_only_on_a_crowded_node():
    with ExitStack() as stack:
        command = [sys.executable, "-c", PROGRAM]
        server, process = (
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            for _ in range(2)
        )
        assert server.stdout.readline() and process.stdout.readline()
        initial = list_thread_priorities(process)
        workers = [SimpleNamespace(process=process)] * CROWDED_WORKERS_PER_SLOT
        task = asyncio.create_task(lower_worker_priority(lambda: workers, server.pid, slot_count=1))
        await asyncio.sleep(0.3)
        assert list_thread_priorities(process) == initial
        workers.append(SimpleNamespace(process=SimpleNamespace(pid=None)))
        await task
        expected = [(min(19, initial[0][0] + 15), os.SCHED_BATCH)] * 2
        assert list_thread_priorities(process) == list_thread_priorities(server) == expected
