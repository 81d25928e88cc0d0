import math
import random

import pytest
from msgspec.structs import replace

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import JobSettings
from streamscale.control.time_compression import build_timing
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from tests.autoscaler.fluid_job import (
    PIPELINE,
    STEADY_PARALLELISM,
    WINDOW_PIPELINE,
    FluidJob,
    get_daily_factor,
)

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("time_scale", [1, 240])
@pytest.mark.parametrize(("rate", "expected"), [(20_000, 16), (13_500, 11), (5000, 4), (700, 1)])
def test_linear_job_converges_in_one_rescale(time_scale, rate, expected):
    job = FluidJob(environment=Environment(build_timing(time_scale))).run_for(200)
    job.rates = {"events": rate}
    assert job.run_for(1200).get_history("sessions") == [expected]


@pytest.mark.parametrize("exponent", [0.1, 0.19, 0.35, 0.5])
@pytest.mark.parametrize("initial_parallelism", [4, 20, 200])
def test_sublinear_job_converges_in_three_rescales(exponent, initial_parallelism):
    job = FluidJob(cost_exponents={"sessions": exponent})
    job.costs_s["sessions"] = 0.9 * 39.5 ** (1 - exponent) / 10_000
    job.parallelism["sessions"] = initial_parallelism
    job.run_for(400)
    assert len(job.rescales) <= 3
    assert job.decision.groups["sessions"].utilization == pytest.approx(0.9, abs=0.08)


def test_fixed_cost_is_separated_from_the_cost_per_record():
    job = FluidJob(fixed_loads={"sessions": 0.1}, rates={"events": 20}, parallelism=dict.fromkeys(PIPELINE.groups, 1))
    job.run_for(30).rates = {"events": 100}
    job.run_for(30).rates = {"events": 10_000}
    assert job.run_for(200).parallelism["sessions"] == 9
    assert len(job.rescales) <= 2


@pytest.mark.parametrize(("utilization", "mean", "max_rescale_count"), [(0.75, 0.75, 30), (None, 0.87, 40)])
def test_mean_utilization_over_a_day_is_near_the_target(utilization, mean, max_rescale_count):
    job = FluidJob(
        settings=JobSettings(target_utilization=utilization),
        environment=Environment(build_timing(240), node_startup_s=0.5),
        noise=0.03,
    )
    job.rates = {"events": lambda time_s: 100_000 * get_daily_factor(240 * time_s)}
    job.parallelism = {"events": 27, "sessions": 94, "store": 27}
    utilizations = [job.run_for(1).decision.groups["sessions"].utilization for _ in range(365)][5:]
    assert sum(utilizations) / len(utilizations) == pytest.approx(mean, abs=0.03)
    assert len(job.rescales) <= max_rescale_count
    assert job.max_lag_s < 0.5


# The headroom must last until the rise has been measured and nodes have started.
@pytest.mark.parametrize(("utilization", "ramp_s", "sizes"), [(0.75, 600, range(18, 22)), (None, 2000, range(15, 19))])
def test_trend_starts_nodes_before_they_are_needed(utilization, ramp_s, sizes):
    job = FluidJob(
        settings=JobSettings(target_utilization=utilization), environment=Environment(node_startup_s=180), noise=0.03
    )
    job.rates = {"events": lambda time_s: 10_000 * (1 + min(max(time_s - 600, 0) / ramp_s, 1))}
    job.run_for(3600)
    assert job.max_lag_s < 1
    assert job.parallelism["sessions"] in sizes


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize(("utilization", "max_lag_s"), [(0.75, 0.3), (None, 2.5)])
def test_rate_that_doubles_every_15_seconds_causes_no_lag(seed, utilization, max_lag_s):
    job = FluidJob(
        settings=JobSettings(target_utilization=utilization),
        environment=Environment(build_timing(480), node_startup_s=0.25),
        noise=0.03,
        seed=seed,
    )
    job.rates = {"events": lambda time_s: 10_000 + 60_000 * math.exp(-(((time_s - 90) / 25) ** 2))}
    assert job.run_for(100).max_lag_s < max_lag_s


def test_whole_job_policy_gives_every_group_the_same_size_in_each_rescale():
    job = FluidJob(settings=JobSettings("whole-job"), environment=Environment(build_timing(240)), noise=0.03)
    job.rates = {"events": lambda time_s: 100_000 * get_daily_factor(240 * time_s)}
    job.parallelism = {"events": 27, "sessions": 100, "store": 27}
    assert {len(set(parallelism.values())) for _, parallelism in job.run_for(360).rescales} == {1}


