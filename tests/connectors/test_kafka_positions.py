"""Kafka positions that only the broker can verify: behind an open transaction, or at a compacted offset."""

import time
from contextlib import closing
from datetime import UTC, datetime

import pytest

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors import KafkaSource
from tests.connectors.test_kafka_logs import append_indexes, read_indexes, start_job
from tests.support.scripted_broker import ScriptedBroker
from tests.support.waiting import wait_until


@pytest.fixture
def broker():
    with closing(ScriptedBroker(1)) as broker:
        yield broker


@pytest.mark.parametrize(("start_s", "expected"), [(2, [2, 3, 4]), (3, [3, 4])])
def test_start_time_after_an_open_transaction_skips_older_records(broker, start_s, expected):
    (log,) = broker.logs
    for index in range(3):
        append_indexes(log, [index], producer_id=-1 if index else 7, time_ms=1000 * index)
    job = start_job(broker, start=datetime.fromtimestamp(start_s, UTC))
    assert job.read_records() == []
    job.restart()
    assert job.read_records() == []
    append_indexes(log, [3])
    append_indexes(log, [4], time_ms=0)
    log.end_transaction(7, True)
    assert read_indexes(job) == expected


@pytest.mark.parametrize("election_offset", [1, 2, 3])
def test_truncation_is_detected_after_compaction_removed_the_last_read_offset(broker, election_offset):
    (log,) = broker.logs
    append_indexes(log, range(3))
    read_indexes(job := start_job(broker))
    log.truncate_to(election_offset)
    append_indexes(log, range(election_offset, 5))
    del log.batches[2]
    job.restart()
    if election_offset == 3:
        assert read_indexes(job) == [3, 4]
    else:
        with pytest.raises(InputDeletedError, match="events-0 was truncated"):
            read_indexes(job)


def test_overlapping_transactions_advance_the_watermark(broker):
    (log,) = broker.logs
    job = start_job(broker, time="index", time_format="ms", max_delay_s=0, idle_timeout_s=1e-9)
    job.read_records()
    time_ms = round(time.time() * 1000) + 10
    append_indexes(log, [time_ms], producer_id=0)

    def commit_oldest_transaction():
        (producer_id,) = log.open_transactions
        append_indexes(log, [time_ms], producer_id=producer_id + 1)
        log.end_transaction(producer_id, True)
        job.read_records()
        return job.get_watermark_ms() == time_ms

    wait_until(commit_oldest_transaction)
    assert job.get_unread_since_s() * 1000 > time_ms - 1


def test_epoch_that_resolves_the_latest_offset_reads_nothing(broker, monkeypatch):
    get_start_offset = KafkaSource.get_start_offset

    def append_after_query(source, partition):
        offset = get_start_offset(source, partition)
        append_indexes(broker.logs[0], [0])
        return offset

    monkeypatch.setattr(KafkaSource, "get_start_offset", append_after_query)
    job = start_job(broker, start="latest")
    assert (job.run_epoch(), job.run_epoch(), job.offsets) == ([], [], {0: 0})
    assert read_indexes(job) == [0]
