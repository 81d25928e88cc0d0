"""A source that follows a directory of growing JSON Lines files."""

import codecs
import os
from collections.abc import Sequence
from fnmatch import fnmatch
from pathlib import Path
from typing import BinaryIO, NamedTuple, Unpack

from streamscale.engine.connectors.base import DELETED_OFFSET, OffsetRange, SourceBatch
from streamscale.engine.connectors.json_source import (
    MAX_RECORD_BYTES,
    InputDeletedError,
    JsonOptions,
    JsonSource,
    SourceBatchBuilder,
)

_DEFAULT_SUFFIXES = (".jsonl", ".ndjson")
_SCAN_BYTES = 16 << 10
_FINGERPRINT_BYTES = 256
# A record of the maximum size, with a byte order mark and CRLF, fits; a longer one is cut but still too large.
_MAX_LINE_BYTES = MAX_RECORD_BYTES + 8


class _FileEnd(NamedTuple):
    size_bytes: int = 0
    end_offset: int = 0  # after the last newline


class JsonLinesSource(JsonSource):
    """Each file is a partition, and an offset is a byte position. Files may only be appended to.

    pattern selects file names (default: *.jsonl and *.ndjson). Without key, a record's key is its file name.
    """

    def __init__(self, directory: str | Path, *, pattern: str | None = None, **options: Unpack[JsonOptions]) -> None:
        super().__init__(**options)
        self._directory = Path(directory).expanduser().absolute()
        self._pattern = pattern
        self._file_ends: dict[str, _FileEnd] = {}
        self._fingerprints: dict[str, bytes] = {}

    def list_partitions(self) -> list[str]:
        self._verify_directory()
        with os.scandir(self._directory) as entries:
            return sorted(entry.name for entry in entries if self._matches_name(entry.name) and entry.is_file())

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        return [self._find_end_offset(partition) for partition in partitions]

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        builder = SourceBatchBuilder(self)
        for partition, offset, end in ranges:
            with open(self._directory / partition, "rb") as file:
                self._seek_line(file, partition, offset)
                while offset < end:
                    line, length = _read_line(file)
                    if not length:
                        break
                    if content := line.removeprefix(codecs.BOM_UTF8).strip() if length == len(line) else line:
                        builder.add_record(partition, offset, content, default_key=partition)
                    offset += length
            builder.finish_range(offset)
        return builder.build_batch()

    def _matches_name(self, name: str) -> bool:
        is_selected = fnmatch(name, self._pattern) if self._pattern else name.lower().endswith(_DEFAULT_SUFFIXES)
        return is_selected and not name.startswith(".")

    def _verify_directory(self) -> None:
        if not self._directory.is_dir():
            raise NotADirectoryError(f"the source directory {self._directory} is missing or is not a directory")

    def _find_end_offset(self, partition: str) -> int:
        path = f"{self._directory}/{partition}"
        known = self._file_ends.pop(partition, _FileEnd())
        try:
            size_bytes = os.stat(path).st_size
            if size_bytes < known.size_bytes:
                known = _FileEnd()
            if size_bytes > known.size_bytes:
                known = _FileEnd(size_bytes, _find_line_end(path, known.size_bytes, size_bytes) or known.end_offset)
        except FileNotFoundError:
            self._verify_directory()
            return DELETED_OFFSET
        self._file_ends[partition] = known
        return known.end_offset

    def _seek_line(self, file: BinaryIO, partition: str, offset: int) -> None:
        """Move to offset, and verify that this is still the file in which a line ended there."""
        fingerprint = file.read(_FINGERPRINT_BYTES)
        file.seek(max(offset - 1, 0))
        if offset and (file.read(1) != b"\n" or not fingerprint.startswith(self._fingerprints.get(partition, b""))):
            raise InputDeletedError(
                f"{self._directory / partition} was truncated or replaced after {offset} bytes were read; "
                "restore it, or rename it and set skip_deleted=True"
            )
        self._fingerprints[partition] = fingerprint[: fingerprint.find(b"\n") + 1 or None]


def _find_line_end(path: str, start: int, end: int) -> int:
    """Return the offset after the last newline between start and end, or 0 if there is none."""
    with open(path, "rb", buffering=0) as file:
        for chunk_end in range(end, start, -_SCAN_BYTES):
            chunk_start = max(start, chunk_end - _SCAN_BYTES)
            index = os.pread(file.fileno(), chunk_end - chunk_start, chunk_start).rfind(b"\n")
            if index >= 0:
                return chunk_start + index + 1
    return 0


def _read_line(file: BinaryIO) -> tuple[bytes, int]:
    """Return up to _MAX_LINE_BYTES of the next line and its full length, which is 0 if it has no newline yet."""
    line = chunk = file.readline(_MAX_LINE_BYTES)
    length = len(line)
    while chunk and not chunk.endswith(b"\n"):
        if len(chunk) < _MAX_LINE_BYTES:
            return line, 0
        chunk = file.readline(_MAX_LINE_BYTES)
        length += len(chunk)
    return line, length if chunk else 0