def test_steep_fall_is_followed_within_minutes():
    job = FluidJob(environment=Environment(node_startup_s=60), noise=0.03)
    job.rates = {"events": lambda time_s: 10_000 - 8000 * min(max(time_s - 600, 0) / 300, 1)}
    assert job.run_for(670).decision.reason == "A scale-down waits for the arrival rate to settle."
    decision = job.run_for(44).decision
    assert decision.reason.startswith("A scale-down does not outweigh the cost of a rescale yet")
    assert "needs a parallelism of" in decision.groups["sessions"].detail
    assert job.run_for(360).parallelism["sessions"] <= 3
    assert len(job.rescales) <= 3


def get_rate_with_daily_step(time_s):
    return 25_000 if 36_100 <= time_s % 86400 < 43_000 else 10_000


def test_daily_pattern_anticipates_a_step_and_survives_a_failover():
    job = FluidJob(environment=Environment(node_startup_s=120), rates={"events": get_rate_with_daily_step}, step_s=30)
    assert job.run_for(86400).max_lag_s > 30
    job.max_lag_s = 0
    job.fail_over()
    assert job.run_for(50_000).max_lag_s < 1


def test_daily_pattern_is_ignored_on_a_different_day():
    job = FluidJob(environment=Environment(node_startup_s=120), rates={"events": get_rate_with_daily_step}, step_s=30)
    job.run_for(86400 + 33_000).rescales.clear()
    job.rates = {"events": lambda time_s: 10_000 * math.exp((86400 + 33_000 - time_s) / 4000)}
    history = job.run_for(6000).get_history("sessions")
    assert history == sorted(history, reverse=True)
    assert history[-1] <= 3


@pytest.mark.parametrize(("utilization", "backlog"), [(0.75, 80_000), (None, 55_000)])
def test_small_backlog_drains_without_a_rescale(utilization, backlog):
    job = FluidJob(settings=JobSettings(target_utilization=utilization)).run_for(20)
    job.backlogs = {"events": backlog}
    job.run_for(60)
    assert (job.rescales, job.backlogs) == ([], {"events": 0})


@pytest.mark.parametrize("burst_duration_s", [1, 2])
def test_backlog_appended_at_once_does_not_count_as_demand(burst_duration_s):
    job = FluidJob(rates={"events": lambda time_s: 200_000 if 20 < time_s <= 20 + burst_duration_s else 10_000})
    loads = [job.run_for(1).decision.groups["sessions"].load_slots for _ in range(40)]
    assert max(loads) == pytest.approx(7)


def test_arrivals_in_regular_batches_are_sized_by_their_mean():
    job = FluidJob(settings=JobSettings(freshness_target_s=30), environment=Environment())
    job.rates = {"events": lambda time_s: 0 if time_s % 10 else 100_000}
    job.run_for(3000)
    assert job.decision.groups["sessions"].load_slots == pytest.approx(7, rel=0.1)
    assert len(job.rescales) <= 3


@pytest.mark.parametrize(
    ("utilization", "slightly_higher_rates", "expected_sizes"),
    [(0.75, (52_000, 55_000), [47, 47, 47, 45, 66]), (None, (50_500, 51_500), [39, 39, 39, 38, 55])],
)
def test_pending_scale_up_follows_only_a_large_rise(utilization, slightly_higher_rates, expected_sizes):
    job, sizes = FluidJob(settings=JobSettings(target_utilization=utilization), is_applying=False).run_for(20), []
    for rate in (50_000, *slightly_higher_rates, 48_000, 70_000):
        job.rates, job.gauges = {"events": rate}, {"events": {"backlog": 0}}
        sizes.append(job.run_for(60).decision.groups["sessions"].parallelism)
    assert sizes == expected_sizes


def test_backlog_of_a_fault_is_over_the_target_for_about_two_lead_times():
    job = FluidJob().run_for(20)
    job.backlogs = {"events": 100_000}
    assert job.run_for(10).backlogs["events"] < 50_000
    assert job.run_for(20).parallelism == {"events": 3, "sessions": 8, "store": 3}
    assert len(job.rescales) == 2


