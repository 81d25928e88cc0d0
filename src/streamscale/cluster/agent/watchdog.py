"""Kills a worker that hangs, is stopped or exhausts the node's memory, so that the other jobs keep running."""

import asyncio
import itertools
import re
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from os import getpid
from pathlib import Path

from streamscale.backoff import compute_backoff_s
from streamscale.cluster.agent.node import Worker
from streamscale.cluster.agent.threads import read_thread_state
from streamscale.cluster.records import ProgramRef
from streamscale.engine.worker.memory import read_anonymous_bytes

_INTERVAL_S = 0.25
# A CPU limiter that alternates SIGSTOP and SIGCONT lets the worker run between these checks.
_MAX_STOPPED_CHECK_COUNT = 4
# The hang timeout doubles after each kill, in case the job's code is only slow.
_MAX_HANG_TIMEOUT_MULTIPLE = 16
# The rest is the margin for what workers allocate between two checks.
_USABLE_MEMORY_FRACTION = 0.9
# A worker between long epochs is measured at every such check.
_IDLE_CHECK_COUNT = 12
# Workers copy shared pages slowly, so their amount is measured again only after this many checks.
_SHARED_MEMORY_CHECK_COUNT = 240
_PROPORTIONAL_ANONYMOUS_KIB = re.compile(rb"^Pss_Anon:\s+(\d+)", re.MULTILINE)


async def watch_workers(
    list_workers: Callable[[], list[Worker]], fork_server_pid: int, memory_bytes: int, hang_timeout_s: float
) -> None:
    hang_counts = Counter[ProgramRef]()
    stopped_counts = Counter[bytes]()
    shared_sizes: dict[int, int] = {}
    for check_index in itertools.count():
        await asyncio.sleep(_INTERVAL_S)
        workers = {worker.process.pid: worker for worker in list_workers() if worker.process.pid}
        for worker in workers.values():
            _check_progress(worker, hang_timeout_s, hang_counts)
        active = {pid: worker for pid, worker in workers.items() if not worker.is_between_epochs}
        stopped_counts = _check_stopped(active, stopped_counts)
        if check_index % _SHARED_MEMORY_CHECK_COUNT == 0:
            shared_sizes.clear()
        if workers:
            server_bytes = read_anonymous_bytes(fork_server_pid)
            for pid, worker in (active if check_index % _IDLE_CHECK_COUNT else workers).items():
                worker.account.memory_bytes = max(0, read_anonymous_bytes(pid) - server_bytes)
            sizes = {pid: server_bytes + worker.account.memory_bytes for pid, worker in workers.items()}
            sizes |= {getpid(): read_anonymous_bytes(getpid()), fork_server_pid: server_bytes}
            await _check_memory(workers, sizes, shared_sizes, memory_bytes)


def _check_progress(worker: Worker, hang_timeout_s: float, hang_counts: Counter[ProgramRef]) -> None:
    process = worker.process
    if process.address and not worker.is_deployed:
        return  # A worker sends nothing between its hello and its first Deploy.
    timeout_s = compute_backoff_s(
        1 + hang_counts[worker.program], hang_timeout_s, _MAX_HANG_TIMEOUT_MULTIPLE * hang_timeout_s
    )
    if process.add_silence(_INTERVAL_S) > timeout_s and not process.is_killed:
        hang_counts[worker.program] += 1
        process.kill(f"made no progress for {timeout_s:g} s", dumps_traceback=True)


def _check_stopped(workers: dict[int, Worker], previous_counts: Counter[bytes]) -> Counter[bytes]:
    """Return, for each result of _read_stop_signature, the number of consecutive checks that have seen it."""
    counts = Counter[bytes]()
    for pid, worker in workers.items():
        if signature := _read_stop_signature(pid):
            counts[signature] = previous_counts[signature] + 1
            if counts[signature] == _MAX_STOPPED_CHECK_COUNT:
                worker.process.kill_stopped()
    return counts


def _read_stop_signature(pid: int) -> bytes:
    """Return a value that changes whenever the process runs, or b"" unless a signal has stopped it."""
    if read_thread_state(pid, pid) == b"T":
        with suppress(OSError):
            return b"%d %s" % (pid, Path(f"/proc/{pid}/schedstat").read_bytes())
    return b""


async def _check_memory(
    workers: dict[int, Worker], anonymous_sizes: dict[int, int], shared_sizes: dict[int, int], memory_bytes: int
) -> None:
    """anonymous_sizes count the fork server's pages in each process. shared_sizes keeps the excess, by process ID."""
    limit_bytes = memory_bytes * _USABLE_MEMORY_FRACTION
    estimated_bytes = sum([size - shared_sizes.get(pid, 0) for pid, size in anonymous_sizes.items()])
    if estimated_bytes <= limit_bytes or any(worker.process.is_killed for worker in workers.values()):
        return
    # The exact sizes take a millisecond each.
    sizes = await asyncio.to_thread(lambda: {pid: _read_proportional_bytes(pid) for pid in anonymous_sizes})
    shared_sizes.update((pid, max(0, anonymous_sizes[pid] - size)) for pid, size in sizes.items())
    if sum(sizes.values()) > limit_bytes:
        pid = max(workers, key=sizes.__getitem__)
        workers[pid].process.kill(
            f"exhausted the node's memory: it used {sizes[pid] >> 20} of {memory_bytes >> 20} MiB", dumps_traceback=True
        )


def _read_proportional_bytes(pid: int) -> int:
    with suppress(OSError), open(f"/proc/{pid}/smaps_rollup", "rb") as file:
        if match := _PROPORTIONAL_ANONYMOUS_KIB.search(file.read()):
            return int(match[1]) << 10
    return read_anonymous_bytes(pid)
