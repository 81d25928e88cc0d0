"""Open bugs of sinks with foreign keys or dead letters, and of copied records."""

import dataclasses

import pytest

from streamscale import Batch, get_context
from streamscale.connectors import PostgresSink
from streamscale.engine.sink_repair import get_dead_letter_variable
from tests.engine.connectors.test_destination_calls import publish_with_dead_letters
from tests.engine.worker.test_publisher_group import (
    CheckedSink,
    TableSink,
    commit_invalid_order,
    create_group,
    publish_parts,
)
from tests.support.services import run_sql


@pytest.mark.xfail(reason="A parent that is declared last cannot be repaired", strict=True, raises=AssertionError)
def test_repair_of_a_parent_that_is_declared_last_ends_the_stall(monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("orders"): "1"})
    group = create_group({"items": TableSink(orders := CheckedSink()), "orders": orders})
    commit_invalid_order(group, 1)
    publish_parts(group)
    assert [letter.operator for letter in group.take_dead_letters(2)] == ["orders"]


@pytest.mark.xfail(reason="A custom sink's own rows stall on an empty part", strict=True, raises=AssertionError)
def test_sink_with_an_audit_row_continues_after_a_dead_letter(postgres_dsn, monkeypatch):
    class AuditedSink(PostgresSink):
        def publish(self, part):
            super().publish(part)
            batch = Batch.from_records([0], 0, [{"row_count": len(part.batch)}])
            PostgresSink(postgres_dsn, "loads").publish(dataclasses.replace(part, batch=batch))

    run_sql(postgres_dsn, "CREATE TABLE events (id int CHECK (id > 0)); CREATE TABLE loads (row_count int)")
    publish_with_dead_letters(AuditedSink(postgres_dsn, "events"), monkeypatch, 0)
