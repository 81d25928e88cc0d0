"""Checks everything that a run's jobs committed, reading it from the checkpoint store."""

from collections.abc import Mapping
from contextlib import closing
from functools import partial
from typing import NamedTuple

import msgspec
import xxhash

from streamscale.checkpoint.manifest import Checkpoint
from streamscale.checkpoint.reader import CommitReader, read_output
from streamscale.checkpoint.references import OutputRef
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.records.batch import Batch
from streamscale.records.encoding import decode_batch
from streamscale.scenario.checker.job_checker import JobChecker
from streamscale.scenario.checker.pipeline import ChunkPool
from streamscale.scenario.measurements import OutputViolations
from streamscale.scenario.model import Scenario
from streamscale.storage.base import CorruptObjectError, ObjectNotFoundError, ObjectStore

# The records that all jobs of a shard buffer together before they are compared.
SHARD_CHUNK_RECORD_COUNT = 1_000_000
MIN_JOB_CHUNK_RECORD_COUNT = 20_000


class CheckpointDigest(NamedTuple):
    checksum: int  # of the epoch, the cuts and the output parts
    record_count: int


def digest_checkpoint(checkpoint: Checkpoint) -> CheckpointDigest:
    parts = [part.info for part in checkpoint.outputs]
    content = msgspec.msgpack.encode((checkpoint.epoch, checkpoint.cuts, parts))
    return CheckpointDigest(xxhash.xxh3_64_intdigest(content), sum(part.record_count for part in parts))


def check_committed_output(
    scenario: Scenario, store: ObjectStore, shards: Mapping[str, str], observed: Mapping[str, list[CheckpointDigest]]
) -> OutputViolations:
    """shards and observed are by job name. A checkpoint that a reader observed and the log now lacks is lost."""
    violations = OutputViolations()
    for shard in sorted(set(shards.values())):
        jobs = [job for job in scenario.jobs if shards[job.name] == shard]
        chunk_record_count = max(SHARD_CHUNK_RECORD_COUNT // len(jobs), MIN_JOB_CHUNK_RECORD_COUNT)
        read_batch = partial(_read_batch, store)
        missing = {job.name: set(observed[job.name]) for job in jobs}
        with closing(ChunkPool(violations)) as pool:
            checkers = {
                job.name: JobChecker(job, scenario.table.duration_s, read_batch, pool, chunk_record_count)
                for job in jobs
            }
            for commit in CommitReader(store, shard).read_commits():
                if commit.checkpoint and commit.job in checkers:
                    missing[commit.job].discard(digest_checkpoint(commit.checkpoint))
                    checkers[commit.job].add_checkpoint(commit.checkpoint)
            for checker in checkers.values():
                checker.finish()
        violations.lost += sum(max(1, digest.record_count) for digests in missing.values() for digest in digests)
    return violations


def _read_batch(store: ObjectStore, part: OutputRef) -> Batch | None:
    try:
        return decode_batch(read_output(store, part))
    except (ObjectNotFoundError, CorruptObjectError, StoredFormatError):
        return None
