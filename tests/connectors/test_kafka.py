"""The Kafka source against librdkafka's mock broker, which speaks the Kafka protocol over TCP."""

import ctypes
import json
import random
import time
from contextlib import closing
from unittest import mock

import psutil
import pytest
from confluent_kafka import KafkaError, Producer

from streamscale import OffsetRange
from streamscale.api.connectors import InputDeletedError
from streamscale.connectors import KafkaSource
from streamscale.connectors.kafka import fetcher as kafka_fetcher
from streamscale.connectors.kafka import monitor as kafka_monitor
from streamscale.redaction import mark_private
from tests.support.cluster import OutputReader, rescale_and_wait, start_cluster, submit_file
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

    def produce_values(self, partition, values, key=None):
        producer = Producer({"bootstrap.servers": self.servers, "log_level": 3})
        for value in values:
            producer.produce("events", value, key, partition)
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


def read_partition(source, start):
    results = []

    def read_next_range():
        (end,) = source.get_end_offsets(["events-0"])
        results.append(source.read([OffsetRange("events-0", results[-1].next_offsets[0] if results else start, end)]))
        return results[-1].next_offsets == [end]

    wait_until(read_next_range)
    return results


@pytest.mark.parametrize("read_ahead_bytes", [1000, kafka_fetcher.MAX_READ_AHEAD_BYTES])
def test_uneven_ranges_return_each_record_once_in_order(broker, monkeypatch, read_ahead_bytes):
    monkeypatch.setattr(kafka_fetcher, "MAX_READ_AHEAD_BYTES", read_ahead_bytes)
    source, generator = KafkaSource(broker.servers, "events"), random.Random(0)
    partitions = source.list_partitions()
    assert [partition.partition("@")[0] for partition in partitions] == [f"events-{number}" for number in range(4)]
    counts = [3000, 1, 0, 500]
    for number, count in enumerate(counts):
        broker.produce_values(number, [json.dumps({"index": index}) for index in range(count)])
    offsets = [source.get_start_offset(partition) for partition in partitions]
    indexes = {f"events-{number}": [] for number in range(4)}

    def read_next_ranges():
        assert source.get_end_offsets(partitions) == counts
        ends = [min(count, offset + generator.randrange(1000)) for offset, count in zip(offsets, counts, strict=True)]
        result = source.read(list(map(OffsetRange, partitions, offsets, ends)))
        for key, record in zip(result.batch.keys, result.batch.to_records(), strict=True):
            indexes[key].append(record["index"])
        offsets[:] = result.next_offsets
        return offsets == counts

    wait_until(read_next_ranges)
    assert list(indexes.values()) == [list(range(count)) for count in counts]


def test_rollback_reads_the_same_offsets_again(broker):
    broker.produce_values(0, [b"{}"] * 10)
    source = KafkaSource(broker.servers, "events")
    for start in (0, 4):
        assert [offset for result in read_partition(source, start) for offset in result.offsets] == [*range(start, 10)]


def test_released_partition_is_no_longer_fetched(broker):
    produce_indexes(broker, range(3))
    source = KafkaSource(broker.servers, "events")
    SourceJob(lambda: source).read_records()
    source.release_partitions(source.list_partitions())
    assert source._fetcher._consumer.assignment() == []


def test_message_keys_tombstones_and_dead_letters(broker):
    broker.produce_values(0, [b"{}", None, b"not json"], key=b"viewer")
    results = read_partition(KafkaSource(broker.servers, "events"), 0)
    assert [key for result in results for key in result.batch.keys] == ["viewer"]
    letters = [letter for result in results for letter in result.dead_letters]
    assert [(letter.partition, letter.offset, letter.record) for letter in letters] == [("events-0", 2, "not json")]


