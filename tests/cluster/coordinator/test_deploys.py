"""Which workers get a delta after a rollback. The cluster fixture checks the job's output afterwards."""

import pytest

from streamscale.graph.assignment import Slot
from streamscale.protocol.deploy_bases import DeployBases
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.processes import JOB


@pytest.fixture
def cluster():
    yield from run_checked_job(parse_placement("a0", "a1 b0"))


def kill_worker(cluster, slot):
    """Return the slots whose workers start the next attempt from a delta."""
    attempt = cluster.summary.attempt
    cluster.agents[slot.node_id].kill_worker(slot.index)
    cluster.run_until(lambda: cluster.summary.attempt > attempt and cluster.summary.state == "running")
    workers = cluster.get_workers()
    assert cluster.summary.attempt == attempt + 1
    for worker in workers.values():
        assert worker.addresses == {slot: each.address for slot, each in workers.items()}
    return {slot for slot, worker in workers.items() if worker.deploy.delta}


def test_survivors_get_only_the_address_of_the_replaced_worker(cluster):
    assert kill_worker(cluster, Slot("b", 0)) == {Slot("a", 0), Slot("a", 1)}
    deploy = cluster.get_workers()[Slot("a", 0)].deploy
    assert (deploy.assignment.owners, [slot for slot, _ in deploy.addresses]) == ({}, [Slot("b", 0)])


@pytest.mark.parametrize("mode", ["live", "restart"])
def test_rescaled_assignment_is_the_base(cluster, mode):
    assert cluster.run_rescale(parse_placement("c0", "a1 b0 c1"), mode=mode).outcome == "completed"
    # A worker that took part in no committed checkpoint is replaced, and a checkpoint without input is not committed.
    cluster.run_until(lambda: not cluster.list_coordinators()[0].core.jobs[JOB].context.committed.cold_slots)
    assert kill_worker(cluster, Slot("b", 0)) == {Slot("c", 0), Slot("a", 1), Slot("c", 1)}


def test_worker_without_the_base_gets_the_full_deploy_in_the_same_attempt(cluster):
    cluster.get_workers()[Slot("a", 1)].bases = DeployBases()
    assert kill_worker(cluster, Slot("b", 0)) == {Slot("a", 0)}
