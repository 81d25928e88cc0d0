"""A coordinator that misses a version can get the same program and graph again, with a reset in between."""

from tests.cluster.coordinator.simulation.cluster import SimulatedCluster, parse_placement


def test_new_version_of_the_same_program_starts_a_new_attempt():
    cluster = SimulatedCluster(seed=0)
    cluster.run_rescale(parse_placement("a0", "a1 b0"))
    cluster.run_until(lambda: cluster.summary.state == "running")
    attempt, version = cluster.summary.attempt, cluster.record.version
    cluster.change_record(version=version + 2, reset_versions={"count": version + 1})
    cluster.scheduler.run_for(3)
    assert cluster.summary.attempt > attempt
