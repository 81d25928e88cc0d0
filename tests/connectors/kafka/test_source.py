"""The Kafka source against a real broker."""

import math
import pickle
import random
from concurrent.futures import Future
from datetime import UTC, datetime

import pytest
from confluent_kafka import TopicPartition

from streamscale import OffsetRange
from streamscale.api.connectors import InputDeletedError
from streamscale.connectors import KafkaSource
from streamscale.connectors.kafka import fetcher as kafka_fetcher
from streamscale.connectors.kafka import monitor as kafka_monitor
from tests.support.kafka.cluster import TIMEOUT_S
from tests.support.kafka.topics import Topic, read_indexes
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until


@pytest.fixture
def topic(kafka):
    return Topic(kafka, config={"retention.ms": "-1"})


def read_offsets(source, topic, start):
    """Read partition 0 from start to its end. Return the offsets of the records, and the next offset."""
    offsets, next_offsets, name = [], [start], f"{topic.name}-0"

    def read_next_range():
        (end,) = source.get_end_offsets([name])
        result = source.read([OffsetRange(name, next_offsets[0], max(end, next_offsets[0]))])
        offsets.extend(result.offsets)
        next_offsets[:] = result.next_offsets
        return next_offsets == [topic.kafka.query_offset(topic.name)]

    wait_until(read_next_range)
    return offsets, next_offsets[0]


def delete_records(topic, offset):
    (request,) = topic.kafka.admin.delete_records([TopicPartition(topic.name, 0, offset)]).values()
    request.result(TIMEOUT_S)


@pytest.mark.parametrize("read_ahead_bytes", [1000, kafka_fetcher.MAX_READ_AHEAD_BYTES])
def test_uneven_ranges_return_each_record_once_in_order(kafka, monkeypatch, read_ahead_bytes):
    monkeypatch.setattr(kafka_fetcher, "MAX_READ_AHEAD_BYTES", read_ahead_bytes)
    topic, counts, generator = Topic(kafka, 4), [3000, 1, 0, 500], random.Random(0)
    for number, count in enumerate(counts):
        topic.append_indexes(range(count), partition=number)
    partitions = (source := topic.create_source()).list_partitions()
    indexes = {f"{topic.name}-{number}": [] for number in range(4)}
    assert [partition.partition("@")[0] for partition in partitions] == list(indexes)
    offsets = [source.get_start_offset(partition) for partition in partitions]
    wait_until(lambda: source.get_end_offsets(partitions) == counts)

    def read_next_ranges():
        ends = [min(count, offset + generator.randrange(1000)) for offset, count in zip(offsets, counts, strict=True)]
        result = source.read(list(map(OffsetRange, partitions, offsets, ends)))
        for key, record in zip(result.batch.keys, result.batch.to_records(), strict=True):
            indexes[key].append(record["index"])
        offsets[:] = result.next_offsets
        return offsets == counts

    wait_until(read_next_ranges)
    assert list(indexes.values()) == [list(range(count)) for count in counts]


def test_released_partition_is_no_longer_fetched(topic):
    topic.append_indexes(range(3))
    source = topic.create_source()
    assert read_indexes(SourceJob(lambda: source), 3) == [0, 1, 2]
    source.release_partitions(source.list_partitions())
    assert source._fetcher._consumer.assignment() == []


def test_message_keys_tombstones_and_dead_letters(topic):
    topic.kafka.produce_values(topic.name, [None, b"not json", {"index": 0}], key=b"viewer")
    job = topic.start_job()
    assert read_indexes(job, 1) == [0]
    assert [key for batch in job.batches for key in batch.keys] == ["viewer"]
    letters = [(letter.partition, letter.offset, letter.record) for letter in job.dead_letters]
    assert letters == [(f"{topic.name}-0", 1, "not json")]


def test_distinct_binary_keys_stay_distinct(topic):
    keys, producer = [b"\xff", rb"\xff", rb"\x5cxff", b"\\\xff", rb"a\b", b"a\0", b"a", b""], topic.producer
    for key in keys:
        topic.append_indexes([0], producer, key=key)
    read_indexes(job := topic.start_job(), len(keys))
    decoded = [key for batch in job.batches for key in batch.keys]
    assert (len(set(decoded)), decoded[0], decoded[4]) == (len(keys), r"\xff", r"a\b")


