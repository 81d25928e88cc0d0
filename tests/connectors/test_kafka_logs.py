"""The Kafka source on transactional, compacted and truncated logs, and its options for messages."""

import json
from contextlib import closing
from unittest import mock

import pytest

from streamscale.api.connectors import InputDeletedError, OffsetRange, Position
from streamscale.connectors import KafkaSource
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import IdleRule
from tests.support.scripted_broker import PartitionLog, ScriptedBroker
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until


@pytest.fixture
def broker():
    with closing(ScriptedBroker(1)) as broker:
        yield broker


def start_job(broker, config=(), **options):
    return SourceJob(lambda: KafkaSource(broker.servers, "events", config=dict(config, log_level=0), **options))


def append_indexes(log, indexes, **options):
    for index in indexes:
        log.append_record(json.dumps({"index": index}).encode(), **options)


def read_indexes(job, record_limit=1000):
    return [record["index"] for record in wait_until(lambda: job.read_records(record_limit))]


def test_aborted_records_are_skipped_and_an_open_transaction_is_not_idle(broker):
    (log,) = broker.logs
    for indexes, is_commit in [([0, 1], True), ([2, 3], False)]:
        append_indexes(log, indexes, producer_id=7)
        log.end_transaction(7, is_commit)
    append_indexes(log, [4], producer_id=7)
    job = start_job(broker, time="index", time_format="s", max_delay_s=0, idle_timeout_s=1e-9)
    assert read_indexes(job) == [0, 1]
    assert (job.read_records(), job.get_watermark_ms(), job.readers[0].get_unread_since_s()) == ([], 1000, 0)
    job.idle_rule = IdleRule(first_active_epoch=job.epoch + 1)
    assert (job.run_epoch(), job.get_watermark_ms()) == ([], 1000)
    assert job.readers[0].report_time().has_blocked_partition
    log.end_transaction(7, True)
    assert read_indexes(job) == [4]
    assert (job.read_records(), job.get_watermark_ms(), job.readers[0].report_time().has_input) == ([], 4000, False)


@pytest.mark.parametrize("added_count", [3, 10])
@pytest.mark.parametrize("skip_deleted", [False, True])
def test_truncation_is_an_error_or_continues_where_the_log_diverged(broker, skip_deleted, added_count):
    (log,) = broker.logs
    append_indexes(log, range(10))
    job = start_job(broker, skip_deleted=skip_deleted)
    read_indexes(job)
    log.truncate_to(4)
    append_indexes(log, range(4, 4 + added_count))  # Only the leader epoch differs.
    job.restart()
    if skip_deleted:
        assert read_indexes(job) == [*range(4, 4 + added_count)]
    else:
        with pytest.raises(InputDeletedError, match="events-0 was truncated"):
            read_indexes(job)


def test_gaps_of_a_compacted_topic_cost_nothing_and_do_not_distort_rates(broker):
    (log,) = broker.logs
    log.end_offset = 10**9
    for index in range(5000):
        log.end_offset += 999
        append_indexes(log, [index])
    job, records = start_job(broker), []
    wait_until(lambda: records.extend(job.run_epoch(500)) or len(records) > 2000, interval_s=0)
    append_indexes(log, range(5000, 15_000))
    (reader,) = job.readers
    reader.poll_end_offsets()
    assert reader.take_arrivals(reader.partitions[0]) == pytest.approx(10_000, rel=0.01)
    assert reader.get_backlog(reader.partitions[0]) == pytest.approx(15_000 - len(records), rel=0.01)
    assert [record["index"] for record in records] + read_indexes(job) == [*range(15_000)]


def test_partitions_are_merged_by_message_time(broker):
    broker.logs.append(PartitionLog())
    for index in range(300):
        append_indexes(broker.logs[index % 7 == 0 or index > 200], [index], time_ms=1000 + index)
    job = start_job(broker, use_message_time=True)
    assert read_indexes(job, record_limit=20) == [*range(300)]
    assert job.batches[0].times_ms[0] == 1000


@pytest.mark.parametrize("valid_indexes", [[], [1]])
def test_message_time_in_microseconds_is_a_dead_letter(broker, valid_indexes):
    append_indexes(broker.logs[0], [0], time_ms=1_700_000_000 * 10**6)
    append_indexes(broker.logs[0], valid_indexes)
    job = start_job(broker, use_message_time=True, metadata_field="kafka", key="index")
    assert [record["kafka"]["offset"] for record in job.read_records()] == valid_indexes
    (letter,) = job.dead_letters
    assert letter.offset == 0 and "over a day in the future" in letter.reason


@pytest.mark.parametrize(
    ("offset_reset", "start", "expected"), [("earliest", None, [0]), ("latest", None, []), ("latest", "earliest", [0])]
)
def test_offset_reset_is_the_default_start_position(broker, offset_reset, start, expected):
    append_indexes(broker.logs[0], [0])
    job = start_job(broker, config={"auto.offset.reset": offset_reset}, start=start)
    assert [record["index"] for record in job.read_records()] == expected
    append_indexes(broker.logs[0], [1])
    job.restart()
    assert read_indexes(job) == [1]


