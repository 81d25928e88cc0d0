"""Incidents and noise do not count as demand. Settings and timing are the defaults."""

import math
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from streamscale.autoscaler.config import build_config
from streamscale.autoscaler.decision import Environment, Headroom
from streamscale.autoscaler.demand import forecast_demand
from streamscale.autoscaler.estimate import Estimate
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.source_risk import SourceRisk
from streamscale.autoscaler.sources import SourceEstimate
from streamscale.autoscaler.trend import Trend
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from tests.autoscaler.fluid_job import PIPELINE, FluidJob
from tests.autoscaler.record_job import RecordJob


def create_job(**fields):
    return FluidJob(**{"is_new": True, "environment": Environment()} | fields)


def list_loads(job, duration_s):
    step_count = round(duration_s / job.step_s)
    return [job.run_for(job.step_s).decision.groups["sessions"].load_slots for _ in range(step_count)]


@pytest.mark.parametrize("step_s", [1, 5])
@pytest.mark.parametrize(("stall_s", "flush_s"), [(5, 5), (20, 5), (20, 40), (100, 15), (600, 5), (600, 50)])
def test_flush_after_a_stall_is_not_demand(step_s, stall_s, flush_s):
    job = create_job(step_s=step_s, noise=0.03).run_for(200)
    job.rates = {"events": 0}
    job.run_for(stall_s).rates = {"events": 10_000 * (1 + stall_s / flush_s)}
    loads = list_loads(job, flush_s)
    job.rates = {"events": 10_000}
    loads += list_loads(job, 60)
    assert (max(loads), loads[-1]) == pytest.approx((7, 7), rel=0.1)


def test_rise_after_a_dip_needs_one_rescale_and_lags_under_five_seconds():
    job = RecordJob(100, lambda _: 0.02).run_for(100)
    job.rate = 30
    job.run_for(60).rate = 450
    size_count = len(job.sizes)
    assert max(job.run_for(55).lags_s[160:]) < 5
    assert len(job.sizes) == size_count + 1


@pytest.mark.parametrize(("stall_s", "normal_s", "delay_s"), [(20, 0, 12), (20, 10, 4), (100, 0, 4)])
def test_lasting_rise_after_a_partial_stall_is_demand(stall_s, normal_s, delay_s):
    job = create_job().run_for(200)
    job.rates = {"events": 5000}
    job.run_for(stall_s).rates = {"events": 10_000}
    job.run_for(normal_s).rates = {"events": 30_000}
    assert list_loads(job, delay_s)[-1] == pytest.approx(21, rel=0.1)


def test_lasting_rise_after_a_stall_is_demand():
    job = create_job().run_for(200)
    job.rates = {"events": 0}
    job.run_for(900).rates = {"events": 30_000}
    assert list_loads(job, 70)[-1] == pytest.approx(21)


@pytest.mark.parametrize("period_s", [2, 3, 10])
def test_producer_that_begins_to_write_in_batches_keeps_its_rate(period_s):
    job = create_job().run_for(100)
    job.rates = {"events": lambda time_s: 0 if time_s % period_s else 10_000 * period_s}
    assert list_loads(job, 200) == pytest.approx([7] * 200, rel=0.01)


def test_batches_of_one_producer_beside_steady_ones_are_not_the_rate():
    job = create_job(noise=0.03).run_for(240)
    job.rates = {"events": lambda time_s: 5000 if time_s % 10 else 55_000}
    assert max(list_loads(job, 600)) < 2 * 7


@pytest.mark.parametrize("rate", [0.3, 3, 15, 60])
def test_random_arrivals_of_nearly_idle_sources_cause_no_scale_up(rate):
    sources = [OperatorSpec(name, "source") for name in "abcd"]
    graph = JobGraph((*sources, OperatorSpec("store", "sink", tuple(Edge(name, "hash") for name in "abcd"))), 128)
    job = create_job(
        graph=graph,
        parallelism=dict.fromkeys(graph.groups, 1),
        rates=dict.fromkeys("abcd", rate),
        costs_s=dict.fromkeys(graph.groups, 100e-6),
    )
    # Records are read one sample after they arrive.
    for read_counts, arrived_counts in np.lib.stride_tricks.sliding_window_view(
        np.random.default_rng(1).poisson(rate, (600, 4)).cumsum(axis=0), (2, 4)
    )[:, 0].tolist():
        job.gauges = {
            name: {"records_in": read, "records_out": read, "records_arrived": arrived, "backlog": arrived - read}
            for name, read, arrived in zip("abcd", read_counts, arrived_counts, strict=True)
        }
        assert sum(group.reserved_slots for group in job.run_for(1).decision.groups.values()) < 0.5
    assert job.rescales == []


