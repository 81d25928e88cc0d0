"""Follows one shard's log for the garbage collector."""

from collections.abc import Iterator
from contextlib import suppress

import msgspec

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.history import remove_segments
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.references import ObjectRange, list_bundle_paths
from streamscale.checkpoint.shard_state import ShardState, decode_referenced_ranges
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.storage.base import ObjectNotFoundError


class ShardRoots:
    """The roots are the bundles with the latest snapshot's segments and unpublished output, or with later segments.

    The state after each entry since the snapshot therefore stays restorable, which the repair of a log needs.
    """

    def __init__(self, objects: ShardObjects) -> None:
        self.state = ShardState()  # its segments are not kept current
        self._objects = objects
        self._snapshot_sequence = 0
        # The job and location of each segment, by sequence number of that snapshot and of each later entry.
        self._ranges: dict[int, list[tuple[str, ObjectRange]]] = {}
        self._deleted_ranges: dict[tuple[str, int], set[ObjectRange]] = {}  # by job and its deleted_sequence

    def iterate_paths(self) -> Iterator[str]:
        return (location.path for ranges in self._ranges.values() for _, location in ranges)

    def take_deleted_ranges(self, includes_roots: bool) -> list[ObjectRange]:
        """Return, once, the segments that were roots when their job was deleted."""
        ranges: list[ObjectRange] = []
        for name, sequence in list(self._deleted_ranges):
            if name not in self.state.jobs or self.state.jobs[name].deleted_sequence < sequence:
                del self._deleted_ranges[name, sequence]  # A repair or a restored backup has undone the deletion.
            elif includes_roots or sequence <= self._snapshot_sequence:
                ranges += self._deleted_ranges.pop((name, sequence))
        return ranges

    def _record_deletions(self, after_sequence: int) -> None:
        jobs = {name: job for name, job in self.state.jobs.items() if job.deleted_sequence > after_sequence}
        for sequence, ranges in self._ranges.items() if jobs else ():
            for name, location in ranges:
                if name in jobs and sequence < jobs[name].deleted_sequence:
                    self._deleted_ranges.setdefault((name, jobs[name].deleted_sequence), set()).add(location)

    def read_new_entries(self, state_paths: set[str], output_paths: set[str]) -> None:
        """Apply the final entries, and add the bundles that they refer to to state_paths and output_paths."""
        reader, previous_sequence = ChainReader(self._objects), self.state.sequence
        tail = reader.read_tail(self.state.position) if self.state.sequence else None
        if tail is None or tail.damage:
            self.state, tail = reader.read_snapshot_and_tail()
            self._snapshot_sequence = self.state.sequence
            self._record_deletions(previous_sequence)
            self._ranges = {self.state.sequence: decode_referenced_ranges(self.state.encode_snapshot())}
            state_paths.update(self.iterate_paths())
        for entry, checksum in reader.select_final_entries(tail):
            checkpoints = [commit.checkpoint for commit in entry.commits if commit.checkpoint]
            self._ranges[entry.sequence] = [
                (commit.job, segment.location)
                for commit in entry.commits
                if commit.checkpoint
                for segment in commit.checkpoint.segments
            ]
            state_paths.update(location.path for _, location in self._ranges[entry.sequence])
            output_paths.update(*(list_bundle_paths(checkpoint.outputs) for checkpoint in checkpoints))
            commits = [remove_segments(commit) for commit in entry.commits]
            self.state.apply_entry(msgspec.structs.replace(entry, commits=commits), checksum)
        self._record_deletions(previous_sequence)

    def read_new_snapshot(self) -> None:
        """Release what the latest fold of the applied entries has superseded, once its snapshot is readable."""
        sequence = self.state.sequence - self.state.sequence % self._objects.snapshot_interval
        if sequence > self._snapshot_sequence:
            with suppress(ObjectNotFoundError, StoredFormatError):
                data = self._objects.store.get(self._objects.get_path("snapshots", sequence))
                later = {each: ranges for each, ranges in self._ranges.items() if each > sequence}
                self._snapshot_sequence, self._ranges = sequence, {sequence: decode_referenced_ranges(data)} | later
