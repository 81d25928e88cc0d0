import math
from unittest import mock

import numpy as np

from streamscale.engine.state import store
from tests.engine.state.cluster import KEY_GROUP_COUNT, NO_BORROWER


def test_store_that_left_after_a_return_frees_its_rows_once(cluster):
    cluster.run_checkpoint(range(100))
    cluster.shift_key_groups(np.where(cluster.owners == 0, 1, NO_BORROWER))
    cluster.run_checkpoint(range(200))
    owners, leaving = np.maximum(cluster.owners, 1), cluster.stores[0]
    cluster.shift_key_groups(np.full(KEY_GROUP_COUNT, NO_BORROWER))
    cluster.skip_prefetch(owners)
    cluster.switch_owners(owners, 0)
    leaving.checkpoint = lambda *_: iter(())  # A worker checkpoints only the operators that it runs.
    cluster.run_checkpoint(range(200))
    leaving.drop_unowned(owners == 0)
    cluster.poll_until(lambda: not leaving.poll())
    cluster.restore(owners)
    assert leaving._table.row_count == 0
    cluster.restore(np.zeros(KEY_GROUP_COUNT, int))
    cluster.verify_state()


def test_key_group_that_is_borrowed_again_survives_a_disk_that_fills_up(cluster, monkeypatch):
    for lent_key_groups in ([0, 3], [], [0]):
        cluster.run_checkpoint(range(100))
        cluster.shift_key_groups(np.where(np.isin(range(KEY_GROUP_COUNT), lent_key_groups), 1, NO_BORROWER))
    monkeypatch.setattr(store, "_MIN_RETAINING_FREE_RATIO", math.inf)
    cluster.run_checkpoint(range(50))
    cluster.verify_state()


def test_copy_from_a_lender_omits_rows_that_are_older_than_the_prefetched_ones(cluster):
    owners, borrowers = np.where(cluster.owners == 0, 2, cluster.owners), np.full(KEY_GROUP_COUNT, NO_BORROWER)
    for key_group in (0, 3):
        cluster.run_checkpoint(range(100), payload_bytes=80)
        borrowers[key_group] = 1
        cluster.shift_key_groups(borrowers)
    cluster.run_checkpoint(range(100), delete_fraction=1)
    cluster.wait_for_prefetch(epoch := cluster.prefetch(owners))
    for _ in range(2):
        cluster.run_checkpoint(range(90, 110))
        cluster.wait_for_prefetch(epoch := cluster.prefetch_from_owners(owners, epoch))
    cluster.shift_key_groups(np.full(KEY_GROUP_COUNT, NO_BORROWER))
    cluster.switch_owners(owners, epoch)
    cluster.verify_state()


def test_borrower_that_copies_its_values_becomes_their_owner_without_another_read(cluster):
    cluster.run_checkpoint(range(300), payload_bytes=20_000)
    owners, borrower = np.where(cluster.owners == 0, 1, cluster.owners), cluster.stores[1]
    cluster.copying_workers = {1}
    cluster.shift_key_groups(np.where(cluster.owners == 0, 1, NO_BORROWER))
    assert borrower.count_uncopied_bytes() > 1 << 20
    cluster.poll_until(lambda: not (borrower.poll() or borrower.count_uncopied_bytes()))
    read_count = cluster.remote_value_count
    cluster.run_checkpoint(range(0, 300, 2))
    assert cluster.switch_owners(owners, 0) == 0
    cluster.run_checkpoint(range(300))
    cluster.drop_unowned()
    cluster.poll_until(lambda: not cluster.stores[0].poll())
    assert (cluster.remote_value_count, cluster.stores[0]._table.row_count) == (read_count, 0)
    with mock.patch.object(cluster.object_store, "get_ranges", side_effect=AssertionError):
        cluster.restore(owners)
        cluster.verify_state()


def test_borrower_hands_over_only_the_changes_since_the_prefetch(cluster):
    cluster.run_checkpoint(range(300), payload_bytes=2000)
    owners = np.where(cluster.owners == 0, 2, cluster.owners)
    cluster.shift_key_groups(np.where(cluster.owners == 0, 1, NO_BORROWER))
    cluster.run_checkpoint(range(300), payload_bytes=2000, rewrite_fraction=1.0)
    cluster.wait_for_prefetch(epoch := cluster.prefetch(owners))
    cluster.run_checkpoint(range(10), payload_bytes=2000, rewrite_fraction=1.0)
    assert cluster.switch_owners(owners, epoch) < 10 * 5000
    cluster.verify_state()


def test_loan_of_a_restoring_lender_is_compacted_only_after_the_restore(cluster):
    cluster.run_checkpoint(range(600), payload_bytes=300)
    cluster.replace_store(0)
    cluster.restore(cluster.owners)
    cluster.run_checkpoint(range(3))
    assert cluster.stores[0].is_downloading
    cluster.shift_key_groups(np.where(is_lent := cluster.owners == 0, 1, NO_BORROWER))

    def has_new_base_after_checkpoints():
        for _ in range(20):
            cluster.run_checkpoint(range(600), payload_bytes=300, rewrite_fraction=1)
            cluster.stores[1].poll()
        infos = [each.info for each in cluster.catalog.select_segments("count", is_lent)]
        return any(info.since_epoch == 0 and info.epoch > 1 for info in infos)

    assert not has_new_base_after_checkpoints()
    cluster.poll_until(lambda: not cluster.stores[0].is_downloading)
    cluster.stores[1].end_lender_restores()
    assert has_new_base_after_checkpoints()
    cluster.collect_garbage()
    cluster.verify_state()
