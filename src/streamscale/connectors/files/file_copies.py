"""Tells a copy of a followed file from another generation with the same start. See journal/bugs/file-copies.md."""

import os
import re
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache

import xxhash

from streamscale.api.connectors import InputDeletedError
from streamscale.connectors.files.compressed_files import DecompressedEntry, Entry, open_entry, read_gzip_trailer
from streamscale.connectors.files.departed_file import has_writer, is_prepared_replacement
from streamscale.connectors.files.file_names import get_name_format, get_series, is_generation, list_original_names
from streamscale.connectors.files.followed_file import FollowedFile
from streamscale.connectors.files.line_files import (
    CHECKSUM_BYTES,
    compute_checksum,
    has_equal_start,
    has_prefix,
    has_several_lines,
    read_fingerprint,
)

# logrotate's copytruncate synchronizes the copy before it truncates the file, which its writer extends meanwhile.
_MAX_TRUNCATION_DELAY_NS = 10 * 10**9
_DATED_SUFFIX = re.compile(r"(?:[._:T-]?\d){6,}Z?")
MAX_HEADER_BYTES = 8192  # a longer start that two files share suggests a copy


def matches_proof(file: FollowedFile, entry: Entry) -> bool:
    with suppress(FileNotFoundError, PermissionError), open_entry(entry) as descriptor:
        return file.verify_proof(descriptor)
    return False


def is_single_line(entry: Entry, size_bytes: int) -> bool:
    """Return whether the first size_bytes of entry are at most one line, which may be every generation's header."""
    with open_entry(entry) as descriptor:
        return not has_several_lines(descriptor, size_bytes)


def has_only_header(file: FollowedFile, copy: Entry, entries: Iterable[Entry]) -> bool:
    """Return whether file, with which copy starts, is a single line with which its successor starts too."""
    return (
        is_single_line(copy, file.size_bytes)
        and _read_successor_fingerprint(file, entries) == file.partition.fingerprint
    )


def is_identified_by_content(file: FollowedFile, copy: Entry, entries: Iterable[Entry]) -> bool:
    """Return whether file, with which copy starts, has several lines, or one that its successor shows is no header."""
    if not is_single_line(copy, file.size_bytes):
        return True
    return _read_successor_fingerprint(file, entries) not in ("", file.partition.fingerprint)


def _read_successor_fingerprint(file: FollowedFile, entries: Iterable[Entry]) -> str:
    """Return "" unless another file has the first name of file, and a first line."""
    for entry in entries:
        if entry.name == file.partition.file_name and entry.stat().st_ino != file.proof.inode:
            with open_entry(entry) as descriptor:
                return read_fingerprint(descriptor)
    return ""


def may_be_refilled(file: FollowedFile) -> bool:
    """Return whether the open file has changed, and its proof may cover only a header, which hides a truncation."""
    return file.is_selected and file.size_bytes <= MAX_HEADER_BYTES and file.is_status_stale()


def is_proof_ambiguous(file: FollowedFile, match: Entry, others: Iterable[Entry]) -> bool:
    """Return whether the proof of file also matches one of others that is no copy of match."""
    for other in others:
        if other is not match and matches_proof(file, other):
            with open_entry(match) as descriptor, open_entry(other) as other_descriptor:
                if not has_equal_start(descriptor, other_descriptor, min(match.stat().st_size, other.stat().st_size)):
                    return True
    return False


def may_be_copy(entry: Entry, original: Entry, default: bool = True) -> bool:
    """Return whether original starts with the several lines of entry, or default if either was replaced."""
    size_bytes = entry.stat().st_size
    with suppress(FileNotFoundError), open_entry(entry) as descriptor, open_entry(original) as original_descriptor:
        return has_equal_start(descriptor, original_descriptor, size_bytes) and has_several_lines(
            descriptor, size_bytes
        )
    return default


@lru_cache(1024)
def has_other_start(archive: Entry, plain: Entry, _change_times_ns: tuple[int, int]) -> bool:
    """Return whether the content of archive is shown to differ from plain. Either may be incomplete."""
    with suppress(FileNotFoundError, PermissionError, InputDeletedError):
        head = DecompressedEntry(archive, CHECKSUM_BYTES)
        if not plain.stat().st_size:
            return head.stat().st_size > 0  # A compressor never empties its input.
        with open_entry(head) as descriptor, open_entry(plain) as plain_descriptor:
            return not has_equal_start(descriptor, plain_descriptor, min(head.stat().st_size, plain.stat().st_size))
    return False


