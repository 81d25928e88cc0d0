import pytest
from msgspec.structs import replace

from tests.support.fake_cluster import start_cluster


@pytest.mark.xfail(reason="A drain waits for a slow job's epochs", strict=True, raises=AssertionError)
def test_drain_does_not_wait_for_an_earlier_rescale_that_stays_in_flight():
    cluster = start_cluster({"job": (1, 0.9)})
    cluster.set_decision("job", 2, 1.8)
    cluster.loop.evaluate_job("job", None, 100)
    (action,) = cluster.loop.plan_cycle(list(cluster.nodes.values()), 100).rescales
    cluster.set_view(cluster.views["job"], pending_placement=action.placement)
    nodes = [replace(cluster.nodes["n0"], is_draining=True), replace(cluster.nodes["n0"], node_id="spare")]
    plans = []
    for now_s in range(101, 200):
        cluster.loop.evaluate_job("job", None, now_s)
        plans.append(cluster.loop.plan_cycle(nodes, now_s))
    assert any(plan.withdrawn_jobs or plan.rescales for plan in plans)
