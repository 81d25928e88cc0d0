"""A source's start offsets can depend on the time, so they are committed before the job goes on."""

from tests.cluster.coordinator.simulation.cluster import SimulatedCluster, parse_placement
from tests.cluster.coordinator.simulation.worker import ModelWorker


def test_epochs_wait_for_the_commit_of_the_first_partitions(monkeypatch):
    cluster, start_epoch = SimulatedCluster(seed=0), ModelWorker._start_epoch
    starts = []  # each with the commits that preceded it

    def record_start(worker, start):
        starts.append((start, set(cluster.data.announced_commits)))
        start_epoch(worker, start)

    monkeypatch.setattr(ModelWorker, "_start_epoch", record_start)
    cluster.change_record(checkpoint_interval_s=30.0)
    cluster.run_rescale(parse_placement("a0", "a0"))
    cluster.run_until(lambda: len(starts) > 10)
    index, first = next((index, start) for index, (start, _) in enumerate(starts) if start.new_partitions)
    assert (first.attempt, first.epoch) in starts[index + 1][1]
