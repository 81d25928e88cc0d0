"""Open bugs of moved branches and the sampled record size."""

import json

import pytest

from streamscale import Job
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.connectors import JsonLinesSource
from tests.support.source_job import SourceJob


def expect_failure(value, title):
    return pytest.param(value, marks=pytest.mark.xfail(reason=title, strict=True, raises=AssertionError))


@pytest.mark.parametrize(
    "keeps_other_branch", [expect_failure(True, "One branch of a source can leave `sort_by_time`"), False]
)
def test_branch_does_not_silently_leave_sort_by_time(tmp_path, keeps_other_branch):
    def build_graph(is_changed):
        job = Job("case")
        events = job.source("events", JsonLinesSource(tmp_path, key="key", time="at", time_format="ms"))
        first = events.filter("select_a", lambda record: record["key"] == "a")
        second = events.filter("select_b", lambda record: record["key"] == "b")
        stream = (first if is_changed else first.union(second)).sort_by_time("ordered")
        stream.sink("sorted")
        if is_changed:
            stream = stream.union(second) if keeps_other_branch else second
        stream.sink("output")
        return job.build_graph()

    assert "position" in [loss.kind for loss in find_data_losses(build_graph(False), build_graph(True))]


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
