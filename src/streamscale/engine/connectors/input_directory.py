"""Matches the files of a directory to the partitions of one worker. See journal/source-identity.md."""

import os
import time
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable
from contextlib import suppress

from streamscale.engine.connectors.archive_directories import list_moved_successors
from streamscale.engine.connectors.base import DELETED_OFFSET, InputDeletedError, Position
from streamscale.engine.connectors.compressed_files import (
    DecompressedEntry,
    Entry,
    get_decompressed_name,
    open_entry,
    read_original_time_s,
)
from streamscale.engine.connectors.directory_listing import list_directory
from streamscale.engine.connectors.file_names import (
    DECOMPRESSED_INODE,
    PartitionName,
    find_input_name,
    get_counter,
    get_read_order,
    get_series,
    is_generation,
    is_numbered_name,
    parse_partition_name,
)
from streamscale.engine.connectors.followed_file import ROTATION_TIMEOUT_S, FollowedFile
from streamscale.engine.connectors.ignored_files import IgnoredFiles
from streamscale.engine.connectors.input_warnings import InputWarnings
from streamscale.engine.connectors.line_files import (
    CHECKSUM_BYTES,
    Prefix,
    has_prefix,
    read_fingerprint,
    read_prefix,
)
from streamscale.engine.connectors.unseen_files import ListingComparer
from streamscale.engine.context import get_context

_VERIFIED_BYTES_PER_CALL = 2 << 20
_MAX_LISTING_COUNT = 5  # per search for an unfinished file, while the directory changes

_TIMESTAMP_RESOLUTION_NS = 20_000_000  # two ticks of the kernel's coarse clock


