"""The limits of a job's epochs after its workers were killed, in virtual time."""

import pytest

from streamscale.engine.protocol import Failed
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.processes import JOB
from tests.cluster.coordinator.test_state_fit import replace_coordinator


def get_record_limit(cluster):
    return cluster.list_coordinators()[0].core.jobs[JOB].context.pacer.bounds.get_limit("events", 1)


@pytest.mark.xfail(reason="A batch function's sudden cost gets its worker killed", raises=AssertionError, strict=True)
def test_new_coordinator_keeps_the_bounds_of_a_retry():
    cluster = next(run_checked_job(parse_placement("a0", "b0")))
    for _ in range(3):
        cluster.agents["b"]._send_event(0, Failed(cluster.summary.attempt, "out of memory", is_exhausted=True))
        cluster.scheduler.run_for(4)
    replace_coordinator(cluster)
    assert get_record_limit(cluster) <= 1000
