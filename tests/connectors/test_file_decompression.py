"""While a large archive is being decompressed, nothing overtakes its records."""

import json
import threading
import time

import pytest

from streamscale.api.context import get_context
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import listed_file
from tests.connectors.test_file_copies import start_log
from tests.connectors.test_file_rotation import compress_file
from tests.support.source_job import SourceJob
from tests.support.waiting import wait_until

START_MS = 1_700_000_000_000


@pytest.fixture
def may_decompress(monkeypatch):
    """Every archive counts as large. Its decompression waits for this event."""
    event, copy_file = threading.Event(), listed_file.shutil.copyfileobj
    event.set()
    monkeypatch.setattr(listed_file.shutil, "copyfileobj", lambda *files: event.wait() and copy_file(*files))
    monkeypatch.setattr(listed_file, "_MAX_SYNCHRONOUS_BYTES", 0)
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    monkeypatch.setattr(get_context(), "submitted_at_s", time.time() - 1)
    yield event
    event.set()


def run_epochs(job, count=5, record_limit=1000):
    return [record["id"] for _ in range(count) for record in job.run_epoch(record_limit)]


def read_remaining_ids(job, ids, total_count):
    wait_until(lambda: ids.extend(run_epochs(job, 1)) or len(ids) >= total_count)
    return ids


def write_ids(path, ids):
    with path.open("a") as file:
        file.writelines(json.dumps({"id": each, "at": START_MS + each}) + "\n" for each in ids)


@pytest.mark.parametrize("interrupt", [SourceJob.restart, SourceJob.rescale])
def test_successor_waits_for_the_archive_of_a_partly_read_file(tmp_path, may_decompress, interrupt):
    log = start_log(tmp_path, [0])
    log.append_ids(*range(1, 100))
    log.rotate_file(suffix="gz")
    log.append_ids(100)
    ids = [0]
    wait_until(lambda: ids.extend(run_epochs(log, 1, record_limit=1)) or len(log.names) > 1)
    assert len(ids) < 100
    may_decompress.clear()
    interrupt(log)
    ids += run_epochs(log)
    assert log.get_unread_since_s() is not None
    may_decompress.set()
    assert read_remaining_ids(log, ids, 101) == list(range(101))


@pytest.mark.parametrize("has_unread_partition", [False, True])
def test_merge_waits_for_the_archive_of_another_log(tmp_path, may_decompress, has_unread_partition):
    """During a stop, one log's current file is compressed, and so is a generation that the job has never seen."""
    write_ids(tmp_path / "a.jsonl", [0])
    write_ids(tmp_path / "b.jsonl", [1])
    job = SourceJob(lambda: JsonLinesSource(tmp_path, time="at", time_format="ms"), worker_count=2)
    ids = read_remaining_ids(job, [], 2)
    write_ids(tmp_path / "a.jsonl", range(2, 20, 2))
    write_ids(tmp_path / "b.jsonl", [3] * has_unread_partition)
    (tmp_path / "b.jsonl").rename(tmp_path / "b.jsonl.2")
    write_ids(tmp_path / "b.jsonl.1", range(3 + 2 * has_unread_partition, 20, 2))
    for name in ["b.jsonl.1", *["b.jsonl.2"] * has_unread_partition]:
        compress_file(tmp_path / name)
    may_decompress.clear()
    job.restart()
    ids += run_epochs(job)
    may_decompress.set()
    assert read_remaining_ids(job, ids, 20) == list(range(20))


def test_source_has_not_caught_up_before_its_archives_are_listed(tmp_path, may_decompress):
    """The streams of a job start once its tables have caught up."""
    write_ids(tmp_path / "rows.jsonl.1", [0])
    compress_file(tmp_path / "rows.jsonl.1")
    write_ids(tmp_path / "rows.jsonl", [1])
    may_decompress.clear()
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    assert run_epochs(job) == [] and not job.readers[0].report_time().is_caught_up
    may_decompress.set()
    assert read_remaining_ids(job, [], 2) == [0, 1]
    run_epochs(job)
    assert job.readers[0].report_time().is_caught_up
