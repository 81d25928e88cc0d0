import pytest

from streamscale import Job
from streamscale.connectors import JsonLinesSink, JsonLinesSource
from streamscale.engine.worker.graph_alignment import align_job
from streamscale.errors import InvalidInputError
from streamscale.graph.outline import build_graph_outline


def build_job(names="abc", connector=None, key_groups=256, is_keyed=True):
    job = Job("job", key_groups)
    sources = [job.source(name, JsonLinesSource(name)) for name in names]
    first, *others = (source.key_by("id") if is_keyed else source for source in sources)
    first.union(*others).sink("out", connector)
    return job


def test_operators_and_inputs_get_the_submitted_order():
    submitted, job = build_job().build_topology(), build_job("cab")
    align_job(job, build_graph_outline(submitted))
    assert job.build_topology() == submitted
    assert [each.upstream for each in job.vertices[-1].inputs] == ["a", "b", "c"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"names": "ab"}, "'c' is undefined on this node, but was a source operator at"),
        ({"names": "abcd"}, r"'d' \(hash\) on this node"),
        ({"is_keyed": False}, r"'c' \(forward\) on this node, but was .* 'c' \(hash\)"),
        ({"connector": JsonLinesSink("output")}, "'out' is a sink operator with a connector"),
        ({"key_groups": 8}, "key_groups is 8 on this node, but was 256"),
    ],
)
def test_any_other_difference_is_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        align_job(build_job(**options), build_graph_outline(build_job().build_topology()))
