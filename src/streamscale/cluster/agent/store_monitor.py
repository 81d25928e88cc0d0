"""Tests whether the node reaches the checkpoint store. Coordinators decide which of the two is at fault."""

from concurrent.futures import Future, ThreadPoolExecutor

from streamscale.cluster.store_probe import probe_read, probe_write
from streamscale.error_messages import get_error_message
from streamscale.storage.base import ObjectStore

# The calls of run_tick between probes. Counting them instead of reading a clock leaves out pauses of the node.
_IDLE_TICK_COUNT = 20
_BLOCKED_TICK_COUNT = 2
# Probes queue behind the node's own transfers on a saturated link, so only a long silence counts as an error.
_UNANSWERED_TICK_COUNT = 40
# An unanswered probe is followed by several at once. Some of them need a new connection, which fails sooner.
_RETRY_PROBE_COUNT = 3
_MAX_RUNNING_PROBE_COUNT = 7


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
        if self._probe is not probe_write:
            self._probe, self._requests, self._tick_count = probe_write, [], 0
            self._start_probes(1)

    def run_tick(self, is_blocked: bool) -> None:
        """Call it once per heartbeat. is_blocked is True if an epoch may be waiting for the store."""
        self._tick_count += 1
        errors = {request: request.exception() for request in self._requests if request.done()}
        if None in errors.values():
            self.error, self._probe, self._requests, self._tick_count = "", probe_read, [], 0
        elif self._requests:
            self._requests = [request for request in self._requests if request not in errors]
            messages = (get_error_message(error) for error in errors.values() if error)
            self.error = next(messages, self.error)
            if self._tick_count >= _UNANSWERED_TICK_COUNT:
                self.error = self.error or "its requests get no reply"
            self._start_probes(1 if errors else _RETRY_PROBE_COUNT)
        elif self._tick_count >= (_BLOCKED_TICK_COUNT if is_blocked else _IDLE_TICK_COUNT):
            self._tick_count = 0
            self._start_probes(1)

    def _start_probes(self, count: int) -> None:
        for _ in range(min(count, _MAX_RUNNING_PROBE_COUNT - len(self._requests))):
            self._requests.append(self._executor.submit(self._probe, self._store))
