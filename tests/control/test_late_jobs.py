"""The order in which late jobs get capacity, and the moves that they do not wait for."""

import pytest

from streamscale.autoscaler.decision import Headroom
from streamscale.graph.assignment import Slot
from streamscale.scenario.simulator.run import Simulation
from streamscale.scheduler.demand import GroupDemand, NodeResources
from streamscale.scheduler.recovery import place_lost_subtasks
from tests.support.expectations import get_report_value, simulate_report
from tests.support.fake_cluster import STARTUP_S, FakeCluster, start_cluster
from tests.support.scenarios import build_event, build_operator, create_scenario


def set_late(cluster, name):
    cluster.loop.jobs[name].autoscaler.observe_freshness(cluster.now_s, 20)


def set_backlog(cluster, name, count, utilization):
    """The job asks for count subtasks, of which it needs the added ones only for its backlog."""
    current = len(cluster.get_slots(name))
    fields = {"steady_parallelism": current, "drain_slots": count - current, "interim_slots": current}
    cluster.set_decision(name, count, count, utilization=utilization, load_slots=utilization * current, **fields)
    set_late(cluster, name)


def receive_nodes(cluster, wait_s):
    """Two of the starting nodes are ready after wait_s, and the others a second later."""
    node_ids = [key for key, node in cluster.nodes.items() if not node.is_ready]
    for hung_ids, duration_s in ((node_ids, wait_s - 1), (node_ids[2:], 1), ((), 1)):
        cluster.hung_node_ids = set(hung_ids)
        cluster.run_cycles(duration_s)


@pytest.mark.parametrize(
    ("is_late", "count", "expected_count"), [(True, 66, 66), (False, 66, 64), (True, 200, 198), (False, 200, 198)]
)
def test_late_job_gets_its_lost_workers_back_at_once_if_it_then_catches_up_faster(is_late, count, expected_count):
    cluster, load_slots = FakeCluster(max_nodes=120, min_spare_slots=10), 0.865 * count
    cluster.submit_job("job", count, 0.985 * count)
    job = cluster.loop.jobs["job"]
    job.autoscaler.get_headroom = lambda: Headroom(0.88)
    cluster.set_decision("job", count, 0.985 * count, load_slots=load_slots, utilization=0.865)
    cluster.run_cycles(30)
    slots = cluster.get_slots("job")
    lost_slots = {slot for slot in slots if slot.node_id == slots[0].node_id}
    del cluster.nodes[slots[0].node_id]
    survivors = {slot.node_id: NodeResources(2, 0.27, 2**30, 1000) for slot in slots if slot not in lost_slots}
    recovered = place_lost_subtasks(job.current, lost_slots, {"events": GroupDemand(count, load_slots)}, survivors)
    cluster.set_view(cluster.views["job"], placement=recovered.placement, shares=recovered.shares, generation=9)
    if is_late:
        set_late(cluster, "job")
    cluster.run_cycles(2)
    assert len(set(cluster.get_slots("job"))) == expected_count
    cluster.run_cycles(30)
    assert len(set(cluster.get_slots("job"))) == count


def test_fresh_job_moves_no_state_for_a_lost_node_unless_it_gains_a_worker(tmp_path):
    operators = [
        build_operator(name, "keyed", f"{upstream}:hash", cost_us=cost_us, state_bytes_per_key=5000, preload_state=True)
        for name, upstream, cost_us in [("first", "events", 800), ("second", "first", 500), ("third", "second", 400)]
    ]
    scenario = create_scenario(
        tmp_path,
        duration_s=160,
        target_utilization=0.7,
        cluster={"max_nodes": 18, "slots_per_node": 4, "node_startup_s": 600},
        source={"peak_rate": 28_000, "key_count": 1_000_000},
        job={"key_groups": 4096, "operators": [*operators, build_operator("store", "sink", "third:forward")]},
        events=[build_event(60, "wipe", "node")],
    )
    run = Simulation(scenario).run_to_end()
    assert run.freshness_s.max() < 5
    assert [rescale.reason for rescale in run.rescales if rescale.decided_s > 60] == []


@pytest.mark.parametrize("delay_s", [0, 4])
def test_scale_up_waits_for_the_rest_of_a_batch_of_nodes(delay_s):
    cluster = start_cluster({"job": (4, 3.6)}, max_nodes=20)
    cluster.rescales.clear()
    cluster.set_decision("job", 24, 21.6, utilization=4)
    set_late(cluster, "job")
    cluster.run_cycles(1)
    receive_nodes(cluster, STARTUP_S + delay_s)
    assert [len(action.placement["events"]) for action in cluster.rescales] == [24]


