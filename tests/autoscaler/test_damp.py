import pytest

from streamscale.autoscaler.decision import Environment
from tests.autoscaler.fluid_job import STEADY_PARALLELISM, FluidJob


def measure_scale_down_delays_s(low_duration_s):
    """Lower the rate by 30% three times, and restore it low_duration_s after each scale-down."""
    job, delays_s = FluidJob(environment=Environment(node_startup_s=15), step_s=20).run_for(1000), []
    for _ in range(3):
        job.rates, start_s = {"events": 7000}, job.time_s
        while job.run_for(20).parallelism["sessions"] >= 8:
            assert job.time_s < start_s + 3600
        delays_s.append(job.time_s - start_s)
        job.run_for(low_duration_s).rates = {"events": 10_000}
        job.run_for(3000)
    return delays_s


def test_scale_downs_that_are_undone_delay_the_next():
    first_s, second_s, third_s = measure_scale_down_delays_s(1000)
    assert first_s < second_s < third_s


def test_scale_downs_that_last_delay_nothing():
    assert len(set(measure_scale_down_delays_s(6000))) == 1


@pytest.mark.parametrize("lag_s", [15, 20])
def test_drained_backlog_is_no_change_of_load_within_the_reversal_window(lag_s):
    job = FluidJob(environment=Environment(node_startup_s=120), step_s=10).run_for(1000)
    job.backlogs = {"events": 10_000 * lag_s}
    (up_s, _), (down_s, parallelism) = job.run_for(1500).rescales
    assert down_s - up_s >= job.environment.timing.reversal_window_s
    assert parallelism == STEADY_PARALLELISM


def test_each_undone_scale_down_lengthens_the_hold_until_the_rate_falls():
    job = FluidJob(environment=Environment(), step_s=2)
    for _ in range(75):
        job.run_for(60).backlogs["events"] += 150_000
    times_s = [time_s for time_s, _ in job.rescales]
    holds_s = [down_s - up_s for up_s, down_s in zip(times_s[::2], times_s[1::2], strict=False)]
    assert holds_s[1:] == pytest.approx([720, 2880], abs=60)
    job.rates = {"events": 5000}
    assert job.run_for(200).parallelism["sessions"] < STEADY_PARALLELISM["sessions"]


def test_subtasks_that_a_full_cluster_takes_during_a_backlog_start_no_hold():
    job = FluidJob(environment=Environment(node_startup_s=1), step_s=2).run_for(1000)
    job.backlogs = {"events": 900_000}
    assert job.run_for(10).parallelism["sessions"] > 2 * STEADY_PARALLELISM["sessions"]
    job.parallelism = STEADY_PARALLELISM | {"sessions": 7}
    job.generation += 1
    job.reset_counters()
    assert job.run_for(20).parallelism["sessions"] > 2 * STEADY_PARALLELISM["sessions"]
    assert job.run_for(250).parallelism["sessions"] == STEADY_PARALLELISM["sessions"]


def test_pending_scale_up_does_not_shrink_with_a_fluctuating_backlog():
    job, sizes = FluidJob(environment=Environment(node_startup_s=120), is_applying=False, step_s=10).run_for(200), []
    for backlog in (200_000, 150_000, 200_000, 150_000):
        job.gauges = {"events": {"backlog": backlog}}
        sizes.append(job.run_for(10).decision.groups["sessions"].parallelism)
    assert STEADY_PARALLELISM["sessions"] < sizes[0]
    assert sizes == sorted(sizes)
    job.gauges = {}
    assert job.run_for(10).decision.action == "hold"


def test_buffers_that_a_slow_sink_fills_shrink_no_other_group():
    job = FluidJob(environment=Environment(has_partial_edges=True), max_rates={"store": 2000})
    for time_s in range(1, 9):
        counts = {"records_in": 10_000 * time_s, "records_out": 10_000 * time_s}
        job.gauges = {"events": counts, "parse": counts}
        job.run_for(1)
    assert job.get_history("sessions")[0] >= STEADY_PARALLELISM["sessions"]


@pytest.mark.parametrize("initial_count", [2, 20], ids=["after_start_backlog", "after_scale_down"])
def test_single_stall_does_not_undo_a_scale_down(initial_count):
    job = FluidJob(environment=Environment(), parallelism=STEADY_PARALLELISM | {"sessions": initial_count})
    job.run_for(300).rates = {"events": 0}
    job.run_for(20).rates = {"events": 210_000}
    job.run_for(1).rates = {"events": 10_000}
    assert job.run_for(15).parallelism["sessions"] > STEADY_PARALLELISM["sessions"]
    assert job.run_for(150).parallelism == STEADY_PARALLELISM


def test_subtasks_of_a_backlog_are_released_at_once_if_their_budget_cannot_avoid_a_reversal():
    job = FluidJob(environment=Environment(node_startup_s=90), step_s=5).run_for(1000)
    job.backlogs = {"events": 10_000 * 80}
    (up_s, _), (down_s, parallelism) = job.run_for(1000).rescales
    assert down_s - up_s <= 120
    assert parallelism == STEADY_PARALLELISM
