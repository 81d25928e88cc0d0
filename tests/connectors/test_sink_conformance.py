"""The contract of every built-in sink, alone and behind a custom sink. Each new sink object stands for a worker."""

import dataclasses
import errno
import json
import os
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple
from unittest import mock

import numpy as np
import pyarrow.parquet
import pytest
import xxhash

from streamscale import Batch, Sink, get_context
from streamscale.api.sink_repair import get_dead_letter_variable, get_rewind_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.connectors import JsonLinesSink, KafkaSink, ParquetSink, PostgresSink
from streamscale.engine.publishing.publisher import Publisher
from streamscale.records.encoding import encode_batch
from tests.support.services import run_sql
from tests.support.sink_repairs import run_printed_command
from tests.support.waiting import wait_until

LINEAGE = Lineage("id").enter_term("a1", 0)
REJECTED_ID = 0.5


class Destination(NamedTuple):
    create_sink: Callable[[], Sink]
    read_ids: Callable[[], list[int]]  # in the order of their writes
    create_alias: Callable[[], Sink]  # spells the destination differently, if it can


def require_integer(record):
    return {"id": range(100_000).index(record["id"])}


class CheckedJsonLinesSink(JsonLinesSink):
    def _encode_records(self, records):
        return super()._encode_records(list(map(require_integer, records)))


def build_file_destination(directory, create_sink, read_records):
    """A consumer takes every file that it reads."""

    def read_ids():
        for path in sorted(directory.glob("[!.]*")):
            ids.extend(record["id"] for record in read_records(path))
            path.unlink()
        return list(ids)

    ids = []
    return Destination(lambda: create_sink(directory), read_ids, lambda: create_sink(directory / ".." / directory.name))


@pytest.fixture(params=["json", "json without attributes", "parquet", "postgres", "kafka"])
def destination(request, tmp_path, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {})
    if request.param == "json without attributes":
        monkeypatch.setattr(os, "setxattr", mock.Mock(side_effect=OSError(errno.ENOTSUP, "Operation not supported")))
    if request.param.startswith("json"):
        return build_file_destination(
            tmp_path, CheckedJsonLinesSink, lambda path: map(json.loads, path.read_text().split())
        )
    if request.param == "parquet":
        return build_file_destination(
            tmp_path,
            lambda path: ParquetSink(path, {"id": int}),
            lambda path: pyarrow.parquet.read_table(path).to_pylist(),
        )
    if request.param == "postgres":
        run_sql(dsn := request.getfixturevalue("postgres_dsn"), "CREATE TABLE events (sequence serial, id int)")
        return Destination(
            lambda: PostgresSink(dsn, "events"),
            lambda: [row[0] for row in run_sql(dsn, "SELECT id FROM events ORDER BY sequence")],
            lambda: PostgresSink(dsn, "public.events"),
        )
    topic = (kafka := request.getfixturevalue("kafka")).create_topic(1)

    def create_sink():
        return KafkaSink(kafka.servers, topic, config={"log_level": 0}, value=require_integer)

    return Destination(create_sink, lambda: [record["id"] for record in kafka.read_records(topic)], create_sink)


class DividingSink(Sink):
    """Passes on chunks in another number, order and spelling each time, and may fail after any of them."""

    def __init__(self, destination, generator, failure_probability=0.0):
        self._sinks = destination.create_sink(), destination.create_alias()
        self._generator, self._failure_probability = generator, failure_probability
        self.list_cursors, self.rewind_cursors = self._sinks[0].list_cursors, self._sinks[0].rewind_cursors

    def publish(self, part):
        def publish_rows(rows):
            self._generator.choice(self._sinks).publish(dataclasses.replace(part, batch=part.batch.take(rows)))
            if self._generator.random() < self._failure_probability:
                raise ConnectionError("the attempt is interrupted")

        chunks = np.array_split(np.arange(len(part.batch)), self._generator.randint(1, 3))
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(publish_rows, self._generator.sample(chunks, len(chunks))))


