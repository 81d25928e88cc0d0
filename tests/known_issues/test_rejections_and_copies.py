"""Open bugs of sinks with foreign keys or dead letters, and of copied records."""

import pytest
from psycopg.conninfo import make_conninfo

from streamscale import get_context
from streamscale.api.connectors import RejectedRecordsError
from streamscale.api.sink_repair import get_dead_letter_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.connectors import PostgresSink
from streamscale.engine.publishing.publisher import Publisher
from tests.connectors.test_postgres_foreign_keys import OrderJob, lose_second_order
from tests.engine.worker.test_publisher_group import (
    CheckedSink,
    TableSink,
    commit_invalid_order,
    create_group,
    publish_parts,
)


@pytest.mark.xfail(reason="A parent that is declared last cannot be repaired", strict=True, raises=AssertionError)
def test_repair_of_a_parent_that_is_declared_last_ends_the_stall(monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("orders"): "1"})
    group = create_group({"items": TableSink(orders := CheckedSink()), "orders": orders})
    commit_invalid_order(group, 1)
    publish_parts(group)
    assert [letter.operator for letter in group.take_dead_letters(2)] == ["orders"]


@pytest.mark.xfail(reason="A failover can reject rows whose parent has another DSN", strict=True, raises=AssertionError)
def test_idle_parent_with_another_address_is_verified(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("items"): "99"})
    alias_dsn = make_conninfo(postgres_dsn, host="localhost")
    job = OrderJob(object_store, postgres_dsn, ("orders", "items"), orders=alias_dsn)
    lose_second_order(job)
    job.commit_ids(items=[1])
    job.run_worker()
    assert job.get_results() == ([1, 2], [1, 2, 1], [])


@pytest.mark.xfail(reason="A hung database delays a custom sink's rejections", strict=True, raises=AssertionError)
def test_rejection_of_a_custom_sink_queries_no_unrelated_database(object_store, postgres_dsn, monkeypatch):
    class RejectingSink(TableSink):
        def publish(self, part):
            raise RejectedRecordsError({0: "invalid"})

    class CustomSinkJob(OrderJob):
        def create_publisher(self, name):
            if name == "orders":
                return super().create_publisher(name)
            return Publisher("job", 1, {name: RejectingSink()}, self.store, Lineage("id"), lambda: None, {})

    job, verified_sinks = CustomSinkJob(object_store, postgres_dsn, ("orders", "items")), set()
    job.commit_ids(orders=[1])
    job.run_worker()
    monkeypatch.setattr(PostgresSink, "verify_previous_output", lambda _, part: verified_sinks.add(part.sink))
    job.commit_ids(items=[7])
    job.run_worker()
    assert not verified_sinks
