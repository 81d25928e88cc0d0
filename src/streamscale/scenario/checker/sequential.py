"""A sequential run of a synthetic job: one process, no key groups, no checkpoints and no stored payloads.

Given each epoch's cuts and watermarks, the order of every key's records is fixed, so the output is too.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from streamscale.graph.key_groups import Hashes, mix_integers
from streamscale.graph.watermark import FIRING_HASH_BITS, Watermark, Watermarks, compute_firing_order
from streamscale.records.branch_ranks import compute_branch_ranks
from streamscale.scenario.checker.pipeline import StateTurns
from streamscale.scenario.keys import Integers
from streamscale.scenario.model import ScenarioJob
from streamscale.scenario.synthetic.records import OperatorLogic, compute_digest_terms, generate_events
from streamscale.scenario.traffic import AppendLog

# A rank has the epoch's index in its upper bits. The lower bits hold the index of the source event or,
# above all of those, a window result's time.
EPOCH_SHIFT = 42
WINDOW_RANK = 1 << (EPOCH_SHIFT - 1)
# With at most this many keys, and at most as many as events, a keyed operator has a row for each key from the start.
# An insertion copies all rows.
MAX_DENSE_KEY_COUNT = 1 << 26


class Epoch(NamedTuple):
    watermarks: Watermarks
    # Source name -> (partition, start offset, event count), in the order of the job's partition indexes.
    ranges: dict[str, list[tuple[int, int, int]]]


class Records(NamedTuple):
    ranks: Integers  # records of equal rank derive from the same event, or from windows that end together
    keys: Integers
    times_ms: Integers
    ids: Hashes
    values: Hashes
    origin_ids: Hashes  # the ID at the source or window, which the padding repeats

    def take(self, selection: NDArray[Any]) -> "Records":
        return Records._make(column[selection] for column in self)


# Orders records of equal rank, from the most upstream operator. By (operator, 0), whether they are its window results;
# by (operator, 1) and (operator, 2), their index in its output and their branch rank. An absent column is 0.
_Paths = dict[tuple[str, int], Integers]

NO_RECORDS = Records._make([np.zeros(0, np.int64)] * 3 + [np.zeros(0, np.uint64)] * 3)


def concatenate_records(parts: Sequence[Records]) -> Records:
    return parts[0] if len(parts) == 1 else Records._make(map(np.concatenate, zip(NO_RECORDS, *parts, strict=True)))


def order_by_key(keys: Integers) -> Integers:
    """Return the stable argsort of keys. Sorting them packed with their indexes is several times faster."""
    index_bits = len(keys).bit_length()
    if not len(keys) or keys.min() < 0 or keys.max() >> (63 - index_bits):
        return np.argsort(keys, kind="stable")
    return np.sort((keys << index_bits) | np.arange(len(keys))) & ((1 << index_bits) - 1)


class _KeyStates:
    """The counters of the keys seen so far, sorted by key. With dense_key_count, a key is the index of its row."""

    def __init__(self, dense_key_count: int = 0) -> None:
        self._is_dense = dense_key_count > 0
        self.keys = np.zeros(0, np.int64)
        self.counts = np.zeros(dense_key_count, np.int64)
        self.digests = np.zeros(dense_key_count, np.uint64)
        self.totals = np.zeros(0, np.uint64)  # only windows use them

    def apply_records(self, logic: OperatorLogic, records: Records) -> Hashes:
        """Update the keys of records, which must not be empty, and return each record's output value."""
        order = order_by_key(records.keys)
        keys = records.keys[order]
        is_first = np.append(True, keys[1:] != keys[:-1])
        firsts, key_numbers = np.flatnonzero(is_first), np.cumsum(is_first) - 1
        lasts = np.append(firsts[1:], len(keys)) - 1
        rows = keys[firsts] if self._is_dense else self._find_rows(keys[firsts])
        if logic.table.combine:
            self.totals[rows] += np.add.reduceat(mix_integers(records.values[order]), firsts)
            return records.values
        positions = np.arange(len(keys)) + (self.counts[rows] - firsts)[key_numbers]
        sums = np.append(np.uint64(0), np.cumsum(compute_digest_terms(records.values[order], positions)))
        values = sums[1:] + (self.digests[rows] - sums[firsts])[key_numbers]
        self.counts[rows], self.digests[rows] = positions[lasts] + 1, values[lasts]
        if logic.table.state_bytes_per_key:
            read_positions = logic.get_read_positions(records.ids[order])
            is_preloaded = logic.table.preload_state and logic.table.kind == "keyed"
            initial_bytes = logic.compute_payload_bytes(keys, read_positions, is_preloaded)
            values += initial_bytes ^ logic.get_rewrite_masks(read_positions, values)
        if logic.table.kind == "window":
            self.totals[rows] += np.add.reduceat(values, firsts)
        unsorted_values = np.empty(len(keys), np.uint64)
        unsorted_values[order] = values
        return unsorted_values

    def _find_rows(self, keys: Integers) -> Integers:
        rows = np.searchsorted(self.keys, keys)
        is_new = np.append(self.keys, -1)[rows] != keys
        self.keys = np.insert(self.keys, rows[is_new], keys[is_new])
        self.counts = np.insert(self.counts, rows[is_new], 0)
        self.digests = np.insert(self.digests, rows[is_new], 0)
        self.totals = np.insert(self.totals, rows[is_new], 0)
        return np.asarray(rows + np.cumsum(is_new) - is_new)


