"""Values that are requested before their epoch, while a restore downloads the others."""

from concurrent.futures import wait

import numpy as np
import pytest

from streamscale.engine.state import background, fetches
from streamscale.graph.key_groups import hash_keys
from tests.engine.state.test_store import ALL_ON_FIRST_WORKER, record_reads

KEY_COUNT, VALUE_BYTES = 600, 100
SPARSE_KEYS = np.arange(0, KEY_COUNT, 60)


@pytest.fixture
def store(cluster):
    """A store that has restored its rows. It downloads nothing on its own, since nothing polls it."""
    cluster.run_checkpoint(range(KEY_COUNT), payload_bytes=VALUE_BYTES)
    cluster.replace_all_stores()
    cluster.restore(ALL_ON_FIRST_WORKER)
    cluster.run_epoch([])
    assert cluster.stores[0].has_remote_values()
    return cluster.stores[0]


@pytest.mark.parametrize("keys", [SPARSE_KEYS, np.arange(KEY_COUNT)], ids=["single_values", "whole_blocks"])
def test_requested_epochs_send_no_further_request(cluster, store, monkeypatch, keys):
    for epoch in (cluster.epoch + 1, cluster.epoch + 2):
        wait(store.request_values(*hash_keys(keys.repeat(2)), epoch))
    lengths = record_reads(cluster, monkeypatch)
    cluster.run_epoch(keys)
    cluster.run_epoch(keys)
    assert lengths == []


def test_requested_value_is_not_used_after_a_rewrite_or_a_rollback(cluster, store):
    wait(store.request_values(*hash_keys(SPARSE_KEYS), cluster.epoch + 10))
    cluster.run_checkpoint(SPARSE_KEYS[::2], payload_bytes=VALUE_BYTES, rewrite_fraction=1)
    cluster.run_epoch(SPARSE_KEYS, payload_bytes=VALUE_BYTES, rewrite_fraction=1)
    cluster.restore(ALL_ON_FIRST_WORKER)
    cluster.verify_state()


def test_requests_are_bounded_by_the_restored_bytes_and_not_by_the_records(cluster, store, monkeypatch):
    remote_bytes, lengths = store._table.count_remote_bytes(), record_reads(cluster, monkeypatch)
    for _ in range(200):
        keys = cluster.random.choice(KEY_COUNT, 10, replace=False)
        store.request_values(*hash_keys(keys), cluster.epoch + 1)
        cluster.run_epoch(keys)
    assert len(lengths) <= remote_bytes / background.REQUEST_COST_BYTES


def test_values_beyond_the_memory_limit_go_to_the_disk(cluster, store, monkeypatch):
    monkeypatch.setattr(fetches, "MAX_FETCHED_BYTES", VALUE_BYTES)
    lengths = record_reads(cluster, monkeypatch)
    cluster.run_epoch(SPARSE_KEYS)
    assert 0 < lengths.count(VALUE_BYTES) < len(SPARSE_KEYS) < len(lengths)
