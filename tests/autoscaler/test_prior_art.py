"""DS2's reference cases, and the failures that users of other autoscalers have reported.

The coordinator's tests cover partition discovery and reassignment; the metadata tests cover ambiguous writes.
"""

import math

import msgspec
import pytest

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.flink_rules import align_parallelism
from streamscale.autoscaler.metrics import JobMetrics, OperatorMetrics, merge_operator_metrics
from streamscale.autoscaler.settings import JobSettings
from streamscale.control.time_compression import build_timing
from streamscale.graph.spec import Edge, JobGraph, OperatorSpec
from tests.autoscaler.fluid_job import (
    PIPELINE,
    STEADY_PARALLELISM,
    WINDOW_PIPELINE,
    FluidJob,
    get_daily_factor,
)


@pytest.mark.parametrize(
    ("source_rates", "a_in", "a_out", "b_in", "expected"),
    [
        ([100], 50, 400, 100, (2, 8)),
        ([200], 40, 700, 99, (5, 36)),
        ([200], 10, 700, 201, (20, 70)),
        ([100, 100], 50, 400, 100, (4, 16)),
        ([200, 200], 40, 700, 99, (10, 71)),
        ([200, 200], 10, 700, 201, (40, 140)),
    ],
)
def test_ds2_reference_case(source_rates, a_in, a_out, b_in, expected):
    sources = {f"source{index}": rate for index, rate in enumerate(source_rates)}
    graph = JobGraph(
        (
            *(OperatorSpec(name, "source") for name in sources),
            OperatorSpec("a", "map", tuple(Edge(name, "rebalance") for name in sources)),
            OperatorSpec("b", "sink", (Edge("a", "rebalance"),)),
        ),
        1024,
    )
    autoscaler = JobAutoscaler(graph, JobSettings(target_utilization=1.0), Environment())
    parallelism = dict.fromkeys(graph.groups, 1)
    for time_s in range(0, 40, 10):
        operators = {
            name: OperatorMetrics(1, time_s, records_in=time_s, records_out=time_s, records_arrived=rate * time_s)
            for name, rate in sources.items()
        }
        operators["a"] = OperatorMetrics(1, time_s, time_s, records_in=a_in * time_s, records_out=a_out * time_s)
        operators["b"] = OperatorMetrics(1, time_s, time_s, records_in=b_in * time_s)
        autoscaler.observe_metrics(JobMetrics(time_s, 1, 1, operators), parallelism)
    target = autoscaler.make_decision(30, parallelism).get_parallelism()
    assert (target["a"], target["b"]) == expected


@pytest.mark.parametrize(
    ("gauges", "expected_deferral"),
    [
        ({"subtask_count": 6}, "incomplete_metrics"),
        ({"subtask_count": 12}, "incomplete_metrics"),
        ({"age_s": 300}, "stale_metrics"),
    ],
)
def test_defective_metrics_defer_until_they_recover(gauges, expected_deferral):
    job = FluidJob().run_for(20)
    job.gauges, job.rates = {"sessions": gauges}, {"events": 2000}
    job.run_for(100)
    assert (job.decision.action, job.decision.deferral, job.rescales) == ("defer", expected_deferral, [])
    assert "sessions" in job.decision.reason
    job.gauges = {}
    assert job.run_for(30).get_history("sessions") == [2]


def test_metrics_that_stop_arriving_defer():
    job = FluidJob().run_for(20)
    assert job.autoscaler.make_decision(job.time_s + 60, job.parallelism).deferral == "stale_metrics"


def test_sample_of_an_older_generation_is_ignored():
    job = FluidJob().run_for(20)
    saved_state = job.autoscaler.export_state()
    metrics = FluidJob(rates={"events": 100}).run_for(30).build_metrics()
    job.autoscaler.observe_metrics(msgspec.structs.replace(metrics, generation=0), job.parallelism)
    assert job.autoscaler.export_state() == saved_state


@pytest.mark.parametrize("policy", ["default", "flink-rules"])
def test_operator_without_records_or_busy_time(policy):
    job = FluidJob(settings=JobSettings(policy), selectivities={"sessions": 0}, rates={"events": 20_000}).run_for(600)
    assert job.parallelism["store"] <= 2
    assert job.parallelism["sessions"] >= 16
    assert all(math.isfinite(group.reserved_slots) for group in job.decision.groups.values())
    assert job.get_explanations()["store"].true_rate is None


def test_window_burst_is_averaged_over_whole_windows():
    # Each firing is 5 s of work for each of the three store subtasks.
    job = FluidJob(WINDOW_PIPELINE, JobSettings(freshness_target_s=60), windows={"sessions": (30, 37_500)}).run_for(600)
    assert job.get_history("store") == [1]
    assert job.decision.groups["store"].load_slots == pytest.approx(0.5, rel=0.02)