def is_stale_version(entry: Entry, rotated: Entry) -> bool:
    """Return whether entry is an earlier version of rotated, which a mirror keeps until a successor replaces it."""
    attributes, rotated_attributes = entry.stat(), rotated.stat()
    is_older = attributes.st_mtime_ns < rotated_attributes.st_mtime_ns + (
        attributes.st_size == rotated_attributes.st_size
    )
    return is_older and may_be_copy(entry, rotated, default=False)


def is_renumbered_copy(entry: Entry, original: Entry) -> bool:
    """Return whether entry equals the several lines of original, and has a name from the same rotation."""
    return (
        entry.stat().st_size == original.stat().st_size
        and not set(list_original_names(entry.name)).isdisjoint(list_original_names(original.name))
        and may_be_copy(entry, original, default=False)
    )


def is_complete_copy(file: FollowedFile, entry: Entry) -> bool:
    """Return whether entry starts with all bytes of file, which is open or finished."""
    with open_entry(entry) as descriptor:
        if file.is_open:
            return file.verify_proof(descriptor) and has_equal_start(descriptor, file.descriptor, file.size_bytes)
        return file.is_finished and file.verify_proof(descriptor)


def has_same_records(unopened: FollowedFile, other: FollowedFile) -> bool:
    """Return whether other starts with the prefix of unopened, and that is more than a header line."""
    length = unopened.proof.prefix.length
    return other.is_open and unopened.verify_proof(other.descriptor) and has_several_lines(other.descriptor, length)


def select_gzip_originals(files: Iterable[FollowedFile], compressed: Entry) -> set[FollowedFile]:
    """Return the files that were read to their end and that compressed is known, without decompressing it, to equal."""
    trailer = read_gzip_trailer(compressed)
    return {
        file
        for file in files
        if (content := file.proof.content) and (file.is_open or file.is_finished)
        if (content.start, content.end) == (0, file.size_bytes) and trailer == (content.crc, content.end % 2**32)
    }


def measure_concatenation(entry: Entry, files: Iterable[FollowedFile]) -> int:
    """Return the length of the start of entry that consists of several whole files, or 0."""
    remaining = [file for file in files if file.size_bytes]
    remaining.sort(key=lambda file: -file.size_bytes)
    offset = member_count = 0
    with open_entry(entry) as descriptor:
        while matches := [file for file in remaining if _has_file_at(descriptor, offset, file)]:
            offset += matches[0].size_bytes
            member_count += 1
            # Files that match at one offset count once, since a log of identical lines is no concatenation.
            remaining = [file for file in remaining if file not in matches]
    return offset if member_count > 1 else 0


def _has_file_at(descriptor: int, offset: int, file: FollowedFile) -> bool:
    """Return whether the first and the last CHECKSUM_BYTES of file are where a copy at offset would have them."""
    prefix, length = file.proof.prefix, min(file.size_bytes, CHECKSUM_BYTES)
    if xxhash.xxh32_intdigest(os.pread(descriptor, prefix.length, offset)) != prefix.checksum:
        return False
    expected = compute_checksum(file.descriptor, file.size_bytes) if file.is_open else file.proof.checksum
    return xxhash.xxh32_intdigest(os.pread(descriptor, length, offset + file.size_bytes - length)) == expected


def has_file_prefix(entry: Entry, file: FollowedFile) -> bool:
    with open_entry(entry) as descriptor:
        return has_prefix(descriptor, file.proof.prefix)


def is_incomplete_copy(file: FollowedFile, entry: Entry) -> bool:
    """Return whether entry was copied from the truncated file just before the last bytes that were read from it."""
    attributes, proof = entry.stat(), file.proof
    is_shorter = attributes.st_size < max(
        proof.offset, proof.prefix.length, proof.first_end[0] if proof.first_end else 0
    )
    if not (is_shorter and abs(attributes.st_mtime_ns - proof.modified_ns) < _MAX_TRUNCATION_DELAY_NS):
        return False
    with open_entry(entry) as descriptor:
        if attributes.st_size < proof.prefix.length:
            return read_fingerprint(descriptor) == file.partition.fingerprint
        return has_prefix(descriptor, proof.prefix)


def is_being_rewritten(file: FollowedFile, entry: Entry) -> bool:
    """Return whether a copy may be overwriting file in place, as `cp` does, and has not reached its offset yet."""
    size_bytes = entry.stat().st_size
    with suppress(FileNotFoundError, PermissionError), open_entry(entry) as descriptor:
        is_partial = size_bytes < file.proof.offset and read_fingerprint(descriptor) in ("", file.partition.fingerprint)
        return is_partial and file.has_changed_recently() and (has_writer(descriptor) or file.verify_proof(descriptor))
    return False


