import math

import msgspec
import pytest

from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import Bounds, JobSettings, Period, Schedule, get_group_bounds, validate_settings
from streamscale.control.time_compression import build_timing
from streamscale.errors import InvalidInputError
from tests.autoscaler.fluid_job import PIPELINE, STEADY_PARALLELISM, FluidJob
from tests.autoscaler.record_job import GRAPH


def test_new_target_utilization_resizes_the_job():
    job = FluidJob().run_for(20)
    job.update_settings(target_utilization=0.5)
    assert job.run_for(60).get_history("sessions") == [14]


def test_longer_freshness_target_lets_a_backlog_drain_without_a_rescale():
    job = FluidJob(settings=JobSettings(freshness_target_s=60)).run_for(20)
    job.backlogs = {"events": 600_000}
    assert job.run_for(200).rescales == []


def test_new_bounds_apply_to_a_paused_job():
    job = FluidJob().run_for(20)
    job.update_settings(paused=True, bounds={"parse": Bounds(min_parallelism=5), "sessions": Bounds(max_parallelism=7)})
    assert job.run_for(60).parallelism == {"events": 5, "sessions": 7, "store": 3}
    job.update_settings(paused=False)
    assert len(job.run_for(60).rescales) == 1
    assert [group.constraint for group in job.decision.groups.values()] == [
        "min_parallelism",
        "max_parallelism",
        "demand",
    ]


@pytest.mark.parametrize(("rate", "rescale_count"), [(10_000, 0), (30_000, 1)])
def test_slot_quota_limits_the_reservation(rate, rescale_count):
    job = FluidJob(settings=JobSettings(slot_quota=12), rates={"events": rate}, noise=0.03).run_for(300)
    assert sum(group.reserved_slots for group in job.decision.groups.values()) <= 12
    assert (job.decision.action, job.decision.refusal, len(job.rescales)) == ("refuse", "slot_quota", rescale_count)
    assert rescale_count or job.max_lag_s == 0


def test_schedule_has_capacity_ready_at_its_start():
    schedule = Schedule(start_s=200, end_s=300, source="events", min_rate=30_000)
    job = FluidJob(
        settings=JobSettings(schedules=(schedule,)), environment=Environment(build_timing(60), node_startup_s=20)
    )
    assert job.run_for(120).rescales == []
    assert job.run_for(80).parallelism["sessions"] == 24
    group = job.run_for(95).decision.groups["sessions"]
    assert (group.constraint, group.reserved_slots) == ("schedule", pytest.approx(21 / 0.9))
    assert job.run_for(30).parallelism == STEADY_PARALLELISM


def test_period_without_scale_down_defers_only_reductions():
    job = FluidJob(
        settings=JobSettings(no_scale_down_periods=(Period(start_s=0, end_s=200),)), rates={"events": 20_000}
    )
    job.run_for(50).rates = {"events": 2000}
    assert job.run_for(140).get_history("sessions") == [16]
    assert job.decision.deferral == "no_scale_down_period"
    assert job.run_for(30).parallelism["sessions"] == 2


@pytest.mark.parametrize("changes", [{"paused": True}, {"policy": "static"}, {"advisory": True}])
def test_job_is_not_rescaled_until_autoscaling_resumes(changes):
    job = FluidJob(settings=JobSettings(**changes), rates={"events": 2000}).run_for(60)
    assert job.rescales == []
    job.update_settings(paused=False, policy="default", advisory=False)
    assert job.run_for(30).parallelism["sessions"] == 2


def test_advisory_mode_recommends():
    decision = FluidJob(settings=JobSettings(advisory=True), rates={"events": 2000}).run_for(60).decision
    group = decision.groups["sessions"]
    assert (decision.action, group.parallelism, group.recommended_parallelism) == ("recommend", 8, 2)


def test_whole_job_policy_uses_one_parallelism():
    job = FluidJob(settings=JobSettings("whole-job")).run_for(60)
    assert set(job.parallelism.values()) == {8}
    job.rates = {"events": 5000}
    assert set(job.run_for(60).parallelism.values()) == {4}


def test_growing_state_adds_subtasks():
    job = FluidJob(
        environment=Environment(build_timing(60), disk_per_node_bytes=1e9), gauges={"sessions": {"state_bytes": 9.5e9}}
    )
    assert job.run_for(100).get_history("sessions") == [12]


