"""One second of these jobs is one minute of curve time, unless they have their own Environment."""

import msgspec
import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import JobSettings
from streamscale.autoscaler.spares import SpareSizer, count_failover_slots
from streamscale.autoscaler.timing import Timing
from tests.autoscaler.fluid_job import FluidJob, build_settings


def test_new_job_starts_cautiously_and_earns_a_higher_utilization():
    job = FluidJob(settings=JobSettings(), noise=0.03)
    headroom = job.run_for(5).decision.headroom
    assert (headroom.target_utilization, "new" in headroom.reason) == (0.75, True)
    assert job.run_for(300).decision.headroom.target_utilization == 0.9
    assert job.parallelism["sessions"] == 8


def test_stated_utilization_is_kept():
    job = FluidJob(settings=JobSettings(target_utilization=0.5), noise=0.03).run_for(300)
    assert job.decision.headroom.target_utilization == 0.5
    assert job.decision.groups["sessions"].utilization == pytest.approx(0.5, abs=0.05)


def test_each_incident_spends_budget_and_adds_bounded_headroom():
    job, targets = FluidJob(settings=JobSettings()).run_for(300), []
    assert job.decision.headroom.over_target_s == 0
    for _ in range(2):
        job.backlogs = {"events": 300_000}
        targets.append(job.run_for(60).decision.headroom.target_utilization)
    headroom = job.decision.headroom
    assert targets == pytest.approx([0.83, 0.76], abs=0.011)
    assert headroom.over_target_s > 20 * headroom.budget_s
    assert "over its freshness target" in headroom.reason


def test_steps_that_outrun_a_slow_rescale_add_headroom():
    environment = Environment(Timing(evidence_s=60), rescale_duration_s=60)
    job = FluidJob(settings=JobSettings(), environment=environment, step_s=10).run_for(1200)
    job.rates = {"events": 14_000}
    headroom = job.run_for(600).decision.headroom
    assert headroom.target_utilization == pytest.approx(1 / 1.4, abs=0.05)
    assert "exceeded its forecast" in headroom.reason


@pytest.mark.parametrize(
    ("settings", "expected_slots"), [(JobSettings(), 1.58 * (33 / 0.95 - 14.7)), (build_settings(), 0)]
)
def test_unforecast_rise_is_reported_for_one_node_start_up(settings, expected_slots):
    job = FluidJob(settings=settings, environment=Environment(node_startup_s=90), step_s=5).run_for(300)
    assert job.decision.unforecast_slots == 0
    job.rates = {"events": 30_000}
    assert job.run_for(60).decision.unforecast_slots == pytest.approx(expected_slots, abs=0.5)
    assert job.run_for(90).decision.unforecast_slots == 0


def build_sizer(*periods):
    """Add (duration_s, demand_slots, unforecast_slots) in steps of 30 s."""
    sizer, time_s = SpareSizer(), 0
    for duration_s, *slots in periods:
        for _ in range(duration_s // 30):
            sizer = sizer.add_demand(time_s := time_s + 30, *slots, Timing())
    return msgspec.json.decode(msgspec.json.encode(sizer), type=SpareSizer)


@pytest.mark.parametrize(
    ("periods", "expected_slots"),
    [
        ([(3600, 10, 0)], 0),
        ([(3600, 10, 0), (90, 18, 7), (3600, 10, 0)], 8),
        ([(3600, 10, 0), (90, 18, 7), (600, 10, 0), (90, 15, 5), (600, 10, 0)], 8),
        ([(3600, 10, 0), (90, 18, 7), (2 * 86400, 10, 0)], 0),
        ([(3600, 10, 0), (90, 100, 90), (3600, 100, 0)], 20),
    ],
    ids=["steady", "one-spike", "shared", "forgotten", "lasting-step"],
)
def test_spare_slots_follow_the_errors_of_the_summed_demand(periods, expected_slots):
    assert build_sizer(*periods).count_spike_slots() == expected_slots


def test_only_a_large_cluster_holds_a_spare_node():
    assert [count_failover_slots(held_slots, 4) for held_slots in (40, 132, 136, 3000)] == [0, 0, 4, 4]
