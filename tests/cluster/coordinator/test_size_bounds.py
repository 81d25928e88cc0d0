import pytest

from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from streamscale.cluster.coordinator.states import WithAttempt
from streamscale.protocol.worker import Failed
from tests.cluster.coordinator.pipeline_model import PipelineModel, build_report
from tests.cluster.coordinator.simulation.cluster import parse_placement, run_checked_job
from tests.cluster.coordinator.simulation.processes import JOB


def create_pacer(interval_s=1.0):
    pacer = EpochPacer()
    pacer.configure(interval_s, 2, {"events": 1}, 1)
    pacer.start_epoch(0.0)
    pacer.record_epoch(build_report(100_000, work_s=0.1, is_limited=False), span_s=1.0)
    return pacer


def test_limit_follows_the_memory_of_a_record_down_at_once_and_up_gradually():
    pacer, limits = create_pacer(), []
    for memory_load in [4.0] + [0.001] * 40:
        report = build_report(1000, work_s=0.001, is_limited=False)
        report.origins["events"].memory_load = memory_load
        pacer.record_epoch(report, span_s=1.0)
        limits.append(pacer.get_record_limits(2)["events"])
    assert (limits[0], limits[-1]) == (250, 120_000)
    assert limits[1] < 500


def test_buffered_output_starts_a_checkpoint_before_the_interval_ends():
    pacer, report = create_pacer(interval_s=600), build_report(1000, work_s=0.1, is_limited=False)
    report.output_load, checkpoint_times_s = 0.25, []
    for time_s in range(1, 13):
        pacer.record_epoch(report, span_s=1.0)
        if pacer.start_epoch(time_s):
            checkpoint_times_s.append(time_s)
    assert checkpoint_times_s == [4, 8, 12]


def test_retries_shrink_to_one_record_which_is_never_abandoned():
    pacer, attempts = create_pacer(), []
    for _ in range(3):
        pacer.shrink_epochs()
        pacer.start_attempt()
        attempts.append((pacer.get_record_limits(2)["events"], pacer.max_work_s > 0))
    assert attempts == [(8, True), (1, False), (1, False)]


def test_retry_commits_its_backlog_often_despite_a_long_interval():
    pacer = create_pacer(interval_s=600)
    pacer.shrink_epochs()
    pacer.start_attempt()
    pacer.record_backlog(1, 0)
    assert [time_s for time_s in range(1, 20) if pacer.start_epoch(time_s)] == [1, 9, 17]


def test_backlog_drains_near_capacity_while_a_retry_grows():
    model = PipelineModel(EpochPacer(), 2, arrival_rate=0, record_cost_s=1e-5, backlog=1e12)
    model.run_for(5)
    model.pacer.shrink_epochs()
    assert sum(record_count for _, record_count, _ in model.run_for(30)) * 1e-5 > 25
    assert not model.pacer.bounds.is_retrying


@pytest.mark.parametrize("max_count", [5, 500, 20_000])
def test_failures_become_rare_if_only_a_kill_reveals_the_largest_epoch(max_count):
    pacer, failure_count = create_pacer(), 0
    for _ in range(3600):
        if (limit := pacer.get_record_limits(2)["events"]) > max_count:
            failure_count += 1
            pacer.shrink_epochs()
        else:
            pacer.record_epoch(build_report(limit, work_s=1e-6 * limit, is_limited=True), span_s=1.0)
    assert 1 <= failure_count <= 10


def get_record_limit(cluster):
    return cluster.list_coordinators()[0].core.jobs[JOB].context.pacer.bounds.get_limit("events", 1)


def run_job_with_memory_failures():
    cluster = next(run_checked_job(parse_placement("a0", "b0")))
    for _ in range(3):
        cluster.agents["b"]._send_event(0, Failed(cluster.summary.attempt, "out of memory", is_exhausted=True))
        cluster.scheduler.run_for(4)
    return cluster


def test_resumed_job_has_no_bounds_of_earlier_retries():
    cluster = run_job_with_memory_failures()
    assert get_record_limit(cluster) < 100
    cluster.change_record(desired_state="cancelled")
    cluster.run_until(lambda: cluster.summary.state == "cancelled")
    cluster.change_record(desired_state="running")
    cluster.run_rescale(parse_placement("a0", "b0"))
    assert get_record_limit(cluster) > 1000


COUNTS_AS_OOM_KILL = pytest.mark.xfail(
    reason="Repeated worker kills can throttle a job", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("may_be_oom_kill", [False, pytest.param(True, marks=COUNTS_AS_OOM_KILL)])
def test_epochs_grow_within_a_minute_of_the_last_unrelated_kill(may_be_oom_kill):
    pacer = create_pacer()
    for _ in range(3):  # the fourth to the sixth kill in a row
        pacer.shrink_epochs(slows_growth=may_be_oom_kill)
    for _ in range(60):
        limit = pacer.get_record_limits(2)["events"]
        pacer.record_epoch(build_report(limit, work_s=1e-6 * limit, is_limited=True), span_s=1.0)
    assert limit > 1000


@pytest.mark.parametrize("is_user_space_kill", [False, True])
def test_only_possible_oom_kills_keep_epochs_small(is_user_space_kill):
    cluster = next(run_checked_job(parse_placement("a0", "b0")))
    for _ in range(8):
        attempt = cluster.summary.attempt
        cluster.agents["b"]._send_event(0, Failed(attempt, "killed", is_user_space_kill=is_user_space_kill))
        cluster.scheduler.run_for(1)
        cluster.run_until(lambda: isinstance(cluster.list_coordinators()[0].core.jobs[JOB].state, WithAttempt))
        cluster.scheduler.run_for(1)
    assert get_record_limit(cluster) < 100
    cluster.scheduler.run_for(30)
    assert (get_record_limit(cluster) > 1000) == is_user_space_kill


def test_failures_of_epochs_with_one_record_do_not_slow_the_growth_further():
    def measure_limit(failure_count):
        pacer = create_pacer()
        for _ in range(failure_count):
            pacer.shrink_epochs()
        for _ in range(30):
            limit = pacer.get_record_limits(2)["events"]
            pacer.record_epoch(build_report(limit, work_s=1e-6 * limit, is_limited=True), span_s=1.0)
        return limit

    assert measure_limit(6) == measure_limit(2) > 32
