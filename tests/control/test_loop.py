"""The control loop with scripted decisions. tests/scenario/simulator runs it with the real policy."""

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.decision import Headroom
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics
from streamscale.autoscaler.settings import Bounds, JobSettings, Period
from streamscale.autoscaler.work import GroupWork
from streamscale.control.loop import ControlLoop
from streamscale.control.node_speeds import SavedSpeeds
from streamscale.control.views import ClusterSettings, JobView, NodeView
from streamscale.graph.assignment import Slot, get_node_ids
from streamscale.scheduler.demand import (
    GroupDemand,
    NodeResources,
    WeightedPlacement,
    compute_peak_worker_load,
)
from streamscale.scheduler.recovery import place_lost_subtasks
from tests.support.fake_cluster import CAPACITY, GRAPH, STARTUP_S, FakeCluster, start_cluster
from tests.support.reported_jobs import GRAPH as STATEFUL_GRAPH


def test_nodes_follow_a_job_up_and_down():
    cluster = start_cluster({"job": (4, 3.6)})
    cluster.set_decision("job", 8, 7.2)
    cluster.run_cycles(STARTUP_S + 1)
    assert (len(cluster.get_slots("job")), cluster.request_count) == (8, 4)
    cluster.set_decision("job", 2, 1.8)
    cluster.run_cycles(STARTUP_S + 1)
    assert (len(cluster.nodes), len(cluster.rescales)) == (1, 2)


def test_urgent_scale_up_uses_ready_slots_before_new_nodes():
    cluster = start_cluster({"job": (3, 2.7)})
    cluster.loop.settings = replace(cluster.loop.settings, node_startup_s=120)
    cluster.set_decision("job", 8, 7.2, utilization=1.8)
    cluster.run_cycles(STARTUP_S + 3)
    assert [len(action.placement["events"]) for action in cluster.rescales] == [4, 8]


def test_starts_beyond_the_limit_wait_for_the_next_cycle_and_keep_their_nodes():
    cluster = FakeCluster()
    for name in "abcde":
        cluster.submit_job(name, 2, 1.8)
    nodes = [NodeView(f"n{index}", CAPACITY, True) for index in range(6)]
    plans = [cluster.loop.plan_cycle(nodes, now_s, max_start_count=2) for now_s in range(3)]
    assert [(len(plan.starts), len(plan.released_node_ids)) for plan in plans] == [(2, 0), (2, 0), (1, 1)]


def test_nodes_for_starts_beyond_the_limit_are_requested_once_and_without_delay():
    cluster = FakeCluster()
    for name in "abcde":
        cluster.submit_job(name, 2, 2.0)
    assert cluster.loop.plan_cycle([], 0, max_start_count=2).node_request_count == 5
    nodes = [NodeView(f"n{index}", CAPACITY, False) for index in range(5)]
    assert cluster.loop.plan_cycle(nodes, 1, max_start_count=2).node_request_count == 0


def test_failed_and_hung_requests_are_replaced():
    cluster = FakeCluster()
    cluster.hung_node_ids = {"n1"}
    cluster.submit_job("job", 2, 1.8)
    cluster.run_cycles(2)
    del cluster.nodes["n0"]
    cluster.run_cycles(120)
    assert list(cluster.nodes) == ["n2"]
    assert cluster.get_slots("job")[0].node_id == "n2"


def test_empty_node_is_kept_for_its_minimum_billing_time():
    cluster = start_cluster({"job": (4, 3.6)}, min_billing_s=100)
    cluster.set_decision("job", 1, 0.5)
    cluster.run_cycles(60)
    assert len(cluster.nodes) == 2
    cluster.run_cycles(20)
    assert len(cluster.nodes) == 1


def test_small_jobs_are_spread_and_consolidated_without_moving_back():
    names = [f"job{index}" for index in range(20)]
    cluster = start_cluster(dict.fromkeys(names, (1, 0.1)))
    for reserved_slots, expected_node_count in ((0.1, 1), (0.38, 4), (0.09, 1)):
        for name in names:
            cluster.set_decision(name, 1, reserved_slots)
        cluster.run_cycles(1000)
        assert len(cluster.nodes) == expected_node_count
    assert len(cluster.rescales) == 30