@pytest.mark.parametrize(("core_share", "is_rescaled"), [(1.0, False), (0.72, True)])
def test_backlog_gets_capacity_if_the_stated_headroom_does_not_exist(core_share, is_rescaled):
    job = FluidJob(settings=JobSettings(target_utilization=0.75), core_shares={"sessions": core_share}).run_for(20)
    job.backlogs = {"events": 80_000}
    assert bool(job.run_for(20).rescales) == is_rescaled
    assert job.backlogs["events"] < 50_000


def test_drain_capacity_is_reported_apart_from_the_steady_need():
    job = FluidJob().run_for(20)
    job.backlogs = {"events": 600_000}
    group = job.run_for(1).decision.groups["sessions"]
    assert (group.constraint, group.steady_parallelism) == ("backlog", 8)
    assert group.reserved_slots - group.drain_slots == pytest.approx(7 / 0.9)


@pytest.mark.parametrize("start_s", [1, 2, 3, 4, 5, 8, 30])
def test_job_whose_input_starts_late_keeps_its_size_and_reservations(start_s):
    job = FluidJob(
        is_new=True,
        environment=Environment(replace(build_timing(240), evidence_s=10_800)),
        rates={"events": lambda time_s: 10_000 * (time_s > start_s)},
    )
    decisions = [job.run_for(1).decision for _ in range(60)]
    assert job.rescales == []
    assert min(each.groups["sessions"].reserved_slots for each in decisions if each.is_measured) > 9


def test_job_that_never_has_input_is_scaled_down():
    assert FluidJob(rates={"events": 0}).run_for(60).get_history("sessions") == [1]


def test_unconfirmed_rise_cancels_a_scale_down():
    job = FluidJob(settings=JobSettings(advisory=True), rates={"events": 1000})
    assert job.run_for(30).decision.action == "recommend"
    job.rates = {"events": 10_000}
    assert job.run_for(1).decision.action == "hold"


def test_short_outage_keeps_the_capacity_and_a_long_one_releases_it():
    job = FluidJob().run_for(20)
    job.rates = {"events": 0}
    assert job.run_for(60).rescales == []
    assert set(job.run_for(60).parallelism.values()) == {1}


@pytest.mark.parametrize("waiting_share", [1.0, 0.4])
def test_external_limit_is_found_probed_and_released(waiting_share):
    job = FluidJob(noise=0.03, waiting_share=waiting_share).run_for(20)
    job.max_rates = {"store": 2000}
    job.run_for(60).fail_over()
    job.run_for(10)
    assert job.parallelism["store"] == 3
    assert job.get_explanations()["store"].detail == "throughput is limited to 2,000 records/s"
    rescale_count = len(job.rescales)
    assert job.run_for(100).get_history("store")[rescale_count:] == [5, 3]
    assert min(job.get_history("sessions")) >= 8
    job.max_rates = {}
    job.run_for(200)
    assert (job.parallelism, job.backlogs) == (STEADY_PARALLELISM, {"events": 0})


def test_external_limit_is_found_although_one_key_group_dominates_a_subtask():
    job = FluidJob().run_for(20)
    job.max_rates, job.gauges = {"store": 2000}, {"store": {"max_key_group_busy_fraction": 0.7}}
    assert job.run_for(60).parallelism["store"] == 3


def test_stalled_job_is_not_scaled_up():
    job = FluidJob().run_for(20)
    frozen = ("records_in", "records_out", "busy_s")
    job.gauges = {
        name: {key: getattr(sample, key) for key in frozen} for name, sample in job.build_metrics().operators.items()
    }
    for time_s in range(100):
        job.gauges["events"]["backlog"] = 10_000 * time_s
        job.run_for(1)
    assert job.rescales == []


def test_stall_that_spans_two_long_intervals_is_not_a_change_of_cost():
    job = FluidJob(environment=Environment(), settings=JobSettings(freshness_target_s=60), step_s=10).run_for(300)
    job.costs_s["sessions"] *= 2
    job.backlogs = {"events": 200_000}
    job.run_for(20).costs_s["sessions"] /= 2
    assert job.run_for(300).rescales == []


def test_arrival_counter_that_is_read_late_is_not_a_step():
    rates = {310: 6000, 320: 14_000}
    job = FluidJob(environment=Environment(), rates={"events": lambda time_s: rates.get(time_s, 10_000)}, step_s=10)
    assert job.run_for(600).rescales == []


