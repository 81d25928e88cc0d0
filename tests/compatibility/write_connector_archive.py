"""Stores connector_job.py and its external systems: `python -m tests.compatibility.write_connector_archive NAME`."""

import contextlib
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.compatibility.external_systems import start_external_systems
from tests.compatibility.write_archive import ARCHIVE_DIRECTORY
from tests.support.cluster import OutputReader, rescale_and_wait, start_cluster, submit_file
from tests.support.services import PostgresServer, run_sql
from tests.support.waiting import wait_until

JOB_FILE = Path(__file__).with_name("connector_job.py")
STORED_EVENT_COUNT = 1000
# The events from this one on are committed, but not published to PostgreSQL.
FIRST_UNPUBLISHED_EVENT = 999
_ARCHIVED_PATHS = ("cluster/metadata.db", "cluster/store", "input", "lines", "parquet", "postgres.sql")


def append_in_steps(systems, output, start, end):
    """Each step is a log entry, so that the log gets history objects and snapshots."""
    for first in range(start, end, 4):
        numbers = range(first, min(first + 4, end))
        systems.append_files(numbers)
        wait_until(lambda expected=numbers.stop: len(output.read_records()) == expected)


def run_job(directory, dsn, systems):
    run_sql(dsn, "CREATE TABLE balances (number integer, balance bigint, count integer)")
    systems.append_files(range(4))
    systems.produce_messages(range(STORED_EVENT_COUNT))
    with start_cluster(directory) as cluster:
        client = cluster.create_client()
        name = submit_file(client, JOB_FILE, checkpoint_interval_s=0.1)
        client.update_settings(name, {"paused": True})
        output = OutputReader(client, name, "rows")
        append_in_steps(systems, output, 4, 960)
    # The restart leaves a takeover among the last entries.
    with start_cluster(directory) as cluster:
        rescale_and_wait(cluster.create_client(), name, {"accounts": 2, "totals": 2})
        append_in_steps(systems, output, 960, FIRST_UNPUBLISHED_EVENT)
        wait_until(lambda: len(systems.read_rows()) == FIRST_UNPUBLISHED_EVENT)
        wait_until(lambda: len(systems.read_parquet_numbers()) == STORED_EVENT_COUNT)
        run_sql(dsn, "ALTER TABLE balances RENAME TO unavailable")
        append_in_steps(systems, output, FIRST_UNPUBLISHED_EVENT, STORED_EVENT_COUNT)
    run_sql(dsn, "ALTER TABLE unavailable RENAME TO balances")


def write_archive(name, directory, dsn):
    with start_external_systems(directory, dsn) as systems, contextlib.chdir("/"):
        run_job(directory, dsn, systems)
    with contextlib.closing(sqlite3.connect(directory / "cluster" / "metadata.db")) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    dump = subprocess.check_output(["pg_dump", "--rows-per-insert=1000", "--no-owner", dsn], text=True)
    statements = (line for line in dump.splitlines(keepends=True) if not line.startswith(("\\", "SET ", "--")))
    (directory / "postgres.sql").write_text("".join(statements))
    with tarfile.open(ARCHIVE_DIRECTORY / f"{name}.tar.gz", "x:gz") as archive:
        for path in _ARCHIVED_PATHS:
            archive.add(directory / path, path)


if __name__ == "__main__":
    server = PostgresServer()
    server.start()
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            write_archive(sys.argv[1], Path(temporary_directory), server.create_database())
    finally:
        server.remove()
