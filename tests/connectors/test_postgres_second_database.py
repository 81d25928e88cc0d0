"""A PostgresSink subclass that passes some parts to another database too."""

import dataclasses
import random

import pytest

from streamscale.connectors import PostgresSink
from streamscale.connectors.postgres import sink as postgres
from tests.connectors.test_destination_calls import route_even_epochs
from tests.connectors.test_postgres_failover import PublishingJob
from tests.support.services import run_sql

SNAPSHOT = "DROP TABLE IF EXISTS rows, cursors; CREATE TABLE rows AS TABLE events; CREATE TABLE cursors AS TABLE {}"
TRUNCATE = "TRUNCATE events, streamscale_cursors"
RESTORE = f"{TRUNCATE}; INSERT INTO events TABLE rows; INSERT INTO streamscale_cursors TABLE cursors"


@pytest.fixture
def job(object_store, postgres_dsn, monkeypatch):
    monkeypatch.setattr(postgres, "RESTORE_DELAY_S", 0)
    job = PublishingJob(object_store, postgres_dsn)
    job.run_statements(f"CREATE DATABASE {job.database}_other TEMPLATE {job.database}")
    return job


def deploy_sink(job, is_routed, step=1, suffix="_other"):
    """step is -1 if the second database is written first."""

    class RoutingSink(PostgresSink):
        def __init__(self):
            super().__init__(job.dsn, "events")
            self.other = PostgresSink(job.dsn + suffix, "events")

        def publish(self, part):
            for publish in [super().publish, *[self.other.publish] * is_routed(part.part_index, part.epoch)][::step]:
                publish(part)

    job.workers = [({"output": RoutingSink()}, {}) for _ in job.workers]
    job.start_attempt()


def list_rows(dsn):
    return run_sql(dsn, "SELECT worker, epoch FROM events ORDER BY worker, sequence")


def list_parts(epochs):
    return [(worker, epoch) for worker in (0, 1) for epoch in epochs]


def test_second_database_need_not_get_every_part(object_store, postgres_dsn):
    assert route_even_epochs(object_store, postgres_dsn, dataclasses.replace) == [(2,), (2,), (4,), (4,)]


@pytest.mark.parametrize("step", [1, -1])
def test_added_database_gets_only_later_output(job, step):
    job.run_epochs(2)
    deploy_sink(job, lambda *_: True, step)
    job.run_epochs(2)
    assert (list_rows(job.dsn), list_rows(f"{job.dsn}_other")) == (list_parts([1, 2, 3, 4]), list_parts([3, 4]))


def test_copy_of_a_second_database_is_completed_at_another_address(job):
    deploy_sink(job, lambda _, epoch: epoch % 2)
    job.run_epochs(1)
    job.database += "_other"
    job.create_replica()
    job.run_epochs(3)
    deploy_sink(job, lambda _, epoch: epoch % 2, suffix="_other_replica")
    job.run_epochs(1)
    assert list_rows(f"{job.dsn}_other_replica") == list_parts([1, 3, 5])


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("routed_share", [0.3, 1])
def test_random_restores_of_both_databases_lose_and_repeat_no_row(job, step, routed_share):
    generator, dsns = random.Random(0), [job.dsn, f"{job.dsn}_other"]
    routed = {part for part in list_parts(range(1, 22)) if generator.random() < routed_share or part[1] in (1, 21)}
    for epoch in range(1, 22):
        if epoch == 1 or generator.random() < 0.3:
            deploy_sink(job, lambda *part: part in routed, step)
        job.run_epochs(1)
        for dsn in dsns if epoch < 21 else []:
            draw = generator.random()
            if epoch == 1 or draw < 0.5:
                run_sql(dsn, SNAPSHOT.format("streamscale_cursors") if epoch == 1 or draw < 0.2 else RESTORE)
            elif draw < 0.65:
                run_sql(dsn, TRUNCATE)
    assert ([*map(list_rows, dsns)], job.dead_letters) == ([list_parts(range(1, 22)), sorted(routed)], [])
