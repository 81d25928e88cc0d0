from functools import reduce

import pytest

from streamscale import Job, Stream
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.connectors import JsonLinesSource
from streamscale.submission.key_signatures import build_job_graph


@pytest.mark.parametrize("keeps_other_source", [True, False])
def test_source_does_not_silently_leave_sort_by_time(tmp_path, keeps_other_source):
    def build_graph(is_changed):
        job = Job("case")
        first, second = (
            job.source(name, JsonLinesSource(tmp_path / name, key="key", time="at", time_format="ms")) for name in "ab"
        )
        stream = (first if is_changed else first.union(second)).sort_by_time("ordered")
        stream.sink("sorted")
        if is_changed:
            stream = stream.union(second) if keeps_other_source else second
        stream.sink("output")
        return build_job_graph(job)

    assert "position" in [loss.kind for loss in find_data_losses(build_graph(False), build_graph(True))]


@pytest.mark.parametrize("keeps_other_branch", [True, False])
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
        return build_job_graph(job)

    assert "position" in [loss.kind for loss in find_data_losses(build_graph(False), build_graph(True))]


@pytest.mark.parametrize(
    ("sorted_names", "bypassing_names", "is_moved"),
    [
        (["a"], ["renamed_b", "c"], True),
        (["a", "c"], ["b"], True),
        (["a", "b", "c"], [], True),
        (["a", "b"], ["c"], False),
        (["a", "renamed_b"], ["renamed_c"], False),
        (["a", "b", "added"], ["c"], False),
        (["a", "b"], ["c", "added"], False),
        (["a"], ["c"], False),
        (["a", "b"], [], False),
    ],
)
def test_only_a_branch_that_changes_sides_counts_as_moved(tmp_path, sorted_names, bypassing_names, is_moved):
    def build_graph(sorted_names, bypassing_names):
        job = Job("case")
        events = job.source("events", JsonLinesSource(tmp_path, key="key", time="at", time_format="ms"))
        stream = reduce(Stream.union, [events.filter(name, bool) for name in sorted_names]).sort_by_time("ordered")
        reduce(Stream.union, [events.filter(name, bool) for name in bypassing_names], stream).sink("output")
        return build_job_graph(job)

    graphs = [build_graph(["a", "b"], ["c"]), build_graph(sorted_names, bypassing_names)]
    for old, new in (graphs, graphs[::-1]):
        assert [loss.kind for loss in find_data_losses(old, new)] == ["position"] * is_moved