def test_consolidation_waits_until_jobs_have_caught_up():
    cluster = start_cluster({"first": (2, 1.9), "second": (2, 1.9)})
    for name in cluster.views:
        cluster.set_decision(name, 2, 0.2)
    for is_catching_up, expected_node_count in ((True, 2), (False, 1)):
        cluster.is_catching_up = is_catching_up
        cluster.run_cycles(2000)
        assert len(cluster.nodes) == expected_node_count


def test_job_with_incomplete_metrics_is_not_moved():
    cluster = start_cluster({"first": (2, 1.9), "second": (2, 1.9)})
    for name in cluster.views:
        cluster.set_decision(name, 2, 0.2, deferral="incomplete_metrics")
    cluster.run_cycles(1000)
    assert not cluster.rescales
    assert [decision.deferral for _, decision in cluster.recorded] == ["incomplete_metrics"] * 2


def test_idle_jobs_keep_their_reservations_while_paused_and_just_after():
    cluster = start_cluster({"first": (2, 1.8), "second": (2, 1.8)})
    for paused, cycle_count in ((True, 2000), (False, 500)):
        for name, view in cluster.views.items():
            cluster.set_decision(name, 2, 0.0)
            cluster.set_view(view, settings=JobSettings(paused=paused))
        cluster.run_cycles(cycle_count)
    assert not cluster.rescales
    cluster.run_cycles(500)
    assert len(cluster.nodes) == 1


@pytest.mark.parametrize(("max_nodes", "expected_paused_slots"), [(3, 0.2), (5, 4.0)])
def test_paused_job_gives_up_unused_slots_only_to_a_job_that_has_no_others(max_nodes, expected_paused_slots):
    cluster = start_cluster({"paused": (4, 4.0), "growing": (2, 1.8)}, max_nodes=max_nodes)
    cluster.set_view(cluster.views["paused"], settings=JobSettings(paused=True))
    cluster.set_decision("paused", 4, 0.2)
    cluster.run_cycles(1000)
    cluster.set_decision("growing", 6, 5.4)
    cluster.run_cycles(STARTUP_S + 2)
    assert (len(set(cluster.get_slots("paused"))), len(set(cluster.get_slots("growing")))) == (4, 6)
    assert cluster.loop.jobs["paused"].demand["events"].reserved_slots == expected_paused_slots


def test_scale_up_into_a_paused_jobs_slots_takes_one_cycle_and_one_rescale():
    cluster = start_cluster({"paused": (3, 3.0), "growing": (2, 1.8)}, max_nodes=3)
    cluster.set_view(cluster.views["paused"], settings=JobSettings(paused=True))
    cluster.set_decision("paused", 3, 0.15)
    cluster.run_cycles(10)
    cluster.set_decision("growing", 6, 5.4)
    cluster.run_cycles(1)
    assert [len(action.placement["events"]) for action in cluster.rescales] == [6]


def test_draining_node_is_replaced_and_released():
    cluster = start_cluster({"first": (1, 0.5), "second": (1, 0.0)})
    cluster.nodes["n0"] = replace(cluster.nodes["n0"], is_draining=True)
    cluster.run_cycles(STARTUP_S + 3)
    assert list(cluster.nodes) == ["n1"]


def test_growing_state_is_moved_before_the_disk_is_full():
    cluster = start_cluster({"first": (1, 0.1, 300), "second": (1, 0.1, 300)})
    cluster.set_decision("first", 1, 0.1, state_bytes=640)
    cluster.run_cycles(STARTUP_S + 2)
    assert [action.job for action in cluster.rescales] == ["second"]


def test_full_cluster_applies_what_fits_and_reports_the_rest():
    cluster = start_cluster({"job": (2, 1.8)}, max_nodes=3)
    cluster.set_decision("job", 12, 11.0)
    cluster.run_cycles(100)
    assert (len(cluster.get_slots("job")), len(cluster.rescales)) == (6, 1)
    outcomes = [(decision.action, decision.refusal) for _, decision in cluster.recorded]
    assert sorted(outcomes) == [("refuse", "cluster_capacity"), ("rescale", "cluster_capacity")]


def test_partial_scale_up_requests_its_node_once_and_leaves_the_decision_unchanged():
    cluster = start_cluster({"job": (2, 1.8)}, max_nodes=2)
    cluster.set_decision("job", 12, 11.0)
    cluster.run_cycles(STARTUP_S + 5)
    assert (len(cluster.get_slots("job")), cluster.request_count) == (4, 2)
    outcome = cluster.loop.get_outcome("job")
    assert (outcome.action, outcome.refusal) == ("refuse", "cluster_capacity")
    assert (outcome.decision.action, outcome.decision.refusal) == ("rescale", None)


