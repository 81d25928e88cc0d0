"""A takeover from a replica gives the same log as one that reads everything."""

import random
from unittest import mock

import pytest

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.reader import CommitReader
from streamscale.checkpoint.replica import LogReplica
from streamscale.checkpoint.shard_state import ShardState
from streamscale.storage.factory import open_store
from tests.checkpoint.logs import SHARD, build_commit, commit_entry, commit_epochs, read_epochs
from tests.support.manifest_log import take_over_log


@pytest.fixture
def objects(tmp_path):
    return ShardObjects(open_store(str(tmp_path / "store")).initialize(), SHARD)


def take_over(objects, replica):
    log = ManifestLog.claim_term(objects, replica=replica)
    commit_entry(log)
    stored_state, damage = ChainReader(objects).read_latest_state()
    assert (log.state.position, log.state.jobs, damage) == (stored_state.position, stored_state.jobs, None)
    return log


def test_takeover_applies_only_the_entries_that_the_replica_lacks(objects):
    log, replica = take_over_log(objects), LogReplica(objects)
    commit_epochs(log, [1])
    replica.apply_final_entries()
    state = replica.state
    for epoch in range(2, 15):
        commit_epochs(log, [epoch])
        replica.apply_final_entries()
    with mock.patch.object(ShardState, "apply_entry", autospec=True, side_effect=ShardState.apply_entry) as apply_entry:
        successor = ManifestLog.claim_term(objects, replica=replica)
    assert successor.state is state and apply_entry.call_count == 1
    assert successor.state.jobs == log.state.jobs


@pytest.mark.parametrize("seed", range(5))
def test_late_folds_and_a_lagging_replica_lose_no_commit(objects, seed):
    generator, log, replica = random.Random(seed), take_over_log(objects), LogReplica(objects)
    for epoch in range(1, 61):
        log.commit_entry(log.create_entry([build_commit("a", epoch)]))
        if generator.random() < 0.3:
            log.write_folds()
        if generator.random() < 0.4:
            replica.apply_final_entries()
        if generator.random() < 0.1:
            log = take_over_log(objects)
        if generator.random() < 0.15:
            log, replica = take_over(objects, replica), LogReplica(objects)
    assert read_epochs(CommitReader(objects.store, SHARD)) == list(range(1, 61))


@pytest.mark.parametrize("new_epochs", [[], [2, 3, 4, 5, 6]])
def test_replica_of_a_log_that_was_restored_starts_over(objects, new_epochs):
    commit_epochs(take_over_log(objects), [1])
    store = objects.store
    backup = {info.path: store.get(info.path) for info in store.list_objects("")}
    commit_epochs(take_over_log(objects), range(2, 6))
    replica = LogReplica(objects)
    replica.apply_final_entries()
    assert replica.applied_entries
    store.delete([info.path for info in store.list_objects("")])
    for path, content in backup.items():
        store.put(path, content)
    commit_epochs(take_over_log(objects), new_epochs, attempt=2)
    assert take_over(objects, replica).state.jobs["a"].epoch == max(new_epochs, default=1)
