from streamscale.cluster.agent.epoch_reports import EpochReportCollector
from streamscale.protocol.worker import EpochDone, SourceBacklog, StartEpoch


def start_epoch(collector, epoch, slot_indexes):
    collector.expect_reports(StartEpoch(1, epoch, 1, is_checkpoint=False), slot_indexes)


def test_one_report_is_sent_once_every_worker_of_the_epoch_has_reported():
    collector, report = EpochReportCollector(), EpochDone(1, 1, total_records_read=5)
    start_epoch(collector, 1, [0, 1])
    for slot_index, event in [(0, report), (0, report), (2, report), (1, EpochDone(0, 1)), (1, EpochDone(1, 2))]:
        assert collector.add_report(slot_index, event) == []
    assert collector.add_report(1, report) == [(EpochDone(1, 1, total_records_read=10), True)]
    assert collector.add_report(1, report) == []


def test_backlog_is_sent_before_the_epoch_completes_and_is_urgent_when_it_begins_or_ends():
    collector, events = EpochReportCollector(), []
    for epoch, unread_count in enumerate([0, 30, 20, 0, 0]):
        start_epoch(collector, epoch, [0, 1])
        events += collector.add_report(0, EpochDone(1, epoch, total_records_read=1, unread_count=unread_count))
    assert events == [(SourceBacklog(1, 1, 30), True), (SourceBacklog(1, 1, 20), False), (SourceBacklog(1), True)]


def test_backlog_of_a_worker_ends_when_it_leaves_the_job():
    collector = EpochReportCollector()
    start_epoch(collector, 1, [0, 1, 2])
    collector.add_report(0, EpochDone(1, 1, total_records_read=1, unread_count=30))
    start_epoch(collector, 2, [1, 2])
    assert collector.add_report(1, EpochDone(1, 1)) == [(SourceBacklog(1), True)]


def test_slowest_upload_is_reported_once_with_the_next_complete_epoch():
    collector = EpochReportCollector()
    for epoch in 1, 2:
        start_epoch(collector, epoch, [0, 1])
    collector.add_report(0, EpochDone(1, 1, upload_s=0.1))
    collector.add_report(0, EpochDone(1, 2, upload_s=0.7))
    events = collector.add_report(1, EpochDone(1, 1)) + collector.add_report(1, EpochDone(1, 2))
    assert [event.upload_s for event, _ in events] == [0.7, 0.0]
