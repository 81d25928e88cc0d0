"""Drains that reach their deadline, handovers, and faults that are expected or recur. In virtual time."""

import pytest

from streamscale.checkpoint.manifest import SubtaskLoad
from streamscale.cluster.coordinator.epochs import long_epochs
from streamscale.cluster.coordinator.recovery import early_restore
from streamscale.graph.assignment import get_node_ids
from tests.cluster.coordinator.simulation.cluster import NODE_IDS, SimulatedCluster, parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.faults import RandomRun
from tests.cluster.coordinator.simulation.processes import JOB, SHARD


@pytest.fixture
def cluster():
    yield from run_checked_job(parse_placement("a0", "b0 c0"))


def get_core(cluster):
    return cluster.list_coordinators()[-1].core


def get_attempt(cluster):
    return get_core(cluster).jobs[JOB].state.attempt


def wait_for_next_attempt(cluster, timeout_s=4):
    """Return the epoch from which it runs."""
    number = cluster.summary.attempt
    cluster.run_until(lambda: cluster.summary.attempt > number and cluster.summary.state == "running", timeout_s)
    return get_attempt(cluster).restored_epoch


def test_job_leaves_a_vacating_node_without_repeating_an_epoch(cluster):
    attempt = get_attempt(cluster)
    cluster.agents["b"].status_fields = {"is_vacating": True, "is_accepting": False}
    assert wait_for_next_attempt(cluster) == attempt.epochs.started_epoch
    assert "b" not in get_node_ids(cluster.summary.placement) and not cluster.agents["b"].workers
    assert not cluster.summary.failed_nodes


def test_job_that_fits_nowhere_else_stays_on_a_vacating_node(cluster):
    for agent in cluster.agents.values():
        agent.status_fields = {"is_vacating": True, "is_accepting": False}
    cluster.scheduler.run_for(3)
    number = cluster.summary.attempt
    cluster.scheduler.run_for(10)
    assert (cluster.summary.state, cluster.summary.attempt) == ("running", number)


@pytest.mark.parametrize("is_taken_over", [True, False])
def test_handover_repeats_no_epoch(cluster, is_taken_over):
    attempt, core = get_attempt(cluster), get_core(cluster)
    assert not core.is_ready_for_handover(SHARD)
    core.stop_for_handover(SHARD, cluster.scheduler.now_s + 4)
    cluster.run_until(lambda: core.is_ready_for_handover(SHARD), timeout_s=2)
    if is_taken_over:
        cluster.list_coordinators()[0].is_alive = False
        cluster.start_coordinator()
    assert wait_for_next_attempt(cluster, timeout_s=8) == attempt.epochs.started_epoch


@pytest.mark.parametrize(("cpu", "expected_spacing_s"), [(0.01, 3), (0.3, 0)])
def test_only_a_small_job_gets_long_epochs_directly_after_a_takeover(cluster, monkeypatch, cpu, expected_spacing_s):
    monkeypatch.setattr(long_epochs, "MIN_FLEET_JOB_COUNT", 1)
    cluster.run_rescale(parse_placement("a0", "a0"), loads=dict.fromkeys(["events", "count"], SubtaskLoad(cpu)))
    cluster.list_coordinators()[0].is_alive = False
    cluster.start_coordinator()
    wait_for_next_attempt(cluster, timeout_s=8)
    cluster.scheduler.run_for(2)
    assert get_attempt(cluster).long_epochs.spacing_s == expected_spacing_s


def test_node_with_a_stalled_disk_is_left_until_the_disk_responds(cluster):
    cluster.agents["b"].status_fields = {"disk_error": "a write has not returned"}
    wait_for_next_attempt(cluster)
    cluster.scheduler.run_for(60)
    assert "b" not in get_node_ids(cluster.summary.placement) and cluster.summary.failed_nodes == ("b",)
    cluster.agents["b"].status_fields = {}
    cluster.run_until(lambda: not cluster.summary.failed_nodes, timeout_s=2)


