"""A PostgreSQL sink that moves between databases, one of which then loses rows."""

import msgspec
import pytest

from streamscale import get_context
from streamscale.checkpoint.receipts import SinkReceipt, select_unpublished
from streamscale.cluster.coordinator.epochs.publication import PublicationQueue
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.connectors.postgres import sink as postgres
from tests.connectors.test_custom_sink_calls import FunctionSink
from tests.connectors.test_postgres_failover import WORKER_COUNT, PublishingJob
from tests.support.services import run_sql
from tests.support.waiting import wait_until


@pytest.fixture
def job(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 0)
    job = PublishingJob(object_store, postgres_dsn)
    job.run_statements(f"CREATE DATABASE {job.database}_other TEMPLATE {job.database}")
    return job


def move_sink(job, suffix, epoch_count):
    job.dsn = f"{job.server_url}/{job.database}{suffix}"
    job.restart_workers()
    job.run_epochs(epoch_count)


@pytest.mark.parametrize("copied_epoch_count", [0, 1, 2])
@pytest.mark.parametrize(("return_count", "expected"), [(1, [1, 2, 5, 6, 7]), (2, [1, 2, 5, 6, 9, 10, 11])])
def test_restored_database_gets_exactly_its_own_output(job, copied_epoch_count, return_count, expected):
    job.run_epochs(copied_epoch_count)
    job.create_replica()
    job.run_epochs(2 - copied_epoch_count)
    for suffix in ["_other", ""] * return_count:
        move_sink(job, suffix, 2)
    job.promote_replica()
    job.run_epochs(1)
    assert (job.list_epochs(), job.dead_letters) == ([expected] * WORKER_COUNT, [])


def test_epoch_that_two_databases_share_is_restored_by_part(job):
    job.run_epochs(1)
    job.create_replica()
    outputs = job.commit_epoch()
    job.publish_part(job.publishers[0])
    move_sink(job, "_other", 0)
    job.announced_receipts = dict(job.queue.receipts)
    job.publishers[1].add_inherited_part(outputs[1])
    job.publish_part(job.publishers[1])
    job.run_epochs(1)
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    job.run_epochs(1)
    assert job.list_epochs() == [[3, 4], [2, 3, 4]]
    move_sink(job, "", 1)
    assert job.list_epochs() == [[1, 2, 5], [1, 5]]
    job.promote_replica()
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 2, 5, 6], [1, 5, 6]]


def test_dump_of_the_previous_database_is_completed_in_the_new_one(job):
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(1)
    move_sink(job, "_other", 1)
    name = f"{job.database}_other"
    job.run_statements(f"DROP DATABASE {name} WITH (FORCE)", f"ALTER DATABASE {job.database}_replica RENAME TO {name}")
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 2, 3, 4]] * WORKER_COUNT


def test_copy_from_before_the_moves_is_completed_at_another_address(job):
    job.run_epochs(1)
    job.create_replica()
    for suffix in ("", "_other", "", "_replica"):
        move_sink(job, suffix, 1)
    assert job.list_epochs() == [[1, 2, 4, 5]] * WORKER_COUNT
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 2, 4, 5, 6]] * WORKER_COUNT


def replace_sink(job, sink):
    for sinks, _ in job.workers:
        sinks["output"] = sink
    job.start_attempt()
    job.run_epochs(1)


@pytest.fixture(params=["database", "files"])
def departed_job(job, request, tmp_path):
    """Return a job whose database has lost epoch 2 while epoch 3 went to another destination."""
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(1)
    if request.param == "files":
        replace_sink(job, JsonLinesSink(tmp_path / "files"))
    else:
        move_sink(job, "_other", 1)
    job.promote_replica()
    return job


def test_returning_sink_publishes_lost_rows(departed_job):
    move_sink(departed_job, "", 1)
    assert departed_job.list_epochs() == [[1, 2, 4]] * WORKER_COUNT
    run_sql(departed_job.dsn, "TRUNCATE events, streamscale_cursors")
    departed_job.run_epochs(1)
    assert (departed_job.list_epochs(), departed_job.dead_letters) == ([[1, 2, 4, 5]] * WORKER_COUNT, [])


def test_idle_returning_sink_publishes_lost_rows(departed_job, monkeypatch):
    def has_lost_rows():
        publisher.verify_idle_sinks()
        if publisher.get_due_time_s() < float("inf"):
            job.publish_next(publisher)
            return False
        return job.list_epochs() == [[1, 2]] * WORKER_COUNT

    monkeypatch.setattr(get_context(), "subtask_indexes", {"output": [0]})
    move_sink(job := departed_job, "", 0)
    publisher = job.publishers[0]
    publisher.receipts = job.announced_receipts = dict(job.queue.receipts)
    publisher.publish_epoch = job.epoch
    wait_until(has_lost_rows)
    job.run_epochs(1)
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    job.run_epochs(1)
    assert job.list_epochs() == [[1, 2, 4, 5]] * WORKER_COUNT


