"""Custom sinks whose calls overlap, fail, or differ between retries."""

import dataclasses
import json
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from streamscale import Batch, OutputPart, get_context
from streamscale.api.sink_repair import get_dead_letter_variable
from streamscale.connectors import JsonLinesSink, PostgresSink
from tests.connectors.test_custom_sink_calls import LINEAGE, FunctionSink, replace_records
from tests.connectors.test_postgres_failover import PublishingJob
from tests.connectors.test_postgres_moves import replace_sink
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql


def select_rows(part, rows):
    return dataclasses.replace(part, batch=part.batch.take(rows), key_groups=part.key_groups[rows])


@pytest.fixture(params=["files", "postgres"])
def destination(request, tmp_path):
    """Return a sink, and a function that returns its sorted IDs."""
    if request.param == "files":
        return JsonLinesSink(tmp_path), lambda: sorted(
            json.loads(line)["id"] for path in tmp_path.glob("*.jsonl") for line in path.read_text().splitlines()
        )
    run_sql(dsn := request.getfixturevalue("postgres_dsn"), "CREATE TABLE events (id int, version int)")
    return PostgresSink(dsn, "events"), lambda: sorted(row[0] for row in run_sql(dsn, "TABLE events"))


@pytest.mark.parametrize("thread_count", [1, 3])
def test_random_calls_and_failures_write_each_record_once(destination, thread_count):
    def write_or_fail(part):
        outcome = generator.randrange(6)
        if outcome:
            write_part(part)
        if outcome < 2:
            raise ConnectionError("before or after the commit")

    def publish_selections(part):
        rows = generator.sample(range(8), 8)
        selections = [generator.sample(rows, 3), *np.array_split(rows, generator.randint(1, 3))]
        with ThreadPoolExecutor(thread_count) as pool:
            results = [pool.submit(sink.publish, select_rows(part, each)) for each in selections]
        for result in results:
            result.result()

    (sink, read_ids), generator = destination, random.Random(0)
    write_part, sink.write_part = sink.write_part, write_or_fail
    publisher = create_publisher(FunctionSink(publish_selections), LINEAGE)
    for epoch in range(1, 11):
        is_published = publish_ids(publisher, epoch, *range(8 * epoch, 8 * epoch + 8))
        assert is_published or any(publisher.publish_next() for _ in range(200)), publisher.stall_reason
    assert read_ids() == [*range(8, 88)]


def test_empty_calls_hide_no_record(destination):
    def publish_selections(part):
        for rows in ([], [0], [], [1]):
            sink.publish(select_rows(part, rows))

    sink, read_ids = destination
    assert (publish_ids(create_publisher(FunctionSink(publish_selections), LINEAGE), 1, 1, 2), read_ids()) == (
        1,
        [1, 2],
    )


def test_records_without_key_groups_are_written_once(destination):
    def publish_without_key_groups(part):
        sink.publish(dataclasses.replace(part, key_groups=part.key_groups[:0]))

    sink, read_ids = destination
    for _ in range(2):
        assert publish_ids(create_publisher(FunctionSink(publish_without_key_groups), LINEAGE), 1, 1) == 1
        assert read_ids() == [1]


def test_chunks_of_repeated_records_are_all_written(destination):
    def publish_versions(part):
        repeated = select_rows(part, [0, 0, 0, 1, 1, 1])
        repeated.batch = repeated.batch.with_columns(version=range(6))
        for start in (0, 2, 4):
            sink.publish(select_rows(repeated, [start, start + 1]))

    sink, read_ids = destination
    assert publish_ids(create_publisher(FunctionSink(publish_versions), LINEAGE), 1, 1, 2) == 1
    assert read_ids() == [1, 1, 1, 2, 2, 2]


def test_other_values_for_some_published_records_are_refused_in_every_retry(destination):
    def publish_with_alert(part):
        sink.publish(part)
        alert = select_rows(part, [1])
        sink.publish(dataclasses.replace(alert, batch=alert.batch.with_records([{"id": 9}])))

    sink, read_ids = destination
    publisher = create_publisher(FunctionSink(publish_with_alert), LINEAGE)
    assert (publish_ids(publisher, 1, 1, 2), publisher.publish_next(), read_ids()) == (None, None, [1, 2])
    assert "the same records with other values" in publisher.stall_reason


def test_filtered_retry_of_a_built_batch_repeats_no_record(destination):
    def publish_with_retry(part):
        sink.publish(built := replace_records(part, version := next(versions)))
        if not version:
            sink.publish(select_rows(built, [1]))

    (sink, read_ids), versions = destination, iter(range(2))
    publisher = create_publisher(FunctionSink(publish_with_retry), LINEAGE)
    assert (publish_ids(publisher, 1, 1, 2) or publisher.publish_next(), read_ids()) == (1, [1, 2])


