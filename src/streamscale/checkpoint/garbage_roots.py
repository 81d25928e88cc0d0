"""Follows one shard's log for the garbage collector."""

from collections.abc import Iterator

from streamscale.checkpoint.chain import ChainReader
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.manifest import Manifest
from streamscale.checkpoint.references import list_bundle_paths
from streamscale.checkpoint.shard_state import ShardState


class ShardRoots:
    """The roots are the bundles with a segment that was live at the latest fold, or was committed after it.

    The state after each entry since the snapshot therefore stays restorable, which the repair of a log needs.
    """

    def __init__(self, objects: ShardObjects) -> None:
        self.state = ShardState()
        self._objects = objects
        self._paths: dict[str, set[str]] = {}  # by job

    def iterate_paths(self) -> Iterator[str]:
        return (path for paths in self._paths.values() for path in paths)

    def read_new_entries(self, state_paths: set[str], output_paths: set[str]) -> None:
        """Apply the final entries, and add the bundles that they refer to to state_paths and output_paths."""
        reader = ChainReader(self._objects)
        tail = reader.read_tail(self.state.position) if self.state.sequence else None
        if tail is None or tail.damage:
            self.state, tail = reader.read_snapshot_and_tail()
            self._reset_paths()
            state_paths.update(self.iterate_paths())
        for manifest, checksum in reader.select_final_entries(tail):
            self.state.apply_entry(manifest, checksum)
            self._add_paths(manifest, state_paths, output_paths)
            if manifest.sequence % self._objects.snapshot_interval == 0:
                self._reset_paths()

    def _add_paths(self, entry: Manifest, state_paths: set[str], output_paths: set[str]) -> None:
        for commit in entry.commits:
            if commit.checkpoint:
                paths = {segment.location.path for segment in commit.checkpoint.segments}
                self._paths.setdefault(commit.job, set()).update(paths)
                state_paths.update(paths)
                output_paths.update(list_bundle_paths(commit.checkpoint.outputs))

    def _reset_paths(self) -> None:
        self._paths = {name: self.state.get_segment_paths(name) for name in self.state.jobs}
