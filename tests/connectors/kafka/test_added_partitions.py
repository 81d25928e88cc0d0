"""Partitions that are added to a topic on a real broker, which lists them with the topic's ID."""

import time

from streamscale.connectors.kafka import monitor
from tests.support.kafka.topics import Topic, read_indexes
from tests.support.source_job import SourceJob


def test_no_record_overtakes_the_first_of_an_added_partition(kafka, monkeypatch, immediate_confirmation):
    monkeypatch.setattr(monitor, "REFRESH_INTERVAL_S", 3600)
    for name in ("_MIN_LISTING_WAIT_S", "_REPLY_TIMEOUT_S"):
        monkeypatch.setattr(monitor, name, 30.0)
    (topic := Topic(kafka)).append_indexes([1])
    job = SourceJob(lambda: topic.create_source(time="index", time_format="s"), worker_count=2)
    job.discovery_interval_s = 3600
    assert read_indexes(job, 1) == [1]
    for partition in range(1, 4):
        kafka.add_partitions(topic.name, partition + 1)
        topic.append_indexes([2 * partition], kafka.create_producer(), partition=partition)
        topic.append_indexes([2 * partition + 1])
        assert read_indexes(job, 2) == [2 * partition, 2 * partition + 1]


def test_poll_that_finds_input_also_finds_an_added_partition_without_event_times(kafka, monkeypatch):
    for name, value in {"REFRESH_INTERVAL_S": 3600, "_REPLY_TIMEOUT_S": 30, "_MAX_TOPIC_ID_WAIT_FRACTION": 1e9}.items():
        monkeypatch.setattr(monitor, name, value)
    (topic := Topic(kafka)).append_indexes([1])
    job = topic.start_job()
    job.discovery_interval_s = 3600
    assert read_indexes(job, 1) == [1]
    kafka.add_partitions(topic.name, 2)
    topic.append_indexes([2], kafka.create_producer(), partition=1)
    topic.append_indexes([3])
    assert sorted(read_indexes(job, 2)) == [2, 3]


def test_backlog_without_event_times_has_the_age_of_its_messages(kafka):
    topic, start_s = Topic(kafka), round(time.time()) - 100
    for index in range(10):
        topic.append_indexes([index], timestamp=(start_s + index) * 1000)
    job, records = topic.start_job(), []
    while len(records) < 5:
        records += job.run_epoch(1)
    assert job.get_unread_since_s() == start_s + len(records) - 1
