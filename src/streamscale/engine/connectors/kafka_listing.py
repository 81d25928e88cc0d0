"""Lists the partitions of a Kafka topic in each epoch. See journal/late-records-of-an-added-kafka-partition.md."""

import math
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait

from streamscale.engine.connectors.kafka_monitor import UNAVAILABLE_TIMEOUT_S, TopicMetadata, TopicMonitor
from streamscale.error_messages import get_error_message

_REPLY_TIMEOUT_S = 1.0
# After a second late reply in a row. Requests for offsets share the connection, and would always wait behind a listing.
_BACKOFF_S = 3.0


class PartitionLister:
    """It has its own thread, because the monitor's periodic refresh can wait for a slow controller."""

    def __init__(self, monitor: TopicMonitor) -> None:
        self.listed_at_s = -math.inf  # the monotonic time at which the last successful listing began
        self._monitor = monitor
        self._executor = ThreadPoolExecutor(1, "kafka-listing")
        self._request: Future[TopicMetadata | None] | None = None
        self._requested_at_s = self._next_request_s = 0.0
        self._late_count = 0  # consecutive requests without a reply within _REPLY_TIMEOUT_S
        self._failing_since_s: float | None = None

    def refresh_partitions(self) -> None:
        """Update the monitor's metadata. Only the call that sends a request waits for it, up to _REPLY_TIMEOUT_S."""
        if time.monotonic() - self._requested_at_s > UNAVAILABLE_TIMEOUT_S:
            self._failing_since_s = None  # No request was sent since, so the failure may have ended.
        self._monitor.poll_metadata()
        self._take_reply()
        if self._request is None and time.monotonic() >= self._next_request_s:
            self._requested_at_s = time.monotonic()
            self._request = self._executor.submit(self._monitor.query_changed_metadata)
            self._late_count = 0 if wait([self._request], _REPLY_TIMEOUT_S).done else self._late_count + 1
            self._take_reply()

    def _take_reply(self) -> None:
        if self._request is None or not self._request.done():
            return
        request, self._request = self._request, None
        if (error := request.exception()) is None:
            if metadata := request.result():
                self._monitor.adopt_metadata(metadata)
            self.listed_at_s, self._failing_since_s = self._requested_at_s, None
            if self._late_count > 1:
                self._next_request_s = time.monotonic() + _BACKOFF_S
            return
        self._failing_since_s, self._late_count = self._failing_since_s or time.monotonic(), 0
        if time.monotonic() - self._failing_since_s > UNAVAILABLE_TIMEOUT_S:
            self._failing_since_s, cause = None, get_error_message(error)
            raise ConnectionError(f"cannot list the topic's partitions for {UNAVAILABLE_TIMEOUT_S} s: {cause}")
