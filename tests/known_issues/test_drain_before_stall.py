import pytest

from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job


@pytest.fixture
def cluster():
    yield from run_checked_job(parse_placement("a0", "a1 b0"))


@pytest.mark.xfail(reason="A drain can wait for a sink that hangs", strict=True, raises=AssertionError)
def test_job_whose_sink_hangs_after_a_drain_shows_as_stalled(cluster):
    """The controller does not move a job that is starting."""
    cluster.data.nodes_without_sink.update(cluster.agents)
    cluster.data.end_offsets[0] += 20
    cluster.scheduler.run_for(30)
    cluster.run_rescale(parse_placement("c0", "c1 b0"), is_drain=True, may_restart=True)
    cluster.scheduler.run_for(30)
    state = cluster.summary.state
    cluster.data.nodes_without_sink.clear()
    cluster.scheduler.run_for(30)
    assert state == "stalled"
