"""A partition that is added to a topic holds the watermark from its first record."""

import itertools
import threading
from contextlib import closing

import pytest

from streamscale.connectors import KafkaSource
from streamscale.connectors.kafka import monitor
from streamscale.engine.sources.operator import SourceReader
from tests.connectors.test_kafka_logs import append_indexes
from tests.engine.operators.test_in_band_progress import OWNED, run_shared_epoch
from tests.support.scripted_broker import PartitionLog, ScriptedBroker
from tests.support.waiting import wait_until


class TopicReader:
    """Has read a record at 10 s. Its listings wait for may_list."""

    def __init__(self, broker, monkeypatch):
        def query_topic_later(*arguments):
            self.may_list.wait()
            return query_topic(*arguments)

        self.broker, self.may_list, query_topic = broker, threading.Event(), monitor.query_topic
        self.may_list.set()
        monkeypatch.setattr(monitor, "query_topic", query_topic_later)
        monkeypatch.setattr(monitor, "REFRESH_INTERVAL_S", 3600)
        connector = KafkaSource(broker.servers, "events", time="index", time_format="s", max_delay_s=1)
        self.reader, self._epochs = SourceReader(connector, 0, ["events-0"], {}, OWNED), itertools.count(1)
        self.times_ms, self.in_band_ms, self.reported_ms = [], 0, 0
        append_indexes(broker.logs[0], [10])
        self.run_until(lambda: self.times_ms and self.reported_ms == 9000)
        self.run_until(lambda: self.reader._discovery.reported_ms == 9000)

    def run_until(self, is_done):
        def run_epoch():
            times_ms, watermark_ms = run_shared_epoch([self.reader], next(self._epochs))
            self.times_ms += times_ms
            self.in_band_ms, self.reported_ms = max(self.in_band_ms, watermark_ms), self.reader.report_time().active_ms
            return is_done()

        wait_until(run_epoch)

    def admit_partition(self, name):
        self.run_until(lambda: name in self.reader.discover_partitions())
        assert self.in_band_ms <= 10_000
        self.reader.add_partitions([name], OWNED, next(self._epochs))


@pytest.fixture
def topic(monkeypatch):
    with closing(ScriptedBroker(1)) as broker:
        yield (reader := TopicReader(broker, monkeypatch))
        reader.may_list.set()


def add_partition(broker):
    append_indexes(added_log := PartitionLog(), [11, 20])
    broker.logs.append(added_log)
    append_indexes(broker.logs[0], range(12, 16))


def test_watermark_does_not_pass_the_records_of_an_undiscovered_partition(topic):
    add_partition(topic.broker)
    topic.admit_partition("events-1")
    topic.run_until(lambda: topic.reported_ms == 14_000 and 15_000 in topic.times_ms)
    assert {11_000, 15_000} <= set(topic.times_ms)


def test_unanswered_listing_holds_the_watermark_but_no_record(topic):
    topic.may_list.clear()
    add_partition(topic.broker)
    topic.run_until(lambda: 15_000 in topic.times_ms)
    assert max(topic.in_band_ms, topic.reported_ms) == 9000
    topic.may_list.set()
    topic.admit_partition("events-1")


def test_watermark_follows_listings_that_are_always_late(topic):
    def answer_between_epochs():
        topic.may_list.set()
        wait_until(lambda: not (listing := topic.reader._source._monitor._listing) or listing.done())
        topic.may_list.clear()
        return topic.reported_ms == 14_000

    topic.may_list.clear()
    append_indexes(topic.broker.logs[0], range(12, 16))
    topic.run_until(answer_between_epochs)
