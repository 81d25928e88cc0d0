"""A source that reads records from a Kafka topic."""

import dataclasses
import warnings
from collections.abc import Callable, Collection, Mapping, Sequence
from datetime import datetime
from functools import cached_property, partial
from itertools import groupby
from typing import TYPE_CHECKING, Any, Literal, Unpack

import msgspec

from streamscale.api.connectors import DELETED_OFFSET, InputDeletedError, OffsetRange, Position, SourceBatch
from streamscale.api.context import get_context
from streamscale.connectors.extras import require_extra
from streamscale.connectors.formats.base import MessageFormat
from streamscale.connectors.json_source import JsonOptions, JsonSource, SourceBatchBuilder
from streamscale.connectors.kafka.client_names import add_client_id, build_client_name
from streamscale.connectors.kafka.history import decode_history
from streamscale.connectors.kafka.message_keys import decode_key
from streamscale.connectors.kafka.topic_end import TopicEnd, convert_time_ms
from streamscale.connectors.record_parsing import RecordBlock, reject_future_times
from streamscale.errors import InvalidInputError
from streamscale.records.batch import Key

if TYPE_CHECKING:
    from streamscale.connectors.kafka.fetcher import TopicFetcher
    from streamscale.connectors.kafka.monitor import TopicMonitor
    from streamscale.connectors.kafka.offset_mirror import OffsetMirror

# Each with its required value, and the reason.
_REQUIRED_CONFIG = {
    "enable.auto.commit": ("false", "offsets are stored in checkpoints"),
    "enable.partition.eof": ("true", "the source needs it to pass transaction markers"),
    "auto.offset.reset": ("error", "the options start and skip_deleted replace it"),
}
_START_BY_OFFSET_RESET: dict[str, Literal["earliest", "latest"]] = {
    **dict.fromkeys(("earliest", "smallest", "beginning", "error"), "earliest"),
    **dict.fromkeys(("latest", "largest", "end"), "latest"),
}


