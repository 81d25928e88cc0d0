import pytest

from streamscale import Job
from streamscale.cluster.controller.compatibility import find_data_losses
from streamscale.connectors import JsonLinesSource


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
        return job.build_graph()

    assert "position" in [loss.kind for loss in find_data_losses(build_graph(False), build_graph(True))]
