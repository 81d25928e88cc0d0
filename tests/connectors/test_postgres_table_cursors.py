"""A custom sink that writes records of one key group to several tables of one database."""

import dataclasses

import pytest

from streamscale import Sink, get_context
from streamscale.api.sink_repair import get_dead_letter_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import PostgresSink
from tests.connectors.test_postgres_failover import PublishingJob
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql


def select_key(part, key):
    mask = part.batch.keys == key
    return dataclasses.replace(part, batch=part.batch.take(mask), key_groups=part.key_groups[mask])


class RoutingSink(Sink):
    def __init__(self, dsn, tables):
        self.sinks = {key: PostgresSink(dsn, table) for key, table in tables.items()}

    def publish(self, part):
        for key, sink in self.sinks.items():
            sink.publish(select_key(part, key))


@pytest.fixture(params=["", "a1"])
def lineage(request, postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int); CREATE SCHEMA us; CREATE TABLE us.events (id int)")
    return Lineage("id").enter_term(request.param, 0)


def select_rows(dsn):
    return run_sql(dsn, "TABLE events"), run_sql(dsn, "TABLE us.events")


def test_each_table_gets_its_records_of_a_key_group_once(postgres_dsn, lineage):
    # The first attempt crashes between the tables, and the second has another order.
    for tables in ({1: "events"}, {2: "us.events", 1: "public.events"}, {1: "events", 2: "us.events"}):
        assert publish_ids(create_publisher(RoutingSink(postgres_dsn, tables), lineage), 1, 1, 2) == 1
    assert select_rows(postgres_dsn) == ([(1,)], [(2,)])


def test_subclass_can_copy_a_part_to_another_table(postgres_dsn, lineage):
    class CopyingSink(PostgresSink):
        def publish(self, part):
            super().publish(part)
            PostgresSink(postgres_dsn, "us.events").publish(part)

    for epoch in (1, 2, 1, 2):
        assert publish_ids(create_publisher(CopyingSink(postgres_dsn, "events"), lineage), epoch, epoch) == epoch
    assert select_rows(postgres_dsn) == ([(1,), (2,)],) * 2


@pytest.mark.parametrize("step", [1, -1])
def test_adding_or_removing_a_custom_sink_repeats_no_part(postgres_dsn, lineage, step):
    """The cursors of a plain PostgresSink are also those that release 0.4 wrote for a custom sink."""
    for sink in [PostgresSink(postgres_dsn, "events"), RoutingSink(postgres_dsn, {1: "events"})][::step]:
        assert publish_ids(create_publisher(sink, lineage), 1, 1) == 1
    assert select_rows(postgres_dsn) == ([(1,)], [])


def test_renamed_table_gets_no_part_again(postgres_dsn, lineage):
    publish_ids(create_publisher(PostgresSink(postgres_dsn, "events"), lineage), 1, 1)
    run_sql(postgres_dsn, "ALTER TABLE events RENAME TO renamed")
    assert publish_ids(create_publisher(PostgresSink(postgres_dsn, "renamed"), lineage), 1, 1) == 1
    assert run_sql(postgres_dsn, "TABLE renamed") == [(1,)]


def test_failover_between_the_tables_of_a_part_is_detected(object_store, postgres_dsn):
    class CopyingSink(PostgresSink):
        def publish(self, part):
            super().publish(part)
            if (part.epoch, part.part_index, job.epoch) == (1, 1, 1):
                run_sql(job.dsn, "CREATE TABLE backup AS TABLE streamscale_cursors")
            PostgresSink(job.dsn, "copies").publish(part)

    job = PublishingJob(object_store, postgres_dsn)
    run_sql(job.dsn, "CREATE TABLE copies (worker int, epoch int)")
    for sinks, _ in job.workers:
        sinks["output"] = CopyingSink(job.dsn, "events")
    job.run_epochs(1)
    run_sql(job.dsn, "DELETE FROM copies WHERE worker = 1")
    run_sql(job.dsn, "TRUNCATE streamscale_cursors; INSERT INTO streamscale_cursors TABLE backup")
    job.run_epochs(1)
    assert sorted(run_sql(job.dsn, "TABLE copies")) == [(0, 1), (0, 2), (1, 1), (1, 2)]
    assert job.list_epochs() == [[1, 2]] * 2


class SubclassedSink(PostgresSink):
    def publish(self, part):
        super().publish(part)


