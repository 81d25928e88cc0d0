"""The Kafka source against librdkafka's mock broker, for replies that a current broker cannot be made to give."""

import ctypes
import json
import time
from contextlib import closing
from unittest import mock

import psutil
import pytest
from confluent_kafka import KafkaError, Producer

from streamscale import Job
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.connectors import KafkaSource
from streamscale.connectors.kafka import monitor as kafka_monitor
from streamscale.redaction import mark_private
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until

LIST_OFFSETS_API_KEY, METADATA_API_KEY = 2, 3


class MockBroker:
    """The Python binding does not expose the mock's controls, so they are called through ctypes."""

    def __init__(self):
        path = next(each.path for each in psutil.Process().memory_maps() if "librdkafka" in each.path)
        library = self._library = ctypes.CDLL(path)
        library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
        library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        self._handle = ctypes.c_void_p(library.rd_kafka_new(0, None, None, 0))
        self._cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(self._handle, 3))
        self.servers = self.call_mock("cluster_bootstraps").decode()
        self.call_mock("set_controller_id", 1)
        self.call_mock("topic_create", b"events", 4, 3)

    def call_mock(self, function, *arguments):
        return getattr(self._library, f"rd_kafka_mock_{function}")(self._cluster, *arguments)

    def recreate_topic(self):
        assert self.call_mock("topic_delete", b"events") == self.call_mock("topic_create", b"events", 4, 3) == 0

    def produce_values(self, partition, values, key=None, timestamp_ms=0):
        producer = Producer({"bootstrap.servers": self.servers, "log_level": 3})
        for value in values:
            producer.produce("events", value, key, partition, timestamp=timestamp_ms)
        assert producer.flush(30) == 0

    def close(self):
        self.call_mock("cluster_destroy")
        self._library.rd_kafka_destroy(self._handle)


def start_job(broker, names=(), offsets=(), **options):
    return SourceJob(lambda: KafkaSource(broker.servers, "events", **options), names, offsets)


@pytest.fixture
def broker():
    with closing(MockBroker()) as broker:
        yield broker


def produce_indexes(broker, indexes):
    broker.produce_values(0, [json.dumps({"index": index}) for index in indexes])
    return [{"index": index} for index in indexes]


@pytest.mark.parametrize("code", [KafkaError.NOT_LEADER_FOR_PARTITION, KafkaError.OFFSET_NOT_AVAILABLE])
def test_offset_query_is_retried_after_a_leader_election(broker, code):
    broker.call_mock("push_request_errors", LIST_OFFSETS_API_KEY, ctypes.c_size_t(2), code, code)
    expected, job = produce_indexes(broker, range(3)), start_job(broker, ["events-0"], {0: 0})
    assert wait_until(job.read_records) == expected


@pytest.mark.parametrize("options", [{}, {"use_message_time": True}])
def test_messages_are_decoded_just_before_their_first_function(broker, start_workers, options):
    def build_job():
        job = Job("job")
        source = KafkaSource(broker.servers, "events", consumer_group="", **options)
        assert source.can_defer_decoding()
        job.source("events", source).map("sizes", lambda event: event["size"]).sink("output")
        return job

    broker.produce_values(1, [b'{"size": 1, "unread": []}', b'{"size": ', b'{"size": 3}'], b"ada")
    harness = start_workers(build_job, parallelism=1)
    wait_until(lambda: harness.checkpoint() or len(harness.output["output"]["ada"]) == 2)
    assert harness.output["output"] == {"ada": [1, 3]}
    (letter,) = harness.output[DEAD_LETTER_OUTPUT]["events"]
    assert (letter["partition"], letter["offset"], letter["record"]) == ("events-1", 1, '{"size": ')


def test_partition_without_a_leader_is_reported_and_delays_no_other(broker, monkeypatch):
    monkeypatch.setattr("streamscale.engine.sources.operator.BLOCKED_WARNING_DELAY_S", 0)
    for number in range(4):
        broker.call_mock("partition_set_leader", b"events", number, 2 if number == 3 else 1)
    job = start_job(broker, config={"log_level": 0})
    job.read_records()
    broker.produce_values(3, [b'{"index": 3}'])
    expected = produce_indexes(broker, range(3))
    broker.call_mock("partition_set_leader", b"events", 3, -1)
    assert wait_until(job.read_records) == expected
    wait_until(lambda: not job.read_records() and "events-3" in job.readers[0].describe_warning())
    assert job.readers[0].get_unread_since_s() is not None
    broker.call_mock("partition_set_leader", b"events", 3, 2)
    assert wait_until(job.read_records) == [{"index": 3}]


def test_new_job_starts_a_partition_without_a_leader_later(broker):
    broker.produce_values(3, [json.dumps({"padding": "x" * 500_000})] * 16)  # The mock retains 5 MiB.
    retained_count = 16 - KafkaSource(broker.servers, "events").get_start_offset("events-3")
    broker.call_mock("partition_set_leader", b"events", 3, -1)
    job = start_job(broker, config={"log_level": 0})
    job.read_records()
    expected = produce_indexes(broker, range(3))
    assert wait_until(job.read_records) == expected
    job.restart()
    broker.call_mock("partition_set_leader", b"events", 3, 2)
    records = []
    wait_until(lambda: records.extend(job.read_records()) or job.offsets[3] == 16)
    assert len(records) == retained_count


def test_running_job_reads_a_recreated_topic_under_names_without_a_topic_id(broker):
    expected = produce_indexes(broker, range(3))
    job = start_job(broker, [f"events-{number}" for number in range(4)], skip_deleted=True)
    assert job.read_records() == expected
    broker.recreate_topic()
    expected = produce_indexes(broker, range(10, 20))
    assert wait_until(job.read_records) == expected


def test_error_text_of_the_client_is_private(broker):
    broker.call_mock("topic_set_error", b"events", KafkaError.TOPIC_AUTHORIZATION_FAILED)
    with pytest.raises(ConnectionError, match=mark_private("Broker: Topic authorization failed")):
        KafkaSource(broker.servers, "events").list_partitions()


@pytest.mark.parametrize("control", [("set_controller_id", -1), ("set_apiversion", METADATA_API_KEY, 0, 9)])
def test_brokers_that_report_no_topic_id_are_usable(broker, control):
    broker.call_mock(*control)
    source = KafkaSource(broker.servers, "events")
    partitions = source.list_partitions()
    assert (partitions, source.get_end_offsets(partitions)) == ([f"events-{number}" for number in range(4)], [0] * 4)
    assert source.select_new_partitions(partitions, {"events-0@id"}) == partitions[1:]


def test_slow_reply_with_the_topic_id_does_not_delay_every_poll(broker, monkeypatch):
    monitor = kafka_monitor.TopicMonitor("events", {"bootstrap.servers": broker.servers})
    monitor._metadata = monitor._metadata._replace(topic_id="id")
    monkeypatch.setattr(kafka_monitor, "time", clock := mock.Mock(wraps=time))
    monkeypatch.setattr(monitor, "_request_description", request_description := mock.Mock())
    clock.monotonic.return_value, wait_for_futures = time.monotonic() + 1, kafka_monitor.wait

    def wait_slowly(futures, timeout_s):
        if futures != [request_description.return_value]:
            return wait_for_futures(futures, timeout_s)
        clock.monotonic.return_value += 0.6
        return mock.Mock(done=futures)

    monkeypatch.setattr(kafka_monitor, "wait", wait_slowly)
    for _ in range(5):
        monitor.poll_end_offsets([0], 10)
    assert request_description.call_count == 1
