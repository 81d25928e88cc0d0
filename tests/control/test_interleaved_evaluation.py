"""Jobs are evaluated at the yield points of a planning cycle."""

import random

import pytest
from msgspec.structs import replace

from streamscale.control.loop import ControlLoop
from tests.support.fake_cluster import STARTUP_S, start_cluster


def test_small_job_is_evaluated_during_the_search_for_a_large_one():
    cluster, actions = start_cluster({"large": (200, 180.0), "small": (1, 0.9)}, max_nodes=200, min_nodes=200), []
    loop, nodes, now_s = cluster.loop, list(cluster.nodes.values()), cluster.now_s + 1
    cluster.set_decision("large", 220, 198.0)
    cluster.set_decision("small", 2, 1.8)
    loop.evaluate_job("large", None, now_s)

    def evaluate_small_job():
        if loop.planned_jobs == {"large"}:
            loop.evaluate_job("small", None, now_s + 0.1)
            actions.append(loop.get_outcome("small").action)

    plan = loop.plan_cycle(nodes, now_s, yield_control=evaluate_small_job)
    assert [action.job for action in plan.rescales] == ["large"]
    assert len(actions) > 1 and set(actions) == {"rescale"}
    assert [action.job for action in loop.plan_cycle(nodes, now_s + 0.2).rescales] == ["small"]


@pytest.mark.parametrize("seed", range(8))
def test_no_decision_or_reservation_is_lost_in_any_interleaving(seed):
    generator = random.Random(seed)
    cluster = start_cluster({f"job-{index}": (2, 1.2) for index in range(12)}, max_nodes=generator.choice([30, 60]))
    loop, evaluated_names = cluster.loop, []

    def change_decision(name):
        count = generator.randint(1, 4)
        cluster.set_decision(name, count, count * generator.uniform(0.1, 0.9))

    def evaluate_random_job():
        name = generator.choice(sorted(cluster.views))
        if name not in loop.planned_jobs and generator.random() < 0.3:
            change_decision(name)
            loop.evaluate_job(name, None, cluster.now_s + 0.75)
            evaluated_names.append(name)

    def plan_verified_cycle(*arguments, **options):
        plan = ControlLoop.plan_cycle(loop, *arguments, **options)
        assert {action.job for action in plan.rescales} <= loop.planned_jobs
        for action in plan.rescales:
            sizes = len(cluster.get_slots(action.job)), loop.jobs[action.job].decision.groups["events"].parallelism
            assert min(sizes) <= len(action.placement["events"]) <= max(sizes)
        return plan

    loop.plan_cycle, cluster.yield_control = plan_verified_cycle, evaluate_random_job
    for _ in range(4 * STARTUP_S):
        change_decision(generator.choice(sorted(cluster.views)))
        if generator.random() < 0.1:
            node = cluster.nodes[generator.choice(sorted(cluster.nodes))]
            cluster.nodes[node.node_id] = replace(node, is_draining=True)
        cluster.run_cycles(1)
    cluster.yield_control = lambda: None
    cluster.run_cycles(6 * STARTUP_S)
    assert not cluster.errors and len(evaluated_names) > 10
    for name, job in loop.jobs.items():
        assert len(cluster.get_slots(name)) == cluster.decisions[name][0].parallelism
        footprints = {key: each for key in cluster.nodes if (each := loop.get_node_footprints(key).get(name))}
        assert footprints == job.get_footprints({})
