"""A source that follows a directory of growing JSON Lines files."""

import codecs
import os
from collections.abc import Sequence
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple, TextIO, Unpack

import msgspec
import xxhash

from streamscale.engine.connectors.base import DELETED_OFFSET, OffsetRange, SourceBatch
from streamscale.engine.connectors.json_source import (
    MAX_RECORD_BYTES,
    InputDeletedError,
    JsonOptions,
    JsonSource,
    SourceBatchBuilder,
)
from streamscale.errors import InvalidInputError

_DEFAULT_SUFFIXES = (".jsonl", ".ndjson")
_LINE_ENDS = (b"\n", b"\r")
_VALUE_ENDS = (b"}", b"]")
_SCAN_BYTES = 16 << 10
_FINGERPRINT_BYTES = 4096
# A record of the maximum size, with a byte order mark and CRLF, fits; a longer one is cut but still too large.
_MAX_LINE_BYTES = MAX_RECORD_BYTES + 8


class _FileStatus(NamedTuple):
    version: tuple[int, int] = (0, 0)  # inode and modification time
    size_bytes: int = 0
    partition: str = ""  # empty until the first line is complete
    end_offset: int = 0  # after the last newline
    unterminated_bytes: int = 0  # of a whole JSON object or array that follows it


class JsonLinesSource(JsonSource):
    """Each file is a partition, and an offset is a byte position. Files may only be appended to.

    A partition is named FILE@HASH, after the file's first line, so a stored offset never applies to a new file
    of the same name. pattern selects file names (default: *.jsonl and *.ndjson). The default key is the file name.
    """

    def __init__(self, directory: str | Path, *, pattern: str | None = None, **options: Unpack[JsonOptions]) -> None:
        super().__init__(**options)
        self._directory = Path(directory).expanduser().absolute()
        if self._directory.is_file():
            raise InvalidInputError(
                f"directory {str(directory)!r} is a file; pass its directory and pattern={self._directory.name!r}"
            )
        self._pattern = pattern
        self._statuses: dict[str, _FileStatus] = {}

    def list_partitions(self) -> list[str]:
        self._verify_directory()
        with os.scandir(self._directory) as entries:
            names = sorted(entry.name for entry in entries if self._matches_name(entry.name) and entry.is_file())
        self._statuses = {name: self._inspect_file(name) for name in names}
        return [status.partition for status in self._statuses.values() if status.partition]

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        statuses = [self._inspect_file(_get_file_name(partition)) for partition in partitions]
        end_offsets = {status.partition: status.end_offset + status.unterminated_bytes for status in statuses}
        return [end_offsets.get(partition, DELETED_OFFSET) for partition in partitions]

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        builder = SourceBatchBuilder(self)
        for partition, offset, end in ranges:
            name = _get_file_name(partition)
            with _open_lines(self._directory / name) as file:
                self._seek_line(file, partition, offset)
                while offset < end:
                    line, length = _read_line(file)
                    if not length:
                        break
                    if content := line.removeprefix(codecs.BOM_UTF8).strip() if length == len(line) else line:
                        builder.add_record(name, offset, content, default_key=name)
                    offset += length
            builder.finish_range(offset)
        return builder.build_batch()

    def _matches_name(self, name: str) -> bool:
        is_selected = fnmatch(name, self._pattern) if self._pattern else name.lower().endswith(_DEFAULT_SUFFIXES)
        return is_selected and not name.startswith(".")

    def _verify_directory(self) -> None:
        if not self._directory.is_dir():
            raise NotADirectoryError(f"the source directory {self._directory} is missing or is not a directory")

    def _inspect_file(self, name: str) -> _FileStatus:
        path = f"{self._directory}/{name}"
        status = self._statuses.pop(name, _FileStatus())
        try:
            attributes = os.stat(path)
            version, size_bytes = (attributes.st_ino, attributes.st_mtime_ns), attributes.st_size
            if (version, size_bytes) != (status.version, status.size_bytes):
                with _open_lines(path) as file:
                    partition = _read_partition_name(file, name)
                    if partition != status.partition or size_bytes <= status.size_bytes:
                        status = _FileStatus()
                    end_offset = _find_line_end(file, status.size_bytes, size_bytes) or status.end_offset
                    last_line = os.pread(file.fileno(), min(size_bytes - end_offset, _MAX_LINE_BYTES), end_offset)
                status = _FileStatus(version, size_bytes, partition, end_offset, _measure_whole_value(last_line))
        except FileNotFoundError:
            self._verify_directory()
            return _FileStatus()
        self._statuses[name] = status
        return status

    def _seek_line(self, file: TextIO, partition: str, offset: int) -> None:
        """Move to offset, and verify that this is still the file in which a line ended there."""
        name = _get_file_name(partition)
        is_same_file = _read_partition_name(file, name) == partition
        file.seek(offset)
        if not is_same_file or (offset and os.pread(file.fileno(), 1, offset - 1) not in _LINE_ENDS + _VALUE_ENDS):
            raise InputDeletedError(
                f"{self._directory / name} was truncated or replaced after {offset} bytes were read; "
                "restore it, or rename it and set skip_deleted=True"
            )


def _open_lines(path: str | Path) -> TextIO:
    """Text mode ends a line at LF, CRLF or CR. Latin-1 maps each byte to one character, which preserves offsets."""
    return open(path, encoding="latin-1", newline="")


def _read_line_prefix(file: TextIO, max_bytes: int) -> bytes:
    return file.readline(max_bytes).encode("latin-1")


def _get_file_name(partition: str) -> str:
    return partition.rpartition("@")[0]


def _read_partition_name(file: TextIO, file_name: str) -> str:
    prefix = _read_line_prefix(file, _FINGERPRINT_BYTES)
    is_complete = prefix.endswith(_LINE_ENDS) or len(prefix) == _FINGERPRINT_BYTES or _measure_whole_value(prefix)
    return f"{file_name}@{xxhash.xxh32_hexdigest(prefix.rstrip())}" if is_complete else ""


def _find_line_end(file: TextIO, start: int, end: int) -> int:
    """Return the offset after the last newline between start and end, or 0 if there is none."""
    for chunk_end in range(end, start, -_SCAN_BYTES):
        chunk_start = max(start, chunk_end - _SCAN_BYTES)
        chunk = os.pread(file.fileno(), chunk_end - chunk_start, chunk_start)
        index = max(map(chunk.rfind, _LINE_ENDS))
        if index >= 0:
            return chunk_start + index + 1
    return 0


def _measure_whole_value(line: bytes) -> int:
    """Return the length of the JSON object or array in a line without a newline, or 0 if it may be half-written."""
    if len(line) > MAX_RECORD_BYTES or not line.rstrip().endswith(_VALUE_ENDS):
        return 0
    try:
        msgspec.json.decode(line.removeprefix(codecs.BOM_UTF8), type=msgspec.Raw)
    except (msgspec.DecodeError, RecursionError):
        return 0
    return len(line.rstrip())


def _read_line(file: TextIO) -> tuple[bytes, int]:
    """Return up to _MAX_LINE_BYTES of the next line and its full length, which is 0 if it may be half-written."""
    line = chunk = _read_line_prefix(file, _MAX_LINE_BYTES)
    length = len(line)
    while not chunk.endswith(_LINE_ENDS):
        if len(chunk) < _MAX_LINE_BYTES:
            return line.rstrip(), _measure_whole_value(line)
        chunk = _read_line_prefix(file, _MAX_LINE_BYTES)
        length += len(chunk)
    return line, length
