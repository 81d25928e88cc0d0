import asyncio
import time
from unittest import mock

import pytest

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.manifest import JobCommit
from streamscale.checkpoint.repair import repair_log
from streamscale.cli import repair
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.job_records import JobRecords
from streamscale.cluster.coordinator.shard_runner import ShardEnvironment, ShardRunner
from streamscale.cluster.metadata.base import MetadataUnavailableError
from streamscale.errors import InvalidInputError
from tests.checkpoint.test_repaired_deletion import damage_log_after_deletion
from tests.cluster.controller.test_tracked_job import RECORD


@pytest.mark.xfail(reason="A changed job waits for etcd after a takeover", raises=AssertionError, strict=True)
async def test_changed_job_starts_without_the_metadata_store(object_store):
    log = ManifestLog.claim_term(ShardObjects(object_store, RECORD.shard))
    log.commit_entry(log.create_entry([JobCommit(RECORD.name, 1, 0.0, record_revision=7)]))
    metadata = mock.Mock(get=mock.AsyncMock(side_effect=MetadataUnavailableError("injected")))
    core, has_started = CoordinatorCore(0), asyncio.Event()
    core.update_record(RECORD, 6, 0)
    records = JobRecords(metadata, lambda record, revision: core.update_record(record, revision, 0), core.remove_job)
    environment = ShardEnvironment("coordinator", core, object_store, records, time.time, has_started.set)
    task = asyncio.create_task(ShardRunner(environment, RECORD.shard).run())
    try:
        await asyncio.wait_for(has_started.wait(), 30)
        assert RECORD.name in core.jobs
    finally:
        task.cancel()


@pytest.mark.xfail(reason="A damaged log without jobs cannot be repaired", raises=InvalidInputError, strict=True)
def test_repair_needs_no_job_record(tmp_path, object_store, monkeypatch):
    objects = damage_log_after_deletion(tmp_path, object_store, monkeypatch, 0)
    client = mock.Mock(**{"get_job.side_effect": InvalidInputError("there is no job")})
    client.get_output_location.return_value.shard = objects.shard
    monkeypatch.setattr(repair, "create_client", lambda _: client)
    monkeypatch.setattr("streamscale.storage.factory.open_store", lambda _: objects.store)
    repair.run_repair(mock.Mock(job=RECORD.name))
    assert repair_log(objects) is None
