"""Reports the input files that enter and leave the directory between two of its listings. See inotify(7)."""

import ctypes
import os
import struct
import time
import weakref
from collections.abc import Iterable, Iterator, Sequence

from streamscale.connectors.files.directory_listing import escape_name
from streamscale.connectors.files.file_names import find_input_name, list_original_names
from streamscale.connectors.files.input_warnings import InputWarnings
from streamscale.connectors.files.listed_file import ListedFile

_MOVED_FROM, _MOVED_TO, _CREATED, _DELETED, _QUEUE_OVERFLOW = 0x40, 0x80, 0x100, 0x200, 0x4000
_EVENT = struct.Struct("=4xIII")  # mask, cookie, name length
_MAX_DISCOVERY_S = 10.0  # a new file becomes a partition within this time


class RemovalWatcher:
    """It sees only this host's changes. A log with rotated files needs none, since their sequence shows a gap."""

    def __init__(self, path: str, pattern: str | None, warnings: InputWarnings) -> None:
        self._path, self._pattern, self._warnings = path, pattern, warnings
        self._library = ctypes.CDLL(None)
        self._descriptor: int = self._library.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor >= 0:
            weakref.finalize(self, os.close, self._descriptor)
        self._unlisted_names: set[str] = set()  # of the files that were created since the last listing
        self._removed_names: set[str] = set()
        self._replaced_at_s: dict[str, float] = {}  # monotonic times, by the name that another file took

    def read_changes(self) -> None:
        """Call it before each listing."""
        moves: dict[int, tuple[str, bool]] = {}  # by cookie: the previous name, and whether the file is unlisted
        for mask, cookie, name in self._read_events():
            is_unlisted = name in self._unlisted_names
            self._unlisted_names.discard(name)
            if mask & _QUEUE_OVERFLOW:
                self._warnings.add_message("the directory changed too often to tell whether files were removed unread")
            elif mask & _MOVED_FROM:
                moves[cookie] = name, is_unlisted
            elif is_unlisted:
                self._removed_names.add(name)
            if mask & (_CREATED | _MOVED_TO) and find_input_name(name, self._pattern) == name:
                previous_name, was_unlisted = moves.pop(cookie, ("", True))
                if was_unlisted or not find_input_name(previous_name, self._pattern):
                    self._unlisted_names.add(name)
        self._removed_names.update(name for name, is_unlisted in moves.values() if is_unlisted)
        # The path may name another directory by now.
        mask = _MOVED_FROM | _MOVED_TO | _CREATED | _DELETED
        self._library.inotify_add_watch(self._descriptor, os.fsencode(self._path), mask)

    def compare_listing(self, listing: Sequence[ListedFile]) -> None:
        self._unlisted_names.clear()
        if not self._removed_names:
            return
        logs = {original for each in listing for original in list_original_names(each.name)}
        logs.update(each.name for each in listing if each.is_compressed)
        names, now_s = {each.name for each in listing}, time.monotonic()
        self._replaced_at_s = {name: s for name, s in self._replaced_at_s.items() if now_s - s < _MAX_DISCOVERY_S}
        for name in sorted(self._removed_names - logs):
            if name in names:
                self._replaced_at_s[name] = now_s
            else:
                self._warnings.add_warning(name, "was removed before the job had opened it, so it may be unread")
        self._removed_names.clear()

    def record_partitions(self, file_names: Iterable[str]) -> None:
        """A replacement that becomes no partition is a longer copy, and has the records of the replaced file."""
        for name in self._replaced_at_s.keys() & set(file_names):
            if time.monotonic() - self._replaced_at_s.pop(name) < _MAX_DISCOVERY_S:
                problem = "was replaced before the job had opened it, so records that its successor lacks were not read"
                self._warnings.add_warning(name, problem)

    def _read_events(self) -> Iterator[tuple[int, int, str]]:
        while self._descriptor >= 0:
            try:
                content, offset = os.read(self._descriptor, 1 << 16), 0
            except BlockingIOError:
                return
            while offset < len(content):
                mask, cookie, length = _EVENT.unpack_from(content, offset)
                offset += _EVENT.size + length
                yield mask, cookie, escape_name(os.fsdecode(content[offset - length : offset].rstrip(b"\0")))
