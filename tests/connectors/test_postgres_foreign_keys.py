"""Two PostgreSQL sinks whose tables have a foreign key."""

import math

import pytest
import xxhash
from psycopg.conninfo import make_conninfo

from streamscale import Batch, get_context
from streamscale.api.sink_repair import get_dead_letter_variable
from streamscale.checkpoint.lineage import Lineage
from streamscale.checkpoint.manifest import Checkpoint, JobCommit
from streamscale.checkpoint.references import OutputInfo, OutputRef
from streamscale.connectors import PostgresSink
from streamscale.connectors.postgres import sink as postgres
from streamscale.engine.publishing.publisher import Publisher
from streamscale.engine.publishing.publisher_group import PublisherGroup
from streamscale.protocol.worker import Commit
from streamscale.records.encoding import encode_batch
from tests.checkpoint.logs import commit_entry
from tests.connectors.test_postgres_failover import PublishingJob
from tests.support.services import run_sql
from tests.support.sink_repairs import run_printed_command


class OrderJob(PublishingJob):
    """Has two workers. Each part's index is that of its worker."""

    def __init__(self, store, dsn, names, **dsns):
        super().__init__(store, dsn)
        run_sql(dsn, "CREATE TABLE orders (id int PRIMARY KEY CHECK (id > 0))")
        run_sql(dsn, "CREATE TABLE items (id int REFERENCES orders)")
        self.dsns = dict.fromkeys(names, dsn) | dsns
        self.groups = [PublisherGroup({name: self.create_publisher(name) for name in self.dsns}) for _ in range(2)]

    def create_publisher(self, name):
        sinks = {name: PostgresSink(self.dsns[name], name)}
        return Publisher("job", 1, sinks, self.store, Lineage("id"), lambda: None, {})

    def commit_ids(self, item_worker=0, **ids_by_sink):
        self.epoch, outputs = self.epoch + 1, []
        for name, ids in ids_by_sink.items():
            index = item_worker if name == "items" else 0
            content = encode_batch(Batch.from_records(ids, 0, [{"id": value} for value in ids]))
            info = OutputInfo(name, self.epoch, index, len(ids), xxhash.xxh3_64_intdigest(content))
            outputs.append(OutputRef(info, content))
            self.groups[index].add_part(outputs[-1])
            self.queue.add_parts([(index, outputs[-1])])
        checkpoint = Checkpoint(self.epoch, 1, self.epoch, [], outputs=outputs)
        commit_entry(self.log, [JobCommit("job", 1, 0, checkpoint=checkpoint)])

    def run_worker(self, index=0):
        """Let the worker retry. A checkpoint commits its dead letters."""
        group = self.groups[index]
        for _ in range(20):
            self.dead_letters += group.take_dead_letters(self.epoch)
            publish_epoch = self.queue.get_publish_epoch(self.epoch)
            parts = self.queue.get_unpublished_parts()
            group.apply_commit(Commit(1, self.epoch, 1, publish_epoch, dict(self.queue.receipts), parts))
            if group.due_time_s == math.inf:
                return
            epoch = group.publish_next(publisher := group.select_publisher())
            if publisher.new_receipt:
                self.queue.add_receipt(*publisher.new_receipt)
            if epoch is not None:
                self.queue.record_published(index, epoch)

    def get_results(self):
        tables = [[row[0] for row in run_sql(self.dsn, f"TABLE {name}")] for name in ("orders", "items")]
        return *tables, [(letter.operator, letter.record and letter.record["id"]) for letter in self.dead_letters]


@pytest.fixture(params=[("orders", "items"), ("items", "orders")], ids="-".join)
def job(object_store, postgres_dsn, request, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {})
    return OrderJob(object_store, postgres_dsn, request.param)


def allow_dead_letters(*names):
    get_context().variables.update({get_dead_letter_variable(name): "99" for name in names})


def test_repair_of_a_parent_with_invalid_values_ends_the_stall(job):
    job.commit_ids(orders=[-1, 1], items=[1])
    job.run_worker()
    assert "repair-sink job orders" in job.groups[0].stall_reason
    allow_dead_letters("orders")
    job.run_worker()
    assert job.get_results() == ([1], [1], [("orders", -1)])


def test_child_rejects_only_the_rows_whose_parents_are_dead_letters(job):
    allow_dead_letters("items")
    job.commit_ids(orders=[-1, 1], items=[-1, 1])
    job.run_worker()
    assert job.get_results() == ([], [], [])
    allow_dead_letters("orders")
    job.run_worker()
    assert job.get_results() == ([1], [1], [("orders", -1), ("items", -1)])


def test_child_waits_for_a_parent_whose_table_is_unavailable(job):
    allow_dead_letters("items")
    run_sql(job.dsn, "ALTER TABLE orders RENAME TO renamed")
    job.commit_ids(orders=[1], items=[1])
    job.run_worker()
    run_sql(job.dsn, "ALTER TABLE renamed RENAME TO orders")
    job.run_worker()
    assert job.get_results() == ([1], [1], [])


def lose_second_order(job):
    for order_id in (1, 2):
        if order_id == 2:
            job.create_replica()
        job.commit_ids(orders=[order_id], items=[order_id])
        job.run_worker()
    job.promote_replica()


def test_child_commits_no_dead_letter_before_its_idle_parent_is_verified(job):
    allow_dead_letters("items")
    lose_second_order(job)
    job.commit_ids(items=[1, 7])
    job.run_worker()
    assert job.get_results() == ([1, 2], [1, 2, 1], [("items", 7)])