def test_input_deleted_by_retention_is_an_error_unless_skipped(broker):
    broker.produce_values(0, [json.dumps({"padding": "x" * 500_000})] * 16)  # The mock retains 5 MiB.
    source = KafkaSource(broker.servers, "events")
    first_offset = source.get_start_offset("events-0")
    assert first_offset > 0
    with pytest.raises(InputDeletedError, match="offset 0 of events-0 was deleted"):
        read_partition(source, 0)
    results = read_partition(KafkaSource(broker.servers, "events", skip_deleted=True), 0)
    assert [offset for result in results for offset in result.offsets] == [*range(first_offset, 16)]


def test_transaction_markers_are_passed_also_at_the_end_and_after_a_rollback(broker):
    producer = Producer({"bootstrap.servers": broker.servers, "transactional.id": "test", "log_level": 3})
    producer.init_transactions(30)
    for _ in range(3):
        producer.begin_transaction()
        producer.produce("events", b"{}", partition=0)
        producer.commit_transaction(30)
    source = KafkaSource(broker.servers, "events")
    for start, expected_offsets in [(0, [0, 2, 4]), (1, [2, 4]), (5, [])]:
        results = read_partition(source, start)
        assert [offset for result in results for offset in result.offsets] == expected_offsets
        assert results[-1].next_offsets == [6]


@pytest.mark.parametrize("code", [KafkaError.NOT_LEADER_FOR_PARTITION, KafkaError.OFFSET_NOT_AVAILABLE])
def test_offset_query_is_retried_after_a_leader_election(broker, code):
    broker.call_mock("push_request_errors", LIST_OFFSETS_API_KEY, ctypes.c_size_t(2), code, code)
    expected, job = produce_indexes(broker, range(3)), start_job(broker, ["events-0"], {0: 0})
    assert wait_until(job.read_records) == expected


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


@pytest.mark.parametrize(
    "start",
    [
        "earliest",
        pytest.param("latest", marks=pytest.mark.xfail(reason="A new job at `latest` needs every leader", strict=True)),
    ],
)
def test_new_job_starts_a_partition_without_a_leader_later(broker, start):
    broker.produce_values(3, [json.dumps({"padding": "x" * 500_000})] * 16)  # The mock retains 5 MiB.
    retained_count = 16 - KafkaSource(broker.servers, "events").get_start_offset("events-3")
    broker.call_mock("partition_set_leader", b"events", 3, -1)
    job = start_job(broker, start=start, config={"log_level": 0})
    job.read_records()
    expected = produce_indexes(broker, range(3))
    assert wait_until(job.read_records) == expected
    job.restart()
    broker.call_mock("partition_set_leader", b"events", 3, 2)
    records = []
    wait_until(lambda: records.extend(job.read_records()) or job.offsets[3] == 16)
    assert len(records) == (retained_count if start == "earliest" else 0)


def test_retention_of_the_last_read_message_is_no_loss(broker):
    values = [json.dumps({"padding": "x" * 500_000})]
    broker.produce_values(0, values)
    job, source = start_job(broker), KafkaSource(broker.servers, "events")
    job.read_records()
    added_count = 0
    while source.get_start_offset("events-0") == 0:
        broker.produce_values(0, values)
        added_count += 1
    job.restart()
    assert len(job.read_records()) == added_count


def test_recreated_topic_is_an_error_or_is_read_from_its_start(broker):
    expected, job = produce_indexes(broker, range(3)), start_job(broker)
    assert job.read_records() == expected
    broker.recreate_topic()
    expected = produce_indexes(broker, range(10, 20))
    with pytest.raises(InputDeletedError, match="deleted and created again"):
        job.restart()
    for expected_records in (expected, []):
        job.restart(lambda: KafkaSource(broker.servers, "events", skip_deleted=True))
        assert job.read_records() == expected_records


def test_running_source_notices_a_recreated_topic(broker, monkeypatch):
    monkeypatch.setattr(kafka_monitor, "REFRESH_INTERVAL_S", 0)
    source = KafkaSource(broker.servers, "events")
    partitions = source.list_partitions()
    broker.recreate_topic()
    with pytest.raises(InputDeletedError, match="deleted and created again"):
        wait_until(lambda: not source.get_end_offsets(partitions))