def test_job_with_unreadable_saved_state_is_managed():
    loop = ControlLoop(ClusterSettings(CAPACITY, 1))
    loop.update_job(JobView("job", GRAPH, JobSettings()), 0, b'{"models": nul')
    assert [action.job for action in loop.plan_cycle([NodeView("n0", CAPACITY, True)], 0).starts] == ["job"]


def test_scale_up_takes_spare_slots_at_once_and_the_pool_is_refilled():
    cluster = start_cluster({"job": (2, 1.8)}, min_spare_slots=4)
    assert (len(cluster.nodes), cluster.loop.spare_status.ready_slots) == (3, 4)
    cluster.set_decision("job", 6, 5.4)
    cluster.run_cycles(1)
    status = cluster.loop.spare_status
    assert (len(cluster.get_slots("job")), status.ready_slots) == (6, 0)
    assert status.starting_slots >= 4


def test_spare_slots_do_not_exceed_max_nodes_or_block_a_job():
    cluster = start_cluster({"job": (2, 1.8)}, max_nodes=2, min_spare_slots=100)
    cluster.submit_job("new", 2, 1.8)
    cluster.run_cycles(1)
    assert (len(cluster.get_slots("new")), cluster.request_count) == (2, 2)


def test_backlog_gives_up_capacity_that_another_job_needs_to_stay_fresh():
    cluster = start_cluster({"lagging": (2, 1.8), "fresh": (2, 1.8)}, max_nodes=4)
    cluster.set_decision("lagging", 6, 6.0, steady_parallelism=2, drain_slots=4.2)
    cluster.run_cycles(STARTUP_S + 2)
    assert len(cluster.get_slots("lagging")) == 6
    cluster.set_decision("fresh", 5, 4.5)
    cluster.run_cycles(10)
    assert (len(cluster.get_slots("lagging")), len(cluster.get_slots("fresh"))) == (2, 5)


def test_job_larger_than_the_cluster_runs_on_every_slot_and_follows_new_bounds():
    cluster = start_cluster({"job": (5, 5.0)}, max_nodes=2)
    assert len(set(cluster.get_slots("job"))) == 4
    cluster.set_view(cluster.views["job"], settings=JobSettings(bounds={"events": Bounds(min_parallelism=8)}))
    cluster.set_decision("job", 8, 5.0)
    cluster.run_cycles(100)
    assert (len(cluster.get_slots("job")), len(set(cluster.get_slots("job"))), len(cluster.rescales)) == (8, 4, 1)


@pytest.mark.parametrize(("requested", "expected"), [(3, 3), (1000, 64)])
def test_manual_rescale_is_applied_within_bounds(requested, expected):
    cluster = start_cluster({"job": (2, 1.0)})
    cluster.set_view(cluster.views["job"], manual_parallelism={"events": requested})
    cluster.run_cycles(STARTUP_S + 1)
    assert (cluster.rescales[0].cause, len(cluster.get_slots("job"))) == ("manual", expected)


@pytest.mark.parametrize("advisory", [False, True])
def test_manual_rescale_whose_state_does_not_fit_is_refused_once(advisory):
    cluster = start_cluster({"job": (2, 1.0, 1400)})
    cluster.set_decision("job", 2, 1.0, state_bytes=1400, recommended_parallelism=3 if advisory else 2)
    cluster.set_view(cluster.views["job"], settings=JobSettings(advisory=advisory), manual_parallelism={"events": 1})
    cluster.run_cycles(30)
    assert not cluster.rescales
    assert [(decision.refusal, "manual" in decision.reason) for _, decision in cluster.recorded] == [
        ("state_fit", True)
    ]


def test_no_second_rescale_while_one_is_in_flight():
    cluster = start_cluster({"job": (4, 3.6)})
    cluster.set_decision("job", 1, 0.9)
    plans = []
    for now_s in range(100, 110):
        cluster.loop.evaluate_job("job", None, now_s)
        plans.append(cluster.loop.plan_cycle(list(cluster.nodes.values()), now_s))
    assert [len(plan.rescales) for plan in plans] == [1] + [0] * 9
    assert not any(plan.released_node_ids for plan in plans)


