"""Open bugs of moved branches and the sampled record size."""

import json

import pytest

from streamscale.connectors import JsonLinesSource
from tests.support.source_job import SourceJob


def expect_failure(value, title):
    return pytest.param(value, marks=pytest.mark.xfail(reason=title, strict=True, raises=AssertionError))


@pytest.mark.parametrize("first_length", [expect_failure(0, "A stalled restart can misjudge the record size"), 1000])
def test_backlog_before_the_first_read_follows_a_change_of_the_record_size(tmp_path, first_length):
    def append_records(length, count):
        with (tmp_path / "events.jsonl").open("a") as file:
            file.write((json.dumps({"padding": "x" * length}) + "\n") * count)

    append_records(first_length, 1)
    job = SourceJob(lambda: JsonLinesSource(tmp_path))
    job.read_records()
    job.restart()
    (reader,) = job.readers
    for length, count in ((first_length, 1), (1000, 999)):
        append_records(length, count)
        reader.poll_end_offsets()
        backlog = sum(map(reader.get_backlog, reader.partitions))
    assert backlog == pytest.approx(1000, rel=0.02)
