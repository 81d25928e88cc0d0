"""A source that reads JSON records from a Kafka topic."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Any, Unpack

from streamscale.engine.connectors.base import OffsetRange, SourceBatch
from streamscale.engine.connectors.extras import require_extra
from streamscale.engine.connectors.json_source import JsonOptions, JsonSource, SourceBatchBuilder

if TYPE_CHECKING:
    from streamscale.engine.connectors.kafka_fetcher import TopicFetcher


class KafkaSource(JsonSource):
    """config adds librdkafka properties. Without key, a record's key is its message key, or else its partition."""

    def __init__(
        self, servers: str, topic: str, *, config: Mapping[str, Any] | None = None, **options: Unpack[JsonOptions]
    ) -> None:
        require_extra("kafka", "confluent_kafka")
        super().__init__(**options)
        self._topic = topic
        self._config = {"bootstrap.servers": servers, **(config or {})}

    @cached_property
    def _fetcher(self) -> "TopicFetcher":
        from streamscale.engine.connectors.kafka_fetcher import TopicFetcher

        return TopicFetcher(self._topic, self._config, self.skips_deleted_input)

    def list_partitions(self) -> list[str]:
        return [self._format_partition(number) for number in self._fetcher.list_partition_numbers()]

    def get_start_offset(self, partition: str) -> int:
        return self._fetcher.query_start_offset(self._parse_partition(partition))

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        numbers = [self._parse_partition(partition) for partition in partitions]
        self._fetcher.retain_partitions(numbers)
        return self._fetcher.query_end_offsets(numbers)

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        builder = SourceBatchBuilder(self)
        bounds = {self._parse_partition(partition): (start, end) for partition, start, end in ranges}
        for (partition, _, _), (messages, next_offset) in zip(ranges, self._fetcher.fetch_ranges(bounds), strict=True):
            for offset, key, value in messages:
                default_key = partition if key is None else key.decode(errors="backslashreplace")
                if value is not None:  # A tombstone has no record.
                    builder.add_record(partition, offset, value, default_key)
            builder.finish_range(next_offset)
        return builder.build_batch()

    def _format_partition(self, number: int) -> str:
        return f"{self._topic}-{number}"

    def _parse_partition(self, partition: str) -> int:
        topic, _, number = partition.rpartition("-")
        if topic != self._topic:
            raise ValueError(f"the source has offsets of topic {topic!r}; use a new job name for {self._topic!r}")
        return int(number)
