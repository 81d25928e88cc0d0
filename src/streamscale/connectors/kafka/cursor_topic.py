"""The compacted topic in which Kafka sinks record what they have published. See journal/kafka-sink.md."""

import time
from collections.abc import Callable, Mapping
from contextlib import closing
from typing import Any, NamedTuple

import msgspec
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, TopicPartition

from streamscale.connectors.kafka.clients import REQUEST_TIMEOUT_S, ClientErrors, query_topic

CURSOR_PARTITION = 0
# Small segments are compacted soon, so a worker reads little when it starts.
CURSOR_TOPIC_CONFIG = {"cleanup.policy": "compact", "segment.bytes": "1048576", "delete.retention.ms": "600000"}
# In place of a part index: the key of the epoch to which `repair-sink --rewind` has limited a term.
REWIND_INDEX = -1
_READER_CONFIG = {
    "group.id": "streamscale",  # The client library requires one, but the group is not used.
    "enable.auto.commit": False,
    "enable.partition.eof": True,
    "isolation.level": "read_committed",
    "auto.offset.reset": "earliest",
    "fetch.wait.max.ms": 20,
    "fetch.error.backoff.ms": 100,
    "log_level": 3,  # A consumer warns of each producer property.
}


class SinkId(NamedTuple):
    cluster_id: str
    job_name: str
    sink: str
    topic: str


class CursorKey(NamedTuple):
    term_id: str
    part_index: int


def encode_cursor_key(sink_id: SinkId, key: CursorKey) -> bytes:
    return msgspec.json.encode([*sink_id, *key])


def read_cursors(
    topic: str,
    config: Mapping[str, Any],
    sink_id: SinkId,
    report_progress: Callable[[], None],
    last_offset: int | None = None,
) -> dict[CursorKey, int]:
    """Return the epochs of sink_id. Read up to last_offset or, without one, to the first open transaction."""
    prefix, epochs = msgspec.json.encode(sink_id)[:-1] + b",", dict[bytes, int]()
    errors = ClientErrors({**config, **_READER_CONFIG})
    consumer: Any = Consumer(errors.config)
    with closing(consumer), errors.explain_failure(consumer, f"read the cursors in Kafka topic {topic!r}"):
        query_topic(consumer, topic)  # Without a known leader, the assignment waits for 0.5 s.
        consumer.assign([TopicPartition(topic, CURSOR_PARTITION, OFFSET_BEGINNING)])
        deadline_s, is_blocked = time.monotonic() + REQUEST_TIMEOUT_S, False
        while time.monotonic() < deadline_s:
            for message in consumer.consume(10_000, 0.005):
                if (error := message.error()) is None:
                    deadline_s = time.monotonic() + REQUEST_TIMEOUT_S
                    if message.value() and (message.key() or b"").startswith(prefix):
                        epochs[message.key()] = int(message.value())
                elif is_blocked := error.code() == KafkaError._PARTITION_EOF:
                    if last_offset is None or message.offset() > last_offset:
                        return {CursorKey(*msgspec.json.decode(key)[-2:]): epoch for key, epoch in epochs.items()}
                elif error.code() != KafkaError.GROUP_AUTHORIZATION_FAILED:
                    raise KafkaException(error)
            report_progress()
        if is_blocked:
            raise TimeoutError(f"another producer's open transaction blocks the cursors in Kafka topic {topic!r}")
        raise KafkaException(KafkaError(KafkaError._TIMED_OUT))
