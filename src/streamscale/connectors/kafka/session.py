"""One worker's connection of a Kafka sink: it publishes each part once. See journal/kafka-sink.md."""

import dataclasses
import time
from collections.abc import Mapping
from contextlib import suppress
from itertools import islice
from typing import Any

import msgspec
import xxhash

from streamscale.api.connectors import OutputPart
from streamscale.connectors.kafka.cursor_topic import REWIND_INDEX, CursorKey, SinkId, encode_cursor_key, read_cursors
from streamscale.connectors.kafka.messages import Messages, TopicLimits
from streamscale.connectors.kafka.topic_setup import prepare_topics
from streamscale.connectors.kafka.writer import FencedError, MessageRefusedError, TransactionalWriter
from streamscale.connectors.rejections import InvalidValuesError, find_rejections

# Bounds the time of one search, in which each step takes a new producer.
_MAX_REFUSAL_COUNT = 10


class SinkSession:
    """A part's index selects its transactional ID and its cursor, so neither depends on the worker or on key groups.

    Only transactions of that ID write that cursor. A writer reads it after it has fenced its predecessors, so the
    value is current for as long as the writer can commit.
    """

    def __init__(self, sink_id: SinkId, cursor_topic: str, config: Mapping[str, Any]) -> None:
        self._sink_id = sink_id
        self._cursor_topic = cursor_topic
        self._config = dict(config)
        prefix = self._config.pop("transactional.id", "streamscale")
        digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(sink_id))
        self._id_prefix = f"{prefix}-{sink_id.job_name}-{sink_id.sink}-{digest}-"
        self._epochs: dict[CursorKey, int] = {}  # Cursors only increase, so these are lower bounds.
        self._limits: TopicLimits | None = None
        self._writer: TransactionalWriter | None = None

    def is_published(self, part: OutputPart) -> bool:
        """False is reliable only while the session has the writer for part."""
        return part.epoch <= self._epochs.get(CursorKey(part.term_id, part.part_index), 0)

    def write_part(self, part: OutputPart, messages: Messages) -> None:
        # Another worker can have repeated an earlier part of this index, or have published this one.
        with suppress(FencedError):
            self._write_unless_published(part, messages)
            return
        self._write_unless_published(part, messages)

    def list_cursors(self, part: OutputPart) -> dict[str, int]:
        self._get_limits()
        stored = self._load_cursors(part)
        highest = {key.term_id: epoch for key, epoch in sorted(stored.items(), key=lambda item: item[1])}
        return {term_id: stored.get(CursorKey(term_id, REWIND_INDEX), epoch) for term_id, epoch in highest.items()}

    def rewind_cursors(self, part: OutputPart, last_epochs: Mapping[str, int]) -> None:
        """The parts' own cursors stay, because their messages do."""
        cursors = {CursorKey(term_id, REWIND_INDEX): epoch for term_id, epoch in last_epochs.items()}
        self._write_transaction(self._take_writer(part), part, Messages([], []), cursors)

    def _write_unless_published(self, part: OutputPart, messages: Messages) -> None:
        violations = messages.find_violations(self._sink_id.topic, self._get_limits(), round(time.time() * 1000))
        reasons = dict(islice(violations, part.max_rejection_count))
        writer = self._take_writer(part)
        if self.is_published(part):
            self._writer, self._limits = writer, writer.limits
        elif reasons:
            raise InvalidValuesError(reasons)
        else:
            try:
                self._write_transaction(writer, part, messages, {CursorKey(part.term_id, part.part_index): part.epoch})
            except MessageRefusedError:
                if reasons := self._find_refused_messages(part, messages, writer.limits):
                    raise InvalidValuesError(reasons) from None
                raise

    def _get_limits(self) -> TopicLimits:
        self._limits = self._limits or prepare_topics(self._sink_id.topic, self._cursor_topic, self._config)
        return self._limits

    def _take_writer(self, part: OutputPart) -> TransactionalWriter:
        """The caller puts the writer and the limits back if it succeeds. After a failure, the retry starts afresh."""
        limits = self._get_limits()
        writer, self._writer, self._limits = self._writer, None, None
        if writer and writer.transactional_id == self._get_transactional_id(part) and writer.is_reusable:
            return writer
        writer = self._create_writer(part, limits)
        self._load_cursors(part, writer.write_barrier(part.report_progress))
        return writer

    def _create_writer(self, part: OutputPart, limits: TopicLimits) -> TransactionalWriter:
        transactional_id = self._get_transactional_id(part)
        return TransactionalWriter(transactional_id, self._sink_id.topic, self._cursor_topic, self._config, limits)

    def _get_transactional_id(self, part: OutputPart) -> str:
        return f"{self._id_prefix}{part.part_index}"

    def _load_cursors(self, part: OutputPart, last_offset: int | None = None) -> dict[CursorKey, int]:
        stored = read_cursors(self._cursor_topic, self._config, self._sink_id, part.report_progress, last_offset)
        self._epochs |= {key: max(epoch, self._epochs.get(key, 0)) for key, epoch in stored.items()}
        return stored

    def _write_transaction(
        self, writer: TransactionalWriter, part: OutputPart, messages: Messages, cursors: Mapping[CursorKey, int]
    ) -> None:
        encoded = {encode_cursor_key(self._sink_id, key): epoch for key, epoch in cursors.items()}
        writer.write_messages(messages, encoded, part.report_progress)
        self._epochs |= cursors
        self._writer, self._limits = writer, writer.limits

    def _find_refused_messages(self, part: OutputPart, messages: Messages, limits: TopicLimits) -> dict[int, str]:
        def try_rows(rows: slice) -> None:
            self._create_writer(part, limits).try_messages(messages.take_rows(rows), part.report_progress)

        part = dataclasses.replace(part, max_rejection_count=min(part.max_rejection_count, _MAX_REFUSAL_COUNT))
        return find_rejections(part, try_rows, (MessageRefusedError,))