@pytest.mark.parametrize(
    "changes",
    [
        {"target_utilization": 0},
        {"target_utilization": 75},
        {"freshness_target_s": math.nan},
        {"slot_quota": -1},
        {"policy": "x"},
    ],
)
def test_invalid_setting_names_its_field(changes):
    with pytest.raises(InvalidInputError, match=next(iter(changes))):
        JobSettings(**changes)
    with pytest.raises(msgspec.ValidationError, match=next(iter(changes))):
        msgspec.convert(changes, JobSettings)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        (JobSettings(bounds={"missing": Bounds(1, 2)}), "'missing'"),
        (JobSettings(bounds={"events": Bounds(4), "parse": Bounds(1, 3)}), r"forward group \[events, parse\]"),
        (JobSettings(schedules=(Schedule(start_s=0, end_s=1, source="parse", min_rate=1),)), "source 'parse'"),
    ],
)
def test_settings_that_contradict_the_graph_are_refused(settings, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_settings(PIPELINE, settings)


def test_bounds_of_a_forward_group_intersect():
    settings = JobSettings(bounds={"events": Bounds(2, 9), "parse": Bounds(3, 12), "store": Bounds(None, 10**6)})
    assert get_group_bounds(PIPELINE, settings) == {"events": (3, 9), "sessions": (1, 4096), "store": (1, 4096)}


@pytest.mark.parametrize(
    ("from_s", "to_s", "expected"),
    [(0, 9, False), (0, 10, True), (20, 109, False), (50, 115, True), (315, 315, True), (50, 350, True)],
)
def test_repeated_period_overlap(from_s, to_s, expected):
    assert Period(start_s=10, end_s=20, repeat_s=100).overlaps(from_s, to_s) == expected


@pytest.mark.parametrize("is_quota", [True, False], ids=["quota", "cluster"])
@pytest.mark.parametrize(
    ("source_load", "load", "slot_count", "initial_parallelism"),
    [(0.02, 2.2, 3, 3), (0.02, 2.2, 3, 1), (0.02, 1.25, 2, 1), (0.02, 1.97, 3, 2), (0.45, 2.2, 3, 1)],
)
def test_backlog_drains_if_the_load_fits_the_slot_limit(source_load, load, slot_count, initial_parallelism, is_quota):
    job = FluidJob(
        GRAPH,
        JobSettings(target_utilization=0.75, slot_quota=slot_count if is_quota else None),
        Environment(),
        parallelism={"events": 1, "work": initial_parallelism},
        rates={"events": 1000},
        costs_s={"events": source_load / 1000, "work": load / 1000},
        noise=0.03,
    )
    job.slot_limit, job.backlogs = math.inf if is_quota else slot_count, {"events": 10_000}
    for _ in range(120):
        if (decision := job.run_for(1).decision).refusal:
            assert sum(group.reserved_slots for group in decision.groups.values()) <= slot_count + 1e-9
    assert job.backlogs == {"events": 0}
    assert job.get_history("work") == [slot_count] * (initial_parallelism != slot_count)


def test_slow_sink_at_its_upper_bound_changes_no_other_group():
    job = FluidJob(settings=JobSettings(bounds={"store": Bounds(3, 3)}), environment=Environment()).run_for(200)
    job.costs_s["store"] *= 10
    assert job.run_for(600).rescales == []
    assert job.decision.groups["sessions"].reserved_slots == pytest.approx(7 / job.decision.headroom.target_utilization)
    job.rates = {"events": 20_000}
    assert job.run_for(300).rescales == []
    job.rates = {"events": 4000}
    assert job.run_for(300).get_history("sessions") == [4]


def test_lowered_quota_takes_away_the_subtasks_of_a_schedule():
    schedule = Schedule(start_s=0, end_s=1000, source="events", min_rate=800)
    job = FluidJob(
        GRAPH,
        JobSettings(schedules=(schedule,)),
        Environment(),
        parallelism={"events": 1, "work": 1},
        rates={"events": 50},
        costs_s={"events": 0.00002, "work": 0.004},
    )
    assert job.run_for(100).parallelism["work"] == 4
    job.update_settings(slot_quota=1)
    assert job.run_for(100).parallelism["work"] == 1
    job.update_settings(slot_quota=None)
    assert job.run_for(30).parallelism["work"] == 4
