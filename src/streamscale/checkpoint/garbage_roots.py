"""Follows one shard's log for the garbage collector."""

from collections.abc import Iterator
from contextlib import suppress

import msgspec

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.history import remove_segments
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.references import list_bundle_paths
from streamscale.checkpoint.shard_state import ShardState, decode_segment_paths
from streamscale.checkpoint.versioning import StoredFormatError
from streamscale.storage.base import ObjectNotFoundError


class ShardRoots:
    """The roots are the bundles with a segment that is in the latest snapshot, or was committed after it.

    The state after each entry since the snapshot therefore stays restorable, which the repair of a log needs.
    """

    def __init__(self, objects: ShardObjects) -> None:
        self.state = ShardState()  # its segments are not kept current
        self._objects = objects
        self._snapshot_sequence = 0
        self._paths: dict[int, set[str]] = {}  # by sequence number, of that snapshot and of each later entry

    def iterate_paths(self) -> Iterator[str]:
        return (path for paths in self._paths.values() for path in paths)

    def read_new_entries(self, state_paths: set[str], output_paths: set[str]) -> None:
        """Apply the final entries, and add the bundles that they refer to to state_paths and output_paths."""
        reader = ChainReader(self._objects)
        tail = reader.read_tail(self.state.position) if self.state.sequence else None
        if tail is None or tail.damage:
            self.state, tail = reader.read_snapshot_and_tail()
            self._snapshot_sequence = self.state.sequence
            self._paths = {self.state.sequence: decode_segment_paths(self.state.encode_snapshot())}
            state_paths.update(self.iterate_paths())
        for entry, checksum in reader.select_final_entries(tail):
            checkpoints = [commit.checkpoint for commit in entry.commits if commit.checkpoint]
            paths = {segment.location.path for checkpoint in checkpoints for segment in checkpoint.segments}
            self._paths[entry.sequence] = paths
            state_paths.update(paths)
            output_paths.update(*(list_bundle_paths(checkpoint.outputs) for checkpoint in checkpoints))
            commits = [remove_segments(commit) for commit in entry.commits]
            self.state.apply_entry(msgspec.structs.replace(entry, commits=commits), checksum)

    def read_new_snapshot(self) -> None:
        """Release what the latest fold of the applied entries has superseded, once its snapshot is readable."""
        sequence = self.state.sequence - self.state.sequence % self._objects.snapshot_interval
        if sequence > self._snapshot_sequence:
            with suppress(ObjectNotFoundError, StoredFormatError):
                data = self._objects.store.get(self._objects.get_path("snapshots", sequence))
                later_paths = {later: paths for later, paths in self._paths.items() if later > sequence}
                self._snapshot_sequence, self._paths = sequence, {sequence: decode_segment_paths(data)} | later_paths
