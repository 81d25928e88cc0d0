"""A broker that keeps its connections and does not reply has given no offset."""

from contextlib import closing
from datetime import UTC, datetime

import pytest

from streamscale.connectors import KafkaSource
from streamscale.connectors.kafka import monitor as kafka_monitor
from tests.connectors.test_kafka import MockBroker
from tests.support.waiting import wait_until


@pytest.fixture
def source(monkeypatch):
    """Partition 0 has five messages, and its leader has stopped replying."""
    with closing(MockBroker()) as broker:
        broker.call_mock("partition_set_leader", b"events", 0, 3)
        broker.produce_values(0, [b"{}"] * 5)
        source = KafkaSource(broker.servers, "events", start=datetime(2020, 1, 1, tzinfo=UTC))
        source.register_partitions(["events-0"])
        wait_until(lambda: source.get_end_offsets(["events-0"]) == [5])
        monkeypatch.setattr(kafka_monitor, "REQUEST_TIMEOUT_S", 0.5)
        broker.call_mock("broker_set_rtt", 3, 600_000)
        yield source


def test_request_that_times_out_keeps_the_end_offset(source):
    for _ in range(2):
        assert source.get_end_offsets(["events-0"]) == [5]
        assert 0 in source._monitor.unavailable


def test_request_that_times_out_gives_no_start_offset(source):
    with pytest.raises(ConnectionError, match="cannot query the offsets of events-0"):
        source.get_start_offset("events-0")
