from streamscale.cluster.records import RestoreRequest
from tests.cluster.coordinator.test_state_fit import SPREAD_PLACEMENT, run_checked_job, submit_version


def test_freshness_counts_from_a_restored_savepoint_until_its_input_is_read():
    cluster = next(run_checked_job(SPREAD_PLACEMENT))
    cluster.verify_promises()  # It ends the input.
    submit_version(cluster, 1)
    cluster.scheduler.run_for(60)
    assert cluster.summary.freshness_s < 5
    for agent in cluster.agents.values():
        agent.refusal = "no worker starts"
    submit_version(cluster, 2, RestoreRequest("rollback", 0))
    assert cluster.summary.freshness_s > 60
    for agent in cluster.agents.values():
        agent.refusal = ""
    cluster.run_until(lambda: cluster.summary.freshness_s < 5)
