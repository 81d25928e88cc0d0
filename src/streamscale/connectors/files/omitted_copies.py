"""Finds files that the pattern omits, and that may be rotated copies. See journal/bugs/header-and-omitted-names.md."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors.files.compressed_files import DecompressedEntry, Entry, get_decompressed_name, open_entry
from streamscale.connectors.files.departed_file import has_writer
from streamscale.connectors.files.file_copies import (
    MAX_HEADER_BYTES,
    is_single_line,
    matches_proof,
    may_be_copy,
)
from streamscale.connectors.files.file_names import is_numbered_name, list_original_names
from streamscale.connectors.files.followed_file import FollowedFile
from streamscale.connectors.files.line_files import CHECKSUM_BYTES


def find_ambiguous_copies(
    files: list[FollowedFile], entries: list[Entry], find_input_name: Callable[[str], str | None]
) -> Iterator[tuple[FollowedFile, Entry]]:
    """Yield each of files with each of its ambiguous copies. entries is indexed once, by name and original names."""
    by_name = defaultdict[str, list[Entry]](list)
    for entry in entries if files else ():
        for name in {entry.name, *list_original_names(get_decompressed_name(entry.name) or entry.name)}:
            by_name[name].append(entry)
    for file in files:
        yield from ((file, each) for each in _list_ambiguous_copies(file, by_name[file.proof.name], find_input_name))


def _list_ambiguous_copies(
    file: FollowedFile, entries: list[Entry], find_input_name: Callable[[str], str | None]
) -> list[Entry]:
    """Return the omitted entries that are either a rotation of file, or another writer's log with its header."""
    if (current := next((each for each in entries if each.name == file.proof.name), None)) is None:
        return []
    copies = []
    for entry in entries:
        name = get_decompressed_name(entry.name) or entry.name
        if not is_numbered_name(name, current.name) or find_input_name(name):
            continue
        if file.proof.modified_ns <= entry.stat().st_mtime_ns <= current.stat().st_mtime_ns:
            with suppress(FileNotFoundError, PermissionError, InputDeletedError):
                copies += [entry] if _is_ambiguous_copy(file, entry, current) else []
    return copies


def _is_ambiguous_copy(file: FollowedFile, entry: Entry, current: Entry) -> bool:
    is_archive = get_decompressed_name(entry.name) is not None
    head = DecompressedEntry(entry, MAX_HEADER_BYTES + CHECKSUM_BYTES) if is_archive else entry
    if current.stat().st_ino != file.proof.inode and not (is_archive and is_single_line(head, file.size_bytes)):
        return False  # file continues in entry.
    is_empty_replacement = current.stat().st_ino != file.proof.inode and not current.stat().st_size
    if not (matches_proof(file, head) and (is_empty_replacement or matches_proof(file, current))):
        return False
    has_more_bytes = head.stat().st_size > file.size_bytes
    with open_entry(entry) as descriptor:
        return has_more_bytes and not may_be_copy(head, current) and not has_writer(descriptor)
