"""Temporary copies of input files that log rotation compressed before the job had finished them."""

import gzip
import os
import shutil
import tempfile
import zlib

from streamscale.engine.connectors.base import InputDeletedError

COMPRESSED_SUFFIX = ".gz"


class DecompressedEntry:
    """Has the name, content and modification time of the original file. Its copy is freed with its last descriptor."""

    def __init__(self, compressed: "Entry") -> None:
        self.name: str = compressed.name.removesuffix(COMPRESSED_SUFFIX)
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        self.path: str = f"/proc/self/fd/{self._file.fileno()}"
        try:
            with gzip.open(compressed.path) as content:
                shutil.copyfileobj(content, self._file)
        except (gzip.BadGzipFile, EOFError, zlib.error) as error:
            raise InputDeletedError(
                f"{compressed.path} may have unread records, but is not a complete gzip file; restore or remove it"
            ) from error
        self._file.flush()
        os.utime(self._file.fileno(), ns=(0, compressed.stat().st_mtime_ns))

    def __del__(self) -> None:
        self._file.close()

    def stat(self) -> os.stat_result:
        return os.fstat(self._file.fileno())


Entry = os.DirEntry[str] | DecompressedEntry
