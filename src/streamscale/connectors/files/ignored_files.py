"""Remembers by their content the rotated files that are not input, since a copy of the directory resets their times."""

import os

import xxhash

from streamscale.connectors.files.compressed_files import Entry, open_entry
from streamscale.connectors.files.file_names import PartitionName
from streamscale.connectors.files.line_files import CHECKSUM_BYTES

_MARKER = "ignored"


class IgnoredFiles:
    """Their checksums form the name of an empty marker partition, which checkpoints store and every worker receives."""

    def __init__(self) -> None:
        self._checksums: set[str] = set()
        self._added: dict[str, str] = {}  # input names by checksum, until they are in a marker
        self._proposed: list[str] = []

    def contains_file(self, entry: Entry) -> bool:
        return bool(self._checksums) and compute_file_checksum(entry) in self._checksums

    def add_file(self, entry: Entry, input_name: str) -> None:
        if (checksum := compute_file_checksum(entry)) and checksum not in self._checksums:
            self._checksums.add(checksum)
            self._added[checksum] = input_name

    def propose_markers(self) -> list[str]:
        """Return the marker partitions that are not registered yet."""
        if self._added:
            self._proposed.append(f"{min(self._added.values())}@{'-'.join([_MARKER, *self._added])}")
            self._added = {}
        return self._proposed

    def register_marker(self, name: PartitionName) -> bool:
        """Return False if name is not that of a marker."""
        kind, *checksums = name.fingerprint.split("-")
        if kind == _MARKER:
            self._checksums.update(checksums)
            self._proposed = [marker for marker in self._proposed if not marker.endswith(name.fingerprint)]
        return kind == _MARKER


def compute_file_checksum(entry: Entry) -> str | None:
    try:
        with open_entry(entry) as descriptor:
            size_bytes = os.fstat(descriptor).st_size
            ends = (os.pread(descriptor, CHECKSUM_BYTES, offset) for offset in (0, max(0, size_bytes - CHECKSUM_BYTES)))
            return xxhash.xxh3_64_hexdigest(b"".join(ends), seed=size_bytes)
    except PermissionError:
        return None
