"""The compression formats of rotated input files."""

import bz2
import gzip
import importlib
import lzma
import os
import sys
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import IO, Any, BinaryIO, NoReturn


class InvalidArchiveError(ValueError):
    """A compressed file is incomplete or damaged, or has an unsupported format."""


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


@contextmanager
def open_archive(file: BinaryIO, name: str) -> Iterator[IO[bytes]]:
    """Yield the decompressed content of file, whose format follows from name."""
    try:
        if not os.fstat(file.fileno()).st_size:
            raise EOFError("the file is empty")
        with _OPENERS[os.path.splitext(name)[1]](file) as content:
            yield content
    except _CONTENT_ERRORS as error:
        if getattr(error, "errno", None):  # gzip and bz2 report invalid content as an OSError without errno.
            raise
        raise InvalidArchiveError(str(error)) from error
