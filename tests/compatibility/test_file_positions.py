"""The file source resumes from the partition names and proofs of release 0.5.

Each checkpoint follows 50 random appends, rotations, copies, restarts and rescales of two logs. The directories have
headers, archives, and generations from before the job.
"""

import json
import tarfile

import pytest

from streamscale import get_context
from streamscale.connectors import JsonLinesSource
from streamscale.connectors.files import listed_file
from tests.compatibility.write_archive import ARCHIVE_DIRECTORY
from tests.support.source_job import SourceJob


@pytest.mark.parametrize("index", range(8))
def test_source_reads_exactly_the_unread_records(tmp_path, monkeypatch, index):
    with tarfile.open(ARCHIVE_DIRECTORY / "0.5.0-file-positions.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    checkpoint = json.loads((tmp_path / f"{index}/checkpoint.json").read_text())
    monkeypatch.setattr(get_context(), "submitted_at_s", checkpoint["submitted_at_s"])
    monkeypatch.setattr(listed_file, "ROTATION_TIMEOUT_S", 0)
    offsets = {int(key): offset for key, offset in checkpoint["offsets"].items()}
    job = SourceJob(lambda: JsonLinesSource(tmp_path / f"{index}/input"), checkpoint["names"], offsets, worker_count=2)
    job.states = {int(key): bytes.fromhex(state) for key, state in checkpoint["states"].items()}
    records = []
    for _ in range(2):
        job.restart()
        records += job.read_records() + job.read_records()
    for log, (start, end) in checkpoint["unread"].items():
        assert [record["i"] for record in records if record.get("k") == log] == list(range(start, end))
    assert not any(reader.describe_warning() for reader in job.readers)