def test_slow_fetches_that_end_add_few_subtasks_for_a_limited_time():
    job = create_job().run_for(100)
    job.fetch_rates = {"events": 200}
    job.run_for(8).fetch_rates = {}
    assert max(job.run_for(1500).get_history("events")) <= 12
    assert job.parallelism["events"] == 3


@pytest.mark.parametrize(("freshness_target_s", "warm_up_s"), [(5, 2), (30, 10)])
def test_cold_caches_after_a_scale_down_do_not_undo_it(freshness_target_s, warm_up_s):
    job = create_job(settings=JobSettings(freshness_target_s=freshness_target_s))
    job.parallelism["sessions"] = 20
    for _ in range(1200):
        age_s = job.time_s - job.rescales[-1][0] if job.rescales else math.inf
        job.costs_s["sessions"] = 700e-6 * (1 + math.exp(-age_s / warm_up_s))
        job.run_for(1)
    history = job.get_history("sessions")
    assert history == sorted(history, reverse=True)
    assert history[0] <= 10


def test_load_that_moves_between_groups_on_a_full_cluster_moves_their_slots():
    job = create_job().run_for(100)
    job.slot_limit = sum(job.parallelism.values())
    job.costs_s |= {"sessions": 200e-6, "store": 1400e-6}
    assert job.run_for(90).backlogs == {"events": 0}


def test_growing_state_is_split_before_it_fills_a_disk():
    job = create_job(
        environment=Environment(node_startup_s=300, disk_per_node_bytes=30e9), rates={"events": 100}, step_s=5
    )
    job.parallelism = dict.fromkeys(job.parallelism, 1)
    while job.time_s < 6000:
        job.gauges = {"sessions": {"state_bytes": (state_bytes := int(15e6 * job.time_s))}}
        assert state_bytes / job.run_for(5).parallelism["sessions"] < 30e9


def test_hot_key_is_named_while_a_scale_down_is_pending():
    row = create_job(hot_key_shares={"sessions": 1.0}).run_for(5).get_explanations()["sessions"]
    assert (row.recommended_parallelism, row.detail) == (10, "key viewer-7 alone fills a subtask")


@pytest.mark.parametrize(
    ("gauges", "remedy"), [({"window_s": 10.0}, "combine=True"), ({"large_value_busy_s": 1e6}, "MapState or ListState")]
)
def test_explanation_suggests_a_change_of_code(gauges, remedy):
    job = create_job(hot_key_shares={"sessions": 1.0})
    job.gauges = {"sessions": gauges}
    detail = job.run_for(5).get_explanations()["sessions"].detail
    assert detail.startswith("key viewer-7 alone fills a subtask; ") and remedy in detail


def test_waits_for_a_core_that_have_ended_do_not_count_as_load():
    job = create_job(core_shares={"sessions": 0.55}).run_for(8)
    job.core_shares = {"sessions": 0.85}
    assert list_loads(job, 60)[-1] == pytest.approx(7)


def test_waits_for_a_core_expire_if_no_busier_subtask_refutes_them():
    job = create_job(core_shares={"sessions": 0.55})
    assert list_loads(job, 8)[-1] > 7.5
    job.core_shares, job.rates, job.backlogs = {}, {"events": 7000}, {"events": 0}
    assert list_loads(job, 90)[-1] == pytest.approx(4.9)


def test_backlog_that_drains_more_slowly_than_predicted_gets_more_capacity():
    job = create_job(core_shares={"sessions": 0.74}).run_for(100)
    job.backlogs = {"events": 100_000}
    assert job.run_for(55).backlogs["events"] < 25_000


@pytest.mark.parametrize("shares", [(0.7,), (0.1, 0.6), (0.2, 0.8, 1.3)])
def test_input_that_begins_over_several_samples_is_not_extrapolated(shares):
    job = create_job(rates={"events": 0}).run_for(10)
    for share in (*shares, 1):
        job.rates = {"events": 10_000 * share}
        job.run_for(1)
    assert job.run_for(15).rescales == []


