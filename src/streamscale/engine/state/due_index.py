"""Finds and counts the due rows of a table at a cost in proportion to their number. See journal/due-index.md."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.engine.state.arrays import RecordArray
from streamscale.engine.state.layout import LIVE, Records, Rows
from streamscale.graph.assignment import KeyGroupMask
from streamscale.graph.watermark import Watermark

BLOCK_ROW_COUNT = 32
# A scan gathers and verifies rows in chunks that stay in the CPU cache.
_SCAN_BLOCK_COUNT = 256
_MAX_MERGED_ENTRY_COUNT = 1 << 17
_QUANTILE_COUNT = 64
_INT64 = np.iinfo(np.int64)

Times = NDArray[np.int64]


class DueCounts(NamedTuple):
    """Ascending, disjoint ranges of due times, with the number of rows in each."""

    firsts_ms: Times
    lasts_ms: Times
    counts: NDArray[np.int64]


class _Entries(NamedTuple):
    times_ms: Times
    firing_hashes: NDArray[np.uint32]
    rows: NDArray[np.uint32]

    def select(self, selection: NDArray[Any] | slice) -> "_Entries":
        return _Entries(self.times_ms[selection], self.firing_hashes[selection], self.rows[selection])


_NO_ENTRIES = _Entries(np.zeros(0, np.int64), np.zeros(0, np.uint32), np.zeros(0, np.uint32))


class _SortedRuns:
    """A multiset of entries, as a few arrays that are each in firing order."""

    def __init__(self) -> None:
        self.runs: list[_Entries] = []

    def __len__(self) -> int:
        return sum([len(run.rows) for run in self.runs])

    def add_entries(self, entries: _Entries) -> None:
        if not (count := len(entries.rows)):
            return
        parts = [entries]
        while self.runs and len(self.runs[-1].rows) <= min(2 * count, _MAX_MERGED_ENTRY_COUNT - count):
            parts.append(self.runs.pop())
            count += len(parts[-1].rows)
        merged = _concatenate_entries(parts)
        order = merged.firing_hashes.argsort()
        self.runs.append(merged.select(order[merged.times_ms[order].argsort(kind="stable")]))

    def remove_covered(self, watermark: Watermark) -> _Entries:
        covered, remaining = [], []
        for run in self.runs:
            start, end = run.times_ms.searchsorted([watermark.time_ms, watermark.time_ms + 1]).tolist()
            if watermark.complete_time_ms < watermark.time_ms:
                end = start + int(run.firing_hashes[start:end].searchsorted(np.uint32(watermark.hash_bound)))
            if end:
                covered.append(run.select(slice(end)))
            if end < len(run.rows):
                remaining.append(run.select(slice(end, None)) if end else run)
        self.runs = remaining
        return _concatenate_entries(covered)

    def count_until(self, limits_ms: Times) -> NDArray[np.int64]:
        return sum([run.times_ms.searchsorted(limits_ms, "right") for run in self.runs], np.zeros_like(limits_ms))


class DueIndex:
    """An index of the int64 field name, over the live rows of key_groups.

    Rows that are due up to a horizon are sorted: they are the added entries less the removed ones. For the other rows
    each block has a lower bound, and is scanned when the horizon reaches that. Those include the rows whose field
    is 0, as that of every new row briefly is.
    """

    def __init__(self, records: RecordArray, name: str, key_groups: KeyGroupMask) -> None:
        self.name = name
        self.key_groups = key_groups.copy()
        self._records = records
        self._clear_index()

    def record_change(self, rows: Rows, previous: Records, current: Records) -> None:
        previous_ms, current_ms = self._get_times_ms(previous), self._get_times_ms(current)
        is_changed = (previous_ms != current_ms) | (previous["hash"] != current["hash"])
        is_sorted = self._select_sorted(current_ms)
        for runs, records, selection in (
            (self._removed, previous, is_changed & self._select_sorted(previous_ms)),
            (self._added, current, is_changed & is_sorted),
        ):
            if np.count_nonzero(selection):
                runs.add_entries(self._build_entries(rows, records).select(selection))
        np.minimum.at(self._get_block_minima(), rows // BLOCK_ROW_COUNT, np.where(is_sorted, _INT64.max, current_ms))
        if len(self._removed) > max(_MAX_MERGED_ENTRY_COUNT, len(self._records) // 4):
            self._clear_index()  # The watermark stands still while timers move.

    def find_rows(self, watermark: Watermark) -> Rows:
        """Return the rows that watermark covers, in ascending order."""
        unsorted = self._advance_horizon(watermark.time_ms)
        added, removed = (runs.remove_covered(watermark).rows for runs in (self._added, self._removed))
        if not len(added) + len(unsorted.rows):
            return np.zeros(0, np.int64)
        distinct, added_counts = np.unique(np.append(added, unsorted.rows), return_counts=True)
        removed_counts = np.bincount(distinct.searchsorted(np.sort(removed)), minlength=len(distinct))
        rows: Rows = distinct[added_counts > removed_counts].astype(np.int64)
        records = self._records.take(rows)
        times_ms = self._get_times_ms(records)
        is_due = watermark.select_covered(times_ms, records["hash"])
        self._added.add_entries(self._build_entries(rows, records).select(is_due & self._select_sorted(times_ms)))
        return np.asarray(rows[is_due])

    def count_rows(self, split_ms: int, limit_ms: int) -> DueCounts:
        """Count the rows that are due up to limit_ms. No range spans split_ms, and a frequent time has its own."""
        unsorted_count = len(self._advance_horizon(limit_ms).rows)
        times_ms = [run.times_ms[: run.times_ms.searchsorted(limit_ms, "right")] for run in self._added.runs]
        if not (entry_count := sum(map(len, times_ms)) + unsorted_count):
            return DueCounts(*[_NO_ENTRIES.times_ms] * 3)
        step = entry_count // _QUANTILE_COUNT + 1
        samples = [each for run in times_ms for each in (run[::step], run[-1:])]
        samples_ms = np.concatenate([*samples, np.zeros(min(1, unsorted_count), np.int64)])
        bounds_ms = np.sort(np.concatenate([samples_ms - 1, samples_ms, [split_ms]]))
        totals = self._added.count_until(bounds_ms) - self._removed.count_until(bounds_ms)
        counts = np.diff(totals + unsorted_count * (bounds_ms >= 0))
        (indexes,) = counts.nonzero()
        return DueCounts(bounds_ms[indexes] + 1, bounds_ms[indexes + 1], counts[indexes])

    def _clear_index(self) -> None:
        self._horizon_ms = int(_INT64.min)
        self._added, self._removed = _SortedRuns(), _SortedRuns()
        self._block_minima: Times = np.zeros(0, np.int64)

    def _get_block_minima(self) -> Times:
        if added_count := len(self._records) // BLOCK_ROW_COUNT - len(self._block_minima):
            self._block_minima = np.append(self._block_minima, np.full(added_count, _INT64.min))
        return self._block_minima

    def _get_times_ms(self, records: Records) -> Times:
        is_indexed = (records["status"] == LIVE) & self.key_groups.take(records["key_group"])
        return np.where(is_indexed, np.maximum(records[self.name], _INT64.min + 1), _INT64.max)

    def _select_sorted(self, times_ms: Times) -> NDArray[np.bool_]:
        return np.asarray((times_ms <= self._horizon_ms) & (times_ms != 0))

    def _build_entries(self, rows: Rows, records: Records) -> _Entries:
        return _Entries(records[self.name], records["hash"].astype(np.uint32), rows.astype(np.uint32))

    def _advance_horizon(self, horizon_ms: int) -> _Entries:
        """Return the rows up to horizon_ms that stay unsorted."""
        previous_ms, self._horizon_ms = self._horizon_ms, max(self._horizon_ms, horizon_ms)
        (due_blocks,) = (self._get_block_minima() <= horizon_ms).nonzero()
        found: list[_Entries] = []
        unsorted = []
        for start in range(0, len(due_blocks), _SCAN_BLOCK_COUNT):
            blocks = due_blocks[start : start + _SCAN_BLOCK_COUNT]
            rows: Rows = (blocks[:, None] * BLOCK_ROW_COUNT + np.arange(BLOCK_ROW_COUNT)).reshape(-1)
            times_ms = self._get_times_ms(records := self._records.take(rows))
            is_sorted, entries = self._select_sorted(times_ms), self._build_entries(rows, records)
            self._block_minima[blocks] = np.where(is_sorted, _INT64.max, times_ms).reshape(len(blocks), -1).min(axis=1)
            found.append(entries.select(is_sorted & (times_ms > previous_ms)))
            if horizon_ms >= 0 and not times_ms.all():
                unsorted.append(entries.select(times_ms == 0))
            if sum([len(each.rows) for each in found]) >= _MAX_MERGED_ENTRY_COUNT:
                self._added.add_entries(_concatenate_entries(found))
                found.clear()
        self._added.add_entries(_concatenate_entries(found))
        return _concatenate_entries(unsorted)


def _concatenate_entries(parts: Sequence[_Entries]) -> _Entries:
    if len(parts) <= 1:
        return parts[0] if parts else _NO_ENTRIES
    return _Entries._make(map(np.concatenate, zip(*parts, strict=True)))
