"""Copies a job's committed offsets to a consumer group, where lag monitors find them. Nothing reads them back."""

import logging
import math
import time
from collections.abc import Collection, Mapping
from concurrent.futures import Future
from typing import Any

from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition

from streamscale.connectors.kafka.clients import REQUEST_TIMEOUT_S

MIRROR_INTERVAL_S = 5.0
# The longest back-off after failures. Unchanged offsets are also written this often, since brokers expire them.
RETRY_INTERVAL_S = 300.0


class OffsetMirror:
    """It never waits for a broker, and a failure only delays it."""

    def __init__(self, client: Any, group: str, topic: str) -> None:
        self._client = client
        self._group = group
        self._topic = topic
        self._offsets: dict[int, int] = {}  # by partition number
        self._is_changed = False
        self._request: Future[Any] | None = None
        self._requested_at_s = -math.inf
        self._failure_count = 0  # consecutive

    def update_offsets(self, offsets: Mapping[int, int]) -> None:
        self._is_changed |= not offsets.items() <= self._offsets.items()
        self._offsets |= offsets

    def release_partitions(self, numbers: Collection[int]) -> None:
        self._offsets = {number: offset for number, offset in self._offsets.items() if number not in numbers}

    def send_offsets(self, is_final: bool = False) -> None:
        """Start a request if one is due. is_final means that no later call may follow."""
        if self._request and self._request.done():
            self._finish_request(self._request)
        interval_s = min(MIRROR_INTERVAL_S * 2 ** min(self._failure_count, 16), RETRY_INTERVAL_S)
        is_due = time.monotonic() >= self._requested_at_s + (interval_s if self._is_changed else RETRY_INTERVAL_S)
        if self._offsets and ((is_due and not self._request) or (is_final and self._is_changed)):
            partitions = [TopicPartition(self._topic, number, offset) for number, offset in self._offsets.items()]
            request = [ConsumerGroupTopicPartitions(self._group, partitions)]
            futures = self._client.alter_consumer_group_offsets(request, request_timeout=REQUEST_TIMEOUT_S)
            self._request, self._requested_at_s, self._is_changed = futures[self._group], time.monotonic(), False

    def _finish_request(self, request: Future[Any]) -> None:
        error = request.exception() or next(
            (each.error for each in request.result().topic_partitions if each.error), None
        )
        if error and not self._failure_count:
            logging.getLogger(__name__).warning("cannot write offsets to consumer group %r: %s", self._group, error)
        self._request, self._failure_count = None, self._failure_count + 1 if error else 0
        self._is_changed |= bool(error)
