"""Writes messages and their cursor in one Kafka transaction. See journal/kafka-sink.md."""

import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import repeat
from typing import Any

from confluent_kafka import KafkaError, KafkaException, Producer

from streamscale.connectors.kafka.clients import REQUEST_TIMEOUT_S, ClientErrors, drop_traceback, query_topic
from streamscale.connectors.kafka.cursor_topic import CURSOR_PARTITION
from streamscale.connectors.kafka.messages import Messages, TopicLimits

_ABORT_TIMEOUT_S = 2.0
_FLUSH_TIMEOUT_S = 0.5
_DEFAULT_CONFIG = {
    "partitioner": "murmur2_random",  # that of the Java client, so that the topic can be joined with others
    "linger.ms": 100,  # A flush ends it.
    "retry.backoff.ms": 20,
}
_REQUIRED_CONFIG = {
    "allow.auto.create.topics": False,
    # The queue holds one part, which is in memory already.
    "queue.buffering.max.messages": 2**31 - 1,
    "queue.buffering.max.kbytes": 2**31 - 1,
}
_DEFAULT_BATCH_BYTES = 1_000_000
_REJECTION_CODES = (KafkaError.INVALID_RECORD, KafkaError.INVALID_TIMESTAMP, KafkaError.MSG_SIZE_TOO_LARGE)


class FencedError(ConnectionError):
    """The producer has lost its transactional ID to another one, or to a timeout."""


class MessageRefusedError(ValueError):
    """The broker has refused at least one message, and the transaction is aborted."""


class TransactionalWriter:
    """One producer. The constructor fences the earlier producers with its ID, and ends their transactions.

    It must not be used after an exception or an abort: the outcome of a commit can be unknown, and the client does not
    reset its sequence numbers after a refused message.
    """

    def __init__(
        self, transactional_id: str, topic: str, cursor_topic: str, config: Mapping[str, Any], limits: TopicLimits
    ) -> None:
        self.transactional_id = transactional_id
        self.limits = limits
        # False once the client may have sent a commit request twice: the late copy would end the next transaction.
        self.is_reusable = True
        self._topic = topic
        self._cursor_topic = cursor_topic
        # The client does not split a batch that the broker refuses, and compression can enlarge one slightly.
        batch_bytes = min(int(config.get("batch.size", _DEFAULT_BATCH_BYTES)), limits.max_batch_bytes * 9 // 10)
        sizes = {"batch.size": batch_bytes, "message.max.bytes": min(2 * limits.max_batch_bytes + 10_000, 10**9)}
        self._errors = ClientErrors({**_DEFAULT_CONFIG, **config, **_REQUIRED_CONFIG, **sizes})
        self._producer: Any = Producer(self._errors.config | {"transactional.id": transactional_id})
        self._producer.poll(0)  # Runs the callback for an OAuth token.
        for topic in (self._topic, self._cursor_topic):
            with self._explain_failure(topic):
                query_topic(self._producer, topic)  # Without a connection, init_transactions waits for 0.5 s.
        with self._errors.explain_failure(self._producer, f"use the transactional ID {self.transactional_id!r}"):
            self._producer.init_transactions(REQUEST_TIMEOUT_S)

    def write_barrier(self, report_progress: Callable[[], None]) -> int:
        """Return an offset of the cursor topic that follows all messages of this ID's earlier producers.

        The offset is that of a write, because a deposed leader could answer a query with an earlier one.
        """
        offsets: list[int] = []
        with self._explain_failure(self._cursor_topic), self._open_transaction():
            self._producer.produce(
                self._cursor_topic,
                key=self.transactional_id,
                partition=CURSOR_PARTITION,
                on_delivery=lambda _, message: offsets.append(message.offset()),
            )
            self._commit_transaction(report_progress)
        if not self.is_reusable:
            raise ConnectionError(
                f"a connection failed while {self.transactional_id!r} committed its first transaction"
            )
        return offsets[0]

    def write_messages(
        self, messages: Messages, cursors: Mapping[bytes, int], report_progress: Callable[[], None]
    ) -> None:
        with self._explain_failure(self._topic), self._open_transaction():
            self._produce_messages(messages)
            # The transaction blocks the cursor topic's readers from its first message there, so that is last.
            self._flush_messages(report_progress)
            for key, epoch in cursors.items():
                self._producer.produce(self._cursor_topic, str(epoch), key, CURSOR_PARTITION)
            self._commit_transaction(report_progress)

    def try_messages(self, messages: Messages, report_progress: Callable[[], None]) -> None:
        """Send messages in a transaction that is aborted. The client cannot tell which one of a batch is refused."""
        with self._explain_failure(self._topic), self._open_transaction():
            self._produce_messages(messages)
            self._flush_messages(report_progress)
            self._raise_transaction_error()
        report_progress()

    @contextmanager
    def _explain_failure(self, topic: str) -> Iterator[None]:
        with self._errors.explain_failure(self._producer, f"write to Kafka topic {topic!r}"):
            try:
                yield
            except KafkaException as exception:
                drop_traceback(exception)
                if (error := exception.args[0]).code() == KafkaError._FENCED:
                    raise FencedError(f"another producer has taken the ID {self.transactional_id!r}") from None
                if error.code() in _REJECTION_CODES:
                    raise MessageRefusedError(f"Kafka topic {topic!r} refuses the message: {error.name()}") from None
                raise

    @contextmanager
    def _open_transaction(self) -> Iterator[None]:
        """Abort the transaction unless the block commits it, because consumers wait for its end."""
        self._producer.begin_transaction()
        try:
            yield
        except KafkaException as exception:
            drop_traceback(exception)
            self._raise_transaction_error()
            raise
        finally:
            with suppress(KafkaException):
                self._producer.abort_transaction(_ABORT_TIMEOUT_S)

    def _raise_transaction_error(self) -> None:
        """Raise what has made the open transaction fail, if anything. produce reports only an "erroneous state"."""
        try:
            self._producer.begin_transaction()
        except KafkaException as exception:
            if exception.args[0].fatal() or exception.args[0].txn_requires_abort():
                raise

    def _produce_messages(self, messages: Messages) -> None:
        produce, topic = self._producer.produce, self._topic
        if messages.headers is None and messages.times_ms is None:
            for key, value in zip(messages.keys, messages.values, strict=True):
                produce(topic, value, key)
            return
        options = messages.headers or repeat(None), messages.times_ms or repeat(0)
        for key, value, headers, time_ms in zip(messages.keys, messages.values, *options, strict=False):
            produce(topic, value, key, headers=headers, timestamp=time_ms)

    def _flush_messages(self, report_progress: Callable[[], None]) -> None:
        """Wait as long as the brokers acknowledge any message."""
        previous_count, deadline_s = -1, 0.0
        while pending_count := self._producer.flush(_FLUSH_TIMEOUT_S):
            report_progress()
            if pending_count != previous_count:
                previous_count, deadline_s = pending_count, time.monotonic() + REQUEST_TIMEOUT_S
            elif time.monotonic() > deadline_s:
                raise KafkaException(KafkaError(KafkaError._TIMED_OUT, f"{pending_count} messages are unacknowledged"))

    def _commit_transaction(self, report_progress: Callable[[], None]) -> None:
        self._flush_messages(report_progress)
        self._errors.latest_error = None
        self._producer.commit_transaction(REQUEST_TIMEOUT_S)
        self._producer.poll(0)
        self.is_reusable &= self._errors.latest_error is None
