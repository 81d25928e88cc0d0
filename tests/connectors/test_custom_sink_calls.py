"""Custom sinks that call a built-in sink several times for one part."""

import dataclasses
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
import xxhash

from streamscale import Batch, OutputPart, RejectedRecordsError, Sink, get_context
from streamscale.api.sink_repair import get_dead_letter_variable, get_rewind_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.records.encoding import encode_batch
from tests.connectors.test_file_cursors import consume_ids
from tests.connectors.test_postgres_failover import PublishingJob
from tests.connectors.test_postgres_table_cursors import select_key
from tests.connectors.test_postgres_upserts import create_trigger
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql
from tests.support.waiting import wait_until

LINEAGE = Lineage("id").enter_term("a1", 0)


class FunctionSink(Sink):
    def __init__(self, function):
        self.function = function

    def publish(self, part):
        self.function(part)


def replace_records(part, version):
    records = [record | {"version": version} for record in part.batch.to_records()]
    return dataclasses.replace(part, batch=Batch.from_records(part.batch.keys, version, records))


@pytest.mark.parametrize("ids", [[1], [1, 2]], ids=["whole_part", "filtered_part"])
def test_own_retry_with_other_values_writes_each_record_once(postgres_dsn, ids):
    def publish_with_retry(part):
        for version in versions:
            PostgresSink(postgres_dsn, "events").publish(replace_records(select_key(part, 1), version))
            if version:  # A later step fails once.
                return

    run_sql(postgres_dsn, "CREATE TABLE events (id int, version int)")
    versions, publisher = iter(range(5)), create_publisher(FunctionSink(publish_with_retry), LINEAGE)
    assert (publish_ids(publisher, 1, *ids) or publisher.publish_next()) == 1
    assert run_sql(postgres_dsn, "TABLE events") == [(1, 2)]


def test_calls_that_differ_only_in_values_stall_until_their_keys_differ(postgres_dsn):
    def publish_versions(part):
        for version, key in enumerate(keys):
            batch = Batch.from_records([key], 0, [{"version": version}])
            PostgresSink(postgres_dsn, "events").publish(dataclasses.replace(part, batch=batch))

    run_sql(postgres_dsn, "CREATE TABLE events (version int)")
    keys, publisher = [1, 1], create_publisher(FunctionSink(publish_versions), LINEAGE)
    assert (publish_ids(publisher, 1, 1), publisher.publish_next()) == (None, None)
    assert "either a retry or new rows" in publisher.stall_reason
    keys[1] = 2
    assert (publisher.publish_next(), run_sql(postgres_dsn, "TABLE events")) == (1, [(0,), (1,)])


def test_constructed_part_does_not_complete_the_part_for_other_tables(postgres_dsn):
    class AuditedSink(PostgresSink):
        def publish(self, part):
            identity = part.job_name, part.sink, part.epoch, part.part_index
            constructed_part = OutputPart(*identity, part.batch, part.key_groups, part.cluster_id, part.term_id)
            PostgresSink(postgres_dsn, "audit").publish(constructed_part)
            if is_interrupted:
                raise ConnectionError("the attempt is interrupted")
            super().publish(part)

    run_sql(postgres_dsn, "CREATE TABLE events (id int); CREATE TABLE audit (id int)")
    for epoch, is_interrupted in [(1, False), (2, True), (2, False), (2, False)]:
        publisher = create_publisher(AuditedSink(postgres_dsn, "events"), LINEAGE)
        assert publish_ids(publisher, epoch, epoch) == (None if is_interrupted else epoch)
    assert run_sql(postgres_dsn, "TABLE events") == run_sql(postgres_dsn, "TABLE audit") == [(1,), (2,)]


def test_concurrent_calls_for_one_table_write_every_record(postgres_dsn):
    def publish_in_threads(part):
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda key: PostgresSink(postgres_dsn, "events").publish(select_key(part, key)), (1, 2, 3)))

    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    create_trigger(postgres_dsn, "PERFORM pg_sleep(0.1)")
    assert publish_ids(create_publisher(FunctionSink(publish_in_threads), LINEAGE), 1, 1, 2, 3) == 1
    assert sorted(run_sql(postgres_dsn, "TABLE events")) == [(1,), (2,), (3,)]


@pytest.mark.parametrize("lineage", [Lineage("id"), LINEAGE], ids=["initial", "a1"])
def test_calls_for_one_directory_write_one_file(tmp_path, monkeypatch, lineage):
    class DividingSink(JsonLinesSink):
        def publish(self, part):
            for key in keys:
                super().publish(select_key(part, key))

    def read_ids():
        paths = sorted(tmp_path.glob("*.jsonl"))
        return [[json.loads(line)["id"] for line in path.read_text().splitlines()] for path in paths]

    for epoch, keys in [(1, [1, 1, 2, 3]), (1, [3, 2, 1]), (2, [4, 5])]:
        assert publish_ids(create_publisher(DividingSink(tmp_path), lineage), epoch, *sorted(set(keys))) == epoch
    assert read_ids() == [[1, 2, 3], [4, 5]]
    monkeypatch.setattr(get_context(), "variables", {get_rewind_variable("output"): "initial,a1"})
    assert publish_ids(create_publisher(JsonLinesSink(tmp_path), lineage.enter_term("b2", 1)), 2, 6) == 2
    assert read_ids() == [[1, 2, 3], [6]]


