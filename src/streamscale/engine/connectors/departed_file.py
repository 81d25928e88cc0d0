"""Follows an input file that was moved out of its directory or deleted, while its writer may still append to it."""

import fcntl
import os
import signal
from contextlib import suppress
from typing import NamedTuple


class DepartedEntry(NamedTuple):
    path: bytes
    attributes: os.stat_result

    def stat(self) -> os.stat_result:
        return self.attributes


def get_descriptor_path(descriptor: int) -> bytes:
    return b"/proc/self/fd/%d" % descriptor


def find_entry(path: bytes, inode: int) -> DepartedEntry | None:
    with suppress(OSError):
        if (attributes := os.stat(path)).st_ino == inode:
            return DepartedEntry(path, attributes)
    return None


def has_writer(descriptor: int) -> bool:
    """Return whether a process is known to have the file open for writing, which makes Linux refuse a read lease."""
    try:
        # A writer that arrives during the lease raises this signal. Unlike SIGIO, it is ignored by default.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
