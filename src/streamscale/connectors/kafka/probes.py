"""Shows that fetched messages continue those that were read, if no topic ID does.

See journal/bugs/kafka-fetch-probes.md.
"""

from collections.abc import Mapping
from functools import cached_property
from typing import Any

from confluent_kafka import Consumer, KafkaError, TopicPartition

from streamscale.connectors.kafka.history import ReadHistory

# An aborted message at an offset that was read also shows another topic.
PROBE_CONFIG = {
    "fetch.wait.max.ms": 10,
    "fetch.min.bytes": 1,
    "max.partition.fetch.bytes": 64 << 10,
    "isolation.level": "read_uncommitted",
}
_NO_MESSAGE_CODES = (KafkaError._PARTITION_EOF, KafkaError._AUTO_OFFSET_RESET, KafkaError.OFFSET_OUT_OF_RANGE)


class MessageProber:
    """A probe fetches a message again. If it is unchanged, no earlier fetch was answered by a re-created topic."""

    def __init__(self, topic: str, config: Mapping[str, Any]) -> None:
        self.pending: dict[int, ReadHistory] = {}  # by partition number; the last message is being fetched
        self._gap_numbers: set[int] = set()  # of the pending probes that have met a gap
        self._topic = topic
        self._config = {**config, **PROBE_CONFIG}

    @cached_property
    def _consumer(self) -> Any:
        return Consumer(self._config)

    def start_probes(self, histories: Mapping[int, ReadHistory]) -> None:
        if histories:
            self.pending |= histories
            positions = [TopicPartition(self._topic, number, each[-1].offset) for number, each in histories.items()]
            self._consumer.incremental_assign(positions)

    def cancel_probe(self, number: int) -> None:
        self._gap_numbers.discard(number)
        if self.pending.pop(number, None):
            self._consumer.incremental_unassign([TopicPartition(self._topic, number)])

    def poll_result(self, timeout_s: float) -> tuple[int, bool | None] | None:
        """Return the partition number of a finished probe, and whether another message has taken the offset.

        That is None if the log has a gap at the last message, and none of the earlier ones.
        """
        message = self._consumer.poll(timeout_s) if self.pending else None
        if message is None or (history := self.pending.get(message.partition())) is None:
            return None
        if (error := message.error()) and error.code() not in _NO_MESSAGE_CODES:
            return None  # The client retries, and the fetcher's own consumer reports a lasting error.
        has_gap = (number := message.partition()) in self._gap_numbers or not error
        self.cancel_probe(number)
        if not error and message.offset() == history[-1].offset:
            return number, not history[-1].matches_message(message)
        if error or len(history) == 1:
            return number, None if has_gap else False
        # Compaction and a re-created topic's transaction marker leave the same gap, so an earlier message decides.
        self.start_probes({number: history[:-1]})
        self._gap_numbers.add(number)
        return None
