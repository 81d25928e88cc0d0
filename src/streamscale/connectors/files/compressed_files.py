"""Temporary copies of input files that log rotation compressed before the job had finished them."""

import bz2
import gzip
import importlib
import lzma
import math
import os
import shutil
import struct
import sys
import tempfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from typing import IO, Any, BinaryIO, NoReturn

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors.files.directory_listing import ListedEntry
from streamscale.connectors.files.line_files import open_descriptor


@contextmanager
def _open_zstd(file: BinaryIO) -> Iterator[Any]:
    zstd = importlib.import_module("compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd")
    try:
        with zstd.open(file) as content:
            yield content
    except zstd.ZstdError as error:
        raise ValueError(str(error)) from error


def _open_zip(file: BinaryIO) -> IO[bytes]:
    archive = zipfile.ZipFile(file)
    (name,) = archive.namelist()
    return archive.open(name)


def _reject_format(_file: BinaryIO) -> NoReturn:
    raise ValueError("the format is not supported")


_OPENERS: dict[str, Callable[[BinaryIO], AbstractContextManager[Any]]] = {
    ".gz": gzip.open,
    ".gzip": gzip.open,
    ".bz2": bz2.open,
    ".xz": lzma.open,
    ".lzma": lzma.open,
    ".zst": _open_zstd,
    ".zstd": _open_zstd,
    ".zip": _open_zip,
    **dict.fromkeys(
        (".7z", ".age", ".br", ".deflate", ".gpg", ".lz", ".lz4", ".lzo", ".rar", ".snappy", ".sz", ".tgz", ".Z"),
        _reject_format,
    ),
}
# zipfile raises RuntimeError for an encrypted member.
_CONTENT_ERRORS = (OSError, EOFError, RuntimeError, ValueError, zlib.error, lzma.LZMAError, zipfile.BadZipFile)


def get_decompressed_name(name: str) -> str | None:
    """Return None unless name is that of a compressed file."""
    stem, suffix = os.path.splitext(name)
    return stem if suffix in _OPENERS else None


def read_original_time_s(compressed: "Entry") -> float:
    """Return the latest Unix time at which the content can have been written. A copy keeps that of a gzip header."""
    header_time_s = 0
    if compressed.name.endswith(".gz"):
        with suppress(PermissionError), open_entry(compressed) as descriptor:
            header_time_s = int.from_bytes(os.pread(descriptor, 4, 4), "little")  # whole seconds, or 0; see RFC 1952
    return min(compressed.stat().st_mtime, header_time_s + 1 if header_time_s else math.inf)


def read_gzip_trailer(compressed: "Entry") -> tuple[int, ...] | None:
    """Return the CRC-32 and the size modulo 2**32 of the content, if it is a gzip file; see RFC 1952."""
    with open_entry(compressed) as descriptor:
        trailer = os.pread(descriptor, 8, max(0, compressed.stat().st_size - 8))
    return struct.unpack("<II", trailer) if compressed.name.endswith(".gz") and len(trailer) == 8 else None


class DecompressedEntry:
    """Has the name, content and modification time of the original file. Its copy is freed with its last descriptor."""

    def __init__(self, compressed: "Entry", max_bytes: int | None = None) -> None:
        name, suffix = os.path.splitext(compressed.name)
        self.name: str = name
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        self.path: str = f"/proc/self/fd/{self._file.fileno()}"
        try:
            with (
                open_entry(compressed) as descriptor,
                open(descriptor, "rb", closefd=False) as file,
                _OPENERS[suffix](file) as content,
            ):
                if not os.fstat(descriptor).st_size:
                    raise EOFError("the file is empty")
                if max_bytes is None:
                    shutil.copyfileobj(content, self._file)
                else:
                    self._file.write(content.read(max_bytes))
        except _CONTENT_ERRORS as error:
            # gzip and bz2 report invalid content as an OSError without errno.
            if isinstance(error, FileNotFoundError) or getattr(error, "errno", None):
                raise
            raise InputDeletedError(
                f"{compressed.path} may have unread records, but cannot be decompressed ({error}); "
                "decompress, restore or remove it"
            ) from error
        self._file.flush()
        os.utime(self._file.fileno(), ns=(0, compressed.stat().st_mtime_ns))

    def __del__(self) -> None:
        self._file.close()

    def stat(self) -> os.stat_result:
        return os.fstat(self._file.fileno())


Entry = ListedEntry | DecompressedEntry


@contextmanager
def open_entry(entry: Entry) -> Iterator[int]:
    """Yield a descriptor. Raise FileNotFoundError if the path no longer names the file that was listed."""
    with open_descriptor(entry.path) as descriptor:
        if os.fstat(descriptor).st_ino != entry.stat().st_ino:
            raise FileNotFoundError(f"{entry.path} was replaced after the directory was listed")
        yield descriptor
