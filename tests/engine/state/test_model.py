"""Seeded random histories of checkpoints, failures and rescales, compared with a dictionary."""

from concurrent.futures import wait

import numpy as np
import pytest

from streamscale.engine.state import loans, patched_values, patches
from streamscale.engine.state.warm_copies import WarmCopies
from tests.engine.state.cluster import KEY_GROUP_COUNT, NO_BORROWER, WORKER_COUNT

pytestmark = pytest.mark.slow


def draw_owners(cluster):
    is_moved = cluster.random.random(KEY_GROUP_COUNT) < 0.4
    return np.where(is_moved, cluster.random.integers(WORKER_COUNT, size=KEY_GROUP_COUNT), cluster.owners)


def shift_randomly(cluster, target_owners):
    """Lend and return some key groups. None is lent to its owner, nor to or by its other one in a rescale."""
    random = cluster.random
    drawn = random.integers(WORKER_COUNT, size=KEY_GROUP_COUNT)
    drawn[(drawn == cluster.owners) | (drawn == target_owners) | (cluster.borrowers != NO_BORROWER)] = NO_BORROWER
    is_changed = random.random(KEY_GROUP_COUNT) < cluster.shift_probability
    is_changed &= cluster.borrowers != target_owners
    cluster.shift_key_groups(np.where(is_changed, drawn, cluster.borrowers))


def run_checkpoints(cluster, workload, checkpoint_count, allow_new_bases=True, may_commit=True, target_owners=None):
    random = cluster.random
    max_key_count, options = workload
    for _ in range(checkpoint_count):
        for _ in range(random.integers(1, 3)):
            cluster.run_epoch(random.choice(300, random.integers(max_key_count), replace=False), **options)
            cluster.stores[random.integers(WORKER_COUNT)].poll()
        cluster.checkpoint(allow_new_bases)
        cluster.commit(random.integers(3) * may_commit)
        if cluster.shift_probability and may_commit:
            shift_randomly(cluster, target_owners)


def fail_attempt(cluster):
    random = cluster.random
    cluster.run_epoch(random.choice(300, 20, replace=False), rewrite_fraction=0.5, delete_fraction=0.2)
    cluster.commit(random.integers(3), notify=False)
    is_announced = cluster.epoch % 3 > 0
    for store in cluster.stores if is_announced else ():  # as for a Deploy with their checkpoint_attempt
        store.commit(cluster.committed[0])
    if random.random() < 0.6:
        cluster.replace_store(random.integers(WORKER_COUNT))
    owners = draw_owners(cluster) if random.random() < 0.5 else cluster.committed[2]
    cluster.restore(owners, random.random() < 0.8, continues_loans=is_announced)


def rescale_cluster(cluster, workload, skips_prefetch):
    random, owners, since_epoch = cluster.random, draw_owners(cluster), 0
    if cluster.shift_probability:
        cluster.run_checkpoint([])
        # A next owner keeps some of its loans, and gets some more.
        is_kept = (random.random(KEY_GROUP_COUNT) < 0.4) & (owners != cluster.owners)
        borrowers = np.where(cluster.borrowers == owners, NO_BORROWER, cluster.borrowers)
        cluster.shift_key_groups(np.where(is_kept & (borrowers == NO_BORROWER), owners, borrowers))
        cluster.run_checkpoint([])
    for round_index in range(random.integers(1, 3)):
        if skips_prefetch:
            cluster.skip_prefetch(owners)
        else:
            since_epoch = cluster.prefetch(owners, since_epoch)
        # Epochs that started before the rescale still write bases.
        run_checkpoints(cluster, workload, random.integers(4), allow_new_bases=round_index == 0, target_owners=owners)
        if random.random() < 0.1:
            return fail_attempt(cluster)
        if random.random() < 0.1:
            for store in cluster.stores:
                store.cancel_prefetch()
            return
        cluster.wait_for_prefetch(since_epoch)
    round_epoch = since_epoch
    if random.random() < 0.3 and not skips_prefetch:
        round_epoch = cluster.prefetch(owners, since_epoch)
    for _ in range(copy_count := random.choice([0, 0, 1, 2])):
        cluster.run_epoch(random.choice(300, 20, replace=False), rewrite_fraction=0.5, delete_fraction=0.2)
        since_epoch = round_epoch = cluster.prefetch_from_owners(owners, round_epoch)
        run_checkpoints(cluster, workload, random.integers(1, 3), random.random() < 0.3, target_owners=owners)
    if cluster.shift_probability:
        cluster.run_epoch([])
        cluster.checkpoint(allow_new_bases=False)
        is_returned = (cluster.owners != owners) & (cluster.borrowers != owners) & (copy_count > 0)
        cluster.shift_key_groups(np.where(is_returned, NO_BORROWER, cluster.borrowers))
    old_owners = cluster.owners
    cluster.switch_owners(owners, since_epoch)
    run_checkpoints(cluster, workload, 1, allow_new_bases=False, may_commit=False)
    if cluster.shift_probability:
        shift_randomly(cluster, old_owners)
        run_checkpoints(cluster, workload, 1, allow_new_bases=False, may_commit=False)
    if random.random() < 0.25:
        return fail_attempt(cluster)
    cluster.commit()
    cluster.drop_unowned()