def test_skewed_subtask_causes_a_rebalance_and_no_scale_up():
    job = FluidJob(rates={"events": 2700}, busiest_shares={"sessions": 1 / 1.9})
    job.parallelism = {"events": 1, "sessions": 10, "store": 1}
    job.run_for(100)
    assert job.rebalance_count == 1
    assert job.get_history("sessions") == [3]


def test_key_that_fills_a_subtask_is_reported_and_adds_no_subtasks():
    job = FluidJob(hot_key_shares={"sessions": 0.4}).run_for(300)
    row = job.get_explanations()["sessions"]
    assert (row.constraint, job.rebalance_count) == ("hot_key", 0)
    assert "viewer-7" in row.detail
    assert job.get_history("sessions") == [6]


def test_backlog_in_one_partition_is_named_and_causes_no_scale_up():
    gauges = {"backlog": 5_000_000, "max_partition_backlog": 4_999_000, "max_backlog_partition": "topic-17"}
    job = FluidJob(gauges={"events": gauges}).run_for(200)
    row = job.get_explanations()["events"]
    assert (row.constraint, job.rescales) == ("partition_backlog", [])
    assert "topic-17" in row.detail


def test_upper_bound_follows_the_partition_count():
    job = FluidJob(rates={"events": 75_000}, partition_count=16).run_for(300)
    assert (job.parallelism["events"], job.decision.groups["events"].constraint) == (16, "partition_count")
    job.partition_count = 64
    assert 20 <= job.run_for(300).parallelism["events"] <= 22


def test_uneven_partition_counts_do_not_overload_a_subtask():
    # The mean load fits 6 subtasks, but two of them would read 2 of the 8 partitions.
    job = FluidJob(rates={"events": 21_000}, partition_count=8).run_for(200)
    assert job.parallelism["events"] == 8


def test_alignment_never_inverts_the_direction():
    for current in range(1, 129):
        for target in range(1, 129):
            aligned = align_parallelism(current, target, 128, 128)
            assert target <= aligned <= (128 if target > current else current)


def test_catch_up_after_a_restart_causes_one_scale_up():
    job = FluidJob(noise=0.03).run_for(30)
    job.attempt, job.backlogs = 2, {"events": 600_000}
    job.reset_counters()
    while job.backlogs["events"] > 30_000:
        job.run_for(1)
    assert len(job.rescales) == 1
    assert job.parallelism["sessions"] > 15
    assert [parallelism for _, parallelism in job.run_for(100).rescales[1:]] == [STEADY_PARALLELISM]


@pytest.mark.parametrize("lag_s", range(30, 46, 2))
def test_noise_causes_no_second_scale_up_while_a_small_job_catches_up(lag_s):
    for seed in range(5):
        parallelism = {"events": 1, "sessions": 2, "store": 1}
        job = FluidJob(parallelism=parallelism, rates={"events": 1800}, noise=0.03, seed=seed).run_for(30)
        job.backlogs = {"events": lag_s * 1800}
        while job.backlogs["events"] > 1800:
            job.run_for(1)
        assert len(job.rescales) == 1


def test_source_that_waits_for_fetches_is_sized_by_its_throughput():
    job = FluidJob(fetch_rates={"events": 2000}).run_for(300)
    assert job.backlogs["events"] == 0
    assert job.parallelism["events"] == 6


def test_full_cluster_leaves_no_group_saturated_if_the_load_fits():
    job = FluidJob(parallelism={"events": 3, "sessions": 5, "store": 2})
    job.slot_limit = 12
    assert job.run_for(60).parallelism == STEADY_PARALLELISM
    assert (job.decision.action, job.decision.refusal, job.backlogs) == ("refuse", "cluster_capacity", {"events": 0})
    assert sum(group.reserved_slots for group in job.decision.groups.values()) <= 12


def test_full_cluster_serves_the_bottleneck_first():
    job = FluidJob(parallelism={"events": 3, "sessions": 5, "store": 2}, rates={"events": 15_500})
    job.slot_limit = 12
    job.run_for(60)
    assert job.parallelism == {"events": 3, "sessions": 7, "store": 2}
    assert (job.decision.action, job.decision.refusal) == ("refuse", "cluster_capacity")
    assert job.decision.groups["sessions"].constraint == "cluster_capacity"