class InputDirectory:
    """A partition continues in the file that has the bytes that it read, and its inode or its name. Others are new."""

    def __init__(self, path: str, pattern: str | None, warnings: InputWarnings) -> None:
        self.path = path
        self.files: dict[str, FollowedFile] = {}  # by partition, for those that this worker owns
        self.changed_partitions: set[str] = set()  # whose proofs changed
        self.ignored_files = IgnoredFiles()
        # Markers of ignored_files, and second partitions of a file that a rescale made two workers discover.
        self._empty_partitions: set[str] = set()
        # Until all are partitions no file may finish, since only an unfinished one leads a later attempt to them.
        self.decompressed_entries: dict[tuple[int, int], Entry] = {}  # by the compressed file's inode and time
        self._pattern = pattern
        self._warnings = warnings
        self._comparer = ListingComparer(warnings)
        self._first_partition = ""
        self._has_checked_moves = False
        self._directory_identity = (0, 0)  # at the latest listing
        self._owned: set[str] = set()
        self._generation_counts: Counter[tuple[str, int]] = Counter()
        self._proposal_counts: Counter[tuple[str, int]] = Counter()
        self._latest_partitions: dict[Hashable, str] = {}  # by each key of _list_relation_keys
        self._proposed: dict[str, FollowedFile] = {}  # discovered, but not registered yet
        self._admitted: dict[str, FollowedFile] = {}  # they stay open if this worker also acquires them
        self._fingerprints: dict[tuple[int, int, int], tuple[str, Prefix]] = {}  # by inode, change time and size
        # The compressed files that need no further check: inode, modification time, and is_primary at the check.
        self._checked_archives: set[tuple[int, int, bool]] = set()
        # By path, as of the last discovery: the directory, and the input files that had no first line yet.
        self._watched_versions: dict[str, tuple[int, int, int] | None] = {}
        # The files of the latest listing that cannot be examined yet. No later file of their series is proposed.
        self._pending_files: list[tuple[str, int]] = []  # name and modification time

    def has_changed(self) -> bool:
        """Return whether a file may have become a partition since the last discovery."""
        return any(
            version is None or version != _read_version(path) for path, version in self._watched_versions.items()
        )

    def register_partition(self, partition: str) -> str:
        """Return its series."""
        name = parse_partition_name(partition)
        if self.ignored_files.register_marker(name):
            self._empty_partitions.add(partition)
            return get_series(name.file_name)
        self._first_partition = self._first_partition or partition
        self._comparer.partitions.append(name)
        self._warnings.record_discovery(name.file_name)
        if file := self._proposed.pop(partition, None):
            self._admitted[partition] = file
            entries = self.decompressed_entries.items()
            self.decompressed_entries = {key: each for key, each in entries if each.stat().st_ino != file.proof.inode}
        if name.inode and name.generation < self._generation_counts[name.fingerprint, name.inode]:
            self._empty_partitions.add(partition)
        else:
            self._generation_counts[name.fingerprint, DECOMPRESSED_INODE] += 1
            self._generation_counts[name.fingerprint, name.inode] = name.generation + 1
            self._latest_partitions.update(dict.fromkeys(_list_relation_keys(name), partition))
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

    def release_partition(self, partition: str) -> None:
        self._owned.discard(partition)
        self.changed_partitions.discard(partition)
        if file := self.files.pop(partition, None):
            file.close()
            self.decompressed_entries = {
                key: entry
                for key, entry in self.decompressed_entries.items()
                if not is_generation(entry.name, file.partition.file_name)
            }

    def locate_files(self, entries: list[Entry] | None = None) -> list[Entry]:
        """Attach each partition to its file, and return the entries of the other files."""
        self._admitted.clear()
        entries = self._list_entries() if entries is None else entries
        for remaining_count in reversed(range(_MAX_LISTING_COUNT)):
            unattached = self._attach_files([*entries, *self.decompressed_entries.values()])
            for file in self.files.values():
                with suppress(FileNotFoundError):
                    if not (file.is_open or file.is_finished) and self._decompress_generations(file, entries):
                        unattached = self._attach_files([*entries, *self.decompressed_entries.values()])
            if not remaining_count or all(file.is_open or file.is_finished for file in self.files.values()):
                break
            # The missing file may have been renamed during or after the listing.
            previous, pending_files = {(each.name, _get_identity(each)) for each in entries}, self._pending_files
            entries = self._list_entries()
            changed = [(each.name, 0) for each in entries if (each.name, _get_identity(each)) not in previous]
            is_stable = not (changed or self._pending_files)
            self._pending_files += pending_files + changed
            if is_stable:
                break
        return unattached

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
            with open_entry(decompressed) as descriptor:
                is_found = is_found or missing.verify_proof(descriptor)
            if is_found:
                self.decompressed_entries[_get_archive_key(entry)] = decompressed
        return is_found

    def _list_archives(self, entries: list[Entry]) -> list[tuple[str, Entry]]:
        """Return the compressed files that are not in decompressed_entries, each with its original's name."""
        names = {entry.name for entry in entries}
        for entry in entries if self.decompressed_entries else ():
            if isinstance(decompressed := self.decompressed_entries.get(_get_archive_key(entry)), DecompressedEntry):
                decompressed.name = get_decompressed_name(entry.name) or decompressed.name  # Rotations rename it.
        return [
            (name, entry)
            for entry in entries
            # gzip deletes the original only once its output is complete.
            if (name := get_decompressed_name(entry.name)) and name not in names
            if _get_archive_key(entry) not in self.decompressed_entries
        ]

    def _decompress_missed_files(self, entries: list[Entry], is_primary: bool) -> None:
        """Add the files that were written and compressed before any worker opened them to decompressed_entries."""
        for name, entry in self._list_archives(entries):
            if (key := (*_get_archive_key(entry), is_primary)) in self._checked_archives:
                continue
            input_name = None if self._is_selected(entry) else find_input_name(name, self._pattern)
            try:
                if input_name and not self.ignored_files.contains_file(entry):
                    if _is_after_submission(read_original_time_s(entry)):
                        self._check_archive(entry, input_name, is_primary)
                    elif is_primary and get_context().submitted_at_s:
                        self.ignored_files.add_file(entry, input_name)
            except FileNotFoundError:
                self._defer_entry(entry)
                continue
            except (InputDeletedError, PermissionError):
                if abs(time.time() - entry.stat().st_mtime) < ROTATION_TIMEOUT_S:
                    self._defer_entry(entry)  # It is still being written.
                    continue
                self._check_unreadable_archive(entry, name, is_primary)
            self._checked_archives.add(key)

    def _defer_entry(self, entry: Entry) -> None:
        self._pending_files.append((entry.name, entry.stat().st_mtime_ns))

    def _check_unreadable_archive(self, entry: Entry, name: str, is_primary: bool) -> None:
        """Only its modification time, which compressors keep, can show that its original was read."""
        partition = self._latest_partitions.get(get_series(name))
        times_ns = (file.proof.departed_modified_ns or file.status.modified_ns for file in self.files.values())
        is_read = any(time_ns // 10**9 == entry.stat().st_mtime_ns // 10**9 for time_ns in times_ns)
        if not is_read and (partition in self._owned if partition else is_primary):
            self._warnings.add_warning(entry.name, "may have unread records, but cannot be decompressed")

    def _check_archive(self, entry: Entry, input_name: str, is_primary: bool) -> None:
        head = DecompressedEntry(entry, CHECKSUM_BYTES)
        fingerprint, prefix = _identify_content(head)
        name = PartitionName(input_name, fingerprint, DECOMPRESSED_INODE, 0, prefix)
        if not (fingerprint and self._is_responsible(head, name, is_primary)):
            return
        if (fingerprint, 0) in self._latest_partitions and not self._select_files(fingerprint):
            return  # Release 0.1 finished it, and stored no proof.
        if self._has_known_start(head):
            return
        known_names = {parse_partition_name(each).file_name for each in self._latest_partitions.values()}
        if head.name != input_name or any(is_generation(head.name, each) for each in known_names):
            self.decompressed_entries[_get_archive_key(entry)] = DecompressedEntry(entry)
        else:
            self._warnings.add_warning(entry.name, "was never read, because it is compressed; decompress or remove it")

    def _has_known_start(self, entry: Entry) -> bool:
        """A finished file must match whole, since it may consist of a header that every file has."""
        fingerprint, prefix = _identify_content(entry)
        with open_entry(entry) as descriptor:
            for file in self._select_files(fingerprint):
                if file.proof.prefix == prefix if file.is_finished else has_prefix(descriptor, file.proof.prefix):
                    file.is_archived = file.is_finished and prefix.length < CHECKSUM_BYTES
                    return True
        return False

    def _check_moved_successors(self) -> None:
        for entry in list_moved_successors(file.proof for file in self.files.values()):
            with suppress(OSError, InputDeletedError):
                head = DecompressedEntry(entry, CHECKSUM_BYTES) if get_decompressed_name(entry.name) else entry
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
        by_inode, by_input_name = defaultdict[int, list[Entry]](list), defaultdict[str | None, list[Entry]](list)
        selected_names = set()
        for entry in entries:
            input_name = find_input_name(entry.name, self._pattern)
            by_input_name[input_name].append(entry)
            by_inode[entry.stat().st_ino].append(entry)
            if input_name == entry.name and not isinstance(entry, DecompressedEntry):
                selected_names.add(entry.name)
        attached: set[tuple[int, int]] = set()

        def attach_first(file: FollowedFile, candidates: Iterable[Entry]) -> bool:
            def rank_entry(entry: Entry) -> tuple[bool, bool, bool, int]:
                # A proof that covers only a header also matches older generations.
                is_older = not file.is_finished and entry.stat().st_ino != file.proof.inode and self._is_consumed(entry)
                return is_older, entry.name not in selected_names, entry.name != file.proof.name, -entry.stat().st_size

            for entry in sorted(candidates, key=rank_entry):
                is_available = _get_identity(entry) not in attached or not (file.is_finished or file.partition.inode)
                if is_available and file.attach_file(entry, entry.name in selected_names):
                    attached.add(_get_identity(entry))
                    return True
            return False

        def attach_copy(file: FollowedFile) -> bool:
            if file.is_truncated:
                return attach_first(file, entries)
            name = file.proof.name
            candidates = by_input_name.get(name) or by_input_name.get(file.partition.file_name, [])
            # A rotated file does not return to the name of its successor by being copied.
            related = [each for each in candidates if each.name == name or each.name not in selected_names]
            return attach_first(file, self._select_decompressed(file)) or attach_first(file, related)

        identities = {partition: file.proof.get_identity() for partition, file in self.files.items()}
        attributes, previous_identity = os.stat(self.path), self._directory_identity
        self._directory_identity = attributes.st_dev, attributes.st_ino
        detached = []
        for file in sorted((self.files | self._proposed).values(), key=lambda each: each.is_finished):
            if file.is_open:
                file.refresh_status()
            if file.proof.inode not in by_inode or not attach_first(file, by_inode[file.proof.inode]):
                detached.append(file)
        for file in detached:
            if file.is_open and file.proof.inode not in by_inode:
                file.trace_move(is_directory_unchanged=self._directory_identity == previous_identity)
            if not attach_copy(file) and (file.is_finished or file.proof.inode not in by_inode):
                file.detach_file()
        changed = (name for name, file in self.files.items() if file.proof.get_identity() != identities[name])
        self.changed_partitions.update(changed)
        return [entry for entry in entries if _get_identity(entry) not in attached]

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
        directory, entries = _stat_directory(self.path), self._list_entries()
        self._decompress_missed_files(entries, is_primary)
        identified = self._identify_entries(self.locate_files(entries))
        self._record_listing(directory, entries)
        if not self._has_checked_moves:
            self._has_checked_moves = True
            self._check_moved_successors()
        rotated_names = self._list_numbered_inputs([name for _, name in identified])
        found: dict[tuple[int, int], tuple[Entry, PartitionName]] = {}
        for entry, name in identified:
            matches_pattern, is_decompressed = name.file_name == entry.name, isinstance(entry, DecompressedEntry)
            if (name.fingerprint, get_series(name.file_name)) not in self._latest_partitions:
                originals = (each for each in rotated_names if is_numbered_name(entry.name, each))
                name = name._replace(file_name=next(originals, name.file_name))
            try:
                if (is_decompressed or not matches_pattern) and self.ignored_files.contains_file(entry):
                    continue
                is_candidate = is_decompressed or self._is_responsible(entry, name, is_primary)
                if is_candidate and (matches_pattern or self._was_missed(entry, name)):
                    found.setdefault(_get_identity(entry), (entry, name))
                elif is_candidate and entry.stat().st_mtime < get_context().submitted_at_s:
                    self.ignored_files.add_file(entry, name.file_name)
            except FileNotFoundError:
                self._defer_entry(entry)
        self._propose_partitions(list(found.values()))
        if self._pending_files:
            self._watched_versions[self.path] = None
        if not self._proposed:
            entries_by_key = self.decompressed_entries.items()
            self.decompressed_entries = {key: each for key, each in entries_by_key if _get_identity(each) in found}
        return list(self._proposed)

    def _propose_partitions(self, found: list[tuple[Entry, PartitionName]]) -> None:
        for entry, name in sorted(found, key=lambda item: self._get_read_order(*item)):
            if self._follows_pending_file(entry, name.file_name):
                continue
            identity = name.fingerprint, name.inode
            name = name._replace(generation=max(self._generation_counts[identity], self._proposal_counts[identity]))
            file = FollowedFile(name, Position(None, b""))
            if file.attach_file(entry, self._is_selected(entry)):
                self._proposed[str(name)], self._proposal_counts[identity] = file, name.generation + 1
                self._check_repetition(file)
                self._warnings.record_discovery(name.file_name)
            else:
                self._defer_entry(entry)

    def _follows_pending_file(self, entry: Entry, input_name: str) -> bool:
        """A file that is being written, such as an archive, can be newer than the one that has input_name."""
        order = get_read_order(entry.name, input_name, entry.stat().st_mtime_ns)
        for name, modified_ns in self._pending_files:
            name = get_decompressed_name(name) or name
            is_related = is_generation(name, input_name) and not name == entry.name == input_name
            if is_related and get_read_order(name, input_name, modified_ns) <= order:
                return True
        return False

    def _get_read_order(self, entry: Entry, name: PartitionName) -> tuple[str, str, bool, int, int]:
        """A copy of the directory may have reset the times. Counters rise or fall from that of the unfinished file."""
        rank, counter = entry.stat().st_mtime_ns, get_counter(entry.name)
        previous = self.files.get(self._latest_partitions.get(get_series(name.file_name), ""))
        if previous and previous.is_open and previous.proof.inode != previous.partition.inode and counter is not None:
            names = {
                each.name for each in self.decompressed_entries.values() if each.stat().st_ino == previous.proof.inode
            }
            is_located = previous.proof.name in names or previous.is_unchanged_at(self.path)
            if is_located and (previous_counter := get_counter(previous.proof.name)) is not None:
                rank = abs(counter - previous_counter)
        return get_read_order(entry.name, name.file_name, rank)

    def verify_contents(self) -> None:
        """Continue the search for edits in the bytes that were read."""
        remaining_bytes = _VERIFIED_BYTES_PER_CALL
        open_files = [(partition, file) for partition, file in self.files.items() if file.is_open]
        for partition, file in sorted(open_files, key=lambda item: item[1].verifier.finished_at_s):
            if not (remaining_bytes and (content := file.proof.content)):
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
            previous and previous.proof.departed_modified_ns is not None and previous.proof.name == added.proof.name
        )
        if previous and has_left and previous.verify_proof(added.descriptor):
            problem = f"is new, and is read whole, but repeats the {previous.proof.offset} bytes of a removed file"
            self._warnings.add_warning(added.proof.name, problem)

    def _is_selected(self, entry: Entry) -> bool:
        return not isinstance(entry, DecompressedEntry) and find_input_name(entry.name, self._pattern) == entry.name

    def _list_numbered_inputs(self, unattached: list[PartitionName]) -> list[str]:
        """Return the names, such as app.jsonl, from which a file was renamed to one such as app.1.jsonl."""
        renames = {(file.partition.file_name, file.proof.name) for file in self.files.values()}
        for name in unattached:
            if partition := self._latest_partitions.get((name.fingerprint, name.inode)):
                renames.add((parse_partition_name(partition).file_name, name.file_name))
        return sorted({old for old, new in renames if old != new and is_numbered_name(new, old)})

    def _identify_entries(self, entries: list[Entry]) -> list[tuple[Entry, PartitionName]]:
        """Return the entries that have an input name and a first line, each with its name as a partition."""
        cached, self._fingerprints, identified = self._fingerprints, {}, []
        for entry in entries:
            if (input_name := find_input_name(entry.name, self._pattern)) is None:
                continue
            attributes = entry.stat()
            version = (attributes.st_ino, attributes.st_ctime_ns, attributes.st_size)
            try:
                fingerprint, prefix = self._fingerprints[version] = cached.get(version) or _identify_content(entry)
                if fingerprint:
                    inode = DECOMPRESSED_INODE if isinstance(entry, DecompressedEntry) else attributes.st_ino
                    identified.append((entry, PartitionName(input_name, fingerprint, inode, 0, prefix)))
                else:
                    self._watched_versions[entry.path] = version
            except FileNotFoundError:
                self._defer_entry(entry)
        return identified

    def _is_responsible(self, entry: Entry, name: PartitionName, is_primary: bool) -> bool:
        same_inode, *related = map(self._latest_partitions.get, _list_relation_keys(name))
        if same_inode and (prefix := parse_partition_name(same_inode).prefix) != name.prefix:
            with open_entry(entry) as descriptor:
                same_inode = same_inode if has_prefix(descriptor, prefix) else None
        partition = next(filter(None, [same_inode, *related]), None)
        return is_primary if partition is None else partition in self._owned

    def _was_missed(self, rotated: Entry, name: PartitionName) -> bool:
        """Return whether a rotated file was written after the job began, and is not a copy."""
        legacy_partition = f"{name.file_name}@{name.fingerprint}"
        if legacy_partition in self._owned and legacy_partition not in self.files:
            return False  # Release 0.1 finished it, and stored no proof.
        files = {
            key: file
            for key, file in (self.files | self._proposed).items()
            if file.partition.file_name == name.file_name
        }
        for partition, file in files.items():
            previous_copies = file.proof.copies
            if file.recognize_copy(rotated):
                if partition in self.files and file.proof.copies != previous_copies:
                    self.changed_partitions.add(partition)
                    self.ignored_files.add_file(rotated, name.file_name)
                return False
        if _is_after_submission(rotated.stat().st_mtime):
            return True
        if not files:  # The file has the first line of a partition of another series.
            return get_series(name.file_name) in self._latest_partitions
        times_ns = [file.proof.first_modified_ns for key, file in files.items() if key in self.files]
        return any(time_ns is not None and time_ns < rotated.stat().st_mtime_ns for time_ns in times_ns)

    def _list_entries(self) -> list[Entry]:
        _stat_directory(self.path)
        entries, missing_names = list_directory(self.path)
        self._pending_files = [(name, 0) for name in missing_names]
        return list(entries)


