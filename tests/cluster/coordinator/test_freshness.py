from streamscale.cluster.coordinator.epochs.acknowledgements import CheckpointDraft
from streamscale.cluster.coordinator.epochs.freshness import FreshnessTracker


def record_checkpoint(tracker, epoch, is_first=False, unpublished_epoch=None, **fields):
    """The epoch is cut at the time of its number."""
    tracker.record_checkpoint(CheckpointDraft(epoch=epoch, cut_time_s=epoch, **fields), is_first)
    tracker.record_publication(unpublished_epoch)
    return tracker.covered_until_s


def test_backlog_keeps_its_age_across_attempts():
    tracker = FreshnessTracker(5)
    assert tracker.get_freshness_s(8) == 3
    assert record_checkpoint(tracker, 10) == 10
    assert record_checkpoint(tracker, 20, unread_since_s=12) == 12
    assert record_checkpoint(tracker, 30, is_first=True, unread_since_s=0.0) == 12
    assert record_checkpoint(tracker, 40, unread_since_s=99) == 40  # a worker's clock is ahead


def test_results_that_are_due_keep_their_age_across_attempts():
    tracker = FreshnessTracker(0)
    assert record_checkpoint(tracker, 20, due_since_s=12) == 12
    assert record_checkpoint(tracker, 30, is_first=True, due_since_s=20) == 12
    assert record_checkpoint(tracker, 31, due_since_s=20) == 12
    assert record_checkpoint(tracker, 40, due_since_s=35) == 35


def test_checkpoint_counts_once_its_output_is_published():
    tracker = FreshnessTracker(0)
    assert [record_checkpoint(tracker, epoch, unpublished_epoch=2) for epoch in (1, 2, 3, 4)] == [1] * 4
    tracker.record_publication(4)
    assert tracker.covered_until_s == 3


def test_summary_is_outdated_once_a_lagging_job_is_within_its_target():
    tracker = FreshnessTracker(0)
    assert tracker.report_freshness_s(9) == 9
    record_checkpoint(tracker, 3)
    assert not tracker.is_report_outdated(5, 9.5)
    record_checkpoint(tracker, 9)
    assert tracker.is_report_outdated(5, 9.5)
    tracker.report_freshness_s(9.5)
    record_checkpoint(tracker, 10)
    assert not tracker.is_report_outdated(5, 10.5)


def test_loss_of_an_idle_sink_counts_until_a_checkpoint_without_its_report():
    tracker = FreshnessTracker(0)
    tracker.record_lost_output(2, latest_epoch=10)
    record_checkpoint(tracker, 10)
    assert tracker.report_freshness_s(11) == 9
    record_checkpoint(tracker, 11)
    assert tracker.report_freshness_s(12) == 1