@pytest.mark.parametrize(
    ("can_share_slots", "stated_utilization", "expected"), [(True, None, 9), (False, None, 8), (False, 0.9, 9)]
)
def test_whole_slots_are_rounded_to_the_nearest_size(can_share_slots, stated_utilization, expected):
    job = create_job(
        is_new=False,
        settings=JobSettings(target_utilization=stated_utilization),
        environment=Environment(can_share_slots=can_share_slots),
        parallelism={"events": 3, "sessions": 20, "store": 3},
        rates={"events": 10_400},
    )
    assert job.run_for(200).parallelism["sessions"] == expected


@pytest.mark.parametrize("period_s", [2, 5, 10])
@pytest.mark.parametrize("phase_s", [0, 2])
def test_producer_that_always_writes_in_batches_is_sized_by_its_mean(period_s, phase_s):
    job = create_job(rates={"events": lambda time_s: 0 if (time_s - phase_s) % period_s else 10_000 * period_s})
    assert list_loads(job.run_for(100), 100) == pytest.approx([7] * 100, rel=0.1)


def test_pause_is_not_a_rise_in_cost():
    job = create_job().run_for(100)
    job.costs_s["sessions"] *= 1000
    loads = list_loads(job, 8)
    job.costs_s["sessions"] /= 1000
    assert max(loads + list_loads(job, 30)) == pytest.approx(7, rel=0.01)


def test_overestimated_arrivals_without_a_lag_are_no_wait_for_fetches():
    job = create_job(rates={"events": 500}, parallelism={"events": 1, "sessions": 1, "store": 1})
    for time_s in range(1, 60):
        job.gauges = {"events": {"records_arrived": 560 * time_s}}
        assert job.run_for(1).decision.groups["events"].load_slots < 0.2


def test_recovered_sink_is_not_sized_with_its_earlier_cost():
    job = create_job(parallelism={"events": 3, "sessions": 10, "store": 1})
    job.costs_s["store"] = 20e-6
    job.run_for(100).max_rates = {"store": 1000}
    assert job.run_for(100).decision.groups["store"].constraint == "external_limit"
    job.max_rates = {}
    job.rescales.clear()
    assert set(job.run_for(100).get_history("store")) == {1}
    assert job.backlogs == {"events": 0}


@pytest.mark.parametrize("delay_s", [1, 2])
def test_migration_does_not_hide_that_a_cost_is_falling(delay_s):
    job = create_job(parallelism={"events": 3, "sessions": 10, "store": 1}, settings=JobSettings(paused=True))
    for cost_s, duration_s in ((1e-3, 10), (20e-6, 200), (1e-3, 30), (20e-6, delay_s)):  # the first is a warm-up
        job.costs_s["store"] = cost_s
        job.run_for(duration_s)
    job.generation += 1
    job.reset_counters()
    job.update_settings(paused=False)
    assert set(job.run_for(100).get_history("store")) == {1}
    assert job.backlogs == {"events": 0}


@pytest.mark.parametrize("core_share", [1.0, 0.75])
def test_backlog_after_a_node_shortage_gets_at_most_three_times_the_steady_size(core_share):
    job = create_job(settings=JobSettings(target_utilization=0.75)).run_for(200)
    job.core_shares, job.backlogs = {"sessions": core_share}, {"events": 1_000_000}
    job.update_settings(paused=True)
    job.run_for(30).update_settings(paused=False)
    job.core_shares = {}
    assert 28 <= max(job.run_for(100).get_history("sessions")) <= 30


def test_few_records_of_one_group_delay_no_scale_up_of_another():
    job = create_job(rates={"events": 20_000}, selectivities={"sessions": 2e-5})
    job.costs_s["store"], job.parallelism["store"] = 1.0, 1
    assert job.run_for(8).parallelism["sessions"] >= 19


def test_warm_up_that_ends_with_a_migration_is_awaited_after_the_next():
    job = create_job(settings=JobSettings(paused=True))
    for cost_s, duration_s in ((3e-3, 10), (700e-6, 200), (3e-3, 10)):
        job.update_settings(paused=job.time_s < 200)
        job.costs_s["sessions"], job.generation = cost_s, job.generation + 1
        job.reset_counters()
        job.run_for(duration_s)
    assert job.rescales == []


