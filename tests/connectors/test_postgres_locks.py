"""Upserts that wait for another client's lock."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from streamscale.connectors import PostgresSink
from tests.connectors.test_postgres_upserts import WAIT_FOR_PEER, create_trigger
from tests.connectors.test_sinks import build_part
from tests.support.services import run_sql
from tests.support.waiting import wait_until

LONG_WAITS = """
SELECT 1 FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE datname = current_database() AND waitstart < clock_timestamp() - interval '0.5 s'
"""


def publish_during_lock(dsn, sink, lock_statement):
    with ThreadPoolExecutor() as pool, psycopg.connect(dsn) as client:
        client.execute(lock_statement)
        publication = pool.submit(sink.publish, build_part(1, [{"id": 1}]))
        wait_until(lambda: publication.done() or run_sql(dsn, LONG_WAITS))
    publication.result()


@pytest.mark.parametrize("level", ["EXCEPTION", "WARNING"])
def test_trigger_gets_no_lock_timeout(postgres_dsn, level):
    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE totals AS SELECT 0 AS total")
    create_trigger(
        postgres_dsn, f"BEGIN UPDATE totals SET total = 1; EXCEPTION WHEN OTHERS THEN RAISE {level} 'failed'; END"
    )
    publish_during_lock(postgres_dsn, PostgresSink(postgres_dsn, "events", upsert_on="id"), "LOCK totals")
    assert run_sql(postgres_dsn, "TABLE totals") == [(1,)]


@pytest.mark.parametrize("lock_statement", ["LOCK events IN SHARE MODE", "INSERT INTO events VALUES (1, '')"])
def test_one_lock_wait_serializes_no_later_part(postgres_dsn, lock_statement):
    run_sql(
        postgres_dsn,
        """CREATE FUNCTION get_mode() RETURNS text LANGUAGE sql AS
            $$ SELECT mode FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() $$;
        CREATE TABLE events (id int PRIMARY KEY, mode text DEFAULT get_mode())""",
    )
    sink = PostgresSink(postgres_dsn, "events", upsert_on="id")
    publish_during_lock(postgres_dsn, sink, lock_statement)
    sink.publish(build_part(2, [{"id": 2}]))
    assert run_sql(postgres_dsn, "SELECT mode FROM events WHERE id = 2") == [("ShareLock",)]


def test_wait_for_a_locked_row_does_not_block_other_rows(postgres_dsn):
    def publish_row(row_id):
        PostgresSink(postgres_dsn, "events", upsert_on="id").publish(build_part(1, [{"id": row_id}], row_id))

    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
    with ThreadPoolExecutor() as pool, psycopg.connect(postgres_dsn) as client:
        client.execute("SELECT FROM events FOR UPDATE")
        blocked = pool.submit(publish_row, 1)
        wait_until(lambda: run_sql(postgres_dsn, LONG_WAITS))
        pool.submit(publish_row, 2).result(timeout=20)
    blocked.result()
    assert run_sql(postgres_dsn, "SELECT id FROM events ORDER BY id") == [(1,), (2,)]


def test_workers_that_wait_for_a_locked_row_do_not_deadlock(postgres_dsn):
    def publish_rows(index, row_ids):
        sink = PostgresSink(postgres_dsn, "events", upsert_on="id")
        part = build_part(1, [{"id": row_id} for row_id in row_ids], index)
        part.key_groups[:] = index
        sink.publish(part)
        sink._session._connection.execute("SELECT pg_stat_force_next_flush()")

    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1), (2), (3)")
    with ThreadPoolExecutor() as pool, psycopg.connect(postgres_dsn) as client:
        client.execute("SELECT FROM events WHERE id = 2 FOR UPDATE")
        results = pool.map(publish_rows, (0, 1), ([1, 2, 3], [3, 2, 1]))
        wait_until(lambda: len(run_sql(postgres_dsn, LONG_WAITS)) == 2)
    list(results)
    assert run_sql(postgres_dsn, "SELECT deadlocks FROM pg_stat_database WHERE datname = current_database()") == [(0,)]


def test_job_continues_after_its_lock_while_another_job_still_waits(postgres_dsn):
    def publish_row(row_id):
        part = build_part(1, [{"id": row_id}])
        part.job_name = f"job{row_id}"
        PostgresSink(postgres_dsn, "events", upsert_on="id").publish(part)

    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1), (2)")
    with ThreadPoolExecutor() as pool, psycopg.connect(postgres_dsn) as first_client:
        first_client.execute("SELECT FROM events WHERE id = 1 FOR UPDATE")
        first_publication = pool.submit(publish_row, 1)
        wait_until(lambda: run_sql(postgres_dsn, LONG_WAITS))
        with psycopg.connect(postgres_dsn) as second_client:
            second_client.execute("SELECT FROM events WHERE id = 2 FOR UPDATE")
            second_publication = pool.submit(publish_row, 2)
            wait_until(lambda: len(run_sql(postgres_dsn, LONG_WAITS)) == 2)
        second_publication.result(timeout=20)
    first_publication.result()


def test_deadlock_of_two_jobs_does_not_block_a_third_job(postgres_dsn):
    def publish_rows(job_name, *ids):
        part = dataclasses.replace(build_part(1, [{"id": each} for each in ids]), job_name=job_name)
        PostgresSink(postgres_dsn, "events", upsert_on="id").publish(part)

    run_sql(postgres_dsn, "CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1), (2), (3), (9)")
    with ThreadPoolExecutor() as pool, psycopg.connect(postgres_dsn) as first_client:
        first_client.execute("SELECT FROM events WHERE id = 9 FOR UPDATE")
        with psycopg.connect(postgres_dsn) as second_client:
            second_client.execute("SELECT FROM events WHERE id = 2 FOR UPDATE")
            pool.submit(publish_rows, "first", 1, 2, 3, 9)
            wait_until(lambda: run_sql(postgres_dsn, LONG_WAITS))
            pool.submit(publish_rows, "second", 3, 1, 9)
            wait_until(lambda: len(run_sql(postgres_dsn, LONG_WAITS)) == 2)
        query = f"SELECT pid FROM pg_stat_activity WHERE {first_client.info.backend_pid} = ANY(pg_blocking_pids(pid))"
        wait_until(lambda: run_sql(postgres_dsn, query) and len(run_sql(postgres_dsn, LONG_WAITS)) == 2)
        assert wait([pool.submit(publish_rows, "third", 100)], timeout=20).done


def count_deadlocks(dsn, *names_by_worker):
    def publish_names(index, names):
        sink = PostgresSink(dsn, "events", upsert_on="name")
        sink.publish(build_part(1, [{"id": index, "name": name} for name in names], index))
        sink._session._connection.execute("SELECT pg_stat_force_next_flush()")

    run_sql(dsn, "CREATE TABLE events (id int, name text PRIMARY KEY); CREATE SEQUENCE arrivals")
    barrier = WAIT_FOR_PEER.format(allows_blocked_peer=True)
    create_trigger(dsn, f"PERFORM nextval('arrivals'); {barrier}")
    with ThreadPoolExecutor() as pool:
        list(pool.map(publish_names, (0, 1), names_by_worker))
    return run_sql(dsn, "SELECT deadlocks FROM pg_stat_database WHERE datname = current_database()")[0][0]


def add_unique_names(names):
    return [*names, *(f"{names}{index}" for index in range(1000))]


def test_shared_rows_of_a_table_with_triggers_do_not_deadlock(postgres_dsn):
    assert count_deadlocks(postgres_dsn, "aab", "bba") == 0


def test_large_parts_with_shared_rows_do_not_deadlock(postgres_dsn):
    names = list(map(str, range(2000)))
    assert count_deadlocks(postgres_dsn, names, names[::-1]) == 0


def test_large_parts_with_few_shared_rows_are_written(postgres_dsn):
    count_deadlocks(postgres_dsn, add_unique_names("aab"), add_unique_names("bba"))
    assert run_sql(postgres_dsn, "SELECT count(*) FROM events") == [(2002,)]
