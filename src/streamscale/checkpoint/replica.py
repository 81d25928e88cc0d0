"""A copy of a shard's state that follows its manifest log, so that a takeover applies only the latest entries."""

from streamscale.checkpoint.chain import ChainReader, LogTail, StoredEntry
from streamscale.checkpoint.layout import ShardObjects
from streamscale.checkpoint.shard_state import ShardState


class LogReplica:
    """state is that of the stored snapshot at snapshot_position, with applied_entries. Its methods block."""

    def __init__(self, objects: ShardObjects) -> None:
        self.reader = ChainReader(objects)
        self.state = ShardState()
        self.snapshot_position = self.state.position
        self.applied_entries: list[StoredEntry] = []
        self._objects = objects

    def read_tail(self) -> LogTail:
        """Return the entries after snapshot_position. Start over unless the log still has applied_entries."""
        if self.applied_entries:
            # The store may have been restored or repaired. An entry's checksum covers those of its predecessors.
            self.reader.discard_cached_entries(self.state.sequence)
            tail = self.reader.read_untruncated_tail(self.snapshot_position)
            if tail and self.is_prefix_of(tail):
                return tail
        self.reader, self.applied_entries = ChainReader(self._objects), []
        self.state, tail = self.reader.read_snapshot_and_tail()
        self.snapshot_position = self.state.position
        return tail

    def is_prefix_of(self, tail: LogTail) -> bool:
        checksums = [entry.checksum for entry in tail.entries[: len(self.applied_entries)]]
        return checksums == [entry.checksum for entry in self.applied_entries]

    def apply_final_entries(self) -> None:
        is_at_snapshot = self.state.sequence and not self.applied_entries
        if is_at_snapshot and len(self._objects.list_entries(self.snapshot_position)) < 2:
            return  # No entry is acknowledged, and read_tail would load the snapshot again.
        tail = self.read_tail()
        snapshots = self._objects.list_numbers("snapshots", self.snapshot_position.sequence)
        for entry in tail.entries[len(self.applied_entries) :]:
            sequence = entry.manifest.sequence
            is_fold = sequence % self._objects.snapshot_interval == 0
            # A new writer repeats a fold that is not stored, and read_tail needs an applied entry after one that is.
            if sequence + is_fold > tail.acknowledged_sequence or (is_fold and sequence not in snapshots):
                return
            self.state.apply_entry(*entry)
            self.applied_entries.append(entry)
            if is_fold:
                self.snapshot_position, self.applied_entries = self.state.position, []
