"""The end option of the Kafka source, against a real broker."""

from datetime import UTC, datetime, timedelta

import pytest

from streamscale.connectors import KafkaSource
from streamscale.errors import InvalidInputError
from tests.support.kafka.topics import Topic
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until

START = datetime(2024, 1, 1, tzinfo=UTC)
START_MS = round(START.timestamp() * 1000)


@pytest.fixture
def topic(kafka):
    return Topic(kafka, 2, config={"retention.ms": "-1"})


def read_to_end(job):
    records = []
    wait_until(lambda: records.extend(job.run_epoch(30)) or job.has_ended())
    return sorted(record["index"] for record in records)


@pytest.mark.parametrize("use_message_time", [False, True])
def test_latest_end_survives_a_handover_and_a_restart(topic, use_message_time):
    topic.append_indexes(range(200))
    job = SourceJob(lambda: topic.create_source(end="latest", use_message_time=use_message_time), worker_count=2)
    indexes = [record["index"] for record in wait_until(lambda: job.run_epoch(10))]
    for number in range(2):
        topic.append_indexes(range(1000, 1010), partition=number)
    job.rescale()
    indexes += [record["index"] for record in job.run_epoch(10)]
    job.restart()
    assert indexes + read_to_end(job) == list(range(200))
    job.restart(lambda: topic.create_source(use_message_time=use_message_time))
    records = []
    wait_until(lambda: records.extend(job.read_records()) or len(records) == 20)
    assert not job.has_ended()


def test_time_ends_each_partition_and_a_later_one_continues(topic):
    for index in range(20):
        topic.append_indexes([index], partition=index % 2, timestamp=START_MS + 1000 * index)
    job = topic.start_job(start=START + timedelta(seconds=3), end=START + timedelta(seconds=10))
    assert read_to_end(job) == list(range(3, 10))
    for seconds, expected in ((5, []), (3600, range(10, 20))):
        job.restart(lambda seconds=seconds: topic.create_source(end=START + timedelta(seconds=seconds)))
        assert read_to_end(job) == list(expected)


def test_future_end_waits_for_a_later_message_in_each_partition(topic):
    end = datetime.now(UTC) + timedelta(hours=1)
    job = topic.start_job(end=end)
    topic.append_indexes([0])
    wait_until(job.run_epoch)
    topic.append_indexes([1], timestamp=round(end.timestamp() * 1000))
    assert job.read_records() == [] and not job.has_ended()
    topic.append_indexes([2], partition=1)
    topic.append_indexes([3], partition=1, timestamp=round(end.timestamp() * 1000))
    assert read_to_end(job) == [2]


def test_transaction_markers_do_not_extend_the_end(topic):
    producer = topic.kafka.create_producer(topic.name)
    for index in range(10):
        producer.begin_transaction()
        topic.append_indexes([index], producer, timestamp=START_MS + 1000 * index)
        producer.commit_transaction()
    assert read_to_end(topic.start_job(end=START + timedelta(seconds=5))) == list(range(5))


@pytest.mark.parametrize("options", [{"end": "earliest"}, {"end": 5}, {"start": START, "end": START}])
def test_invalid_end_is_refused(options):
    with pytest.raises(InvalidInputError, match="end is"):
        KafkaSource("127.0.0.1:1", "topic", **options)
