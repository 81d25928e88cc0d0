"""Finds the bytes that were read in an archive that was edited or combined. See journal/rewritten-archive-ends.md."""

import os
from collections import defaultdict
from collections.abc import Iterable

import xxhash

from streamscale.engine.connectors.compressed_files import Entry, open_entry
from streamscale.engine.connectors.followed_file import FollowedFile
from streamscale.engine.connectors.line_files import (
    CHECKSUM_BYTES,
    Prefix,
    compute_checksum,
    compute_fingerprint,
    read_fingerprint,
    read_lines,
)


def contains_file_start(entry: Entry, start_offset: int, starts: Iterable[tuple[str, Prefix]]) -> bool:
    """Return whether a file, given by its fingerprint and prefix in starts, begins in entry from start_offset on."""
    prefixes = defaultdict[str, set[Prefix]](set)
    for fingerprint, prefix in starts:
        prefixes[fingerprint].add(prefix)
    with open_entry(entry) as descriptor:
        header = read_fingerprint(descriptor)  # Every file may start with this line.
        return any(
            fingerprint != header or xxhash.xxh32_intdigest(os.pread(descriptor, length, offset)) == checksum
            for lines, offsets, _ in read_lines(descriptor, start_offset, entry.stat().st_size, is_final=True)
            for fingerprint, offset in zip(map(compute_fingerprint, lines), offsets, strict=True)
            for length, checksum in prefixes.get(fingerprint, ())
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