def test_returning_sink_publishes_the_lost_rows_of_several_periods(job):
    job.run_epochs(1)
    job.create_replica()
    for suffix in ("", "_other", "", "_other"):
        move_sink(job, suffix, 1)
    job.promote_replica()
    move_sink(job, "", 2)
    assert job.list_epochs() == [[1, 2, 4, 6, 7]] * WORKER_COUNT


def test_return_to_an_intact_database_needs_no_expired_output(job):
    job.run_epochs(2)
    move_sink(job, "_other", 1)
    job.expire_output()
    move_sink(job, "", 1)
    assert (job.list_epochs(), job.dead_letters) == ([[1, 2, 4]] * WORKER_COUNT, [])


@pytest.mark.parametrize(("is_file_sink", "expected"), [(True, [1, 2, 4, 5]), (False, [1, 2, 3, 4, 5])])
def test_failover_omits_the_output_of_an_intermediate_file_sink(job, tmp_path, is_file_sink, expected):
    """A custom sink has no destination ID either, but can write to the same database."""
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(1)
    custom_sink = FunctionSink(PostgresSink(job.dsn, "events").publish)
    replace_sink(job, JsonLinesSink(tmp_path / "files") if is_file_sink else custom_sink)
    move_sink(job, "", 1)
    job.promote_replica()
    job.run_epochs(1)
    assert job.list_epochs() == [expected] * WORKER_COUNT


def test_returning_sink_fills_an_empty_replica(job, tmp_path):
    job.create_replica()
    job.run_epochs(1)
    replace_sink(job, JsonLinesSink(tmp_path / "files"))
    job.promote_replica()
    move_sink(job, "", 1)
    assert job.list_epochs() == [[1, 3]] * WORKER_COUNT


def test_returning_sink_fills_an_empty_replica_with_all_of_its_periods(job):
    job.create_replica()
    for suffix in ("", "_other", "", "_other"):
        move_sink(job, suffix, 1)
    job.promote_replica()
    move_sink(job, "", 2)
    assert job.list_epochs() == [[1, 3, 5, 6]] * WORKER_COUNT
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    job.run_epochs(1)
    assert (job.list_epochs(), job.dead_letters) == ([[1, 3, 5, 6, 7]] * WORKER_COUNT, [])
    move_sink(job, "_other", 1)
    assert job.list_epochs() == [[2, 4, 8]] * WORKER_COUNT


def test_returning_sink_duplicates_no_row_of_a_table_without_cursors(job):
    job.run_epochs(1)
    run_sql(job.dsn, "TRUNCATE streamscale_cursors")
    for suffix, epoch_count in (("_other", 1), ("", 0)):
        move_sink(job, suffix, epoch_count)
    job.commit_epoch()
    assert (job.publish_next(job.publishers[0]), job.list_epochs()) == (None, [[1]] * WORKER_COUNT)
    assert "has lost its cursors" in job.publishers[0].stall_reason


def test_period_without_a_destination_id_is_readable():
    content = msgspec.msgpack.encode([3, [0], "b", 3, [[1, [], 0, 0, []], [3, [], 0, 2, [0]]]])
    receipt = msgspec.msgpack.decode(content, type=SinkReceipt)
    assert (receipt.find_departure(1), receipt.find_departure_by_id("a")) == (receipt.periods[1], None)


def store_legacy_server_id(job):
    """Add the row of release 0.4, for a server that has restarted since."""
    run_sql(job.dsn, "INSERT INTO streamscale_cursors VALUES ('server:id', 'job', 'output', -1, 123)")


@pytest.mark.parametrize("has_failover", [False, True])
def test_returning_sink_publishes_the_lost_rows_of_release_0_4(job, has_failover):
    job.run_epochs(1)
    store_legacy_server_id(job)
    job.create_replica()
    job.run_epochs(1)
    job.queue = PublicationQueue({})  # Release 0.4 logged no receipts.
    move_sink(job, "_other", 1)
    if has_failover:
        job.promote_replica()
    move_sink(job, "", 1)
    assert job.list_epochs() == [[1, 2, 4]] * WORKER_COUNT
    move_sink(job, "_other", 1)
    assert job.list_epochs() == [[3, 5]] * WORKER_COUNT
    move_sink(job, "", 1)
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    job.run_epochs(1)
    assert (job.list_epochs(), job.dead_letters) == ([[1, 2, 4, 6, 7]] * WORKER_COUNT, [])


def test_move_directly_after_a_repetition_publishes_each_part_once(object_store, postgres_dsn):
    job = PublishingJob(object_store, postgres_dsn)
    job.run_statements(f"CREATE DATABASE {job.database}_other TEMPLATE {job.database}")
    job.run_epochs(1)
    job.create_replica()
    job.run_epochs(1)
    job.promote_replica()
    outputs = job.commit_epoch()
    job.publish_part(job.publishers[0])
    move_sink(job, "_other", 0)
    job.announced_receipts = dict(job.queue.receipts)
    for output in select_unpublished(outputs, job.queue.receipts):
        job.publishers[1].add_inherited_part(output)
        job.publish_part(job.publishers[1])
    query = "SELECT worker FROM events WHERE epoch = 3"
    assert sorted(run_sql(postgres_dsn, query) + run_sql(job.dsn, query)) == [(0,), (1,)]
