"""Files in memory that a process shares with its descendants."""

import ctypes
import os

_MFD_CLOEXEC = 1


def create_memory_file(name: bytes) -> str:
    """Return a path that is valid while this process lives. Python built for an old C library lacks os.memfd_create."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name, _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return f"/proc/{os.getpid()}/fd/{descriptor}"
