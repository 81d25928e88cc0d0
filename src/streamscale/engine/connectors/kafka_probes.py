"""Shows that fetched messages continue those that were read, if no topic ID does. See journal/kafka-fetch-probes.md."""

from collections.abc import Mapping
from functools import cached_property
from typing import Any

from confluent_kafka import Consumer, KafkaError, TopicPartition

from streamscale.engine.connectors.kafka_history import MessageProof

_PROBE_CONFIG = {"fetch.wait.max.ms": 10, "fetch.min.bytes": 1, "max.partition.fetch.bytes": 64 << 10}
_NO_MESSAGE_CODES = (KafkaError._PARTITION_EOF, KafkaError._AUTO_OFFSET_RESET, KafkaError.OFFSET_OUT_OF_RANGE)


class MessageProber:
    """A probe fetches a message again. If it is unchanged, no earlier fetch was answered by a re-created topic."""

    def __init__(self, topic: str, config: Mapping[str, Any]) -> None:
        self.pending: dict[int, MessageProof] = {}  # by partition number
        self._topic = topic
        self._config = {**config, **_PROBE_CONFIG}

    @cached_property
    def _consumer(self) -> Any:
        return Consumer(self._config)

    def start_probes(self, proofs: Mapping[int, MessageProof]) -> None:
        if proofs:
            self.pending |= proofs
            positions = [TopicPartition(self._topic, number, proof.offset) for number, proof in proofs.items()]
            self._consumer.incremental_assign(positions)

    def cancel_probe(self, number: int) -> None:
        if self.pending.pop(number, None):
            self._consumer.incremental_unassign([TopicPartition(self._topic, number)])

    def poll_result(self, timeout_s: float) -> tuple[int, bool] | None:
        """Return the partition number of a finished probe, and whether another message has taken the offset."""
        message = self._consumer.poll(timeout_s) if self.pending else None
        if message is None or (proof := self.pending.get(message.partition())) is None:
            return None
        if (error := message.error()) and error.code() not in _NO_MESSAGE_CODES:
            return None  # The client retries, and the fetcher's own consumer reports a lasting error.
        self.cancel_probe(message.partition())
        is_replaced = not error and message.offset() == proof.offset and not proof.matches_message(message)
        return message.partition(), is_replaced