def test_aborted_rescales_are_retried_with_back_off():
    cluster = start_cluster({"job": (2, 1.8)})
    cluster.aborts_rescales = True
    cluster.set_decision("job", 1, 0.9)
    cluster.run_cycles(100)
    assert 3 <= len(cluster.rescales) <= 7


def test_job_without_any_live_node_gets_a_new_one():
    cluster = start_cluster({"job": (2, 1.8)})
    cluster.nodes.clear()
    cluster.set_view(cluster.views["job"], is_running=False)
    cluster.run_cycles(50)
    assert list(cluster.nodes) == ["n1"]


def test_exception_in_one_job_does_not_affect_another():
    cluster = start_cluster({"broken": (1, 0.5), "healthy": (1, 0.5)})
    del cluster.decisions["broken"]
    cluster.set_decision("healthy", 2, 1.2)
    cluster.run_cycles(1)
    assert len(cluster.get_slots("healthy")) == 2
    assert list(cluster.errors) == ["broken"]
    assert "KeyError" in cluster.errors["broken"]


def test_new_overloaded_job_is_not_migrated_before_its_first_scale_up():
    cluster = FakeCluster(min_nodes=2)
    for name in ("first", "second"):
        cluster.submit_job(name, 1, 0.6)
    cluster.run_cycles(30)
    cluster.submit_job("new", 1, 0.1)
    cluster.set_decision("new", 1, 0.1)
    cluster.run_cycles(1)
    assert len({cluster.get_slots(name)[0].node_id for name in cluster.views}) == 1
    for name in ("first", "second"):
        cluster.set_decision(name, 1, 0.97)
    cluster.set_decision("new", 1, 1.0, utilization=1.2)
    cluster.run_cycles(2)
    assert cluster.rescales
    assert cluster.views["new"].generation == 1


def test_slow_node_withdraws_a_long_scale_down_and_sheds_its_load_first():
    cluster = start_cluster({"job": (12, 11.4)})
    cluster.set_decision("job", 10, 9.5)
    view, nodes = cluster.views["job"], list(cluster.nodes.values())
    slots = cluster.get_slots("job")

    def plan_with_slow_node(now_s):
        factors = {slot: 2 if slot.node_id == "n0" else 1 for slot in slots}
        work = [
            GroupWork(slot, "events", now_s, 100 * now_s, 0.48 * now_s * factor, 0.48 * now_s, 0)
            for slot, factor in factors.items()
        ]
        cluster.loop.evaluate_job("job", JobMetrics(now_s, 1, view.generation, {}, work=work), now_s)
        return cluster.loop.plan_cycle(nodes, now_s)

    assert [action.cause for action in plan_with_slow_node(100).rescales] == ["policy"]
    withdrawal_times_s = [now_s for now_s in range(101, 106) if plan_with_slow_node(now_s).withdrawn_jobs == ["job"]]
    assert withdrawal_times_s == [103, 104, 105]
    cluster.loop.update_job(view, 106)
    [action] = plan_with_slow_node(106).rescales
    assert (action.cause, action.reason) == ("overload", "Node n0 runs at 50% of normal speed.")


@pytest.mark.parametrize(("off_core_s", "core_wait_s", "is_withdrawn"), [(0.15, 0.45, False), (0.5, 0.05, True)])
def test_only_a_slowdown_that_its_own_transfer_does_not_explain_withdraws_a_rescale(
    monkeypatch, off_core_s, core_wait_s, is_withdrawn
):
    cluster = start_cluster({"job": (12, 11.4)})
    cluster.set_decision("job", 10, 9.5, state_bytes=600)
    monkeypatch.setattr("streamscale.control.transfers.SMALL_STATE_BYTES", 1)
    slots, withdrawn_jobs = cluster.get_slots("job"), []
    for now_s in range(100, 115):
        work = [
            GroupWork(slot, "events", now_s, 100 * now_s, *(now_s * time_s for time_s in times_s))
            for slot in slots
            for times_s in [(0.4 + off_core_s, 0.4, core_wait_s) if slot.node_id == "n0" else (0.4, 0.4, 0)]
        ]
        cluster.loop.evaluate_job("job", JobMetrics(now_s, 1, cluster.views["job"].generation, {}, work=work), now_s)
        withdrawn_jobs += cluster.loop.plan_cycle(list(cluster.nodes.values()), now_s).withdrawn_jobs
    assert cluster.loop.jobs["job"].view.pending_placement
    assert bool(withdrawn_jobs) == (cluster.loop.get_node_speed("n0") < 1) == is_withdrawn


