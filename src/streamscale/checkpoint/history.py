"""History objects: a run of log entries without their state segments, regrouped into one block per job.

Layout: the index's length, the index, the blocks. Reading one job of a shared shard transfers only its block.
"""

import struct
from collections.abc import Iterable

import msgspec

from streamscale.checkpoint.manifest import FORMAT_VERSION, JobCommit, Manifest
from streamscale.checkpoint.references import ObjectRange
from streamscale.checkpoint.versioning import decode_versioned, encode_versioned
from streamscale.storage.base import ObjectStore

_INDEX_LENGTH = struct.Struct("<I")

# Job name -> (sequence number, commit) in log order.
History = dict[str, list[tuple[int, JobCommit]]]


class HistoryBlock(msgspec.Struct, frozen=True, array_like=True):
    offset: int  # from the end of the index
    length: int
    last_time_s: float
    last_epoch: int  # 0 if the block has no checkpoint
    output_paths: set[str]


def remove_segments(commit: JobCommit) -> JobCommit:
    if commit.checkpoint is None:
        return commit
    return msgspec.structs.replace(commit, checkpoint=msgspec.structs.replace(commit.checkpoint, segments=[]))


def fold_entries(entries: Iterable[Manifest]) -> History:
    history: History = {}
    for entry in entries:
        for commit in entry.commits:
            history.setdefault(commit.job, []).append((entry.sequence, remove_segments(commit)))
    return history


def encode_history(history: History) -> bytes:
    index: dict[str, HistoryBlock] = {}
    blocks = bytearray()
    for job, commits in history.items():
        data = encode_versioned(commits, FORMAT_VERSION)
        checkpoints = [commit.checkpoint for _, commit in commits if commit.checkpoint is not None]
        contents = (output.content for checkpoint in checkpoints for output in checkpoint.outputs)
        index[job] = HistoryBlock(
            offset=len(blocks),
            length=len(data),
            last_time_s=max((commit.time_s for _, commit in commits), default=0.0),
            last_epoch=checkpoints[-1].epoch if checkpoints else 0,
            output_paths={content.path for content in contents if isinstance(content, ObjectRange)},
        )
        blocks += data
    encoded_index = encode_versioned(index, FORMAT_VERSION)
    return _INDEX_LENGTH.pack(len(encoded_index)) + encoded_index + blocks


def read_history_index(store: ObjectStore, path: str) -> tuple[dict[str, HistoryBlock], int]:
    """Return the index, and the offset in the object at which the blocks start."""
    (length,) = _INDEX_LENGTH.unpack(store.get_range(path, 0, _INDEX_LENGTH.size))
    data = store.get_range(path, _INDEX_LENGTH.size, length)
    return decode_versioned(data, dict[str, HistoryBlock], FORMAT_VERSION), _INDEX_LENGTH.size + length


def read_history(store: ObjectStore, path: str, job: str | None = None) -> History:
    """Return the commits of job, or of all jobs if it is None."""
    index, blocks_offset = read_history_index(store, path)
    blocks = {name: block for name, block in index.items() if job in (None, name)}
    if not blocks:
        return {}
    start = min(block.offset for block in blocks.values())
    data = store.get_range(path, blocks_offset + start, sum(block.length for block in blocks.values()))
    return {
        name: decode_versioned(
            data[block.offset - start : block.offset - start + block.length],
            list[tuple[int, JobCommit]],
            FORMAT_VERSION,
        )
        for name, block in blocks.items()
    }
