from unittest import mock

import numpy as np
import pytest

from streamscale.engine.state import due_index
from streamscale.engine.state.arrays import RecordArray
from streamscale.engine.state.layout import LIVE, TOMBSTONE
from streamscale.graph.key_groups import mix_integers
from streamscale.graph.watermark import FIRING_HASH_COUNT, Watermark

DTYPE = np.dtype([("hash", "u8"), ("due", "i8"), ("status", "u2"), ("key_group", "u2")])
OWNED = np.array([True, True, False])


class IndexedRows:
    def __init__(self, row_count, directory):
        self.rows, self.records = np.arange(row_count), RecordArray(DTYPE, row_count, directory / "rows")
        self.expected = np.zeros(row_count, DTYPE)
        self.index = due_index.DueIndex(self.records, "due", OWNED)

    def write_rows(self, rows, due_ms, status=LIVE, key_group=0, key_offset=0):
        previous, current = self.expected[rows], np.zeros(len(rows), DTYPE)
        current["hash"], current["due"] = mix_integers(rows + key_offset), due_ms
        current["status"], current["key_group"] = status, key_group
        self.expected[rows] = current
        self.records.put(rows, current)
        self.index.record_change(rows, previous, current)


@pytest.mark.parametrize("seed", range(6))
def test_results_equal_those_of_a_scan(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(due_index, "_MAX_MERGED_ENTRY_COUNT", 50 * 10 ** (seed % 3))
    generator, table = np.random.default_rng(seed), IndexedRows(640, tmp_path)
    for time_ms in range(-20, 200):
        rows = generator.choice(table.rows, count := generator.integers(100), replace=False)
        due_ms = time_ms + generator.integers(-5, generator.choice([2, 30, 300]), count)
        statuses = generator.choice([LIVE, LIVE, TOMBSTONE], count)
        table.write_rows(rows, due_ms, statuses, generator.integers(3, size=count), generator.integers(2))
        is_indexed = (table.expected["status"] == LIVE) & OWNED[table.expected["key_group"]]
        times_ms = table.expected["due"][is_indexed]
        ranges = list(zip(*table.index.count_rows(time_ms, time_ms + 10), strict=True))
        assert sum(count for _, _, count in ranges) == np.count_nonzero(times_ms <= time_ms + 10)
        for first_ms, last_ms, count in ranges:
            assert count == np.count_nonzero((first_ms <= times_ms) & (times_ms <= last_ms))
            assert not first_ms <= time_ms < last_ms
        if generator.random() < 0.5:
            watermark = Watermark(time_ms - 3, int(generator.integers(3)) * FIRING_HASH_COUNT // 2)
            is_due = is_indexed & watermark.select_covered(table.expected["due"], table.expected["hash"])
            assert table.index.find_rows(watermark).tolist() == table.rows[is_due].tolist()
            table.write_rows(table.rows[is_due][1:], 0, TOMBSTONE)


@pytest.mark.parametrize("has_one_time", [True, False])
def test_rows_are_read_a_few_times_however_many_epochs_fire_them(tmp_path, has_one_time):
    table, epoch_count, fired_count = IndexedRows(64_000, tmp_path), 200, 0
    table.write_rows(table.rows, 1 if has_one_time else 1 + table.rows % epoch_count)
    with mock.patch.object(table.records, "take", wraps=table.records.take) as take:
        for epoch in range(1, epoch_count + 1):
            table.index.count_rows(epoch_count, epoch_count)
            watermark = Watermark(1, FIRING_HASH_COUNT * epoch // epoch_count) if has_one_time else Watermark(epoch)
            table.write_rows(rows := table.index.find_rows(watermark), 0, TOMBSTONE)
            fired_count += len(rows)
    assert fired_count == len(table.rows)
    assert sum(len(call.args[0]) for call in take.call_args_list) <= 3 * len(table.rows)
