"""Reads offset ranges of a Kafka topic. Offsets live in checkpoints, so no consumer group is joined."""

import time
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Mapping
from concurrent.futures import Future
from contextlib import closing
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any, NamedTuple

from confluent_kafka import Consumer, KafkaError, TopicPartition

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors.kafka.clients import REQUEST_TIMEOUT_S, describe_kafka_error
from streamscale.connectors.kafka.history import (
    MessageProof,
    ReadHistory,
    compute_proof,
    extend_history,
    find_divergence,
    is_other_topic,
)
from streamscale.connectors.kafka.monitor import TopicMonitor
from streamscale.connectors.kafka.probes import PROBE_CONFIG, MessageProber

MAX_READ_AHEAD_BYTES = 32 << 20
_MESSAGE_OVERHEAD_BYTES = 300
_FETCH_TIMEOUT_S = 0.75
_POLL_TIMEOUT_S = 0.005
_DEFAULT_CONFIG = {
    "group.id": "streamscale",  # The client library requires one.
    "isolation.level": "read_committed",
    "fetch.queue.backoff.ms": 10,
    "queued.max.messages.kbytes": 16384,
}
_POSITION_ERROR_CODES = (KafkaError._AUTO_OFFSET_RESET, KafkaError.OFFSET_OUT_OF_RANGE, KafkaError._LOG_TRUNCATION)


class FetchedRange(NamedTuple):
    messages: list[Any]
    next_offset: int
    gap_count: int  # see SourceBatch.gap_counts
    is_at_end_time: bool = False  # the message at next_offset has the end time, or a later one


@dataclass(slots=True)
class _PartitionBuffer:
    """The messages at offsets from read_offset up to fetched_offset."""

    read_offset: int
    fetched_offset: int
    history: ReadHistory  # of the messages that the job consumed
    topic_id: str  # that of the partition's name, if it has one
    start_time_ms: int | None = None  # messages are skipped until one has at least this timestamp
    returned: list[Any] = field(default_factory=list)  # the messages between history and read_offset
    messages: deque[Any] = field(default_factory=deque)
    size_bytes: int = 0
    is_assigned: bool = False
    is_topic_replaced: bool = False
    # That of a rewind, until the job has consumed what it read ahead. A proof must not mix the two logs.
    awaited_offset: int | None = None
    # An assignment starts one message early, and expects that message to be unchanged.
    expected: MessageProof | None = None
    rewound_offset: int | None = None  # where a truncated log diverged; the next read returns only this offset
    # fetched_offset at the start of the latest probe or ID confirmation, and of the latest that has succeeded.
    probed_offset: int = 0
    verified_offset: int = 0

    @property
    def is_suspended(self) -> bool:
        return self.is_topic_replaced or self.awaited_offset is not None

    @property
    def needs_topic_id(self) -> bool:
        """Whether no message was read yet, so that only the ID can show which topic the fetched ones are from."""
        return bool(self.topic_id and self.messages) and not (self.returned or self.history)

    @property
    def awaits_topic_id(self) -> bool:
        return self.needs_topic_id and self.messages[0].offset() >= self.verified_offset


