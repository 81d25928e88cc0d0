import errno
import os
from contextlib import suppress

import pytest

from streamscale.checkpoint.bundle import BundlePart, write_bundle
from streamscale.storage import directory
from streamscale.storage.base import StoreUnavailableError
from tests.checkpoint.test_full_store import fill_disk
from tests.checkpoint.test_garbage import JobLog, create_collector, upload_bundle


@pytest.mark.xfail(reason="A deletion on a full disk leaves some shared data", strict=True, raises=AssertionError)
def test_deleted_jobs_superseded_state_is_freed_in_a_shared_bundle(tmp_path, object_store, monkeypatch):
    parts = [BundlePart(name, 1, 1, os.urandom(100_000)) for name in ("other", "job")]
    for part, location in zip(parts, write_bundle(object_store, "state", parts), strict=True):
        (job := JobLog(object_store, part.job)).commit_checkpoint(1, location)
    job.commit_checkpoint(2, upload_bundle(object_store, 2))
    job.truncate_entries()
    job.define_job(is_deleted=True)
    block_count = (path := tmp_path / "store" / location.path).stat().st_blocks
    fill_disk(tmp_path / "store", monkeypatch)
    with suppress(StoreUnavailableError):
        create_collector(object_store).collect_garbage()
    assert path.stat().st_blocks < block_count


@pytest.mark.xfail(
    reason="A store with few inodes stays full after a deletion", strict=True, raises=StoreUnavailableError
)
def test_log_continues_within_120_inodes(tmp_path, object_store, monkeypatch):
    def write_if_inode(path, buffers):
        if len(list((tmp_path / "store").rglob("*"))) >= 120:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_new_file(path, buffers)

    write_new_file = directory.write_new_file
    monkeypatch.setattr(directory, "write_new_file", write_if_inode)
    (job := JobLog(object_store)).define_job(is_deleted=True)
    job.truncate_entries()