def test_renamed_table_of_a_subclass_gets_no_part_again(postgres_dsn, lineage):
    publish_ids(create_publisher(SubclassedSink(postgres_dsn, "events"), lineage), 1, 1)
    run_sql(postgres_dsn, "ALTER TABLE events RENAME TO renamed")
    for epoch in (1, 2):
        assert publish_ids(create_publisher(SubclassedSink(postgres_dsn, "renamed"), lineage), epoch, epoch) == epoch
    assert run_sql(postgres_dsn, "TABLE renamed") == [(1,), (2,)]


def test_part_can_reach_one_table_in_two_calls(postgres_dsn):
    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    publish_ids(create_publisher(RoutingSink(postgres_dsn, {1: "events", 2: "events"}), Lineage("id")), 1, 1, 2)
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,)]


@pytest.mark.parametrize("first_keys", [[None], [1, None], [1, 2, None], [1, 2, 3, None], [1, 1, 2, 1, 2, 3]], ids=str)
def test_retry_of_several_calls_writes_each_record_once(postgres_dsn, lineage, first_keys):
    class DividingSink(PostgresSink):
        def publish(self, part):
            for key in keys:
                if key is None:
                    raise ConnectionError("the attempt is interrupted")
                super().publish(select_key(part, key))

    for epoch in (1, 2):
        for keys in (first_keys, [1, 2, 3], [1, 2, 3]):
            publisher = create_publisher(DividingSink(postgres_dsn, "events"), lineage)
            assert publish_ids(publisher, epoch, 1, 2, 3) == (None if None in keys else epoch)
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,), (3,)] * 2


def test_builtin_sink_completes_a_partly_written_part(postgres_dsn):
    class InterruptedSink(PostgresSink):
        def publish(self, part):
            super().publish(select_key(part, 1))
            raise ConnectionError("the attempt is interrupted")

    run_sql(postgres_dsn, "CREATE TABLE events (id int)")
    for sink_type in (InterruptedSink, PostgresSink):
        publish_ids(create_publisher(sink_type(postgres_dsn, "events"), Lineage("id")), 1, 1, 2)
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,)]


@pytest.mark.parametrize("written_count", range(5))
@pytest.mark.parametrize("has_receipts", [False, True])
def test_builtin_sink_writes_the_remaining_chunks_once(postgres_dsn, lineage, monkeypatch, written_count, has_receipts):
    class ChunkedSink(PostgresSink):
        def publish(self, part):
            for key in part.batch.keys[:written_count]:
                super().publish(select_key(part, key))
            if part.epoch == 2:
                raise ConnectionError("the attempt is interrupted")

        def get_receipt_destination_id(self):
            return super().get_receipt_destination_id() if has_receipts else ""

    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("output"): "2"})
    run_sql(postgres_dsn, "ALTER TABLE events ADD CHECK (id > 0)")
    publish_ids(create_publisher(ChunkedSink(postgres_dsn, "events"), lineage), 1, 9)
    run_sql(postgres_dsn, "TRUNCATE events")
    publish_ids(create_publisher(ChunkedSink(postgres_dsn, "events"), lineage), 2, 1, 2, 3, 4, -1, 5)
    publisher = create_publisher(PostgresSink(postgres_dsn, "events"), lineage, lambda: None)
    publish_ids(publisher, 2, 1, 2, 3, 4, -1, 5)
    assert [letter.record for letter in publisher.take_dead_letters(2)] == [{"id": -1}]
    assert publisher.publish_next() == 2
    for sink_type in (PostgresSink, SubclassedSink):
        assert publish_ids(create_publisher(sink_type(postgres_dsn, "events"), lineage), 2, 1, 2, 3, 4, -1, 5) == 2
    assert run_sql(postgres_dsn, "TABLE events") == [(1,), (2,), (3,), (4,), (5,)]


def test_builtin_sink_adds_nothing_to_a_part_that_a_filter_has_completed(postgres_dsn, lineage):
    class FilteringSink(PostgresSink):
        def publish(self, part):
            super().publish(select_key(part, 1))

    for sink_type in (FilteringSink, PostgresSink):
        assert publish_ids(create_publisher(sink_type(postgres_dsn, "events"), lineage), 1, 1, 2) == 1
    assert run_sql(postgres_dsn, "TABLE events") == [(1,)]
