"""A deletion frees space in a directory store whose disk is full."""

import errno
import os
from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

import pytest

from streamscale.checkpoint.bundle import BundlePart, read_bundle_owners, write_bundle
from streamscale.cluster.controller import endpoints
from streamscale.cluster.controller.leader import start_leader
from streamscale.storage import directory
from streamscale.storage.base import StoreUnavailableError
from streamscale.storage.factory import open_store
from tests.checkpoint.test_garbage import JobLog, create_collector, list_paths, upload_bundle
from tests.cluster.controller.test_job_lifecycle import CONFIG, submit_job
from tests.cluster.controller.test_nodes import acquire_term


def fill_disk(root, monkeypatch):
    """Limit the files under root to their current total size."""

    def measure_bytes():
        return sum(path.stat().st_size for path in root.rglob("*") if path.is_file())

    def write_if_space(path, buffers):
        if measure_bytes() + sum(map(len, buffers)) > capacity_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_new_file(path, buffers)

    capacity_bytes, write_new_file = measure_bytes(), directory.write_new_file
    monkeypatch.setattr(directory, "write_new_file", write_if_space)
    monkeypatch.setattr(
        "shutil.disk_usage", lambda _: SimpleNamespace(total=capacity_bytes, free=capacity_bytes - measure_bytes())
    )


async def test_deletion_gets_space_for_its_log_entries_that_no_bundle_takes(tmp_path, object_store, monkeypatch):
    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        await submit_job(leader)
        job = JobLog(object_store)
        job.commit_checkpoint(1, upload_bundle(object_store, 1))
        fill_disk(tmp_path / "store", monkeypatch)
        await endpoints.delete_job(leader, "job")
    with pytest.raises(StoreUnavailableError, match="No space"):
        upload_bundle(object_store, 2)
    job.define_job(is_deleted=True)


def test_deleted_jobs_bundles_are_freed_without_a_fold(tmp_path, object_store, monkeypatch):
    job, other = JobLog(object_store), JobLog(object_store, "other")
    shared = upload_bundle(object_store, 1, jobs=["job", "other"], kind="output")
    other.commit_checkpoint(1, output=shared)
    job.commit_checkpoint(2, upload_bundle(object_store, 2), upload_bundle(object_store, 2, kind="output"))
    job.define_job(is_deleted=True)
    of_successor = upload_bundle(object_store, 1, attempt=2)
    fill_disk(tmp_path / "store", monkeypatch)
    with pytest.raises(StoreUnavailableError):  # Its progress is larger than these bundles.
        create_collector(object_store).collect_garbage()
    assert list_paths(object_store, "output") | list_paths(object_store, "state") == {shared.path, of_successor.path}


@pytest.mark.parametrize("has_hard_link", [False, True])
def test_deleted_jobs_output_is_freed_in_a_shared_bundle(tmp_path, object_store, monkeypatch, has_hard_link):
    parts = [BundlePart(name, 1, 1, os.urandom(100_001), is_output=True) for name in ("before", "job", "after")]
    locations = write_bundle(object_store, "output", parts)
    jobs = {part.job: JobLog(object_store, part.job) for part in parts}
    for job, location in zip(jobs.values(), locations, strict=True):
        job.commit_checkpoint(1, output=location)
    jobs["job"].define_job(is_deleted=True)
    path = tmp_path / "store" / locations[0].path
    content, block_count = path.read_bytes(), path.stat().st_blocks
    if has_hard_link:
        os.link(path, tmp_path / "backup")
    fill_disk(tmp_path / "store", monkeypatch)
    with suppress(StoreUnavailableError):  # fill_disk counts file sizes, not blocks.
        create_collector(object_store).collect_garbage()
    if has_hard_link:
        assert (tmp_path / "backup").read_bytes() == content
    else:
        assert (block_count - path.stat().st_blocks) * 512 > 80_000
    assert len(read_bundle_owners(object_store, locations[0].path)) == 3
    for part, location in zip(parts[::2], locations[::2], strict=True):
        assert object_store.get_range(location.path, location.offset, location.length) == part.data


def test_file_system_without_a_reported_size_is_not_full(object_store, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=0, free=0))
    location = upload_bundle(object_store, 1)
    assert (object_store.is_full(), list_paths(object_store, "state")) == (False, {location.path})


async def test_deletion_gets_space_for_a_metadata_store_on_the_same_disk(tmp_path, object_store, monkeypatch):
    async def update_if_space(*arguments):
        directory.write_new_file(tmp_path / "store" / "metadata-wal", [bytes(4096)])
        return await update_record(*arguments)

    async with acquire_term(tmp_path) as term, start_leader(CONFIG, term, object_store, None) as leader:
        await submit_job(leader)
        object_store.reserve_space()
        fill_disk(tmp_path / "store", monkeypatch)
        update_record = leader.table.update_record
        monkeypatch.setattr(leader.table, "update_record", update_if_space)
        assert (await endpoints.delete_job(leader, "job")).status.state == "deleting"


