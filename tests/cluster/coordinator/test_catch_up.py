import pytest

from streamscale.cluster.coordinator.pacing import EpochPacer


def count_checkpoints(unread_s, has_backlog=True, checkpoint_s=0.005, undurable_count=0, interval_s=1.0):
    """Return the checkpoints in 12 s of a job whose commits follow their cuts by 1 s, with a target of 5 s."""
    pacer = EpochPacer()
    pacer.configure(interval_s, 8, {"events": 1}, 20)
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


def test_interval_that_exceeds_the_target_is_kept():
    assert count_checkpoints(3.5, interval_s=6.0) == 2