def is_unfinished_replacement(file: FollowedFile, entry: Entry) -> bool:
    """Return whether entry may become a longer copy of the open file that it has just replaced, as in `tar x`."""
    size_bytes = entry.stat().st_size
    with suppress(OSError), open_entry(entry) as descriptor:
        is_partial = size_bytes < file.size_bytes and has_equal_start(descriptor, file.descriptor, size_bytes)
        return is_partial and (has_writer(descriptor) or file.verify_proof(descriptor))
    return False


def contains_entry(file: FollowedFile, entry: Entry, modified_ns: float) -> bool:
    """Return whether file has all bytes of entry. Raise FileNotFoundError if either changed after the listing.

    If file is gone, a shorter entry must have its first CHECKSUM_BYTES, and be no newer than modified_ns.
    """
    size_bytes, proof = entry.stat().st_size, file.proof
    with open_entry(entry) as descriptor:
        if file.is_open:
            is_contained = has_equal_start(descriptor, file.descriptor, size_bytes)
            if not file.verify_proof(file.descriptor):
                raise FileNotFoundError(f"{proof.name} was truncated after the directory was listed")
            return is_contained
        if size_bytes >= proof.offset:
            return size_bytes == proof.offset and file.verify_proof(descriptor)
        if file.entry:
            with open_entry(file.entry) as original_descriptor:
                return has_equal_start(descriptor, original_descriptor, size_bytes)
        is_older = entry.stat().st_mtime_ns <= modified_ns
        return is_older and proof.prefix.length == CHECKSUM_BYTES and has_prefix(descriptor, proof.prefix)


def is_later_generation(file: FollowedFile, entry: Entry) -> bool:
    """Return whether the rotation that gave file its name produced entry afterwards, whatever their contents."""
    return (
        file.entry is not None
        and get_name_format(file.entry.name) == get_name_format(entry.name)
        and file.entry.stat().st_mtime_ns < entry.stat().st_mtime_ns
    )


def has_backup_name(file: FollowedFile) -> bool:
    """Return whether file was renamed by something other than a rotation, as to app.jsonl~ by `rsync --backup`."""
    return file.entry is not None and not is_generation(file.entry.name, file.partition.file_name)


def is_dated_backup(file: FollowedFile, entry: Entry, last_rename_ns: int) -> bool:
    """Return whether file got a dated name when entry, a longer copy, replaced it, as by `rsync --suffix=.DATE`.

    A dated file is renamed once, so the earlier change time is that of the transfer, unless it exceeds last_rename_ns.
    """
    return bool(
        file.entry
        and file.proof.is_renamed
        and _DATED_SUFFIX.fullmatch(file.entry.name.removeprefix(file.partition.file_name))
        and min(file.entry.stat().st_ctime_ns, entry.stat().st_ctime_ns) <= last_rename_ns
        and is_prepared_replacement(entry.stat(), file.entry.stat())
        and is_complete_copy(file, entry)
        and not is_single_line(entry, file.size_bytes)
    )


def is_superseded(file: FollowedFile, entry: Entry, is_selected: bool) -> bool:
    """Return whether entry is a later version of file, although file is still in the directory.

    entry has the first name of file, or a rotated one. is_selected says whether that name matches the pattern.
    """
    if file.entry is None or not is_complete_copy(file, entry):
        return False
    if file.entry.name.endswith("~"):
        return True
    attributes, modified_ns = entry.stat(), file.status.modified_ns
    is_longer = attributes.st_size > file.size_bytes
    if not file.is_open or attributes.st_mtime_ns < modified_ns:
        return False
    if has_backup_name(file):
        return (is_longer or attributes.st_mtime_ns == modified_ns) and not is_single_line(entry, file.size_bytes)
    # A mirror can receive the rotated file before the one that replaces file.
    is_stale = is_longer and file.entry.name == file.partition.file_name
    return is_stale and not (is_selected and (is_single_line(entry, file.size_bytes) or _is_other_log(file, entry)))


def may_be_other_log(file: FollowedFile, entry: Entry) -> bool:
    """Return whether entry, which supersedes file, may instead be another writer's log that has file as its header."""
    return (
        file.proof.name == file.partition.file_name
        and file.size_bytes <= CHECKSUM_BYTES
        and get_series(entry.name) != get_series(file.partition.file_name)
    )


def _is_other_log(file: FollowedFile, entry: Entry) -> bool:
    """Return whether entry, which starts with file, is the log of another writer, as app-2.jsonl beside app.jsonl.

    A mirror renames its copy or sets its modification time, and either makes the change time differ.
    """
    return (
        entry.stat().st_ctime_ns == entry.stat().st_mtime_ns
        and file.size_bytes <= MAX_HEADER_BYTES
        and get_series(entry.name) != get_series(file.partition.file_name)
    )