def test_step_of_an_output_ratio_causes_one_scale_up():
    job = create_job(selectivities={"parse": 0.05}, parallelism={"events": 3, "sessions": 1, "store": 1}, noise=0.03)
    job.run_for(200).selectivities = {"parse": 1.0}
    assert list_loads(job, 4)[-1] == pytest.approx(7, rel=0.1)
    assert job.run_for(20).backlogs == {"events": 0}
    assert job.get_history("sessions")[0] == max(job.get_history("sessions"))


def test_output_that_is_counted_in_batches_is_no_step_of_the_ratio():
    job = create_job().run_for(60)
    for time_s in range(61, 300):
        job.gauges = {"sessions": {"records_out": 5000 * (time_s - time_s % 5)}}
        job.run_for(1)
    assert job.rescales == []


def test_records_that_the_source_rejects_are_no_demand_of_later_operators():
    job = create_job()
    for time_s in range(1, 30):
        job.gauges = {"events": {"records_arrived": 50_000 * time_s, "dead_letter_count": 40_000 * time_s}}
        job.run_for(1)
    assert job.get_explanations()["sessions"].demand_rate == pytest.approx(10_000)
    assert job.rescales == []


def test_arrivals_during_a_switch_are_no_step_if_the_first_report_precedes_them():
    job = create_job().run_for(4)
    job.generation, job.time_s = 2, job.time_s + 2
    job.reset_counters()
    for arrived_count in (0, 40_000, 50_000, 60_000, 70_000):
        job.gauges = {"events": {"records_arrived": arrived_count}}
        assert list_loads(job, 1) == pytest.approx([7])


@pytest.mark.parametrize(("factor", "ramp_s"), [(4, 20), (8, 20), (8, 30)])
def test_cost_that_rises_during_two_scale_ups_causes_no_scale_down(factor, ramp_s):
    job = create_job(environment=Environment(rescale_duration_s=1), noise=0.03).run_for(100)
    for time_s in range(100):
        job.costs_s["sessions"] = 700e-6 * (1 + (factor - 1) * min(time_s / ramp_s, 1))
        job.run_for(1)
    history = job.get_history("sessions")
    assert all(later >= min(earlier, 7 * factor) for earlier, later in pairwise(history)), history


@pytest.mark.parametrize(("core_wait_ratio", "is_scaled_up"), [(0, True), (10, False)])
def test_small_job_that_waits_for_a_core_gets_no_further_readers(core_wait_ratio, is_scaled_up):
    job = FluidJob(
        rates={"events": 100},
        parallelism={"events": 1, "sessions": 1, "store": 1},
        fetch_rates={"events": 70},
        core_wait_ratio=core_wait_ratio,
    ).run_for(60)
    assert bool(job.rescales) == is_scaled_up
    assert (job.decision.groups["events"].reserved_slots > 0.5) == is_scaled_up


@pytest.mark.parametrize(("lag_s", "expected_rate"), [(1.0, 980), (2.0, 1000), (3.0, 1200)])
def test_slope_within_its_noise_is_extrapolated_only_for_a_backlog_beyond_the_slack(lag_s, expected_rate):
    config = build_config(PIPELINE, JobSettings(), Environment(node_startup_s=60))
    source = SourceEstimate(Trend(1000.0, 10.0, 20.0, 12.0, 10.0), lag_s=lag_s)
    demand = forecast_demand(config, Estimate({"events": source}), SourceRisk(), Headroom(), "events", 0.0)
    assert demand.required == expected_rate


@pytest.mark.parametrize("has_stragglers", [False, True])
def test_stragglers_explain_a_backlog_of_unsaturated_groups(has_stragglers):
    job = create_job(core_shares={"sessions": 0.6})
    observe_metrics = job.autoscaler.observe_metrics
    job.autoscaler.observe_metrics = lambda metrics, parallelism: observe_metrics(
        replace(metrics, has_stragglers=has_stragglers), parallelism
    )
    job.is_applying = False
    assert list_loads(job, 30)[-1] == pytest.approx(7 if has_stragglers else 7 / 0.6, rel=0.05)