def test_scale_up_that_waits_for_a_full_cluster_stays_cut_and_follows_the_costs():
    job = FluidJob(parallelism={"events": 3, "sessions": 5, "store": 2}, rates={"events": 15_500})
    job.slot_limit, job.is_applying = 14, False
    assert job.run_for(10).decision.get_parallelism() == {"events": 3, "sessions": 8, "store": 3}
    job.costs_s["store"] /= 2
    assert {job.run_for(1).decision.action for _ in range(20)} == {"rescale"}
    assert {job.run_for(1).decision.refusal for _ in range(20)} == {"cluster_capacity"}
    assert job.decision.get_parallelism() == {"events": 3, "sessions": 10, "store": 2}


@pytest.mark.parametrize("rate", [165_000, 175_000, 190_000])
def test_wide_job_gets_no_more_subtasks_than_the_cluster_has_slots(rate):
    job = FluidJob(parallelism={"events": 33, "sessions": 115, "store": 33}, rates={"events": rate})
    job.slot_limit = 200
    assert sum(job.run_for(30).parallelism.values()) == 200


@pytest.mark.parametrize(("speed_variation", "is_scaled_up"), [(0.0, True), (0.005, False)])
def test_brief_cost_of_one_group_causes_no_small_scale_up_on_uneven_nodes(speed_variation, is_scaled_up):
    job = FluidJob(parallelism={"events": 23, "sessions": 78, "store": 3}, rates={"events": 100_000})
    job.costs_s["store"], build_metrics = 48e-6, job.build_metrics
    job.build_metrics = lambda: msgspec.structs.replace(build_metrics(), speed_variation=speed_variation)
    job.autoscaler.record_rescale(30, 0.1)
    assert job.run_for(30).rescales == []
    job.costs_s["store"] = 58e-6
    job.run_for(20).costs_s["store"] = 48e-6
    assert bool(job.run_for(20).rescales) == is_scaled_up
    job.costs_s["store"] = 58e-6
    assert job.run_for(60).parallelism["store"] > 3


@pytest.mark.parametrize(("state_bytes", "is_large"), [(0, False), (40 * 10**9, True)])
def test_scale_up_with_large_state_covers_a_daily_rise_during_its_transfer(state_bytes, is_large):
    rates = {"events": lambda time_s: 10_000 + 5 * time_s}
    job = FluidJob(rates=rates, gauges={"sessions": {"state_bytes": state_bytes}}).run_for(200)
    assert (job.get_history("sessions")[0] >= 11) == is_large


def test_scale_down_stops_at_the_size_that_fits_the_state():
    environment = Environment(build_timing(60), disk_per_node_bytes=400e6)
    job = FluidJob(environment=environment, rates={"events": 500}, gauges={"sessions": {"state_bytes": 1_200_000_000}})
    assert job.run_for(100).get_history("sessions") == [4]
    assert (job.decision.action, job.decision.refusal) == ("refuse", "state_fit")


def test_measurement_starts_when_the_subtasks_report():
    job = FluidJob(gauges={name: {"subtask_count": 0} for name in PIPELINE.operators_by_name}, rates={"events": 0})
    assert not job.run_for(100).decision.is_measured
    job.gauges, job.rates = {}, {"events": 10_000}
    assert job.run_for(5).decision.groups["sessions"].load_slots == pytest.approx(7)
    assert job.run_for(100).rescales == []


def test_applied_rescale_is_not_requested_again():
    job = FluidJob(rates={"events": 2000})
    while job.run_for(1).decision.action != "rescale":
        pass
    target = job.decision.get_parallelism()
    assert job.autoscaler.make_decision(job.time_s, job.parallelism).get_parallelism() == target
    assert job.autoscaler.make_decision(job.time_s, job.parallelism, is_rescaling=True).action == "hold"
    assert job.autoscaler.make_decision(job.time_s, target).action == "hold"


def test_metrics_of_2000_subtasks_merge_into_one_record():
    total = OperatorMetrics()
    for index in range(2000):
        part = OperatorMetrics(1, 1.0, 0.5, max_key_group_busy_fraction=index / 2000, hot_key=str(index))
        merge_operator_metrics(total, part)
    assert (total.subtask_count, total.busy_s, total.hot_key) == (2000, 1000, "1999")


@pytest.mark.parametrize(("utilization", "max_count"), [(0.75, 30), (None, 75)])
def test_rescale_cost_limits_the_rescales_per_day(utilization, max_count):
    def count_rescales(pause_s):
        environment = Environment(rescale_duration_s=pause_s + 3, rescale_pause_s=pause_s)
        job = FluidJob(
            settings=JobSettings(target_utilization=utilization), environment=environment, noise=0.03, step_s=20
        )
        job.rates = {"events": lambda time_s: 100_000 * get_daily_factor(time_s)}
        job.parallelism = {"events": 27, "sessions": 94, "store": 27}
        return len(job.run_for(86400).rescales)

    assert count_rescales(pause_s=180) <= 12
    assert 16 <= count_rescales(pause_s=0.1) <= max_count