@pytest.fixture(params=["built-in", "custom"])
def create_sink(request, destination):
    generator = random.Random(0)
    return destination.create_sink if request.param == "built-in" else lambda: DividingSink(destination, generator)


def queue_part(sink, epoch, ids, part_index=0, lineage=LINEAGE):
    publisher = Publisher("job", 128, {"output": sink}, None, lineage, lambda: None, {})
    content = encode_batch(Batch.from_records([part_index] * len(ids), 0, [{"id": each} for each in ids]))
    info = OutputInfo("output", epoch, part_index, len(ids), xxhash.xxh3_64_intdigest(content))
    publisher.add_part(OutputRef(info, content))
    publisher.committed_epoch = publisher.publish_epoch = epoch
    return publisher


def publish_part(*arguments, **options):
    wait_until(queue_part(*arguments, **options).publish_next)


def test_any_worker_may_repeat_any_part(destination, create_sink):
    for epoch, part_index in [(1, 0), (1, 1), (1, 0), (2, 1), (1, 1), (2, 0), (2, 1)]:
        first_id = 4 * epoch + 2 * part_index
        publish_part(create_sink(), epoch, [first_id, first_id + 1], part_index)
        destination.read_ids()
    assert sorted(destination.read_ids()) == list(range(4, 12))


def test_records_keep_their_order(destination):
    for epoch, ids in enumerate([[5, 3, 4], [2], [9, 1]], 1):
        publish_part(destination.create_sink(), epoch, ids)
    assert destination.read_ids() == [5, 3, 4, 2, 9, 1]


def test_interrupted_custom_sink_writes_a_part_whole_or_not_at_all(destination):
    generator = random.Random(1)
    for epoch in range(1, 5):
        expected = list(range(6, 6 * epoch + 6))
        queue_part(DividingSink(destination, generator, 0.6), epoch, expected[-6:]).publish_next()
        assert sorted(destination.read_ids()) in (expected[:-6], expected)
        publish_part(
            destination.create_sink() if epoch % 2 else DividingSink(destination, generator), epoch, expected[-6:]
        )
        assert sorted(destination.read_ids()) == expected


def test_rejected_record_stalls_the_part_until_it_is_a_dead_letter(destination, create_sink):
    publisher = queue_part(create_sink(), 1, [1, REJECTED_ID, 2])
    wait_until(lambda: publisher.publish_next() or "--dead-letter 1" in publisher.stall_reason)
    assert destination.read_ids() == []
    get_context().variables[get_dead_letter_variable("output")] = "1"
    publisher.publish_next()
    assert [letter.record for letter in publisher.take_dead_letters(1)] == [{"id": REJECTED_ID}]
    wait_until(publisher.publish_next)
    assert sorted(destination.read_ids()) == [1, 2]


def test_sink_that_is_ahead_of_a_restored_store_stalls_until_it_is_rewound(destination, create_sink):
    for epoch in (1, 2):
        publish_part(create_sink(), epoch, [epoch])
    destination.read_ids()
    publisher = queue_part(create_sink(), 2, [7], lineage=LINEAGE.enter_term("b2", 1))
    wait_until(lambda: publisher.publish_next() or "is ahead" in publisher.stall_reason)
    assert destination.read_ids() == [1, 2]
    get_context().variables[get_rewind_variable("output")] = "a1"
    wait_until(lambda: publisher.publish_next() or "cannot withdraw" in publisher.stall_reason)
    if publisher.stall_reason:
        assert destination.read_ids() == [1, 2]
        run_printed_command(publisher.stall_reason)
        wait_until(publisher.publish_next)
    assert destination.read_ids()[-1] == 7


def test_call_with_the_whole_part_is_written_before_it_returns(destination):
    class NotifyingSink(Sink):
        def publish(self, part):
            destination.create_sink().publish(part)
            notified_ids.append(destination.read_ids())

    notified_ids = []
    publish_part(NotifyingSink(), 1, [1, 2])
    assert notified_ids == [[1, 2]]
