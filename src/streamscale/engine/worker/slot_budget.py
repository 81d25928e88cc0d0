"""Keeps the total busy time of a node's workers within its slots."""

import fcntl
import os
import struct

_TIME = struct.Struct("d")
# Idle time that a node can spend later.
_MAX_CREDIT_S = 0.15
# One long call in one job delays the node's other jobs by at most this much.
_MAX_CHARGE_S = 1.5
# Shorter work, and work that finds the file locked, is added to the next charge.
_MIN_CHARGE_S = 0.01


class SlotBudget:
    """A token bucket that the workers of a node share through a file.

    A slot provides one second of busy time per second, even to functions that block instead of computing.
    The file holds the monotonic time at which the node has refilled the tokens of all work so far. No lock is held
    while user code runs, so a job that hangs blocks no other.
    """

    def __init__(self, path: str, slot_count: int) -> None:
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._slot_count = slot_count
        self._uncharged_s = 0.0

    def is_exhausted(self, now_s: float) -> bool:
        """Return whether workers that have just been charged are waiting."""
        return self._read_refilled_at_s() > now_s

    def charge_busy_time(self, busy_s: float, now_s: float) -> float:
        """Account for work that ended at now_s, and return how long this worker must wait before its next."""
        busy_s = self._uncharged_s = min(self._uncharged_s + busy_s, _MAX_CHARGE_S)
        if busy_s < _MIN_CHARGE_S:
            return 0.0
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return 0.0
        self._uncharged_s = 0.0
        try:
            refilled_at_s = max(self._read_refilled_at_s(), now_s - busy_s - _MAX_CREDIT_S) + busy_s / self._slot_count
            os.pwrite(self._descriptor, _TIME.pack(refilled_at_s), 0)
        finally:
            fcntl.flock(self._descriptor, fcntl.LOCK_UN)
        return max(0.0, refilled_at_s - now_s)

    def _read_refilled_at_s(self) -> float:
        return float(_TIME.unpack(os.pread(self._descriptor, _TIME.size, 0).ljust(_TIME.size, b"\0"))[0])
