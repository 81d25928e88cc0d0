"""The speed estimator on noisy counters of scripted workers."""

from collections import defaultdict

import pytest

from streamscale.control.node_speeds import NodeSpeeds
from streamscale.scheduler.ledger import SLOW_NODE_SPEED
from tests.support.speed_job import DEEP, ONE_WORKER_PER_NODE, TWO_NODES, WIDE, ScriptedJob, start_job


@pytest.mark.parametrize("groups", [WIDE, DEEP, ONE_WORKER_PER_NODE, TWO_NODES])
def test_half_speed_and_its_end_are_found_within_four_samples(groups):
    job = start_job(groups)
    job.set_node_speed("a", 0.5)
    for duration_s in (4, 300):
        assert job.run_for(duration_s) == {"a": pytest.approx(0.5, abs=0.06)}
    job.set_node_speed("a", 1.0)
    assert job.run_for(4) == {}


def test_nodes_that_differ_from_the_start_are_compared_with_the_median():
    job = ScriptedJob(WIDE)
    job.set_node_speed("a", 0.75)
    job.set_node_speed("c", 1.4)
    assert job.run_for(70) == pytest.approx({"a": 0.75, "c": 1.4}, rel=0.08)


def test_processors_of_nodes_with_one_worker_are_compared_but_none_is_declared_slow():
    job = ScriptedJob(ONE_WORKER_PER_NODE)
    job.cost_factors.update(a0=1.7, c0=0.7)
    assert job.run_for(70) == pytest.approx({"a": SLOW_NODE_SPEED, "c": 1.4}, rel=0.15)
    assert all(job.run_for(1)["a"] >= SLOW_NODE_SPEED for _ in range(100))


@pytest.mark.parametrize("groups", [WIDE, ONE_WORKER_PER_NODE])
@pytest.mark.parametrize("speed", [0.8, 0.88, 1.15])
def test_persistent_small_difference_is_followed(groups, speed):
    job = ScriptedJob(groups)
    job.set_node_speed("a", speed)
    assert job.run_for(120) == {"a": pytest.approx(speed, rel=0.06)}


@pytest.mark.parametrize("groups", [WIDE, ONE_WORKER_PER_NODE])
def test_node_that_alternates_between_speeds_keeps_one_estimate(groups):
    job, estimates = start_job(groups), []
    for speed in 12 * [0.72, 0.87, 0.72, 1.0]:
        job.set_node_speed("a", speed)
        estimates.append(job.run_for(15).get("a", 1.0))
    assert len(set(estimates[12:])) <= 2
    assert 0.72 < estimates[-1] < 0.95


def test_policy_sees_the_cost_at_normal_speed_from_the_first_slow_sample():
    job = start_job(DEEP)
    job.set_node_speed("a", 0.5)
    for _ in range(10):
        previous_s = job.normal_busy_s["group-a0"]
        job.run_for(1)
        assert job.normal_busy_s["group-a0"] - previous_s == pytest.approx(0.63, rel=0.25)


def test_shedding_load_does_not_make_a_node_look_slower():
    job = start_job(WIDE)
    job.set_node_speed("a", 0.5)
    for _ in range(20):
        job.rate_factors["a0"] = job.rate_factors["a1"] = job.run_for(10)["a"] / 2
    assert job.estimator.speeds["a"] > 0.44


@pytest.mark.parametrize("groups", [WIDE, DEEP, ONE_WORKER_PER_NODE])
@pytest.mark.parametrize("factors", ["rate_factors", "cost_factors"])
def test_frequent_or_costly_key_is_not_a_slow_node(groups, factors):
    job = start_job(groups)
    getattr(job, factors)["a0"] = 3
    assert all(job.run_for(1) == {} for _ in range(100))


def test_hot_key_on_every_worker_of_a_node_is_not_a_slow_node():
    job = start_job({"first": "a0 b0 c0", "second": "a1 b1 c1"})
    job.hot_slots = {"a0", "a1"}
    job.cost_factors.update(a0=2, a1=2)
    assert job.run_for(100) == {}


@pytest.mark.parametrize("groups", [WIDE, DEEP, {"first": "a0", "second": "a1"}, {"first": "a0 a1", "second": "b0 b1"}])
def test_higher_cost_of_a_group_or_the_whole_job_is_not_a_slow_node(groups):
    for slots in (next(iter(groups.values())), " ".join(groups.values())):
        job = start_job(groups)
        job.cost_factors.update(dict.fromkeys(slots.split(), 2))
        assert all(job.run_for(1) == {} for _ in range(50))


@pytest.mark.parametrize("groups", [WIDE, DEEP])
def test_throttled_node_is_found_although_one_worker_runs_between_its_stops(groups):
    job = start_job(groups)
    job.speeds["a0"] = job.host_speeds["a"] = 0.5
    assert job.run_for(4) == {"a": pytest.approx(0.5, abs=0.06)}
    job.rate_factors["a0"] = 0.5
    assert job.run_for(100) == {"a": pytest.approx(0.5, abs=0.08)}
    job.speeds["a0"] = job.host_speeds["a"] = 1.0
    assert job.run_for(100) == {}
    assert job.estimator.get_planning_speeds() == {"a": pytest.approx(0.5, abs=0.06)}
    job.run_for(30)
    assert job.estimator.get_planning_speeds() == {}