@pytest.mark.parametrize("min_spare_slots", [0, 2])
def test_wide_job_leaves_a_slow_node_in_one_move(min_spare_slots):
    cluster = start_cluster({"job": (48, 47)}, max_nodes=30, min_spare_slots=min_spare_slots)
    other_slots = {slot for slot in cluster.get_slots("job") if slot.node_id != "n0"}
    cluster.loop.node_speeds.restore_speeds(SavedSpeeds({"n0": 0.6}, {}), cluster.now_s)
    cluster.run_cycles(1)
    [action] = cluster.rescales
    assert other_slots <= set(action.placement["events"])
    assert "n0" not in get_node_ids(action.placement)
    assert action.node_speeds == {"n0": 0.6}


def test_job_at_its_maximum_parallelism_on_a_full_cluster_is_levelled_within_seconds():
    cluster = start_cluster({"job": (16, 16)}, max_nodes=8)
    cluster.set_decision("job", 16, 16, load_slots=16 * 0.9)
    cluster.loop.node_speeds.restore_speeds(SavedSpeeds({"n0": 0.94}, {}), cluster.now_s)
    cluster.run_cycles(3)
    [action] = cluster.rescales
    weighted = WeightedPlacement(action.placement, action.shares)
    assert compute_peak_worker_load(weighted, action.demand, action.node_speeds) < 1.015


@pytest.mark.parametrize(("utilization", "expected_jobs"), [(0.9, []), (1.2, ["job"])])
def test_long_scale_down_is_withdrawn_if_the_job_saturates_meanwhile(utilization, expected_jobs):
    cluster = start_cluster({"job": (12, 11.4)})
    for now_s, decided_utilization in ((100, 0.6), (110, utilization)):
        cluster.set_decision("job", 10, 9.5, utilization=decided_utilization)
        cluster.loop.evaluate_job("job", None, now_s)
        plan = cluster.loop.plan_cycle(list(cluster.nodes.values()), now_s)
    assert plan.withdrawn_jobs == expected_jobs


def test_terminating_node_is_emptied_before_its_replacement_is_ready():
    cluster = start_cluster({"job": (10, 9.5)})
    cluster.nodes["n0"] = replace(cluster.nodes["n0"], is_terminating=True)
    cluster.run_cycles(1)
    assert sorted(cluster.nodes) == ["n1", "n2", "n3", "n4", "n5"]
    cluster.run_cycles(STARTUP_S + 1)
    assert len(set(cluster.get_slots("job"))) == 10


@pytest.mark.parametrize(
    "settings",
    [
        JobSettings(paused=True),
        JobSettings(advisory=True),
        JobSettings(no_scale_down_periods=(Period(start_s=0, end_s=1000),)),
    ],
    ids=["paused", "advisory", "no_scale_down"],
)
def test_full_cluster_takes_no_subtasks_from_a_job_that_may_not_be_scaled_down(settings):
    cluster = start_cluster({"lagging": (6, 6.0), "fresh": (2, 1.8)}, max_nodes=4)
    cluster.set_view(cluster.views["lagging"], settings=settings)
    cluster.set_decision("lagging", 6, 6.0, steady_parallelism=2, drain_slots=4.2)
    cluster.set_decision("fresh", 5, 4.5)
    cluster.run_cycles(10)
    assert (len(cluster.get_slots("lagging")), cluster.errors) == (6, {})


def test_shortage_of_a_removed_job_does_not_deny_a_backlog_its_subtasks():
    cluster = start_cluster({"lagging": (2, 1.8), "large": (2, 1.8)}, max_nodes=4)
    cluster.set_decision("large", 20, 18.0)
    cluster.run_cycles(2 * STARTUP_S)
    cluster.loop.remove_job(cluster.views.pop("large").name)
    cluster.set_decision("lagging", 6, 6.0, steady_parallelism=2, drain_slots=4.2)
    cluster.run_cycles(2 * STARTUP_S)
    assert len(cluster.get_slots("lagging")) == 6


