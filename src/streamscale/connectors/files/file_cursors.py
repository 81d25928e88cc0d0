"""A file sink's cursors, which outlast the files that a consumer removes. See journal/atomic-writes.md.

Each part index has one of the DirectoryAttributes.
A cursor's key is the term ID of the commit, followed by "/" and that of the publication if it differs.
"""

from collections.abc import Container, Sequence
from pathlib import Path

import msgspec
import xxhash

from streamscale.checkpoint.lineage import parse_term_time_s
from streamscale.connectors.files.directory_attributes import DirectoryAttributes

# Parts whose receipts are not logged yet can be from before and after a takeover.
_MAX_TERM_COUNT = 2


class FileCursors:
    def __init__(self, directory: Path, owner: str, known_term_ids: Sequence[str]) -> None:
        """owner identifies the job, the sink and the file format. See OutputPart for known_term_ids."""
        self._known_term_ids = known_term_ids
        self._directory, self._attributes = directory, DirectoryAttributes(directory)
        self._prefix = f"user.streamscale.{xxhash.xxh3_64_hexdigest(owner.encode())}."
        # A term that began after the current one has replaced it, while this worker was paused.
        time_s = parse_term_time_s(known_term_ids[-1]) if known_term_ids else 0
        self._initial_epochs = {
            name: {
                key: epoch
                for key, epoch in self._read_cursor(name).items()
                if not 0 < time_s < parse_term_time_s(key.rpartition("/")[2])
            }
            for name in self._list_cursor_names()
        }

    def read_epoch(self, part_index: int, term_id: str) -> int:
        """Ignore earlier publications in unknown terms: the directory may have been restored with the store.

        One that follows the creation of this object is from a term that has replaced the current one.
        Raise if such publications have displaced the cursor of term_id. Its parts are then that term's to publish.
        """
        name = f"{self._prefix}{part_index}"
        known_keys = {term_id, *(f"{term_id}/{each}" for each in self._known_term_ids)}
        stored_epochs, initial_epochs = self._read_cursor(name), self._initial_epochs.get(name, {})
        changed_keys = {key for key, epoch in stored_epochs.items() if epoch != initial_epochs.get(key)}
        later_keys = {key for key in changed_keys if key.rpartition("/")[2] not in (term_id, *self._known_term_ids)}
        keys = known_keys.intersection(stored_epochs) | {
            key for key in changed_keys if key.partition("/")[0] == term_id
        }
        if not keys and self._known_term_ids and len(later_keys) == _MAX_TERM_COUNT:
            raise RuntimeError(
                f"workers of another coordinator have replaced the cursor of term {term_id!r} in {self._directory}"
            )
        return max((stored_epochs[key] for key in keys), default=0)

    def write_epoch(self, part_index: int, term_id: str, epoch: int) -> None:
        name = f"{self._prefix}{part_index}"
        current_term_id = self._known_term_ids[-1] if self._known_term_ids else term_id
        key = term_id if term_id == current_term_id else f"{term_id}/{current_term_id}"
        epochs = self._read_cursor(name) | {key: epoch}
        content = msgspec.msgpack.encode(dict(list(epochs.items())[-_MAX_TERM_COUNT:]))
        self._attributes.write_value(name, content)

    def list_epochs(self) -> list[tuple[str, int]]:
        """Return the term ID and the epoch of each cursor."""
        items = (item for name in self._list_cursor_names() for item in self._read_cursor(name).items())
        return [(key.partition("/")[0], epoch) for key, epoch in items]

    def remove_terms(self, term_ids: Container[str]) -> None:
        for name in self._list_cursor_names():
            if any(key.partition("/")[0] in term_ids for key in self._read_cursor(name)):
                self._attributes.remove_value(name)

    def _list_cursor_names(self) -> list[str]:
        return [name for name in self._attributes.list_names() if name.startswith(self._prefix)]

    def _read_cursor(self, name: str) -> dict[str, int]:
        content = self._attributes.read_value(name)
        return {} if content is None else msgspec.msgpack.decode(content, type=dict[str, int])
