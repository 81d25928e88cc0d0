import math

import numpy as np
import pytest

from streamscale.engine.state import store
from tests.engine.state.cluster import NO_BORROWER

KEYS = range(200)


def list_copy_paths(cluster):
    return list(cluster.directory.rglob("warm-*"))


def count_lender_reads(cluster):
    cluster.shift_key_groups(np.where(cluster.owners == 0, 1, NO_BORROWER))
    cluster.run_checkpoint(KEYS)
    cluster.verify_state()
    return cluster.remote_value_count


@pytest.fixture
def lender_keys(cluster):
    cluster.run_checkpoint(KEYS, payload_bytes=80)
    cluster.run_checkpoint(KEYS, payload_bytes=90, rewrite_fraction=0.5)
    cluster.download_warm_copy(1, cluster.owners == 0).result()
    return cluster.route_keys(KEYS)[0][1].tolist()


def test_lender_serves_only_the_values_that_changed_after_the_download(cluster, lender_keys):
    cluster.run_checkpoint(lender_keys[:5], payload_bytes=100, rewrite_fraction=1)
    assert count_lender_reads(cluster) == 2 * 5
    assert cluster.stores[0].take_value_bytes()[1] == 2 * 5 * 100


def test_download_reads_each_current_value_once(cluster, lender_keys):
    cluster.run_checkpoint(lender_keys[:5], payload_bytes=100, rewrite_fraction=1)
    (first_path,) = list_copy_paths(cluster)
    assert first_path.stat().st_size <= 2 * 90 * len(lender_keys)
    cluster.download_warm_copy(1, cluster.owners == 0).result()
    assert [path.stat().st_size for path in list_copy_paths(cluster) if path != first_path] == [2 * 5 * 100]
    assert count_lender_reads(cluster) == 0


@pytest.mark.parametrize("kept_fraction", [0, 1])
def test_truncated_or_corrupt_copy_leaves_the_reads_to_the_lender(cluster, lender_keys, kept_fraction):
    (path,) = list_copy_paths(cluster)
    path.write_bytes(bytes(kept_fraction * path.stat().st_size))
    assert count_lender_reads(cluster) == 2 * len(lender_keys)


def test_copies_are_deleted_when_the_disk_fills_up(cluster, lender_keys, monkeypatch):
    monkeypatch.setattr(store, "_MIN_RETAINING_FREE_RATIO", math.inf)
    cluster.run_checkpoint([])
    assert not list_copy_paths(cluster)
    assert count_lender_reads(cluster) == 2 * len(lender_keys)
