import pytest

from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job


@pytest.fixture
def cluster():
    yield from run_checked_job(parse_placement("a0", "a1 b0"))


@pytest.mark.xfail(reason="A drain can wait for a sink that hangs", strict=True)
def test_job_moves_if_the_request_precedes_the_report_of_its_stall(cluster):
    cluster.data.nodes_without_sink.add("b")
    cluster.data.end_offsets[0] += 20
    cluster.scheduler.run_for(6)
    try:
        assert cluster.run_rescale(parse_placement("c0", "c1 b0")).outcome == "completed"
    finally:
        cluster.data.nodes_without_sink.clear()
        cluster.scheduler.run_for(30)
