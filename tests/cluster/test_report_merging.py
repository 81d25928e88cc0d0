from streamscale.cluster.agent.epoch_reports import EpochReportCollector
from streamscale.cluster.report_merging import ReportMerger
from streamscale.graph.watermark import Watermark
from streamscale.protocol.worker import (
    DueRange,
    EpochDone,
    EpochWatermark,
    KeyGroupLoad,
    OriginReport,
    SourceTime,
    StartEpoch,
)


def build_report(*values):
    """Return the report of one worker per value."""
    content = bytes(values)
    return EpochDone(
        attempt=1,
        epoch=1,
        work_s=max(values),
        origins={"events": OriginReport(*2 * [max(values)], *2 * [sum(values)], max(values), 0, max(values))},
        due_ranges={"count": [DueRange(5, 5, sum(values))]},
        in_band_watermarks={"count": EpochWatermark(current=Watermark(max(values)))},
        total_records_read=sum(values),
        output_load=max(values),
        unread_count=sum(values),
        offsets={"events": {value: value for value in values}},
        discovered_partitions={"events": list(map(str, values))},
        source_times={
            "events": SourceTime(
                30.0,
                max(values),
                3 in values,
                min(values),
                str(min(values)),
                3 in values,
                min(values),
                min(values),
                max(values),
            )
        },
        window_inputs={"count": (sum(values), len(values))},
        partition_states={"events": dict.fromkeys(values, b"state")},
        unread_since_s=min(values),
        start_delay_s=min(values),
        checkpoint_s=0.01,
        download_wait_s=max(values),
        segments=list(values),
        processing_due_ms=list(values),
        outputs=list(values),
        handover_bytes=sum(values),
        handover_wait_s=max(values),
        loads={"count": KeyGroupLoad(content, content, content)},
    )


def test_every_field_is_merged():
    expected, empty = build_report(2, 3), EpochDone(0, 0)
    reports = {0: build_report(2), 1: EpochDone(1, 1, start_delay_s=4), 2: build_report(3)}
    assert ReportMerger().merge_reports(reports) == expected
    unset_fields = [name for name in EpochDone.__struct_fields__ if getattr(expected, name) == getattr(empty, name)]
    assert unset_fields == ["pending_segments", "pending_outputs", "upload_s", "work_samples"]


def test_work_is_that_of_the_worker_with_the_most_sustained_work():
    merger = ReportMerger()

    def merge_work(*times_s):
        return merger.merge_reports({index: EpochDone(1, 1, work_s) for index, work_s in enumerate(times_s)}).work_s

    for _ in range(10):
        merge_work(0.1, 0.2, 0.1)
    assert merge_work(0.4, 0.2, 0.1) == 0.2
    assert [merge_work(0.1, 0.2, 2.0) for _ in range(2)] == [0.2, 2.0]


def test_typical_work_is_the_median_unless_a_sender_keeps_having_far_more():
    merger = ReportMerger()

    def merge_work(*times_s):
        reports = [EpochDone(1, 1, origins={"events": OriginReport(work_s)}) for work_s in times_s]
        return merger.merge_reports(dict(enumerate(reports))).origins["events"].typical_work_s

    assert {merge_work(0.1, 0.3, 0.1) for _ in range(20)} == {0.1}
    assert merge_work(0.1, 0.8, 0.1) == 0.1
    assert [merge_work(0.1, 0.8, 0.1) for _ in range(10)][-1] == 0.2


def test_work_samples_of_any_epoch_go_with_the_agents_next_report():
    collector = EpochReportCollector()
    for epoch in (1, 2):
        collector.expect_reports(StartEpoch(1, epoch, 1, False), [0, 1])
    reports = [(0, 1, b"a"), (0, 2, b"b"), (1, 1, b"c"), (1, 2, b"d")]
    events = [collector.add_report(slot, EpochDone(1, epoch, work_samples=samples)) for slot, epoch, samples in reports]
    assert [each.event.work_samples for sent in events for each in sent] == [b"abc", b"d"]
