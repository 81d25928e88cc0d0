"""The real shard runner on a directory store whose writes the test controls. The jobs are stubs."""

import asyncio
import errno
import threading
import time
from collections import defaultdict
from contextlib import asynccontextmanager
from unittest import mock

import pytest
from msgspec.structs import replace

from streamscale.checkpoint.layout import EntryKey, ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.manifest import JobCommit
from streamscale.checkpoint.reader import CommitReader
from streamscale.cluster.coordinator.core import CoordinatorCore
from streamscale.cluster.coordinator.service import shard_runner
from streamscale.cluster.coordinator.service.job_records import JobRecords
from streamscale.cluster.coordinator.service.shard_runner import ShardEnvironment, ShardRunner
from streamscale.cluster.metadata.base import Entry, MetadataUnavailableError
from streamscale.cluster.records import JOB_PREFIX, encode_record
from streamscale.storage import directory
from tests.cluster.controller.test_tracked_job import RECORD
from tests.support.waiting import wait_until


class RunningShard:
    def __init__(self, store):
        self.acknowledged_attempts = []
        self.core = mock.MagicMock(job_names={"shard": ["job"]}, store_errors={}, records={})
        self.core.can_delay_entry.return_value = False
        self.core.instructions.commits = defaultdict(list)
        self.core.handle_entry = lambda entry: self.acknowledged_attempts.extend(each.attempt for each in entry.commits)
        environment = ShardEnvironment("coordinator", self.core, store, mock.MagicMock(), time.time, lambda: None)
        self.runner = ShardRunner(environment, "shard")

    def submit_commit(self, attempt):
        self.core.instructions.commits["shard"].append(JobCommit("job", attempt, 0.0))
        self.runner.has_commits.set()


@asynccontextmanager
async def run_shard(store):
    shard = RunningShard(store)
    task = shard.task = asyncio.create_task(shard.runner.run())
    try:
        await asyncio.to_thread(wait_until, lambda: shard.core.add_shard.called)
        yield shard
    finally:
        task.cancel()


def read_attempts(store):
    return [commit.attempt for commit in CommitReader(store, "shard").read_commits()]


async def test_entries_are_written_concurrently_and_acknowledged_in_order(object_store, monkeypatch):
    objects, is_released, create = ShardObjects(object_store, "shard"), threading.Event(), object_store.create
    slow_path, next_path = (objects.get_entry_path(EntryKey(0, sequence)) for sequence in (2, 3))
    started_paths = set()

    def create_with_delay(path, data):
        started_paths.add(path)
        if path == slow_path:
            is_released.wait(60)
        return create(path, data)

    monkeypatch.setattr(object_store, "create", create_with_delay)
    async with run_shard(object_store) as shard:
        shard.submit_commit(1)
        await asyncio.to_thread(wait_until, lambda: slow_path in started_paths)
        shard.submit_commit(2)
        await asyncio.to_thread(wait_until, lambda: objects.read_if_exists(next_path))
        assert shard.acknowledged_attempts == read_attempts(object_store) == []
        is_released.set()
        await asyncio.to_thread(wait_until, lambda: len(shard.acknowledged_attempts) == 2)
    assert shard.acknowledged_attempts == read_attempts(object_store) == [1, 2]


async def test_idle_log_is_folded(object_store, monkeypatch):
    monkeypatch.setattr(shard_runner, "MAX_FOLD_DELAY_S", 0.1)
    monkeypatch.setattr(ShardObjects, "snapshot_interval", 5)
    async with run_shard(object_store) as shard:
        shard.submit_commit(1)
        await asyncio.to_thread(
            wait_until, lambda: ShardObjects(object_store, "shard").list_numbers("snapshots") == [5]
        )
    assert read_attempts(object_store) == [1]


