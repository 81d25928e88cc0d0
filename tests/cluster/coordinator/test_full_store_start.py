"""A coordinator starts on a full store, so that it can report the store's error."""

import asyncio
import errno
import time
from contextlib import asynccontextmanager
from unittest import mock

import pytest

from streamscale.checkpoint.expiry_clock import ExpiryClock
from streamscale.cluster.config import ClusterAccess, CoordinatorConfig
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.service import process as service
from streamscale.cluster.records import JOB_PREFIX, encode_record
from streamscale.cluster.store_binding import bind_store
from streamscale.errors import InvalidInputError
from streamscale.storage import directory
from streamscale.transport.credentials import create_credentials
from tests.cluster.controller.test_tracked_job import RECORD
from tests.support.metadata import open_store
from tests.support.waiting import wait_until_async


async def test_start_does_not_wait_for_space(object_store, monkeypatch):
    monkeypatch.setattr(service, "verify_store_binding", verify_binding := mock.AsyncMock())
    monkeypatch.setattr(directory, "write_new_file", mock.Mock(side_effect=OSError(errno.ENOSPC, "No space")))
    monkeypatch.setattr(object_store, "is_full", lambda: True)
    await asyncio.wait_for(service._verify_store(mock.Mock(), object_store), 10)
    verify_binding.assert_awaited_once()


@asynccontextmanager
async def run_under_full_quota(tmp_path, object_store, monkeypatch):
    """Start a coordinator with one job on a store that rejects writes. Yield its task, its core and the quota."""

    def write_within_quota(path, buffers):
        if quota.is_exceeded:
            raise OSError(errno.EDQUOT, "the quota is exceeded")
        write_new_file(path, buffers)

    create_credentials(tmp_path / "credentials")
    access = ClusterAccess(
        metadata_url=str(tmp_path / "metadata.db"),
        store_url=object_store.url,
        credentials_directory=str(tmp_path / "credentials"),
    )
    async with open_store(access.metadata_url) as metadata:
        await bind_store(metadata, object_store)
        await metadata.put(JOB_PREFIX + RECORD.name, encode_record(RECORD))
    quota, core, write_new_file = mock.Mock(is_exceeded=True), CoordinatorCore(time.time()), directory.write_new_file
    monkeypatch.setattr(directory, "write_new_file", write_within_quota)
    monkeypatch.setattr(service, "CoordinatorCore", lambda *_: core)
    task = asyncio.create_task(service.run_coordinator(CoordinatorConfig(access=access, coordinator_id="first")))
    try:
        yield task, core, quota
    finally:
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("is_conditional", [True, False])
async def test_start_under_a_full_quota_stalls_jobs_and_verifies_the_store_later(
    tmp_path, object_store, monkeypatch, is_conditional
):
    async with run_under_full_quota(tmp_path, object_store, monkeypatch) as (task, core, quota):
        [summary] = await wait_until_async(lambda: core.build_summaries([RECORD.name], time.time()))
        assert summary.state == "stalled"
        assert "the quota is exceeded" in summary.reason
        if is_conditional:
            quota.is_exceeded = False
            await wait_until_async(lambda: RECORD.name in core.jobs)
        else:
            monkeypatch.setattr(
                directory.DirectoryStore, "_create", lambda store, *request: store._put(*request) or True
            )
            quota.is_exceeded = False
            with pytest.raises(InvalidInputError, match="ignores conditional writes"):
                await asyncio.wait_for(task, 60)
            assert object_store.list_objects("manifests") == []


async def test_coordinator_without_a_log_watches_its_clock(tmp_path, object_store, monkeypatch):
    """A step that is first seen at a takeover would count as downtime, and expire savepoints."""
    monkeypatch.setattr(ExpiryClock, "get_time_s", get_time_s := mock.Mock(return_value=0.0))
    async with run_under_full_quota(tmp_path, object_store, monkeypatch):
        await wait_until_async(lambda: get_time_s.call_count > 1, timeout_s=30)