def test_wait_of_a_group_without_peers_is_a_cost():
    job = start_job(DEEP)
    job.speeds["a0"] = 0.5
    assert all(job.run_for(1) == {} for _ in range(100))


def test_stall_of_two_samples_changes_no_speed():
    job = start_job(WIDE)
    job.set_node_speed("a", 0.1)
    job.run_for(2)
    job.set_node_speed("a", 1.0)
    assert all(job.run_for(1) == {} for _ in range(30))


def test_external_waits_are_no_evidence():
    job = start_job(WIDE)
    job.cpu_fraction = 0.05
    job.cost_factors.update(a0=2, a1=2)
    assert job.run_for(30) == {}


def test_node_is_slow_if_several_waiting_groups_take_longer_there_than_on_other_nodes():
    job = start_job({"first": "a0 b0 c0", "second": "a1 b1 c1"})
    job.cpu_fraction = 0.05
    job.set_node_speed("a", 0.5)
    assert job.run_for(4) == {"a": pytest.approx(0.5, abs=0.06)}
    previous_s = job.normal_busy_s["first"]
    job.run_for(10)
    assert job.normal_busy_s["first"] - previous_s == pytest.approx(10 * 3 * 0.63, rel=0.1)
    job.set_node_speed("a", 1.0)
    assert job.run_for(4) == {}


def test_waiting_workers_do_not_hide_slow_cores():
    computing = ScriptedJob(WIDE)
    waiting = ScriptedJob({f"group-{i}": f"a{i} b{i} c{i}" for i in range(2, 8)}, computing.estimator, "waiting")
    waiting.cpu_fraction = 0.05
    for time_s in range(35):
        computing.set_node_speed("a", 0.5 if time_s >= 30 else 1.0)
        waiting.run_for(1)
        computing.run_for(1)
    assert computing.estimator.speeds == {"a": pytest.approx(0.5, abs=0.06)}


def test_restored_speed_holds_until_the_node_recovers():
    job, successor = start_job(DEEP), ScriptedJob(DEEP)
    for each in (job, successor):
        each.set_node_speed("a", 0.5)
    speeds = job.run_for(10)
    successor.estimator.restore_speeds(job.estimator.export_speeds(), 0)
    assert successor.run_for(1) == successor.run_for(60) == speeds == {"a": pytest.approx(0.5, abs=0.06)}
    successor.set_node_speed("a", 1.0)
    assert successor.run_for(70) == {}


@pytest.mark.parametrize(("workers_per_slot", "expected_speeds"), [(1, {"a": 0.5}), (2, {})])
def test_waits_for_a_core_count_unless_the_placement_causes_them(workers_per_slot, expected_speeds):
    job = start_job(WIDE)
    job.workers_per_slot = workers_per_slot
    job.core_wait_ratios.update(a0=1, a1=1)
    assert job.run_for(10) == pytest.approx(expected_speeds, abs=0.06)


@pytest.mark.parametrize(("core_wait_ratio", "expected_factor"), [(0, 1), (0.07, 1.07), (2, 1.1)])
def test_short_waits_for_a_core_on_every_node_count_as_load(core_wait_ratio, expected_factor):
    job = ScriptedJob(WIDE)
    job.core_wait_ratios = defaultdict(lambda: core_wait_ratio)
    assert job.run_for(100) == {}
    assert job.normal_busy_s["wide"] == pytest.approx(100 * 6 * 0.63 * expected_factor, rel=0.01)


def test_jobs_that_each_run_on_one_node_are_pooled():
    estimator = NodeSpeeds()
    jobs = [ScriptedJob({"only": slot}, estimator, slot) for slot in WIDE["wide"].split()]
    for time_s in range(35):
        for job in jobs:
            job.set_node_speed("a", 0.5 if time_s >= 30 else 1.0)
            job.run_for(1)
    assert estimator.speeds == {"a": pytest.approx(0.5, abs=0.06)}


@pytest.mark.parametrize("groups", [WIDE, ONE_WORKER_PER_NODE])
def test_node_that_starves_its_peers_is_found(groups):
    job = start_job(groups)
    job.set_node_speed("a", 0.1)
    job.rate_factors = defaultdict(lambda: 0.13)
    for duration_s in (4, 60):
        assert job.run_for(duration_s) == {"a": pytest.approx(0.1, abs=0.05)}


def test_waiting_key_of_an_otherwise_idle_job_is_not_a_slow_node():
    job = ScriptedJob(ONE_WORKER_PER_NODE)
    job.rate_factors = defaultdict(lambda: 0.13)
    job.run_for(30)
    job.speeds["a0"] = 0.1
    assert job.run_for(60) == {}


