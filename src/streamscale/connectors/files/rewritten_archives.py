"""Finds the bytes that were read in an archive that was edited. See journal/bugs/rewritten-archive-ends.md."""

from collections.abc import Iterable

from streamscale.connectors.files.compressed_files import Entry, open_entry
from streamscale.connectors.files.followed_file import FollowedFile
from streamscale.connectors.files.line_files import (
    CHECKSUM_BYTES,
    compute_checksum,
)


def find_file_with_end(entry: Entry, files: Iterable[FollowedFile]) -> FollowedFile | None:
    """Return the only one of files whose last CHECKSUM_BYTES were read and are those of entry."""
    with open_entry(entry) as descriptor:
        checksum = compute_checksum(descriptor, entry.stat().st_size)
    matches = [
        file
        for file in files
        if file.proof.checksum == checksum and file.size_bytes == file.proof.offset > CHECKSUM_BYTES
    ]
    return matches[0] if len(matches) == 1 else None
