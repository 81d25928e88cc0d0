"""Checks everything that a run's jobs committed, reading it from the checkpoint store."""

import multiprocessing
import os
import tempfile
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.reader import CommitReader, read_output
from streamscale.checkpoint.references import OutputRef
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.records.batch import Batch
from streamscale.records.encoding import decode_batch
from streamscale.scenario.checker.bundle_cache import load_part
from streamscale.scenario.checker.job_checker import JobChecker
from streamscale.scenario.checker.pipeline import ChunkPool
from streamscale.scenario.measurements import OutputViolations
from streamscale.scenario.model import Scenario, ScenarioJob
from streamscale.storage.base import CorruptObjectError, ObjectNotFoundError, ObjectStore
from streamscale.storage.directory import DirectoryStore
from streamscale.storage.factory import open_store

# The records that all jobs of a shard buffer together before they are compared.
SHARD_CHUNK_RECORD_COUNT = 1_000_000
MIN_JOB_CHUNK_RECORD_COUNT = 20_000


class CheckpointDigest(NamedTuple):
    checksum: int  # of the epoch, the cuts and the output parts
    record_count: int


class _ShardCheck(NamedTuple):
    shard: str
    jobs: list[ScenarioJob]
    observed: dict[str, list[CheckpointDigest]]
    duration_s: float
    cache_directory: Path | None


def digest_checkpoint(checkpoint: Checkpoint) -> CheckpointDigest:
    parts = [part.info for part in checkpoint.outputs]
    content = msgspec.msgpack.encode((checkpoint.epoch, checkpoint.cuts, parts))
    return CheckpointDigest(xxhash.xxh3_64_intdigest(content), sum(part.record_count for part in parts))


def check_committed_output(
    scenario: Scenario, store: ObjectStore, shards: Mapping[str, str], observed: Mapping[str, list[CheckpointDigest]]
) -> OutputViolations:
    """shards and observed are by job name. A checkpoint that a reader observed and the log now lacks is lost."""
    violations, checks = OutputViolations(), []
    with tempfile.TemporaryDirectory(prefix="streamscale-") as directory:
        cache_directory = Path(directory) if len(shards) > 1 and not isinstance(store, DirectoryStore) else None
        for shard in sorted(set(shards.values())):
            jobs = [job for job in scenario.jobs if shards[job.name] == shard]
            digests = {job.name: observed[job.name] for job in jobs}
            checks.append(_ShardCheck(shard, jobs, digests, scenario.table.duration_s, cache_directory))
        if len(checks) == 1:
            return _check_shard(store, checks[0])
        # The chunks of small jobs are too small for threads to share the GIL.
        process_count = min(len(checks), len(os.sched_getaffinity(0)))
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
            for result in executor.map(partial(_check_shard_at, store.url), checks):
                violations.add_counts(result)
    return violations


def _check_shard_at(store_url: str, check: _ShardCheck) -> OutputViolations:
    return _check_shard(open_store(store_url), check)


def _check_shard(store: ObjectStore, check: _ShardCheck) -> OutputViolations:
    violations = OutputViolations()
    chunk_record_count = max(SHARD_CHUNK_RECORD_COUNT // len(check.jobs), MIN_JOB_CHUNK_RECORD_COUNT)
    read_batch = partial(_read_batch, store, check.cache_directory)
    missing = {name: set(digests) for name, digests in check.observed.items()}
    with closing(ChunkPool(violations)) as pool:
        checkers = {
            job.name: JobChecker(job, check.duration_s, read_batch, pool, chunk_record_count) for job in check.jobs
        }
        for commit in CommitReader(store, check.shard).read_commits():
            if commit.checkpoint and commit.job in checkers:
                missing[commit.job].discard(digest_checkpoint(commit.checkpoint))
                checkers[commit.job].add_checkpoint(commit.checkpoint)
        for checker in checkers.values():
            checker.finish()
    violations.lost += sum(max(1, digest.record_count) for digests in missing.values() for digest in digests)
    return violations


def _read_batch(store: ObjectStore, cache_directory: Path | None, part: OutputRef) -> Batch | None:
    try:
        return decode_batch(read_output(store, load_part(store, cache_directory, part) if cache_directory else part))
    except (ObjectNotFoundError, CorruptObjectError, StoredFormatError):
        return None
