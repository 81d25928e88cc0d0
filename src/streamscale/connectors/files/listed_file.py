"""A file in the input directory, and its content, which is decompressed on demand."""

import math
import os
import shutil
import struct
import tempfile
import threading
import time
import weakref
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import cached_property
from io import FileIO
from typing import IO

import xxhash

from streamscale.connectors.files.compressed_files import get_decompressed_name, open_archive
from streamscale.connectors.files.directory_listing import ListedEntry
from streamscale.connectors.files.file_names import PartitionName, find_input_name
from streamscale.connectors.files.line_files import CHECKSUM_BYTES, Prefix, compute_fingerprint, has_prefix

# A rotation or a transfer may be incomplete for this long after its last change to a file.
ROTATION_TIMEOUT_S = 5.0
_TIME_ERROR_NS = 2000  # of a modification time that tar or another file system has copied
_MAX_SYNCHRONOUS_BYTES = 256 << 10  # a larger archive is decompressed outside the thread that runs the epochs

_decompression_lock = threading.Lock()


class DecompressionPendingError(Exception):
    """The content is not available yet."""


class RecentArchiveError(DecompressionPendingError):
    """The archive may still grow, so its decompression has not started."""


class ListedFile:
    """One version of a file. Its methods raise FileNotFoundError once its path names another file."""

    def __init__(self, entry: ListedEntry, pattern: str | None) -> None:
        self._pattern = pattern
        self._prefix_matches: dict[Prefix, bool] = {}
        self._decompressed: Future[IO[bytes]] | None = None
        self.inode, self.modified_ns = entry.attributes.st_ino, entry.attributes.st_mtime_ns
        self.set_entry(entry)

    def set_entry(self, entry: ListedEntry) -> None:
        self.entry = entry
        self.name = get_decompressed_name(entry.name) or entry.name
        self.is_compressed = self.name != entry.name
        self.matches_pattern = find_input_name(entry.name, self._pattern) == entry.name
        self.is_selected = self.matches_pattern and not self.is_compressed
        self.input_name = find_input_name(self.name, self._pattern) or (self.name if self.matches_pattern else None)
        self.is_skipped = False  # it is known not to be input, or to be a copy

    def is_recent(self) -> bool:
        return abs(time.time() - self.entry.attributes.st_ctime) < ROTATION_TIMEOUT_S

    def is_older_than(self, time_ns: int | None) -> bool:
        """Some compressors and file systems keep only whole seconds."""
        return self.modified_ns + (_TIME_ERROR_NS if self.modified_ns % 10**9 else 10**9) < (time_ns or 0)

    def is_newer_than(self, time_ns: int) -> bool:
        return self.modified_ns > time_ns + _TIME_ERROR_NS

    def open_file(self) -> FileIO:
        file = FileIO(self.entry.path)
        if os.fstat(file.fileno()).st_ino != self.inode:
            file.close()
            raise FileNotFoundError(f"{self.entry.path} was replaced after the directory was listed")
        return file

    def open_content(self) -> FileIO:
        """Return the file, or a temporary one with its decompressed content."""
        if not self.is_compressed:
            return self.open_file()
        if self._decompressed is None:
            is_large = self.entry.attributes.st_size > _MAX_SYNCHRONOUS_BYTES
            if is_large and abs(time.time() - self.modified_ns / 10**9) < ROTATION_TIMEOUT_S / 5:
                raise RecentArchiveError(self.entry.path)
            self._decompressed = Future()
            if is_large:
                # The thread of an executor would delay the exit of the process.
                threading.Thread(target=self._decompress_in_turn, args=(self._decompressed,), daemon=True).start()
            else:
                self._decompress_file(self._decompressed)
        if not (future := self._decompressed).done():
            raise DecompressionPendingError(self.entry.path)
        if isinstance(future.exception(), OSError):
            self._decompressed = None
        return FileIO(os.dup(future.result().fileno()))

    def release_content(self) -> None:
        self._decompressed = None

    def read_bytes(self, start: int, end: int) -> bytes:
        """Return that range of the content. It decompresses no more than it must."""
        with self._open_stream() as content:
            content.seek(start)
            return content.read(end - start)

    def has_prefix(self, prefix: Prefix) -> bool:
        if prefix not in self._prefix_matches:
            if prefix.length > CHECKSUM_BYTES:
                with self.open_content() as file:
                    self._prefix_matches[prefix] = has_prefix(file.fileno(), prefix)
            else:
                self._prefix_matches[prefix] = xxhash.xxh32_intdigest(self.head[: prefix.length]) == prefix.checksum
        return self._prefix_matches[prefix]

    def starts_with_partition(self, name: PartitionName) -> bool:
        """Return whether it starts with the content at the discovery of that partition. It waits for an archive."""
        length = min(name.content.length, CHECKSUM_BYTES)
        if self.fingerprint != name.fingerprint or not self.has_prefix(name.prefix):
            return False
        end = self.read_bytes(name.content.length - length, name.content.length)
        return xxhash.xxh32_intdigest(end) == name.content.checksum

    def release_head(self) -> None:
        self.__dict__.pop("head", None)

    @cached_property
    def head(self) -> bytes:
        return self.read_bytes(0, CHECKSUM_BYTES)

    @cached_property
    def fingerprint(self) -> str:
        return compute_fingerprint(self.head)

    @cached_property
    def checksum(self) -> str:
        """Identifies the stored bytes, compressed or not, by their size and both ends."""
        with self.open_file() as file:
            return compute_file_checksum(file.fileno())

    def read_written_time_s(self) -> float:
        """Return the latest Unix time at which the content can have been written. A copy keeps a gzip header's."""
        header_time_s = 0
        if self.entry.name.endswith(".gz"):
            with suppress(PermissionError), self.open_file() as file:
                header_time_s = int.from_bytes(os.pread(file.fileno(), 4, 4), "little")  # seconds, or 0; see RFC 1952
        return min(self.modified_ns / 10**9, header_time_s + 1 if header_time_s else math.inf)

    @cached_property
    def gzip_trailer(self) -> tuple[int, ...] | None:
        """The CRC-32 and the size modulo 2**32 of the content, if it is a gzip file; see RFC 1952."""
        if not self.entry.name.endswith(".gz") or (size_bytes := self.entry.attributes.st_size) < 8:
            return None
        with self.open_file() as file:
            return struct.unpack("<II", os.pread(file.fileno(), 8, size_bytes - 8).ljust(8))

    @contextmanager
    def _open_stream(self) -> Iterator[IO[bytes]]:
        with self.open_file() as file:
            if self.is_compressed:
                with open_archive(file, self.entry.name) as content:
                    yield content
            else:
                yield file

    def _decompress_in_turn(self, future: Future[IO[bytes]]) -> None:
        with _decompression_lock:
            self._decompress_file(future)

    def _decompress_file(self, future: Future[IO[bytes]]) -> None:
        try:
            copy = tempfile.TemporaryFile()  # noqa: SIM115
            weakref.finalize(future, copy.close)
            with self._open_stream() as content:
                shutil.copyfileobj(content, copy)
            copy.flush()
            os.utime(copy.fileno(), ns=(0, self.modified_ns))
            future.set_result(copy)
        except Exception as error:
            future.set_exception(error)


def compute_file_checksum(descriptor: int) -> str:
    size_bytes = os.fstat(descriptor).st_size
    ends = (os.pread(descriptor, CHECKSUM_BYTES, offset) for offset in (0, max(0, size_bytes - CHECKSUM_BYTES)))
    return xxhash.xxh3_64_hexdigest(b"".join(ends), seed=size_bytes)
