"""Finds the files that were input at the job's submission, and have since been rotated without being written."""

import ctypes
import math
import os
import struct
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from streamscale.api.connectors import InputDeletedError
from streamscale.api.context import get_context
from streamscale.connectors.files import file_names
from streamscale.connectors.files.compressed_files import DecompressedEntry, Entry, get_decompressed_name, open_entry
from streamscale.connectors.files.directory_listing import list_directory
from streamscale.connectors.files.line_files import CHECKSUM_BYTES, has_equal_start

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("=I76xqI164x")  # stx_mask and stx_btime; see statx(2)


def list_initial_files(
    entries: list[Entry], find_input_name: Callable[[str], str | None], submitted_at_s: float
) -> list[Entry]:
    """A rotation keeps the modification time, so change and birth times must show when it happened."""
    generations, initial = defaultdict[str, list[Entry]](list), []
    for entry in sorted(entries, key=lambda each: each.stat().st_mtime_ns):
        if input_name := find_input_name(get_decompressed_name(entry.name) or entry.name):
            generations[input_name].append(entry)
    for input_name, members in generations.items():
        index = sum(each.stat().st_mtime <= submitted_at_s for each in members) - 1
        if index < 0 or members[index].name == input_name:
            continue
        entry, later_files = members[index], members[index + 1 :]
        is_latest_rotation = [each.name for each in later_files] == [input_name]
        if _bound_rotation_time_s(members, index, input_name, submitted_at_s) > submitted_at_s or (
            is_latest_rotation and _was_truncated_after(later_files[0], entry, submitted_at_s)
        ):
            initial.append(entry)
    return initial


def find_omitted_file(directory: str, pattern: str | None, earlier_time_s: float) -> str | None:
    """Return the name of a file that may have been rotated between earlier_time_s and the job's submission."""
    for entry in list_directory(directory)[0] if os.path.isdir(directory) else ():
        input_name = file_names.find_input_name(get_decompressed_name(entry.name) or entry.name, pattern)
        is_rotated = input_name and file_names.find_input_name(entry.name, pattern) != entry.name
        status = entry.stat()
        if is_rotated and status.st_mtime <= get_context().submitted_at_s and status.st_ctime >= earlier_time_s:
            return entry.name
    return None


def _bound_rotation_time_s(generations: list[Entry], index: int, input_name: str, submitted_at_s: float) -> float:
    """Return the latest time at which generations[index] can have been rotated, or 0 if it was copied in later."""
    entry, later_files = generations[index], generations[index + 1 :]
    if get_decompressed_name(entry.name):
        if any(each.name == input_name and _is_copy(each) for each in later_files):
            return 0.0
        # With delaycompress, each rotation creates the archive of the preceding generation.
        is_delayed = any(each.name != input_name and not get_decompressed_name(each.name) for each in later_files)
        later_files += generations[max(0, index - is_delayed) : index + 1]
    elif read_birth_time_s(entry) > submitted_at_s:
        return 0.0
    return min([entry.stat().st_ctime, *(read_birth_time_s(each) or math.inf for each in later_files)])


def _was_truncated_after(current: Entry, copy: Entry, time_s: float) -> bool:
    """Return whether copy was created after time_s, from bytes that the inode of current had and no longer has."""
    if not 0 < read_birth_time_s(current) <= copy.stat().st_mtime_ns / 10**9:
        return False
    if min(read_birth_time_s(copy), current.stat().st_mtime) <= time_s:
        return False
    with suppress(FileNotFoundError, PermissionError, InputDeletedError):  # The discovery defers or reports copy.
        head = DecompressedEntry(copy, CHECKSUM_BYTES) if get_decompressed_name(copy.name) else copy
        with open_entry(head) as descriptor, open_entry(current) as current_descriptor:
            return not has_equal_start(descriptor, current_descriptor, head.stat().st_size)
    return False


def _is_copy(entry: Entry) -> bool:
    """Return whether entry was modified before its birth, which is then the time of a transfer."""
    return entry.stat().st_mtime_ns / 10**9 < read_birth_time_s(entry)


def read_birth_time_s(entry: Entry) -> float:
    """Return 0 if the file system does not report it."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    if ctypes.CDLL(None).statx(_AT_FDCWD, os.fsencode(entry.path), 0, _STATX_BTIME, buffer):
        return 0.0
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return float((seconds * 10**9 + nanoseconds) / 10**9) if mask & _STATX_BTIME else 0.0
