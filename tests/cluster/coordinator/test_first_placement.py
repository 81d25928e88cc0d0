"""A job whose workers exit while they load its file, in virtual time."""

from tests.cluster.coordinator.simulation.cluster import SimulatedCluster, parse_placement
from tests.cluster.coordinator.simulation.processes import ModelAgent

PLACEMENT = parse_placement("a0", "a1")


def test_job_whose_workers_exit_at_their_start_is_failing_and_backs_off(monkeypatch):
    set_workers = ModelAgent._set_workers

    def start_exiting_workers(agent, link, command):
        if command.request_id and command.workers:
            agent.workers[0] = None
            agent.kill_worker(0)
        else:
            set_workers(agent, link, command)

    monkeypatch.setattr(ModelAgent, "_set_workers", start_exiting_workers)
    cluster = SimulatedCluster(0)
    cluster.scheduler.run_for(5)
    start_s = cluster.scheduler.now_s
    for _ in range(10):
        assert cluster.run_rescale(PLACEMENT).outcome == "aborted"
    cluster.scheduler.run_for(2)
    assert (cluster.summary.state, cluster.summary.reason) == ("failing", "the worker was killed")
    assert cluster.scheduler.now_s - start_s > 20
    monkeypatch.undo()
    assert cluster.run_rescale(PLACEMENT).outcome == "completed"
    cluster.run_until(lambda: cluster.summary.state == "running")
