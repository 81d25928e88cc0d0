from tests.support.fake_cluster import start_cluster


def test_scale_down_to_an_external_limit_is_not_withdrawn():
    cluster, plans = start_cluster({"job": (12, 11.4)}), []
    # While the rescale is in flight, decisions have the current parallelism again.
    for now_s, count in ((100, 1), (110, 12)):
        cluster.set_decision("job", count, count, load_slots=40, utilization=3.6, constraint="external_limit")
        cluster.loop.evaluate_job("job", None, now_s)
        plans.append(cluster.loop.plan_cycle(list(cluster.nodes.values()), now_s))
    assert [(len(plan.rescales), plan.withdrawn_jobs) for plan in plans] == [(1, []), (0, [])]
