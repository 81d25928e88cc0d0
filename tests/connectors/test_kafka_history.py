"""Where the Kafka source continues after repeated truncations, and in a re-created topic without an ID."""

import zlib
from contextlib import closing

import msgspec
import pytest

from tests.connectors.test_kafka_logs import append_indexes, read_indexes, start_job
from tests.support.scripted_broker import PartitionLog, ScriptedBroker
from tests.support.waiting import wait_until


@pytest.fixture
def broker():
    with closing(ScriptedBroker(1)) as broker:
        yield broker


def test_second_truncation_without_a_message_since_the_first(broker):
    (log,) = broker.logs
    append_indexes(log, range(30))
    read_indexes(job := start_job(broker, skip_deleted=True))
    log.truncate_to(20)
    assert job.read_records() == []
    log.truncate_to(10)
    append_indexes(log, range(100, 105))
    job.restart()
    assert [record["index"] for record in job.read_records()] == [*range(100, 105)]


def test_unread_messages_of_an_older_leader_epoch_are_read(broker):
    (log,) = broker.logs
    append_indexes(log, range(15))
    replica = PartitionLog(list(log.batches), 15, leader_epoch=2, election_offsets=[15, 15])
    log.truncate_to(10)
    append_indexes(log, range(100, 110))
    read_indexes(job := start_job(broker, skip_deleted=True))
    broker.logs[0] = replica
    append_indexes(replica, [15])
    job.restart()
    assert read_indexes(job) == [*range(10, 16)]


@pytest.mark.parametrize("election_offset", [4, 10])
def test_proof_of_format_version_4_is_read(broker, election_offset):
    (log,) = broker.logs
    append_indexes(log, range(10))
    read_indexes(job := start_job(broker, skip_deleted=True))
    job.states[0] = msgspec.msgpack.encode([0, msgspec.msgpack.encode([9, 0, zlib.crc32(b'{"index": 9}')])])
    log.truncate_to(election_offset)
    append_indexes(log, range(100, 110))
    job.restart()
    assert read_indexes(job) == [*range(100, 110)]


@pytest.mark.parametrize("new_count", [5, 15, 30])
@pytest.mark.parametrize(("start", "leader_epoch"), [("earliest", 0), ("latest", 0), ("latest", 3)])
def test_recreated_topic_without_an_id_is_read_from_its_start(broker, start, leader_epoch, new_count):
    broker.logs[0] = log = PartitionLog(leader_epoch=leader_epoch)
    append_indexes(log, range(10), time_ms=1000)
    (job := start_job(broker, skip_deleted=True, start=start)).read_records()
    append_indexes(log, range(10, 20), time_ms=2000)
    assert read_indexes(job) == [*range(10, 20)]
    broker.logs[0] = PartitionLog()
    append_indexes(broker.logs[0], range(new_count), time_ms=3000)
    job.restart()
    assert [record["index"] for record in job.read_records()] == [*range(new_count)]


@pytest.mark.parametrize("election_offset", [1, 15])
def test_rollback_after_a_truncation_of_messages_that_a_merge_read_ahead(broker, election_offset):
    (log,) = broker.logs
    append_indexes(log, range(20))
    job = start_job(broker, skip_deleted=True, time="index", time_format="ms")
    records = wait_until(lambda: job.run_epoch(2))
    log.truncate_to(election_offset)
    append_indexes(log, range(100, 104))
    for _ in range(3):
        records += job.run_epoch(2)
    append_indexes(log, range(104, 130))
    job.restart()
    indexes = [record["index"] for record in records + job.read_records()]
    assert indexes == [*range(max(len(records), election_offset)), *range(100, 130)]
