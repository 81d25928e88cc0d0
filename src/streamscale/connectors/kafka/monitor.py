"""Follows the partitions, the ID and the end offsets of a Kafka topic, without waiting for an unavailable broker."""

import math
import time
from collections import defaultdict
from collections.abc import Collection, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, NamedTuple

from confluent_kafka import OFFSET_INVALID, IsolationLevel, TopicCollection, TopicPartition
from confluent_kafka.admin import OffsetSpec  # type: ignore[attr-defined]

from streamscale.connectors.kafka.clients import REQUEST_TIMEOUT_S, ClientErrors, create_admin_client, query_topic
from streamscale.connectors.kafka.transactions import TransactionTracker
from streamscale.error_messages import get_error_message

REFRESH_INTERVAL_S = 3.0
UNAVAILABLE_TIMEOUT_S = 120.0
_REPLY_TIMEOUT_S = 1.0
_RETRY_DELAY_S = 0.1
_MIN_LISTING_WAIT_S = 0.1
_MAX_TOPIC_ID_WAIT_FRACTION = 0.1  # of the time. The controller replies, and may be slower than every leader
# A description takes CPU time for each partition of the topic. Creating the topic again would take longer than this.
_DESCRIPTION_INTERVAL_PER_PARTITION_S = 0.0005
_MAX_METADATA_LAG_S = 30.0  # for this long, a broker may still report the ID of a deleted topic


class TopicMetadata(NamedTuple):
    partition_numbers: list[int]
    topic_id: str  # changes when the topic is deleted and created again; empty if the brokers report none
    leaderless_numbers: set[int]
    leader_ids: dict[int, int]  # by partition number


