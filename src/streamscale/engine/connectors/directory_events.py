"""Finds the files that entered and left a directory between two of its listings. See inotify(7)."""

import ctypes
import os
import struct
import time
import weakref
from collections.abc import Callable, Iterator

from streamscale.engine.connectors.directory_listing import escape_name

_MOVED_FROM, _MOVED_TO, _CREATED, _DELETED, _IS_DIRECTORY = 0x40, 0x80, 0x100, 0x200, 0x40000000
_EVENT = struct.Struct("=4xIII")  # mask, cookie, name length


class DirectoryWatcher:
    """It sees nothing if the kernel's limit of watchers is reached, and only this host's changes of a shared volume."""

    def __init__(self, path: str, is_input: Callable[[str], object], max_lifetime_s: float) -> None:
        self._library = ctypes.CDLL(None)
        self._descriptor: int = self._library.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor >= 0:
            weakref.finalize(self, os.close, self._descriptor)
        self._path = os.fsencode(path)
        self._is_input = is_input
        self._max_lifetime_s = max_lifetime_s
        self._creation_times_s: dict[str, float] = {}  # by name

    def take_removed_names(self) -> list[str]:
        """Return the input files that have left since the previous call, within max_lifetime_s of their creation."""
        now_s = time.monotonic()
        times_s = self._creation_times_s
        removed: dict[int | str, str] = {}  # by the cookie of a rename, or else by name
        renamed_cookies = set()  # of files that are not new
        for mask, cookie, name in self._read_events():
            if mask & _IS_DIRECTORY or not self._is_input(name):
                continue
            if mask & (_CREATED | _MOVED_TO):
                removed.pop(cookie, None)
                if cookie not in renamed_cookies:
                    times_s[name] = now_s
            elif times_s.pop(name, None):
                removed[cookie or name] = name
            elif cookie:
                renamed_cookies.add(cookie)
        self._creation_times_s = {name: each for name, each in times_s.items() if now_s - each < self._max_lifetime_s}
        # The path may name another directory by now.
        self._library.inotify_add_watch(self._descriptor, self._path, _MOVED_FROM | _MOVED_TO | _CREATED | _DELETED)
        return list(removed.values())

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