def test_decoder_and_message_metadata(topic):
    options = {"key": b"\xff", "timestamp": 1234, "headers": [("trace", b"1")]}
    topic.kafka.produce_values(topic.name, [b"", pickle.dumps({"a": 1})], **options)
    job = topic.start_job(decode=pickle.loads, metadata_field="kafka")
    metadata = {"partition": 0, "offset": 1, "timestamp_ms": 1234, "key": b"\xff", "headers": [("trace", b"1")]}
    assert wait_until(job.read_records) == [{"a": 1, "kafka": metadata}]
    assert [letter.offset for letter in job.dead_letters] == [0]


def test_transaction_markers_are_passed_also_at_the_end_and_after_a_rollback(topic):
    producer = topic.kafka.create_producer(topic.name)
    for index in range(3):
        producer.begin_transaction()
        topic.append_indexes([index], producer)
        producer.commit_transaction(TIMEOUT_S)
    wait_until(lambda: topic.kafka.query_offset(topic.name) == 6)
    source = topic.create_source()
    for start, expected_offsets in [(0, [0, 2, 4]), (1, [2, 4]), (5, [])]:
        assert read_offsets(source, topic, start) == (expected_offsets, 6)


def test_aborted_records_are_skipped_and_an_open_transaction_blocks_later_records(topic):
    producer = topic.kafka.create_producer(topic.name)
    for indexes, end_transaction in [([0, 1], producer.commit_transaction), ([2, 3], producer.abort_transaction)]:
        producer.begin_transaction()
        topic.append_indexes(indexes, producer)
        end_transaction(TIMEOUT_S)
    producer.begin_transaction()
    topic.append_indexes([4], producer)
    topic.append_indexes([5])
    source = topic.create_source()
    job = SourceJob(lambda: source)
    assert read_indexes(job, 2) == [0, 1]
    blocked = wait_until(lambda: not job.read_records() and source.get_blocked_partitions())
    assert list(blocked.values()) == ["an open transaction blocks offset 6"]
    producer.commit_transaction(TIMEOUT_S)
    assert read_indexes(job, 2) == [4, 5]


def test_input_deleted_by_retention_is_an_error_unless_skipped(kafka):
    topic = Topic(kafka, config={"retention.ms": "3600000"})
    (job := topic.start_job()).read_records()
    topic.append_indexes(range(3), timestamp=1000)
    wait_until(lambda: kafka.query_offset(topic.name, position="earliest") == 3)
    topic.append_indexes([3])
    with pytest.raises(InputDeletedError, match=f"offset 0 of {topic.name}-0 was deleted"):
        job.restart()
        read_indexes(job, 1)
    job.restart(lambda: topic.create_source(skip_deleted=True))
    assert read_indexes(job, 1) == [3]


def test_retention_of_the_last_read_message_is_no_loss(topic):
    topic.append_indexes(range(2))
    read_indexes(job := topic.start_job(), 2)
    topic.append_indexes([2, 3])
    delete_records(topic, 2)
    job.restart()
    assert read_indexes(job, 2) == [2, 3]


def test_compaction_of_the_last_read_message_is_no_truncation(kafka):
    topic = Topic(kafka, config={"cleanup.policy": "compact", "segment.ms": "20", "min.cleanable.dirty.ratio": "0"})
    topic.append_indexes([0], key=b"replaced")
    read_indexes(job := topic.start_job(), 1)
    topic.append_indexes([1], key=b"replaced")
    expected = [1]

    def append_until_compacted():
        expected.append(expected[-1] + 1)
        topic.append_indexes(expected[-1:], key=str(expected[-1]))
        return kafka.read_records(topic.name)[0] == {"index": 1}

    wait_until(append_until_compacted)
    job.restart()
    assert read_indexes(job, len(expected)) == expected


@pytest.mark.parametrize(("start", "expected"), [("latest", []), (datetime.fromtimestamp(3, UTC), [2, 3])])
def test_start_position_applies_to_the_initial_partitions_only(topic, start, expected):
    for index in range(4):
        topic.append_indexes([index], timestamp=1000 * (index + 1))
    job = topic.start_job(start=start)
    assert read_indexes(job, len(expected)) == expected
    topic.kafka.add_partitions(topic.name, 2)
    topic.append_indexes([4], topic.kafka.create_producer(), partition=1, timestamp=1)
    assert read_indexes(job, 1) == [4]


def test_recreated_topic_is_an_error_or_is_read_from_its_start(topic):
    topic.append_indexes(range(3))
    read_indexes(job := topic.start_job(), 3)
    topic.recreate()
    topic.append_indexes(range(10, 20))
    with pytest.raises(InputDeletedError, match="deleted and created again"):
        read_indexes(job, 1)
    with pytest.raises(InputDeletedError, match="deleted and created again"):
        job.restart()
    for expected in ([*range(10, 20)], []):
        job.restart(lambda: topic.create_source(skip_deleted=True))
        assert read_indexes(job, len(expected)) == expected