@pytest.mark.parametrize(
    ("cluster", "may_skip_prefetch", "has_small_disk"),
    [(seed, seed >= 12, seed >= 17) for seed in range(20)],
    indirect=["cluster"],
)
def test_random_history_matches_a_dictionary(cluster, may_skip_prefetch, has_small_disk):
    if has_small_disk:
        cluster.limit_disk(40_000)
    random = cluster.random
    cluster.upload_probability = 0.4
    options = {"rewrite_fraction": random.choice([0, 0.1, 1]), "delete_fraction": random.choice([0, 0.05, 0.5])}
    run_history(cluster, (random.choice([6, 30, 200]), options), may_skip_prefetch)


def use_patches(cluster, monkeypatch):
    monkeypatch.setattr(patched_values, "MIN_PATCHED_BYTES", 100)
    monkeypatch.setattr("streamscale.engine.state.access.MIN_PATCHED_BYTES", 100)
    monkeypatch.setattr(patched_values, "_MIN_LEVEL_BYTES", 10)
    monkeypatch.setattr(patches, "_PROBE_BYTES", 8)
    cluster.uses_patches = True


@pytest.mark.parametrize("cluster", range(100, 106), indirect=True)
def test_random_history_of_patched_values_matches_a_dictionary(cluster, monkeypatch):
    use_patches(cluster, monkeypatch)
    cluster.upload_probability = 0.4
    options = {"rewrite_fraction": 0.8, "delete_fraction": cluster.random.choice([0, 0.1])}
    run_history(cluster, (cluster.random.choice([30, 100]), options), may_skip_prefetch=cluster.random.random() < 0.5)
    assert sum(store._table.live_row_count for store in cluster.stores) > len(cluster.expected)
    cluster.run_checkpoint(range(300), delete_fraction=1)
    assert cluster.get_live_bytes() == 0


@pytest.mark.parametrize("cluster", range(200, 210), indirect=True)
def test_random_history_with_loans_matches_a_dictionary(cluster, monkeypatch):
    random = cluster.random
    monkeypatch.setattr(loans, "RETAINED_COMMIT_COUNT", random.choice([0, 3, 100]))
    if random.random() < 0.3:
        use_patches(cluster, monkeypatch)
    elif random.random() < 0.3:
        cluster.limit_disk(60_000)
    cluster.upload_probability, cluster.shift_probability = 0.4, random.choice([0.1, 0.5])
    cluster.copying_workers = set(random.integers(WORKER_COUNT, size=2).tolist())
    options = {"rewrite_fraction": random.choice([0.1, 1]), "delete_fraction": random.choice([0, 0.05, 0.5])}
    run_history(cluster, (random.choice([30, 200]), options), may_skip_prefetch=random.random() < 0.5)
    assert cluster.remote_value_count > 0


@pytest.mark.parametrize("cluster", range(400, 405), indirect=True)
def test_random_histories_with_warm_copies_match_a_dictionary(cluster, monkeypatch):
    random, shift_key_groups, read_values, hit_counts = (
        cluster.random,
        cluster.shift_key_groups,
        WarmCopies.read_values,
        [],
    )

    def shift_with_downloads(borrowers):
        """A download may be unfinished at the loan, or fail because its segments are deleted."""
        worker = random.integers(WORKER_COUNT)
        download = cluster.download_warm_copy(
            worker, (cluster.owners != worker) & (random.random(KEY_GROUP_COUNT) < 0.7)
        )
        wait([download], None if random.random() < 0.7 else 0)
        shift_key_groups(borrowers)

    def count_hits(*arguments):
        indexes, values = read_values(*arguments)
        hit_counts.append(len(values))
        return indexes, values

    monkeypatch.setattr(WarmCopies, "read_values", count_hits)
    if random.random() < 0.4:
        use_patches(cluster, monkeypatch)
    cluster.shift_key_groups, cluster.shift_probability, cluster.copying_workers = shift_with_downloads, 0.3, {0}
    options = {"rewrite_fraction": random.choice([0.1, 0.6]), "delete_fraction": random.choice([0, 0.2])}
    run_history(cluster, (200, options), may_skip_prefetch=True)
    assert sum(hit_counts) > 0


