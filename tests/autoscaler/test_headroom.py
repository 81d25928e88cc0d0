"""One second of these jobs is one minute of curve time, unless they have their own Environment."""

import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import JobSettings
from tests.autoscaler.fluid_job import FluidJob


def test_new_job_starts_at_a_lower_utilization():
    job = FluidJob(is_new=True, noise=0.03)
    headroom = job.run_for(2).decision.headroom
    assert (headroom.target_utilization, "new" in headroom.reason) == (0.75, True)
    assert job.run_for(300).decision.headroom.target_utilization == 0.9
    assert job.parallelism["sessions"] == 8


def test_stated_utilization_is_kept():
    job = FluidJob(settings=JobSettings(target_utilization=0.5), noise=0.03).run_for(300)
    assert job.decision.headroom.target_utilization == 0.5
    assert job.decision.groups["sessions"].utilization == pytest.approx(0.5, abs=0.05)


@pytest.mark.parametrize("backlog", [300_000, 450_000])
def test_each_incident_spends_budget(backlog):
    job = FluidJob().run_for(300)
    assert job.decision.headroom.over_target_s == 0
    late_s = 0
    for expected_utilization in (0.9, 0.75):
        job.backlogs = {"events": backlog}
        late_s += sum(job.run_for(1).backlogs["events"] > 5 * job.rates["events"] for _ in range(60))
        headroom = job.decision.headroom
        assert headroom.over_target_s == pytest.approx(late_s, rel=0.1)
        assert headroom.target_utilization == expected_utilization
    assert headroom.over_target_s > 10 * headroom.budget_s


def roll_back(job, lag_s):
    job.attempt += 1
    job.reset_counters()
    job.backlogs = {"events": lag_s * job.rates["events"]}
    return job.run_for(200)


def create_large_job(scale, **fields):
    parallelism = {"events": int(2.3 * scale) + 1, "sessions": int(7.8 * scale) + 1, "store": int(2.3 * scale) + 1}
    environment = Environment(node_startup_s=120, slots_per_node=4)
    rates = {"events": 10_000 * scale}
    return FluidJob(environment=environment, parallelism=parallelism, rates=rates, is_applying=False, **fields)


def skip_half_day(job):
    job.step_s = 60
    job.run_for(43_200).step_s = 1
    return job.run_for(10)


@pytest.mark.parametrize(("scale", "lag_s", "expected"), [(1, 9, 0.9), (100, 4, 0.91), (100, 9, 0.86), (100, 11, 0.78)])
def test_utilization_follows_the_cost_and_the_frequency_of_lost_nodes(scale, lag_s, expected):
    """The large job loses 0.79 nodes a day, so it needs a headroom of (lag_s - 5) * 0.79 / 21.6 below 1."""
    job = create_large_job(scale).run_for(60)
    assert skip_half_day(roll_back(job, lag_s)).decision.headroom.target_utilization >= 0.9
    headroom = skip_half_day(roll_back(job, lag_s)).decision.headroom
    assert headroom.target_utilization == pytest.approx(expected, abs=0.011)
    assert ("loses a node every 1.3 days" in headroom.reason) == (expected < 0.9)


def test_utilization_stays_below_the_measured_saturation():
    job = create_large_job(10, core_shares={"sessions": 0.915}).run_for(60)
    for _ in range(2):
        skip_half_day(roll_back(job, 4))
    headroom = job.decision.headroom
    assert headroom.max_busy_fraction == pytest.approx(0.915, abs=0.002)
    assert headroom.target_utilization < headroom.max_utilization < 0.91


def test_recurring_stalls_hold_headroom_for_a_while():
    job = create_large_job(1).run_for(200)
    assert [roll_back(job, 15).run_for(300).decision.headroom.target_utilization for _ in range(2)] == [0.9, 0.75]
    [hold] = job.autoscaler.list_holds("orders")
    assert (hold.incident, hold.slots) == ("stall", pytest.approx(11 / 0.75 - 11 / 0.9, rel=0.02))
    assert skip_half_day(job).decision.headroom.target_utilization == 0.9


@pytest.mark.parametrize(("state_bytes", "expected"), [(1e9, 0.9), (24e9, 0.84)])
def test_headroom_covers_the_rise_during_a_long_transfer(state_bytes, expected):
    job = FluidJob(gauges={"sessions": {"state_bytes": state_bytes}}, is_applying=False).run_for(20)
    assert job.decision.headroom.target_utilization == pytest.approx(expected, abs=0.021)
