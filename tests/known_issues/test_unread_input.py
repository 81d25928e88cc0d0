"""Input that a stalled job does not count."""

import pytest

from streamscale.connectors import JsonLinesSource
from tests.support.source_job import SourceJob

UNLISTED_FILE = pytest.mark.xfail(reason="A stalled job overlooks new files", strict=True, raises=AssertionError)


@pytest.mark.parametrize("name", [pytest.param("b.jsonl", marks=UNLISTED_FILE), "a.jsonl"])
def test_backlog_counts_records_that_arrive_while_no_epoch_starts(tmp_path, name):
    (tmp_path / "a.jsonl").write_text("{}\n")
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    job.read_records()
    with (tmp_path / name).open("a") as file:
        file.write("{}\n" * 1000)
    (reader,) = job.readers
    reader.poll_end_offsets()
    assert sum(map(reader.get_backlog, reader.partitions)) == pytest.approx(1000, rel=0.02)
