"""A partition that is added to a topic holds the merge and the watermark from its first record."""

import itertools
import queue
import threading
from contextlib import closing

import pytest

from streamscale.connectors import KafkaSource
from streamscale.engine.connectors import kafka_listing, kafka_monitor
from streamscale.engine.operators.source import SourceReader
from tests.engine.connectors.test_kafka import MockBroker
from tests.engine.connectors.test_kafka_logs import append_indexes
from tests.engine.operators.test_in_band_progress import OWNED, run_shared_epoch
from tests.support.scripted_broker import PartitionLog, ScriptedBroker
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until


@pytest.fixture
def broker(monkeypatch):
    monkeypatch.setattr(kafka_monitor, "REFRESH_INTERVAL_S", 3600)
    monkeypatch.setattr(kafka_listing, "_REPLY_TIMEOUT_S", 60)
    with closing(ScriptedBroker(1)) as broker:
        yield broker


def create_source(broker):
    return KafkaSource(broker.servers, "events", time="index", time_format="s", max_delay_s=1)


def add_partition(broker, indexes):
    append_indexes(added_log := PartitionLog(), indexes)
    broker.logs.append(added_log)


def test_watermark_does_not_pass_the_records_of_an_undiscovered_partition(broker):
    readers, epochs = [SourceReader(create_source(broker), 0, ["events-0"], {}, OWNED)], itertools.count(1)
    append_indexes(broker.logs[0], [10])
    wait_until(lambda: run_shared_epoch(readers, next(epochs))[0])
    add_partition(broker, [11])
    append_indexes(broker.logs[0], range(12, 16))
    times_ms = []

    def read_last_record():
        epoch_times_ms, watermark_ms = run_shared_epoch(readers, next(epochs))
        times_ms.extend(epoch_times_ms)
        assert watermark_ms <= 11_000 or 11_000 in times_ms
        return 15_000 in times_ms

    for _ in range(5):
        read_last_record()
    readers[0].add_partitions(["events-1"], OWNED, next(epochs))
    wait_until(read_last_record)
    assert times_ms == list(range(11_000, 16_000, 1000))


@pytest.mark.parametrize("worker_count", [1, 2, 3])
def test_added_partitions_merge_in_time_order(broker, worker_count):
    job = SourceJob(lambda: create_source(broker), worker_count=worker_count)
    job.discovery_interval_s = 3600
    for start in range(10, 40, 10):
        add_partition(broker, [start, start + 2])
        append_indexes(broker.logs[0], [start + 1, start + 3])
        assert [record["index"] for record in job.read_records()] == list(range(start, start + 4))


def test_late_reply_counts_from_the_start_of_its_request(broker, monkeypatch):
    monkeypatch.setattr(kafka_listing, "_REPLY_TIMEOUT_S", 0)
    source, reply_event, request_event = create_source(broker), threading.Event(), threading.Event()

    def query_metadata():
        request_event.set()
        assert reply_event.wait(60)

    source._monitor.query_changed_metadata = query_metadata
    source.discover_partitions(["events-0"], is_primary=True)
    assert request_event.wait(60)
    requested_by_s = kafka_listing.time.monotonic()
    source.discover_partitions(["events-0"], is_primary=True)
    assert source.get_listing_time_s() == float("-inf")
    source._monitor.query_changed_metadata = lambda: 1 / 0
    reply_event.set()
    wait_until(lambda: not source.discover_partitions(["events-0"], True) and source.get_listing_time_s() > 0)
    assert source.get_listing_time_s() <= requested_by_s


def test_listing_that_keeps_failing_fails_the_attempt(monkeypatch):
    monkeypatch.setattr(kafka_listing, "UNAVAILABLE_TIMEOUT_S", 0)
    with closing(MockBroker()) as broker:
        names = (source := create_source(broker)).list_partitions()
        broker.call_mock("topic_set_error", b"events", 29)
        with pytest.raises(ConnectionError, match="cannot list the topic's partitions"):
            wait_until(lambda: source.discover_partitions(names, is_primary=True))


def test_late_replies_suspend_the_listings(broker, monkeypatch):
    monkeypatch.setattr(kafka_listing, "_REPLY_TIMEOUT_S", 0)
    monkeypatch.setattr(kafka_listing, "_BACKOFF_S", 3600)
    source, replies = create_source(broker), queue.SimpleQueue()
    source._monitor.query_changed_metadata = lambda: replies.get(timeout=60)
    for _ in range(2):
        source.discover_partitions(["events-0"], is_primary=True)
        replies.put(None)
        source._lister._request.result(60)
    source.discover_partitions(["events-0"], is_primary=True)
    assert source._lister._request is None
