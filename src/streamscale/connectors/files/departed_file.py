"""Follows an input file that was moved out of its directory or deleted, while its writer may still append to it."""

import fcntl
import os
import signal
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

# A rescale's switch ends within 120 s.
HANDOVER_TIMEOUT_S = 150.0


@dataclass
class AgentLink:
    """In a worker, the agent that keeps deleted files readable after the worker's exit."""

    pid: int
    hold_file: Callable[[bytes, int], None]  # takes a result of get_process_path, and the inode


agent_link = AgentLink(0, lambda _path, _inode: None)


class DepartedEntry(NamedTuple):
    path: bytes
    attributes: os.stat_result

    def stat(self) -> os.stat_result:
        return self.attributes


def get_descriptor_path(descriptor: int) -> bytes:
    return b"/proc/self/fd/%d" % descriptor


def get_process_path(descriptor: int) -> bytes:
    """Return the path at which another process of this host can open the file, even if it is deleted."""
    return b"/proc/%d/fd/%d" % (os.getpid(), descriptor)


def close_after_handover(close_file: Callable[[], None]) -> None:
    timer = threading.Timer(HANDOVER_TIMEOUT_S, close_file)
    timer.daemon = True
    timer.start()


def find_entry(path: bytes, inode: int) -> DepartedEntry | None:
    with suppress(OSError):
        if (attributes := os.stat(path)).st_ino == inode:
            return DepartedEntry(path, attributes)
    return None


def find_held_entry(agent_pid: int, inode: int) -> DepartedEntry | None:
    """Return the deleted file with inode among the descriptors of agent_pid."""
    with suppress(OSError), os.scandir(b"/proc/%d/fd" % agent_pid) as links:
        for link in links:
            if (entry := find_entry(link.path, inode)) and link.is_file() and not entry.attributes.st_nlink:
                return entry
    return None


def has_writer(descriptor: int, default: bool = False) -> bool:
    """Return whether a process has the file open for writing, which makes Linux refuse a read lease.

    Return default if this process may not take a lease, or the file system has none.
    """
    try:
        # A writer that arrives during the lease raises this signal. Unlike SIGIO, it is ignored by default.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError as error:
        return default or isinstance(error, BlockingIOError)
    return False


def is_prepared_replacement(replacement: os.stat_result, renamed: os.stat_result) -> bool:
    """Return whether replacement is longer, and was complete before both were renamed, unlike a rotation's new file."""
    return replacement.st_size > renamed.st_size and (
        renamed.st_mtime_ns <= replacement.st_mtime_ns < min(renamed.st_ctime_ns, replacement.st_ctime_ns)
    )
