from contextlib import closing
from unittest import mock

import pytest

from tests.connectors.test_kafka_logs import append_indexes, read_indexes, start_job
from tests.engine.operators.test_source import build_merging_reader, propose_cut
from tests.support.scripted_broker import PartitionLog, ScriptedBroker


@pytest.mark.xfail(reason="A long Kafka broker outage breaks the merge", strict=True)
def test_merge_keeps_its_order_through_a_long_outage(monkeypatch):
    monkeypatch.setattr("streamscale.engine.sources.merge.time", clock := mock.Mock())
    source, reader = build_merging_reader(a=[1], b=[2])
    records = []
    for epoch, blocked in enumerate([{"a": "no leader"}, {"a": "no leader"}, {}], 1):
        clock.monotonic.return_value = 60 * epoch
        source.get_blocked_partitions = source.get_unavailable_partitions = blocked.copy
        if part := reader.cut_epoch(propose_cut(reader, epoch)).records:
            records += part.sort_records().batch.to_records()
    assert records == [1, 2]


@pytest.mark.xfail(reason="Without topic IDs, a job can miss a re-created topic", strict=True, raises=AssertionError)
def test_recreated_topic_without_the_first_and_the_last_read_offset_is_read_from_its_start():
    with closing(ScriptedBroker(1)) as broker:
        append_indexes(broker.logs[0], range(3))
        read_indexes(job := start_job(broker, skip_deleted=True))
        append_indexes(log := PartitionLog(), range(10, 15))
        del log.batches[2], log.batches[0]
        broker.logs[0] = log
        assert read_indexes(job) == [11, 13, 14]


@pytest.mark.xfail(reason="Without topic IDs, a job can miss a re-created topic", strict=True, raises=AssertionError)
def test_recreated_topic_with_a_gap_at_the_only_known_offset_is_read_from_its_start():
    with closing(ScriptedBroker(1)) as broker:
        append_indexes(broker.logs[0], range(3))
        del broker.logs[0].batches[:2]  # The history then has one message, like a checkpoint of release 0.4.
        read_indexes(job := start_job(broker, skip_deleted=True))
        append_indexes(log := PartitionLog(), range(10, 15))
        del log.batches[2]
        broker.logs[0] = log
        assert read_indexes(job) == [10, 11, 13, 14]
