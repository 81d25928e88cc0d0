"""One second of these jobs is one minute of curve time, unless they have their own Environment."""

import pytest

from streamscale.autoscaler.settings import JobSettings
from tests.autoscaler.fluid_job import FluidJob


def test_new_job_starts_cautiously_and_earns_a_higher_utilization():
    job = FluidJob(settings=JobSettings(), noise=0.03)
    headroom = job.run_for(5).decision.headroom
    assert (headroom.target_utilization, "new" in headroom.reason) == (0.75, True)
    assert job.run_for(300).decision.headroom.target_utilization >= 0.89
    assert job.parallelism["sessions"] == 8


def test_stated_utilization_is_kept():
    job = FluidJob(settings=JobSettings(target_utilization=0.5), noise=0.03).run_for(300)
    assert job.decision.headroom.target_utilization == 0.5
    assert job.decision.groups["sessions"].utilization == pytest.approx(0.5, abs=0.05)


def test_each_incident_spends_budget():
    job = FluidJob(settings=JobSettings()).run_for(300)
    assert job.decision.headroom.over_target_s == 0
    job.backlogs = {"events": 300_000}
    headroom = job.run_for(60).decision.headroom
    assert headroom.over_target_s > 10 * headroom.budget_s
    assert headroom.target_utilization >= 0.89
