"""Matches the files of a directory to the partitions of one worker. See journal/source-identity.md."""

import math
import os
import time
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Sequence
from contextlib import ExitStack, suppress

from streamscale.api.connectors import DELETED_OFFSET, InputDeletedError, Position
from streamscale.api.context import get_context
from streamscale.connectors.files.archive_directories import list_moved_successors
from streamscale.connectors.files.background_decompression import BackgroundDecompressor
from streamscale.connectors.files.compressed_files import (
    DecompressedEntry,
    Entry,
    get_decompressed_name,
    open_entry,
    read_original_time_s,
)
from streamscale.connectors.files.departed_file import close_after_handover, has_writer
from streamscale.connectors.files.directory_listing import list_directory
from streamscale.connectors.files.edited_files import DeletedFileSamples
from streamscale.connectors.files.file_copies import (
    MAX_HEADER_BYTES,
    contains_entry,
    has_backup_name,
    has_file_prefix,
    has_only_header,
    has_other_start,
    has_same_records,
    is_being_rewritten,
    is_complete_copy,
    is_dated_backup,
    is_identified_by_content,
    is_incomplete_copy,
    is_later_generation,
    is_proof_ambiguous,
    is_renumbered_copy,
    is_single_line,
    is_stale_version,
    is_superseded,
    is_unfinished_replacement,
    matches_proof,
    may_be_copy,
    may_be_other_log,
    may_be_refilled,
    measure_concatenation,
    select_gzip_originals,
)
from streamscale.connectors.files.file_names import (
    DECOMPRESSED_INODE,
    PartitionName,
    ReadOrder,
    compute_archive_inode,
    find_input_name,
    get_counter,
    get_name_format,
    get_read_order,
    get_series,
    is_generation,
    is_numbered_name,
    list_original_names,
    parse_partition_name,
    resolve_read_orders,
)
from streamscale.connectors.files.followed_file import ROTATION_TIMEOUT_S, Archive, FollowedFile
from streamscale.connectors.files.ignored_files import IgnoredFiles, compute_file_checksum
from streamscale.connectors.files.initial_files import list_initial_files, read_birth_time_s
from streamscale.connectors.files.input_warnings import InputWarnings
from streamscale.connectors.files.line_files import (
    CHECKSUM_BYTES,
    Prefix,
    has_prefix,
    has_several_lines,
    read_fingerprint,
    read_prefix,
)
from streamscale.connectors.files.omitted_copies import find_ambiguous_copies
from streamscale.connectors.files.pending_files import PendingFiles
from streamscale.connectors.files.rewritten_archives import find_file_with_end
from streamscale.connectors.files.submitted_files import (
    find_numbered_renames,
    find_rotated_files,
    get_submitted_files,
    precedes_submitted_file,
)
from streamscale.connectors.files.unseen_files import ListingComparer

_VERIFIED_BYTES_PER_CALL = 2 << 20
_MAX_SYNCHRONOUS_BYTES = 2 << 20  # a discovery does not wait for the archive of a larger file that was read
_MAX_LISTING_COUNT = 3  # per search for an unfinished file, while the directory changes

_TIMESTAMP_RESOLUTION_NS = 20_000_000  # two ticks of the kernel's coarse clock


