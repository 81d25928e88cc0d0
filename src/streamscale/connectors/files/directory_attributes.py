"""Small named values that belong to an output directory, and that a consumer does not see.

Each is an extended attribute of the directory. Without support or space for it, as on NFS or beyond about 45 values
on ext4, it is a file of that name in a hidden subdirectory.
"""

import errno
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from streamscale.storage.durable_files import create_directory, sync_directory, write_new_file

_UNAVAILABLE_CODES = (errno.ENOTSUP, errno.ENOSYS, errno.ENODATA, errno.ENOENT, errno.EPERM, errno.EACCES, errno.EINVAL)
_CAPACITY_CODES = (errno.ENOSPC, errno.EDQUOT, errno.E2BIG, errno.ERANGE)
_SUBDIRECTORY_NAME = ".streamscale-cursors"


@contextmanager
def _suppress_unavailable_attribute() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _UNAVAILABLE_CODES + _CAPACITY_CODES:
            raise


class DirectoryAttributes:
    """Names start with "user."."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._subdirectory = directory, directory / _SUBDIRECTORY_NAME

    def list_names(self) -> set[str]:
        names = []
        with _suppress_unavailable_attribute():
            names = os.listxattr(self._directory)
        with suppress(FileNotFoundError):
            names += os.listdir(self._subdirectory)
        return set(names)

    def read_value(self, name: str) -> bytes | None:
        with suppress(FileNotFoundError):
            return (self._subdirectory / name).read_bytes()
        with _suppress_unavailable_attribute():
            return os.getxattr(self._directory, name)
        return None

    def write_value(self, name: str, content: bytes) -> None:
        if not (path := self._subdirectory / name).exists():
            with _suppress_unavailable_attribute():
                os.setxattr(self._directory, name, content)
                return
            create_directory(self._subdirectory)
        temporary_path = self._subdirectory / f"{secrets.token_hex(8)}.tmp"
        try:
            write_new_file(temporary_path, [content])
            os.replace(temporary_path, path)
        finally:
            temporary_path.unlink(missing_ok=True)
        sync_directory(self._subdirectory)

    def remove_value(self, name: str) -> None:
        with _suppress_unavailable_attribute():
            os.removexattr(self._directory, name)
        with suppress(FileNotFoundError):
            (self._subdirectory / name).unlink()
            sync_directory(self._subdirectory)
