import dataclasses
from concurrent.futures import ThreadPoolExecutor

import pytest

from streamscale import OutputPart, RejectedRecordsError, Sink, get_context
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.engine.sink_repair import get_dead_letter_variable
from tests.engine.connectors.test_file_cursors import LINEAGE, consume_ids
from tests.engine.connectors.test_postgres_failover import PublishingJob
from tests.engine.connectors.test_postgres_table_cursors import select_key
from tests.engine.connectors.test_postgres_upserts import create_trigger
from tests.engine.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql


@pytest.mark.xfail(reason="Chunks with their own part index lose rows", strict=True, raises=AssertionError)
def test_chunks_with_distinct_part_indexes_are_written(postgres_dsn):
    class ChunkedSink(PostgresSink):
        def publish(self, part):
            for index, key in enumerate(part.batch.keys):
                super().publish(dataclasses.replace(select_key(part, key), part_index=index))

    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    publish_ids(create_publisher(ChunkedSink(postgres_dsn, "events"), LINEAGE), 1, 1, 2)
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,)]


@pytest.mark.xfail(reason="A sink that continues after a failed call loses rows", strict=True, raises=AssertionError)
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


@pytest.mark.xfail(reason="A rejection in a later chunk names the wrong record", strict=True, raises=AssertionError)
def test_dead_letter_of_a_later_chunk_has_the_rejected_record(postgres_dsn, monkeypatch):
    class ChunkedSink(PostgresSink):
        def publish(self, part):
            for key in part.batch.keys:
                super().publish(select_key(part, key))

    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "1"})
    run_sql(postgres_dsn, "CREATE TABLE events (id int CHECK (id <> 2))")
    publish_ids(publisher := create_publisher(ChunkedSink(postgres_dsn, "events"), LINEAGE, lambda: None), 1, 1, 2)
    assert [letter.record for letter in publisher.take_dead_letters(2)] == [{"id": 2}]


@pytest.mark.xfail(reason="A sink's own retry with a filter repeats records", strict=True, raises=AssertionError)
def test_retry_that_selects_every_record_repeats_none(tmp_path):
    class RetryingSink(JsonLinesSink):
        def publish(self, part):
            super().publish(part)
            super().publish(select_key(part, 1))

    publish_ids(create_publisher(RetryingSink(tmp_path), LINEAGE), 1, 1)
    assert consume_ids(tmp_path) == [1]


@pytest.mark.xfail(reason="A sink that always retries with new values stalls", strict=True, raises=AssertionError)
def test_retry_with_other_values_in_every_attempt_completes_the_part(tmp_path):
    class RetryingSink(JsonLinesSink):
        def publish(self, part):
            for loaded_s in (1.0, 2.0):
                super().publish(dataclasses.replace(part, batch=part.batch.with_columns(loaded_s=[loaded_s])))

    publisher = create_publisher(RetryingSink(tmp_path), LINEAGE)
    assert publish_ids(publisher, 1, 1) or publisher.publish_next(), publisher.stall_reason


@pytest.mark.xfail(reason="A constructed part hides a failover", strict=True, raises=AssertionError)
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


@pytest.mark.xfail(reason="A sink's threads write to one table serially", strict=True, raises=AssertionError)
def test_calls_for_disjoint_key_groups_run_concurrently(postgres_dsn):
    class ParallelSink(Sink):
        def publish(self, part):
            def publish_key(key):
                shard = select_key(part, key)
                PostgresSink(postgres_dsn, "events").publish(dataclasses.replace(shard, key_groups=shard.batch.keys))

            with ThreadPoolExecutor() as pool:
                list(pool.map(publish_key, (1, 2)))

    run_sql(postgres_dsn, "CREATE TABLE events (id int); CREATE TABLE counts (count int); CREATE SEQUENCE arrivals")
    barrier = "FOR i IN 1..300 LOOP EXIT WHEN (SELECT last_value FROM arrivals) = 2; PERFORM pg_sleep(0.01); END LOOP"
    record_count = "INSERT INTO counts SELECT last_value FROM arrivals"
    create_trigger(postgres_dsn, f"PERFORM nextval('arrivals'); {barrier}; {record_count}")
    publish_ids(create_publisher(ParallelSink(), LINEAGE), 1, 1, 2)
    assert run_sql(postgres_dsn, "TABLE counts") == [(2,), (2,)]
