"""Converts log entries of format version 1, in which all writers shared one sequence of paths. No I/O.

A new writer appended two empty entries, its fences. An entry that replaced a fence after that writer had confirmed
its fences is void.
"""

from collections.abc import Mapping

import msgspec

from streamscale.checkpoint.manifest import JobCommit, Manifest
from streamscale.checkpoint.versioning import StoredFormatError, decode_versioned, encode_versioned

# Follows the last entry of format version 1. A release that knows only that version refuses a log that has it.
SEAL = encode_versioned(None, version=2)


class LegacyManifest(msgspec.Struct):
    writer_id: str
    commits: list[JobCommit]
    preceding_fence_count: int = 0  # in a writer's second fence


def convert_entries(contents: Mapping[int, bytes]) -> dict[int, Manifest | StoredFormatError]:
    """Return the entry for each sequence number of contents, or why it is unreadable."""
    entries: dict[int, LegacyManifest] = {}
    converted: dict[int, Manifest | StoredFormatError] = {}
    for sequence, data in contents.items():
        try:
            entries[sequence] = decode_versioned(data, LegacyManifest, 1)
        except StoredFormatError as error:
            converted[sequence] = error
    with_commits = {sequence for sequence, entry in entries.items() if entry.commits}
    for sequence, fence in entries.items():
        if sequence + 1 in with_commits:
            for void_sequence in entries.keys() & range(sequence - fence.preceding_fence_count, sequence):
                entries[void_sequence].commits = []
    for sequence, entry in entries.items():
        successor = entries.get(sequence + 1)
        if successor and successor.commits and not entry.commits and entry.writer_id != successor.writer_id:
            converted[sequence] = StoredFormatError(f"a write of {entry.writer_id} replaced it")
        else:
            converted[sequence] = Manifest(sequence, entry.commits, acknowledged_sequence=sequence - 1)
    return converted
