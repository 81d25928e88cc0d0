"""Records the input files at a job's first submission, and finds them by their content after a rotation."""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress

from streamscale.api.connectors import InputDeletedError
from streamscale.api.context import SubmittedFile, get_context
from streamscale.connectors.files.compressed_files import DecompressedEntry, Entry, get_decompressed_name, open_entry
from streamscale.connectors.files.directory_listing import escape_name, list_directory
from streamscale.connectors.files.file_names import (
    find_input_name,
    get_name_format,
    is_numbered_name,
    list_original_names,
)
from streamscale.connectors.files.initial_files import read_birth_time_s
from streamscale.connectors.files.line_files import CHECKSUM_BYTES, compute_checksum


def list_submitted_files(directory: str, pattern: str | None, max_count: int) -> list[SubmittedFile]:
    """Return the most recently modified input files that this host can read, the empty ones last."""
    try:
        entries, _ = list_directory(directory)
    except OSError:
        return []
    entries = [each for each in entries if find_input_name(each.name, pattern) == each.name]
    files = []
    for entry in sorted(entries, key=lambda each: (not each.stat().st_size, -each.stat().st_mtime_ns))[:max_count]:
        size_bytes = entry.stat().st_size
        with suppress(OSError):
            first, last = _read_checksum(entry, min(size_bytes, CHECKSUM_BYTES)), _read_checksum(entry, size_bytes)
            if first is not None and last is not None:
                files.append(SubmittedFile(entry.name, size_bytes, first, last, entry.stat().st_ino))
    return files


def get_submitted_files(directory: str) -> list[SubmittedFile]:
    """A directory that the first submission did not name may be a copy of any that it did."""
    files = get_context().submitted_files
    return files.get(escape_name(directory), [file for each in files.values() for file in each])


def find_rotated_files(files: Iterable[SubmittedFile], entries: Iterable[Entry]) -> list[Entry]:
    """Return the newest entry that starts with each of files, unless the entry with its name still does."""
    generations, rotated = _group_generations(entries), []
    for file in (each for each in files if each.size_bytes):
        candidates = sorted(generations[file.name], key=lambda each: (each.name != file.name, -each.stat().st_mtime_ns))
        match = next((each for each in candidates if _starts_with_file(each, file)), None)
        if match and match.name != file.name:
            rotated.append(match)
    return rotated


def precedes_submitted_file(entry: Entry, file: SubmittedFile, entries: Iterable[Entry]) -> bool:
    """Return whether entry lacks the bytes of file, and is older than a generation that has them."""
    modified_ns = entry.stat().st_mtime_ns
    later = (each for each in _group_generations(entries)[file.name] if each.stat().st_mtime_ns > modified_ns)
    return any(_starts_with_file(each, file) for each in later) and not _starts_with_file(entry, file)


def find_numbered_renames(files: list[SubmittedFile], entries: Iterable[Entry], pattern: str | None) -> dict[str, str]:
    """Map the names of files to their new ones, such as app.1.jsonl. A start that entries share may be a header."""
    generations, renames = _group_generations(entries), {}
    for file in files:
        names = {each: get_decompressed_name(each.name) or each.name for each in generations[file.name]}
        matches = {each.name for each in names if each.name != file.name and _is_submitted_inode(each, file)}
        if any(each.name == file.name and _is_submitted_inode(each, file) for each in names):
            matches = set()  # The other name is a hard link.
        if not (matches or file.size_bytes):
            matches = _find_archive_of_empty_file(file, files, names, pattern)
        elif not (matches or any(each.name == file.name and _starts_with_file(each, file) for each in names)):
            matches = {name for each, name in names.items() if _starts_with_file(each, file)}
        if len(matches) == 1 and is_numbered_name(name := matches.pop(), file.name):
            renames[file.name] = name
    return renames


def _is_submitted_inode(entry: Entry, file: SubmittedFile) -> bool:
    """A file that was created after the submission has only reused the inode."""
    return (
        entry.stat().st_ino == file.inode
        and not get_decompressed_name(entry.name)
        and 0 < read_birth_time_s(entry) <= get_context().submitted_at_s
        and _starts_with_file(entry, file)
    )


def _find_archive_of_empty_file(
    file: SubmittedFile, files: list[SubmittedFile], generations: Iterable[Entry], pattern: str | None
) -> set[str]:
    """Return one name for each format of the new numbered archives that pattern selects and only file can explain."""
    names = {
        get_name_format(name): name
        for each in generations
        if (name := get_decompressed_name(each.name)) and each.stat().st_mtime > get_context().submitted_at_s
        if find_input_name(name, pattern) == name and is_numbered_name(name, file.name)
    }
    others = [each.name for each in files if each.name != file.name]
    return {
        name
        for name_format, name in names.items()
        if not any(get_name_format(each) == name_format or each in list_original_names(name) for each in others)
    }


def _group_generations(entries: Iterable[Entry]) -> defaultdict[str, list[Entry]]:
    generations = defaultdict[str, list[Entry]](list)
    for entry in entries:
        name = get_decompressed_name(entry.name) or entry.name
        for original_name in (name, *list_original_names(name)):
            generations[original_name].append(entry)
    return generations


def _starts_with_file(entry: Entry, file: SubmittedFile) -> bool:
    checksums = {min(file.size_bytes, CHECKSUM_BYTES): file.first_checksum, file.size_bytes: file.last_checksum}
    is_archive = entry.name != file.name and get_decompressed_name(entry.name)
    with suppress(FileNotFoundError, PermissionError, InputDeletedError):  # The discovery defers or reports entry.
        return all(
            _read_checksum(DecompressedEntry(entry, offset) if is_archive else entry, offset) == checksum
            for offset, checksum in checksums.items()
        )
    return False


def _read_checksum(entry: Entry, offset: int) -> int | None:
    with open_entry(entry) as descriptor:
        return compute_checksum(descriptor, offset)