def _list_relation_keys(name: PartitionName) -> list[Hashable]:
    """Return what a file shares with the partitions that it may belong to, the most specific first."""
    series = get_series(name.file_name)
    return [(name.fingerprint, name.inode), (name.fingerprint, series), (name.fingerprint,), series]


def _stat_directory(path: str) -> os.stat_result:
    if not os.path.isdir(path):
        raise NotADirectoryError(f"the source directory {path} is missing or is not a directory")
    return os.stat(path)


def _read_version(path: str) -> tuple[int, int, int] | None:
    """Return the inode, change time and size, or None if the next change could have the same timestamp."""
    with suppress(OSError):
        attributes = os.stat(path)
        if abs(time.time_ns() - attributes.st_ctime_ns) > _TIMESTAMP_RESOLUTION_NS:
            return attributes.st_ino, attributes.st_ctime_ns, attributes.st_size
    return None


def _get_identity(entry: Entry) -> tuple[int, int]:
    return entry.stat().st_dev, entry.stat().st_ino


def _get_archive_key(entry: Entry) -> tuple[int, int]:
    return entry.stat().st_ino, entry.stat().st_mtime_ns


def _is_after_submission(time_s: float) -> bool:
    return 0 < get_context().submitted_at_s < time_s


def _identify_content(entry: Entry) -> tuple[str, Prefix]:
    with open_entry(entry) as descriptor:
        return read_fingerprint(descriptor), read_prefix(descriptor)