async def test_full_disk_stalls_the_log_until_there_is_space(object_store, tmp_path):
    def write_to_full_disk(path, _buffers):
        path.write_bytes(b"partial")
        raise OSError(errno.ENOSPC, "No space left on device")

    async with run_shard(object_store) as shard:
        with mock.patch.object(directory, "write_new_file", write_to_full_disk):
            for attempt in range(1, 21):
                shard.submit_commit(attempt)
                await asyncio.sleep(0.005)
            await asyncio.to_thread(wait_until, lambda: "No space" in shard.core.store_errors.get("shard", ""))
            assert shard.acknowledged_attempts == []
        await asyncio.to_thread(wait_until, lambda: len(shard.acknowledged_attempts) == 20)
    assert shard.acknowledged_attempts == read_attempts(object_store) == list(range(1, 21))
    assert shard.core.store_errors == {}
    wait_until(lambda: not list(tmp_path.glob("store/.staging/*")))


async def test_idle_runner_stops_after_another_claim(object_store):
    async with run_shard(object_store) as shard:
        assert not shard.runner.is_fenced()
        ManifestLog.claim_term(ShardObjects(object_store, "shard"))
        await asyncio.wait_for(shard.task, 30)
        assert shard.runner.is_fenced()


async def test_takeover_does_not_wait_for_the_record_of_an_absent_job(object_store):
    log = ManifestLog.claim_term(ShardObjects(object_store, "shard"))
    log.commit_entry(log.create_entry([JobCommit("job", 1, 0.0, record_revision=7)]))
    outdated, current = (Entry(JOB_PREFIX + "job", encode_record(RECORD), revision) for revision in (6, 7))
    metadata = mock.Mock(get=mock.AsyncMock(side_effect=MetadataUnavailableError("injected")))
    revisions, has_started = [], asyncio.Event()
    records = JobRecords(metadata, lambda _, revision: revisions.append(revision))
    environment = ShardEnvironment("coordinator", CoordinatorCore(0), object_store, records, time.time, has_started.set)
    task = asyncio.create_task(ShardRunner(environment, "shard").run())
    try:
        await asyncio.wait_for(has_started.wait(), 30)
        await records.mirror._apply_changes(mock.Mock(entries={outdated.key: outdated}))
        metadata.get = mock.AsyncMock(return_value=current)
        assert await asyncio.to_thread(wait_until, lambda: revisions) == [7]
    finally:
        task.cancel()


@pytest.mark.parametrize("current_revision", [7, 6], ids=["changed_record", "restored_metadata"])
async def test_stale_record_delays_only_its_own_job(object_store, current_revision):
    log = ManifestLog.claim_term(ShardObjects(object_store, RECORD.shard))
    log.commit_entry(log.create_entry([JobCommit("stale", 1, 0.0, record_revision=7)]))
    stale, other = (
        Entry(JOB_PREFIX + name, encode_record(replace(RECORD, name=name)), 6) for name in ("stale", "other")
    )
    metadata = mock.Mock(get=mock.AsyncMock(side_effect=MetadataUnavailableError("injected")))
    core, has_started = CoordinatorCore(0), asyncio.Event()
    records = JobRecords(metadata, lambda record, revision: core.update_record(record, revision, 0), core.remove_job)
    await records.mirror._apply_changes(mock.Mock(entries={stale.key: stale, other.key: other}))
    environment = ShardEnvironment("coordinator", core, object_store, records, time.time, has_started.set)
    task = asyncio.create_task(ShardRunner(environment, RECORD.shard).run())
    try:
        await asyncio.wait_for(has_started.wait(), 15)
        assert list(core.jobs) == ["other"]
        metadata.get = mock.AsyncMock(return_value=Entry(stale.key, stale.value, current_revision))
        await asyncio.to_thread(wait_until, lambda: "stale" in core.jobs)
        assert core.jobs["stale"].context.revision == current_revision
    finally:
        task.cancel()


async def test_commits_that_can_wait_share_an_entry(object_store):
    async with run_shard(object_store) as shard:
        can_delay_entry = shard.core.can_delay_entry
        can_delay_entry.return_value = True
        for attempt in (1, 2, 3):
            can_delay_entry.reset_mock()
            shard.submit_commit(attempt)
            await asyncio.to_thread(wait_until, lambda: can_delay_entry.call_count > 1)
        can_delay_entry.return_value = False
        await asyncio.to_thread(wait_until, lambda: shard.acknowledged_attempts == [1, 2, 3])
    reader = CommitReader(object_store, "shard")
    assert (len(list(reader.read_commits())), reader.sequence) == (3, 2)
