"""Finds the files that entered and left a directory between two of its listings. See inotify(7)."""

import ctypes
import os
import struct
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain

from streamscale.connectors.files.compressed_files import get_decompressed_name
from streamscale.connectors.files.directory_listing import escape_name
from streamscale.connectors.files.file_names import (
    PartitionName,
    is_decompressed_partition,
    is_generation,
    list_original_names,
)

_MOVED_FROM, _MOVED_TO, _CREATED, _DELETED, _IS_DIRECTORY = 0x40, 0x80, 0x100, 0x200, 0x40000000
_QUEUE_OVERFLOW = 0x4000
_MAX_REPLACED_COUNT = 32  # per input name
_EVENT = struct.Struct("=4xIII")  # mask, cookie, name length


@dataclass(eq=False)
class UnopenedFile:
    """A file that entered the directory and is no partition yet. It is followed through renames and compression."""

    name: str
    input_name: str
    event_index: int  # of its creation
    is_copy: bool  # it was created under a rotated name, so it may continue a partition instead of becoming one
    inode: int = 0  # 0 until a poll finds it
    poll_count: int = 0  # of the polls that found it with content
    first_poll_s: float = 0.0
    remaining_poll_count: int = 4  # after its removal, until the worker that opened it must have registered it
    is_empty: bool = False
    is_replaced: bool = False  # by a rename
    has_backup_name: bool = False  # it got a suffix that is no rotation's, and may be about to be replaced


