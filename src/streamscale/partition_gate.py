"""Injects a network partition without root.

A process tree started with STREAMSCALE_PARTITION_FILE=PATH is partitioned while PATH exists: its frames
are held, as TCP would hold them, and its connection attempts and store requests time out. Only `bench`
and tests set the variable; without it the gate is inert. See journal/partition-injection.md.
"""

import asyncio
import os
import time

PARTITION_FILE_VARIABLE = "STREAMSCALE_PARTITION_FILE"
POLL_INTERVAL_S = 0.02

_next_check_s = 0.0
_is_partitioned = False


def is_partitioned() -> bool:
    global _next_check_s, _is_partitioned
    now_s = time.monotonic()
    if now_s >= _next_check_s:
        path = os.environ.get(PARTITION_FILE_VARIABLE)
        _is_partitioned = path is not None and os.path.exists(path)
        _next_check_s = now_s + POLL_INTERVAL_S
    return _is_partitioned


def block_while_partitioned(timeout_s: float) -> None:
    """Block the thread until the partition ends. Raise TimeoutError after timeout_s."""
    deadline_s = time.monotonic() + timeout_s
    while is_partitioned():
        if time.monotonic() >= deadline_s:
            raise TimeoutError(f"no reply within {timeout_s} s")
        time.sleep(POLL_INTERVAL_S)


async def wait_while_partitioned() -> None:
    while is_partitioned():
        await asyncio.sleep(POLL_INTERVAL_S)
