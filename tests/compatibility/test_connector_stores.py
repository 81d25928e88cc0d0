"""A job with every connector resumes from stores, sink files and cursors in each released format."""

import shutil
from collections import Counter

import pytest

from tests.compatibility.external_systems import KEY_COUNT, start_external_systems
from tests.compatibility.write_archive import ARCHIVE_DIRECTORY
from tests.compatibility.write_connector_archive import FIRST_UNPUBLISHED_EVENT, STORED_EVENT_COUNT
from tests.support.cluster import OutputReader, start_cluster, wait_for_state
from tests.support.services import run_sql
from tests.support.waiting import wait_until

# With the job's max_delay_s of 100, these fire its timers at 1500 s and close six windows of 300 s.
EVENT_COUNT = 2000
CLOSED_EVENT_COUNT = 1800


def compute_balances():
    balances, rows = Counter(), [(-1 - key, 0, 0) for key in range(KEY_COUNT)]
    for number in range(EVENT_COUNT):
        balances[number % KEY_COUNT] += number
        rows.append((number, balances[number % KEY_COUNT], number // KEY_COUNT + 1))
    return sorted(rows)


def compute_window_totals():
    totals = Counter()
    for number in range(CLOSED_EVENT_COUNT):
        totals[number % KEY_COUNT, number // 300 * 300_000] += number
    return sorted((*window, total) for window, total in totals.items())


@pytest.mark.parametrize("format_version", [1, 2, 3, 4, 5])
def test_job_resumes_from_its_source_positions_and_sink_cursors(tmp_path, postgres_dsn, format_version):
    shutil.unpack_archive(ARCHIVE_DIRECTORY / f"format-{format_version}-connectors.tar.gz", tmp_path)
    run_sql(postgres_dsn, (tmp_path / "postgres.sql").read_text())
    balances, window_totals = compute_balances(), compute_window_totals()
    with start_external_systems(tmp_path, postgres_dsn) as systems:
        assert len(systems.read_rows()) == FIRST_UNPUBLISHED_EVENT
        systems.produce_messages(range(STORED_EVENT_COUNT))
        with start_cluster(tmp_path) as cluster:
            client = cluster.create_client()
            wait_for_state(client, "connectors")
            systems.produce_messages(range(STORED_EVENT_COUNT, EVENT_COUNT))
            systems.append_files(range(STORED_EVENT_COUNT, EVENT_COUNT))
            rows, windows = (OutputReader(client, "connectors", sink) for sink in ("rows", "windows"))
            wait_until(lambda: min(len(systems.read_rows()), len(systems.read_lines())) >= len(balances))
            wait_until(lambda: len(systems.read_parquet_numbers()) >= EVENT_COUNT)
            wait_until(lambda: len(windows.read_records()) >= len(window_totals))

    assert systems.read_rows() == systems.read_lines() == balances
    assert sorted(tuple(record.values()) for record in rows.read_records()) == balances
    assert systems.read_parquet_numbers() == list(range(EVENT_COUNT))
    assert sorted(tuple(record.values()) for record in windows.read_records()) == window_totals
