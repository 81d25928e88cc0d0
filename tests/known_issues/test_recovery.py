import asyncio
import time
from unittest import mock

import pytest

from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.manifest import JobCommit
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.service.job_records import JobRecords
from streamscale.cluster.coordinator.service.shard_runner import ShardEnvironment, ShardRunner
from streamscale.cluster.metadata.base import MetadataUnavailableError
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