class TopicFetcher:
    """The consumer interleaves partitions in one queue, so messages beyond a requested range are buffered."""

    def __init__(
        self,
        topic: str,
        config: Mapping[str, Any],
        monitor: TopicMonitor,
        skips_deleted: bool,
        assumes_same_topic: bool,
    ) -> None:
        self._topic = topic
        self._monitor = monitor
        self._skips_deleted, self._assumes_same_topic = skips_deleted, assumes_same_topic
        self._buffers: dict[int, _PartitionBuffer] = {}
        self._config = {**_DEFAULT_CONFIG, **config}
        self._consumer: Any = Consumer(self._config)
        self._prober = MessageProber(topic, self._config)
        self._id_confirmation: Future[Any] | None = None
        self._is_id_overdue = False

    def seek_partition(
        self, number: int, offset: int, history: ReadHistory = (), topic_id: str = "", start_time_ms: int | None = None
    ) -> None:
        self.release_partitions([number])
        self._buffers[number] = _PartitionBuffer(offset, offset, history, topic_id, start_time_ms)

    def skip_to_offset(self, number: int, offset: int) -> None:
        """Make the offsets between that of the preceding seek_partition and offset a gap."""
        self._buffers[number].fetched_offset = offset

    def release_partitions(self, numbers: Iterable[int]) -> None:
        """Stop fetching the partitions, and drop their buffers."""
        for number in self._buffers.keys() & numbers:
            self._set_assigned({number: False})
            self._prober.cancel_probe(number)
            del self._buffers[number]

    def get_read_offsets(self) -> dict[int, int]:
        return {number: buffer.read_offset for number, buffer in self._buffers.items()}

    def get_unconfirmed_numbers(self) -> set[int]:
        """Return the partitions whose first messages are withheld, because the topic's ID got no reply in time."""
        return {number for number, each in self._buffers.items() if self._is_id_overdue and each.awaits_topic_id}

    def verify_positions(self, numbers: Iterable[int]) -> None:
        """Make the next fetch of the partitions check that the last message that was read is unchanged."""
        self._set_assigned(dict.fromkeys(self._buffers.keys() & numbers, False))

    def fetch_ranges(
        self, bounds: dict[int, tuple[int, int]], final_offsets: Mapping[int, int] = {}, end_time_ms: int | None = None
    ) -> list[FetchedRange]:
        """Return a prefix of each partition's range (start, end). Gaps extend it, up to final_offsets."""
        end_offsets = {**self._monitor.end_offsets, **final_offsets}
        limits = {number: max(end, end_offsets.get(number, end)) for number, (_, end) in bounds.items()}
        for number, (start, end) in bounds.items():
            if number not in self._buffers or self._buffers[number].read_offset != start:
                self.seek_partition(
                    number, start, (), self._buffers[number].topic_id if number in self._buffers else ""
                )
            if end < start:
                self._handle_lost_position(number)

        def is_incomplete(number: int) -> bool:
            buffer, (start, end) = self._buffers[number], bounds[number]
            return (
                not buffer.is_suspended
                and start <= buffer.fetched_offset < limits[number]
                and len(buffer.messages) < end - start
            )

        deadline_s = time.monotonic() + _FETCH_TIMEOUT_S
        while time.monotonic() < deadline_s:
            incomplete = set(filter(is_incomplete, bounds.keys() - self._monitor.unavailable.keys()))
            # Fetching resumes at half of the limit, because each suspension discards what was in transit.
            limit_bytes = MAX_READ_AHEAD_BYTES / max(1, len(self._buffers))
            self._set_assigned(
                {
                    number: number in incomplete or buffer.size_bytes < limit_bytes / (1 if buffer.is_assigned else 2)
                    for number, buffer in self._buffers.items()
                    if not buffer.is_suspended
                }
            )
            if not incomplete:
                break
            self._poll_messages()
        if not self._monitor.poll_metadata().topic_id:
            self._verify_fetches({number: end for number, (_, end) in bounds.items()})
            limits = {number: min(limit, self._buffers[number].verified_offset) for number, limit in limits.items()}
        elif first_reads := {number: buffer for number in bounds if (buffer := self._buffers[number]).needs_topic_id}:
            if any(buffer.awaits_topic_id for buffer in first_reads.values()):
                self._confirm_topic_id()
            for number, buffer in first_reads.items():
                limits[number] = min(limits[number], max(buffer.verified_offset, buffer.read_offset))
        return [
            _take_messages(self._buffers[number], end, limits[number], end_time_ms)
            for number, (_, end) in bounds.items()
        ]

    def take_proof(self, number: int, offset: int) -> ReadHistory:
        """Return the history of the messages before offset."""
        buffer = self._buffers[number]
        count = bisect_left(buffer.returned, offset, key=lambda message: message.offset())
        buffer.history = extend_history(buffer.history, buffer.returned[:count])
        del buffer.returned[:count]
        if offset == buffer.awaited_offset and buffer.rewound_offset is None:
            buffer.awaited_offset = None
        return buffer.history

    def _confirm_topic_id(self) -> None:
        """Advance each verified_offset over what was fetched before a request that the brokers have answered."""
        if self._id_confirmation is None:
            for buffer in self._buffers.values():
                buffer.probed_offset = buffer.fetched_offset
            self._id_confirmation = self._monitor.start_id_confirmation()
        self._is_id_overdue = True
        if self._id_confirmation.done():
            description, self._id_confirmation = self._id_confirmation, None
            topic_id = self._monitor.finish_id_confirmation(description)
            self._is_id_overdue = topic_id is None
            for buffer in self._buffers.values():
                if buffer.topic_id == topic_id:
                    buffer.verified_offset = buffer.probed_offset

    def _verify_fetches(self, end_offsets: Mapping[int, int]) -> None:
        """Advance each verified_offset over what was fetched before end_offsets, unless the brokers reply too late."""
        if not self._select_unverified(end_offsets):
            return
        # A merge reads one partition per call, so all partitions share the round trip.
        end_offsets = {number: buffer.fetched_offset for number, buffer in self._buffers.items()}
        deadline_s = time.monotonic() + _FETCH_TIMEOUT_S
        while (unverified := self._start_probes(end_offsets)) and time.monotonic() < deadline_s:
            if result := self._prober.poll_result(_POLL_TIMEOUT_S):
                number, is_replaced = result
                if is_replaced is None and not self._assumes_same_topic:
                    raise InputDeletedError(
                        f"{self._topic}-{number} no longer has the messages that the job read last, and its brokers "
                        "report no topic ID, so it was either compacted or created again. If it was compacted, set "
                        "assume_same_topic=True. Otherwise submit the job with --drop-state for the source"
                    )
                if is_replaced:
                    self._handle_lost_position(number)
                else:
                    self._buffers[number].verified_offset = self._buffers[number].probed_offset
            elif unverified <= self._monitor.unavailable.keys():
                break

    def _select_unverified(self, end_offsets: Mapping[int, int]) -> set[int]:
        """Return the partitions that have unverified messages before end_offsets."""
        numbers = set()
        for number, end_offset in end_offsets.items():
            buffer = self._buffers[number]
            if buffer.rewound_offset is not None:
                continue
            buffer.verified_offset = max(buffer.verified_offset, buffer.read_offset)
            if not (buffer.returned or buffer.history):
                buffer.verified_offset = buffer.fetched_offset
            elif not buffer.is_suspended and buffer.verified_offset < min(end_offset, buffer.fetched_offset):
                numbers.add(number)
        return numbers

    def _start_probes(self, end_offsets: Mapping[int, int]) -> set[int]:
        """Return the partitions that need the result of a probe."""
        numbers, added = self._select_unverified(end_offsets), {}
        for number in numbers - self._prober.pending.keys():
            buffer = self._buffers[number]
            buffer.probed_offset, added[number] = buffer.fetched_offset, extend_history(buffer.history, buffer.returned)
        self._prober.start_probes(added)
        return numbers

    def _set_assigned(self, states: Mapping[int, bool]) -> None:
        assigned, unassigned = [], []
        for number, is_assigned in states.items():
            buffer = self._buffers[number]
            if is_assigned and not buffer.is_assigned:
                fetched = buffer.messages or buffer.returned
                buffer.expected = compute_proof(fetched[-1]) if fetched else next(reversed(buffer.history), None)
                offset = buffer.expected[0] if buffer.expected else buffer.fetched_offset
                assigned.append(TopicPartition(self._topic, number, offset))
            elif buffer.is_assigned and not is_assigned:
                unassigned.append(TopicPartition(self._topic, number))
            buffer.is_assigned = is_assigned
        if unassigned:
            self._consumer.incremental_unassign(unassigned)
        if assigned:
            self._consumer.incremental_assign(assigned)

    def _poll_messages(self) -> None:
        """After an exception the partitions must be released: the rest of the consumed messages is lost."""
        lost_numbers = set()
        for message in self._consumer.consume(1000, _POLL_TIMEOUT_S):
            error, offset, number = message.error(), message.offset(), message.partition()
            if error is not None and error.code() not in (KafkaError._PARTITION_EOF, *_POSITION_ERROR_CODES):
                if _is_group_error(error):
                    continue
                raise ConnectionError(f"cannot fetch from Kafka topic {self._topic!r}: {describe_kafka_error(error)}")
            if (buffer := self._buffers.get(number)) is None or number in lost_numbers:
                continue
            if error is not None:
                if error.code() != KafkaError._PARTITION_EOF:
                    lost_numbers.add(number)
                else:  # Transaction markers, aborted records and compaction leave offsets without a message.
                    buffer.fetched_offset = max(buffer.fetched_offset, offset)
            elif buffer.start_time_ms is not None and 0 <= message.timestamp()[1] < buffer.start_time_ms:
                buffer.fetched_offset = offset + 1
            elif offset >= buffer.fetched_offset:
                if buffer.expected and (self._has_other_id(buffer) or self._has_diverged(message, buffer.expected)):
                    lost_numbers.add(number)
                    continue
                buffer.messages.append(message)
                buffer.size_bytes += len(message) + _MESSAGE_OVERHEAD_BYTES
                buffer.fetched_offset, buffer.expected, buffer.start_time_ms = offset + 1, None, None
            elif buffer.expected and buffer.expected.matches_message(message):
                buffer.expected = None
            else:
                lost_numbers.add(number)
        for number in lost_numbers:
            self._handle_lost_position(number)

    def _has_other_id(self, buffer: _PartitionBuffer) -> bool:
        return bool(buffer.topic_id) and buffer.topic_id != self._monitor.refresh_topic_id()

    def _has_diverged(self, message: Any, removed: MessageProof) -> bool:
        """Return whether a truncation, and not compaction, has removed the last message that was read."""
        offset, leader_epoch = removed.offset, removed.leader_epoch
        if leader_epoch is None or message.leader_epoch() == leader_epoch:
            return False
        position = TopicPartition(self._topic, message.partition(), offset + 1, leader_epoch=leader_epoch)
        with self._open_probe_consumer() as consumer:
            consumer.assign([position])
            _poll_reply(consumer, position)
            consumer.seek(position)  # Unlike an assignment, it asks the leader where leader_epoch ended.
            error = _poll_reply(consumer, position, _POSITION_ERROR_CODES).error()
        return bool(error) and error.code() in _POSITION_ERROR_CODES

    def _open_probe_consumer(self) -> closing[Any]:
        return closing(Consumer(self._config | {"fetch.wait.max.ms": 10}))

    def _handle_lost_position(self, number: int) -> None:
        """Continue if retention deleted only what was read, or if the source skips deleted input. Raise otherwise."""
        buffer, name = self._buffers[number], f"{self._topic}-{number}"
        self._set_assigned({number: False})
        self._prober.cancel_probe(number)
        if self._has_other_id(buffer):
            buffer.is_topic_replaced = True
            return
        start_offset = self._monitor.query_offset(number, "earliest")
        if start_offset > (buffer.expected[0] if buffer.expected else buffer.fetched_offset):
            if start_offset > buffer.fetched_offset and not self._skips_deleted:
                raise InputDeletedError(
                    f"offset {buffer.fetched_offset} of {name} was deleted before it was read; set skip_deleted=True "
                    f"to continue from the oldest remaining offset, {start_offset}"
                )
            buffer.fetched_offset = max(start_offset, buffer.fetched_offset)
            buffer.is_assigned, buffer.expected = True, None
            self._consumer.incremental_assign([TopicPartition(self._topic, number, buffer.fetched_offset)])
        elif self._skips_deleted:
            offset, history = self._find_divergence(number, start_offset)
            self._buffers[number] = rewound = _PartitionBuffer(
                buffer.read_offset, offset, history, buffer.topic_id, rewound_offset=offset
            )
            if remaining := [message for message in buffer.returned if message.offset() < offset]:
                rewound.history, rewound.returned = buffer.history, remaining
            if len(remaining) < len(buffer.returned) or buffer.awaited_offset is not None:
                rewound.awaited_offset = offset
        else:
            alternative = "" if buffer.topic_id else ", or its topic was created again"
            raise InputDeletedError(
                f"{name} was truncated, as an unclean leader election does{alternative}: it no longer has the records "
                f"that the job read before offset {buffer.fetched_offset}; set skip_deleted=True to read those that "
                "replaced them"
            )

    def _find_divergence(self, number: int, start_offset: int) -> tuple[int, ReadHistory]:
        """Return the offset, up to read_offset, after the last remaining message that was read, and its history."""
        buffer = self._buffers[number]
        offsets = range(start_offset, min(buffer.read_offset, self._monitor.query_offset(number, "latest")))
        history = extend_history(buffer.history, buffer.returned)
        if not buffer.topic_id:
            with closing(Consumer(self._config | PROBE_CONFIG)) as consumer:
                if is_other_topic(history, offsets, partial(self._load_message, consumer, number)):
                    return min(start_offset, buffer.read_offset), ()
        with self._open_probe_consumer() as consumer:
            return find_divergence(history, offsets, cache(partial(self._load_message, consumer, number)))

    def _load_message(self, consumer: Any, number: int, offset: int) -> Any:
        consumer.assign([position := TopicPartition(self._topic, number, offset)])
        message = _poll_reply(consumer, position)
        return None if message.error() else message


