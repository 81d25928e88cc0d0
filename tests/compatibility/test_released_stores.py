"""The stores that each release wrote, kept in archives/, open whole."""

import asyncio
import shutil

import pytest

from streamscale.autoscaler.saved_state import decode_state
from streamscale.cluster.controller.archive import Archive
from streamscale.storage.factory import open_store
from tests.compatibility.stored_job import EVENT_INTERVAL_MS, KEY_COUNT, WINDOW_SIZE_S
from tests.compatibility.write_archive import ARCHIVE_DIRECTORY, STORED_EVENT_COUNT, STORED_PARALLELISM
from tests.support.cluster import OutputReader, rescale_and_wait, start_cluster, wait_for_state
from tests.support.fleets import FleetDirectory
from tests.support.waiting import wait_until

KEYS = sorted(f"key-{index}" for index in range(KEY_COUNT))
EVENT_COUNT = 2 * STORED_EVENT_COUNT
WINDOW_MS = WINDOW_SIZE_S * 1000


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def cluster_directory(request, tmp_path):
    directory = tmp_path / "cluster"
    shutil.unpack_archive(ARCHIVE_DIRECTORY / f"{request.param}.tar.gz", directory)
    return directory


def test_job_resumes_with_its_state_timers_output_and_history(cluster_directory):
    with start_cluster(cluster_directory.parent) as cluster:
        client = cluster.create_client()
        wait_for_state(client, "stored")
        detail = client.get_job("stored")
        assert detail.settings.paused
        assert STORED_PARALLELISM.items() <= detail.parallelism.items()
        assert any(entry.changes.get("count-batches") == (1, 3) for entry in client.get_history("stored"))

        rescale_and_wait(client, "stored", {"count-records": 3, "count-batches": 1, "count-windows": 2})
        client.set_variables("stored", {"event_count": str(EVENT_COUNT)})
        records, batches, windows = (OutputReader(client, "stored", sink) for sink in ("records", "batches", "windows"))
        window_count = EVENT_COUNT * EVENT_INTERVAL_MS // WINDOW_MS - 1
        wait_until(lambda: len(records.read_records()) >= EVENT_COUNT + KEY_COUNT)
        wait_until(lambda: len(windows.read_records()) >= window_count * KEY_COUNT)

    expected_counts = [(number, number // KEY_COUNT + 1) for number in range(EVENT_COUNT)]
    for output in (records, batches):
        counts = [(record["number"], record["count"]) for record in output.read_records() if "number" in record]
        assert sorted(counts) == expected_counts
    assert sorted(record["key"] for record in records.read_records() if "key" in record) == KEYS
    results = sorted((record["start_ms"], record["key"], record["count"]) for record in windows.read_records())
    count = WINDOW_MS // EVENT_INTERVAL_MS // KEY_COUNT
    expected_results = [(index * WINDOW_MS, key, count) for index in range(window_count) for key in KEYS]
    assert results[: len(expected_results)] == expected_results


def test_fleet_file_adopts_a_stored_job_without_a_new_version(cluster_directory, tmp_path):
    with start_cluster(cluster_directory.parent, coordinator_count=0) as cluster:
        fleet = FleetDirectory(cluster, tmp_path / "fleet")
        stored, [declaration] = fleet.client.get_submission("stored"), fleet.client.list_declarations()
        (fleet.path / stored.program.file_name).write_text(stored.program.source_code)
        keys = {"checkpoint_interval_s": declaration.options.checkpoint_interval_s, "paused": True}
        fleet.tables["stored"] = {"file": stored.program.file_name, "parameters": stored.program.parameters, **keys}
        assert fleet.apply_fleet() == {}
        fleet.tables["stored"]["paused"] = False
        assert fleet.apply_fleet() == {"stored": "configure"}
        assert fleet.client.get_submission("stored") == stored


def test_learned_policy_state_loads(cluster_directory):
    archive = Archive(open_store(str(cluster_directory / "store")), term_revision=0)
    asyncio.run(archive.load_records())
    estimate = decode_state(archive.records["stored"].policy_state).estimate
    assert estimate.operators["count-records"].cost_s > 0
    assert estimate.sources["numbers"].trend.sample_count > 0