def test_recovery_avoids_a_node_that_was_lost_twice(cluster):
    for expected_ids in ((), ("b",)):
        assert (
            cluster.run_rescale(parse_placement("a0", "b0 c1" if expected_ids else "b0 b1 c0")).outcome == "completed"
        )
        cluster.agents["b"].pause(6)
        cluster.scheduler.run_for(12)
        assert cluster.summary.flapping_nodes == expected_ids
    cluster.run_rescale(parse_placement("a0", "c0 c1 d0 d1"))
    for node_id in "cd":
        cluster.agents[node_id].crash()
    wait_for_next_attempt(cluster)
    assert get_node_ids(cluster.summary.placement) == {"a"}
    cluster.agents["a"].crash()
    wait_for_next_attempt(cluster)
    assert get_node_ids(cluster.summary.placement) == {"b"}


@pytest.fixture
def full_cluster(monkeypatch):
    """Every slot has a worker, so survivors take the lost key groups."""
    monkeypatch.setattr(early_restore, "MIN_LOST_BYTES", 0)
    for cluster in run_checked_job(parse_placement("a0 a1", "b0 b1 c0 c1")):
        cluster.agents["d"].crash()
        cluster.scheduler.run_for(1)
        yield cluster


def list_preloads(cluster):
    return [command for worker in cluster.get_workers().values() for command in worker.preloads]


def test_survivors_preload_the_assignment_that_follows_the_verdict(full_cluster):
    cluster = full_cluster
    cluster.scheduler.run_for(120)
    cluster.agents["b"].pause(6)
    cluster.run_until(lambda: list_preloads(cluster), timeout_s=1.5)
    assert "b" in get_core(cluster).nodes
    wait_for_next_attempt(cluster)
    assert {command.change.generation for command in list_preloads(cluster)} == {cluster.summary.generation}


def test_false_alarms_restart_nothing_and_preload_once(full_cluster):
    cluster, number = full_cluster, full_cluster.summary.attempt
    core = get_core(cluster)
    for _ in range(5):
        core.jobs[JOB].handle_suspected_nodes({"b"}, cluster.scheduler.now_s)
        cluster.scheduler.run_for(3)
    assert len({command.change.generation for command in list_preloads(cluster)}) == 1
    assert cluster.summary.attempt == number
    cluster.agents["c"].crash()
    wait_for_next_attempt(cluster)
    assert "b" in get_node_ids(cluster.summary.placement)


class EventfulCluster(SimulatedCluster):
    """Adds planned events, stalled disks and false alarms to the faults of a RandomRun."""

    def __init__(self, seed):
        super().__init__(seed)
        self.scheduler.call_later(1, self._inject_event)

    def _inject_event(self):
        scheduler, generator = self.scheduler, self.scheduler.random
        if not scheduler.has_faults:
            return
        agent, cores = self.agents[generator.choice(NODE_IDS)], [each.core for each in self.list_coordinators()]
        match generator.randrange(4):
            case 0:
                agent.status_fields = {"is_vacating": True, "is_accepting": False}
                scheduler.call_later(generator.uniform(0, 5), self.restart_agent, agent.node_id)
            case 1:
                agent.status_fields = {"disk_error": "stalled"}
                scheduler.call_later(generator.uniform(0, 5), agent.status_fields.clear)
            case 2 if cores:
                generator.choice(cores).stop_for_handover(SHARD, scheduler.now_s + generator.uniform(0, 4))
            case 3 if cores and (job := generator.choice(cores).jobs.get(JOB)):
                job.handle_suspected_nodes({agent.node_id}, scheduler.now_s)
        scheduler.call_later(generator.expovariate(1 / 3), self._inject_event)


@pytest.mark.parametrize("seed", range(20))
def test_promises_hold_in_random_interleavings(seed, monkeypatch):
    monkeypatch.setattr(early_restore, "MIN_LOST_BYTES", 0)
    monkeypatch.setattr(early_restore, "FALSE_ALARM_INTERVAL_S", 0)
    RandomRun(seed, EventfulCluster).run()
