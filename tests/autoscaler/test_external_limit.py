import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.external_limit import LimitDetector, Throughput
from streamscale.autoscaler.settings import Schedule
from streamscale.autoscaler.timing import Timing
from tests.autoscaler.fluid_job import STEADY_PARALLELISM, FluidJob


def list_limits(*periods):
    """Return the confirmed limit's parallelism after each second of (duration_s, parallelism, rate, busy fractions)."""
    detector, limits = LimitDetector(), []
    for time_s, values in enumerate(values for duration_s, *values in periods for _ in range(duration_s)):
        sample = Throughput(*values[:3], mean_fraction=values[-1])
        detector = detector.add_throughput(1.0, sample, True).conclude_comparison(time_s, 3, Timing())
        limits.append(detector.limit.parallelism if detector.limit and detector.limit.probe_interval_s else None)
    return limits


@pytest.mark.parametrize(
    ("after", "expected_parallelism"),
    [
        ((15, 1000, 0.98), 10),
        ((30, 1000, 0.7), 10),
        ((13, 1000, 0.98), None),
        ((15, 1000, 0.7), None),
        ((15, 1400, 0.98), None),
    ],
)
def test_limit_needs_a_large_scale_up_that_does_not_raise_the_capacity(after, expected_parallelism):
    assert list_limits((10, 10, 1000, 0.98), (30, *after))[-1] == expected_parallelism


@pytest.mark.parametrize("dip", [(4, 20, 900, 0.98), (20, 20, 900, 0.45)], ids=["slow-owner", "admission"])
def test_dip_after_a_scale_up_is_not_a_limit(dip):
    assert not any(list_limits((10, 10, 1000, 0.98), dip, (30, 20, 2000, 0.98)))


@pytest.mark.parametrize(("probed_rate", "expected_parallelism"), [(1000, 10), (1500, None)])
def test_second_scale_up_tells_a_limit_from_a_cost_that_rose(probed_rate, expected_parallelism):
    limits = list_limits((10, 10, 1000, 0.98), (8, 20, 1000, 0.98), (30, 30, probed_rate, 0.98))
    assert set(limits[:18]) == {None}
    assert set(limits[24:]) == {expected_parallelism}


@pytest.mark.parametrize(("rates", "expected_parallelism"), [((100, 100, 100), 20), ((100, 125, 160), None)])
def test_consecutive_small_scale_ups_are_compared_as_one(rates, expected_parallelism):
    periods = [(30, parallelism, rate, 0.7) for parallelism, rate in zip((20, 25, 32), rates, strict=True)]
    assert list_limits(*periods)[-1] == expected_parallelism


@pytest.mark.parametrize(
    ("fall_s", "busiest_fraction", "expected_parallelism"), [(12, 0.8, 2), (3, 0.98, 2), (12, 0.98, None)]
)
def test_fall_after_a_scale_down_ends_the_limit_only_if_it_lasts_and_saturates(
    fall_s, busiest_fraction, expected_parallelism
):
    limits = list_limits((5, 2, 100, 0.98), (30, 4, 100, 0.98), (fall_s, 2, 45, busiest_fraction), (10, 2, 100, 0.98))
    assert limits[-1] == expected_parallelism


def test_limit_is_found_behind_a_lock_although_the_busiest_subtask_waits_less():
    periods = (10, 3, 100, 0.88, 0.53), (8, 5, 100, 0.7, 0.52), (30, 8, 100, 0.55, 0.5), (30, 3, 100, 0.92, 0.55)
    assert set(list_limits(*periods)[24:]) == {3}


def test_only_a_higher_rate_refutes_a_suspected_limit():
    assert list_limits((10, 2, 76, 0.69, 0.6), (8, 3, 91, 0.75, 0.57), (8, 5, 81, 0.54, 0.38))[-1] == 2


def test_scale_up_without_a_higher_rate_is_compared_until_it_is_conclusive():
    periods = (10, 2, 91, 0.82, 0.62), (10, 4, 94, 0.62, 0.43), (40, 4, 90, 0.8, 0.54)
    assert list_limits(*periods)[-1] == 2


def test_wait_for_a_lock_that_resembles_a_hot_key_is_an_external_limit():
    job = FluidJob(environment=Environment()).run_for(200)
    job.slot_limit, job.max_rates = 30, {"store": 1000}
    while not job.rescales:
        job.run_for(1)
    # With few records per subtask, the wait of each is attributed to one key group.
    job.waiting_share, job.gauges = 0.5, {"store": {"max_busy_fraction": 0.75, "max_key_group_busy_fraction": 0.45}}
    assert job.run_for(120).parallelism == STEADY_PARALLELISM
    assert job.decision.groups["store"].constraint == "external_limit"


@pytest.mark.parametrize("is_limited", [True, False])
def test_first_scale_up_that_fills_the_cluster_is_compared_although_another_group_was_busier(is_limited):
    job = FluidJob(environment=Environment(), parallelism=STEADY_PARALLELISM | {"store": 1})
    job.slot_limit, job.costs_s["store"], job.max_rates = 30, 0.01, {"store": 100} if is_limited else {}
    job.gauges = {"store": {"max_busy_fraction": 0.45}, "sessions": {"max_busy_fraction": 0.57}}
    while not job.rescales:
        job.run_for(1)
    job.gauges = {}
    constraints = {job.run_for(1).decision.groups["store"].constraint for _ in range(120)}
    assert ("external_limit" in constraints, job.parallelism["store"] == 1) == (is_limited, is_limited)


def test_first_few_records_of_a_nearly_idle_sink_cause_no_scale_up():
    job = FluidJob(environment=Environment(), parallelism=STEADY_PARALLELISM | {"store": 1})
    job.update_settings(schedules=(Schedule(start_s=0, end_s=600, source="events", min_rate=200),))
    job.rates, job.costs_s["store"] = {"events": 2}, 0.1
    assert job.run_for(20).parallelism["store"] == 1
    assert job.run_for(40).parallelism["store"] > 10


def test_stage_with_few_records_does_not_delay_the_scale_up_of_a_bottleneck():
    job = FluidJob(environment=Environment(), parallelism={"events": 3, "sessions": 1, "store": 1})
    job.selectivities, job.costs_s["store"] = {"sessions": 0.001}, 0.13
    assert job.run_for(15).parallelism["sessions"] >= 7
    assert job.run_for(45).parallelism["store"] >= 2
