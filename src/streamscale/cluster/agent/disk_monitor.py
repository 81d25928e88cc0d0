"""Tests whether the node's disk responds. A worker that waits for a stalled disk cannot even be killed."""

import errno
import os
import threading
from concurrent.futures import Future
from pathlib import Path

from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S

STALL_TIMEOUT_S = 5.0
_PROBE_INTERVAL_S = 1.0
_PROBE_CONTENT = bytes(4096)


class DiskMonitor:
    """Time advances with the calls of run_tick, not with a clock, so that a pause of the whole node is no stall."""

    def __init__(self, directory: Path) -> None:
        self.error = ""  # for NodeStatus.disk_error; it lasts until a probe succeeds
        self._path = directory / "disk-probe"
        self._probe: Future[None] | None = None
        self._elapsed_s = 0.0  # since the latest probe started

    def run_tick(self, are_workers_running: bool) -> None:
        """Call it once per heartbeat. A busy disk delays the probe too, so that is no fault if are_workers_running."""
        self._elapsed_s += HEARTBEAT_INTERVAL_S
        if self._probe and not self._probe.done():
            if self._elapsed_s >= STALL_TIMEOUT_S and not are_workers_running:
                self.error = f"a write has not returned for {STALL_TIMEOUT_S:g} s"
        elif self._elapsed_s >= _PROBE_INTERVAL_S:
            if self._probe:
                self.error = str(self._probe.exception() or "")
            self._probe, self._elapsed_s = Future(), 0.0
            # An executor's thread would keep the process from exiting.
            threading.Thread(target=self._write_probe, args=[self._probe], name="disk-probe", daemon=True).start()

    def _write_probe(self, result: Future[None]) -> None:
        """Overwrite one block, which needs no commit of the file system's journal."""
        try:
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600), "wb", buffering=0) as file:
                file.write(_PROBE_CONTENT)
        except OSError as error:
            # Other errors, such as a lack of space or descriptors, affect only the workers that report them.
            if error.errno in (errno.EIO, errno.EROFS):
                return result.set_exception(error)
        result.set_result(None)