def test_restart_after_a_dead_letter_writes_the_other_chunks(object_store, postgres_dsn, monkeypatch):
    class ChunkedSink(PostgresSink):
        def publish(self, part):
            for start in range(0, len(part.batch), 2):
                if start and is_interrupted:
                    raise ConnectionError("the attempt is interrupted")
                indexes = list(range(len(part.batch)))[start : start + 2]
                chunk = dataclasses.replace(part, batch=part.batch.take(indexes), key_groups=part.key_groups[indexes])
                try:
                    super().publish(chunk)
                except RejectedRecordsError as error:
                    raise RejectedRecordsError({start + index: text for index, text in error.reasons.items()}) from None

    def start_publisher():
        job.start_attempt()
        job.publishers[0].add_inherited_part(reference)
        job.publishers[0].committed_epoch = 1
        return job.publishers[0]

    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "1"})
    job, is_interrupted = PublishingJob(object_store, postgres_dsn), False
    job.epoch, job.workers[0][0]["output"] = 1, ChunkedSink(postgres_dsn, "chunks")
    run_sql(postgres_dsn, "CREATE TABLE chunks (id int CHECK (id > 0))")
    content = encode_batch(Batch.from_records([1] * 4, 0, [{"id": index} for index in range(4)]))
    reference = OutputRef(OutputInfo("output", 1, 0, 4, xxhash.xxh3_64_intdigest(content)), content)
    publisher = start_publisher()
    job.commit_dead_letters(wait_until(lambda: publisher.publish_next() or publisher.take_dead_letters(1)))
    is_interrupted = True
    wait_until(lambda: publisher.publish_next() or "interrupted" in publisher.stall_reason)
    is_interrupted = False
    wait_until(start_publisher().publish_next)
    assert run_sql(postgres_dsn, "TABLE chunks") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("is_file_sink", [True, False])
def test_calls_with_other_sink_names_are_independent(postgres_dsn, tmp_path, is_file_sink):
    def publish_versions(part):
        for version in (0, 1):
            sink.publish(dataclasses.replace(replace_records(part, version), sink=f"output{version}"))

    run_sql(postgres_dsn, "CREATE TABLE events (id int, version int)")
    sink = JsonLinesSink(tmp_path) if is_file_sink else PostgresSink(postgres_dsn, "events")
    assert publish_ids(create_publisher(FunctionSink(publish_versions), LINEAGE), 1, 1) == 1
    assert len([*tmp_path.glob("*+000000+a1.jsonl"), *run_sql(postgres_dsn, "TABLE events")]) == 2


def test_chunks_with_distinct_part_indexes_are_written(postgres_dsn):
    class ChunkedSink(PostgresSink):
        def publish(self, part):
            for index, key in enumerate(part.batch.keys):
                super().publish(dataclasses.replace(select_key(part, key), part_index=index))

    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    publish_ids(create_publisher(ChunkedSink(postgres_dsn, "events"), LINEAGE), 1, 1, 2)
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,)]


def test_retry_writes_a_failed_call_that_another_call_followed(postgres_dsn):
    class ChunkedSink(PostgresSink):
        def publish(self, part):
            errors = []
            for key in part.batch.keys:
                try:
                    super().publish(select_key(part, key))
                except RejectedRecordsError as error:
                    errors.append(error)
            if errors:
                raise errors[0]

    run_sql(postgres_dsn, "CREATE TABLE events (id int CONSTRAINT excluded CHECK (id <> 1))")
    publish_ids(publisher := create_publisher(ChunkedSink(postgres_dsn, "events"), LINEAGE), 1, 1, 2)
    run_sql(postgres_dsn, "ALTER TABLE events DROP CONSTRAINT excluded")
    publisher.publish_next()
    assert sorted(run_sql(postgres_dsn, "TABLE events")) == [(1,), (2,)]


def test_dead_letter_of_a_later_chunk_has_the_rejected_record(postgres_dsn, monkeypatch):
    class ChunkedSink(PostgresSink):
        def publish(self, part):
            for key in part.batch.keys:
                super().publish(select_key(part, key))

    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "1"})
    run_sql(postgres_dsn, "CREATE TABLE events (id int CHECK (id <> 2))")
    publish_ids(publisher := create_publisher(ChunkedSink(postgres_dsn, "events"), LINEAGE, lambda: None), 1, 1, 2)
    assert [letter.record for letter in publisher.take_dead_letters(2)] == [{"id": 2}]


def test_retry_that_selects_every_record_repeats_none(tmp_path):
    class RetryingSink(JsonLinesSink):
        def publish(self, part):
            super().publish(part)
            super().publish(select_key(part, 1))

    publish_ids(create_publisher(RetryingSink(tmp_path), LINEAGE), 1, 1)
    assert consume_ids(tmp_path) == [1]


def test_sink_that_constructs_its_part_publishes_lost_rows(object_store, postgres_dsn):
    class ConstructingSink(PostgresSink):
        def publish(self, part):
            names = ("job_name", "sink", "epoch", "part_index", "batch", "key_groups", "cluster_id", "term_id")
            super().publish(OutputPart(**{name: getattr(part, name) for name in names}))

    job = PublishingJob(object_store, postgres_dsn)
    for sinks, _ in job.workers:
        sinks["output"] = ConstructingSink(job.dsn, "events")
    job.start_attempt()
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(1)
    job.promote_replica()
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 2, 3]] * 2


def test_failover_between_two_calls_keeps_their_order(postgres_dsn):
    class DividingSink(PostgresSink):
        def publish(self, part):
            super().publish(select_key(part, 1))
            run_sql(postgres_dsn, "TRUNCATE events, streamscale_cursors")  # The replica lacks the first call.
            super().publish(select_key(part, 2))

    run_sql(postgres_dsn, "CREATE TABLE events (sequence serial, id int)")
    publish_ids(create_publisher(DividingSink(postgres_dsn, "events"), LINEAGE), 1, 1, 2)
    assert run_sql(postgres_dsn, "SELECT id FROM events ORDER BY sequence") == [(1,), (2,)]