@pytest.mark.parametrize("cluster", range(300, 306), indirect=True)
def test_random_rollbacks_with_continued_loans_match_a_dictionary(cluster, monkeypatch):
    random = cluster.random
    if random.random() < 0.3:
        use_patches(cluster, monkeypatch)
    elif random.random() < 0.3:
        cluster.limit_disk(90_000)
    cluster.upload_probability, cluster.shift_probability = 0.6, random.choice([0.1, 0.2])
    options = {"rewrite_fraction": random.choice([0.1, 1]), "delete_fraction": random.choice([0, 0.05, 0.5])}
    workload, cluster.copying_workers = (random.choice([30, 200]), options), {0, 1}
    cluster.run_checkpoint(range(300))
    for _ in range(15):
        run_checkpoints(cluster, workload, random.integers(6))
        fail_attempt(cluster) if random.random() < 0.85 else rescale_cluster(cluster, workload, False)
        cluster.collect_garbage()
        cluster.verify_state(random.choice([100, 1000]))
    cluster.replace_all_stores()
    cluster.restore(draw_owners(cluster))
    cluster.verify_state()
    assert cluster.continued_loan_count > 0 or cluster.disk_bytes == 90_000


def run_history(cluster, workload, may_skip_prefetch):
    random = cluster.random
    cluster.run_checkpoint(range(random.choice([0, 300])))
    for _ in range(10):
        run_checkpoints(cluster, workload, random.integers(8))
        if random.random() < 0.3:
            fail_attempt(cluster)
        else:
            rescale_cluster(cluster, workload, may_skip_prefetch and random.random() < 0.7)
        cluster.collect_garbage()
        cluster.verify_state(random.choice([100, 1000]))
    cluster.replace_all_stores()
    cluster.restore(draw_owners(cluster))
    cluster.verify_state()


def rescale_with_renewed_loans(cluster, workload):
    """Kept loans return during the prefetch, and are lent again one uncommitted checkpoint before the switch."""
    random, owners = cluster.random, draw_owners(cluster)
    cluster.run_checkpoint([])
    cluster.shift_key_groups(np.full(KEY_GROUP_COUNT, NO_BORROWER))
    cluster.run_checkpoint([])
    is_kept = (random.random(KEY_GROUP_COUNT) < 0.6) & (owners != cluster.owners)
    cluster.shift_key_groups(kept_borrowers := np.where(is_kept, owners, NO_BORROWER))
    run_checkpoints(cluster, workload, random.integers(1, 4))
    cluster.run_checkpoint([])
    since_epoch = (cluster.prefetch if random.random() < 0.5 else cluster.prefetch_from_owners)(owners, 0)
    for index in range(random.integers(1, 5)):
        run_checkpoints(cluster, workload, random.integers(1, 3), allow_new_bases=index == 0)
        cluster.shift_key_groups(np.where(random.random(KEY_GROUP_COUNT) < 0.5, kept_borrowers, NO_BORROWER))
    cluster.wait_for_prefetch(since_epoch)
    run_checkpoints(cluster, workload, 1, allow_new_bases=False)
    cluster.shift_key_groups(kept_borrowers)
    run_checkpoints(cluster, workload, 1, allow_new_bases=False, may_commit=False)
    cluster.switch_owners(owners, since_epoch)
    run_checkpoints(cluster, workload, 1, allow_new_bases=False, may_commit=False)
    if random.random() < 0.4:
        return fail_attempt(cluster)
    cluster.commit()
    cluster.drop_unowned()


@pytest.mark.parametrize("cluster", range(500, 506), indirect=True)
def test_random_rescales_with_renewed_loans_match_a_dictionary(cluster, monkeypatch):
    random = cluster.random
    if random.random() < 0.3:
        use_patches(cluster, monkeypatch)
    elif random.random() < 0.3:
        cluster.limit_disk(90_000)
    cluster.upload_probability, cluster.copying_workers = 0.4, set(range(WORKER_COUNT))
    options = {"rewrite_fraction": random.choice([0.1, 1]), "delete_fraction": random.choice([0, 0.05, 0.5])}
    workload = random.choice([30, 200]), options
    cluster.run_checkpoint(range(300))
    for _ in range(8):
        rescale_with_renewed_loans(cluster, workload)
        run_checkpoints(cluster, workload, random.integers(6))
        cluster.collect_garbage()
        cluster.verify_state(random.choice([100, 1000]))
    cluster.replace_all_stores()
    cluster.restore(draw_owners(cluster))
    cluster.verify_state()
