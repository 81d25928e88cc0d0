"""Cuts the partitions that a worker owns into epochs, and tracks their backlog."""

import math
import time
from collections.abc import Collection, Mapping, Sequence
from itertools import chain
from operator import attrgetter
from typing import NamedTuple, cast

import msgspec
import numpy as np

from streamscale.api.connectors import (
    DELETED_OFFSET,
    DeadLetter,
    InputDeletedError,
    OffsetRange,
    Position,
    Source,
    SourceBatch,
)
from streamscale.api.encoded_source import EncodedSource
from streamscale.engine.event_time.in_band import ReaderSteps
from streamscale.engine.event_time.source_jumps import JumpWait
from streamscale.engine.event_time.source_steps import compute_lowest_times_ms, find_crossing_time_ms
from streamscale.engine.event_time.source_times import EventTimeTracker
from streamscale.engine.sources.commits import CommitNotifier
from streamscale.engine.sources.cut import (
    START_POSITION,
    CeilingCrossings,
    CombinedCut,
    CutProposal,
    MergePosition,
    ReadAhead,
)
from streamscale.engine.sources.dead_letters import assign_dead_letters
from streamscale.engine.sources.merge import EventTimeMerger
from streamscale.engine.sources.partition import (
    Partition,
    plan_ranges,
)
from streamscale.engine.sources.series import read_in_series_order
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_partition_key_group
from streamscale.protocol.worker import NO_WATERMARK_MS, IdleRule, SourceTime
from streamscale.records.batch import Array
from streamscale.records.ordering import (
    MAX_MERGE_TIME_MS,
    MAX_OFFSET,
    MAX_PARTITION_COUNT,
    OrderedBatch,
)

DISCOVERY_INTERVAL_S = 1.5
_MAX_DISCOVERY_CPU_FRACTION = 0.02  # for the discoveries that a change causes before the interval has ended
BLOCKED_WARNING_DELAY_S = 10.0
# A new owner may see an older end offset than the previous one did. For this long that is not a truncation.
_HANDOVER_LAG_S = 2.0
_MAX_EARLY_POLL_AGE_S = 0.05
_RECORD_SIZE_DECAY = 0.9  # per read


class Cut(NamedTuple):
    records: OrderedBatch | None
    offsets: dict[int, int]
    is_limited: bool
    dead_letters: list[DeadLetter]


class _Discovery(NamedTuple):
    """What was known at a discovery. It precedes the records of the partitions that only a later one finds."""

    time_s: float = 0.0  # Unix time
    latest: MergePosition = START_POSITION
    watermark_ms: int | None = None  # the lowest ReadAhead.watermark_ms of the source's readers
    reported_ms: int | None = None  # this reader's SourceTime.active_ms


class _EarlyPoll(NamedTuple):
    """A poll for the metrics that followed the command to start an epoch, so the epoch need not repeat it."""

    partition_names: list[str]
    append_watermark_ms: int | None
    finished_at_s: float


