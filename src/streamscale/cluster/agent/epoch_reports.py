"""Merges the EpochDone events of one job's workers, so that its coordinator gets one per node and epoch. No I/O."""

from collections import Counter
from typing import NamedTuple

from streamscale.cluster.report_merging import ReportMerger
from streamscale.protocol.work_samples import MAX_UNSENT_EPOCH_COUNT
from streamscale.protocol.worker import EpochDone, SourceBacklog, StartEpoch, WorkSamples


class OutgoingEvent(NamedTuple):
    event: EpochDone | SourceBacklog | WorkSamples
    is_urgent: bool  # False if it can wait for the next NodeReport


class _OpenEpoch(NamedTuple):
    unreported_slot_indexes: set[int]
    reports: dict[int, EpochDone]
    merger: ReportMerger[int]


class EpochReportCollector:
    """Replace it when the job starts another attempt."""

    def __init__(self) -> None:
        self._open: dict[tuple[int, int], _OpenEpoch] = {}  # by (attempt, epoch)
        self._generation = 0
        self._merger = ReportMerger[int]()
        self._unread_counts: dict[int, int] = {}  # by slot index, for the workers that SourceBacklog counts
        self._sent_backlog = (0, 0)
        self._work_samples = b""  # They go with the next report, which may be of a much earlier epoch.
        self._upload_s = 0.0  # likewise
        self._sampled_epoch_counts = Counter[int]()  # by slot index, in _work_samples

    def expect_reports(self, command: StartEpoch, slot_indexes: list[int]) -> None:
        """slot_indexes must include workers that have exited: the epoch is incomplete without their reports."""
        if command.is_leaving:
            return
        if command.generation != self._generation:
            self._generation, self._merger = command.generation, ReportMerger[int]()
        self._open[command.attempt, command.epoch] = _OpenEpoch(set(slot_indexes), {}, self._merger)
        for slot_index in self._unread_counts.keys() - slot_indexes:
            del self._unread_counts[slot_index]

    def add_report(self, slot_index: int, report: EpochDone) -> list[OutgoingEvent]:
        epoch = self._open.get((report.attempt, report.epoch))
        if epoch is None or slot_index not in epoch.unreported_slot_indexes:
            return []
        epoch.unreported_slot_indexes.remove(slot_index)
        epoch.reports[slot_index] = report
        self._work_samples += report.work_samples
        self._upload_s = max(self._upload_s, report.upload_s)
        self._sampled_epoch_counts[slot_index] += bool(report.work_samples)
        events = self._update_backlog(slot_index, report)
        if not epoch.unreported_slot_indexes:
            del self._open[report.attempt, report.epoch]
            merged = epoch.merger.merge_reports(epoch.reports)
            merged.upload_s, self._upload_s = self._upload_s, 0.0
            merged.work_samples = self._take_samples()
            events.append(OutgoingEvent(merged, is_urgent=True))
        elif self._sampled_epoch_counts[slot_index] >= MAX_UNSENT_EPOCH_COUNT:
            events.append(OutgoingEvent(WorkSamples(report.attempt, self._take_samples()), is_urgent=True))
        return events

    def _take_samples(self) -> bytes:
        content, self._work_samples = self._work_samples, b""
        self._sampled_epoch_counts.clear()
        return content

    def _update_backlog(self, slot_index: int, report: EpochDone) -> list[OutgoingEvent]:
        if report.unread_count and report.total_records_read:
            self._unread_counts[slot_index] = report.unread_count
        else:
            self._unread_counts.pop(slot_index, None)
        backlog = len(self._unread_counts), max(self._unread_counts.values(), default=0)
        previous, self._sent_backlog = self._sent_backlog, backlog
        if backlog == previous:
            return []
        return [OutgoingEvent(SourceBacklog(report.attempt, *backlog), is_urgent=backlog[0] != previous[0])]
