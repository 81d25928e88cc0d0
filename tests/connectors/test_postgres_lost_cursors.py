"""Freshness while a sink waits for the restore of a database without cursors."""

import math

import pytest

from streamscale import get_context
from streamscale.api.connectors import PreviousOutput
from streamscale.connectors.postgres import sink as postgres
from streamscale.connectors.postgres.session import PostgresSession
from streamscale.engine.publishing import destination_monitor
from tests.connectors.test_postgres_failover import PublishingJob
from tests.connectors.test_sinks import build_part
from tests.support.services import run_sql
from tests.support.waiting import wait_until


@pytest.fixture(params=["TRUNCATE", "DROP TABLE"])
def job(request, object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 3600)
    job = PublishingJob(object_store, postgres_dsn)
    job.run_epochs(2)
    run_sql(job.dsn, f"CREATE TABLE backup AS TABLE streamscale_cursors; {request.param} events, streamscale_cursors")
    return job


def test_idle_sink_reports_rows_that_were_lost_with_its_cursors(job, monkeypatch):
    def get_lost_since_s():
        publisher.verify_idle_sinks()
        assert publisher.get_due_time_s() == math.inf
        return publisher.lost_since_s

    monkeypatch.setattr(destination_monitor, "VERIFICATION_INTERVAL_S", 0)
    monkeypatch.setattr(get_context(), "subtask_indexes", {"output": [0]})
    publisher = job.publishers[0]
    publisher.receipts, publisher.publish_epoch = job.queue.receipts, job.epoch
    wait_until(lambda: get_lost_since_s() == 1)
    run_sql(job.dsn, "DROP TABLE IF EXISTS streamscale_cursors; ALTER TABLE backup RENAME TO streamscale_cursors")
    wait_until(lambda: get_lost_since_s() == math.inf)


def test_sink_with_new_output_reports_the_loss_during_the_restore_delay(job):
    job.commit_epoch()
    wait_until(lambda: job.publish_next(job.publishers[0]) is None and job.publishers[0].lost_since_s == 1)


@pytest.mark.parametrize("job", ["TRUNCATE"], indirect=True)
def test_restore_during_a_verification_is_no_loss(job, monkeypatch):
    def restore_and_list_cursors(session, part):
        run_sql(job.dsn, "INSERT INTO streamscale_cursors TABLE backup")
        return list_cursors(session, part)

    list_cursors = PostgresSession.list_cursors
    monkeypatch.setattr(PostgresSession, "list_cursors", restore_and_list_cursors)
    part = build_part(2, [], cluster_id="id")
    part.sink, part.previous = "output", PreviousOutput("", 2, (0, 1), 1, True)
    postgres.PostgresSink(job.dsn, "events").verify_previous_output(part)
    assert run_sql(job.dsn, "TABLE streamscale_cursors")