class DirectoryWatcher:
    """It sees nothing if the kernel's limit of watchers is reached, and only this host's changes of a shared volume."""

    def __init__(self, path: str, find_input_name: Callable[[str], str | None], max_lifetime_s: float) -> None:
        self.has_overflowed = False
        self._library = ctypes.CDLL(None)
        self._descriptor: int = self._library.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor >= 0:
            weakref.finalize(self, os.close, self._descriptor)
        self._path = path
        self._find_input_name = find_input_name
        self._max_lifetime_s = max_lifetime_s
        self._event_count = 0
        self._files: dict[str, UnopenedFile] = {}  # by name
        self._removed: list[UnopenedFile] = []
        # By input name. A replacement that becomes no partition is a longer copy, and has all their records.
        self._replaced: dict[str, list[UnopenedFile]] = {}
        self._new_archives: dict[str, int] = {}  # event indexes by name, until their originals are deleted
        self._mirrored_names: set[str] = set()  # rotated logs, which only longer copies replace
        self._initial_inodes: set[int] = set()
        with suppress(OSError):
            for entry in list(os.scandir(path)):
                self._initial_inodes.add(entry.inode())
                self._mirrored_names.update(list_original_names(get_decompressed_name(entry.name) or entry.name))

    def take_removed_files(self, partitions: list[PartitionName]) -> list[UnopenedFile]:
        """Return the files that left some calls ago and are still no partitions, given the new partitions."""
        self._apply_events()
        # The path may name another directory by now.
        mask = _MOVED_FROM | _MOVED_TO | _CREATED | _DELETED
        self._library.inotify_add_watch(self._descriptor, os.fsencode(self._path), mask)
        self._poll_files()
        for partition in partitions:
            self._record_partition(partition)
        for file in self._removed:
            file.remaining_poll_count -= 1
        removed = [file for file in self._removed if not file.remaining_poll_count]
        self._removed = [file for file in self._removed if file.remaining_poll_count]
        return list(
            {(file.name, file.is_empty): file for file in removed if not self._is_internal_link(file.name)}.values()
        )

    def has_removed_files(self) -> bool:
        return bool(self._removed)

    def _apply_events(self) -> None:
        moves: dict[int, tuple[str, UnopenedFile | None]] = {}  # by cookie, with the previous name
        for mask, cookie, name in self._read_events():
            self._event_count += 1
            self.has_overflowed |= bool(mask & _QUEUE_OVERFLOW)
            if mask & _IS_DIRECTORY:
                continue
            file = self._files.pop(name, None)
            self._new_archives.pop(name, None)
            if mask & _MOVED_FROM:
                moves[cookie] = name, file
            elif mask & _DELETED:
                self._apply_deletion(name, file)
            elif mask & (_CREATED | _MOVED_TO):
                previous_name, moved = moves.pop(cookie, ("", None))
                is_new = not self._find_input_name(get_decompressed_name(previous_name) or previous_name)
                if file:
                    self._remove_file(file, is_replaced=is_new and name == file.input_name)
                if moved:
                    self._apply_rename(moved, name)
                elif is_new:
                    self._apply_creation(name, is_transferred=bool(mask & _MOVED_TO))
        self._removed += [file for _, file in moves.values() if file]

    def _apply_creation(self, name: str, is_transferred: bool) -> None:
        plain_name = get_decompressed_name(name) or name
        originals = [each for each in list_original_names(plain_name) if self._find_input_name(each) == each]
        existing = (
            each for each in originals if os.path.exists(self._get_path(each)) and not self._is_internal_link(each)
        )
        input_name = next(existing, self._find_input_name(plain_name))
        if input_name and input_name != plain_name and is_transferred:
            self._mirrored_names.add(input_name)
        if plain_name != name:
            if input_name or originals:
                self._new_archives[name] = self._event_count
        elif input_name and self._find_input_name(name) and not (is_transferred and input_name != name):
            # As after a replacement by a rename, a predecessor that every worker listed may have continued a partition.
            self._removed = [
                each for each in self._removed if each.name != name or each.poll_count < 2 or each.is_empty
            ]
            self._files[name] = UnopenedFile(name, input_name, self._event_count, is_copy=input_name != name)
            if (
                is_transferred
                and self._removed
                and self._removed[-1].has_backup_name
                and self._removed[-1].name == name
            ):
                self._remove_file(self._removed.pop(), is_replaced=True)

    def _apply_rename(self, file: UnopenedFile, name: str) -> None:
        plain_name = get_decompressed_name(name) or name
        if name == f"{file.name}~":
            self._remove_file(file, is_replaced=True)
        elif plain_name.startswith(file.name) and not is_generation(plain_name, file.input_name):
            file.has_backup_name = True
            self._remove_file(file)
        elif self._find_input_name(plain_name) or is_generation(plain_name, file.input_name):
            file.name, self._files[name] = name, file
        else:
            self._remove_file(file)

    def _apply_deletion(self, name: str, file: UnopenedFile | None) -> None:
        archives = [
            each
            for each, index in reversed(self._new_archives.items())
            if index > (file.event_index if file else 0)
            if name == get_decompressed_name(each) or name in list_original_names(get_decompressed_name(each) or "")
        ]
        if archives:
            del self._new_archives[archives[0]]
        if file and archives:
            self._apply_rename(file, archives[0])
        elif file:
            self._remove_file(file)

    def _remove_file(self, file: UnopenedFile, is_replaced: bool = False) -> None:
        if not is_replaced:
            self._removed.append(file)
        elif file.poll_count < 2 and not file.is_empty:  # Every worker lists the directory between two polls.
            file.is_replaced = True
            self._replaced[file.input_name] = [*self._replaced.get(file.input_name, ()), file][-_MAX_REPLACED_COUNT:]

    def _poll_files(self) -> None:
        now_s = time.monotonic()
        for name, file in list(self._files.items()):
            with suppress(OSError):
                attributes = os.stat(self._get_path(name))
                file.inode, file.is_empty = file.inode or attributes.st_ino, not attributes.st_size
            if not file.poll_count:
                file.first_poll_s = now_s
            file.poll_count += not file.is_empty
            if file.is_copy or now_s - file.first_poll_s >= self._max_lifetime_s or self._is_internal_link(name):
                del self._files[name]
                self._replaced.pop(name, None)
        if not self._files:
            self._new_archives.clear()

    def _record_partition(self, partition: PartitionName) -> None:
        """Forget the one file that became partition. If no file has its inode, it is the latest of its series."""
        files = [*self._files.values(), *self._removed, *chain.from_iterable(self._replaced.values())]
        matches = [file for file in files if file.inode == partition.inode]
        if not matches and partition.inode in self._initial_inodes:
            self._initial_inodes.remove(partition.inode)
            return
        if not matches:
            related = [
                file
                for file in files
                if not file.is_copy and is_generation(escape_name(file.input_name), partition.file_name)
            ]
            archives = [file for file in related if get_decompressed_name(file.name)]
            matches = archives if archives and is_decompressed_partition(partition) else related
            matches = [file for file in matches if not file.is_empty] or matches
        if (file := max(matches, key=lambda each: each.event_index, default=None)) is None:
            return
        self._removed = [each for each in self._removed if each is not file]
        if self._files.get(file.name) is file:
            del self._files[file.name]
        replaced = self._replaced.pop(file.input_name, [])
        if later := [each for each in replaced if each.event_index > file.event_index]:
            self._replaced[file.input_name] = later
        if file.input_name not in self._mirrored_names:
            self._removed += [each for each in replaced if each.event_index < file.event_index]

    def _get_path(self, name: str) -> str:
        return os.path.join(self._path, name)

    def _is_internal_link(self, name: str) -> bool:
        path = self._get_path(name)
        return os.path.islink(path) and os.path.dirname(os.path.realpath(path)) == os.path.realpath(self._path)

    def _read_events(self) -> Iterator[tuple[int, int, str]]:
        while self._descriptor >= 0:
            try:
                content, offset = os.read(self._descriptor, 1 << 16), 0
            except BlockingIOError:
                return
            while offset < len(content):
                mask, cookie, length = _EVENT.unpack_from(content, offset)
                offset += _EVENT.size + length
                yield mask, cookie, os.fsdecode(content[offset - length : offset].rstrip(b"\0"))
