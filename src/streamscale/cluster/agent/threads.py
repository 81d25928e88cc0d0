"""Reads the threads of a worker from /proc."""

import os
from contextlib import suppress


def list_thread_ids(pid: int) -> list[int]:
    """Return an empty list if the process has exited."""
    with suppress(OSError):
        return list(map(int, os.listdir(f"/proc/{pid}/task")))
    return []


def read_thread_state(pid: int, thread_id: int) -> bytes:
    """Return the state letter, such as b"R", or b"" if the thread has exited. The main thread's ID is pid."""
    with suppress(OSError), open(f"/proc/{pid}/task/{thread_id}/stat", "rb", buffering=0) as file:
        return file.read(128).rpartition(b") ")[2][:1]
    return b""
