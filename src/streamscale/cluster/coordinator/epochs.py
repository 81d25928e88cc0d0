"""Collects the workers' acknowledgements of one attempt's epochs, and turns them into checkpoints in order."""

from dataclasses import dataclass, field

from streamscale.checkpoint.manifest import EpochCut
from streamscale.checkpoint.references import OutputRef, SegmentRef
from streamscale.checkpoint.shard_state import CommittedJob
from streamscale.engine.protocol import NO_WATERMARK_MS, EpochDone, Offsets, PartitionNames, StartEpoch
from streamscale.graph.assignment import Slot


@dataclass(slots=True)
class OpenEpoch:
    start: StartEpoch
    started_at_s: float
    span_s: float  # since the previous epoch's start
    slots: frozenset[Slot]
    reports: dict[Slot, EpochDone] = field(default_factory=dict)

    def is_complete(self) -> bool:
        return len(self.reports) == len(self.slots)


@dataclass(slots=True)
class CheckpointDraft:
    """The completed epochs since the previous checkpoint."""

    epoch: int = 0
    generation: int = 0
    cut_time_s: float = 0.0
    slots: frozenset[Slot] = frozenset()
    # The start of the last epoch that left no input unread.
    caught_up_at_s: float | None = None
    cuts: list[EpochCut] = field(default_factory=list)
    new_partitions: PartitionNames = field(default_factory=dict)
    segments: list[SegmentRef] = field(default_factory=list)
    outputs: list[tuple[Slot, OutputRef]] = field(default_factory=list)
    handover_bytes: int = 0
    handover_wait_s: float = 0.0

    def has_changes(self) -> bool:
        return bool(self.segments or self.outputs or self.new_partitions or any(cut.offsets for cut in self.cuts))


class EpochTracker:
    def __init__(self, committed: CommittedJob, now_s: float) -> None:
        self.started_epoch = committed.epoch
        # Every worker has processed the epochs up to this one; earlier ones may still be uploading.
        self.processed_epoch = committed.epoch
        self.progress_at_s = now_s
        self.watermark_ms = NO_WATERMARK_MS if committed.watermark_ms is None else committed.watermark_ms
        self.partitions = {source: list(names) for source, names in committed.partitions.items()}
        self._open: dict[int, OpenEpoch] = {}
        self._draft = CheckpointDraft()
        self._cut_watermark_ms = self.watermark_ms
        self._started_at_s = now_s
        self._discovered: dict[str, dict[str, None]] = {}  # ordered sets

    def get_oldest_epoch(self) -> OpenEpoch | None:
        return next(iter(self._open.values()), None)

    def admit_partitions(self) -> PartitionNames:
        """Give the discovered partitions their indexes, and return them for the next StartEpoch."""
        added = {source: list(names) for source, names in self._discovered.items()}
        self._discovered.clear()
        for source, names in added.items():
            self.partitions.setdefault(source, []).extend(names)
        return added

    def open_epoch(self, start: StartEpoch, slots: frozenset[Slot], now_s: float) -> None:
        if not self._open:
            self.progress_at_s = now_s
        self._open[start.epoch] = OpenEpoch(start, now_s, now_s - self._started_at_s, slots)
        self.started_epoch, self._started_at_s = start.epoch, now_s

    def add_report(self, slot: Slot, report: EpochDone, now_s: float) -> OpenEpoch | None:
        """Return the epoch if report completes it."""
        epoch = self._open.get(report.epoch)
        if epoch is None or slot not in epoch.slots or slot in epoch.reports:
            return None
        epoch.reports[slot] = report
        if not epoch.is_complete():
            return None
        self.processed_epoch = max(self.processed_epoch, report.epoch)
        self.progress_at_s = now_s
        return epoch

    def take_checkpoint(self) -> CheckpointDraft | None:
        """Return the next checkpoint once it and all epochs before it are complete."""
        while (epoch := self.get_oldest_epoch()) and epoch.is_complete():
            del self._open[epoch.start.epoch]
            self._add_to_draft(epoch)
            self._advance_watermark(list(epoch.reports.values()))
            if epoch.start.is_checkpoint:
                draft, self._draft = self._draft, CheckpointDraft()
                return draft
        return None

    def carry_over(self, skipped: CheckpointDraft) -> None:
        """Keep the watermark of a checkpoint that is not logged, because it decides which later records are late."""
        self._draft.cuts[:0] = skipped.cuts[-1:]

    def _add_to_draft(self, epoch: OpenEpoch) -> None:
        draft, start = self._draft, epoch.start
        draft.epoch, draft.generation, draft.slots = start.epoch, start.generation, epoch.slots
        draft.cut_time_s = epoch.started_at_s
        offsets: Offsets = {}
        is_limited = False
        for slot, report in epoch.reports.items():
            for source, source_offsets in report.offsets.items():
                if source_offsets:
                    offsets.setdefault(source, {}).update(source_offsets)
            draft.segments += report.segments
            draft.outputs += [(slot, output) for output in report.outputs]
            draft.handover_bytes += report.handover_bytes
            draft.handover_wait_s = max(draft.handover_wait_s, report.handover_wait_s)
            is_limited |= report.is_limited
        if not is_limited:
            draft.caught_up_at_s = epoch.started_at_s
        for source, names in start.new_partitions.items():
            draft.new_partitions.setdefault(source, []).extend(names)
        if offsets or start.watermark_ms != self._cut_watermark_ms:
            draft.cuts.append(EpochCut(start.epoch, start.watermark_ms, offsets))
            self._cut_watermark_ms = start.watermark_ms

    def _advance_watermark(self, reports: list[EpochDone]) -> None:
        discoveries = [item for report in reports for item in report.discovered_partitions.items() if item[1]]
        for source, names in discoveries:
            known = set(self.partitions.get(source, ()))
            for name in names:
                if name not in known:
                    self._discovered.setdefault(source, {})[name] = None
        if discoveries:
            return  # A partition that has not been read yet may hold earlier events.
        active = [report.active_watermark_ms for report in reports if report.active_watermark_ms is not None]
        idle = [report.idle_watermark_ms for report in reports if report.idle_watermark_ms is not None]
        self.watermark_ms = max(self.watermark_ms, min(active) if active else max(idle, default=NO_WATERMARK_MS))
