"""The real shard runner on a directory store whose writes the test controls. The jobs are stubs."""

import asyncio
import errno
import threading
import time
from collections import defaultdict
from contextlib import asynccontextmanager
from unittest import mock

from streamscale.checkpoint.layout import EntryKey, ShardObjects
from streamscale.checkpoint.log import ManifestLog
from streamscale.checkpoint.manifest import JobCommit
from streamscale.checkpoint.reader import CommitReader
from streamscale.cluster.coordinator import shard_runner
from streamscale.cluster.coordinator.shard_runner import ShardEnvironment, ShardRunner
from streamscale.storage import directory
from tests.support.waiting import wait_until


class RunningShard:
    def __init__(self, store):
        self.acknowledged_attempts = []
        self.core = mock.MagicMock(job_names={"shard": ["job"]}, store_errors={})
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