@pytest.mark.parametrize("kind", ["output", "state"])
def test_deletion_frees_its_part_of_a_shared_bundle_before_the_disk_is_full(tmp_path, object_store, kind):
    owners = [("other", 1), ("job", 1), ("job", 2)]
    parts = [BundlePart(*owner, 1, os.urandom(100_001), is_output=kind == "output") for owner in owners]
    locations, argument = write_bundle(object_store, kind, parts), "output" if kind == "output" else "base"
    job, other, collector = JobLog(object_store), JobLog(object_store, "other"), create_collector(object_store)
    block_count = (path := tmp_path / "store" / locations[0].path).stat().st_blocks
    other.commit_checkpoint(1, **{argument: locations[0]})
    job.commit_checkpoint(1, **{argument: locations[1]})
    job.truncate_entries()
    collector.collect_garbage()
    assert path.stat().st_blocks == block_count
    job.define_job(job_id="old", is_deleted=True)
    job.define_job(job_id="new")
    job.commit_checkpoint(1, attempt=2, **{argument: locations[2]})
    job.truncate_entries()
    for _ in range(3):
        collector.collect_garbage()
    assert (block_count - path.stat().st_blocks) * 512 > 80_000
    for part, location in zip(parts[::2], locations[::2], strict=True):
        assert object_store.get_range(location.path, location.offset, location.length) == part.data


def test_deleted_jobs_state_is_freed_in_a_shared_bundle(tmp_path, object_store, monkeypatch):
    parts = [BundlePart(name, 1, 1, os.urandom(100_000)) for name in ("other", "job")]
    for part, location in zip(parts, write_bundle(object_store, "state", parts), strict=True):
        (job := JobLog(object_store, part.job)).commit_checkpoint(1, location)
    job.define_job(is_deleted=True)
    block_count = (path := tmp_path / "store" / location.path).stat().st_blocks
    fill_disk(tmp_path / "store", monkeypatch)
    with suppress(StoreUnavailableError):
        create_collector(object_store).collect_garbage()
    assert path.stat().st_blocks < block_count


def test_deletion_that_a_restored_backup_undoes_frees_no_state(object_store):
    (location,) = write_bundle(object_store, "state", [part := BundlePart("job", 1, 1, os.urandom(100_000))])
    (job := JobLog(object_store)).commit_checkpoint(1, location)
    backup_paths, collector = list_paths(object_store, "manifests"), create_collector(object_store)
    job.define_job(is_deleted=True)
    collector.collect_garbage()
    object_store.delete(list(list_paths(object_store, "manifests") - backup_paths))
    JobLog(object_store).truncate_entries()
    collector.collect_garbage()
    assert object_store.get_range(location.path, location.offset, location.length) == part.data


def test_deleted_job_is_freed_while_s3_refuses_writes(s3_url, monkeypatch):
    job = JobLog(store := open_store(s3_url).initialize())
    job.commit_checkpoint(1, output=upload_bundle(store, 1, kind="output"))
    job.define_job(is_deleted=True)
    for method in ("put", "create"):
        monkeypatch.setattr(store, method, mock.Mock(side_effect=StoreUnavailableError("the quota is exceeded")))
    with suppress(StoreUnavailableError):
        create_collector(store).collect_garbage()
    assert list_paths(store, "output") == set()


def report_inodes(monkeypatch, count_free_inodes):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=1 << 39))
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_files=1000, f_favail=count_free_inodes()))


def test_deletion_frees_a_disk_without_free_inodes(tmp_path, object_store, monkeypatch):
    def count_inodes():
        return len(list((tmp_path / "store").rglob("*")))

    def write_if_inode(path, buffers):
        if count_inodes() >= max_inode_count:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_new_file(path, buffers)

    job = JobLog(object_store)
    job.commit_checkpoint(1, output=upload_bundle(object_store, 1, kind="output"))
    max_inode_count, write_new_file = count_inodes(), directory.write_new_file
    monkeypatch.setattr(directory, "write_new_file", write_if_inode)
    report_inodes(monkeypatch, lambda: max_inode_count - count_inodes())
    object_store.release_space()
    with pytest.raises(StoreUnavailableError, match="No space"):
        upload_bundle(object_store, 2)
    job.define_job(is_deleted=True)
    create_collector(object_store).collect_garbage()
    assert list_paths(object_store, "output") == set()


@pytest.mark.parametrize("reported_count", [0, -1])
def test_file_system_that_does_not_count_free_inodes_is_not_full(object_store, monkeypatch, reported_count):
    report_inodes(monkeypatch, lambda: reported_count)
    location = upload_bundle(object_store, 1)
    assert (object_store.is_full(), list_paths(object_store, "")) == (False, {location.path})
