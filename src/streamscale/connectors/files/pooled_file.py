"""Keeps the input files of a process within its limit of open files."""

import os
import resource
from collections import OrderedDict
from contextlib import suppress
from io import FileIO

_MIN_POOL_SIZE = 16
_RESERVED_FRACTION = 0.25  # of RLIMIT_NOFILE, for sockets, state and decompressed files

# The open files that have a path, the least recently used first.
_pool: OrderedDict["PooledFile", None] = OrderedDict()


def get_pool_size() -> int:
    return max(_MIN_POOL_SIZE, int(resource.getrlimit(resource.RLIMIT_NOFILE)[0] * (1 - _RESERVED_FRACTION)))


class PooledFile:
    """While the pool is full, a file that has a path may be closed, and is then opened again when it is used."""

    def __init__(self, file: FileIO) -> None:
        self.is_lost = False  # it left its directory while it was closed, and now appears empty
        self._file = file
        self._attributes = os.fstat(file.fileno())
        self._path: str | None = None

    def set_path(self, path: str | None) -> None:
        """Without a path the file stays open."""
        if path is None:
            self.fileno()
            _pool.pop(self, None)
        self._path = path
        if path and not self._file.closed and self not in _pool:
            self._join_pool()

    def fileno(self) -> int:
        if self._file.closed:
            self._reopen_file()
        elif self in _pool:
            _pool.move_to_end(self)
        return self._file.fileno()

    def stat(self) -> os.stat_result:
        """Unlike fileno, it does not count as a use."""
        return (self._stat_path() or os.fstat(self.fileno())) if self._file.closed else os.fstat(self._file.fileno())

    def close(self) -> None:
        _pool.pop(self, None)
        self._file.close()

    def _stat_path(self) -> os.stat_result | None:
        with suppress(FileNotFoundError, NotADirectoryError):
            if self._path and os.path.samestat(attributes := os.stat(self._path), self._attributes):
                return attributes
        return None

    def _join_pool(self) -> None:
        while len(_pool) >= get_pool_size():
            evicted, _ = _pool.popitem(last=False)
            if evicted._stat_path():
                evicted._file.close()
        _pool[self] = None

    def _reopen_file(self) -> None:
        assert self._path
        with suppress(FileNotFoundError):
            if not self._stat_path():
                entries = list(os.scandir(os.path.dirname(self._path)))
                self._path = next(
                    (each.path for each in entries if each.inode() == self._attributes.st_ino), self._path
                )
            self._file = FileIO(self._path)
            if os.path.samestat(os.fstat(self._file.fileno()), self._attributes):
                self._join_pool()
                return
        self._file.close()
        self._file, self.is_lost = FileIO(os.devnull), True