def _is_group_error(error: Any) -> bool:
    """The client looks for the coordinator of its group, which is not used and needs no ACL."""
    return error is not None and error.code() == KafkaError.GROUP_AUTHORIZATION_FAILED


def _poll_reply(consumer: Any, position: TopicPartition, accepted_codes: Iterable[int] = ()) -> Any:
    """Return a message, the end of the partition, or an error with one of accepted_codes."""
    message, deadline_s = consumer.poll(REQUEST_TIMEOUT_S), time.monotonic() + REQUEST_TIMEOUT_S
    while message is not None and _is_group_error(message.error()):
        message = consumer.poll(max(0, deadline_s - time.monotonic()))
    if message is None or (
        (error := message.error()) and error.code() not in (KafkaError._PARTITION_EOF, *accepted_codes)
    ):
        raise ConnectionError(f"cannot read offset {position.offset} of {position.topic}-{position.partition}")
    return message


def _take_messages(buffer: _PartitionBuffer, end: int, limit: int, end_time_ms: int | None) -> FetchedRange:
    """Take the messages before end. Each gap extends end, unless it is one offset, as a transaction marker is."""
    if buffer.rewound_offset is not None:
        buffer.read_offset, buffer.rewound_offset = buffer.rewound_offset, None
        return FetchedRange([], buffer.read_offset, 0)
    messages, offset, gap_count, is_at_end_time = [], buffer.read_offset, 0, False
    while offset < end + gap_count:
        next_offset = min(limit, buffer.messages[0].offset() if buffer.messages else buffer.fetched_offset)
        if next_offset > offset + 1:
            gap_count += next_offset - offset
        if next_offset == limit or not buffer.messages:
            offset = next_offset
            break
        if end_time_ms is not None and buffer.messages[0].timestamp()[1] >= end_time_ms:
            offset, is_at_end_time = next_offset, True
            break
        messages.append(buffer.messages.popleft())
        offset = next_offset + 1
    buffer.read_offset = offset
    buffer.size_bytes -= sum(map(len, messages)) + _MESSAGE_OVERHEAD_BYTES * len(messages)
    buffer.returned += messages
    return FetchedRange(messages, buffer.read_offset, gap_count, is_at_end_time)
