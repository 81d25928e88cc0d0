"""Collects the nodes' acknowledgements of one attempt's epochs, and turns them into checkpoints in order."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from streamscale.checkpoint.manifest import EpochCut
from streamscale.checkpoint.references import OutputRef, SegmentRef
from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.cluster.coordinator.epochs.table_loading import TableLoading
from streamscale.cluster.coordinator.event_time.late_records import LateRecordTracker
from streamscale.cluster.coordinator.event_time.watermarks import ACTIVITY_INDEX, WatermarkTracker
from streamscale.cluster.report_merging import ReportMerger
from streamscale.graph.spec import JobGraph
from streamscale.graph.watermark import NO_WATERMARK_MS
from streamscale.protocol.worker import EpochDone, PartitionNames, PartitionStates, StartEpoch


@dataclass(slots=True)
class OpenEpoch:
    start: StartEpoch
    started_at_s: float
    span_s: float  # since the previous epoch's start
    unreported_node_ids: set[str]
    merger: ReportMerger[str]
    reports: dict[str, EpochDone] = field(default_factory=dict)  # by node ID
    total: EpochDone | None = None  # once every node has reported


@dataclass(slots=True)
class CheckpointDraft:
    """The completed epochs since the previous checkpoint."""

    epoch: int = 0
    generation: int = 0
    cut_time_s: float = 0.0
    start_delay_s: float = 0.0  # the sources were read this long after cut_time_s
    unread_since_s: float | None = None  # when the oldest unread record arrived
    due_since_s: float | None = None  # when the oldest window or timer that has not fired became due
    cuts: list[EpochCut] = field(default_factory=list)
    new_partitions: PartitionNames = field(default_factory=dict)
    partition_states: PartitionStates = field(default_factory=dict)
    segments: list[SegmentRef] = field(default_factory=list)
    outputs: list[OutputRef] = field(default_factory=list)
    handover_bytes: int = 0
    handover_wait_s: float = 0.0

    def has_changes(self) -> bool:
        has_new_positions = self.new_partitions or self.partition_states or any(cut.offsets for cut in self.cuts)
        return bool(self.segments or self.outputs or has_new_positions)


class EpochTracker:
    def __init__(self, graph: JobGraph, committed: CommittedJob, now_s: float) -> None:
        self.started_epoch = committed.epoch
        # Every worker has processed the epochs up to this one; earlier ones may still be uploading.
        self.processed_epoch = committed.epoch
        self.progress_at_s = now_s
        # The last epoch that gave a source its first partitions. Their start offsets can depend on the time, so it is
        # a checkpoint, and later epochs wait for its commit.
        self.start_offsets_epoch = 0
        self.watermarks = WatermarkTracker(graph, committed)
        self.tables = TableLoading(graph, committed)
        self.late_records = LateRecordTracker()
        self.partitions = {source: list(names) for source, names in committed.partitions.items()}
        self._open: dict[int, OpenEpoch] = {}
        self._generation, self._merger = 0, ReportMerger[str]()
        self._draft = CheckpointDraft()
        self._cut_watermarks = committed.watermarks
        self._started_at_s = now_s
        self._discovered: PartitionNames = {}
        self._admission_epoch = 0  # the latest that added partitions

    def get_oldest_epoch(self) -> OpenEpoch | None:
        return next(iter(self._open.values()), None)

    def record_progress(self, now_s: float) -> None:
        self.progress_at_s = now_s

    def has_discovered_partitions(self) -> bool:
        return bool(self._discovered)

    def has_first_partitions(self) -> bool:
        """Return whether admit_partitions would give a source its first partitions."""
        return not all(map(self.partitions.get, self._discovered))

    def admit_partitions(self) -> PartitionNames:
        """Give the discovered partitions their indexes, and return them for the next StartEpoch."""
        if self.has_first_partitions():
            self.start_offsets_epoch = self.started_epoch + 1
        added, self._discovered = self._discovered, {}
        if added:
            self._admission_epoch = self.started_epoch + 1
        for source, names in added.items():
            self.partitions.setdefault(source, []).extend(names)
        return added

    def open_epoch(self, start: StartEpoch, node_ids: Iterable[str], now_s: float) -> None:
        if not self._open:
            self.progress_at_s = now_s
        if start.generation != self._generation:
            self._generation, self._merger = start.generation, ReportMerger[str]()
        span_s = now_s - self._started_at_s
        self._open[start.epoch] = OpenEpoch(start, now_s, span_s, set(node_ids), self._merger)
        self.started_epoch, self._started_at_s = start.epoch, now_s

    def add_report(self, node_id: str, report: EpochDone, now_s: float) -> OpenEpoch | None:
        """Return the epoch if report completes it."""
        epoch = self._open.get(report.epoch)
        if epoch is None or node_id not in epoch.unreported_node_ids:
            return None
        epoch.unreported_node_ids.remove(node_id)
        epoch.reports[node_id] = report
        if epoch.unreported_node_ids:
            return None
        epoch.total = epoch.merger.merge_reports(epoch.reports)
        if report.epoch > self.processed_epoch:
            self.processed_epoch = report.epoch
            self.watermarks.add_report(epoch.start, epoch.total, epoch.started_at_s, now_s)
        self.late_records.add_report(epoch.total, epoch.span_s)
        self.progress_at_s = now_s
        return epoch

    def take_checkpoint(self) -> CheckpointDraft | None:
        """Return the next checkpoint once it and all epochs before it are complete."""
        while (epoch := self.get_oldest_epoch()) and epoch.total:
            del self._open[epoch.start.epoch]
            self._add_to_draft(epoch, epoch.total)
            self._record_discoveries(epoch.total)
            if epoch.start.is_checkpoint:
                draft, self._draft = self._draft, CheckpointDraft()
                if draft.has_changes():
                    states = self.watermarks.encode_activities(epoch.start, epoch.total, epoch.started_at_s)
                    for source, state in states.items():
                        draft.partition_states.setdefault(source, {})[ACTIVITY_INDEX] = state
                return draft
        return None

    def carry_over(self, skipped: CheckpointDraft) -> None:
        """Keep the watermarks of a checkpoint that is not logged, because they decide which later records are late."""
        self._draft.cuts[:0] = skipped.cuts[-1:]

    def _add_to_draft(self, epoch: OpenEpoch, total: EpochDone) -> None:
        draft, start = self._draft, epoch.start
        draft.epoch, draft.generation = start.epoch, start.generation
        draft.cut_time_s, draft.start_delay_s = epoch.started_at_s, total.start_delay_s
        draft.unread_since_s = total.unread_since_s
        for source, states in total.partition_states.items():
            draft.partition_states.setdefault(source, {}).update(states)
        self.tables.add_report(total, draft.partition_states)
        draft.segments += total.segments
        draft.outputs += total.outputs
        draft.handover_bytes += total.handover_bytes
        draft.handover_wait_s = max(draft.handover_wait_s, total.handover_wait_s)
        offsets = {source: cuts for source, cuts in total.offsets.items() if cuts}
        for source, names in start.new_partitions.items():
            draft.new_partitions.setdefault(source, []).extend(names)
        watermarks, draft.due_since_s = self.watermarks.close_epoch(start, total)
        if offsets or watermarks != self._cut_watermarks:
            min_time_ms = min([each.complete_time_ms for each in watermarks.values()], default=NO_WATERMARK_MS)
            draft.cuts.append(EpochCut(start.epoch, min_time_ms, offsets, watermarks))
            self._cut_watermarks = watermarks

    def _record_discoveries(self, total: EpochDone) -> None:
        """Keep only one epoch's, from workers that knew all partitions. Others can name the same input differently."""
        self._discovered = {}
        for source, names in total.discovered_partitions.items() if total.epoch >= self._admission_epoch else ():
            known = set(self.partitions.get(source, ()))
            if added := [name for name in dict.fromkeys(names) if name not in known]:
                self._discovered[source] = added
