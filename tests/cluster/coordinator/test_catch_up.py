import pytest

from streamscale.cluster.coordinator.epochs.catch_up import CatchUpInterval
from streamscale.cluster.coordinator.epochs.pacing import EpochPacer
from tests.cluster.coordinator.pipeline_model import build_report


def count_checkpoints(
    unread_s, has_backlog=True, checkpoint_s=0.005, undurable_count=0, interval_s=1.0, worker_count=20
):
    """Return the checkpoints in 12 s of a job whose commits follow their cuts by 1 s, with a target of 5 s."""
    pacer = EpochPacer()
    pacer.configure(interval_s, 8, {"events": 1}, worker_count)
    pacer.start_epoch(0.0)
    pacer.start_epoch(600.0)
    pacer.record_backlog(has_backlog, 0)
    pacer.catch_up.record_work(checkpoint_s)
    pacer.catch_up.record_commit(covered_until_s=0.0, cut_time_s=0.0, now_s=1.0, target_s=5.0)
    pacer.catch_up.record_rollback(unread_s)
    return sum(pacer.start_epoch(600 + index / 20, undurable_count) for index in range(1, 241))


@pytest.mark.parametrize(("unread_s", "expected_count"), [(0, 12), (2.5, 12), (3, 24), (3.5, 48), (4.4, 48), (5, 12)])
def test_checkpoints_are_more_frequent_only_while_that_decides_whether_output_is_late(unread_s, expected_count):
    assert count_checkpoints(unread_s) == expected_count


@pytest.mark.parametrize("condition", [{"has_backlog": False}, {"checkpoint_s": 0.3}, {"undurable_count": 30}])
def test_interval_is_kept_without_a_backlog_or_if_checkpoints_are_slow(condition):
    assert count_checkpoints(3.5, **condition) == 12


def test_wide_job_counts_the_work_of_epochs_that_start_early():
    assert count_checkpoints(3, worker_count=50) == 2 * count_checkpoints(3)


def test_one_slow_checkpoint_does_not_restore_the_interval():
    catch_up = CatchUpInterval()
    for time_s, (checkpoint_s, transit_s) in enumerate([(0.01, 1.0), (2.0, 4.0), (0.01, 1.0)]):
        catch_up.record_work(checkpoint_s)
        catch_up.record_commit(time_s - 3.5, time_s, time_s + transit_s, target_s=5.0)
    assert catch_up.get_interval_s(1.0) == 0.25


def test_interval_that_exceeds_the_target_is_kept():
    assert count_checkpoints(3.5, interval_s=6.0) == 2


def create_busy_pacer():
    pacer = EpochPacer()
    pacer.record_epoch(build_report(20_000, work_s=2.0, is_limited=False), span_s=2.0)
    pacer.configure(1.0, 8, {"events": 1}, 1)
    pacer.start_epoch(0.0)
    return pacer


@pytest.mark.parametrize(("change_per_epoch", "expected_length_s"), [(20, 0.2), (-20, 0.2), (-200, 0.1)])
def test_epochs_are_longer_while_a_backlog_hardly_drains(change_per_epoch, expected_length_s):
    pacer, report = create_busy_pacer(), build_report(1000, work_s=0.1, is_limited=True)
    pacer.record_backlog(1, 30_000)
    for epoch in range(110):
        report.unread_count = 30_000 + epoch * change_per_epoch
        pacer.record_epoch(report, span_s=0.1)
    assert pacer.epoch_length_s == expected_length_s
    pacer.record_epoch(build_report(1000, work_s=0.1, is_limited=False), span_s=0.1)
    assert pacer.epoch_length_s == 0.1


@pytest.mark.parametrize(("unread_count", "expected_start_s"), [(300, 0.1), (3000, 0.075)])
def test_busy_job_starts_epochs_early_only_for_more_than_an_epoch_of_input(unread_count, expected_start_s):
    pacer = create_busy_pacer()
    assert 300 < pacer.get_record_limits(2)["events"] < 3000
    pacer.record_backlog(1, unread_count)
    assert pacer.get_next_start_s(1) == pytest.approx(expected_start_s)


def test_catch_up_of_thousands_of_workers_leaves_their_coordinator_time():
    assert count_checkpoints(4.4, worker_count=3000) == 24