@pytest.mark.parametrize(("old_count", "new_count"), [(20, 5), (0, 5), (3, 20)])
def test_topic_that_is_recreated_between_two_refreshes_is_read_once(broker, monkeypatch, old_count, new_count):
    monkeypatch.setattr(kafka_monitor, "REFRESH_INTERVAL_S", 1e9)
    expected, job = produce_indexes(broker, range(old_count)), start_job(broker, skip_deleted=True)
    assert job.read_records() == expected
    broker.recreate_topic()
    expected = produce_indexes(broker, range(100, 100 + new_count))
    assert wait_until(job.read_records) == expected
    job.restart()
    assert job.read_records() == []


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


def test_stored_partitions_without_a_topic_id_are_not_read_again(broker):
    expected = produce_indexes(broker, range(5))
    job = start_job(broker, [f"events-{number}" for number in range(4)], {0: 3})
    assert job.read_records() == expected[3:]


@pytest.mark.parametrize("control", [("set_controller_id", -1), ("set_apiversion", METADATA_API_KEY, 0, 9)])
def test_brokers_that_report_no_topic_id_are_usable(broker, control):
    broker.call_mock(*control)
    source = KafkaSource(broker.servers, "events")
    partitions = source.list_partitions()
    assert (partitions, source.get_end_offsets(partitions)) == ([f"events-{number}" for number in range(4)], [0] * 4)
    assert source.select_new_partitions(partitions, {"events-0@id"}) == partitions[1:]


def test_cluster_reads_each_record_once_through_a_rescale_and_a_node_kill(broker, tmp_path):
    (tmp_path / "job.py").write_text(
        "from streamscale import Job\n"
        "from streamscale.connectors import KafkaSource\n"
        "job = Job('copy')\n"
        f"job.source('events', KafkaSource({broker.servers!r}, 'events')).key_by().sink('output')\n"
    )
    with start_cluster(tmp_path, min_nodes=2) as cluster:
        client = cluster.create_client()
        submit_file(client, tmp_path / "job.py", settings_patch={"paused": True}, rescale_mode="live")
        output = OutputReader(client, "copy", "output")

        def produce_and_wait(indexes):
            for number in range(4):
                broker.produce_values(number, [json.dumps({"number": number, "index": index}) for index in indexes])
            wait_until(lambda: len(output.read_records()) >= 4 * indexes.stop)

        produce_and_wait(range(500))
        rescale_and_wait(client, "copy", {"events": 2})
        produce_and_wait(range(500, 1000))
        cluster.get_agents()[next(node.node_id for node in client.list_nodes() if node.jobs)].kill()
        produce_and_wait(range(1000, 1500))
        for number in range(4):
            assert [record["index"] for record in output.read_records() if record["number"] == number] == [*range(1500)]


def test_slow_reply_with_the_topic_id_does_not_delay_every_poll(broker, monkeypatch):
    monitor = kafka_monitor.TopicMonitor("events", {"bootstrap.servers": broker.servers})
    monitor._metadata = monitor._metadata._replace(topic_id="id")
    monkeypatch.setattr(kafka_monitor, "time", clock := mock.Mock(wraps=time))
    monkeypatch.setattr(monitor, "_request_description", request_description := mock.Mock())
    clock.monotonic.return_value, wait_for_futures = 0.0, kafka_monitor.wait

    def wait_slowly(futures, timeout_s):
        if futures != [request_description.return_value]:
            return wait_for_futures(futures, timeout_s)
        clock.monotonic.return_value += 0.6
        return mock.Mock(done=futures)

    monkeypatch.setattr(kafka_monitor, "wait", wait_slowly)
    for _ in range(5):
        monitor.poll_end_offsets([0], 10)
    assert request_description.call_count == 1
