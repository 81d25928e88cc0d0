"""Custom sinks that call a built-in sink several times for one part."""

import dataclasses

import pytest

from streamscale import Batch, Sink
from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import PostgresSink
from tests.engine.connectors.test_postgres_table_cursors import select_key
from tests.engine.connectors.test_publisher import create_publisher, publish_ids
from tests.support.services import run_sql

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
    assert run_sql(postgres_dsn, "TABLE events") == [(1, 0)]


def test_calls_that_differ_only_in_values_stall_until_their_keys_differ(postgres_dsn):
    def publish_versions(part):
        for version, key in enumerate(keys):
            batch = Batch.from_records([key], 0, [{"version": version}])
            PostgresSink(postgres_dsn, "events").publish(dataclasses.replace(part, batch=batch))

    run_sql(postgres_dsn, "CREATE TABLE events (version int)")
    keys, publisher = [1, 1], create_publisher(FunctionSink(publish_versions), LINEAGE)
    assert (publish_ids(publisher, 1, 1), publisher.publish_next()) == (None, None)
    assert "the same keys but other values" in publisher.stall_reason
    keys[1] = 2
    assert (publisher.publish_next(), run_sql(postgres_dsn, "TABLE events")) == (1, [(0,), (1,)])