def test_former_node_of_a_waiting_key_is_no_starved_peer():
    job = ScriptedJob(ONE_WORKER_PER_NODE)
    job.rate_factors = defaultdict(lambda: 0.13)
    job.run_for(30)
    for slot in ("a0", "b0", "c0"):
        job.speeds = defaultdict(lambda: 1.0, {slot: 0.1})
        assert job.run_for(8) == {}


@pytest.mark.parametrize("groups", [WIDE, TWO_NODES])
def test_slow_processor_is_found_without_steal_time(groups):
    job = start_job(groups)
    job.cost_factors.update(a0=2, a1=2)
    assert job.run_for(4) == {"a": pytest.approx(0.5, abs=0.06)}


@pytest.mark.parametrize("groups", [WIDE, DEEP, ONE_WORKER_PER_NODE])
@pytest.mark.parametrize("speed", [0.2, 0.05])
def test_very_slow_node_is_found_although_the_function_waits(groups, speed):
    job = start_job(groups)
    job.cpu_fraction = 0.05
    job.set_node_speed("a", speed)
    assert job.run_for(4) == {"a": pytest.approx(speed, rel=0.15)}


def test_healthy_node_with_100_small_jobs_keeps_its_speed():
    estimator = NodeSpeeds()
    jobs = [ScriptedJob({"only": f"{node_id}0"}, estimator, f"job{i}") for i, node_id in enumerate(100 * "a" + "bc")]
    for job in jobs[:100]:
        # All of them wake in the same moment, and wait for each other.
        job.workers_per_slot, job.core_wait_ratios["a0"] = 25, 50
        job.rate_factors["a0"] = 0.02
    for _ in range(70):
        for job in jobs:
            assert job.run_for(1) == {}


def test_steal_time_of_all_nodes_is_a_cost():
    job = start_job(DEEP)
    for node_id in "abc":
        job.set_node_speed(node_id, 0.6)
    assert all(job.run_for(1) == {} for _ in range(100))


def shift_load(job, node_id, speed):
    """Give a node of WIDE a new speed, and let the records follow the speeds two samples later."""
    job.set_node_speed(node_id, speed)
    estimates = [dict(job.run_for(1)) for _ in range(2)]
    slots = WIDE["wide"].split()
    job.rate_factors.update({slot: 6 * job.speeds[slot] / sum(job.speeds[each] for each in slots) for slot in slots})
    return estimates


@pytest.mark.parametrize("duration_s", [5, 20, 55])
def test_slow_periods_that_shifts_bridge_change_no_speed_but_count_as_load(duration_s):
    job, estimates = start_job(WIDE), []
    for node_id in 240 // duration_s * "abc":
        estimates += shift_load(job, node_id, 0.5)
        estimates += [dict(job.run_for(1)) for _ in range(duration_s - 2)]
        job.set_node_speed(node_id, 1.0)
    assert not any(estimates)
    shift_load(job, "a", 1.0)
    previous_s = job.normal_busy_s["wide"]
    job.run_for(5)
    # The mean speed was 5/6.
    assert job.normal_busy_s["wide"] - previous_s == pytest.approx(5 * 6 * 0.63 * 6 / 5, rel=0.07)


def test_node_that_stays_slow_gets_one_new_speed_although_shifts_relieve_it():
    job = start_job(WIDE)
    shift_load(job, "a", 0.5)
    speeds = [job.run_for(1).get("a", 1.0) for _ in range(300)]
    assert set(speeds[:55]) == {1.0}
    assert list(set(speeds[62:])) == [pytest.approx(0.5, abs=0.06)]


def test_node_that_is_too_slow_for_shifts_is_found_within_four_samples():
    job = start_job(WIDE)
    job.rate_factors.update(a0=0.3, a1=0.3)
    job.set_node_speed("a", 0.1)
    assert job.run_for(4) == {"a": pytest.approx(0.1, abs=0.03)}


@pytest.mark.parametrize(("core_wait_ratio", "expected_load"), [(0, 0.63), (0.17, 0.63 + 0.14), (1, 0.63 + 0.14)])
def test_other_threads_count_as_load_if_they_compete_for_the_cores(core_wait_ratio, expected_load):
    job = ScriptedJob(WIDE)
    job.other_cpu_fraction, job.core_wait_ratios = 0.14, defaultdict(lambda: core_wait_ratio)
    assert job.run_for(100) == {}
    assert job.normal_busy_s["wide"] == pytest.approx(100 * 6 * expected_load, rel=0.01)


@pytest.mark.parametrize(("workers_per_slot", "expected_factor"), [(2, 1.0), (100, 1.12)])
def test_load_on_a_node_with_many_workers_has_a_margin(workers_per_slot, expected_factor):
    loads_s = []
    for count in (1, workers_per_slot):
        job = ScriptedJob(DEEP)
        job.workers_per_slot = count
        assert job.run_for(20) == {}
        loads_s.append(sum(job.normal_busy_s.values()))
    assert loads_s[1] / loads_s[0] == pytest.approx(expected_factor, abs=0.02)
