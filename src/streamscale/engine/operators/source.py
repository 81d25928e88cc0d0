"""Cuts the partitions that a worker owns into epochs, and tracks their backlog."""

import time
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from streamscale.engine.connectors.base import (
    DELETED_OFFSET,
    DeadLetter,
    InputDeletedError,
    OffsetRange,
    Position,
    Source,
    SourceBatch,
)
from streamscale.engine.operators.source_merge import EventTimeMerger
from streamscale.engine.operators.source_partition import (
    Partition,
    plan_ranges,
)
from streamscale.engine.operators.source_times import EventTimeTracker
from streamscale.engine.ordering import (
    MAX_OFFSET,
    MAX_PARTITION_COUNT,
    OrderedBatch,
)
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.key_groups import get_partition_key_group

DISCOVERY_INTERVAL_S = 1.5
BLOCKED_WARNING_DELAY_S = 10.0
# A new owner may see an older end offset than the previous one did. For this long that is not a truncation.
_HANDOVER_LAG_S = 2.0
_RECORD_SIZE_DECAY = 0.9  # per read


class Cut(NamedTuple):
    records: OrderedBatch | None
    offsets: dict[int, int]
    is_limited: bool
    dead_letters: list[DeadLetter]


class SourceReader:
    """One attempt's reader. offsets and states are those of the restored checkpoint, by partition index."""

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
        self._tombstones: list[Partition] = []  # at DELETED_OFFSET, and polled only after a discovery
        self._tombstone_watermark_ms: int | None = None
        self._source = source
        self._times = EventTimeTracker(source, source_index)
        self._merger = EventTimeMerger(self._read_ranges, self._estimate_records)
        self._names: set[str] = set()
        self._series: dict[str, int] = {}
        self._changed: dict[int, Partition] = {}
        self._blocked: Mapping[str, str] = {}
        self._discovered: dict[str, float] = {}  # each with the Unix time of the last discovery without it, or 0
        self._discovered_at_s = self._discovery_due_s = self._may_lag_until_s = 0.0
        self._cut_at_s = time.monotonic()
        # Decaying sums, whose ratio converts between offsets and records.
        self._recent_offsets = self._recent_records = 1e-3
        source.release_partitions(names)
        source.start_attempt()
        restored = self._register_partitions(names, owned, first_epoch=0)
        for partition in restored:
            partition.offset = offsets.get(partition.index)
            if state := states.get(partition.index):
                partition.restore_state(state)
                self._times.raise_watermark(partition, partition.max_time_ms)
        self._acquire_partitions(restored)

    def discover_partitions(self, is_primary: bool = True) -> list[str]:
        """Return the names of the partitions that have no index yet. is_primary is true in one worker."""
        if time.monotonic() >= self._discovery_due_s:
            previous_s, self._discovered_at_s = self._discovered_at_s, time.time()
            names = self._source.discover_partitions(self._names, is_primary)
            self._discovered = {name: self._discovered.get(name, previous_s) for name in names}
            self._poll_partitions(self._tombstones)
            if not all(partition.is_deleted for partition in self._tombstones):
                self._set_partitions(self.partitions + self._tombstones)
            self._discovery_due_s = time.monotonic() + DISCOVERY_INTERVAL_S
        return list(self._discovered)

    def add_partitions(self, names: list[str], owned: KeyGroupMask, first_epoch: int) -> None:
        self._acquire_partitions(self._register_partitions(names, owned, first_epoch))
        remaining = self._source.select_new_partitions(list(self._discovered), self._names)
        self._discovered = {name: self._discovered[name] for name in remaining}

    def export_handover(self, moved: KeyGroupMask) -> list[bytes]:
        moved_partitions = _select_partitions(self.partitions + self._tombstones, moved)
        self._poll_partitions(moved_partitions)
        self._update_proofs({})
        self._set_partitions(_select_partitions(self.partitions + self._tombstones, ~moved))
        for partition in moved_partitions:
            partition.is_end_stale |= not partition.is_deleted
        changed_indexes = [each.index for each in moved_partitions if self._changed.pop(each.index, None)]
        self._merger.release_partitions(moved_partitions)
        self._source.release_partitions([partition.name for partition in moved_partitions])
        return [msgspec.msgpack.encode((moved_partitions, changed_indexes))]

    def accept_handover(self, chunks: list[bytes]) -> None:
        for chunk in chunks:
            added, changed_indexes = msgspec.msgpack.decode(chunk, type=tuple[list[Partition], set[int]])
            self._changed |= {partition.index: partition for partition in added if partition.index in changed_indexes}
            self._acquire_partitions(added)
        self._may_lag_until_s = time.monotonic() + _HANDOVER_LAG_S

    def cut_epoch(self, record_limit: int, epoch: int) -> Cut:
        """Read about record_limit records at most: the earliest, or else the same fraction of each series' backlog."""
        append_watermark_ms = self._source.get_append_watermark_ms()
        offsets, unread = self._refresh_partitions(epoch)
        records, dead_letters, advanced = None, [], {}
        unread_count = self._estimate_records(sum(max(0, partition.get_unread_offsets()) for partition in unread))
        fraction = min(1.0, record_limit / max(unread_count, 1e-9)) if unread else 1.0
        if read := self._read_records(unread, record_limit, fraction):
            partitions, result = read
            for partition, next_offset in zip(partitions, map(int, result.next_offsets), strict=True):
                if next_offset != partition.offset:
                    partition.advance_offset(next_offset)
                    offsets[partition.index] = advanced[partition.name] = next_offset
                    if append_watermark_ms is None:
                        self._changed[partition.index] = partition
            records, dead_letters = self._times.order_records(partitions, result, epoch), list(result.dead_letters)
        self._update_proofs(advanced)
        unread = [partition for partition in unread if partition.get_unread_offsets() > 0]
        for partition in unread:
            partition.idle_s = 0.0
        if append_watermark_ms is not None:
            for partition in self.partitions:
                if partition.offset == partition.end_offset:
                    partition.watermark_ms, partition.idle_s = append_watermark_ms, 0.0
            if self._tombstones:
                self._tombstone_watermark_ms = append_watermark_ms
        elif self._source.merges_by_event_time:
            self._times.limit_backlog_watermarks(unread, self._merger)
        for partition, time_ms in self._merger.list_next_times():
            self._times.raise_watermark(partition, time_ms)
        self._times.probe_successors(unread, has_read_times=append_watermark_ms is not None)
        return Cut(records, offsets, fraction < 1 and bool(unread), dead_letters)

    def take_states(self) -> dict[int, bytes]:
        """Return the states that changed since the previous call. Call it after the cut of a checkpoint epoch."""
        changed, self._changed = self._changed, {}
        return {index: partition.encode_state() for index, partition in changed.items()}

    def get_watermarks_ms(self, *, idle: bool) -> list[int]:
        """Return the watermarks of the idle partitions, or of the active ones."""
        return self._times.get_watermarks_ms(self.partitions, self._tombstone_watermark_ms, idle)

    def get_unread_since_s(self) -> float | None:
        """Return a Unix time before which no unread record arrived: 0 if none is known, None if all are read."""
        unread = (each for each in self.partitions if each.get_unread_offsets() > 0 or each.name in self._blocked)
        return min([*(partition.covered_at_s for partition in unread), *self._discovered.values()], default=None)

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
        return ""

    def describe_partition(self, name: str) -> str:
        return self._source.describe_partition(name)

    def poll_end_offsets(self) -> None:
        self._poll_partitions(self.partitions)

    def get_backlog(self, partition: Partition) -> float:
        """Return the estimated number of unread records."""
        gap_count = max(0, partition.first_end_offset - (partition.offset or 0)) * (1 - partition.density)
        return self._estimate_records(max(0, partition.get_unread_offsets() - gap_count))

    def take_arrivals(self, partition: Partition) -> float:
        """Return the estimated number of records appended since the previous call."""
        arrived_offsets, partition.arrived_offsets = partition.arrived_offsets, 0
        return self._estimate_records(arrived_offsets)

    def _estimate_records(self, offset_count: float) -> float:
        return offset_count * self._recent_records / self._recent_offsets

    def _register_partitions(self, names: list[str], owned: KeyGroupMask, first_epoch: int) -> list[Partition]:
        added = []
        for name, series_name in zip(names, self._source.register_partitions(names), strict=True):
            series = self._series.setdefault(series_name, len(self._series))
            added.append(Partition(len(self._names), name, series, first_epoch))
            added[-1].covered_at_s = self._discovered.get(name, 0.0)
            self._names.add(name)
        if len(self._names) > MAX_PARTITION_COUNT or (self._source.merges_by_event_time and len(self._series) > 1):
            self._times.enable_merged_order(first_epoch)
        return _select_partitions(added, owned)

    def _acquire_partitions(self, added: list[Partition]) -> None:
        self._source.acquire_partitions({each.name: Position(each.offset, each.proof) for each in added})
        self._times.acquire_partitions(added)
        self.partitions = sorted(self.partitions + added, key=lambda partition: partition.index)

    def _set_partitions(self, partitions: list[Partition]) -> None:
        self.partitions, self._tombstones = [], []
        for each in sorted(partitions, key=lambda partition: partition.index):
            (self._tombstones if each.is_deleted and each.offset == DELETED_OFFSET else self.partitions).append(each)
        self._tombstone_watermark_ms = max((each.watermark_ms for each in self._tombstones), default=None)

    def _poll_partitions(self, partitions: list[Partition]) -> None:
        if not partitions:
            return
        time_s = time.time()
        end_offsets = self._source.get_end_offsets([partition.name for partition in partitions])
        self._blocked = self._source.get_blocked_partitions()
        for partition, end_offset in zip(partitions, map(int, end_offsets), strict=True):
            partition.is_deleted = end_offset == DELETED_OFFSET
            if end_offset > MAX_OFFSET:
                raise ValueError(f"partition {partition.name!r} ends at offset {end_offset}; the limit is {MAX_OFFSET}")
            if not partition.is_deleted:
                partition.record_poll(end_offset, None if partition.name in self._blocked else time_s)

    def _refresh_partitions(self, epoch: int) -> tuple[dict[int, int], list[Partition]]:
        """Return the offsets of the partitions that are new, deleted or re-created, and those with unread input."""
        offsets = {}
        for partition in self.partitions:
            if partition.offset is None and partition.first_epoch <= epoch:
                partition.offset = offsets[partition.index] = self._source.get_start_offset(partition.name)
        self.poll_end_offsets()
        now_s = time.monotonic()
        elapsed_s, self._cut_at_s = now_s - self._cut_at_s, now_s
        unread, has_tombstones = [], False
        for partition in self.partitions:
            partition.idle_s = 0.0 if partition.name in self._blocked else partition.idle_s + elapsed_s
            if partition.offset is not None and partition.is_deleted != (partition.offset == DELETED_OFFSET):
                offsets[partition.index] = self._reset_offset(partition)
            if partition.is_deleted:
                has_tombstones = True
            elif (count := partition.get_unread_offsets()) > 0 or (count and now_s >= self._may_lag_until_s):
                unread.append(partition)
        if has_tombstones:
            self._set_partitions(self.partitions + self._tombstones)
        return offsets, unread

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
        self._merger.release_partitions([partition])
        return partition.offset

    def _read_records(
        self, unread: list[Partition], record_limit: int, fraction: float
    ) -> tuple[list[Partition], SourceBatch] | None:
        """Return the epoch's records, and the partition of each of their ranges."""
        needs_merge = self._source.merges_by_event_time and fraction < 1 and len({each.series for each in unread}) > 1
        if needs_merge or self._merger.has_records():
            return self._merger.take_records(
                unread, self._times.series_times_ms, record_limit, self._times.clock.get_time_ms()
            )
        ranges = plan_ranges(unread, fraction)
        return ([partition for partition, _ in ranges], self._read_ranges(ranges)) if ranges else None

    def _read_ranges(self, ranges: Sequence[tuple[Partition, OffsetRange]]) -> SourceBatch:
        """Read and validate records, and learn how many offsets each one takes."""
        result = self._source.read([offset_range for _, offset_range in ranges])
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
        return result

    def _update_proofs(self, offsets: Mapping[str, int]) -> None:
        if proofs := self._source.take_proofs(offsets):
            for partition in self.partitions + ([] if proofs.keys() <= offsets.keys() else self._tombstones):
                if partition.name in proofs:
                    partition.proof, self._changed[partition.index] = proofs[partition.name], partition


def _select_partitions(partitions: list[Partition], mask: KeyGroupMask) -> list[Partition]:
    return [partition for partition in partitions if mask[get_partition_key_group(partition.series, len(mask))]]
