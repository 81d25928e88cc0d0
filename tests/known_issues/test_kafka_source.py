from contextlib import closing

import pytest

from tests.connectors.test_kafka_logs import append_indexes, read_indexes, start_job
from tests.support.scripted_broker import PartitionLog, ScriptedBroker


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
