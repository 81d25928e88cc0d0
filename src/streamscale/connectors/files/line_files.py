"""Finds and reads the complete lines of a JSON Lines file that is being appended to."""

import codecs
import io
import os
import re
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

import msgspec
import xxhash

from streamscale.connectors.record_parsing import MAX_RECORD_BYTES

_LINE_ENDS = (b"\n", b"\r")
_LINE_END_PATTERN = re.compile(rb"[\n\r]")
_VALUE_ENDS = (b"}", b"]")
_SCAN_BYTES = 16 << 10
_BLOCK_BYTES = 256 << 10
CHECKSUM_BYTES = 4096
# A record of the maximum size, with a byte order mark and CRLF, fits; a longer one is cut but still too large.
_MAX_LINE_BYTES = MAX_RECORD_BYTES + 8


class Prefix(NamedTuple):
    """Identifies the first length bytes of a file by the checksum of their last CHECKSUM_BYTES."""

    length: int
    checksum: int


EMPTY_PREFIX = Prefix(0, xxhash.xxh32_intdigest(b""))


class FileStatus(NamedTuple):
    modified_ns: int = 0
    size_bytes: int = 0
    terminated_bytes: int = 0  # up to the last newline
    end_offset: int = 0  # includes a whole JSON object or array, or the start of an oversized line, that follows it


def inspect_file(descriptor: int, attributes: os.stat_result, previous: FileStatus) -> FileStatus:
    """Return the status of the file. Only the bytes that were appended since previous are scanned."""
    size_bytes = attributes.st_size
    if size_bytes <= previous.size_bytes:
        previous = FileStatus()
    terminated_bytes = _find_line_end(descriptor, previous.size_bytes, size_bytes) or previous.terminated_bytes
    end_offset = terminated_bytes + _measure_last_line(descriptor, terminated_bytes, size_bytes)
    return FileStatus(attributes.st_mtime_ns, size_bytes, terminated_bytes, end_offset)


def compute_checksum(descriptor: int, offset: int) -> int | None:
    """Return a hash of up to CHECKSUM_BYTES before offset, or None if the file is shorter."""
    length = min(offset, CHECKSUM_BYTES)
    content = os.pread(descriptor, length, offset - length)
    return xxhash.xxh32_intdigest(content) if len(content) == length else None


def compute_prefix(head: bytes) -> Prefix:
    return Prefix(len(head), xxhash.xxh32_intdigest(head))


def read_prefix(descriptor: int) -> Prefix:
    return compute_prefix(os.pread(descriptor, CHECKSUM_BYTES, 0))


def has_prefix(descriptor: int, prefix: Prefix) -> bool:
    return compute_checksum(descriptor, prefix.length) == prefix.checksum


def has_equal_start(descriptor: int, other_descriptor: int, size_bytes: int) -> bool:
    """Return whether both files have size_bytes, and agree in the first and the last CHECKSUM_BYTES of those."""
    return all(
        (checksum := compute_checksum(descriptor, offset)) is not None
        and checksum == compute_checksum(other_descriptor, offset)
        for offset in (size_bytes, min(size_bytes, CHECKSUM_BYTES))
    )


def compute_fingerprint(head: bytes) -> str:
    """Return the hash of the first line in a file's first CHECKSUM_BYTES, or "" if that line may be half-written."""
    if line_end := _LINE_END_PATTERN.search(head):
        head = head[: line_end.start()]
    is_complete = line_end or len(head) == CHECKSUM_BYTES or _measure_whole_value(head)
    return xxhash.xxh32_hexdigest(head.rstrip()) if is_complete else ""


def _find_line_end(descriptor: int, start: int, end: int) -> int:
    """Return the offset after the last newline between start and end, or 0 if there is none."""
    for chunk_end in range(end, start, -_SCAN_BYTES):
        chunk_start = max(start, chunk_end - _SCAN_BYTES)
        chunk = os.pread(descriptor, chunk_end - chunk_start, chunk_start)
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


def _measure_last_line(descriptor: int, start: int, end: int) -> int:
    """Return how much of a line without a newline can be read. No further bytes make an oversized line valid."""
    length = end - start
    return length if length > _MAX_LINE_BYTES else _measure_whole_value(os.pread(descriptor, length, start))


def read_lines(descriptor: int, start: int, end: int, is_final: bool) -> Iterator[tuple[list[bytes], list[int], int]]:
    """Yield (lines, their offsets, the next offset) for blocks of the complete lines that start between start and end.

    Blank lines are left out, and long ones are cut at _MAX_LINE_BYTES. is_final completes a half-written last line.
    """
    is_oversized = _continues_oversized_line(descriptor, start)
    while start < end:
        block = b"" if is_oversized else os.pread(descriptor, min(end - start, _BLOCK_BYTES), start)
        # readlines finds LF with memchr, which is several times faster than splitlines.
        lines = block.splitlines(keepends=True) if b"\r" in block else io.BytesIO(block).readlines()
        # Without LF the last line continues after the block, or its CR may be the start of CRLF.
        if not block.endswith(b"\n"):
            del lines[-1:]
        offsets = list(accumulate(map(len, lines), initial=start))
        if not lines:
            if not (length := _measure_line(descriptor, start, is_final or is_oversized)):
                return
            # The start of an oversized line is already a dead letter, so its rest counts as blank.
            block = b" " if is_oversized else os.pread(descriptor, min(length, _MAX_LINE_BYTES), start)
            lines, offsets, is_oversized = [block], [start, start + length], False
        start = offsets.pop()
        if not block.isascii() and codecs.BOM_UTF8 in block:
            lines = [line.removeprefix(codecs.BOM_UTF8) for line in lines]
        if MAX_RECORD_BYTES < len(block) < _MAX_LINE_BYTES:
            lines = [line.strip() for line in lines]
        if len(block) < _MAX_LINE_BYTES and any(map(bytes.isspace, lines)):
            offsets = [offset for offset, line in zip(offsets, lines, strict=True) if not line.isspace()]
            lines = [line for line in lines if not line.isspace()]
        yield lines, offsets, start


def _continues_oversized_line(descriptor: int, offset: int) -> bool:
    return offset > _MAX_LINE_BYTES and not _find_line_end(descriptor, offset - _MAX_LINE_BYTES, offset)


def _measure_line(descriptor: int, start: int, is_final: bool) -> int:
    """Return the length of the line at start, which is 0 if it may be half-written."""
    end = start
    while chunk := os.pread(descriptor, _SCAN_BYTES, end):
        if line_end := _LINE_END_PATTERN.search(chunk):
            end += line_end.start()
            return end - start + (2 if os.pread(descriptor, 2, end) == b"\r\n" else 1)
        end += len(chunk)
    return end - start if is_final else _measure_last_line(descriptor, start, end)


def is_line_start(descriptor: int, offset: int) -> bool:
    return not offset or os.pread(descriptor, 1, offset - 1) in _LINE_ENDS + _VALUE_ENDS
