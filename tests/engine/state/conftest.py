from random import Random

import pytest

from streamscale.engine.state import (
    arrays,
    background,
    checkpoints,
    compaction,
    exports,
    index,
    loading,
    segments,
    values,
)
from tests.engine.state.cluster import StoreCluster


@pytest.fixture
def cluster(request, tmp_path, monkeypatch):
    """Three stores with limits so low that a few hundred keys reach every size-dependent path."""
    monkeypatch.setattr(arrays, "MAX_IN_MEMORY_BYTES", 8192)
    monkeypatch.setattr(compaction, "MIN_BUDGET_BYTES", 20_000)
    generator = Random(0)
    monkeypatch.setattr(compaction, "Random", lambda: generator)
    monkeypatch.setattr(compaction, "MIN_OPERATOR_REWRITE_BYTES", 15_000)
    monkeypatch.setattr(compaction, "SLACK_BYTES", 1000)
    monkeypatch.setattr(compaction, "SLACK_ROW_COUNT", 10)
    monkeypatch.setattr(index, "REHASH_STEP_ROW_COUNT", 8)
    monkeypatch.setattr(loading, "STEP_ROW_COUNT", 40)
    monkeypatch.setattr(loading, "REQUEST_COST_BYTES", 1000)
    monkeypatch.setattr(segments, "REQUEST_COST_BYTES", 1000)
    monkeypatch.setattr(exports, "SEGMENT_BYTES", 10_000)
    monkeypatch.setattr(values, "MIN_FILE_BYTES", 2000)
    monkeypatch.setattr(values, "COPY_BYTES", 2000)
    monkeypatch.setattr(background, "REQUEST_COST_BYTES", 300)
    monkeypatch.setattr(checkpoints, "MAX_INLINE_COMPACTION_BYTES", 3000)
    monkeypatch.setattr(checkpoints, "_INITIAL_UPLOAD_EPOCH_COUNT", 4)
    cluster = StoreCluster(tmp_path, getattr(request, "param", 0))
    yield cluster
    cluster.uploads_allowed.set()
    for store in cluster.stores:
        store.close()