class SourceReader:
    """One attempt's reader. offsets and states are those of the restored checkpoint, by partition index.

    An epoch calls start_epoch and cut_epoch. If the source merges by event time, propose_cut and record_proposals come
    between them. For in-band watermarks, find_crossings then precedes cut_epoch, and build_steps follows it.
    """

    def __init__(
        self,
        source: Source,
        source_index: int,
        names: list[str],
        offsets: Mapping[int, int],
        owned: KeyGroupMask,
        states: Mapping[int, bytes] = {},
    ) -> None:
        self.partitions: list[Partition] = []  # in index order, without the tombstones
        self.defers_decoding = False  # The records of a cut then need decode_records. It requires an EncodedSource.
        self._tombstones: list[Partition] = []  # at DELETED_OFFSET, and polled only after a discovery
        self._source, self._source_index = source, source_index
        self._idle_timeout_ms = round(min(source.idle_timeout_s * 1000, MAX_MERGE_TIME_MS))
        self._has_in_band_watermarks, self._created_at_s = False, time.time()
        self._times = EventTimeTracker(source, source_index)
        self._merger = EventTimeMerger(
            source_index, source.idle_timeout_s, self._times.series_times, self._read_ranges, self._estimate_records
        )
        self._names: set[str] = set()
        self._series: dict[str, int] = {}
        self._changed: dict[int, Partition] = {}
        self._blocked: Mapping[str, str] = {}
        self._unavailable: Collection[str] = ()
        self._discovered: dict[str, _Discovery] = {}  # each with the last discovery without it
        self._discovery = _Discovery()
        self._admitted: dict[str, tuple[int, _Discovery]] = {}  # former entries of it, until their first epochs
        self._latest = START_POSITION  # of the related sources, as of the last epoch in which they had records
        self._read_aheads: list[ReadAhead] = []  # of the last proposals
        self._discovery_due_s = self._discovery_allowed_s = self._may_lag_until_s = 0.0
        self._is_discovery_delayed = self._detects_changes = self._is_listing_late = False
        self._has_pending_partitions = False  # _discovery is then the last one without them
        self._listing: tuple[int, _Discovery] | None = None  # the epoch of the latest Source.request_listing
        self._reported_ms: int | None = None
        # The partitions of an attempt's first discovery can be of any age, so their records do not count as arrivals.
        self._first_addition_epoch = math.inf
        # Of the current epoch.
        self._epoch = self._record_limit = 0
        self._offsets: dict[int, int] = {}
        self._unread: list[Partition] = []
        self._steps: tuple[Array, Array] | None = None
        # Decaying sums, whose ratio converts between offsets and records.
        self._recent_offsets = self._recent_records = 1e-3
        self._sampled_record_sizes: dict[str, tuple[OffsetRange, float]] = {}  # by partition
        self._commits = CommitNotifier(source)
        self._expects_epoch = False
        self._early_poll: _EarlyPoll | None = None
        source.release_partitions(names)
        source.start_attempt()
        restored = self._register_partitions(names, owned, first_epoch=0)
        for partition in restored:
            partition.offset = offsets.get(partition.index)
            if state := states.get(partition.index):
                partition.restore_state(state)
        self._acquire_partitions(restored)
        self._commits.record_epoch(0, self.partitions)
        self._commits.apply_commit(0)
        self._jump_wait = JumpWait(is_first_backlog=not offsets or self._times.has_first_backlog)

    def get_partition_fraction(self) -> float:
        """Return the fraction of the source's partitions that this worker owns."""
        return (len(self.partitions) + len(self._tombstones)) / max(1, len(self._names))

    def compare_partition_count(self, key_groups: KeyGroupMask) -> float:
        """Return the ratio of the series that this worker reads to those of key_groups, or 0 if those are none."""
        indexes = np.arange(len(self._series)) % len(key_groups)
        series_count = int(key_groups[indexes].sum())
        return len({each.series for each in self.partitions}) / series_count if series_count else 0.0

    def discover_partitions(self, is_primary: bool = True) -> list[str]:
        """Return the names of the new partitions that this epoch cannot read. is_primary is true in one worker."""
        current, start_s = self._build_discovery(), time.monotonic()
        has_changed = self._source.may_have_new_partitions()
        is_due = start_s >= min(self._discovery_due_s, self._discovery_allowed_s if has_changed else math.inf)
        self._is_discovery_delayed, self._detects_changes = bool(has_changed) and not is_due, has_changed is not None
        self._is_listing_late = False
        if self._listing and self.partitions:
            (epoch, current), has_changed, is_primary = self._listing, self._source.finish_listing(), True
            is_due = has_changed is not None and (has_changed or is_due)
            self._is_listing_late = has_changed is None or epoch < self._epoch
        if is_due:
            previous, start_cpu_s = self._discovery, time.thread_time()
            names = self._source.discover_partitions(self._names, is_primary)
            self._has_pending_partitions = self._source.has_pending_partitions()
            self._discovery = previous if self._has_pending_partitions else current
            self._discovered = {name: self._discovered.get(name, previous) for name in names}
            self._poll_partitions(self._tombstones)
            if not all(partition.is_deleted for partition in self._tombstones):
                self._set_partitions(self.partitions + self._tombstones)
            self._discovery_due_s = time.monotonic() + DISCOVERY_INTERVAL_S
            if not self._source.merges_by_event_time:  # In a merge, later records would overtake the new partition.
                self._discovery_allowed_s = start_s + (time.thread_time() - start_cpu_s) / _MAX_DISCOVERY_CPU_FRACTION
        elif has_changed is not None and not has_changed:
            self._discovery = current
        return [*self._admitted, *self._discovered]

    def add_partitions(self, names: list[str], owned: KeyGroupMask, first_epoch: int) -> None:
        self._first_addition_epoch = min(self._first_addition_epoch, first_epoch)
        self._acquire_partitions(self._register_partitions(names, owned, first_epoch))
        remaining = self._source.select_new_partitions(list(self._discovered), self._names)
        self._admitted |= {name: (first_epoch, self._discovered[name]) for name in self._discovered.keys() & names}
        self._discovered = {name: self._discovered[name] for name in remaining}
        self._expire_discoveries()

    def export_handover(self, moved: KeyGroupMask) -> list[bytes]:
        moved_partitions = _select_partitions(self.partitions + self._tombstones, moved)
        self._poll_partitions(moved_partitions)
        self._update_proofs({})
        self._set_partitions(_select_partitions(self.partitions + self._tombstones, ~moved))
        for partition in moved_partitions:
            partition.is_end_stale |= not partition.is_deleted
        changed_indexes = [each.index for each in moved_partitions if self._changed.pop(each.index, None)]
        self._times.release_partitions(moved_partitions)  # Its states depend on what the merger has read ahead.
        self._merger.release_partitions(moved_partitions)
        self._source.release_partitions([partition.name for partition in moved_partitions])
        self._expire_discoveries()
        return [msgspec.msgpack.encode((moved_partitions, changed_indexes))]

    def accept_handover(self, chunks: list[bytes]) -> None:
        for chunk in chunks:
            added, changed_indexes = msgspec.msgpack.decode(chunk, type=tuple[list[Partition], set[int]])
            self._changed |= {partition.index: partition for partition in added if partition.index in changed_indexes}
            self._acquire_partitions(added)
        # The previous owner may have known of new partitions for long.
        self._discovery, self._discovery_due_s = _Discovery(), 0.0
        self._may_lag_until_s = time.monotonic() + _HANDOVER_LAG_S
        self._jump_wait.record_backlog()
        self._jump_wait.is_first_backlog = self._times.has_first_backlog

    def set_coordinator_time_ms(self, time_ms: int) -> None:
        self._source.set_coordinator_time_ms(time_ms)

    def expect_epoch(self) -> None:
        """Call it when the command to start an epoch arrives."""
        self._expects_epoch, self._early_poll = True, None

    def apply_commit(self, epoch: int) -> None:
        self._commits.apply_commit(epoch)

    def start_epoch(self, epoch: int, record_limit: int, idle_rule: IdleRule) -> None:
        """Poll the partitions. The epoch will have about record_limit records at most."""
        self._epoch, self._record_limit, self._offsets = epoch, record_limit, {}
        self._admitted = {name: entry for name, entry in self._admitted.items() if entry[0] > epoch}
        early_poll = self._take_early_poll()
        self._times.start_epoch(epoch, idle_rule, early_poll.append_watermark_ms if early_poll else None)
        if self._source.merges_by_event_time and self.partitions and self._source.request_listing():
            self._listing = epoch, self._build_discovery()
        self._refresh_partitions(is_polled=early_poll is not None)

    def propose_cut(self, has_in_band_watermarks: bool = False) -> CutProposal:
        """Read ahead. No record overtakes those of a partition that has no index yet."""
        self._has_in_band_watermarks = has_in_band_watermarks
        unavailable = {each.series for each in self.partitions if each.name in self._unavailable}
        horizon = self._merger.read_ahead(self._unread, unavailable, self._record_limit, not has_in_band_watermarks)
        latest, read_ahead = self._merger.get_latest_position(), None
        if has_in_band_watermarks:
            readable = [each for each in self.partitions if each.offset is not None]
            read_ahead = ReadAhead(self._source_index, self._estimate_read_ahead_ms(readable), horizon)
        if horizon:
            self._jump_wait.record_backlog()
        elif self.partitions and self.get_discovery_horizon() != START_POSITION:
            self._jump_wait.record_catch_up(time.monotonic())
        if has_in_band_watermarks:
            self._times.record_first_backlog(chain(self.partitions, self._tombstones), self._jump_wait.is_first_backlog)
            jump_ms = self._find_backlog_jump_ms(latest)
            if jump_ms is not None and latest.merge_key[0] >= jump_ms:
                horizon = min(horizon or latest, MergePosition((jump_ms, -1), 0, 0))
        return CutProposal(
            min(filter(None, [horizon, self.get_discovery_horizon()]), default=None),
            latest,
            len({partition.series for partition in self.partitions}),
            max(latest, self._latest) if self._detects_changes else None,
            read_ahead,
        )

    def record_proposals(self, combined: CombinedCut) -> None:
        """If combined.needs_confirmation, then discover again, and exchange the results of get_discovery_horizon."""
        if combined.latest != START_POSITION:
            self._latest = combined.latest
        self._read_aheads = combined.read_aheads
        self._jump_wait.record_cut(combined.end.merge_key[1] < 0, time.monotonic())

    def get_discovery_horizon(self) -> MergePosition | None:
        """Return a position that precedes the records of the new partitions that this epoch cannot read."""
        return min([discovery.latest for discovery in self._list_discoveries()], default=None)

    def find_crossings(self, combined: CombinedCut, ceilings_ms: dict[str, int]) -> CeilingCrossings:
        """ceilings_ms is a result of find_source_ceilings_ms."""
        self._read_arrivals(combined)
        self._times.probe_successors(self._unread)
        pending = [each for each in self._times.series_times.values() if each.pending_count]
        next_ms = min([int(each.pending_keys[0][0]) for each in pending], default=MAX_MERGE_TIME_MS)
        max_ms, series_times_ms = self._find_max_watermark_ms(), self._list_series_times_ms()
        times_ms, delay_ms = {}, round(self._source.max_delay_s * 1000)
        for name, ceiling_ms in ceilings_ms.items():
            time_ms = find_crossing_time_ms(series_times_ms, self._idle_timeout_ms, ceiling_ms + delay_ms)
            # The next record waits only for results that can fire, never for a partition that holds the watermark.
            may_cross = max_ms is not None and (next_ms < time_ms or max_ms > ceiling_ms)
            times_ms[name] = min(time_ms, MAX_MERGE_TIME_MS) if may_cross else MAX_MERGE_TIME_MS
        return CeilingCrossings(self._source_index, times_ms, max_ms is None, next_ms)

    def cut_epoch(self, combined: CombinedCut | None = None) -> Cut:
        """Return the records up to the end of the combined proposals, or the same fraction of each series' backlog."""
        read, is_limited = self._take_merged_records(combined) if combined else self._read_fraction()
        records, dead_letters, advanced = None, [], {}
        if read:
            partitions, result = read
            for partition, next_offset in zip(partitions, map(int, result.next_offsets), strict=True):
                if next_offset != partition.offset:
                    partition.advance_offset(next_offset)
                    self._offsets[partition.index] = advanced[partition.name] = next_offset
                    if combined or not self._times.has_append_times:
                        self._changed[partition.index] = partition
            records = self._times.order_records(partitions, result)
            dead_letters = list(result.dead_letters)
        self._update_proofs(advanced)
        self._commits.record_epoch(self._epoch, self.partitions)
        unread = [partition for partition in self._unread if partition.get_unread_offsets() > 0]
        self._times.finish_epoch(self.partitions, unread)
        self._changed |= self._times.take_unsaved_partitions()
        return Cut(records, self._offsets, is_limited and bool(unread), dead_letters)

    def decode_records(
        self, encoded: OrderedBatch, field_names: frozenset[str] | None, dead_letters: list[DeadLetter]
    ) -> OrderedBatch:
        """Return the valid ones of some records of the latest cut, and add the others to dead_letters."""
        records, letters = cast(EncodedSource, self._source).decode_records(encoded.batch.to_records(), field_names)
        if letters:
            is_valid, partitions = np.ones(len(encoded), bool), {each.index: each for each in self.partitions}
            for letter in letters:
                location = encoded.locate_record(index := letter.offset or 0)
                assert location is not None
                is_valid[index], partition = False, partitions[location[1]]
                letter.partition, letter.offset = self.describe_partition(partition.name), location[2]
                partition.count_late_rejection()
            dead_letters += letters
            encoded = encoded.order_output(encoded.batch.select().take(is_valid), 0)
        return OrderedBatch(encoded.batch.with_records(records), encoded.positions, encoded.paths)

    def build_steps(self, source_name: str) -> ReaderSteps:
        assert self._steps is not None
        max_ms = self._find_max_watermark_ms()
        (merge_times_ms, lowest_times_ms), delay_ms = self._steps, round(self._source.max_delay_s * 1000)
        steps = ReaderSteps(source_name, delay_ms, max_ms, merge_times_ms.tobytes(), lowest_times_ms.tobytes())
        if (read_ahead_ms := self._estimate_read_ahead_ms(self.partitions)) is not None:
            steps.read_ahead_ms = read_ahead_ms
        discoveries = self._list_discoveries() + [self._discovery] * self._is_listing_late
        limits_ms = [each.watermark_ms for each in discoveries if each.watermark_ms is not None]
        steps.discovery_limit_ms = min(limits_ms, default=None)
        return steps

    def take_states(self) -> dict[int, bytes]:
        """Return the states that changed since the previous call. Call it after the cut of a checkpoint epoch."""
        changed, self._changed = self._changed, {}
        self._times.save_series_states(list(changed.values()))
        return {index: partition.encode_state() for index, partition in changed.items()}

    def report_time(self) -> SourceTime:
        report = self._times.build_report(self.partitions)
        self._reported_ms = report.active_ms
        if self._is_listing_late and report.active_ms is not None and self._discovery.reported_ms is not None:
            report.active_ms = min(report.active_ms, self._discovery.reported_ms)
        unread_since_s = self.get_unread_since_s() if self._discovery.time_s else 0.0
        report.is_caught_up = unread_since_s is None or unread_since_s > self._created_at_s
        if unread_since_s is None and self._source.has_final_end_offsets():
            times_ms = [each.max_time_ms for each in chain(self.partitions, self._tombstones)]
            report.end_ms = max(times_ms, default=NO_WATERMARK_MS)
        return report

    def get_unread_since_s(self) -> float | None:
        """Return a Unix time before which no unread record arrived: 0 if none is known, None if all are read."""
        discoveries = self._list_discoveries() + [self._discovery] * self._is_discovery_delayed
        unread_times_s = [
            self._times.find_unread_since_s(each)
            for each in self.partitions
            if each.offset is None or each.get_unread_offsets() > 0 or each.name in self._blocked
        ]
        return min([*unread_times_s, *(discovery.time_s for discovery in discoveries)], default=None)

    def describe_warning(self) -> str:
        """Return why a partition is unhealthy, or an empty string."""
        for partition in self.partitions:
            if partition.is_mostly_rejected():
                share = partition.recent_rejected_count / partition.recent_count
                problem = f"{share:.0%} of its recent records are malformed or dated in the future"
            elif partition.name in self._blocked and time.time() - partition.covered_at_s > BLOCKED_WARNING_DELAY_S:
                problem = self._blocked[partition.name]
            else:
                continue
            return f"partition {self.describe_partition(partition.name)!r}: {problem}"
        return self._source.get_warning()

    def describe_partition(self, name: str) -> str:
        return self._source.describe_partition(name)

    def poll_end_offsets(self) -> None:
        if self._has_recent_early_poll():
            return
        watermark_ms = self._source.get_append_watermark_ms() if self._expects_epoch else None
        self._poll_partitions(self.partitions)
        if self._expects_epoch:
            names = [each.name for each in self.partitions if each.offset is not None]
            self._early_poll = _EarlyPoll(names, watermark_ms, time.monotonic())

    def needs_epoch(self) -> bool:
        return self._source.needs_epoch() or self._times.has_unreported_watermark(self.partitions)

    def get_backlog(self, partition: Partition) -> float:
        """Return the estimated number of unread records."""
        gap_count = max(0, partition.first_end_offset - (partition.offset or 0)) * (1 - partition.density)
        return self._estimate_reported_records(max(0, partition.get_unread_offsets() - gap_count), partition)

    def take_arrivals(self, partition: Partition) -> float:
        """Return the estimated number of records appended since the previous call."""
        arrived_offsets, partition.arrived_offsets = partition.arrived_offsets, 0
        return self._estimate_reported_records(arrived_offsets, partition)

    def _find_max_watermark_ms(self) -> int | None:
        """A partition that this epoch cannot read holds the watermark through ReaderSteps.discovery_limit_ms."""
        return self._times.find_max_watermark_ms([each for each in self.partitions if each.offset is not None])

    def _estimate_read_ahead_ms(self, partitions: list[Partition]) -> int | None:
        """Return about the watermark of partitions after the records that were read ahead; None if all are idle."""
        if (time_ms := self._times.find_lowest_time_ms(self._times.select_active_partitions(partitions))) is None:
            return None
        return min(time_ms, round(time.time() * 1000)) - round(self._source.max_delay_s * 1000)

    def _build_discovery(self) -> _Discovery:
        horizons = [each.horizon for each in self._read_aheads if each.horizon]
        watermarks_ms = [each.watermark_ms for each in self._read_aheads if each.source_index == self._source_index]
        watermark_ms = min([each for each in watermarks_ms if each is not None], default=None)
        return _Discovery(time.time(), min([self._latest, *horizons]), watermark_ms, self._reported_ms)

    def _list_series_times_ms(self) -> list[Array]:
        return [each.list_remaining_times_ms() for each in self._times.list_active_series(self.partitions)]

    def _find_backlog_jump_ms(self, latest: MergePosition) -> int | None:
        """Return the first unconfirmed jump in or just after a backlog, unless it is ahead of the clock."""
        input_age_s = time.time() - max(latest, self._latest).merge_key[0] / 1000
        if self._source.has_final_end_offsets() or not self._jump_wait.is_allowed(time.monotonic(), input_age_s):
            return None
        jumps_ms = [each.find_pending_jump_ms() for each in self._times.list_active_series(self.partitions)]
        return min([each for each in jumps_ms if each and each <= time.time() * 1000], default=None)

    def _expire_discoveries(self) -> None:
        """Another worker may now be responsible for the discovered partitions, so the source must confirm them."""
        if self._discovered:
            self._discovery, self._discovery_due_s = min(self._discovered.values(), key=attrgetter("time_s")), 0.0

    def _list_discoveries(self) -> list[_Discovery]:
        pending = [self._discovery] * self._has_pending_partitions
        return [*self._discovered.values(), *(discovery for _, discovery in self._admitted.values()), *pending]

    def _estimate_reported_records(self, offset_count: float, partition: Partition) -> float:
        """An attempt that starts during a sink's outage reports metrics for long before it reads a record."""
        if self._recent_records >= 1 or not offset_count:
            return self._estimate_records(offset_count)
        end = partition.end_offset or 0
        offsets = OffsetRange(partition.name, max(0, end - round(offset_count)), end)
        sampled_offsets, size = self._sampled_record_sizes.get(partition.name, (None, 1.0))
        if offsets != sampled_offsets and (new_size := self._source.sample_record_size(offsets)):
            self._sampled_record_sizes[partition.name] = offsets, (size := new_size)
        return offset_count / size

    def _estimate_records(self, offset_count: float) -> float:
        return offset_count * self._recent_records / self._recent_offsets

    def _register_partitions(self, names: list[str], owned: KeyGroupMask, first_epoch: int) -> list[Partition]:
        added = []
        for name, series_name in zip(names, self._source.register_partitions(names), strict=True):
            series = self._series.setdefault(series_name, len(self._series))
            added.append(Partition(len(self._names), name, series, first_epoch))
            added[-1].covered_at_s = self._discovered.get(name, _Discovery()).time_s
            self._names.add(name)
        if len(self._names) > MAX_PARTITION_COUNT:
            self._times.allow_any_partition_count(first_epoch)
        return _select_partitions(added, owned)

    def _acquire_partitions(self, added: list[Partition]) -> None:
        self._source.acquire_partitions({each.name: Position(each.offset, each.proof) for each in added})
        self._times.acquire_partitions(added)
        self.partitions = sorted(self.partitions + added, key=lambda partition: partition.index)

    def _set_partitions(self, partitions: list[Partition]) -> None:
        self.partitions, self._tombstones = [], []
        for each in sorted(partitions, key=lambda partition: partition.index):
            (self._tombstones if each.is_deleted and each.offset == DELETED_OFFSET else self.partitions).append(each)
        self._times.set_tombstones(self._tombstones)

    def _poll_partitions(self, partitions: list[Partition]) -> None:
        if not partitions:
            return
        time_s = time.time()
        end_offsets = self._source.get_end_offsets([partition.name for partition in partitions])
        self._blocked = self._source.get_blocked_partitions()
        self._unavailable = self._source.get_unavailable_partitions()
        for partition, end_offset in zip(partitions, map(int, end_offsets), strict=True):
            partition.is_deleted = end_offset == DELETED_OFFSET
            if end_offset > MAX_OFFSET:
                raise ValueError(f"partition {partition.name!r} ends at offset {end_offset}; the limit is {MAX_OFFSET}")
            name = partition.name
            # Growth from an assumed first end offset would count as arrivals.
            if not partition.is_deleted and (partition.end_offset is not None or name not in self._unavailable):
                partition.record_poll(
                    end_offset, self._source.get_stable_time_s(name) if name in self._blocked else time_s
                )

    def _take_early_poll(self) -> _EarlyPoll | None:
        poll = self._early_poll if self._has_recent_early_poll() else None
        self._early_poll, self._expects_epoch = None, False
        return poll

    def _has_recent_early_poll(self) -> bool:
        if (poll := self._early_poll) is None or time.monotonic() > poll.finished_at_s + _MAX_EARLY_POLL_AGE_S:
            return False
        return poll.partition_names == [each.name for each in self.partitions]

    def _refresh_partitions(self, is_polled: bool = False) -> None:
        """Find the offsets of the partitions that are new, deleted or re-created, and those with unread input."""
        started = [each for each in self.partitions if each.offset is None and each.first_epoch <= self._epoch]
        for partition in started:
            partition.offset = self._offsets[partition.index] = self._source.get_start_offset(partition.name)
        if not is_polled:
            self._poll_partitions(self.partitions)
        for partition in started:
            if partition.first_epoch > self._first_addition_epoch:  # A new file can be complete at its first poll.
                partition.arrived_offsets = max(0, partition.get_unread_offsets())
        now_s, self._unread, has_tombstones, waiting_series = time.monotonic(), [], False, set()
        for partition in self.partitions:
            self._times.record_poll(partition, partition.name in self._blocked)
            if partition.offset is not None and partition.is_deleted != (partition.offset == DELETED_OFFSET):
                self._offsets[partition.index] = self._reset_offset(partition)
            if partition.is_deleted:
                has_tombstones = True
            elif partition.series in waiting_series:
                continue
            elif (count := partition.get_unread_offsets()) > 0 or (count and now_s >= self._may_lag_until_s):
                self._unread.append(partition)
            if partition.name in self._unavailable:
                waiting_series.add(partition.series)
        if has_tombstones:
            self._set_partitions(self.partitions + self._tombstones)

    def _reset_offset(self, partition: Partition) -> int:
        """Follow the deletion or re-creation of a partition. Checkpoints keep the result for later attempts."""
        if not partition.is_deleted:
            partition.offset = self._source.get_start_offset(partition.name)
        elif (
            partition.offset == partition.end_offset and not partition.is_end_stale
        ) or self._source.skips_deleted_input:
            partition.offset, partition.end_offset = DELETED_OFFSET, None
            partition.unread_polls.clear()
        else:
            raise InputDeletedError(
                f"partition {self.describe_partition(partition.name)!r} was deleted, truncated or replaced, and may "
                f"have had unread records after offset {partition.offset}; restore it, or set skip_deleted=True on "
                "the source"
            )
        if self._merger.has_records(partition):
            self._merger.release_partitions([partition])
        return partition.offset

    def _take_merged_records(self, combined: CombinedCut) -> tuple[tuple[list[Partition], SourceBatch] | None, bool]:
        """Return the epoch's records with the partition of each of their ranges, and whether a limit applied."""
        if self._has_in_band_watermarks:
            end_ms = combined.end.merge_key[0]
            self._steps = compute_lowest_times_ms(self._list_series_times_ms(), self._idle_timeout_ms, end_ms)
        else:
            self._read_arrivals(combined)
        if combined.end != START_POSITION:
            self._times.record_cut(combined)
        return self._merger.take_records(combined.end), combined.horizon is not None

    def _read_arrivals(self, combined: CombinedCut) -> None:
        """Another partition may have been polled later. What arrived here before its records is visible now."""
        if combined.end != START_POSITION and combined.series_count > 1:
            self._refresh_partitions()
            self._merger.read_arrivals(self._unread, self._record_limit, combined.end)

    def _read_fraction(self) -> tuple[tuple[list[Partition], SourceBatch] | None, bool]:
        unread_count = self._estimate_records(sum(max(0, each.get_unread_offsets()) for each in self._unread))
        fraction = min(1.0, self._record_limit / max(unread_count, 1e-9))
        return read_in_series_order(plan_ranges(self._unread, fraction), self._read_ranges), fraction < 1

    def _read_ranges(self, ranges: Sequence[tuple[Partition, OffsetRange]]) -> SourceBatch:
        """Read and validate records, and learn their event times and how many offsets each one takes."""
        read = cast(EncodedSource, self._source).read_encoded if self.defers_decoding else self._source.read
        result = read([offset_range for _, offset_range in ranges])
        if not sum(map(int, result.record_counts)) == len(result.offsets) == len(result.batch):
            raise ValueError(
                f"the source returned {len(result.batch)} records, {len(result.offsets)} offsets "
                f"and record_counts that sum to {sum(result.record_counts)}"
            )
        offset_count = 0
        for (partition, (_, start, end)), next_offset, gap_count in zip(
            ranges, map(int, result.next_offsets), result.gap_counts or [0] * len(ranges), strict=True
        ):
            # A source that skips deleted input may return to where a truncated partition diverged.
            if min(next_offset, end) < start and not (next_offset < start and self._source.skips_deleted_input):
                raise ValueError(f"partition {partition.name!r} now ends before offset {start}")
            if next_offset > start:
                offset_count += next_offset - start - gap_count
                partition.density = 1 - gap_count / (next_offset - start)
        if record_count := len(result.batch) + len(result.dead_letters):
            self._recent_offsets = _RECORD_SIZE_DECAY * self._recent_offsets + offset_count
            self._recent_records = _RECORD_SIZE_DECAY * self._recent_records + record_count
        partitions = [partition for partition, _ in ranges]
        for partition, time_ms in zip(partitions, result.min_arrival_times_ms, strict=False):
            partition.min_arrival_time_ms = time_ms or partition.min_arrival_time_ms
        assign_dead_letters(self._source, [offset_range for _, offset_range in ranges], result)
        self._times.add_records(partitions, result)
        return result

    def _update_proofs(self, offsets: Mapping[str, int]) -> None:
        if proofs := self._source.take_proofs(offsets):
            for partition in self.partitions + ([] if proofs.keys() <= offsets.keys() else self._tombstones):
                if partition.name in proofs:
                    partition.proof, self._changed[partition.index] = proofs[partition.name], partition


def _select_partitions(partitions: list[Partition], mask: KeyGroupMask) -> list[Partition]:
    return [partition for partition in partitions if mask[get_partition_key_group(partition.series, len(mask))]]
