"""A stalled job moves by a restart, in virtual time."""

import pytest

from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job

TARGET = parse_placement("c0", "c1 b0")


@pytest.fixture
def cluster():
    yield from run_checked_job(parse_placement("a0", "a1 b0"))


def test_stalled_job_restarts_on_the_requested_placement(cluster):
    cluster.data.nodes_without_sink.add("b")
    cluster.data.end_offsets[0] += 20
    cluster.scheduler.run_for(30)
    assert cluster.summary.state == "stalled"
    outcome = cluster.run_rescale(TARGET, may_restart=True).outcome
    cluster.data.nodes_without_sink.clear()
    cluster.scheduler.run_for(10)
    assert (outcome, cluster.summary.placement) == ("completed", TARGET)
    assert len(cluster.data.published_parts) == len(set(cluster.data.published_parts))


def test_recovered_job_moves_without_a_restart(cluster):
    attempt = cluster.summary.attempt
    assert cluster.run_rescale(TARGET, may_restart=True).outcome == "completed"
    assert cluster.summary.attempt == attempt
