"""A sink stalls instead of guessing whether output may be written again, or to another destination."""

import json

import pytest

from streamscale.checkpoint.lineage import Lineage
from streamscale.cluster.coordinator.epochs.publication import PublicationQueue
from streamscale.connectors import JsonLinesSink, PostgresSink
from streamscale.connectors.postgres import sink as postgres
from tests.connectors.test_postgres_failover import WORKER_COUNT, PublishingJob
from tests.connectors.test_postgres_moves import store_legacy_server_id
from tests.connectors.test_publisher import create_publisher, publish_ids
from tests.connectors.test_rewind_plan import request_rewind
from tests.support.services import run_sql
from tests.support.sink_repairs import EMPTY_TABLE_STALL, run_printed_command
from tests.support.waiting import wait_until


@pytest.fixture
def job(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 0)
    job = PublishingJob(object_store, postgres_dsn)
    job.confirms_refills = False
    return job


def deploy_sink(job, create_sink):
    """Start a new version, as the log and the coordinator do."""
    published_epochs = {sink: receipt.epoch for sink, receipt in job.queue.receipts.items()}
    job.lineage = job.lineage.record_sink_handovers(published_epochs, job.epoch)
    job.announced_receipts = get_announced_receipts(job)
    job.workers = [({"output": create_sink()}, {}) for _ in range(WORKER_COUNT)]
    job.start_attempt()


def get_announced_receipts(job):
    return {sink: receipt for sink, receipt in job.queue.receipts.items() if receipt.is_needed_by_workers()}


def wait_for_stall(job, text):
    """Return the reason. It also holds for a retry."""
    publisher = job.publishers[0]
    for _ in range(2):
        wait_until(lambda: job.publish_next(publisher) is None and text in publisher.stall_reason, interval_s=0)
    return publisher.stall_reason


def publish_parts(job):
    for publisher in job.publishers:
        job.publish_part(publisher)


class Destination:
    def __init__(self, job, kind, name, tmp_path):
        self._dsn, self._directory = f"{job.dsn}_{name}", tmp_path / name if kind == "files" else None
        if not self._directory:
            job.run_statements(f"CREATE DATABASE {job.database}_{name} TEMPLATE {job.database}")

    def create_sink(self):
        return JsonLinesSink(self._directory) if self._directory else PostgresSink(self._dsn, "events")

    def list_epochs(self):
        if self._directory:
            return sorted(json.loads(path.read_text())["epoch"] for path in self._directory.glob("*.jsonl"))
        return [epoch for (epoch,) in run_sql(self._dsn, "SELECT epoch FROM events ORDER BY epoch")]


def deploy_after_crash(job, outputs, destination):
    deploy_sink(job, destination.create_sink)
    for publisher, output in zip(job.publishers, outputs, strict=True):
        publisher.add_inherited_part(output)


@pytest.mark.parametrize("is_rolled_back", [False, True])
@pytest.mark.parametrize("new_kind", ["database", "files"])
@pytest.mark.parametrize("old_kind", ["database", "files"])
def test_new_destination_gets_no_part_that_the_previous_one_may_have(job, tmp_path, old_kind, new_kind, is_rolled_back):
    old, new = Destination(job, old_kind, "old", tmp_path), Destination(job, new_kind, "new", tmp_path)
    deploy_sink(job, old.create_sink)
    job.run_epochs(1)
    outputs = job.commit_epoch()
    job.publishers[0].receipts = job.announced_receipts
    assert job.publishers[0].publish_next() == 2  # The worker crashes before it reports the receipt.
    deploy_after_crash(job, outputs, new)
    reason = wait_for_stall(job, "the previous one may have received some of the output of epochs 2 to 2")
    assert new.list_epochs() == []
    if is_rolled_back:
        deploy_after_crash(job, outputs, old)
        publish_parts(job)
        deploy_sink(job, new.create_sink)
    else:
        run_printed_command(reason)
        publish_parts(job)
    job.run_epochs(1)
    expected = ([1, 1, 2, 2], [3, 3]) if is_rolled_back else ([1, 1, 2], [2, 2, 3, 3])
    assert (old.list_epochs(), new.list_epochs()) == expected


@pytest.mark.parametrize("copied_epoch_count", [1, 2])
def test_promoted_replica_at_another_address_gets_inherited_parts_at_once(job, copied_epoch_count):
    job.run_epochs(copied_epoch_count)
    job.create_replica()
    job.run_epochs(2 - copied_epoch_count)
    outputs = job.commit_epoch()
    job.dsn += "_replica"
    deploy_sink(job, lambda: PostgresSink(job.dsn, "events"))
    for publisher, output in zip(job.publishers, outputs, strict=True):
        publisher.add_inherited_part(output)
    publish_parts(job)
    assert job.list_epochs() == [[1, 2, 3]] * WORKER_COUNT


def test_sink_that_has_never_published_can_change_its_destination(job, tmp_path):
    outputs, new = job.commit_epoch(), Destination(job, "files", "new", tmp_path)
    deploy_after_crash(job, outputs, new)
    publish_parts(job)
    assert new.list_epochs() == [1, 1]