class TopicMonitor:
    """It has its own client: a broker answers each connection in order, so a query would wait behind a fetch."""

    def __init__(self, topic: str, config: Mapping[str, Any]) -> None:
        self.end_offsets: dict[int, int] = {}  # the latest known
        self.unavailable: dict[int, tuple[float, str]] = {}  # the monotonic time of the first failure, and the cause
        self.transactions = defaultdict[int, TransactionTracker](TransactionTracker)
        self._topic = topic
        self._errors = ClientErrors(config)
        self.client = create_admin_client(self._errors.config)
        self._isolation_level = IsolationLevel[config.get("isolation.level", "read_committed").upper()]
        self._retries: dict[int, Future[Any]] = {}
        self._executor = ThreadPoolExecutor(2, "kafka-metadata")
        self._refresh: Future[TopicMetadata | None] | None = None
        self._refresh_at_s = time.monotonic() + REFRESH_INTERVAL_S
        self._listing: Future[Any] | None = None  # its result has the attribute partitions
        self._is_listed = False  # the result of finish_listing for the latest answered request
        self._listed_at_s: float | None = None  # monotonic; until the first finish_listing call
        self._high_watermarks_due_s = 0.0
        self._topic_id_due_s = self._description_due_s = 0.0
        self._had_unread_input = False  # at the previous poll
        self._replaced_at_s: dict[str, float] = {}  # monotonic times, by former topic ID
        self._partition_count = 0
        self._metadata = self._query_metadata()

    def poll_metadata(self) -> TopicMetadata:
        """Return the latest successful reply."""
        self.client.poll(0)
        if self._refresh is None and time.monotonic() >= self._refresh_at_s:
            self._refresh = self._executor.submit(self._query_changed_metadata)
        if self._refresh is not None and self._refresh.done():
            if self._refresh.exception() is None and (metadata := self._refresh.result()):
                self._adopt_metadata(metadata)
            self._refresh, self._refresh_at_s = None, time.monotonic() + REFRESH_INTERVAL_S
        return self._metadata

    def refresh_topic_id(self) -> str:
        """Return the topic's ID as of now, if it has one. Raise if the brokers do not reply."""
        if self._metadata.topic_id:
            self._adopt_metadata(self._query_metadata())
        return self._metadata.topic_id

    def start_id_confirmation(self) -> Future[Any]:
        """Return a request for finish_id_confirmation, once it is done or _REPLY_TIMEOUT_S has passed."""
        wait([description := self._request_description()], _REPLY_TIMEOUT_S)
        return description

    def finish_id_confirmation(self, description: Future[Any]) -> str | None:
        """Return the ID that the topic had after the request was sent, or None if the request has failed."""
        if description.exception():
            return None
        topic_id = _get_topic_id(description) or self._metadata.topic_id
        if topic_id != self._metadata.topic_id:
            self.refresh_topic_id()
        return topic_id

    def request_listing(self) -> bool:
        """Return False until finish_listing has seen the previous reply. poll_end_offsets shares the request."""
        if self._listing or time.monotonic() < self._description_due_s:
            return False
        if self._metadata.topic_id:
            self._listing = self._request_description()
        else:
            self._listing = self._executor.submit(lambda: query_topic(self.client, self._topic).topics[self._topic])
        self._listed_at_s = time.monotonic()
        return True

    def finish_listing(self) -> bool:
        """Return whether the metadata has the partitions as of the request. Wait about as long as the offsets took."""
        if not (listing := self._listing):
            return self._is_listed
        if self._listed_at_s:
            wait([listing], min(_REPLY_TIMEOUT_S, max(_MIN_LISTING_WAIT_S, time.monotonic() - self._listed_at_s)))
            self._listed_at_s = None
        if not listing.done():
            return False
        self._listing, self._is_listed = None, False
        if listing.exception():
            return False
        self._is_listed = self._include_partitions(len(listing.result().partitions))
        return self._is_listed

    def poll_end_offsets(
        self, numbers: Collection[int], max_age_s: float, read_offsets: Mapping[int, int] = {}
    ) -> list[int]:
        """Update end_offsets, unavailable and transactions. A new transaction is noticed within about max_age_s.

        The topic's ID is verified unless the end offsets equal read_offsets, so that nothing will be read.
        Return the partitions with unread input if the replies are too slow for that.
        """
        available = [number for number in numbers if number not in self.unavailable]
        sampled, time_s = (
            [number for number in available if self.transactions[number].has_open_transaction],
            time.time(),
        )
        if time.monotonic() >= self._high_watermarks_due_s:
            self._high_watermarks_due_s = time.monotonic() + min(max_age_s, REFRESH_INTERVAL_S)
            sampled = available
        high_watermark_requests = self._request_offsets(sampled, "latest", IsolationLevel.READ_UNCOMMITTED)
        description = self._request_topic_id() if self._had_unread_input else None  # It shares the round trip.
        requests = self._request_offsets(available, "latest", self._isolation_level)
        wait([*requests.values(), *high_watermark_requests.values()], _REPLY_TIMEOUT_S)
        for number, request in high_watermark_requests.items():
            if request.done() and _get_offset_error(request) is None:
                self.transactions[number].record_high_watermark(request.result().offset, time_s)
        for number in numbers:
            self._handle_end_offset(number, requests.get(number) or self._retries[number])
        # A request for offsets has only the topic's name, so a new topic of that name would answer it too.
        unread = [number for number in numbers if self.end_offsets.get(number) != read_offsets.get(number)]
        self._had_unread_input, is_slow = bool(unread), time.monotonic() < self._topic_id_due_s
        if unread and (description := description or self._request_topic_id()):
            is_slow = not self._verify_topic_id(description)
        return unread if is_slow else []

    def discard_listing(self) -> None:
        self._listing = self._listed_at_s = None

    def release_partitions(self, numbers: Collection[int]) -> None:
        for number in numbers:
            for values in (self.end_offsets, self.unavailable, self._retries, self.transactions):
                values.pop(number, None)

    def query_offset(self, number: int, position: str | int) -> int:
        """Return the "earliest" or "latest" offset, or the first whose timestamp is at least position."""
        if number not in self._metadata.partition_numbers:  # Another worker found it. The client caches the leaders.
            self._adopt_metadata(self._query_metadata())
        deadline_s = time.monotonic() + REQUEST_TIMEOUT_S
        while error := _get_offset_error(
            request := self._request_offsets([number], position, self._isolation_level)[number]
        ):
            if time.monotonic() > deadline_s:
                cause = get_error_message(error)
                raise ConnectionError(f"cannot query the offsets of {self._topic}-{number}: {cause}") from error
            time.sleep(_RETRY_DELAY_S)
        offset: int = request.result().offset
        return self.query_offset(number, "latest") if offset < 0 and isinstance(position, int) else offset

    def _request_topic_id(self) -> Future[Any] | None:
        if not self._metadata.topic_id or time.monotonic() < self._topic_id_due_s:
            return None
        if self._listed_at_s:
            return self._listing
        return self._request_description() if time.monotonic() >= self._description_due_s else None

    def _verify_topic_id(self, description: Future[Any]) -> bool:
        """Return whether description has a result."""
        start_s = time.monotonic()
        is_done = wait([description], _REPLY_TIMEOUT_S).done
        self._topic_id_due_s = start_s + (time.monotonic() - start_s) / _MAX_TOPIC_ID_WAIT_FRACTION
        if not is_done or description.exception():
            return False
        if self._matches_metadata(description):
            self._refresh_at_s = start_s + REFRESH_INTERVAL_S
        elif _get_topic_id(description) not in ("", self._metadata.topic_id):
            self.refresh_topic_id()
        else:
            self._include_partitions(len(description.result().partitions))
        return True

    def _include_partitions(self, partition_count: int) -> bool:
        """Query the metadata if it has fewer partitions than partition_count. Return whether it has them all now."""
        if partition_count > len(self._metadata.partition_numbers):
            self._refresh = None  # Its reply may be older.
            self._adopt_metadata(self._query_metadata())
        return partition_count <= len(self._metadata.partition_numbers)

    def _matches_metadata(self, description: Future[Any]) -> bool:
        """Return False also while a partition is unavailable, because only a full query renews the client's cache."""
        leader_ids = {each.id: each.leader and each.leader.id for each in description.result().partitions}
        is_equal = (_get_topic_id(description), leader_ids) == (self._metadata.topic_id, self._metadata.leader_ids)
        return is_equal and not (self.unavailable or self._metadata.leaderless_numbers)

    def _query_changed_metadata(self) -> TopicMetadata | None:
        """Return None if a description, which is one request instead of two, shows no change."""
        if self._metadata.topic_id and not self.unavailable:
            description = self._request_description()
            if wait([description], _REPLY_TIMEOUT_S).done and not description.exception():
                return None if self._matches_metadata(description) else self._query_metadata()
        return self._query_metadata()

    def _adopt_metadata(self, metadata: TopicMetadata) -> None:
        previous_id, now_s = self._metadata.topic_id, time.monotonic()
        if now_s - self._replaced_at_s.get(metadata.topic_id, -math.inf) > _MAX_METADATA_LAG_S:
            self._metadata = metadata._replace(topic_id=metadata.topic_id or previous_id)
            if previous_id not in ("", self._metadata.topic_id):
                self._replaced_at_s[previous_id] = now_s

    def _handle_end_offset(self, number: int, request: Future[Any]) -> None:
        error = _get_offset_error(request) if request.done() else None
        if request.done() and error is None:
            self.end_offsets[number] = request.result().offset
            self.transactions[number].record_stable_offset(self.end_offsets[number])
            self.unavailable.pop(number, None)
            self._retries.pop(number, None)
            return
        since_s, cause = self.unavailable.get(number, (time.monotonic(), "no reply"))
        self.unavailable[number] = since_s, (cause := get_error_message(error) if error else cause)
        if error or number not in self._retries:
            # One request for each partition, because a request fails as a whole while any of its leaders is unknown.
            self._retries |= self._request_offsets([number], "latest", self._isolation_level)
        if time.monotonic() - since_s > UNAVAILABLE_TIMEOUT_S:
            raise ConnectionError(f"{self._topic}-{number} has been unavailable for {UNAVAILABLE_TIMEOUT_S} s: {cause}")

    def _request_offsets(
        self, numbers: Collection[int], position: str | int, isolation_level: IsolationLevel
    ) -> dict[int, Future[Any]]:
        if not numbers:
            return {}
        factory: Any = OffsetSpec
        spec = factory.for_timestamp(position) if isinstance(position, int) else getattr(factory, position)()
        requests = self.client.list_offsets(
            {TopicPartition(self._topic, number): spec for number in numbers},
            isolation_level=isolation_level,
            request_timeout=REQUEST_TIMEOUT_S,
        )
        return {partition.partition: request for partition, request in requests.items()}

    def _query_metadata(self) -> TopicMetadata:
        with self._errors.explain_failure(self.client, f"read Kafka topic {self._topic!r}"):
            cluster = query_topic(self.client, self._topic)
        topic = cluster.topics[self._topic]
        self._partition_count = len(topic.partitions)
        leaderless = {number for number, each in topic.partitions.items() if each.leader not in cluster.brokers}
        # librdkafka sends describe_topics only to the controller, so without one the request times out.
        topic_id = _get_topic_id(self._request_description()) if cluster.controller_id in cluster.brokers else ""
        leader_ids = {number: each.leader for number, each in topic.partitions.items()}
        return TopicMetadata(sorted(topic.partitions), topic_id, leaderless, leader_ids)

    def _request_description(self) -> Future[Any]:
        self._description_due_s = time.monotonic() + _DESCRIPTION_INTERVAL_PER_PARTITION_S * self._partition_count
        topics = TopicCollection([self._topic])
        request: Future[Any] = self.client.describe_topics(topics, request_timeout=REQUEST_TIMEOUT_S)[self._topic]
        return request


def _get_offset_error(request: Future[Any]) -> BaseException | None:
    """Wait for request. If a connected broker does not reply, librdkafka reports no error, but OFFSET_INVALID."""
    if request.exception() is None and request.result().offset == OFFSET_INVALID:
        return TimeoutError(f"no reply within {REQUEST_TIMEOUT_S} s")
    return request.exception()


def _get_topic_id(description: Future[Any]) -> str:
    topic_id = description.result().topic_id
    return str(topic_id) if topic_id.get_most_significant_bits() or topic_id.get_least_significant_bits() else ""