class KafkaSource(JsonSource):
    """config adds librdkafka properties. Without key, a record's key is its message key, or else its partition.

    start is where a new job begins, and end makes the source bounded. decode turns a message's value into a record,
    instead of JSON. metadata_field names a field to add with the message's key, timestamp and headers.
    use_message_time makes the timestamp the event time. consumer_group gets a copy of the committed offsets, unless it
    is empty; by default it is streamscale-JOB. A partition is named TOPIC-NUMBER@ID, so a stored offset never applies
    to a new topic of the same name. Without IDs, assume_same_topic accepts a log that lacks the last messages.
    """

    def __init__(
        self,
        servers: str,
        topic: str,
        *,
        config: Mapping[str, Any] | None = None,
        start: Literal["earliest", "latest"] | datetime | None = None,
        end: Literal["latest"] | datetime | None = None,
        decode: MessageFormat | Callable[[bytes], Any] | None = None,
        metadata_field: str | None = None,
        use_message_time: bool = False,
        assume_same_topic: bool = False,
        consumer_group: str | None = None,
        **options: Unpack[JsonOptions],
    ) -> None:
        require_extra("kafka", "confluent_kafka")
        super().__init__(**options)
        if not isinstance(start, datetime) and start not in ("earliest", "latest", None):
            raise InvalidInputError(f"start is {start!r}; expected 'earliest', 'latest' or a datetime")
        if not isinstance(end, datetime) and end not in ("latest", None):
            raise InvalidInputError(f"end is {end!r}; expected 'latest' or a datetime")
        if isinstance(start, datetime) and isinstance(end, datetime) and convert_time_ms(end) <= convert_time_ms(start):
            raise InvalidInputError(f"end is {end}; expected a time after start, {start}")
        self.is_bounded, self._end = end is not None, TopicEnd(end, self.max_delay_s)
        if use_message_time and self.merges_by_event_time:
            raise InvalidInputError("time and use_message_time are both set; expected one of them")
        self.merges_by_event_time |= use_message_time
        self._config = {"bootstrap.servers": servers, **(config or {})}
        # It selects only where a new job starts. The client would also apply it to deleted offsets, and skip them.
        offset_reset = str(self._config.pop("auto.offset.reset", "earliest")).lower()
        if offset_reset not in _START_BY_OFFSET_RESET:
            raise InvalidInputError(f"auto.offset.reset is {offset_reset!r}; expected 'earliest' or 'latest'")
        for name, (value, reason) in _REQUIRED_CONFIG.items():
            if str(self._config.get(name, value)).lower() != value:
                warnings.warn(f"KafkaSource ignores {name}={self._config[name]!r}: {reason}", stacklevel=2)
            self._config[name] = value
        if not isinstance(consumer_group, str | None):
            raise InvalidInputError(f"consumer_group is {consumer_group!r}; expected a name, or '' for no group")
        self._consumer_group, self.follows_commits = consumer_group, consumer_group != ""
        self._topic = topic
        self._topic_id = ""  # as of the last poll
        self._start = start or _START_BY_OFFSET_RESET[offset_reset]
        self._decode_value = decode.decode_value if isinstance(decode, MessageFormat) else decode
        # A deployment compares how it computes keys. A format only passes on the message's fields, as JSON does.
        self.decode_record = None if isinstance(decode, MessageFormat) else decode
        self._metadata_field = metadata_field
        self._uses_message_time, self._assumes_same_topic = use_message_time, assume_same_topic
        self._initial_partitions: set[str] = set()
        self._listed_count = 0  # of the last list_partitions call
        self._owned: dict[int, str] = {}  # by number, without those of a deleted topic
        # A search by time ends at the first open transaction, so older messages can follow the start offset. Until a
        # partition has had a message of its start time, checkpoints store that time as its proof.
        self._start_times_ms: dict[str, int] = {}
        self._start_proofs: dict[str, bytes] = {}  # of the partitions started since the last take_proofs call
        # The start offsets of "latest", until the end of their epoch. Nothing is read before they are committed.
        self._uncommitted_starts: dict[int, int] = {}
        # The start positions of partitions that had no leader. Each is at offset 0, and has its position as its proof.
        self._deferred_starts: dict[str, str | int] = {}

    @cached_property
    def _monitor(self) -> "TopicMonitor":
        from streamscale.connectors.kafka.monitor import TopicMonitor

        # An admin client logs a warning for each consumer property.
        config = {name: value for name, value in self._config.items() if name not in _REQUIRED_CONFIG}
        return TopicMonitor(self._topic, add_client_id(config, get_context().job_name))

    @cached_property
    def _fetcher(self) -> "TopicFetcher":
        from streamscale.connectors.kafka.fetcher import TopicFetcher

        config = add_client_id(self._config, get_context().job_name)
        return TopicFetcher(self._topic, config, self._monitor, self.skips_deleted_input, self._assumes_same_topic)

    @cached_property
    def _mirror(self) -> "OffsetMirror":
        from streamscale.connectors.kafka.offset_mirror import OffsetMirror

        group = self._consumer_group or build_client_name(get_context().job_name)
        return OffsetMirror(self._monitor.client, group, self._topic)

    def list_partitions(self) -> list[str]:
        numbers, topic_id, *_ = self._monitor.poll_metadata()
        self._listed_count = len(numbers)
        return [f"{self._topic}-{number}@{topic_id}".removesuffix("@") for number in numbers]

    def select_new_partitions(self, listed: Sequence[str], known: Collection[str]) -> list[str]:
        """A name without a topic ID matches that partition under any ID."""
        known_without_ids = set(map(_remove_topic_id, known))
        return [
            name
            for name in listed
            if name not in known and name not in known_without_ids and _remove_topic_id(name) not in known
        ]

    def may_have_new_partitions(self) -> bool | None:
        """A poll that finds input also learns the partition count. A merge needs request_listing instead."""
        if self.merges_by_event_time or not self._listed_count:
            return None
        return len(self._monitor.poll_metadata().partition_numbers) > self._listed_count or None

    def request_listing(self) -> bool:
        return self._monitor.request_listing()

    def finish_listing(self) -> bool | None:
        if not self._monitor.finish_listing():
            return None
        return len(self._monitor.poll_metadata().partition_numbers) > self._listed_count

    def describe_partition(self, partition: str) -> str:
        return _remove_topic_id(partition)

    def start_attempt(self) -> None:
        self.release_partitions(list(self._owned.values()))
        if "_monitor" in vars(self):
            self._monitor.discard_listing()
        self._initial_partitions.clear()
        self._uncommitted_starts.clear()

    def register_partitions(self, partitions: Sequence[str]) -> Sequence[str]:
        self._initial_partitions = self._initial_partitions or set(partitions)
        return partitions

    def acquire_partitions(self, positions: Mapping[str, Position]) -> None:
        for partition, (offset, proof) in positions.items():
            number = self._parse_partition(partition)
            if offset is not None and self._check_topic_id(partition, self._monitor.poll_metadata().topic_id):
                self._owned[number], proof = partition, self._end.acquire_partition(partition, offset, proof)
                self._monitor.release_partitions([number])
                self._monitor.end_offsets[number] = offset  # until its leader replies
                stored, topic_id = msgspec.msgpack.decode(proof) if proof else None, partition.partition("@")[2]
                if isinstance(stored, dict):
                    self._deferred_starts[partition] = stored["start"]
                elif isinstance(stored, int):
                    self._start_times_ms[partition] = stored
                    self._fetcher.seek_partition(number, offset, (), topic_id, stored)
                else:
                    self._fetcher.seek_partition(number, offset, decode_history(stored) if stored else (), topic_id)

    def release_partitions(self, partitions: Sequence[str]) -> None:
        for partition in partitions:
            self._end.release_partition(partition)
            self._start_times_ms.pop(partition, None)
            self._start_proofs.pop(partition, None)
            self._deferred_starts.pop(partition, None)
        # A worker without partitions must not connect.
        if numbers := [number for number, partition in self._owned.items() if partition in partitions]:
            self._fetcher.release_partitions(numbers)
            self._monitor.release_partitions(numbers)
            self._mirror.release_partitions(numbers)
            self._owned = {number: name for number, name in self._owned.items() if number not in numbers}

    def describe_omitted_input(self, earlier_time_s: float) -> str:
        # A datetime can differ between submissions, as datetime.now() does.
        return "" if self._start == "earliest" else f"the messages before its start, '{self._start}'"

    def get_start_offset(self, partition: str) -> int:
        """Every record of a partition that is added to the topic later is read, whatever start is."""
        start = self._start if partition in self._initial_partitions else "earliest"
        position = start if isinstance(start, str) else convert_time_ms(start)
        number = self._parse_partition(partition)
        # "latest" cannot be deferred: timestamps do not show which messages were appended since.
        if position != "latest" and number in self._monitor.poll_metadata().leaderless_numbers:
            offset, proof = 0, msgspec.msgpack.encode({"start": position})
        else:
            offset = self._monitor.query_offset(number, position)
            proof = b"" if isinstance(position, str) else msgspec.msgpack.encode(position)
            if position == "latest":
                self._uncommitted_starts[number] = offset
        self.acquire_partitions({partition: Position(offset, proof)})
        if proof:
            self._start_proofs[partition] = proof
        return offset

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        polled_at_ms = self._clock.get_time_ms()
        if numbers := self._select_current_partitions(partitions):
            self._mirror.send_offsets()
            read_offsets = self._fetcher.get_read_offsets()
            if unverified := self._monitor.poll_end_offsets(numbers.values(), self.idle_timeout_s / 2, read_offsets):
                self._verify_topic(unverified, read_offsets)
            numbers = self._select_current_partitions(partitions)  # The poll can find a new topic ID.
        for name in self._deferred_starts.keys() & numbers:
            if numbers[name] not in self._monitor.unavailable:
                self._resolve_deferred_start(name, numbers[name])
        end_offsets = self._monitor.end_offsets | self._uncommitted_starts
        offsets = {name: end_offsets.get(number, 0) for name, number in numbers.items()}
        if self.is_bounded:
            self._limit_end_offsets(offsets, polled_at_ms)
        return [offsets.get(name, DELETED_OFFSET) for name in partitions]

    def has_final_end_offsets(self) -> bool:
        return self._end.are_final(self._owned.values())

    def get_blocked_partitions(self) -> dict[str, str]:
        return {
            partition: f"an open transaction blocks offset {self._monitor.end_offsets[number]}"
            for number, partition in self._owned.items()
            if self._monitor.transactions[number].has_open_transaction and not self._end.are_final([partition])
        } | self.get_unavailable_partitions()

    def get_unavailable_partitions(self) -> dict[str, str]:
        if not self._owned:  # A worker without partitions must not connect.
            return {}
        reasons = dict.fromkeys(
            self._fetcher.get_unconfirmed_numbers(), "the brokers have not confirmed the topic's ID"
        )
        for number, (_, cause) in self._monitor.unavailable.items():
            reasons[number] = f"its leader is unavailable: {cause}"
        return {partition: reasons[number] for number, partition in self._owned.items() if number in reasons}

    def get_stable_time_s(self, partition: str) -> float | None:
        return self._monitor.transactions[self._parse_partition(partition)].stable_time_s

    def can_defer_decoding(self) -> bool:
        return super().can_defer_decoding() and self._decode_value is None and self._metadata_field is None

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        builder, last_times_ms = SourceBatchBuilder(), []
        bounds = {self._parse_partition(partition): (start, end) for partition, start, end in ranges}
        final_offsets = {self._parse_partition(name): offset for name, offset in self._end.get_final_offsets().items()}
        fetched_ranges = self._fetcher.fetch_ranges(bounds, final_offsets, self._end.time_ms)
        for (partition, _, _), fetched in zip(ranges, fetched_ranges, strict=True):
            self._end.record_read(partition, fetched.next_offset, fetched.is_at_end_time)
            if self.emits_tombstones:
                self._add_table_changes(builder, _remove_topic_id(partition), fetched.messages)
            elif messages := [message for message in fetched.messages if message.value() is not None]:
                self._parse_block(block := self._build_block(_remove_topic_id(partition), messages))
                builder.add_block(block)
            builder.finish_range(fetched.next_offset, fetched.gap_count)
            last_times_ms.append(max(0, fetched.messages[-1].timestamp()[1]) if fetched.messages else 0)
        return dataclasses.replace(builder.build_batch(), min_arrival_times_ms=last_times_ms)

    def take_proofs(self, offsets: Mapping[str, int]) -> Mapping[str, bytes]:
        self._uncommitted_starts.clear()
        proofs, self._start_proofs = self._start_proofs, {}
        for name, offset in offsets.items():
            if proof := self._fetcher.take_proof(self._parse_partition(name), offset):
                self._start_times_ms.pop(name, None)
            stored = self._start_times_ms.get(name, proof or None)
            proofs[name] = b"" if stored is None else msgspec.msgpack.encode(stored)
        return self._end.wrap_proofs(proofs)

    def handle_commit(self, offsets: Mapping[str, int]) -> None:
        names = offsets.keys() - self._deferred_starts.keys()
        if committed := {number: offsets[name] for number, name in self._owned.items() if name in names}:
            self._mirror.update_offsets(committed)
            self._mirror.send_offsets(self.is_bounded and self._end.get_final_offsets().items() <= offsets.items())

    def _verify_topic(self, numbers: list[int], read_offsets: Mapping[int, int]) -> None:
        """The topic's ID is slow to query, so the leaders must show that the last messages that were read remain."""
        numbers = [number for number in numbers if number not in self._monitor.unavailable]
        self._fetcher.verify_positions(numbers)
        if any(self._monitor.end_offsets[number] < read_offsets.get(number, 0) for number in numbers):
            self._monitor.refresh_topic_id()

    def _limit_end_offsets(self, offsets: dict[str, int], polled_at_ms: int) -> None:
        for number, name in self._owned.items():
            if name in offsets and number not in self._monitor.unavailable:
                is_stable = not self._monitor.transactions[number].has_open_transaction
                query_offset = partial(self._monitor.query_offset, number)
                self._end.record_poll(name, offsets[name], polled_at_ms if is_stable else None, query_offset)
        offsets |= {name: self._end.limit_offset(name, offset) for name, offset in offsets.items()}

    def _resolve_deferred_start(self, partition: str, number: int) -> None:
        position = self._deferred_starts.pop(partition)
        if isinstance(position, int) and isinstance(self._start, datetime):
            self._start_times_ms[partition] = position
        self._fetcher.seek_partition(number, 0, (), partition.partition("@")[2], self._start_times_ms.get(partition))
        self._fetcher.skip_to_offset(number, self._monitor.query_offset(number, position))

    def _select_current_partitions(self, partitions: Sequence[str]) -> dict[str, int]:
        """Return the numbers of those that belong to the current topic, and release the others."""
        topic_id = self._monitor.poll_metadata().topic_id
        numbers = {name: self._parse_partition(name) for name in partitions if self._check_topic_id(name, topic_id)}
        self.release_partitions([name for name in partitions if name not in numbers])
        if topic_id != self._topic_id and self._owned:
            self._fetcher.verify_positions(self._owned)  # A name without an ID also matches the new topic.
        self._topic_id = topic_id
        return numbers

    def _add_table_changes(self, builder: SourceBatchBuilder, name: str, messages: list[Any]) -> None:
        """A tombstone has the key and the timestamp of its message, whatever the options key and time are."""
        for is_tombstone, run in groupby(messages, lambda message: message.value() is None):
            if not is_tombstone:
                self._parse_block(block := self._build_block(name, list(run)))
            else:
                keyed = [message for message in run if message.key() is not None]
                offsets, keys = [each.offset() for each in keyed], [decode_key(each.key()) for each in keyed]
                times_ms = [
                    time_ms if (time_ms := each.timestamp()[1]) >= 0 else self._clock.get_time_ms() for each in keyed
                ]
                block = RecordBlock(name, offsets, [], list(keys), times_ms, times_ms, records=[None] * len(keyed))
            builder.add_block(block)

    def _build_block(self, name: str, messages: list[Any]) -> RecordBlock:
        now_ms = self._clock.get_time_ms()
        keys: list[Key] = []
        if self._key is None:
            keys = [name if (key := message.key()) is None else decode_key(key) for message in messages]
        times_ms = [time_ms if (time_ms := message.timestamp()[1]) >= 0 else now_ms for message in messages]
        offsets, values = [message.offset() for message in messages], [message.value() for message in messages]
        block = RecordBlock(name, offsets, values, keys, times_ms, list(times_ms) if self._uses_message_time else [])
        if self._metadata_field is not None:
            block.metadata = messages
        reject_future_times(block, self._get_max_clock_ms())
        return block

    def _decode_block(self, block: RecordBlock) -> None:
        if self._decode_value is None:
            super()._decode_block(block)
        else:
            block.records = block.map_values(
                self._decode_value, block.contents, lambda error: f"decode raised {error!r}"
            )
            if self._schema is not None:
                block.map_values(partial(msgspec.convert, type=self._schema), block.records)
        if self._metadata_field is not None:
            block.map_values(self._add_metadata, zip(block.records, block.metadata, strict=True))

    def _add_metadata(self, pair: tuple[Any, Any]) -> None:
        record, message = pair
        if self._metadata_field in record:
            raise ValueError(f"the record already has the field {self._metadata_field!r}, which is metadata_field")
        record[self._metadata_field] = {
            "partition": message.partition(),
            "offset": message.offset(),
            "timestamp_ms": message.timestamp()[1],
            "key": message.key(),
            "headers": message.headers() or [],
        }

    def _check_topic_id(self, partition: str, topic_id: str) -> bool:
        """Return whether partition belongs to the topic with topic_id. Raise instead of False, unless skip_deleted."""
        stored_id = partition.partition("@")[2]
        if stored_id in ("", topic_id):
            return True
        if not topic_id:
            raise ConnectionError(f"the brokers report no ID for Kafka topic {self._topic!r}; expected {stored_id}")
        if self.skips_deleted_input:
            return False
        raise InputDeletedError(
            f"Kafka topic {self._topic!r} was deleted and created again: its ID is {topic_id}, but the job has offsets "
            f"of ID {stored_id}; set skip_deleted=True to read the new topic from its start"
        )

    def _parse_partition(self, partition: str) -> int:
        topic, _, number = _remove_topic_id(partition).rpartition("-")
        if topic != self._topic:
            raise ValueError(f"the source has offsets of topic {topic!r}; use a new job name for {self._topic!r}")
        return int(number)


def _remove_topic_id(partition: str) -> str:
    return partition.partition("@")[0]
