"""A sink that writes records to a Kafka topic, exactly once for a read_committed consumer."""

from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from streamscale.api.connectors import OutputPart
from streamscale.api.sink_repair import require_repetition_consent
from streamscale.connectors.atomic_sink import AtomicSink
from streamscale.connectors.extras import require_extra
from streamscale.connectors.formats.base import MessageFormat
from streamscale.connectors.kafka.client_names import add_client_id
from streamscale.connectors.kafka.messages import MessageEncoder, Messages
from streamscale.connectors.record_parsing import RECORD_ERRORS, FieldSelector
from streamscale.connectors.rejections import InvalidValuesError, find_rejections
from streamscale.errors import InvalidInputError

if TYPE_CHECKING:
    from streamscale.connectors.kafka.session import SinkSession


class KafkaSink(AtomicSink):
    """config adds librdkafka properties. Its transactional.id is the prefix of the sink's IDs.

    key, value and headers are field names or functions of the record. By default a message has the record's key, the
    whole record as its value, and no headers. A value of None is a tombstone. encode, a format or a function, turns any
    other value into bytes, instead of JSON. use_event_time makes the event time the message's timestamp.
    """

    def __init__(
        self,
        servers: str,
        topic: str,
        *,
        config: Mapping[str, Any] | None = None,
        key: FieldSelector | None = None,
        value: FieldSelector | None = None,
        headers: FieldSelector | None = None,
        encode: MessageFormat | Callable[[Any], bytes] | None = None,
        use_event_time: bool = False,
        cursor_topic: str | None = None,
    ) -> None:
        require_extra("kafka", "confluent_kafka")
        if cursor_topic == topic:
            raise InvalidInputError(f"topic and cursor_topic are both {topic!r}; expected different topics")
        for name, selector in {"key": key, "value": value, "headers": headers}.items():
            if not (selector is None or isinstance(selector, str) or callable(selector)):
                raise InvalidInputError(f"{name} is a {type(selector).__name__}; expected a field name or a function")
        self._config = {"bootstrap.servers": servers, **(config or {})}
        self._topic = topic
        self._cursor_topic = cursor_topic or f"{topic}-streamscale-cursors"
        encode_value = encode.create_encoder(topic) if isinstance(encode, MessageFormat) else encode
        self._encoder = MessageEncoder(key, value, headers, encode_value, use_event_time)
        self._write_options = key, value, headers, encode, use_event_time
        self._sessions: dict[tuple[str, ...], SinkSession] = {}

    def shares_destination(self, other: AtomicSink) -> bool:
        if not isinstance(other, KafkaSink) or self._topic != other._topic:
            return False
        return bool(self._config["bootstrap.servers"] == other._config["bootstrap.servers"])

    def get_write_options(self) -> object:
        return self._write_options

    def write_part(self, part: OutputPart) -> None:
        if not (session := self._get_session(part)).is_published(part):
            session.write_part(part, self._encode_part(part))

    def list_cursors(self, part: OutputPart) -> dict[str, int]:
        return self._get_session(part).list_cursors(part)

    def rewind_cursors(self, part: OutputPart, last_epochs: Mapping[str, int]) -> None:
        require_repetition_consent(part.job_name, part.sink, last_epochs, "Kafka cannot delete messages")
        self._get_session(part).rewind_cursors(part, last_epochs)

    def _get_session(self, part: OutputPart) -> "SinkSession":
        from streamscale.connectors.kafka.cursor_topic import SinkId
        from streamscale.connectors.kafka.session import SinkSession

        if (sink_id := SinkId(part.cluster_id, part.job_name, part.sink, self._topic)) not in self._sessions:
            self._sessions[sink_id] = SinkSession(
                sink_id, self._cursor_topic, add_client_id(self._config, part.job_name)
            )
        return self._sessions[sink_id]

    def _encode_part(self, part: OutputPart) -> Messages:
        try:
            return self._encoder.encode_batch(part.batch)
        except RECORD_ERRORS:
            indexes = np.arange(len(part.batch))
            if reasons := find_rejections(
                part, lambda rows: self._encoder.encode_batch(part.batch.take(indexes[rows])), RECORD_ERRORS
            ):
                raise InvalidValuesError(reasons) from None
            raise
