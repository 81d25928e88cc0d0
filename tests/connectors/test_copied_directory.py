"""The modification times in a copy of the input directory do not show when its records were appended."""

import os
import shutil
import time

from streamscale.connectors import JsonLinesSource
from streamscale.connectors.event_clock import EventClock
from streamscale.protocol.worker import IdleRule
from tests.support.source_job import SourceJob


def detect_lag_after_stop(tmp_path, monkeypatch, is_copied):
    """The job stops at 0 s and resumes at 60 s. The last record has the time 5 s, and its file the time 50 s."""
    directory, start_s = tmp_path / "input", int(time.time())
    directory.mkdir()
    monkeypatch.setattr(EventClock, "get_time_ms", lambda _: start_s * 1000)
    (directory / "a.jsonl").write_text(f'{{"at": {start_s}}}\n')
    job = SourceJob(lambda: JsonLinesSource(directory, time="at", time_format="s"))
    assert len(job.read_records()) == 1
    with (directory / "a.jsonl").open("a") as file:
        file.write(f'{{"at": {start_s + 5}}}\n')
    if is_copied:
        shutil.copytree(directory.rename(tmp_path / "original"), directory)
    os.utime(directory / "a.jsonl", (start_s + 50,) * 2)
    monkeypatch.setattr(EventClock, "get_time_ms", lambda _: (start_s + 60) * 1000)
    job.idle_rule = IdleRule(merged_until_ms=start_s * 1000)
    job.restart()
    assert len(job.read_records()) == 1
    return any(reader.report_time().has_steady_lag for reader in job.readers)


def test_late_append_in_the_same_directory_shows_a_lag(tmp_path, monkeypatch):
    assert detect_lag_after_stop(tmp_path, monkeypatch, is_copied=False)
