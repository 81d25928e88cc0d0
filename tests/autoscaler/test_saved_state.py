from pathlib import Path

import pytest

from streamscale.autoscaler.autoscaler import JobAutoscaler
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.saved_state import decode_state
from streamscale.autoscaler.settings import JobSettings
from tests.autoscaler.fluid_job import WINDOW_PIPELINE, FluidJob


def test_version_1_opens_although_its_lag_was_infinite():
    saved_state = Path(__file__).with_name("saved_state_version_1.json").read_bytes()
    assert b'"lag_s":null' in saved_state
    estimate = decode_state(saved_state).estimate
    assert estimate.operators["sessions"].cost_s == pytest.approx(700e-6)
    assert estimate.operators["sessions"].output_ratio == pytest.approx(0.5)
    assert (estimate.sources["events"].pattern.peaks[0], estimate.rescale_costs) == (10_000, ((7, 0.5),))
    job = FluidJob(environment=Environment(), rates={"events": 20_000})
    job.time_s, job.autoscaler = 8000, JobAutoscaler(job.graph, job.settings, job.environment, saved_state)
    assert job.run_for(20).parallelism["sessions"] == 19


def test_version_2_keeps_its_hold_until_the_next_spike_renews_it():
    saved_state = Path(__file__).with_name("saved_state_version_2.json").read_bytes()
    job = FluidJob(environment=Environment(node_startup_s=90), is_new=True, step_s=5)
    job.time_s, job.autoscaler = 3500, JobAutoscaler(job.graph, job.settings, job.environment, saved_state)
    job.rates = {"events": lambda time_s: 10_000 if time_s % 300 < 60 else 1000}
    assert decode_state(saved_state).risk.freshness.observed_s == pytest.approx(3500, abs=10)
    assert (job.run_for(3000).max_lag_s, job.rescales) == (0, [])


def test_backlog_after_a_long_idle_period_can_be_saved():
    job = FluidJob(environment=Environment(), step_s=10).run_for(60)
    job.rates = {"events": 0}
    job.run_for(7200).gauges = {"events": {"backlog": 3}}
    job.run_for(10).fail_over()
    assert job.run_for(20).decision.is_measured


def test_failover_keeps_the_headroom_and_the_firings():
    job = FluidJob(WINDOW_PIPELINE, JobSettings(), windows={"sessions": (60, 15_000)}, noise=0.03).run_for(310)
    job.rescales.clear()
    job.fail_over()
    assert job.run_for(100).rescales == []
    assert job.decision.headroom.target_utilization == 0.9
