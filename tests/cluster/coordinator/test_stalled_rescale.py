"""A stalled job moves by a restart, in virtual time."""

import pytest

from streamscale.cluster.coordinator.attempt import STALL_REPORT_DELAY_S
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


def test_job_moves_if_the_request_precedes_the_report_of_its_stall(cluster):
    cluster.data.nodes_without_sink.add("b")
    cluster.data.end_offsets[0] += 20
    cluster.scheduler.run_for(6)
    first = cluster.run_rescale(TARGET, is_drain=True)
    assert (first.outcome, cluster.summary.state) == ("aborted", "stalled")
    assert first.ended_at_s - first.started_at_s <= STALL_REPORT_DELAY_S
    outcome = cluster.run_rescale(TARGET, is_drain=True, may_restart=True).outcome
    cluster.data.nodes_without_sink.clear()
    cluster.scheduler.run_for(10)
    assert (outcome, cluster.summary.placement) == ("completed", TARGET)


def test_drain_of_a_healthy_job_needs_no_restart(cluster):
    attempt = cluster.summary.attempt
    assert (cluster.run_rescale(TARGET, is_drain=True).outcome, cluster.summary.attempt) == ("completed", attempt)
