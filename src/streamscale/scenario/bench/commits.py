"""Follows the manifest logs during a run, as any reader of committed output would."""

import threading
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import lru_cache

from streamscale.checkpoint.manifest import JobCommit
from streamscale.checkpoint.reader import CommitReader
from streamscale.checkpoint.references import ObjectRange
from streamscale.scenario.bench.trace import JobTrace
from streamscale.storage.base import CorruptObjectError, ObjectNotFoundError, ObjectStore, StoreUnavailableError

POLL_INTERVAL_S = 0.01
# Each poll of a remote store is two requests.
REMOTE_POLL_INTERVAL_S = 0.04
# With more shards, the intervals grow in proportion.
MAX_PROMPT_SHARD_COUNT = 8
# The shards of a fleet name the same output objects at about the same time.
REMEMBERED_PROBE_COUNT = 4096
# A wide job's checkpoint has an output object per node, and the time to probe them counts towards its freshness.
PROBE_THREAD_COUNT = 16


class CommitFollower:
    def __init__(
        self, store: ObjectStore, shards: Iterable[str], traces: Mapping[str, JobTrace], get_time_s: Callable[[], float]
    ) -> None:
        self._store = store
        self._readers = [CommitReader(store, shard) for shard in set(shards)]
        self._traces = traces
        self._get_time_s = get_time_s
        self._stopped = threading.Event()
        self._executor = ThreadPoolExecutor(PROBE_THREAD_COUNT)
        self._probe_object = lru_cache(REMEMBERED_PROBE_COUNT)(self._is_readable)
        # Records in output parts that were not readable when their manifest appeared.
        self.unreadable_record_count = 0

    def follow_commits(self) -> None:
        """Add commits to the traces until stop is called. Each shard has a thread, so that none waits for another."""
        with ThreadPoolExecutor(len(self._readers)) as executor:
            self.unreadable_record_count = sum(executor.map(self._follow_shard, self._readers))

    def stop(self) -> None:
        self._stopped.set()

    def _follow_shard(self, reader: CommitReader) -> int:
        """Return its part of unreadable_record_count."""
        interval_s = REMOTE_POLL_INTERVAL_S if self._store.url.startswith("s3://") else POLL_INTERVAL_S
        interval_s *= max(1.0, len(self._readers) / MAX_PROMPT_SHARD_COUNT)
        commits, unreadable_count = list[JobCommit](), 0
        try:
            while not self._stopped.wait(interval_s):
                with suppress(StoreUnavailableError):
                    commits.extend(commit for commit in reader.read_commits() if commit.job in self._traces)
                    unreadable_count += self._count_unreadable_records(commits)
                    time_s = self._get_time_s()
                    for commit in commits:
                        self._traces[commit.job].add_commit(commit, time_s)
                    commits.clear()
        finally:
            self.stop()  # An error ends the other shards' threads too.
        return unreadable_count

    def _count_unreadable_records(self, commits: list[JobCommit]) -> int:
        """Read one byte of each output object. Writes are atomic, and the checker verifies the content later."""
        record_counts: dict[str, int] = {}
        for commit in commits:
            for part in commit.checkpoint.outputs if commit.checkpoint else ():
                if isinstance(part.content, ObjectRange):
                    record_counts[part.content.path] = record_counts.get(part.content.path, 0) + part.info.record_count
        readable = self._executor.map(self._probe_object, record_counts)
        return sum(
            count for count, is_readable in zip(record_counts.values(), readable, strict=True) if not is_readable
        )

    def _is_readable(self, path: str) -> bool:
        with suppress(ObjectNotFoundError, CorruptObjectError):
            return bool(self._store.get_range(path, 0, 1))
        return False
