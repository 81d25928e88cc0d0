"""Temporary copies of input files that log rotation compressed before the job had finished them."""

import bz2
import gzip
import lzma
import math
import os
import shutil
import tempfile
import zlib
from collections.abc import Callable
from contextlib import suppress
from io import BufferedIOBase

from streamscale.engine.connectors.base import InputDeletedError

_OPENERS: dict[str, Callable[[str], BufferedIOBase]] = {".gz": gzip.GzipFile, ".bz2": bz2.BZ2File, ".xz": lzma.LZMAFile}


def get_decompressed_name(name: str) -> str | None:
    """Return None unless name is that of a compressed file."""
    stem, suffix = os.path.splitext(name)
    return stem if suffix in _OPENERS else None


def has_compressed_copy(path: str) -> bool:
    return any(os.path.exists(path + suffix) for suffix in _OPENERS)


def read_original_time_s(compressed: "Entry") -> float:
    """Return the latest Unix time at which the content can have been written. A copy keeps that of a gzip header."""
    header_time_s = 0
    if compressed.name.endswith(".gz"):
        with suppress(PermissionError), open(compressed.path, "rb") as file:
            header_time_s = int.from_bytes(file.read(8)[4:], "little")  # whole seconds, or 0; see RFC 1952
    return min(compressed.stat().st_mtime, header_time_s + 1 if header_time_s else math.inf)


class DecompressedEntry:
    """Has the name, content and modification time of the original file. Its copy is freed with its last descriptor."""

    def __init__(self, compressed: "Entry", max_bytes: int | None = None) -> None:
        name, suffix = os.path.splitext(compressed.name)
        self.name: str = name
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        self.path: str = f"/proc/self/fd/{self._file.fileno()}"
        try:
            with _OPENERS[suffix](compressed.path) as content:
                if os.fstat(content.fileno()).st_ino != compressed.stat().st_ino:
                    raise FileNotFoundError(f"{compressed.path} was replaced after the directory was listed")
                if max_bytes is None:
                    shutil.copyfileobj(content, self._file)
                else:
                    self._file.write(content.read(max_bytes))
        except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
            # gzip and bz2 report invalid content as an OSError without errno.
            if isinstance(error, FileNotFoundError) or getattr(error, "errno", None):
                raise
            raise InputDeletedError(
                f"{compressed.path} may have unread records, but is not a complete {suffix} file; restore or remove it"
            ) from error
        self._file.flush()
        os.utime(self._file.fileno(), ns=(0, compressed.stat().st_mtime_ns))

    def __del__(self) -> None:
        self._file.close()

    def stat(self) -> os.stat_result:
        return os.fstat(self._file.fileno())


Entry = os.DirEntry[str] | DecompressedEntry
