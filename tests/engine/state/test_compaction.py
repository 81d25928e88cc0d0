"""The pace of compaction, on many stores whose state is in the same condition."""

import itertools
from unittest import mock

import numpy as np
import pytest

from benchmarks.state import count_uploads
from streamscale.engine.state import compaction

WORKER_COUNT = 16


@pytest.fixture
def operator(tmp_path, monkeypatch):
    phases = (index * 0.618 % 1 for index in itertools.count())
    monkeypatch.setattr(compaction, "Random", lambda: mock.Mock(random=lambda: next(phases)))
    monkeypatch.setattr(compaction, "MIN_OPERATOR_REWRITE_BYTES", 0)
    monkeypatch.setattr(compaction, "SLACK_ROW_COUNT", 1)
    sizes = {"KEY_COUNT": 8000, "KEY_GROUP_COUNT": 256, "OWNED_KEY_GROUP_COUNT": 256, "WORKER_COUNTS": [WORKER_COUNT]}
    for name, value in sizes.items():
        monkeypatch.setattr(count_uploads, name, value)
    operator = count_uploads.WideOperator(tmp_path, 0.15)
    yield operator
    for store in operator.stores:
        store.close()


def test_rewrites_add_less_than_the_deltas(operator):
    uploaded, _, rows, _ = np.transpose(operator.run_checkpoints(70)[30:])
    assert uploaded.mean() < 1.8 * uploaded.min()
    assert rows.max() < compaction.MAX_ROWS_RATIO + 0.5


def test_new_bases_that_are_due_on_all_workers_at_once_are_spread_evenly(operator, monkeypatch):
    operator.run_checkpoints(2)
    monkeypatch.setattr(compaction, "MAX_BYTES_RATIO", 0.9)
    monkeypatch.setattr(compaction, "SLACK_BYTES", 0)
    uploaded, *_ = np.transpose(operator.run_checkpoints(200))
    assert uploaded.max() < 8 * uploaded.min()  # all bases together are about 100 deltas
    assert all(store._writer.planner.base_epochs.max() > 1 for store in operator.stores)


@pytest.mark.parametrize(("delta_bytes", "expected_count"), [(1000, 18), (300_000, 13), (600_000, None)])
def test_deltas_are_merged_early_if_no_more_fit_in_the_budget(delta_bytes, expected_count):
    deltas = [(since_epoch, delta_bytes) for since_epoch in range(50, 1, -1)]
    counts = (count for count in range(1, 50) if compaction._find_merge_epoch(deltas[: count - 1], delta_bytes, 18))
    assert next(counts, None) == expected_count


@pytest.mark.parametrize("phase", [0.0, 0.99])
@pytest.mark.parametrize(
    ("live_bytes", "delta_bytes", "max_segment_count", "max_upload_ratio"),
    [(800e6, 650e3, 90, 1), (200e6, 1e6, 30, 1), (4e9, 3e6, 150, 1), (100e6, 5e6, 20, 0)],
)
def test_large_deltas_are_merged_once(live_bytes, delta_bytes, max_segment_count, max_upload_ratio, phase):
    deltas, merged_bytes = [], 0
    for epoch in range(2, 2 + int(live_bytes / delta_bytes)):
        deltas.insert(0, (epoch, delta_bytes))
        if since_epoch := compaction._find_large_merge_epoch(deltas, live_bytes, phase):
            size_bytes = sum(size for each, size in deltas if each >= since_epoch)
            deltas = [(since_epoch, size_bytes), *(delta for delta in deltas if delta[0] < since_epoch)]
            merged_bytes += size_bytes
        assert len(deltas) <= max_segment_count
    assert merged_bytes <= max_upload_ratio * live_bytes


def test_former_owners_segments_are_superseded_while_a_rescale_is_in_flight(operator, monkeypatch):
    for name in ("MAX_BYTES_RATIO", "MAX_ROWS_RATIO"):
        monkeypatch.setattr(compaction, name, 100)
    operator.run_checkpoints(2)
    operator.run_rescale(1)
    _, segment_counts, _, _ = np.transpose(operator.run_checkpoints(120, allow_new_bases=False))
    assert segment_counts.min() < WORKER_COUNT / 2
