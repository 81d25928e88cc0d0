"""Converts output records to Kafka messages. No I/O, except what a message format does."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from streamscale.connectors.kafka.message_keys import encode_key
from streamscale.connectors.record_parsing import FieldSelector
from streamscale.records.batch import Batch
from streamscale.records.encoding import encode_json_lines

# Upper bounds for the framing in Kafka's record format 2: of a batch with one record, and of each header.
MESSAGE_OVERHEAD_BYTES = 61 + 36
_HEADER_OVERHEAD_BYTES = 10

Headers = list[tuple[str, bytes | None]]


class TopicLimits(NamedTuple):
    max_batch_bytes: int  # the topic's max.message.bytes
    is_compacted: bool
    max_future_ms: float  # its message.timestamp.after.max.ms, if that applies
    max_age_ms: float  # its message.timestamp.before.max.ms


class Messages(NamedTuple):
    """The arguments of Producer.produce, with one element per message."""

    keys: list[bytes | None]
    values: list[bytes | None]
    headers: list[Headers] | None = None
    times_ms: list[int] | None = None

    def take_rows(self, rows: slice) -> "Messages":
        headers, times_ms = self.headers and self.headers[rows], self.times_ms and self.times_ms[rows]
        return Messages(self.keys[rows], self.values[rows], headers, times_ms)

    def find_violations(self, topic: str, limits: TopicLimits, now_ms: int) -> Iterator[tuple[int, str]]:
        """Yield the index of each message that the topic would refuse, and the reason."""
        sizes = _measure_lengths(self.keys) + _measure_lengths(self.values) + MESSAGE_OVERHEAD_BYTES
        if self.headers:
            sizes += np.fromiter(map(_measure_headers, self.headers), np.int64, len(sizes))
        for index in np.flatnonzero(sizes > limits.max_batch_bytes).tolist():
            limit = f"max.message.bytes of Kafka topic {topic!r} is {limits.max_batch_bytes}"
            yield index, f"the message needs {sizes[index]} bytes, but {limit}"
        if limits.is_compacted and None in self.keys:
            reason = f"the message has no key, which the compacted Kafka topic {topic!r} requires"
            yield from ((index, reason) for index, key in enumerate(self.keys) if key is None)
        ages_ms = now_ms - np.array(self.times_ms or (), np.int64)
        for name, is_outside in (("after", -ages_ms > limits.max_future_ms), ("before", ages_ms > limits.max_age_ms)):
            reason = f"the event time violates message.timestamp.{name}.max.ms of Kafka topic {topic!r}"
            yield from ((index, reason) for index in np.flatnonzero(is_outside).tolist())


@dataclass
class MessageEncoder:
    """The fields are the arguments of KafkaSink."""

    key: FieldSelector | None
    value: FieldSelector | None
    headers: FieldSelector | None
    encode: Callable[[Any], bytes] | None
    uses_event_time: bool

    def encode_batch(self, batch: Batch) -> Messages:
        records = batch.to_records()
        keys: list[bytes | None]
        if self.key is None:
            record_keys = batch.keys.tolist()
            keys = list(map({key: encode_key(key) for key in set(record_keys)}.__getitem__, record_keys))
        else:
            keys = list(map(_convert_key, _select_fields(self.key, records, "key")))
        values = records if self.value is None else _select_fields(self.value, records, "value")
        headers = None if self.headers is None else _select_fields(self.headers, records, "headers")
        return Messages(
            keys,
            self._encode_values(values),
            None if headers is None else list(map(_convert_headers, headers)),
            # librdkafka replaces a timestamp of 0 by the current time.
            np.maximum(batch.times_ms, 1).tolist() if self.uses_event_time else None,
        )

    def _encode_values(self, values: list[Any]) -> list[bytes | None]:
        present = [value for value in values if value is not None]
        contents: list[Any]
        if self.encode is not None:
            contents = list(map(self.encode, present))
            if other_types := set(map(type, contents)) - {bytes}:
                raise TypeError(f"encode returned a value of type {other_types.pop().__name__}; expected bytes")
        else:
            contents = [*encode_json_lines(present).split(b"\n")[:-1]]
            if len(contents) != len(present):  # msgspec.Raw can span lines.
                contents = [encode_json_lines([value])[:-1] for value in present]
        if len(present) == len(values):
            return contents
        remaining = iter(contents)
        return [None if value is None else next(remaining) for value in values]


def _select_fields(selector: FieldSelector, records: list[Any], purpose: str) -> list[Any]:
    function = itemgetter(selector) if isinstance(selector, str) else selector
    try:
        return [function(record) for record in records]
    except KeyError as error:
        raise ValueError(f"the {purpose} field {error} is missing") from None


def _convert_key(key: Any) -> bytes | None:
    if key is None or isinstance(key, bytes):
        return key
    if isinstance(key, bool) or not isinstance(key, str | int | np.integer):
        raise TypeError(f"the message key has type {type(key).__name__}; expected str, int, bytes or None")
    return str(key).encode()


def _convert_headers(headers: Any) -> Headers:
    converted = []
    for name, value in headers.items() if isinstance(headers, Mapping) else headers or ():
        if not isinstance(name, str) or "\0" in name:
            raise TypeError(f"the header name is {name!r:.100}; expected a str without NUL characters")
        if not isinstance(value, str | bytes | None):
            raise TypeError(f"header {name!r:.100} has type {type(value).__name__}; expected str, bytes or None")
        name.encode()  # Raises for a lone surrogate.
        converted.append((name, value.encode() if isinstance(value, str) else value))
    return converted


def _measure_lengths(contents: list[bytes | None]) -> Any:
    return np.array([len(content) if content else 0 for content in contents], np.int64)


def _measure_headers(headers: Headers) -> int:
    return sum(len(name.encode()) + len(value or b"") + _HEADER_OVERHEAD_BYTES for name, value in headers)