class SequentialRun:
    def __init__(self, job: ScenarioJob, logs: dict[str, AppendLog]) -> None:
        self._job = job
        self._logs = logs
        self._branch_ranks = compute_branch_ranks(job.graph)
        self._logics = {name: OperatorLogic(job, name) for name in job.operators}
        event_count = sum(int(log.get_end_offsets(log.duration_s).sum()) for log in logs.values())
        max_dense_count = min(MAX_DENSE_KEY_COUNT, event_count)
        self._states = {
            name: _KeyStates(job.key_counts[name] if job.key_counts[name] <= max_dense_count else 0)
            for name, table in job.operators.items()
            if table.kind == "keyed"
        }
        self._windows: dict[str, dict[int, _KeyStates]] = defaultdict(dict)

    def run_epochs(
        self, epochs: Sequence[Epoch], previous_watermarks: Watermarks, turns: StateTurns
    ) -> tuple[dict[str, Records], int]:
        """Continue the run. Return what each sink receives, and the number of records that reached a closed window."""
        # watermarks[i] are those before epoch i.
        watermarks = [previous_watermarks, *(epoch.watermarks for epoch in epochs)]
        late_count = 0
        outputs, paths = self._read_sources(epochs), defaultdict[str, _Paths](dict)
        for name, table in self._job.operators.items():
            logic = self._logics[name]
            records, paths[name] = self._merge_inputs(name, outputs, paths)
            records = records._replace(keys=logic.get_keys(records.keys, records.ids))
            if table.kind == "keyed":
                with turns.take_turn(name):
                    if len(records.keys):
                        records = records._replace(values=self._states[name].apply_records(logic, records))
            if table.kind == "window":
                with turns.take_turn(name):
                    own_watermarks = [each.get(name, Watermark()) for each in watermarks]
                    records, window_late_count = self._run_window(logic, records, own_watermarks)
                late_count += window_late_count
                paths[name] = {(name, 0): np.ones(len(records.ids), np.int64)}
            elif table.kind != "sink" and not table.combine:
                indexes, ids = logic.select_outputs(records.ids, records.times_ms)
                records = (records if indexes is None else records.take(indexes))._replace(ids=ids)
                if indexes is not None:
                    paths[name] = {level: column[indexes] for level, column in paths[name].items()}
            outputs[name] = records
        return {name: outputs[name] for name, table in self._job.operators.items() if table.kind == "sink"}, late_count

    def _merge_inputs(self, name: str, outputs: dict[str, Records], paths: dict[str, _Paths]) -> tuple[Records, _Paths]:
        """Return the operator's input, sorted by rank and then by path."""
        parts = []
        for index, edge in enumerate(self._job.operators[name].inputs):
            part, path = outputs[edge.upstream], dict(paths[edge.upstream])
            if (name, index) in self._branch_ranks:
                path[edge.upstream, 1] = np.arange(len(part.ids))
                path[edge.upstream, 2] = np.full(len(part.ids), self._branch_ranks[name, index])
            parts.append((part, path))
        if len(parts) == 1:
            return parts[0]
        names = list(self._job.graph.operators_by_name)
        levels = sorted(
            {level for _, path in parts for level in path}, key=lambda each: (names.index(each[0]), each[1])
        )
        columns = {
            level: np.concatenate([path.get(level, np.zeros(len(part.ids), np.int64)) for part, path in parts])
            for level in levels
        }
        records = concatenate_records([part for part, _ in parts])
        order = np.lexsort([*reversed(columns.values()), records.ranks])
        return records.take(order), {level: column[order] for level, column in columns.items()}

    def _read_sources(self, epochs: Sequence[Epoch]) -> dict[str, Records]:
        outputs = {}
        event_count = 0
        for name, traffic in self._job.sources.items():
            rows = [(index, *range_) for index, epoch in enumerate(epochs) for range_ in epoch.ranges.get(name, ())]
            epoch_indexes, partitions, starts, counts = np.array(rows, np.int64).reshape(-1, 4).T
            _, keys, times_ms, ids = generate_events(traffic, self._logs[name], partitions, starts, counts)
            ranks = np.repeat(epoch_indexes << EPOCH_SHIFT, counts) + np.arange(event_count, event_count + len(ids))
            event_count += len(ids)
            outputs[name] = Records(ranks, keys, times_ms, ids, ids, ids)
        return outputs

    def _run_window(self, logic: OperatorLogic, records: Records, watermarks: list[Watermark]) -> tuple[Records, int]:
        watermarks = list(accumulate(watermarks, max))
        watermarks_ms, hash_bounds = np.array(watermarks, np.int64).T
        size_ms = round(logic.table.window_s * 1000)
        windows = self._windows[logic.table.name]
        ends_ms = records.times_ms - records.times_ms % size_ms + size_ms
        on_time = np.flatnonzero(ends_ms > watermarks_ms[records.ranks >> EPOCH_SHIFT])
        if len(on_time):
            order = on_time[order_by_key(ends_ms[on_time])]
            for indexes in np.split(order, np.flatnonzero(np.diff(ends_ms[order])) + 1):
                windows.setdefault(int(ends_ms[indexes[0]]), _KeyStates()).apply_records(logic, records.take(indexes))
        results = []
        for end_ms in sorted(end_ms for end_ms in windows if end_ms <= watermarks_ms[-1]):
            states = windows[end_ms]
            firing_order = compute_firing_order(mix_integers(states.keys))
            order = np.argsort(firing_order)
            firing_hashes = (firing_order[order] >> np.uint64(64 - FIRING_HASH_BITS)).view(np.int64)
            first, last = np.searchsorted(watermarks_ms, [end_ms, end_ms + 1])
            # For each key, the index of the first watermark that covers it: 0 if it fired before these epochs.
            covering = first + np.searchsorted(hash_bounds[first:last], firing_hashes, "right")
            fires = (covering > 0) & (covering < len(watermarks))
            keys, totals = states.keys[order[fires]], states.totals[order[fires]]
            times_ms = np.full(len(keys), end_ms - 1)
            ids = logic.get_window_result_ids(keys, times_ms + 1)
            ranks = ((covering[fires] - 1) << EPOCH_SHIFT) + WINDOW_RANK + times_ms
            results.append(Records(ranks, keys, times_ms, ids, totals, ids))
            if end_ms <= watermarks[-1].complete_time_ms:
                del windows[end_ms]
        return concatenate_records(results), len(ends_ms) - len(on_time)