class InputDirectory:
    """A partition continues in the file that has the bytes that it read, and its inode or its name. Others are new."""

    def __init__(self, path: str, pattern: str | None, warnings: InputWarnings) -> None:
        self.path = path
        self.files: dict[str, FollowedFile] = {}  # by partition, for those that this worker owns; a series is in order
        self.indexes: dict[str, int] = {}  # of all partitions
        self.changed_partitions: set[str] = set()  # whose proofs changed
        self.ignored_files = IgnoredFiles()
        # Markers of ignored_files, and second partitions of a file that a rescale made two workers discover.
        self._empty_partitions: set[str] = set()
        # Until all are partitions no file may finish, since only an unfinished one leads a later attempt to them.
        self.decompressed_entries: dict[tuple[int, int], Entry] = {}  # by the compressed file's inode and time
        self._pattern = pattern
        self._warnings = warnings
        self._comparer = ListingComparer(warnings)
        self._deleted_samples = DeletedFileSamples()
        self._first_partition = ""
        self._has_checked_moves = False
        # The input names and modification times of the input at the submission; None before the first discovery.
        self._initial_files: set[tuple[str | None, int]] | None = None
        self._initial_renames: dict[str, str] = {}  # a result of find_numbered_renames
        self._directory_identity = (0, 0)  # at the latest listing
        self._owned: set[str] = set()
        self._generation_counts: Counter[tuple[str, int]] = Counter()
        self._proposal_counts: Counter[tuple[str, int]] = Counter()
        self._latest_partitions: dict[Hashable, str] = {}  # by each key of _list_relation_keys
        self._prefixes = defaultdict[Hashable, set[Prefix]](set)  # of all partitions, by fingerprint and series
        self._proposed: dict[str, FollowedFile] = {}  # discovered, but not registered yet
        self._admitted: dict[str, FollowedFile] = {}  # they stay open if this worker also acquires them
        self._fingerprints: dict[tuple[int, int, int], tuple[str, Prefix]] = {}  # by inode, change time and size
        # The compressed files that need no further check: inode and modification time, with is_primary and the input
        # name at the check.
        self._checked_archives: set[tuple[int, int, bool, str | None]] = set()
        # Those that the pattern omits and that extend a followed file, with the result of _list_original_times_ns.
        # They need another check after a mirror has replaced that file.
        self._provisional_archives: dict[tuple[int, int], list[int]] = {}
        self._decompressor = BackgroundDecompressor()
        self._is_primary = False  # at the latest discovery
        self._listed_inodes: set[int] = set()
        self._changing_names: list[str] = []  # during the latest search for a missing file
        self._input_names: set[str] = set()  # of all partitions
        # Each input name with the format of a name that a file was rotated to. Other numbered names may be shards.
        self._rotation_formats: set[tuple[str, str]] = set()
        self._awaited_since_s: dict[tuple[PartitionName, str], float] = {}  # monotonic times; see _await_replacement
        self._reported_names: set[str] = set()  # by _check_numbered_files
        # By path, as of the last discovery: the directory, and the input files that had no first line yet.
        self._watched_versions: dict[str, tuple[int, int, int] | None] = {}
        # As of the last discovery, with their inodes. copytruncate may truncate them, which changes no directory.
        self._copied_files: dict[FollowedFile, int] = {}
        # The files of the latest listing that cannot be examined yet. No later file of their series is proposed.
        self._pending_files: list[tuple[str, int]] = []  # name and modification time

    def has_changed(self) -> bool:
        """Return whether a file may have become a partition since the last discovery."""
        return any(
            version is None or version != _read_version(path) for path, version in self._watched_versions.items()
        ) or not all(
            file.is_open and file.proof.inode == inode and file.verify_proof(file.descriptor)
            for file, inode in self._copied_files.items()
        )

    def register_partition(self, partition: str) -> str:
        """Return its series."""
        name = parse_partition_name(partition)
        self.indexes.setdefault(partition, len(self.indexes))
        if self.ignored_files.register_marker(name):
            self._empty_partitions.add(partition)
            return get_series(name.file_name)
        self._first_partition = self._first_partition or partition
        self._comparer.partitions.append(name)
        self._input_names.add(name.file_name)
        self._warnings.record_discovery(name)
        if file := self._proposed.pop(partition, None):
            self._admitted[partition] = file
            entries = self.decompressed_entries.items()
            self.decompressed_entries = {key: each for key, each in entries if each.stat().st_ino != file.proof.inode}
        if name.inode and name.generation < self._generation_counts[name.fingerprint, name.inode]:
            self._empty_partitions.add(partition)
        else:
            self._generation_counts[name.fingerprint, DECOMPRESSED_INODE] += 1  # for the names of release 0.4
            self._generation_counts[name.fingerprint, compute_archive_inode(name)] += 1
            self._generation_counts[name.fingerprint, name.inode] = name.generation + 1
            self._latest_partitions.update(dict.fromkeys(_list_relation_keys(name), partition))
            self._prefixes[name.fingerprint, get_series(name.file_name)].add(name.prefix)
        return get_series(name.file_name)

    def acquire_partition(self, partition: str, position: Position) -> None:
        self._owned.add(partition)
        if partition not in self._admitted:
            self._checked_archives.clear()  # This worker is now responsible for those of the partition's series.
        if partition not in self._empty_partitions and (position.proof or position.offset != DELETED_OFFSET):
            file = self._admitted.pop(partition, None) if position.offset is None else None
            self.files[partition] = file or FollowedFile(parse_partition_name(partition), position)
            if file:
                self.changed_partitions.add(partition)
            elif position.offset != DELETED_OFFSET:
                self.files[partition].open_process_path()  # before a search for copies finds a file that starts like it

    def release_partitions(self, partitions: Sequence[str]) -> None:
        """Deleted files stay open until their next owner, in a rescale or the next attempt, can have opened them."""
        deleted = ExitStack()
        files = [self.files[partition] for partition in partitions if partition in self.files]
        for file in files:
            if file.proof.process_path:
                deleted.callback(file.close)
            else:
                file.close()
        if any(file.proof.process_path for file in files):
            close_after_handover(deleted.close)
        for partition in partitions:
            self._release_partition(partition)

    def _release_partition(self, partition: str) -> None:
        self._owned.discard(partition)
        self.changed_partitions.discard(partition)
        if file := self.files.pop(partition, None):
            self.decompressed_entries = {
                key: entry
                for key, entry in self.decompressed_entries.items()
                if not is_generation(entry.name, file.partition.file_name)
            }

    def locate_files(self, entries: list[Entry] | None = None) -> list[Entry]:
        """Attach each partition to its file, and return the entries of the other files."""
        self._admitted.clear()
        entries = self._list_entries() if entries is None else entries
        for file in self._list_missing_files():
            if file.proof.inode not in self._listed_inodes:
                file.open_held_file()  # The checkpoint may precede the deletion.
        changed_files = list(filter(self._may_have_successor, self.files.values()))
        for file, entry in find_ambiguous_copies(changed_files, entries, self._find_input_name):
            self._report_omitted_file(entry, file.proof.name)
        for _ in range(_MAX_LISTING_COUNT):
            if self._list_missing_files() or any(map(self._may_have_successor, self.files.values())):
                self._decompress_missed_files(entries)
            unattached = self._attach_files([*entries, *self.decompressed_entries.values()])
            self._remove_duplicate_partitions()
            for file in self._list_missing_files():
                with suppress(FileNotFoundError):
                    if not file.is_open and self._decompress_generations(file, entries):
                        unattached = self._attach_files([*entries, *self.decompressed_entries.values()])
                    if not file.is_open and (copy := self._find_incomplete_copy(file, unattached)):
                        file.rewind_proof(copy, file.proof.offset)
                        unattached = self._attach_files([*entries, *self.decompressed_entries.values()])
            if not self._list_missing_files():
                break
            # The missing file may have been renamed during or after the listing.
            previous, pending_files = _get_listing_keys(entries), self._pending_files
            entries = self._list_entries()
            changed = [(name, 0) for name, _ in previous ^ _get_listing_keys(entries)]
            missing = {file.proof.inode: file for file in self._list_missing_files()}
            for entry in entries:
                if (truncated := missing.get(entry.stat().st_ino)) and is_being_rewritten(truncated, entry):
                    self._defer_entry(entry)
            self._changing_names = [get_decompressed_name(name) or name for name, _ in changed + self._pending_files]
            self._pending_files += pending_files + changed
            if not any(map(self.is_being_rotated, self._list_missing_files())):
                break
        for file in self.files.values():
            file.open_process_path()
            self._await_longer_copy(file, unattached)
        return unattached

    def _await_longer_copy(self, file: FollowedFile, unattached: list[Entry]) -> None:
        """Keep a deleted file unfinished while a copy of it is being written under its name."""
        is_deleted = file.is_open and not (file.entry or file.proof.moved_path or file.proof.archive)
        candidates = unattached if is_deleted and file.has_changed_recently() else []
        entry = next((each for each in candidates if each.name == file.proof.name == file.partition.file_name), None)
        file.is_being_replaced = bool(entry and is_unfinished_replacement(file, entry))
        if entry and file.is_being_replaced:
            self._defer_entry(entry)
        if file.is_open and (file.is_being_replaced or file.proof.deleted_size_bytes is not None):
            size_bytes = file.size_bytes if is_deleted and not has_writer(file.descriptor) else None
            if size_bytes != file.proof.deleted_size_bytes:
                file.proof.deleted_size_bytes = size_bytes
                self._record_change(file)

    def _may_have_successor(self, file: FollowedFile) -> bool:
        """Return whether the proof of file may cover only a header, and another generation may have its name."""
        is_replaced = file.is_open and file.is_selected and file.proof.inode not in self._listed_inodes
        return may_be_refilled(file) or (is_replaced and file.size_bytes <= MAX_HEADER_BYTES)

    def get_latest_file(self, file_name: str) -> FollowedFile | None:
        """Return that of the last partition of the series of file_name, if this worker owns it."""
        return self.files.get(self._latest_partitions.get(get_series(file_name), ""))

    def is_being_rotated(self, missing: FollowedFile) -> bool:
        """Return whether the latest search for missing met a change to its series, so that it may yet be found."""
        return any(
            is_generation(name, each) for each in self._list_first_names(missing) for name in self._changing_names
        )

    def _remove_duplicate_partitions(self) -> None:
        """In a rescale the old owner can discover a file, and the new owner the copy that a rotation made of it."""
        for partition, file in list(self.files.items()):
            if file.proof.checksum is None and file.partition.inode and not (file.is_finished or file.proof.offset):
                copies = self._select_files(file.partition.fingerprint)
                if any(self._is_rotation(each.proof.name, file) and has_same_records(file, each) for each in copies):
                    del self.files[partition]
                    self.changed_partitions.discard(partition)

    def _list_missing_files(self) -> list[FollowedFile]:
        return [file for file in self.files.values() if not (file.is_open or file.is_finished)]

    def _find_incomplete_copy(self, missing: FollowedFile, entries: Iterable[Entry]) -> Entry | None:
        if missing.proof.inode not in self._listed_inodes:
            return None  # It was removed, and not truncated.
        copies = [
            each for each in entries if self._is_rotation(each.name, missing) and is_incomplete_copy(missing, each)
        ]
        return min(copies, key=lambda each: abs(each.stat().st_mtime_ns - missing.proof.modified_ns), default=None)

    def _list_first_names(self, file: FollowedFile) -> list[str]:
        """Return the names under which file may have been written. It may have been rotated before its discovery."""
        name = file.partition.file_name
        return [name, *(each for each in list_original_names(name) if each in self._input_names)]

    def _is_rotation(self, name: str, file: FollowedFile) -> bool:
        """Return whether a rotation can give name to file."""
        return any(each in list_original_names(name) for each in self._list_first_names(file))

    def _find_input_name(self, name: str) -> str | None:
        """A name such as app.1.jsonl need not match the pattern if app.jsonl is known to be rotated to such names."""
        originals = list_original_names(name)
        rotated = (each for each in originals if (each, get_name_format(name)) in self._rotation_formats)
        return find_input_name(name, self._pattern) or next(rotated, None)

    def _update_rotation_formats(self) -> bool:
        """Return whether a format was added."""
        previous_count = len(self._rotation_formats)
        for file in self.files.values():
            name = file.proof.get_last_name()
            if file.partition.file_name in list_original_names(name) and not find_input_name(name, self._pattern):
                self._rotation_formats.add((file.partition.file_name, get_name_format(name)))
        return len(self._rotation_formats) > previous_count

    def _decompress_generations(self, missing: FollowedFile, entries: list[Entry]) -> bool:
        """Return whether missing was compressed. If so, add it and its successors to decompressed_entries."""
        input_name, generations = missing.partition.file_name, []
        for name, entry in self._list_archives(entries):
            modified_ns = entry.stat().st_mtime_ns
            if (
                is_generation(name, input_name)
                and modified_ns // 10**9 >= (missing.proof.first_modified_ns or 0) // 10**9
            ):
                order = self.ignored_files.contains_file(entry), get_read_order(name, input_name, modified_ns)
                generations.append((order, entry))
        is_found = False
        for (is_ignored, _), entry in sorted(generations, key=lambda generation: generation[0]):
            if is_found and is_ignored:
                break
            decompressed = DecompressedEntry(entry)
            if self._may_be_member(missing, decompressed) and self._measure_concatenation(decompressed):
                continue
            is_found = is_found or matches_proof(missing, decompressed)
            if is_found or self._find_incomplete_copy(missing, [decompressed]):
                self.decompressed_entries[_get_archive_key(entry)] = decompressed
        return is_found

    def _list_archives(self, entries: list[Entry]) -> list[tuple[str, Entry]]:
        """Return the compressed files that are not in decompressed_entries, each with its original's name."""
        by_name = {entry.name: entry for entry in entries}
        for entry in entries if self.decompressed_entries else ():
            if isinstance(decompressed := self.decompressed_entries.get(_get_archive_key(entry)), DecompressedEntry):
                decompressed.name = get_decompressed_name(entry.name) or decompressed.name  # Rotations rename it.
        return [
            (name, entry)
            for entry in entries
            if (name := get_decompressed_name(entry.name)) and _get_archive_key(entry) not in self.decompressed_entries
            # gzip deletes the original only once its output is complete.
            if name not in by_name or self._is_other_generation(entry, by_name[name])
        ]

    def _is_other_generation(self, archive: Entry, plain: Entry) -> bool:
        """Rotations give one name to successive archives, beside any plain file that was left under that name."""
        is_rotated = not self._input_names.isdisjoint(list_original_names(plain.name))
        return is_rotated and has_other_start(archive, plain, (archive.stat().st_ctime_ns, plain.stat().st_ctime_ns))

    def _decompress_missed_files(self, entries: list[Entry]) -> None:
        """Add the compressed files that may have unread records to decompressed_entries."""
        is_primary, unfinished_keys = self._is_primary, set()
        for name, entry in self._list_archives(entries):
            input_name = self._find_input_name(name)
            key = (*_get_archive_key(entry), is_primary, input_name)
            times_ns = self._provisional_archives.get(_get_archive_key(entry))
            if times_ns is not None and times_ns != _list_original_times_ns(name, entries):
                del self._provisional_archives[_get_archive_key(entry)]
                self._checked_archives.discard(key)
            if key in self._checked_archives or self._is_selected(entry):
                continue
            try:
                may_be_input = input_name or not self._input_names.isdisjoint(list_original_names(name))
                if may_be_input and not self.ignored_files.contains_file(entry):
                    if _is_after_submission(read_original_time_s(entry)) or self._is_initial_file(entry):
                        if not self._check_archive(entry, input_name, entries):
                            unfinished_keys.add(_get_archive_key(entry))
                            continue
                    elif input_name and is_primary and get_context().submitted_at_s:
                        self.ignored_files.add_file(entry, input_name)
            except FileNotFoundError:
                self._defer_entry(entry)
                continue
            except (InputDeletedError, PermissionError):
                if _is_recent(entry):
                    self._defer_entry(entry)  # It is still being written.
                    continue
                if input_name:
                    self._check_unreadable_archive(entry, name, is_primary)
            self._checked_archives.add(key)
        self._decompressor.discard_results(unfinished_keys)

    def _discard_renumbered_archives(self, entries: list[Entry]) -> None:
        """A mirror gives a waiting archive a new inode with its next name. Keep only the listed one of the two."""
        listed_keys = set(map(_get_archive_key, entries)) if self.decompressed_entries else set()
        listed = [entry for key, entry in self.decompressed_entries.items() if key in listed_keys]
        used_inodes = {file.proof.inode for file in (self.files | self._proposed).values() if file.is_open}
        self.decompressed_entries = {
            key: entry
            for key, entry in self.decompressed_entries.items()
            if key in listed_keys
            or entry.stat().st_ino in used_inodes
            or not any(is_renumbered_copy(each, entry) for each in listed)
        }

    def _defer_entry(self, entry: Entry) -> tuple[str, int]:
        self._pending_files.append((entry.name, entry.stat().st_mtime_ns))
        return self._pending_files[-1]

    def _check_unreadable_archive(self, entry: Entry, name: str, is_primary: bool) -> None:
        """Only its modification time, which compressors keep, can show that its original was read."""
        partition = self._latest_partitions.get(get_series(name))
        times_ns = (file.proof.departed_modified_ns or file.status.modified_ns for file in self.files.values())
        is_read = any(time_ns // 10**9 == entry.stat().st_mtime_ns // 10**9 for time_ns in times_ns)
        if not is_read and (partition in self._owned if partition else is_primary):
            self._warnings.add_warning(entry.name, "may have unread records, but cannot be decompressed")

    def _check_archive(self, entry: Entry, input_name: str | None, entries: list[Entry]) -> bool:
        """Return False while entry is being decompressed. Without input_name, it only counts as a file's archive."""
        head = DecompressedEntry(entry, CHECKSUM_BYTES)
        fingerprint, prefix = _identify_content(head)
        name = PartitionName(input_name or head.name, fingerprint, DECOMPRESSED_INODE, 0, prefix)
        if not (fingerprint and self._is_responsible(head, name, self._is_primary)):
            return True
        files = self._select_files(fingerprint)
        for file in files:
            if file.is_open and file.proof.inode not in self._listed_inodes:
                file.refresh_status()  # The archive also has what was appended after the last poll.
        archive = Archive(head.name, compute_file_checksum(entry))
        if not files and (input_name is None or (fingerprint, 0) in self._latest_partitions):
            return True  # With an input name, release 0.1 finished it, and stored no proof.
        if any(file.proof.archive and file.proof.archive.checksum == archive.checksum for file in files):
            return True
        related = [file for file in files if head.name == file.proof.name or self._is_rotation(head.name, file)]
        gzip_originals = select_gzip_originals(related, entry)
        if original := next((file for file in related if file in gzip_originals), None):
            self._record_archive(original, archive)
            return True
        originals = [file for file in files if file.proof.prefix == prefix and (file.is_open or file.is_finished)]
        is_large = any(max(file.size_bytes, entry.stat().st_size) > _MAX_SYNCHRONOUS_BYTES for file in originals)
        # Later files must not overtake an archive whose gzip trailer or shared header suggests unread records.
        has_other_trailer = entry.name.endswith(".gz") and any(not each.proof.archive for each in related)
        is_probable_copy = any(not file.proof.archive or self._has_unique_start(file, head) for file in originals)
        if is_large and is_probable_copy and not has_other_trailer:
            if (decompressed := self._decompressor.poll_entry(_get_archive_key(entry), entry)) is None:
                return False
            decompressed.name = head.name  # A rotation may have renamed it.
        else:
            decompressed = DecompressedEntry(entry)
        size_bytes = decompressed.stat().st_size
        for file in related if is_single_line(decompressed, size_bytes) else related + files:
            if file.size_bytes == size_bytes and is_complete_copy(file, decompressed):
                self._record_archive(file, archive)
                return True
        if input_name and self._recognize_rewritten_archive(entry, decompressed, originals, entries):
            self.ignored_files.add_file(entry, input_name)
            return True
        known_names = (*self._input_names, *self._list_submitted_names(head.name))
        is_input = related or head.name != input_name or any(is_generation(head.name, each) for each in known_names)
        # A mirror's archive also has what was appended after the last transfer.
        extended = [each for each in related if not input_name and is_complete_copy(each, decompressed)]
        if extended := [each for each in extended if not has_only_header(each, decompressed, entries)]:
            self._provisional_archives[_get_archive_key(entry)] = _list_original_times_ns(head.name, entries)
        if (input_name and is_input) or any(is_identified_by_content(each, decompressed, entries) for each in extended):
            self.decompressed_entries[_get_archive_key(entry)] = decompressed
        elif input_name:
            self._warnings.add_warning(entry.name, "was never read, because it is compressed; decompress or remove it")
        return True

    def _recognize_rewritten_archive(
        self, entry: Entry, decompressed: Entry, originals: list[FollowedFile], entries: list[Entry]
    ) -> bool:
        """Return whether entry combines followed files, or is an edited copy of one. originals have its prefix."""
        if length := self._measure_concatenation(decompressed):
            if length < decompressed.stat().st_size:
                problem = f"is not read, because its first {length} bytes repeat other files; the rest may be unread"
                self._warnings.add_warning(entry.name, problem)
            return True
        originals = [file for file in originals if self._has_unique_start(file, decompressed)]
        plain_inodes = {each.stat().st_ino for each in entries if each.name == decompressed.name}
        for file in originals + self._list_similar_files(decompressed, entries):
            if (file.entry and file.proof.inode not in plain_inodes) or is_complete_copy(file, decompressed):
                continue
            archives = (each for _, each in self._list_archives(entries))
            is_retained = file.proof.archive and file.proof.archive.checksum in map(compute_file_checksum, archives)
            if not (is_retained or contains_entry(file, decompressed, self._find_last_modified_ns(file))):
                problem = f"is not read, because it appears to be an edited copy of {file.proof.name!r}, which was read"
                self._warnings.add_warning(entry.name, problem)
                return True
        return False

    def _measure_concatenation(self, decompressed: Entry) -> int:
        files = (self.files | self._proposed).values()
        return measure_concatenation(decompressed, [each for each in files if self._may_be_member(each, decompressed)])

    def _may_be_member(self, file: FollowedFile, decompressed: Entry) -> bool:
        """Return False if file is missing, and would continue in decompressed."""
        may_continue = self._is_rotation(decompressed.name, file)
        return file.is_open or file.is_finished or not (may_continue or decompressed.name == file.proof.name)

    def _list_similar_files(self, decompressed: Entry, entries: list[Entry]) -> list[FollowedFile]:
        """Return the files of the series of decompressed that its end or its first line identifies."""
        files = [file for file in self.files.values() if is_generation(decompressed.name, file.partition.file_name)]
        if not files:
            return []
        # A generation that the job missed would follow the latest file, or else have been modified before it.
        latest, input_name = files[-1], files[-1].partition.file_name
        is_rewritten = (
            decompressed.stat().st_mtime_ns > (latest.proof.first_modified_ns or math.inf)
            and get_read_order(decompressed.name, input_name, 0) < get_read_order(input_name, input_name, 0)
            and any(each.name == input_name and matches_proof(latest, each) for each in entries)
        )
        fingerprint, prefix = _identify_content(decompressed)
        original = find_file_with_end(decompressed, files)
        has_original_time = original and original.proof.modified_ns == decompressed.stat().st_mtime_ns
        if original and original.proof.prefix != prefix and (is_rewritten or has_original_time):
            return [original]
        if not is_rewritten or latest.partition.fingerprint == fingerprint:
            return []  # The line may be a header.
        matches = [file for file in files if file.partition.fingerprint == fingerprint]
        return matches if len(matches) == 1 and matches[0].proof.archive else []

    def _has_unique_start(self, file: FollowedFile, entry: Entry) -> bool:
        """Return whether the prefix that entry shares with file identifies file, unlike a header of its series."""
        latest = self.files.get(self._latest_partitions.get(get_series(file.partition.file_name), ""), file)
        return entry.name == file.partition.file_name or not has_file_prefix(entry, latest)

    def _record_archive(self, file: FollowedFile, archive: Archive) -> None:
        file.proof.archive = archive
        self._record_change(file)

    def _record_change(self, file: FollowedFile) -> None:
        self.changed_partitions.update(partition for partition, each in self.files.items() if each is file)

    def _has_known_start(self, entry: Entry) -> bool:
        """A finished file must match whole, since it may consist of a header that every file has."""
        fingerprint, prefix = _identify_content(entry)
        with open_entry(entry) as descriptor:
            for file in self._select_files(fingerprint):
                if file.proof.prefix == prefix if file.is_finished else has_prefix(descriptor, file.proof.prefix):
                    return True
        return False

    def _check_moved_successors(self) -> None:
        for entry in list_moved_successors(file.proof for file in self.files.values()):
            with suppress(OSError, InputDeletedError):
                if os.path.samefile(os.path.dirname(entry.path), self.path):
                    continue  # Its predecessor was only renamed, during a listing.
                head = _decompress_head(entry)
                fingerprint, _ = _identify_content(head)
                related = self._latest_partitions.get((fingerprint,))
                if fingerprint and (related is None or related in self._owned) and not self._has_known_start(head):
                    self._warnings.add_warning(entry.path, "was moved there before the job had opened it; move it back")

    def _record_listing(self, directory: os.stat_result, entries: list[Entry]) -> None:
        """directory has the attributes from before entries were listed."""
        file = self.files.get(self._first_partition)
        if file and os.stat(self.path).st_mtime_ns == directory.st_mtime_ns:
            empty_entries = [
                each for each in entries if each.path in self._watched_versions and self._is_selected(each)
            ]
            previous = file.proof.listing
            file.proof.listing = self._comparer.compare_listings(previous, directory, entries, empty_entries)
            if file.proof.listing != previous:
                self.changed_partitions.add(self._first_partition)

    def _select_files(self, fingerprint: str) -> list[FollowedFile]:
        return [file for file in (self.files | self._proposed).values() if file.partition.fingerprint == fingerprint]

    def _attach_files(self, entries: list[Entry]) -> list[Entry]:
        by_inode, by_name = defaultdict[int, list[Entry]](list), defaultdict[str, list[Entry]](list)
        for entry in entries:
            for name in {entry.name, *list_original_names(entry.name)}:
                by_name[name].append(entry)
            by_inode[entry.stat().st_ino].append(entry)
        selected_names = {entry.name for entry in entries if self._is_selected(entry)}
        attached: set[tuple[int, int]] = set()

        def select_available(file: FollowedFile, candidates: Iterable[Entry]) -> list[Entry]:
            may_share = not (file.is_finished or file.partition.inode)
            return [entry for entry in candidates if may_share or _get_identity(entry) not in attached]

        def attach_first(file: FollowedFile, candidates: Iterable[Entry]) -> bool:
            for entry in candidates:
                is_rotated = entry.name != file.proof.name and not selected_names.isdisjoint(
                    list_original_names(entry.name)
                )
                if file.attach_file(entry, entry.name in selected_names, is_rotated):
                    attached.add(_get_identity(entry))
                    return True
            return False

        def attach_inode(file: FollowedFile) -> bool:
            links = select_available(file, by_inode.get(file.proof.inode, ()))
            # The temporary file of a decompressed entry can have the inode of any file that was closed and deleted.
            links = [entry for entry in links if file.is_open or not isinstance(entry, DecompressedEntry)]
            links.sort(key=lambda entry: (entry.name not in selected_names, entry.name != file.proof.name))
            return attach_first(file, links)

        def may_have_been_temporary(file: FollowedFile) -> bool:
            """A longer copy named like app.jsonl.PID replaces the original. A rotated one would have a successor."""
            is_gone = 0 != file.proof.superseding_inode == file.proof.inode and file.proof.inode not in by_inode
            return is_gone and self.get_latest_file(file.partition.file_name) is file

        def attach_copy(file: FollowedFile) -> bool:
            name, first_names = file.proof.name, self._list_first_names(file)
            related = [entry for each in dict.fromkeys([name, *first_names]) for entry in by_name.get(each, ())]
            # A rotated file does not return to the name of its successor by being copied.
            candidates = [each for each in related if each.name == name or each.name not in first_names]
            if name == f"{file.partition.file_name}~" and self.get_latest_file(file.partition.file_name) is file:
                candidates = related  # An editor removes its backup once the copy is complete.
            if file.is_truncated:
                candidates = entries
            elif not (file.is_open or file.is_finished):
                candidates += self._select_decompressed(file)
            try:
                if may_have_been_temporary(file):
                    originals = (each for each in related if each.name == file.partition.file_name != name)
                    candidates = candidates + [each for each in originals if not is_single_line(each, file.size_bytes)]
                return attach_first(file, self._rank_copies(file, select_available(file, candidates), related))
            except FileNotFoundError:
                self._pending_files += [(each.name, 0) for each in related]
                return False

        def may_be_truncated(file: FollowedFile) -> bool:
            """After copytruncate the inode has a later generation, which matches a proof that covers only a header."""
            names = [entry.name for entry in by_inode.get(file.proof.inode, ())]
            is_unverified = may_be_refilled(file) if file.is_open else not file.is_finished
            return is_unverified and names == [file.proof.name] == [file.partition.file_name]

        def may_have_lost_inode(file: FollowedFile) -> bool:
            """A later generation can reuse the inode of a closed file, and match a proof that covers only a header."""
            if file.is_open or file.size_bytes > MAX_HEADER_BYTES or not file.proof.modified_ns:
                return False
            links = by_inode.get(file.proof.inode, [])
            is_rotated = len(links) == 1 and file.partition.file_name in list_original_names(links[0].name)
            if not is_rotated or isinstance(links[0], DecompressedEntry):
                return False
            may_continue = not file.is_finished or links[0].stat().st_size > file.proof.offset
            return may_continue and read_birth_time_s(links[0]) > file.proof.modified_ns / 10**9

        identities = {partition: file.proof.get_identity() for partition, file in self.files.items()}
        attributes, previous_identity = os.stat(self.path), self._directory_identity
        self._directory_identity = attributes.st_dev, attributes.st_ino
        detached, unverified = [], []
        for file in sorted((self.files | self._proposed).values(), key=lambda each: each.is_finished):
            if file.is_finished and may_have_lost_inode(file):
                detached.append(file)
                continue
            if (
                (may_be_truncated(file) or may_have_lost_inode(file))
                and matches_proof(file, entry := by_inode[file.proof.inode][0])
                and select_available(file, [entry])
            ):
                unverified.append((file, entry))
                attached.add(_get_identity(entry))
                continue
            if file.is_open:
                file.refresh_status()
            if not attach_inode(file):
                detached.append(file)
        # The longest proof goes first, since a shorter one can match the same file.
        for file in sorted(detached, key=lambda each: -max(each.size_bytes, each.proof.prefix.length)):
            if file.is_open and file.proof.inode not in by_inode:
                named = (each for each in by_name.get(file.proof.name, ()) if each.name == file.proof.name)
                file.trace_move(self._directory_identity == previous_identity, next(named, None))
            if not attach_copy(file) and (file.is_finished or file.proof.inode not in by_inode):
                if file.is_open and (file.is_selected or file.proof.name.endswith("~")) and not file.proof.moved_path:
                    self._deleted_samples.add_file(file)
                file.detach_file()
        for file, entry in unverified:
            attached.remove(_get_identity(entry))
            with suppress(FileNotFoundError):
                rotated = [each for each in by_name[file.partition.file_name] if not self._is_selected(each)]
                # A name such as app-2.jsonl may be that of another writer's log with the same header.
                if file.is_open or entry.name != file.partition.file_name:
                    rotated = [each for each in rotated if self._find_input_name(each.name)]
                copies = [each for each in select_available(file, rotated) if is_proof_ambiguous(file, entry, [each])]
                attach_first(file, [*self._sort_unread_entries(file, [*copies, entry]), entry])
            if file.is_open and file.proof.inode == entry.stat().st_ino:
                attached.discard(_get_identity(entry))
                file.refresh_status()  # It extends the proof, so it follows the search for a copy.
                if not attach_inode(file):
                    attach_copy(file)
        changed = (name for name, file in self.files.items() if file.proof.get_identity() != identities[name])
        self.changed_partitions.update(changed)
        return [entry for entry in entries if _get_identity(entry) not in attached]

    def _rank_copies(self, file: FollowedFile, candidates: list[Entry], related: list[Entry]) -> list[Entry]:
        """Return the candidates in which file can continue, the best first. related has the files of its series."""
        matches, offset = [entry for entry in candidates if matches_proof(file, entry)], file.proof.offset
        if file.is_open:  # Only an edited version under its own name may lack unread bytes of the open file.
            matches = [
                each
                for each in matches
                if is_complete_copy(file, each) or (each.name == file.proof.name and not is_single_line(each, offset))
            ]
        if not matches:
            return []
        matches.sort(key=lambda entry: (-entry.stat().st_size, entry.name != file.proof.name))
        original = next((each for each in matches[1:] if each.name == file.partition.file_name), None)
        if original and not file.is_truncated and is_stale_version(original, matches[0]):
            return [original]  # It would otherwise count as a new generation. _recognize_copy finds the longer one.
        if file.is_finished:
            equal = [entry for entry in matches if entry.stat().st_size == offset]
            return equal if equal or is_proof_ambiguous(file, matches[0], related) else matches
        matches.sort(key=self._is_consumed)
        if is_single_line(matches[0], offset) or is_proof_ambiguous(file, matches[0], matches):
            return self._sort_unread_entries(file, matches) + ([] if file.is_open else matches)
        return matches

    def _sort_unread_entries(self, file: FollowedFile, entries: list[Entry]) -> list[Entry]:
        """Return those of entries that can be file or its successors, in the order in which they were written."""
        start_s = (file.proof.modified_ns or file.proof.first_modified_ns or 0) // 10**9
        unread = [each for each in entries if each.stat().st_mtime >= start_s and not self._is_consumed(each)]
        return sorted(
            unread, key=lambda each: get_read_order(each.name, file.partition.file_name, each.stat().st_mtime_ns)
        )

    def _is_consumed(self, entry: Entry) -> bool:
        """Return whether a rotated file is ignored, or equals a finished one."""
        finished = (each for each in self.files.values() if each.is_finished)
        with suppress(FileNotFoundError, PermissionError), open_entry(entry) as descriptor:
            return not self._is_selected(entry) and (
                self.ignored_files.contains_file(entry)
                or any(file.proof.offset == entry.stat().st_size and file.verify_proof(descriptor) for file in finished)
            )
        return False

    def _select_decompressed(self, file: FollowedFile) -> list[Entry]:
        entries = self.decompressed_entries.values()
        return [entry for entry in entries if is_generation(entry.name, file.partition.file_name)]

    def discover_partitions(self, is_primary: bool) -> list[str]:
        """Return the partitions of the new files that this worker is responsible for, in the order of reading.

        Only the owner of a related partition has the proof that tells whether a file is new.
        """
        self._watched_versions = {self.path: _read_version(self.path)}
        directory, entries = self._stat_directory(), self._list_entries()
        self._is_primary = is_primary
        if self._initial_files is None:
            unlisted = [] if self._first_partition else entries  # An earlier listing made such files partitions.
            submitted = get_submitted_files(self.path)
            self._initial_renames = find_numbered_renames(submitted, unlisted, self._pattern)
            self._rotation_formats |= {(old, get_name_format(new)) for old, new in self._initial_renames.items()}
            initial = find_rotated_files(submitted, unlisted)
            for entry in list_initial_files(unlisted, self._find_input_name, get_context().submitted_at_s):
                input_name, _ = self._get_generation_key(entry)
                same_name_files = (each for each in submitted if each.name == input_name)
                if not any(precedes_submitted_file(entry, each, unlisted) for each in same_name_files):
                    initial.append(entry)
            self._initial_files = set(map(self._get_generation_key, initial))
        self._decompress_missed_files(entries)
        self._discard_renumbered_archives(entries)
        unattached = self.locate_files(entries)
        if self._update_rotation_formats():
            self._decompress_missed_files(entries)
            unattached = self.locate_files(entries)
        identified = sorted(self._identify_entries(unattached), key=lambda item: item[0].stat().st_mtime_ns)
        self._check_numbered_files(unattached)
        self._record_listing(directory, entries)
        if not self._has_checked_moves:
            self._has_checked_moves = True
            self._check_moved_successors()
        rotated_names = self._list_numbered_inputs([name for _, name in identified])
        found: dict[tuple[int, int], tuple[Entry, PartitionName]] = {}
        files_by_name, copies = defaultdict[str, list[FollowedFile]](list), set[tuple[str, int, int]]()
        for file in (self.files | self._proposed).values() if identified else ():
            copies.update((file.partition.fingerprint, *copy) for copy in file.proof.copies)
            for first_name in self._list_first_names(file):
                files_by_name[first_name].append(file)
        for entry, name in identified:
            if (name.fingerprint, entry.stat().st_ino, entry.stat().st_mtime_ns) in copies:
                continue
            matches_pattern, is_decompressed = name.file_name == entry.name, isinstance(entry, DecompressedEntry)
            if (name.fingerprint, get_series(name.file_name)) not in self._latest_partitions:
                first_names = rotated_names + self._list_submitted_names(entry.name)
                originals = (each for each in first_names if is_numbered_name(entry.name, each))
                name = name._replace(file_name=next(originals, name.file_name))
            try:
                if (is_decompressed or not matches_pattern) and self.ignored_files.contains_file(entry):
                    continue
                is_candidate = is_decompressed or self._is_responsible(entry, name, is_primary)
                if not is_candidate:
                    continue
                if matches_pattern or self._was_missed(entry, name):
                    if not self._recognize_copy(entry, name, files_by_name):
                        found.setdefault(_get_identity(entry), (entry, name))
                elif entry.stat().st_mtime < get_context().submitted_at_s:
                    self.ignored_files.add_file(entry, name.file_name)
            except FileNotFoundError:
                self._defer_entry(entry)
        self._defer_replaced_files(found.values(), entries)
        proposed_count = len(self._proposed)
        self._propose_partitions(list(found.values()))
        self._check_expired_generations(list(self._proposed.values())[proposed_count:], entries)
        self._copied_files = {
            file: file.proof.inode
            for file in (self.files | self._proposed).values()
            if file.proof.copies and file.is_open and file.proof.name == file.partition.file_name
        }
        if self._pending_files:
            self._watched_versions[self.path] = None
            if not (self._first_partition or self._proposed):
                self._initial_files = None  # A rotation may have followed the listing.
        if not self._proposed:
            self.decompressed_entries = {
                key: each
                for key, each in self.decompressed_entries.items()
                if _get_identity(each) in found or (each.name, each.stat().st_mtime_ns) in self._pending_files
            }
        return list(self._proposed)

    def _defer_replaced_files(self, found: Iterable[tuple[Entry, PartitionName]], entries: list[Entry]) -> None:
        """If a rotation followed the listing of entries, a later generation can have a listed name and inode."""
        if modified := [(entry, name) for entry, name in found if _is_modified(entry)]:
            current, added_names = list_directory(self.path)
            added_names += [name for name, _ in _get_listing_keys(current) - _get_listing_keys(entries)]
            added = PendingFiles((each, 0) for each in added_names)
            for entry, name in modified:
                if added.has_predecessor(entry, name.file_name):
                    self._defer_entry(entry)

    def _propose_partitions(self, found: list[tuple[Entry, PartitionName]]) -> None:
        originals = {entry.name: entry for entry, name in found if entry.name == name.file_name}
        pending, stale_identities = PendingFiles(self._pending_files), set()
        is_first_use = [name.file_name not in self._input_names for _, name in found]
        orders = resolve_read_orders([self._get_read_order(*item) for item in found], is_first_use)
        for _, (entry, name) in sorted(zip(orders, found, strict=True), key=lambda item: item[0]):
            original = originals.get(name.file_name, entry)
            if original is not entry and _is_recent(entry) and may_be_copy(entry, original):
                pending.add_file(*self._defer_entry(entry))  # A rotation is about to truncate or remove original.
            if pending.has_predecessor(entry, name.file_name) or _get_identity(entry) in stale_identities:
                continue
            archive_identity = name.fingerprint, compute_archive_inode(name)
            identity = archive_identity if isinstance(entry, DecompressedEntry) else (name.fingerprint, name.inode)
            name = name._replace(inode=identity[1], generation=self._get_next_generation(identity))
            file = FollowedFile(name, Position(None, b""))
            if file.attach_file(entry, self._is_selected(entry)):
                self._proposal_counts[archive_identity] = self._get_next_generation(archive_identity) + 1
                self._proposed[str(name)], self._proposal_counts[identity] = file, name.generation + 1
                if original is not entry and is_stale_version(original, entry):
                    file.record_copy(original.stat().st_ino, original.stat().st_mtime_ns, self._listed_inodes)
                    stale_identities.add(_get_identity(original))
                self._check_repetition(file)
                self._warnings.record_discovery(name)
            else:
                pending.add_file(*self._defer_entry(entry))
                self._fingerprints.clear()

    def _get_next_generation(self, identity: tuple[str, int]) -> int:
        return max(self._generation_counts[identity], self._proposal_counts[identity])

    def _check_expired_generations(self, added: list[FollowedFile], entries: list[Entry]) -> None:
        """Report a missed generation whose predecessor is gone, since retention may have removed others too."""
        for input_name, file in {each.partition.file_name: each for each in reversed(added)}.items():
            previous = self.get_latest_file(input_name)
            if (
                not previous
                or previous.entry
                or self._pending_files
                or not self._is_rotation(file.proof.name, previous)
            ):
                continue
            older = (each for each in entries if each.stat().st_mtime_ns <= file.proof.modified_ns)
            names = {get_decompressed_name(each.name) or each.name for each in older} - {file.proof.name}
            if not any(self._is_rotation(name, previous) for name in names):
                problem = (
                    "is the oldest generation left, so earlier ones may have been removed before the job opened them"
                )
                self._warnings.add_warning(file.proof.name, problem)

    def _get_read_order(self, entry: Entry, name: PartitionName) -> ReadOrder:
        """A copy of the directory may have reset the times. Counters rise or fall from that of the unfinished file."""
        rank, counter = entry.stat().st_mtime_ns, get_counter(entry.name)
        previous = self.get_latest_file(name.file_name)
        if previous and previous.is_open and counter is not None:
            names = {
                each.name for each in self.decompressed_entries.values() if each.stat().st_ino == previous.proof.inode
            }
            is_copy = previous.proof.inode != previous.partition.inode
            is_located = previous.proof.name in names or (is_copy and previous.is_unchanged_at(self.path))
            if is_located and (previous_counter := get_counter(previous.proof.name)) is not None:
                rank = abs(counter - previous_counter)
        return get_read_order(entry.name, name.file_name, rank)

    def verify_contents(self) -> None:
        """Continue the search for edits in the bytes that were read."""
        remaining_bytes = _VERIFIED_BYTES_PER_CALL
        open_files = [(partition, file) for partition, file in self.files.items() if file.is_open]
        for partition, file in sorted(open_files, key=lambda item: item[1].verifier.finished_at_s):
            if not (remaining_bytes and (content := file.proof.content)) or file.verifier.is_current(
                file.status.modified_ns
            ):
                continue
            byte_count = file.verifier.verify_bytes(file.descriptor, content, file.status.modified_ns, remaining_bytes)
            remaining_bytes -= byte_count or 0
            # A truncation is an error, unless the file has a copy.
            if byte_count is None and file.verify_proof(file.descriptor):
                self._warnings.add_warning(
                    file.proof.name, f"was edited before byte {content.end}, which had been read"
                )
                file.proof.content = None
                self.changed_partitions.add(partition)

    def _check_repetition(self, added: FollowedFile) -> None:
        name = added.partition
        previous = self.files.get(self._latest_partitions.get((name.fingerprint, get_series(name.file_name)), ""))
        has_left = (
            previous
            and previous.proof.departed_modified_ns is not None
            and previous.proof.get_last_name() == added.proof.name
        )
        offset = previous.proof.offset if previous else 0
        latest = self.get_latest_file(name.file_name)
        if latest and latest.is_open and latest.proof.name == f"{added.proof.name}~":
            self._deleted_samples.add_file(latest)
        original = self._deleted_samples.take_original(added)
        exceeds_header = offset > MAX_HEADER_BYTES and has_several_lines(added.descriptor, offset)
        if previous and (has_left or exceeds_header) and previous.verify_proof(added.descriptor):
            problem = f"is new, and is read whole, but repeats the {offset} bytes of a removed or rotated file"
            self._warnings.add_warning(added.proof.name, problem)
        elif original:
            problem = (
                "is new, and is read whole, but appears to be an edited copy of the file that it replaced, "
                f"of which {original.proof.offset} bytes had been read"
            )
            self._warnings.add_warning(added.proof.name, problem)

    def _is_selected(self, entry: Entry) -> bool:
        return not isinstance(entry, DecompressedEntry) and find_input_name(entry.name, self._pattern) == entry.name

    def _list_numbered_inputs(self, unattached: list[PartitionName]) -> list[str]:
        """Return the names, such as app.jsonl, from which a file was renamed to one such as app.1.jsonl."""
        files = (self.files | self._proposed).values()
        renames = {(file.partition.file_name, file.proof.get_last_name()) for file in files}
        for name in unattached:
            if partition := self._latest_partitions.get((name.fingerprint, name.inode)):
                renames.add((parse_partition_name(partition).file_name, name.file_name))
        return sorted({old for old, new in renames if old != new and is_numbered_name(new, old)})

    def _list_submitted_names(self, name: str) -> list[str]:
        """Return the original names of name that were rotated to its format before the job's first listing."""
        originals = (each for each in list_original_names(name) if each in self._initial_renames)
        return [each for each in originals if get_name_format(self._initial_renames[each]) == get_name_format(name)]

    def _identify_entries(self, entries: list[Entry]) -> list[tuple[Entry, PartitionName]]:
        """Return the entries that have an input name and a first line, each with its name as a partition."""
        cached, self._fingerprints, identified = self._fingerprints, {}, []
        for entry in entries:
            if (input_name := self._find_input_name(entry.name)) is None:
                continue
            attributes = entry.stat()
            version = (attributes.st_ino, attributes.st_ctime_ns, attributes.st_size)
            try:
                fingerprint, prefix = self._fingerprints[version] = cached.get(version) or _identify_content(entry)
                if fingerprint:
                    inode = DECOMPRESSED_INODE if isinstance(entry, DecompressedEntry) else attributes.st_ino
                    name = PartitionName(input_name, fingerprint, inode, 0, prefix)
                    identified.append((entry, name))
                else:
                    self._watched_versions[entry.path] = version
            except FileNotFoundError:
                self._defer_entry(entry)
        return identified

    def _is_responsible(self, entry: Entry, name: PartitionName, is_primary: bool) -> bool:
        keys = _list_relation_keys(name)
        # Only the owner of app.jsonl knows whether app.1.jsonl is one of its generations.
        series = [get_series(each) for each in list_original_names(name.file_name) if each in self._input_names]
        keys[2:3] = [*((name.fingerprint, each) for each in series), keys[2], *series]
        if series and keys[1] in self._prefixes and not self._has_series_prefix(entry, keys[1]):
            # It shares only a header with the files that had its name.
            keys[1:1] = [key for each in series if self._has_series_prefix(entry, key := (name.fingerprint, each))]
        same_inode, *related = map(self._latest_partitions.get, keys)
        if same_inode and (prefix := parse_partition_name(same_inode).prefix) != name.prefix:
            with open_entry(entry) as descriptor:
                same_inode = same_inode if has_prefix(descriptor, prefix) else None
        partition = next(filter(None, [same_inode, *related]), None)
        return is_primary if partition is None else partition in self._owned

    def _has_series_prefix(self, entry: Entry, key: Hashable) -> bool:
        with open_entry(entry) as descriptor:
            return any(has_prefix(descriptor, prefix) for prefix in self._prefixes.get(key, ()))

    def _is_initial_file(self, entry: Entry) -> bool:
        return self._get_generation_key(entry) in (self._initial_files or ())

    def _get_generation_key(self, entry: Entry) -> tuple[str | None, int]:
        return self._find_input_name(get_decompressed_name(entry.name) or entry.name), entry.stat().st_mtime_ns

    def _was_missed(self, rotated: Entry, name: PartitionName) -> bool:
        """Return whether a rotated file was written after the job began."""
        legacy_partition = f"{name.file_name}@{name.fingerprint}"
        if legacy_partition in self._owned and legacy_partition not in self.files:
            return False  # Release 0.1 finished it, and stored no proof.
        if _is_after_submission(rotated.stat().st_mtime) or self._is_initial_file(rotated):
            return True
        files = (self.files | self._proposed).values()
        if all(file.partition.file_name != name.file_name for file in files):
            # The file has the first line of a partition of another series.
            return get_series(name.file_name) in self._latest_partitions
        times_ns = [
            each.proof.first_modified_ns for each in self.files.values() if each.partition.file_name == name.file_name
        ]
        return any(time_ns is not None and time_ns < rotated.stat().st_mtime_ns for time_ns in times_ns)

    def _recognize_copy(self, entry: Entry, name: PartitionName, files_by_name: dict[str, list[FollowedFile]]) -> bool:
        """Return whether entry is a copy of a followed file, or may be one. That file continues in a longer copy."""
        related = (
            file for each in (entry.name, *list_original_names(entry.name)) for file in files_by_name.get(each, ())
        )
        attributes, files = entry.stat(), [file for file in related if file.partition.fingerprint == name.fingerprint]
        is_selected, originals = self._is_selected(entry), []
        is_recent = _is_recent(entry)
        last_rename_ns = os.stat(self.path).st_mtime_ns + _TIMESTAMP_RESOLUTION_NS
        for file in files:
            if is_dated_backup(file, entry, last_rename_ns):
                self._replace_file(file, entry)
                return True
            has_first_name = entry.name == file.partition.file_name
            is_replacement = has_first_name and is_selected and has_backup_name(file)
            if not (is_replacement or self._is_rotation(entry.name, file) or (has_first_name and not is_selected)):
                continue
            is_contained = contains_entry(file, entry, self._find_last_modified_ns(file))
            if (is_replacement or not is_contained) and is_superseded(file, entry, is_selected):
                if is_selected and may_be_other_log(file, entry) and not self._has_rotation_format(file, entry.name):
                    return self._await_replacement(file, entry)
                self._replace_file(file, entry)
                return True
            if is_contained and not is_replacement:
                originals.append(file)
            elif is_contained and is_recent and attributes.st_size < file.size_bytes:
                self._defer_entry(entry)  # `cp --backup` may still be writing it.
                return True
        if original := next((file for file in reversed(originals) if not is_later_generation(file, entry)), None):
            original.record_copy(attributes.st_ino, attributes.st_mtime_ns, self._listed_inodes)
            self._record_change(original)
            if not is_selected:
                self.ignored_files.add_file(entry, name.file_name)
        elif originals and is_recent:
            self._defer_entry(entry)  # During a transfer, a mirror can have one generation under two names.
        return bool(original or (originals and is_recent))

    def _has_rotation_format(self, file: FollowedFile, name: str) -> bool:
        """Return whether a predecessor of file was rotated to a name of the format of name."""
        predecessors = (each for each in self.files.values() if each.partition.file_name == file.partition.file_name)
        return any(get_name_format(each.proof.get_last_name()) == get_name_format(name) for each in predecessors)

    def _await_replacement(self, file: FollowedFile, entry: Entry) -> bool:
        """Return whether entry is deferred. If it is the rotated version of file, its transfer also replaces file."""
        since_s = self._awaited_since_s.setdefault((file.partition, entry.name), time.monotonic())
        names = (get_decompressed_name(name) or name for name, modified_ns in self._pending_files if not modified_ns)
        has_transfer = any(name != entry.name and is_generation(name, file.proof.name) for name in names)
        if is_deferred := has_transfer or time.monotonic() - since_s < ROTATION_TIMEOUT_S:
            self._defer_entry(entry)
        return is_deferred

    def _replace_file(self, file: FollowedFile, entry: Entry) -> None:
        assert file.entry
        previous = file.entry.stat()
        if not file.attach_file(entry, self._is_selected(entry)):
            raise FileNotFoundError(f"{entry.path} was replaced after the directory was listed")
        file.proof.superseding_inode = file.proof.inode
        file.record_copy(previous.st_ino, previous.st_mtime_ns, self._listed_inodes)
        self._record_change(file)

    def _find_last_modified_ns(self, file: FollowedFile) -> float:
        """Release 0.4 stored no modification time, so that of the file's successor is its upper bound."""
        name, first_ns = file.partition.file_name, file.proof.first_modified_ns or 0
        times_ns = (
            each.proof.first_modified_ns or 0 for each in self.files.values() if each.partition.file_name == name
        )
        return file.proof.modified_ns or min((each for each in times_ns if each > first_ns), default=math.inf)

    def _check_numbered_files(self, entries: list[Entry]) -> None:
        """Report a renamed file such as app.1.jsonl that the pattern omits, while app.jsonl has no partition."""
        for entry in entries if self._is_primary else ():
            name, attributes = get_decompressed_name(entry.name) or entry.name, entry.stat()
            originals = {each for each in list_original_names(name) if find_input_name(each, self._pattern) == each}
            is_renamed = name != entry.name or attributes.st_ctime_ns > attributes.st_mtime_ns
            is_omitted = originals - self._input_names - self._reported_names and not self._find_input_name(name)
            if is_omitted and is_renamed and _is_after_submission(attributes.st_mtime):
                self._reported_names |= originals
                self._report_omitted_file(entry, min(originals))

    def _report_omitted_file(self, entry: Entry, input_name: str) -> None:
        problem = f"may be a generation of {input_name!r}, but is not read, because pattern omits it"
        self._warnings.add_warning(entry.name, problem)

    def _stat_directory(self) -> os.stat_result:
        if not os.path.isdir(self.path):
            for file in self.files.values():
                file.hold_deleted_file()  # The error ends the attempt, and a later one must read it to its end.
            raise NotADirectoryError(f"the source directory {self.path} is missing or is not a directory")
        return os.stat(self.path)

    def _list_entries(self) -> list[Entry]:
        self._stat_directory()
        entries, missing_names = list_directory(self.path)
        self._pending_files = [(name, 0) for name in missing_names]
        self._listed_inodes = {entry.stat().st_ino for entry in entries}
        return list(entries)


def _list_relation_keys(name: PartitionName) -> list[Hashable]:
    """Return what a file shares with the partitions that it may belong to, the most specific first."""
    series = get_series(name.file_name)
    return [(name.fingerprint, name.inode), (name.fingerprint, series), (name.fingerprint,), series]


def _read_version(path: str) -> tuple[int, int, int] | None:
    """Return the inode, change time and size, or None if the next change could have the same timestamp."""
    with suppress(OSError):
        attributes = os.stat(path)
        if abs(time.time_ns() - attributes.st_ctime_ns) > _TIMESTAMP_RESOLUTION_NS:
            return attributes.st_ino, attributes.st_ctime_ns, attributes.st_size
    return None


def _get_identity(entry: Entry) -> tuple[int, int]:
    return entry.stat().st_dev, entry.stat().st_ino


def _get_listing_keys(entries: Iterable[Entry]) -> set[tuple[str, tuple[int, int]]]:
    return {(entry.name, _get_identity(entry)) for entry in entries}


def _get_archive_key(entry: Entry) -> tuple[int, int]:
    return entry.stat().st_ino, entry.stat().st_mtime_ns


def _list_original_times_ns(name: str, entries: Iterable[Entry]) -> list[int]:
    """Return the change times of the entries that a rotation can give name to."""
    return [entry.stat().st_ctime_ns for entry in entries if entry.name in list_original_names(name)]


def _is_modified(entry: Entry) -> bool:
    with suppress(FileNotFoundError):
        return os.stat(entry.path).st_mtime_ns != entry.stat().st_mtime_ns
    return True


def _is_recent(entry: Entry) -> bool:
    return abs(time.time() - entry.stat().st_mtime) < ROTATION_TIMEOUT_S


def _is_after_submission(time_s: float) -> bool:
    return 0 < get_context().submitted_at_s < time_s


def _decompress_head(entry: Entry) -> Entry:
    return DecompressedEntry(entry, CHECKSUM_BYTES) if get_decompressed_name(entry.name) else entry


def _identify_content(entry: Entry) -> tuple[str, Prefix]:
    with open_entry(entry) as descriptor:
        return read_fingerprint(descriptor), read_prefix(descriptor)
