"""History objects: a run of log entries without their state segments, regrouped into one block per job.

Layout: the index's length, the index, the blocks. Reading one job of a shared shard transfers only its block.
"""

import struct
from typing import NamedTuple

import msgspec

from streamscale.checkpoint.manifest import FORMAT_VERSION, LEGACY_TERM, UNKNOWN_CHECKSUM, JobCommit, Manifest
from streamscale.checkpoint.versioning import StoredFormatError, decode_header, decode_versioned, encode_versioned
from streamscale.storage.base import CorruptObjectError, ObjectStore
from streamscale.versions import LOG_FORMAT

_INDEX_LENGTH = struct.Struct("<I")
_FIRST_READ_BYTES = 64 << 10

# Job name -> (sequence number, commit) in log order.
CommitsByJob = dict[str, list[tuple[int, JobCommit]]]


class History(NamedTuple):
    commits: CommitsByJob
    term_number: int  # of the last entry
    checksums: list[int]  # of the first entry's parent, and of each entry; empty in format version 1

    def get_checksum(self, distance_from_end: int) -> int:
        return self.checksums[-1 - distance_from_end] if self.checksums else UNKNOWN_CHECKSUM


class HistoryBlock(msgspec.Struct, frozen=True, array_like=True):
    offset: int  # from the end of the index
    length: int


class HistoryIndex(msgspec.Struct, frozen=True):
    blocks: dict[str, HistoryBlock]
    term_number: int = LEGACY_TERM.number
    checksums: list[int] = []


def remove_segments(commit: JobCommit) -> JobCommit:
    if commit.checkpoint is None:
        return commit
    checkpoint = msgspec.structs.replace(commit.checkpoint, segments=[], partition_states={}, key_group_bytes={})
    return msgspec.structs.replace(commit, checkpoint=checkpoint)


def fold_entry(entry: Manifest, commits: CommitsByJob) -> None:
    for commit in entry.commits:
        commits.setdefault(commit.job, []).append((entry.sequence, remove_segments(commit)))


def encode_history(history: History) -> bytes:
    index = HistoryIndex({}, history.term_number, history.checksums)
    blocks, offset = [], 0
    for job, commits in history.commits.items():
        data = encode_versioned(commits, LOG_FORMAT.get_written_version())
        index.blocks[job] = HistoryBlock(offset, len(data))
        blocks.append(data)
        offset += len(data)
    encoded_index = encode_versioned(index, LOG_FORMAT.get_written_version())
    # With inline output the blocks can have hundreds of MB. Unlike a concatenation, this copy releases the GIL.
    return b"".join([_INDEX_LENGTH.pack(len(encoded_index)), encoded_index, *blocks])


def read_history(store: ObjectStore, path: str, job: str | None = None) -> History:
    """Return the commits of job, or of all jobs if it is None."""
    prefix = store.get(path) if job is None else store.get_prefix(path, _FIRST_READ_BYTES)

    def read_range(offset: int, length: int) -> bytes:
        is_in_prefix = offset + length <= len(prefix)
        return prefix[offset : offset + length] if is_in_prefix else store.get_range(path, offset, length)

    try:
        (index_length,) = _INDEX_LENGTH.unpack(read_range(0, _INDEX_LENGTH.size))
        index = _decode_index(read_range(_INDEX_LENGTH.size, index_length))
        commits = {
            name: decode_versioned(
                read_range(_INDEX_LENGTH.size + index_length + block.offset, block.length),
                list[tuple[int, JobCommit]],
                FORMAT_VERSION,
            )
            for name, block in index.blocks.items()
            if job in (None, name)
        }
    except (StoredFormatError, CorruptObjectError) as error:
        raise StoredFormatError(f"history object {path} is damaged: {error}") from error
    return History(commits, index.term_number, index.checksums)


def _decode_index(data: bytes) -> HistoryIndex:
    if decode_header(data).version == 1:
        return HistoryIndex(decode_versioned(data, dict[str, HistoryBlock], 1))
    return decode_versioned(data, HistoryIndex, FORMAT_VERSION)