def test_ended_shortage_does_not_deny_a_backlog_its_subtasks():
    cluster = start_cluster({"lagging": (2, 1.8), "large": (2, 1.8)}, max_nodes=4)
    for count in (20, 2):
        cluster.set_decision("large", count, 0.9 * count)
        cluster.run_cycles(120)
    cluster.set_decision("lagging", 6, 6.0, steady_parallelism=2, drain_slots=4.2)
    cluster.run_cycles(2 * STARTUP_S)
    assert len(cluster.get_slots("lagging")) == 6


def test_backfill_gets_its_subtasks_back_only_a_reversal_window_after_a_shortage():
    cluster = start_cluster({"lagging": (2, 1.8), "large": (2, 1.8)}, max_nodes=4)
    cluster.loop.jobs["lagging"].autoscaler.is_backfilling = lambda: True
    for count in (20, 2):
        cluster.set_decision("large", count, 0.9 * count)
        cluster.run_cycles(120)
    cluster.set_decision("lagging", 6, 6.0, steady_parallelism=2, drain_slots=4.2)
    cluster.run_cycles(500)
    assert len(cluster.get_slots("lagging")) == 2
    cluster.run_cycles(150)
    assert len(cluster.get_slots("lagging")) == 6


def test_backlog_gets_the_free_slots_back_less_and_less_often_while_another_job_grows():
    cluster = start_cluster({"lagging": (22, 22.0), "fresh": (2, 1.8)}, max_nodes=12, min_nodes=12)
    cluster.set_decision("lagging", 22, 22.0, steady_parallelism=2, drain_slots=20.2)
    for count in range(3, 9):
        cluster.set_decision("fresh", count, 0.9 * count)
        cluster.run_cycles(10)
        assert len(cluster.get_slots("fresh")) == count
        cluster.run_cycles(35)
    counts = [len(action.placement["events"]) for action in cluster.rescales if action.job == "lagging"]
    assert 1 <= counts.count(2) <= 3  # of six growths


def test_reclaimed_subtasks_return_as_far_as_the_cluster_has_capacity_for_them():
    cluster = start_cluster({"lagging": (6, 6.0), "fresh": (2, 1.8)}, max_nodes=4)
    cluster.set_decision("lagging", 6, 6.0, steady_parallelism=2, drain_slots=4.2)
    cluster.set_decision("fresh", 3, 2.7)
    cluster.run_cycles(200)
    assert (len(cluster.get_slots("lagging")), len(cluster.get_slots("fresh")), len(cluster.rescales)) == (5, 3, 3)
    cluster.loop.settings = replace(cluster.loop.settings, max_nodes=6)
    cluster.run_cycles(2 * STARTUP_S)
    assert len(cluster.get_slots("lagging")) == 6


def test_only_changes_that_a_user_requires_are_marked_as_required():
    cluster = start_cluster({"job": (2, 1.8), "other": (1, 0.9)}, max_nodes=2)
    cluster.set_decision("job", 3, 2.7)
    cluster.run_cycles(5)
    cluster.set_view(cluster.views["job"], settings=JobSettings(bounds={"events": Bounds(min_parallelism=6)}))
    cluster.set_decision("job", 6, 5.0)
    cluster.run_cycles(1)
    assert [action.is_required for action in cluster.rescales if action.cause == "policy"] == [False, True]


@pytest.mark.parametrize(("disk_bytes", "expected_parallelism"), [(400, 3), (4000, 1)])
def test_policy_fits_state_to_the_disks_that_hold_it(disk_bytes, expected_parallelism):
    """A new leader creates its jobs before it knows any node, and its settings describe only the next node."""
    loop = ControlLoop(ClusterSettings(replace(CAPACITY, disk_bytes=700), 10))
    placement = dict.fromkeys(STATEFUL_GRAPH.groups, (Slot("a", 0),))
    loop.update_job(JobView("job", STATEFUL_GRAPH, JobSettings(), placement), 0)
    for now_s in range(1, 20):
        loop.plan_cycle([NodeView("a", replace(CAPACITY, disk_bytes=disk_bytes), True)], now_s)
        sample = OperatorMetrics(1, now_s, now_s / 100, records_in=now_s, records_out=now_s, records_arrived=now_s)
        operators = {"events": sample, "count": replace(sample, state_bytes=1000), "output": sample}
        loop.evaluate_job("job", JobMetrics(now_s, 1, 0, operators), now_s)
    assert loop.jobs["job"].decision.groups["count"].parallelism == expected_parallelism


