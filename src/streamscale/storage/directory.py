"""An object store in a directory of a local file system."""

import errno
import mmap
import os
import shutil
import stat
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Self

from streamscale.buffers import Buffer
from streamscale.errors import InvalidInputError
from streamscale.storage.base import ObjectInfo, ObjectStore
from streamscale.storage.durable_files import create_directory, sync_directory, write_new_file

_STAGING_DIRECTORY = ".staging"
_RESERVE_FILE = ".reserve"
_RESERVE_BYTES = 1 << 20
_INODE_RESERVE_DIRECTORY = ".reserve-inodes"
_RESERVE_INODE_COUNT = 32
# A staged file this old belongs to a killed process. If its writer is only paused, that write fails and is retried.
_STAGING_MAX_AGE_S = 600.0
_STAGING_SCAN_INTERVAL_S = 60.0


class DirectoryStore(ObjectStore):
    read_thread_count = 1  # more would only compete for the GIL

    def __init__(self, root: Path) -> None:
        super().__init__(str(root.absolute()))
        self._root = root.absolute()
        self._synced_directories: set[Path] = set()
        self._next_staging_scan_s = 0.0

    def initialize(self) -> Self:
        try:
            self.create_directories()
            # The store holds job parameters, which can be passwords.
            if (mode := stat.S_IMODE(self._root.stat().st_mode)) & stat.S_IRWXO:
                self._root.chmod(mode & ~stat.S_IRWXO)
        except OSError as error:
            raise InvalidInputError(f"cannot create checkpoint store {self.url}: {error}") from error
        return self

    def create_directories(self) -> Self:
        create_directory(self._root / _STAGING_DIRECTORY)
        return self

    def is_full(self) -> bool:
        with self._guard_request(_RESERVE_FILE):
            usage = shutil.disk_usage(self._resolve_path(""))
            # A file system without a size limit can report 0 total and 0 free bytes.
            return (usage.total > 0 and usage.free < 2 * _RESERVE_BYTES) or self._lacks_inodes()

    def _lacks_inodes(self) -> bool:
        usage = os.statvfs(self._root)
        if usage.f_files and usage.f_favail == 0:  # A file system that does not count free inodes can report 0 too.
            try:
                write_new_file(path := self._root / _STAGING_DIRECTORY / uuid.uuid4().hex, [])
            except OSError as error:
                return error.errno == errno.ENOSPC
            path.unlink()
        return 0 < usage.f_favail < min(usage.f_files, 2 * _RESERVE_INODE_COUNT)

    def reserve_space(self) -> None:
        with self._guard_request(_RESERVE_FILE):
            if not os.path.exists(f"{self._root}/{_RESERVE_FILE}"):
                if self.is_full():
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                (self._root / _INODE_RESERVE_DIRECTORY).mkdir(exist_ok=True)
                for index in range(_RESERVE_INODE_COUNT):
                    (self._root / _INODE_RESERVE_DIRECTORY / str(index)).touch()
                self._put(_RESERVE_FILE, [os.urandom(_RESERVE_BYTES)])  # A file system can compress zeros.

    def release_space(self) -> None:
        if self.is_full():
            self.delete(
                [_RESERVE_FILE, *(f"{_INODE_RESERVE_DIRECTORY}/{index}" for index in range(_RESERVE_INODE_COUNT))]
            )

    def discard_range(self, path: str, offset: int, length: int) -> None:
        # The object can be missing, and not every file system can punch holes.
        with self._guard_request(path), suppress(OSError), open(self._resolve_path(path), "r+b") as file:
            attributes = os.fstat(file.fileno())
            start = offset + -offset % mmap.PAGESIZE
            end = min(offset + length, attributes.st_size) // mmap.PAGESIZE * mmap.PAGESIZE
            if start < end and attributes.st_nlink == 1:  # Another hard link can belong to a backup.
                with mmap.mmap(file.fileno(), end - start, offset=start) as pages:
                    pages.madvise(mmap.MADV_REMOVE)

    def _translate_errors(self) -> AbstractContextManager[None]:
        return nullcontext()

    def _put(self, path: str, buffers: Sequence[Buffer]) -> None:
        target = self._resolve_path(path)
        with self._stage_file(target, buffers) as staged:
            os.replace(staged, target)

    def _create(self, path: str, buffers: Sequence[Buffer]) -> bool:
        target = self._resolve_path(path)
        with self._stage_file(target, buffers) as staged:
            try:
                os.link(staged, target)
            except FileExistsError:
                return False
            return True

    @contextmanager
    def _stage_file(self, target: Path, buffers: Sequence[Buffer]) -> Iterator[Path]:
        """Yield a synced file for the caller to link as target, then sync that link."""
        staged = self._root / _STAGING_DIRECTORY / uuid.uuid4().hex
        try:
            self._prepare_directory(target.parent)
            write_new_file(staged, buffers)
            yield staged
            sync_directory(target.parent)
        except FileNotFoundError as error:
            self._synced_directories.clear()
            raise OSError(f"{error.filename} was removed during the write") from error
        finally:
            staged.unlink(missing_ok=True)

    def _prepare_directory(self, directory: Path) -> None:
        # An existing directory is synced too: the process that created it may have been killed before its sync.
        if directory != self._root and directory not in self._synced_directories:
            self._prepare_directory(directory.parent)
            directory.mkdir(exist_ok=True)
            sync_directory(directory.parent)
            self._synced_directories.add(directory)

    def _get(self, path: str, max_length: int | None) -> bytes:
        target = self._resolve_path(path)
        with open(target, "rb") as file:
            # While the staged link exists, create() may not have synced the directory. A reader must not act
            # on a manifest that a power loss could still remove.
            if os.fstat(file.fileno()).st_nlink > 1:
                sync_directory(target.parent)
            return file.read(max_length)

    def _get_ranges(self, path: str, ranges: list[tuple[int, int]]) -> list[bytes]:
        with open(self._resolve_path(path), "rb", buffering=0) as file:
            # Announced reads run in parallel, without threads.
            for offset, length in ranges[1:]:
                os.posix_fadvise(file.fileno(), offset, length, os.POSIX_FADV_WILLNEED)
            return [os.pread(file.fileno(), length, offset) for offset, length in ranges]

    def _list_objects(self, prefix: str, start_after: str) -> Iterator[ObjectInfo]:
        return self._walk_objects(self._resolve_path(prefix), f"{prefix}/" if prefix else "", start_after)

    def _walk_objects(self, directory: Path, prefix: str, start_after: str) -> Iterator[ObjectInfo]:
        names = []
        with suppress(FileNotFoundError), os.scandir(directory) as entries:
            names = [
                entry.name + "/" * entry.is_dir()
                for entry in entries
                if entry.name not in (_STAGING_DIRECTORY, _RESERVE_FILE, _INODE_RESERVE_DIRECTORY)
            ]
        for name in sorted(names):
            path = prefix + name
            if name.endswith("/"):
                if path >= start_after[: len(path)]:
                    yield from self._walk_objects(directory / name, path, start_after)
            elif path > start_after:
                with suppress(FileNotFoundError):
                    attributes = os.stat(f"{self._root}/{path}")
                    yield ObjectInfo(path, attributes.st_size, attributes.st_ctime)  # when it got its name

    def _delete(self, paths: list[str]) -> None:
        for path in paths:
            self._resolve_path(path).unlink(missing_ok=True)
        if time.monotonic() < self._next_staging_scan_s:
            return
        self._next_staging_scan_s = time.monotonic() + _STAGING_SCAN_INTERVAL_S
        for staged in (self._root / _STAGING_DIRECTORY).iterdir():
            with suppress(FileNotFoundError):
                if time.time() - staged.stat().st_mtime > _STAGING_MAX_AGE_S:
                    staged.unlink()

    def _resolve_path(self, path: str) -> Path:
        if path.startswith("/") or ".." in path.split("/"):
            raise ValueError(f"object path {path!r} is outside the store")
        # An unmounted store must not look like an empty one.
        if not os.path.isdir(f"{self._root}/{_STAGING_DIRECTORY}"):
            raise OSError("the directory was removed or unmounted")
        return self._root / path