@pytest.mark.parametrize("is_built", [False, True])
def test_dead_letters_that_move_the_chunk_boundaries_lose_no_row(postgres_dsn, monkeypatch, is_built):
    class DividingSink(PostgresSink):
        def publish(self, part):
            for rows in np.array_split(range(len(part.batch)), 3):
                super().publish(replace_records(select_rows(part, rows), 0) if is_built else select_rows(part, rows))

    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "1"})
    run_sql(postgres_dsn, "CREATE TABLE events (id int CHECK (id NOT IN (4, 6)), version int)")
    publisher = create_publisher(DividingSink(postgres_dsn, "events"), LINEAGE, lambda: None)
    publish_ids(publisher, 1, *range(7))
    letters = [letter.record["id"] for letter in publisher.take_dead_letters(1)]
    assert publisher.publish_next() == 1
    assert ([row[0] for row in run_sql(postgres_dsn, "TABLE events")], letters) == ([0, 1, 2, 3, 5], [4, 6])


def test_rejected_row_of_a_reordered_built_batch_needs_a_repair(postgres_dsn, monkeypatch):
    def publish_reversed(part):
        PostgresSink(postgres_dsn, "events").publish(replace_records(select_rows(part, [1, 0]), 0))

    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "1"})
    run_sql(postgres_dsn, "CREATE TABLE events (id int CHECK (id <> 1), version int)")
    publish_ids(publisher := create_publisher(FunctionSink(publish_reversed), LINEAGE), 1, 1, 2)
    assert "its index in the part is unknown" in publisher.stall_reason and not publisher.take_dead_letters(1)


def test_repeated_batch_needs_no_new_key_groups(destination):
    sink, read_ids = destination
    custom_sink = FunctionSink(lambda part: sink.publish(dataclasses.replace(part, batch=part.batch.repeat(2))))
    for _ in range(2):
        assert (publish_ids(create_publisher(custom_sink, LINEAGE), 1, 1, 2), read_ids()) == (1, [1, 1, 2, 2])


@pytest.mark.parametrize("chunk_count", [2, 3, 4, 8])
@pytest.mark.parametrize("call_count", [1, 2])
def test_chunks_can_divide_the_equal_copies_of_a_record(destination, chunk_count, call_count):
    def publish_chunks(part):
        for rows in np.array_split(range(8), chunk_count) * call_count:
            sink.publish(dataclasses.replace(part, batch=part.batch.repeat(4).take(rows)))

    sink, read_ids = destination
    for _ in range(2):
        assert publish_ids(create_publisher(FunctionSink(publish_chunks), LINEAGE), 1, 1, 2) == 1
        assert read_ids() == [1] * 4 + [2] * 4


def test_overlapping_chunks_of_copies_write_each_copy_once(destination):
    def publish_chunks(part):
        for rows in ([0, 1, 2], [2, 3]):
            sink.publish(dataclasses.replace(part, batch=part.batch.repeat(4).take(rows)))

    sink, read_ids = destination
    assert (publish_ids(create_publisher(FunctionSink(publish_chunks), LINEAGE), 1, 1), read_ids()) == (1, [1] * 4)


def test_other_values_for_a_completed_selection_are_refused_in_every_retry(destination):
    def publish_alerts(part):
        for alert_id in (8, 9):
            sink.publish(dataclasses.replace(part, batch=part.batch.with_records([{"id": alert_id}])))

    sink, read_ids = destination
    publisher = create_publisher(FunctionSink(publish_alerts), LINEAGE)
    assert (publish_ids(publisher, 1, 1), publisher.publish_next(), read_ids()) == (None, None, [8])
    assert "the same records with other values" in publisher.stall_reason


def test_retry_of_a_call_that_failed_after_its_commit_can_have_other_values(destination):
    def write_and_fail(part):
        sink.write_part = write_part
        write_part(part)
        raise ConnectionError("after the commit")

    def publish_with_retry(part):
        with pytest.raises(ConnectionError):
            sink.publish(part)
        sink.publish(dataclasses.replace(part, batch=part.batch.with_columns(version=[1])))

    sink, read_ids = destination
    write_part, sink.write_part = sink.write_part, write_and_fail
    assert (publish_ids(create_publisher(FunctionSink(publish_with_retry), LINEAGE), 1, 1), read_ids()) == (1, [1])


def route_even_epochs(object_store, dsn, convert_part):
    """Return the rows of a second database that gets only some parts."""

    class RoutingSink(PostgresSink):
        def publish(self, part):
            assert len(published_epochs) < 8, "a part is published again"
            published_epochs.append(part.epoch)
            super().publish(part)
            if part.epoch % 2 == 0:
                PostgresSink(f"{dsn}_other", "events").publish(convert_part(part))

    job, published_epochs = PublishingJob(object_store, dsn), []
    job.run_statements(f"CREATE DATABASE {job.database}_other TEMPLATE {job.database}")
    replace_sink(job, RoutingSink(dsn, "events"))
    for _ in range(3):
        job.commit_epoch()
        for publisher in job.publishers:
            assert job.publish_next(publisher) == job.epoch, publisher.stall_reason
    return run_sql(f"{dsn}_other", "SELECT epoch FROM events")


