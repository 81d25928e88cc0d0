"""One second of these jobs is one minute of curve time."""

import math

import pytest

from streamscale.autoscaler.flink_rules import align_parallelism
from streamscale.autoscaler.settings import FlinkRulesSettings, JobSettings
from tests.autoscaler.fluid_job import FluidJob


def build_job(rate, **rules):
    settings = JobSettings("flink-rules", flink_rules=FlinkRulesSettings(align_parallelism=False, **rules))
    return FluidJob(settings=settings, rates={"events": rate})


@pytest.mark.parametrize("rate", [6000, 14_000])
def test_utilization_within_the_band_causes_no_rescale(rate):
    assert build_job(rate).run_for(300).rescales == []


def test_scale_up_waits_for_the_window_and_resizes_every_vertex():
    job = build_job(14_500).run_for(20)
    assert job.decision.action == "hold"
    job.run_for(1)
    capacity = 14_500 / 0.7 + 14_500 * 5 / 30 + job.backlogs["events"] / 30
    assert job.decision.get_parallelism() == {"events": 5, "sessions": math.ceil(capacity * 700e-6), "store": 5}


def test_scale_down_waits_an_hour_and_removes_at_most_60_percent():
    job = build_job(1000).run_for(80)
    assert job.rescales == []
    assert job.run_for(10).get_history("sessions") == [4]


def test_scale_down_uses_the_largest_recommendation_of_the_interval():
    job = build_job(5000).run_for(40)
    job.rates = {"events": 1000}
    assert job.run_for(50).get_history("sessions") == [6]


def test_backlog_prevents_a_scale_down():
    job = build_job(1000)
    job.gauges = {"events": {"backlog": 6000}}
    assert job.run_for(300).parallelism["sessions"] == 10


def test_busy_time_is_the_maximum_over_the_subtasks():
    job = build_job(10_000, utilization_boundary=0.1)
    job.busiest_shares = {"sessions": 0.13}
    assert job.run_for(30).get_history("sessions") == [15]


@pytest.mark.parametrize(
    ("current", "target", "expected"), [(10, 16, 16), (10, 17, 19), (40, 27, 32), (30, 27, 27), (10, 200, 128)]
)
def test_balanced_alignment(current, target, expected):
    assert align_parallelism(current, target, 128, 1000) == expected
