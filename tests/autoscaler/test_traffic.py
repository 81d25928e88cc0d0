"""Kinds of traffic that a trend alone cannot follow."""

import random

import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import Bounds, JobSettings, Schedule
from streamscale.autoscaler.trend import Trend
from tests.autoscaler.fluid_job import PIPELINE, STEADY_PARALLELISM, WINDOW_PIPELINE, FluidJob

SLOW_NODES = Environment(node_startup_s=90)


def test_rise_of_8_percent_a_minute_causes_no_lag():
    job = FluidJob(environment=SLOW_NODES, noise=0.05, step_s=5)
    job.rates = {"events": lambda time_s: 10_000 * 1.08 ** (min(max(time_s - 600, 0), 900) / 60)}
    assert job.run_for(1800).max_lag_s < 2.5


def test_bursts_that_recur_faster_than_nodes_start_keep_their_capacity():
    job = FluidJob(environment=SLOW_NODES, noise=0.03, step_s=5)
    job.rates = {"events": lambda time_s: 10_000 if time_s % 300 < 60 else 1000}
    job.run_for(590).max_lag_s = 0
    assert job.run_for(1800).max_lag_s < 1
    assert job.get_explanations()["sessions"].constraint == "returning_load"
    job.rates, job.step_s = {"events": 1000}, 30
    assert job.run_for(6000).parallelism["sessions"] == 1


def test_single_spike_returns_its_capacity():
    job = FluidJob(environment=SLOW_NODES, step_s=5)
    job.rates = {"events": lambda time_s: 30_000 if 600 < time_s < 1200 else 10_000}
    assert job.run_for(1800).parallelism == STEADY_PARALLELISM


@pytest.mark.parametrize("fixed_load", [0.01, 0.1])
@pytest.mark.parametrize("fade_s", [1, 480])
def test_traffic_that_fades_out_finds_its_capacity_when_it_returns(fixed_load, fade_s):
    job = FluidJob(environment=SLOW_NODES, fixed_loads={"sessions": fixed_load}, noise=0.03, step_s=5)
    job.rates = {
        "events": lambda time_s: 10_000 * min(max(1 - (time_s - 600) / fade_s, 0.005, (time_s - 3600) / 60), 1)
    }
    assert 8 <= job.run_for(3600).parallelism["sessions"] <= 11
    assert job.run_for(300).max_lag_s < 1


def test_varying_idle_cost_does_not_inflate_the_capacity_held_through_an_outage():
    job, generator = FluidJob(environment=SLOW_NODES, step_s=2).run_for(200), random.Random(0)
    job.rates = {"events": 20}
    for index in range(1000):
        job.fixed_loads = {"sessions": generator.uniform(0.005, 0.015) * (1 + index / 1000)}
        job.run_for(2)
    assert job.rescales == []


def test_capacity_for_a_long_window_is_scheduled_and_returned():
    job = FluidJob(WINDOW_PIPELINE, environment=SLOW_NODES, windows={"sessions": (3600, 100_000)}, step_s=20)
    job.run_for(7200 + 1800)
    sizes = [job.run_for(duration_s).parallelism["store"] for duration_s in (1500, 280, 600)]
    assert sizes == [1, 18, 1]


def test_announced_load_reserves_nothing_in_the_current_placement():
    job = FluidJob(is_applying=False).run_for(20)
    job.update_settings(schedules=(Schedule(start_s=30, end_s=90, source="events", min_rate=30_000),))
    group = job.run_for(5).decision.groups["sessions"]
    assert (group.get_current_slots(), group.reserved_slots) == pytest.approx((7 / 0.9, 21 / 0.9))


def test_stages_around_a_bounded_bottleneck_are_sized_for_what_it_passes():
    job = FluidJob(settings=JobSettings(bounds={"sessions": Bounds(max_parallelism=7)}), rates={"events": 50_000})
    assert job.run_for(120).parallelism == {"events": 3, "sessions": 7, "store": 3}
    assert job.decision.groups["sessions"].constraint == "max_parallelism"


@pytest.mark.parametrize("delay_s", [0, 2, 4])
def test_cost_that_rises_just_after_a_scale_up_is_no_external_limit(delay_s):
    job = FluidJob().run_for(20)
    job.costs_s["store"] *= 3
    while not job.rescales:
        job.run_for(1)
    job.run_for(delay_s).costs_s["store"] *= 3
    while job.run_for(1).backlogs["events"]:
        assert job.time_s < 200
    # The load needs 20 subtasks. Those beyond that only drain the backlog.
    history = [min(count, 20) for count in job.run_for(60).get_history("store")]
    assert (history, history[-1]) == (sorted(history), 20)


def test_small_steady_job_still_reacts_at_once():
    job = FluidJob(environment=Environment(), rates={"events": 100}, parallelism=dict.fromkeys(PIPELINE.groups, 1))
    job.run_for(200).rates = {"events": 10_000}
    assert job.run_for(8).parallelism["sessions"] >= 10


def test_hold_names_its_incident_and_ends_at_its_expiry_time():
    job = FluidJob(environment=SLOW_NODES, step_s=5).run_for(3000)
    job.rates = {"events": lambda time_s: 20_000 if time_s % 900 < 60 and time_s < 5000 else 10_000}
    job.run_for(1800).fail_over()
    [hold] = job.run_for(20).autoscaler.list_holds("orders")
    assert (hold.job, hold.location, hold.incident) == ("orders", "job", "spike")
    assert (hold.incident_time_s, hold.slots) == pytest.approx((4500, 11 / 0.9), rel=0.03)
    assert job.run_for(hold.expiry_time_s - job.time_s - 10).parallelism["sessions"] == 16
    assert (job.run_for(120).parallelism, job.autoscaler.list_holds("orders")) == (STEADY_PARALLELISM, [])


@pytest.mark.parametrize(("rate", "cost_factor", "has_spike"), [(30_000, 1, True), (10_000, 3, False)])
def test_only_arrivals_are_reported_to_the_spare_pool(rate, cost_factor, has_spike):
    job = FluidJob(environment=SLOW_NODES, step_s=5)
    assert not any(job.run_for(5).decision.spike for _ in range(30))
    job.rates = {"events": rate}
    job.costs_s["sessions"] *= cost_factor
    assert bool(job.run_for(60).decision.spike) == has_spike
    assert job.run_for(90).decision.spike is None


@pytest.mark.parametrize("factor", [10, 50])
def test_single_burst_is_not_expected_on_the_next_day(factor):
    job = FluidJob(environment=SLOW_NODES, step_s=30)
    job.rates = {"events": lambda time_s: 10_000 * (factor if 20_000 < time_s <= 20_090 else 1)}
    job.run_for(30_000).rescales.clear()
    assert job.run_for(86_400).rescales == []


def test_trend_follows_a_rise_after_all_earlier_samples_have_expired():
    trend = Trend().add_sample((1.0, 1.0, 100.0), max_age_s=10).add_sample((100.0, 1.0, 500.0), max_age_s=10)
    assert trend.rate == 500