def test_client_setting_that_cannot_apply_is_reported(broker):
    with pytest.raises(InvalidInputError, match=r"auto\.offset\.reset is 'newest'"):
        KafkaSource(broker.servers, "events", config={"auto.offset.reset": "newest"})
    with pytest.warns(UserWarning, match=r"ignores enable\.auto\.commit=True"):
        KafkaSource(broker.servers, "events", config={"enable.auto.commit": True})


def test_running_job_reads_a_longer_recreated_topic_from_its_start():
    with closing(ScriptedBroker(1)) as broker:
        append_indexes(broker.logs[0], range(3))
        read_indexes(job := start_job(broker, skip_deleted=True))
        append_indexes(log := PartitionLog(), range(10, 20))
        broker.logs[0] = log
        assert read_indexes(job) == [*range(10, 20)]


def test_running_job_fails_if_a_longer_topic_replaces_its_own(broker):
    append_indexes(broker.logs[0], range(3))
    read_indexes(job := start_job(broker))
    append_indexes(log := PartitionLog(), range(10, 20))
    broker.logs[0] = log
    with pytest.raises(InputDeletedError, match="its topic was created again"):
        read_indexes(job)


def test_reads_of_single_partitions_share_one_round_of_probes():
    with closing(ScriptedBroker(8)) as broker:
        source, names = KafkaSource(broker.servers, "events"), [f"events-{number}" for number in range(8)]
        source.acquire_partitions(dict.fromkeys(names, Position(0, b"")))
        fetcher = source._fetcher

        def has_fetched(offset):
            fetcher._poll_messages()
            return all(buffer.fetched_offset == offset for buffer in fetcher._buffers.values())

        def read_message(name, offset):
            wait_until(lambda: len(source.read([OffsetRange(name, offset, offset + 1)]).batch))

        for log in broker.logs:
            append_indexes(log, [0])
        for name in names:
            read_message(name, 0)
        for log in broker.logs:
            append_indexes(log, [1])
        wait_until(lambda: has_fetched(2))
        with mock.patch.object(fetcher._prober, "start_probes", wraps=fetcher._prober.start_probes) as start_probes:
            for name in names:
                read_message(name, 1)
        assert [len(call.args[0]) for call in start_probes.call_args_list if call.args[0]] == [8]


def test_recreated_topic_with_a_transaction_marker_at_the_last_read_offset_is_read_from_its_start():
    with closing(ScriptedBroker(1)) as broker:
        append_indexes(broker.logs[0], range(3))
        read_indexes(job := start_job(broker, skip_deleted=True))
        append_indexes(log := PartitionLog(), [10, 11], producer_id=1)
        log.end_transaction(1, is_commit=True)
        append_indexes(log, range(12, 20))
        broker.logs[0] = log
        assert read_indexes(job) == [*range(10, 20)]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_recreated_topic_with_aborted_messages_at_all_read_offsets_is_an_error(broker, is_restarted):
    append_indexes(broker.logs[0], range(3))
    read_indexes(job := start_job(broker))
    append_indexes(log := PartitionLog(), range(10, 15), producer_id=1)
    log.end_transaction(1, is_commit=False)
    append_indexes(log, range(15, 20))
    broker.logs[0] = log
    if is_restarted:
        job.restart()
    with pytest.raises(InputDeletedError, match="its topic was created again"):
        read_indexes(job)


def test_recreated_topic_that_starts_with_an_aborted_message_is_read_from_its_start(broker):
    append_indexes(broker.logs[0], range(5))
    read_indexes(job := start_job(broker, skip_deleted=True))
    log = PartitionLog()
    for indexes, is_commit in [([9], False), ([10, 11], True), ([12, 13], True)]:
        append_indexes(log, indexes, producer_id=1)
        log.end_transaction(1, is_commit)
    broker.logs[0] = log
    assert read_indexes(job) == [10, 11, 12, 13]


def test_compaction_of_all_read_messages_is_no_recreation(broker):
    (log,) = broker.logs
    append_indexes(log, range(3))
    read_indexes(job := start_job(broker, assume_same_topic=True))
    log.batches.clear()
    append_indexes(log, [3])
    assert read_indexes(job) == [3]


@pytest.mark.parametrize("skip_deleted", [False, True])
@pytest.mark.parametrize("first_offset", [0, 2])
def test_log_without_any_known_message_is_refused_unless_the_topic_is_assumed(first_offset, skip_deleted):
    """Compaction and a re-created topic with transaction markers give the same log."""
    with closing(ScriptedBroker(1)) as broker:
        append_indexes(broker.logs[0], range(3))
        del broker.logs[0].batches[:first_offset]
        read_indexes(job := start_job(broker, skip_deleted=skip_deleted))
        append_indexes(log := PartitionLog(), range(10, 15))
        log.batches = [batch for offset, batch in enumerate(log.batches) if offset not in (first_offset, 2)]
        broker.logs[0] = log
        for _ in range(2):
            with pytest.raises(InputDeletedError, match="either compacted or created again"):
                read_indexes(job)
            job.restart()
        job.restart(lambda: KafkaSource(broker.servers, "events", config={"log_level": 0}, assume_same_topic=True))
        assert read_indexes(job) == [13, 14]