def construct_part(part):
    names = ("job_name", "sink", "epoch", "part_index", "batch", "key_groups", "cluster_id", "term_id")
    return OutputPart(**{name: getattr(part, name) for name in names})


def test_second_database_need_not_get_every_constructed_part(object_store, postgres_dsn):
    assert route_even_epochs(object_store, postgres_dsn, construct_part) == [(2,), (2,), (4,), (4,)]


def publish_with_dead_letters(sink, monkeypatch, *ids):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "1"})
    publish_ids(publisher := create_publisher(sink, LINEAGE, lambda: None), 1, *ids)
    assert len(publisher.take_dead_letters(1)) == 1
    assert publisher.publish_next() == 1, publisher.stall_reason


def test_dead_letter_in_chunks_of_a_repeated_batch_loses_no_other_row(postgres_dsn, monkeypatch):
    class LineSink(PostgresSink):
        def publish(self, part):
            batch = part.batch.repeat(3).with_columns(line=[1, 2, 3] * len(part.batch))
            for start in range(0, len(batch), 4):
                super().publish(dataclasses.replace(part, batch=batch.take(range(start, min(start + 4, len(batch))))))

    run_sql(postgres_dsn, "CREATE TABLE events (id int, line int, CHECK ((id, line) <> (1, 3)))")
    publish_with_dead_letters(LineSink(postgres_dsn, "events"), monkeypatch, 0, 1, 2)
    assert run_sql(postgres_dsn, "SELECT line FROM events WHERE id = 2") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("thread_count", [1, 3])
def test_random_chunks_of_copies_with_dead_letters_write_each_valid_row_once(postgres_dsn, monkeypatch, thread_count):
    class LineSink(PostgresSink):
        def publish(self, part):
            ids = part.batch["id"].tolist()
            records = [{"id": each, "line": line} for each in ids for line in range(1 + each % 3)]
            batch = part.batch.repeat([1 + each % 3 for each in ids]).with_records(records)
            chunks = np.split(np.arange(len(batch)), range(chunk_size, len(batch), chunk_size))
            parts = [dataclasses.replace(part, batch=batch.take(rows)) for rows in chunks]
            with ThreadPoolExecutor(thread_count) as pool:
                list((pool.map if thread_count > 1 else map)(super().publish, parts))

    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "99"})
    run_sql(postgres_dsn, "CREATE TABLE events (id int, line int, CHECK (id % 4 <> 0 OR line < id % 3))")
    publisher, generator = create_publisher(LineSink(postgres_dsn, "events"), LINEAGE, lambda: None), random.Random(0)
    ids = generator.sample(range(100), 100)
    for epoch, chunk_size in enumerate([2, 3, 4, 5, 7] * 2, 1):  # noqa: B007
        is_published = publish_ids(publisher, epoch, *ids[10 * epoch - 10 : 10 * epoch])
        for _ in range(10):
            publisher.take_dead_letters(epoch)
            is_published = is_published or publisher.publish_next()
        assert is_published, publisher.stall_reason
    expected = [(each, line) for each in range(100) if each % 4 for line in range(1 + each % 3)]
    assert run_sql(postgres_dsn, "SELECT * FROM events WHERE id % 4 <> 0 ORDER BY 1, 2") == expected


def test_sink_with_an_audit_row_continues_after_a_dead_letter(postgres_dsn, monkeypatch):
    class AuditedSink(PostgresSink):
        def publish(self, part):
            super().publish(part)
            batch = Batch.from_records([0], 0, [{"row_count": len(part.batch)}])
            PostgresSink(postgres_dsn, "loads").publish(dataclasses.replace(part, batch=batch))

    run_sql(postgres_dsn, "CREATE TABLE events (id int CHECK (id > 0)); CREATE TABLE loads (row_count int)")
    publish_with_dead_letters(AuditedSink(postgres_dsn, "events"), monkeypatch, 0)
    assert publish_ids(create_publisher(AuditedSink(postgres_dsn, "events"), LINEAGE), 2, 1) == 2
    assert run_sql(postgres_dsn, "TABLE loads") == [(0,), (1,)]


def test_audit_row_that_precedes_a_dead_letter_is_written_once(postgres_dsn, monkeypatch):
    class AuditedSink(PostgresSink):
        def publish(self, part):
            batch = Batch.from_records([0], 0, [{"epoch": part.epoch}])
            PostgresSink(postgres_dsn, "loads").publish(dataclasses.replace(part, batch=batch))
            super().publish(part)

    run_sql(postgres_dsn, "CREATE TABLE events (id int CHECK (id > 0)); CREATE TABLE loads (epoch int)")
    publish_with_dead_letters(AuditedSink(postgres_dsn, "events"), monkeypatch, 0)
    assert run_sql(postgres_dsn, "TABLE loads") == [(1,)]