@pytest.mark.parametrize(("utilization", "max_lag_s"), [(0.75, 2), (None, 4)])
def test_group_that_waits_for_a_core_gets_another_subtask(utilization, max_lag_s):
    job = FluidJob(
        settings=JobSettings(target_utilization=utilization),
        rates={"events": 3500},
        parallelism={"events": 1, "sessions": 4, "store": 2},
        core_shares={"events": 0.6},
    )
    assert job.run_for(30).parallelism["events"] == 2
    assert job.max_lag_s < max_lag_s


@pytest.mark.parametrize(
    ("utilization", "count", "core_share", "expected_count"), [(0.75, 100, 0.68, 110), (None, 83, 0.83, 92)]
)
def test_wide_group_that_waits_for_cores_grows_by_at_most_a_tenth(utilization, count, core_share, expected_count):
    parallelism = {"events": count, "sessions": 4 * count, "store": count}
    job = FluidJob(
        settings=JobSettings(target_utilization=utilization),
        rates={"events": 370_000},
        parallelism=parallelism,
        core_shares={"events": core_share},
    ).run_for(40)
    assert set(job.get_history("events")) - {count, count - 1} == {expected_count}
    assert job.run_for(200).backlogs == {"events": 0}
    assert job.max_lag_s < 2


def test_short_shortfalls_of_consecutive_attempts_cause_no_scale_up():
    job = FluidJob().run_for(30)
    job.core_shares = {"sessions": 0.55}
    for _ in range(4):
        job.attempt += 1
        job.reset_counters()
        job.run_for(3)
    job.core_shares = {}
    assert not job.run_for(30).rescales


def test_slower_sink_gets_more_subtasks_and_other_groups_keep_theirs():
    job = FluidJob(noise=0.03).run_for(20)
    job.costs_s["store"] = 1000e-6
    assert [parallelism for _, parallelism in job.run_for(200).rescales] == [STEADY_PARALLELISM | {"store": 6}]


@pytest.mark.parametrize("graph", [WINDOW_PIPELINE, PIPELINE], ids=["window", "keyed"])
def test_burst_of_results_is_spread_to_meet_the_freshness_target(graph):
    # Each firing is 6 s of work for the sink, whose mean load is 0.1 slots.
    job = FluidJob(graph, rates={"events": 200}, windows={"sessions": (60, 15_000)})
    job.parallelism = dict.fromkeys(graph.groups, 1)
    assert job.run_for(600).get_history("store") == [3]


def test_window_output_that_does_not_follow_the_input_is_learned():
    job = FluidJob(WINDOW_PIPELINE, windows={"sessions": (30, 5000)}).run_for(120)
    job.rates = {"events": 20_000}
    assert job.run_for(150).get_explanations()["store"].demand_rate == pytest.approx(5000 / 30, rel=0.02)


@pytest.mark.parametrize("result_count", [0, 15_000])
def test_one_misread_window_does_not_change_the_predicted_output(result_count):
    job, rates = FluidJob(WINDOW_PIPELINE, windows={"sessions": (30, 5000)}).run_for(125), []
    for count in (result_count, 5000, 5000, 5000):
        job.windows = {"sessions": (30, count)}
        rates.append(job.run_for(30).get_explanations()["store"].demand_rate)
    assert rates == pytest.approx([5000 / 30] * 4, rel=0.02)


def test_periodic_bursts_do_not_cause_a_rescale_each():
    job = FluidJob(rates={"events": lambda time_s: 10_000 if time_s % 30 < 10 else 2000})
    assert len(job.run_for(900).rescales) <= 10


def test_skew_that_cannot_be_rebalanced_is_sized_for():
    environment = Environment(build_timing(60), max_busy_fraction=0.98, can_rebalance=False)
    job = FluidJob(environment=environment, busiest_shares={"sessions": 0.16})
    assert job.run_for(30).get_history("sessions") == [10]
    assert job.rebalance_count == 0


def test_partial_edge_carries_its_measured_share():
    job = FluidJob(environment=Environment(build_timing(60), has_partial_edges=True))
    for time_s in range(1, 60):
        job.gauges = {"sessions": {"records_out": 50_000 * time_s}}
        job.run_for(1)
    assert job.rescales == []
    assert job.get_explanations()["store"].demand_rate == pytest.approx(5000, rel=0.01)