@pytest.mark.parametrize(("old_count", "new_count"), [(20, 5), (0, 5), (3, 20)])
@pytest.mark.parametrize("follows_slow_reply", [False, True])
def test_topic_that_is_recreated_between_two_refreshes_is_read_once(
    topic, monkeypatch, old_count, new_count, follows_slow_reply
):
    monkeypatch.setattr(kafka_monitor, "REFRESH_INTERVAL_S", 1e9)
    topic.append_indexes(range(old_count))
    read_indexes(job := topic.start_job(skip_deleted=True), old_count)
    if follows_slow_reply:
        job.readers[0]._source._monitor._topic_id_due_s = math.inf
    topic.recreate()
    topic.append_indexes(expected := range(100, 100 + new_count))
    assert read_indexes(job, new_count) == [*expected]
    job.restart()
    assert job.read_records() == []


def delay_topic_ids(job, monkeypatch):
    """Return a function that delivers the replies to the requests so far. Each later request is delayed too."""
    monitor, requests = job.readers[0]._source._monitor, []
    request_description = monitor._request_description

    def request_delayed_description():
        requests.append((delayed := Future(), request_description().result()))
        return delayed

    def deliver_replies():
        while requests:
            delayed, description = requests.pop()
            delayed.set_result(description)

    monkeypatch.setattr(monitor, "_request_description", request_delayed_description)
    monkeypatch.setattr(kafka_monitor, "_REPLY_TIMEOUT_S", 0.2)
    return deliver_replies


def wait_for_unconfirmed_id(job):
    def is_unconfirmed():
        assert job.run_epoch() == []
        return "not confirmed the topic's ID" in str(job.readers[0]._source.get_unavailable_partitions())

    wait_until(is_unconfirmed)


def test_empty_topic_that_is_recreated_while_its_id_gets_no_reply_is_read_once(topic, monkeypatch):
    monkeypatch.setattr(kafka_monitor, "REFRESH_INTERVAL_S", 1e9)
    read_indexes(job := topic.start_job(skip_deleted=True), 0)
    topic.recreate()
    topic.append_indexes(range(5))
    with monkeypatch.context() as context:
        deliver_replies = delay_topic_ids(job, context)
        wait_for_unconfirmed_id(job)
    deliver_replies()
    indexes = read_indexes(job, 5)
    job.restart()
    topic.append_indexes([5])
    assert indexes + read_indexes(job, 1) == [*range(6)]


def test_first_messages_wait_for_a_slow_topic_id_and_later_ones_do_not(topic, monkeypatch):
    monkeypatch.setattr(kafka_monitor, "REFRESH_INTERVAL_S", 1e9)
    read_indexes(job := topic.start_job(), 0)
    deliver_replies = delay_topic_ids(job, monkeypatch)
    topic.append_indexes(range(5))
    wait_for_unconfirmed_id(job)
    deliver_replies()
    assert read_indexes(job, 5) == [*range(5)]
    topic.append_indexes([5])
    assert read_indexes(job, 1) == [5]


def test_topic_that_is_recreated_with_a_marker_at_the_last_read_offset_is_read_once(topic, monkeypatch):
    monkeypatch.setattr(kafka_monitor, "REFRESH_INTERVAL_S", 1e9)
    topic.append_indexes(range(3))
    read_indexes(job := topic.start_job(skip_deleted=True), 3)
    job.readers[0]._source._monitor._topic_id_due_s = math.inf
    job.readers[0]._source._fetcher.verify_positions([0])  # Otherwise the consumer itself notices the deletion.
    topic.recreate()
    producer = topic.kafka.create_producer(topic.name)
    producer.begin_transaction()
    topic.append_indexes([100, 101], producer)
    producer.commit_transaction(TIMEOUT_S)
    wait_until(lambda: topic.kafka.query_offset(topic.name) == 3)
    topic.append_indexes([102, 103])
    assert read_indexes(job, 4) == [100, 101, 102, 103]
    job.restart()
    assert job.read_records() == []


def test_stored_partitions_without_a_topic_id_are_not_read_again(topic):
    topic.append_indexes(range(5))
    assert read_indexes(SourceJob(topic.create_source, [f"{topic.name}-0"], {0: 3}), 2) == [3, 4]


def test_missing_topic_is_named_and_not_created(kafka):
    with pytest.raises(ConnectionError, match="cannot read Kafka topic 'missing': UNKNOWN_TOPIC_OR_PART"):
        KafkaSource(kafka.servers, "missing").list_partitions()
