"""Tests whether the node reaches the checkpoint store. Coordinators decide which of the two is at fault."""

from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

from streamscale.cluster.node_protocol import HEARTBEAT_INTERVAL_S
from streamscale.cluster.store_probe import probe_read, probe_write
from streamscale.error_messages import get_error_message
from streamscale.storage.base import ObjectStore
from streamscale.transport.tcp_activity import is_transferring

# The calls of run_tick between probes. Counting them instead of reading a clock leaves out pauses of the node.
_IDLE_TICK_COUNT = 20
_BLOCKED_TICK_COUNT = 2
_SILENT_TICK_COUNT = 2
# Probes queue behind the node's own transfers on a saturated link, so they get this long while data is moving.
_SATURATED_TICK_COUNT = 40
# An unanswered probe is followed by several at once. Some of them need a new connection, which fails sooner.
_RETRY_PROBE_COUNT = 3
_MAX_RUNNING_PROBE_COUNT = 7
_NO_REPLY_ERROR = "its requests get no reply"


class StoreMonitor:
    """Probes are reads, which cost a twelfth of a write on S3, unless a write may have failed."""

    def __init__(self, store: ObjectStore) -> None:
        self.error = ""  # for NodeStatus.store_error
        self._store = store
        self._executor = ThreadPoolExecutor(2 * _MAX_RUNNING_PROBE_COUNT, "store-probe")
        self._probe = probe_read
        self._requests: list[Future[None]] = []  # since the last success
        self._tick_count = 0  # since the first of those requests or, without any, since the last success

    def test_writes(self) -> None:
        """Probe with writes until one succeeds."""
        if self._probe is not probe_write and not self._store.is_throttling():
            self._probe, self._requests, self._tick_count = probe_write, [], 0
            self._start_probes(1)

    def run_tick(self, is_blocked: bool) -> None:
        """Call it once per heartbeat. is_blocked is True if a fault would block jobs on the node."""
        self._tick_count += 1
        errors = {request: request.exception() for request in self._requests if request.done()}
        # A store that throttles the node is reachable, and moving the node's subtasks would add to its load.
        if None in errors.values() or self._store.is_throttling():
            self.error, self._probe, self._requests, self._tick_count = "", probe_read, [], 0
        elif self._requests:
            self._requests = [request for request in self._requests if request not in errors]
            messages = (get_error_message(error) for error in errors.values() if error)
            self.error = next(messages, self.error)
            if self.error in ("", _NO_REPLY_ERROR) and self._tick_count >= _SILENT_TICK_COUNT:
                is_queued = self._tick_count < _SATURATED_TICK_COUNT and self._may_be_saturated()
                self.error = "" if is_queued else _NO_REPLY_ERROR
            self._start_probes(1 if errors else _RETRY_PROBE_COUNT)
        elif self._tick_count >= (_BLOCKED_TICK_COUNT if is_blocked else _IDLE_TICK_COUNT):
            self._tick_count = 0
            self._start_probes(1)

    def _may_be_saturated(self) -> bool:
        if (port := self._store.remote_port) is not None:
            with suppress(OSError):  # A sandbox can deny the query.
                return is_transferring(port, _SILENT_TICK_COUNT * HEARTBEAT_INTERVAL_S)
        return True

    def _start_probes(self, count: int) -> None:
        for _ in range(min(count, _MAX_RUNNING_PROBE_COUNT - len(self._requests))):
            self._requests.append(self._executor.submit(self._probe, self._store))
