"""Holds back a record whose key has too many due timers for one epoch, until the watermark has fired them. No I/O."""

from dataclasses import dataclass

from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.protocol.worker import TimerBacklog

# The record is released once the watermark has not moved for this long. It exceeds the default idle_timeout_s.
STALL_TIMEOUT_S = 45.0


@dataclass
class _Wait:
    backlog: TimerBacklog
    watermark_ms: int = NO_WATERMARK_MS
    changed_at_s: float | None = None  # of watermark_ms, in the current attempt


class TimerWaits:
    """One per job, since a wait starts with a rollback."""

    def __init__(self) -> None:
        self.released_until_ms: dict[str, int] = {}  # for StartEpoch
        self._waits: dict[str, _Wait] = {}  # by operator

    def add_backlog(self, backlog: TimerBacklog) -> None:
        self._waits[backlog.operator] = _Wait(backlog)

    def record_failure(self) -> None:
        """A released record may have exhausted a worker's memory, so it can wait again."""
        self.released_until_ms = {}

    def start_attempt(self) -> None:
        self._waits = {name: _Wait(wait.backlog) for name, wait in self._waits.items()}

    def update_limits_ms(self, watermarks_ms: dict[str, int], now_s: float) -> dict[str, int]:
        """Return TimerBacklog.record_ms for each operator that still waits, given its watermark."""
        limits_ms = {}
        for name, wait in list(self._waits.items()):
            if name not in watermarks_ms or watermarks_ms[name] >= wait.backlog.target_ms:
                continue
            if wait.changed_at_s is None or wait.watermark_ms != watermarks_ms[name]:
                wait.watermark_ms, wait.changed_at_s = watermarks_ms[name], now_s
            if now_s - wait.changed_at_s < STALL_TIMEOUT_S:
                limits_ms[name] = wait.backlog.record_ms
            else:
                self.released_until_ms = self.released_until_ms | {name: self._waits.pop(name).backlog.record_ms}
        return limits_ms