@pytest.mark.parametrize("new_epoch_count", [0, 1])
@pytest.mark.parametrize("copied_part_count", [0, 1])
@pytest.mark.parametrize("prefix", ["moved_", "skip_"])
def test_new_table_gets_lost_rows_of_the_previous_one_only_on_request(job, prefix, copied_part_count, new_epoch_count):
    run_sql(job.dsn, "CREATE TABLE new_events (worker int, epoch int)")
    job.run_epochs(1)
    job.commit_epoch()
    for index, publisher in enumerate(job.publishers):
        if index == copied_part_count:
            job.create_replica()
        job.publish_part(publisher)
    deploy_sink(job, lambda: PostgresSink(job.dsn, "new_events"))
    job.run_epochs(new_epoch_count)
    job.promote_replica()
    job.commit_epoch()
    reason = wait_for_stall(job, "lacks output up to epoch 2, which an earlier version published to another table")
    assert run_sql(job.dsn, "TABLE new_events") == []
    run_printed_command(reason, prefix)
    publish_parts(job)
    expected = [2] * (prefix == "moved_") + list(range(3, job.epoch + 1))
    assert [epoch for (epoch,) in run_sql(job.dsn, "SELECT epoch FROM new_events WHERE worker = 1")] == expected


def test_lost_rows_of_the_new_table_need_no_request(job):
    run_sql(job.dsn, "CREATE TABLE new_events (worker int, epoch int)")
    job.run_epochs(2)
    job.create_replica()
    deploy_sink(job, lambda: PostgresSink(job.dsn, "new_events"))
    job.run_epochs(1)
    job.promote_replica()
    job.run_epochs(1)
    assert run_sql(job.dsn, "SELECT epoch FROM new_events WHERE worker = 0") == [(3,), (4,)]


@pytest.mark.parametrize(("prefix", "expected"), [("moved_", [1, 2, 3]), ("skip_", [1, 3])])
def test_table_of_release_0_4_gets_the_output_of_an_intermediate_sink_only_on_request(job, tmp_path, prefix, expected):
    job.run_epochs(1)
    store_legacy_server_id(job)
    job.queue = PublicationQueue({})  # Release 0.4 logged no receipts.
    deploy_sink(job, lambda: JsonLinesSink(tmp_path / "files"))
    job.run_epochs(1)
    deploy_sink(job, lambda: PostgresSink(job.dsn, "events"))
    job.commit_epoch()
    job.announced_receipts = get_announced_receipts(job)
    run_printed_command(wait_for_stall(job, "lacks output up to epoch 2"), prefix)
    publish_parts(job)
    assert job.list_epochs() == [expected] * WORKER_COUNT


@pytest.mark.parametrize("is_loaded", [False, True])
def test_truncated_table_is_filled_only_on_request(job, is_loaded):
    job.run_epochs(1)
    run_sql(job.dsn, "CREATE TABLE rows AS TABLE events; CREATE TABLE cursors AS TABLE streamscale_cursors")
    run_sql(job.dsn, "TRUNCATE events, streamscale_cursors")
    job.commit_epoch()
    reason = wait_for_stall(job, EMPTY_TABLE_STALL)
    wait_until(lambda: job.publish_next(job.publishers[0]) is None and job.publishers[0].lost_since_s == 1)
    assert job.list_epochs() == []
    if is_loaded:
        run_sql(job.dsn, "INSERT INTO events TABLE rows; INSERT INTO streamscale_cursors TABLE cursors")
    else:
        run_printed_command(reason)
    publish_parts(job)
    assert job.list_epochs() == [[1, 2]] * WORKER_COUNT


@pytest.mark.parametrize(("choice", "expected"), [("repeat", [1, 2, 2]), ("truncate", [2])])
@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE dump AS TABLE output; TRUNCATE output; INSERT INTO output TABLE dump",
        "UPDATE output SET id = id WHERE id = 2",
        "DELETE FROM streamscale_cursors WHERE cluster_id = 'transaction:id' AND epoch = 2",
    ],
    ids=["dump", "update", "unrecorded"],
)
def test_rewind_repeats_rows_that_it_cannot_identify_only_on_request(postgres_dsn, statement, choice, expected):
    run_sql(postgres_dsn, "CREATE TABLE output (id int)")
    sink, lineage = PostgresSink(postgres_dsn, "output"), Lineage("id").enter_term("a1", 0)
    for epoch in (1, 2):
        publish_ids(create_publisher(sink, lineage), epoch, epoch)
    run_sql(postgres_dsn, statement)
    request_rewind("a1")
    publisher = create_publisher(sink, lineage.enter_term("b2", 1))
    assert publish_ids(publisher, 2, 2) is None
    assert "cannot withdraw all output" in publisher.stall_reason
    if choice == "repeat":
        run_printed_command(publisher.stall_reason)
    else:
        run_sql(postgres_dsn, "TRUNCATE output")
    assert publisher.publish_next() == 2
    assert [value for (value,) in run_sql(postgres_dsn, "SELECT id FROM output ORDER BY id")] == expected