@pytest.mark.parametrize("item_worker", [0, 1])
@pytest.mark.parametrize("has_later_order", [False, True])
def test_idle_parent_is_verified_while_no_epoch_starts(job, item_worker, has_later_order):
    lose_second_order(job)
    job.commit_ids(item_worker, items=[1])
    job.commit_ids(**{"orders": [3]} if has_later_order else {})
    job.run_worker(item_worker)
    job.run_worker()
    assert (job.get_results(), len(job.queue)) == (([1, 2, 3][: 2 + has_later_order], [1, 2, 1], []), 0)


def test_idle_parent_without_cursors_is_filled_after_the_restore_delay(job, monkeypatch):
    allow_dead_letters("items")
    job.commit_ids(orders=[1])
    job.run_worker()
    run_sql(job.dsn, "TRUNCATE orders, items, streamscale_cursors")
    job.commit_ids(items=[1])
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", math.inf)
    job.run_worker()
    assert job.get_results() == ([], [], [])
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 0)
    job.run_worker()
    assert job.get_results() == ([], [], [])
    run_printed_command(job.groups[0].stall_reason, "lost_")
    job.run_worker()
    assert job.get_results() == ([1], [1], [])


def test_child_does_not_wait_for_parent_rows_that_have_expired(job):
    allow_dead_letters("items")
    job.commit_ids(orders=[1])
    job.run_worker()
    job.create_replica()
    job.commit_ids(orders=[2])
    job.run_worker()
    job.expire_output()
    job.promote_replica()
    job.commit_ids(items=[1, 2])
    job.run_worker()
    assert job.get_results() == ([1], [1], [("orders", None), ("items", 2)])


def test_child_waits_for_a_parent_on_another_worker(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("items"): "99"})
    job = OrderJob(object_store, postgres_dsn, ("orders", "items"))
    job.commit_ids(1, orders=[1], items=[1, 7])
    for index in (1, 0, 1):
        job.run_worker(index)
    assert job.get_results() == ([1], [1], [("items", 7)])


def test_child_needs_no_announcement_of_a_parent_part_of_its_own_worker(job):
    allow_dead_letters("items")
    job.commit_ids(orders=[1], items=[7])
    job.queue.get_unpublished_parts = lambda: {"orders": 0, "items": 0}
    job.run_worker()
    assert job.get_results() == ([1], [], [("items", 7)])


def test_rejection_does_not_query_a_sink_of_another_database(object_store, postgres_server, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("items"): "99"})
    run_sql(other_dsn := postgres_server.create_database(), "CREATE TABLE alerts (id int)")
    job = OrderJob(object_store, postgres_server.create_database(), ("orders", "items"), alerts=other_dsn)
    job.commit_ids(orders=[1], alerts=[1])
    job.run_worker()
    verified_sinks = set()
    monkeypatch.setattr(PostgresSink, "verify_previous_output", lambda _, part: verified_sinks.add(part.sink))
    job.commit_ids(items=[1, 7])
    job.run_worker()
    assert (job.get_results(), verified_sinks) == (([1], [1], [("items", 7)]), {"orders"})


def test_child_retries_if_another_worker_restores_the_parent_before_its_verification(job, monkeypatch):
    def verify_after_repetition(sink, part):
        if part.sink == "orders":
            monkeypatch.setattr(PostgresSink, "verify_previous_output", verify_previous_output)
            job.run_worker()
        verify_previous_output(sink, part)

    allow_dead_letters("items")
    job.commit_ids(orders=[1])
    job.run_worker()
    job.create_replica()
    job.commit_ids(orders=[2])
    job.run_worker()
    job.promote_replica()
    job.commit_ids(1, items=[2], orders=[3])
    job.queue.get_unpublished_parts = dict  # As for a repeated part, no announcement makes the child wait.
    verify_previous_output = PostgresSink.verify_previous_output
    monkeypatch.setattr(PostgresSink, "verify_previous_output", verify_after_repetition)
    job.run_worker(1)
    assert job.get_results() == ([1, 2, 3], [2], [])


def test_parent_is_verified_with_the_receipt_that_is_not_announced_yet(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("items"): "99"})
    job = OrderJob(object_store, postgres_dsn, ("orders", "items"))
    job.commit_ids(orders=[1], items=[1])
    job.run_worker()
    job.create_replica()
    job.commit_ids(orders=[2], items=[2])
    group, commit = job.groups[0], Commit(1, 2, 1, 2, dict(job.queue.receipts), job.queue.get_unpublished_parts())
    group.apply_commit(commit)
    parent = group.select_publisher()
    for _ in range(2):  # The first call finds the connection that create_replica has closed.
        if parent.get_due_time_s() < math.inf:
            group.publish_next(parent)
    assert job.get_results() == ([1, 2], [1], [])
    job.promote_replica()
    for _ in range(20):
        if group.due_time_s < math.inf:
            group.publish_next(group.select_publisher())
    assert (job.get_results(), group.take_dead_letters(3)) == (([1, 2], [1, 2], []), [])


def test_idle_parent_with_another_address_is_verified(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(get_context(), "variables", {get_dead_letter_variable("items"): "99"})
    alias_dsn = make_conninfo(postgres_dsn, host="localhost")
    job = OrderJob(object_store, postgres_dsn, ("orders", "items"), orders=alias_dsn)
    lose_second_order(job)
    job.commit_ids(items=[1])
    job.run_worker()
    assert job.get_results() == ([1, 2], [1, 2, 1], [])