def test_explanation_names_rates_and_the_forward_group():
    rows = FluidJob().run_for(20).get_explanations()
    sessions = rows["sessions"]
    assert (sessions.demand_rate, sessions.true_rate, sessions.utilization) == pytest.approx(
        (10_000, 1 / 700e-6, 0.875)
    )
    assert (sessions.current_parallelism, sessions.recommended_parallelism, sessions.constraint) == (8, 8, "demand")
    assert (rows["events"].constraint, rows["events"].detail) == ("forward_group", "shares subtasks with parse")


@pytest.mark.parametrize(("saved_state", "message"), [(b'{"version":99}', "version 99"), (b"{", "invalid")])
def test_unreadable_saved_state_is_refused(saved_state, message):
    with pytest.raises(InvalidInputError, match=message):
        JobAutoscaler(PIPELINE, JobSettings(), Environment(), saved_state)


def build_random_job(seed):
    generator = random.Random(seed)
    operators = [OperatorSpec(f"source{index}", "source") for index in range(generator.randint(1, 3))]
    for index in range(generator.randint(1, 6)):
        upstreams = generator.sample(operators, min(generator.randint(1, 2), len(operators)))
        edges = tuple(
            Edge(other.name, generator.choice(["forward", "hash", "hash", "rebalance"])) for other in upstreams
        )
        operators.append(OperatorSpec(f"operator{index}", generator.choice(["map", "keyed"]), edges))
    graph = JobGraph(tuple(operators), generator.choice([1024, 4096]))
    time_scale = generator.choice([1, 30, 240])
    return FluidJob(
        graph,
        JobSettings(target_utilization=generator.uniform(0.4, 0.85)),
        Environment(build_timing(time_scale), node_startup_s=generator.uniform(0, 180) / time_scale),
        parallelism={name: generator.randint(1, 30) for name in graph.groups},
        rates={name: generator.uniform(500, 20_000) for name in graph.sources},
        costs_s={operator.name: generator.uniform(5e-6, 400e-6) for operator in operators},
        selectivities={operator.name: generator.uniform(0.1, 1.5) for operator in operators if operator.inputs},
        cost_exponents={operator.name: generator.choice([0, 0, 0.1, 0.25]) for operator in operators},
        fixed_loads={operator.name: generator.uniform(0, 0.01) for operator in operators},
        noise=generator.uniform(0, 0.1),
        step_s=10 if time_scale == 1 else 1,
        seed=seed,
    )


@pytest.mark.parametrize("seed", [*range(30), 53, 59, 111, 172, 179])
def test_random_job_does_not_oscillate_under_steady_demand(seed):
    job, generator = build_random_job(seed), random.Random(seed)
    # The rates follow a random curve, and then stay constant.
    steady_from_s, period_s = 150 * job.step_s, generator.uniform(20, 100) * job.step_s
    for name, rate in job.rates.items():
        job.rates[name] = lambda time_s, rate=rate: rate * (1 + 0.6 * math.sin(min(time_s, steady_from_s) / period_s))
    job.run_for(350 * job.step_s)
    settled = job.parallelism
    job.rescales.clear()
    job.run_for(650 * job.step_s)
    assert len(job.rescales) <= 2
    for name in settled:
        history = [settled[name], *job.get_history(name)]
        assert history in (sorted(history), sorted(history, reverse=True))
    assert max(job.backlogs.values()) < 10_000


def test_first_sample_after_a_rollback_sizes_for_its_backlog():
    job = FluidJob()
    job.run_for(60)
    job.attempt, job.backlogs = 2, {"events": 300_000}
    job.reset_counters()
    job.run_for(1)
    assert job.decision.action == "rescale" and job.decision.is_catching_up


def test_oversized_group_shrinks_in_a_scale_up_for_a_backlog():
    """No group is overloaded by its arrivals, and store has more subtasks than the largest backlog needs."""
    job = FluidJob(is_applying=False)
    job.run_for(600)
    job.parallelism = job.parallelism | {"store": 20}
    job.run_for(20)
    job.backlogs["events"] += 200_000
    job.run_for(4)
    parallelism = job.decision.get_parallelism()
    assert job.decision.is_catching_up and parallelism["sessions"] > STEADY_PARALLELISM["sessions"]
    assert STEADY_PARALLELISM["store"] < parallelism["store"] <= 3 * STEADY_PARALLELISM["store"]