def test_pending_job_fits_its_state_to_the_current_node_capacity():
    loop = ControlLoop(ClusterSettings(replace(CAPACITY, disk_bytes=10**9), 10))
    loop.update_job(JobView("job", STATEFUL_GRAPH, JobSettings(), state_bytes={"count": 2000}), 0)
    loop.settings = ClusterSettings(CAPACITY, 10)
    assert loop.plan_cycle([], 0).node_request_count == 3


def test_scale_down_is_refused_if_large_key_groups_would_not_fit():
    loop = ControlLoop(ClusterSettings(CAPACITY, 10))
    placement = {"events": (Slot("a", 0),), "count": tuple(Slot(node_id, 0) for node_id in "abcd")}
    loop.update_job(JobView("job", STATEFUL_GRAPH, JobSettings(), placement), 0)
    for now_s in range(1, 2000, 4):
        sample = OperatorMetrics(1, now_s, now_s / 100, records_in=now_s, records_out=now_s, records_arrived=now_s)
        output = replace(sample, subtask_count=4, elapsed_s=4 * now_s)
        operators = {
            "events": sample,
            "count": replace(output, state_bytes=2200, state_parallelism=4),
            "output": output,
        }
        loop.evaluate_job("job", JobMetrics(now_s, 1, 0, operators), now_s)
    decision = loop.jobs["job"].decision
    assert (decision.groups["count"].parallelism, decision.refusal) == (4, "state_fit")


@pytest.mark.parametrize("parallelism", [1, 4, 6])
def test_start_gives_each_large_key_group_a_disk(parallelism):
    cluster = FakeCluster(max_nodes=3)
    cluster.submit_job("job", parallelism, 0.5, state_bytes=1500)
    cluster.set_decision("job", max(3, parallelism), 0.5, state_bytes=1500)
    cluster.set_view(cluster.views["job"], large_key_group_bytes={"events": [500] * 3})
    cluster.run_cycles(STARTUP_S + 2)
    assert len(get_node_ids(cluster.views["job"].placement)) == 3


def test_move_off_a_slow_node_is_not_withdrawn_for_the_saturation_that_it_relieves():
    cluster = start_cluster({"job": (48, 47)}, max_nodes=30, min_spare_slots=2)
    cluster.loop.node_speeds.restore_speeds(SavedSpeeds({"n0": 0.6}, {}), 100)
    plans = []
    for now_s, utilization in ((100, 0.75), (110, 1.2)):
        cluster.set_decision("job", 48, 47, utilization=utilization)
        cluster.loop.evaluate_job("job", None, now_s)
        plans.append(cluster.loop.plan_cycle(list(cluster.nodes.values()), now_s))
    assert [(len(plan.rescales), plan.withdrawn_jobs) for plan in plans] == [(1, []), (0, [])]


def test_wide_job_takes_spare_slots_after_a_lost_node():
    cluster = FakeCluster(max_nodes=120, min_spare_slots=10)
    cluster.submit_job("job", 200, 197)
    job = cluster.loop.jobs["job"]
    job.autoscaler.get_headroom = lambda: Headroom(0.88)
    cluster.set_decision("job", 200, 197, load_slots=173, utilization=173 / 200)
    cluster.run_cycles(30)
    slots = cluster.get_slots("job")
    lost_slots = {slot for slot in slots if slot.node_id == slots[0].node_id}
    del cluster.nodes[slots[0].node_id]
    survivors = {slot.node_id: NodeResources(2, 0.27, 2**30, 1000) for slot in slots if slot not in lost_slots}
    recovered = place_lost_subtasks(job.current, lost_slots, {"events": GroupDemand(200, 173)}, survivors)
    cluster.set_view(cluster.views["job"], placement=recovered.placement, shares=recovered.shares, generation=9)
    cluster.run_cycles(120)
    assert len(set(cluster.get_slots("job"))) == 200


def test_start_is_not_requested_while_the_disks_cannot_hold_the_large_key_groups():
    cluster = FakeCluster(max_nodes=3)
    cluster.submit_job("job", 4, 0.5, state_bytes=2200)
    cluster.set_view(cluster.views["job"], large_key_group_bytes={"events": [550] * 4})
    cluster.set_view(cluster.views["job"], initial_demand={"events": GroupDemand(6, 0.5, 2200)})
    cluster.run_cycles(3 * STARTUP_S)
    assert (cluster.views["job"].placement, cluster.errors) == (None, {})
