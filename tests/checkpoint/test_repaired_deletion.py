"""A repair keeps a job's deletion, since the collector may have freed the job's data."""

from contextlib import suppress
from unittest import mock

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.layout import EntryKey, ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.log_head import write_head
from streamscale.checkpoint.repair import repair_log
from streamscale.cli import repair
from streamscale.errors import NotFoundError
from streamscale.storage.base import StoreUnavailableError
from tests.checkpoint.test_full_store import fill_disk
from tests.checkpoint.test_garbage import JobLog, create_collector, list_paths, upload_bundle


def damage_log_after_deletion(tmp_path, store, monkeypatch, distance):
    """Free a deleted job's state, then corrupt the entry that is distance entries before the deletion."""
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 100)
    job = JobLog(store)
    job.commit_checkpoint(1, upload_bundle(store, 1))
    job.commit_checkpoint(2, upload_bundle(store, 2))
    job.define_job(is_deleted=True)
    with monkeypatch.context() as patches, suppress(StoreUnavailableError):
        fill_disk(tmp_path / "store", patches)
        create_collector(store).collect_garbage()
    assert not list_paths(store, "state")
    objects = ShardObjects(store, "job")
    position = ChainReader(objects).read_latest_state()[0].position
    store.put(objects.get_entry_path(EntryKey(position.term_number, position.sequence - distance)), b"corrupt")
    return objects


def test_repair_keeps_a_deletion_after_the_damaged_entry(tmp_path, object_store, monkeypatch):
    objects = damage_log_after_deletion(tmp_path, object_store, monkeypatch, 1)
    assert repair_log(objects).epochs == {}
    state, damage = ChainReader(objects).read_latest_state()
    assert (damage, state.jobs["job"].is_deleted, state.catalogs["job"].list_segments()) == (None, True, [])


def test_repair_ignores_a_deletion_that_an_earlier_repair_discarded(tmp_path, object_store, monkeypatch):
    objects = damage_log_after_deletion(tmp_path, object_store, monkeypatch, 1)
    log = ManifestLog.claim_term(objects, discards_damage=True)
    log.commit_entry(log.create_entry([], is_repair=True))
    log.commit_entry(entry := log.create_entry([]))
    object_store.put(objects.get_entry_path(EntryKey(entry.term.number, entry.sequence)), b"corrupt")
    assert repair_log(objects).epochs == {"job": 1}


def test_repair_resumes_no_job_from_freed_state(tmp_path, object_store, monkeypatch):
    assert repair_log(damage_log_after_deletion(tmp_path, object_store, monkeypatch, 0)).epochs == {}


def test_repair_keeps_a_deletion_whose_entry_is_lost(object_store):
    (job := JobLog(object_store)).commit_checkpoint(1)
    job.define_job(is_deleted=True)
    write_head(objects := job.log.objects, position := job.log.state.position)
    object_store.delete(objects.get_entry_path(EntryKey(position.term_number, position.sequence)))
    assert repair_log(objects).epochs == {}


def test_repair_keeps_a_deletion_whose_copy_is_corrupt(tmp_path, object_store, monkeypatch):
    objects = damage_log_after_deletion(tmp_path, object_store, monkeypatch, 1)
    [path] = list_paths(object_store, "manifests/job/deletions")
    object_store.put(path, b"corrupt")
    assert repair_log(objects).epochs == {}


def test_repair_needs_no_job_record(tmp_path, object_store, monkeypatch):
    objects = damage_log_after_deletion(tmp_path, object_store, monkeypatch, 0)
    client = mock.Mock(**{"get_job.side_effect": NotFoundError("there is no job")})
    client.get_output_location.return_value.shard = objects.shard
    monkeypatch.setattr(repair, "create_client", lambda _: client)
    monkeypatch.setattr("streamscale.storage.factory.open_store", lambda _: objects.store)
    repair.run_repair(mock.Mock(job="job"))
    assert repair_log(objects) is None