def test_new_slots_go_to_the_job_that_catches_up_slowest():
    cluster = start_cluster({"early": (2, 1.8), "slow": (2, 1.8)}, max_nodes=20)
    set_backlog(cluster, "early", 4, utilization=0.5)
    cluster.run_cycles(STARTUP_S // 2)
    set_backlog(cluster, "slow", 4, utilization=0.9)
    cluster.run_cycles(STARTUP_S // 2 + 1)
    assert [len(cluster.get_slots(name)) for name in ("early", "slow")] == [2, 4]


def test_migration_to_the_first_new_nodes_does_not_delay_the_scale_up_for_a_backlog():
    cluster = start_cluster({"job": (6, 5.4)}, max_nodes=20)
    slots = cluster.get_slots("job")
    survivors = [slot for slot in slots if slot.node_id != slots[0].node_id]
    cluster.nodes = {key: node for key, node in cluster.nodes.items() if Slot(key, 0) in survivors}
    cluster.set_view(cluster.views["job"], placement={"events": (*survivors, *survivors[:2])}, generation=9)
    cluster.run_cycles(STARTUP_S // 2)
    cluster.rescales.clear()
    set_backlog(cluster, "job", 18, utilization=0.7)
    cluster.run_cycles(1)
    receive_nodes(cluster, STARTUP_S)
    assert [(action.cause, len(set(action.placement["events"]))) for action in cluster.rescales] == [("policy", 18)]


def test_survivors_are_levelled_as_soon_as_the_job_runs_again():
    cluster = start_cluster({"job": (8, 7.2)}, max_nodes=20)
    slots = cluster.get_slots("job")
    survivors = [slot for slot in slots if slot.node_id != slots[0].node_id]
    cluster.nodes = {key: node for key, node in cluster.nodes.items() if Slot(key, 0) in survivors}
    placement, shares = {"events": (*survivors, *[survivors[0]] * 2)}, {"events": (1 / 8,) * 8}
    cluster.set_view(cluster.views["job"], placement=placement, shares=shares, is_running=False)
    cluster.rescales.clear()
    cluster.run_cycles(1)
    cluster.set_view(cluster.views["job"], is_running=True)
    cluster.run_cycles(2)
    assert [action.cause for action in cluster.rescales][:1] == ["overload"]


def test_ready_nodes_are_kept_for_one_start_up_after_a_loss():
    cluster = start_cluster({"job": (12, 10.8)})
    lost_id = cluster.get_slots("job")[-1].node_id
    cluster.set_decision("job", 4, 3.6)
    del cluster.nodes[lost_id]
    cluster.run_cycles(STARTUP_S // 2)
    kept_count = len(cluster.nodes)
    cluster.run_cycles(2 * STARTUP_S)
    assert (kept_count, len(cluster.nodes)) == (4, 2)


@pytest.mark.parametrize(("loss_count", "expected_count"), [(1, 4), (2, 12)])
def test_job_does_not_scale_down_during_a_wave_of_losses(loss_count, expected_count):
    cluster = start_cluster({"job": (12, 6.0)})
    for generation in range(5, 5 + loss_count):
        slots = cluster.get_slots("job")
        survivors = [slot for slot in slots if slot.node_id != slots[-1].node_id]
        del cluster.nodes[slots[-1].node_id]
        placement = {"events": (*survivors, *survivors)[:12]}
        cluster.set_view(cluster.views["job"], placement=placement, shares={}, generation=generation)
    cluster.set_decision("job", 4, 3.6)
    cluster.run_cycles(STARTUP_S // 2)
    assert len(cluster.get_slots("job")) == expected_count
    cluster.run_cycles(STARTUP_S)
    assert len(cluster.get_slots("job")) == 4


def test_jobs_that_catch_up_leave_their_slots_to_those_that_wait(tmp_path):
    """Each job gets a minute of backlog, and the first nodes arrive a minute later."""
    scenario = create_scenario(
        tmp_path,
        duration_s=300,
        target_utilization=0.9,
        cluster={"max_nodes": 40, "slots_per_node": 4, "node_startup_s": 60},
        job={"count": 24, "rate_spread": 0.9},
        source={"peak_rate": 72},
        counter={"cost_us": 5400},
        events=[build_event(40, "add_backlog", "events", 60 * 72)],
    )
    report = simulate_report(scenario)
    assert get_report_value(report, "over_target_s") <= 90
