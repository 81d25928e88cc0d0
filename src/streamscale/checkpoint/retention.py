"""Removes expired checkpoints from a shard's history. Garbage collection then deletes their output objects."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from streamscale.checkpoint.history import HistoryBlock, encode_history, read_history, read_history_index
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import JobCommit


class Expiry(NamedTuple):
    """A job's output expires once it is older than time_s and no later than published_epoch."""

    time_s: float
    published_epoch: int

    def covers_block(self, block: HistoryBlock) -> bool:
        return block.last_time_s < self.time_s and block.last_epoch <= self.published_epoch


class OutputRetention:
    """Expires whole history blocks, oldest first, so what remains of a job's output is always a suffix."""

    def __init__(self, objects: ShardObjects) -> None:
        self._objects = objects
        # By job: the last history object that has nothing left to expire, and the job's block after it.
        self._done_sequences: dict[str, int] = {}
        self._next_blocks: dict[str, HistoryBlock] = {}

    def expire_output(self, expiries: Mapping[str, Expiry]) -> None:
        jobs = {
            job
            for job, expiry in expiries.items()
            if job not in self._next_blocks or expiry.covers_block(self._next_blocks[job])
        }
        if not jobs:
            return
        first_sequence = min(self._done_sequences.get(job, 0) for job in jobs)
        # Readers take commits above the watermark from the entries, so that output must stay readable.
        watermark = self._objects.read_watermark()
        for sequence, revision in self._objects.list_history(first_sequence).items():
            unvisited = {job for job in jobs if self._done_sequences.get(job, 0) < sequence}
            if not unvisited or sequence > watermark:
                continue
            index, _ = read_history_index(self._objects.store, self._objects.get_history_path(sequence, revision))
            for job in unvisited & index.keys():
                if not expiries[job].covers_block(index[job]):
                    self._next_blocks[job] = index[job]
                    jobs.remove(job)
            if expired := unvisited & jobs & index.keys():
                self._replace_history(sequence, revision, expired)
            self._done_sequences.update(dict.fromkeys(unvisited & jobs, sequence))

    def _replace_history(self, sequence: int, revision: int, jobs: set[str]) -> None:
        store, path = self._objects.store, self._objects.get_history_path(sequence, revision)
        history = read_history(store, path)
        remaining = history | {job: _remove_output(history[job]) for job in jobs}
        if remaining == history:
            return
        remaining = {job: commits for job, commits in remaining.items() if commits}
        # An empty revision stays, because garbage collection takes a gap in the history for an incomplete listing.
        store.create(self._objects.get_history_path(sequence, revision + 1), encode_history(remaining))
        store.delete(path)


def _remove_output(commits: list[tuple[int, JobCommit]]) -> list[tuple[int, JobCommit]]:
    """Keep only assignments, rescales and partition names."""
    remaining = []
    for sequence, commit in commits:
        checkpoint = None
        if commit.checkpoint and commit.checkpoint.new_partitions:
            checkpoint = msgspec.structs.replace(commit.checkpoint, cuts=[], outputs=[])
        if checkpoint or commit.deployment or commit.rescale:
            remaining.append((sequence, msgspec.structs.replace(commit, checkpoint=checkpoint)))
    return remaining
