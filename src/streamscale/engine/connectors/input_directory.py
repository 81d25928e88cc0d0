"""Matches the files of a directory to the partitions of one worker. See journal/source-identity.md."""

import os
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable
from contextlib import suppress

from streamscale.engine.connectors.base import DELETED_OFFSET, Position
from streamscale.engine.connectors.file_names import (
    PartitionName,
    find_input_name,
    get_read_order,
    get_series,
    parse_partition_name,
)
from streamscale.engine.connectors.followed_file import FollowedFile
from streamscale.engine.connectors.line_files import Prefix, has_prefix, open_descriptor, read_fingerprint, read_prefix

Entry = os.DirEntry[str]


class InputDirectory:
    """A partition continues in the file that has the bytes that it read, and its inode or its name. Others are new."""

    def __init__(self, path: str, pattern: str | None) -> None:
        self.path = path
        self.files: dict[str, FollowedFile] = {}  # by partition, for those that this worker owns
        self.changed_partitions: set[str] = set()  # whose proofs changed
        # Partitions of a file that already had one, because a rescale made two workers discover it.
        self.duplicates: set[str] = set()
        self._pattern = pattern
        self._owned: set[str] = set()
        self._generation_counts: Counter[tuple[str, int]] = Counter()
        self._proposal_counts: Counter[tuple[str, int]] = Counter()
        self._latest_partitions: dict[Hashable, str] = {}  # by each key of _list_relation_keys
        self._proposed: dict[str, FollowedFile] = {}  # discovered, but not registered yet
        self._admitted: dict[str, FollowedFile] = {}  # they stay open if this worker also acquires them
        self._fingerprints: dict[tuple[int, int, int], tuple[str, Prefix]] = {}  # by inode, change time and size

    def register_partition(self, partition: str) -> str:
        """Return its series."""
        name = parse_partition_name(partition)
        if file := self._proposed.pop(partition, None):
            self._admitted[partition] = file
        if name.inode and name.generation < self._generation_counts[name.fingerprint, name.inode]:
            self.duplicates.add(partition)
        else:
            self._generation_counts[name.fingerprint, name.inode] = name.generation + 1
            self._latest_partitions.update(dict.fromkeys(_list_relation_keys(name), partition))
        return get_series(name.file_name)

    def acquire_partition(self, partition: str, position: Position) -> None:
        self._owned.add(partition)
        if partition not in self.duplicates and (position.proof or position.offset != DELETED_OFFSET):
            file = self._admitted.pop(partition, None) if position.offset is None else None
            self.files[partition] = file or FollowedFile(parse_partition_name(partition), position)
            if file:
                self.changed_partitions.add(partition)

    def release_partition(self, partition: str) -> None:
        self._owned.discard(partition)
        self.changed_partitions.discard(partition)
        if file := self.files.pop(partition, None):
            file.close()

    def locate_files(self) -> list[Entry]:
        """Attach each partition to its file, and return the entries of the other files."""
        self._admitted.clear()
        entries = self._list_entries()
        by_inode, by_input_name = defaultdict[int, list[Entry]](list), defaultdict[str | None, list[Entry]](list)
        selected_names = set()
        for entry in entries:
            input_name = find_input_name(entry.name, self._pattern)
            by_input_name[input_name].append(entry)
            by_inode[entry.stat().st_ino].append(entry)
            if input_name == entry.name:
                selected_names.add(entry.name)
        attached: set[tuple[int, int]] = set()

        def attach_first(partition: str, file: FollowedFile, candidates: Iterable[Entry]) -> bool:
            proof = file.proof
            previous = (proof.name, proof.inode, proof.checksum)
            for entry in sorted(
                candidates,
                key=lambda each: (each.name not in selected_names, each.name != proof.name, -each.stat().st_size),
            ):
                is_available = _get_identity(entry) not in attached or not (file.is_finished or file.partition.inode)
                if is_available and file.attach_file(entry, entry.name in selected_names):
                    attached.add(_get_identity(entry))
                    if partition in self.files and previous != (proof.name, proof.inode, proof.checksum):
                        self.changed_partitions.add(partition)
                    return True
            return False

        detached = []
        for partition, file in sorted((self.files | self._proposed).items(), key=lambda item: item[1].is_finished):
            if file.is_open:
                file.refresh_status()
            if file.proof.inode not in by_inode or not attach_first(partition, file, by_inode[file.proof.inode]):
                detached.append((partition, file))
        for partition, file in detached:
            name = file.proof.name
            if file.is_truncated:
                attach_first(partition, file, entries)
            elif candidates := by_input_name.get(name) or by_input_name.get(file.partition.file_name):
                # A rotated file does not return to the name of its successor by being copied.
                related = (each for each in candidates if each.name == name or each.name not in selected_names)
                if attach_first(partition, file, related):
                    continue
            if file.proof.inode not in by_inode:
                file.detach_file()
        return [entry for entry in entries if _get_identity(entry) not in attached]

    def discover_partitions(self, is_primary: bool) -> list[str]:
        """Return the partitions of the new files that this worker is responsible for, in the order of reading.

        Only the owner of a related partition has the proof that tells whether a file is new.
        """
        cached, self._fingerprints = self._fingerprints, {}
        found: dict[tuple[int, int], tuple[Entry, PartitionName]] = {}
        for entry in self.locate_files():
            if (input_name := find_input_name(entry.name, self._pattern)) is None:
                continue
            attributes = entry.stat()
            version = (attributes.st_ino, attributes.st_ctime_ns, attributes.st_size)
            with suppress(FileNotFoundError):
                fingerprint, prefix = self._fingerprints[version] = cached.get(version) or _identify_content(entry)
                name = PartitionName(input_name, fingerprint, attributes.st_ino, 0, prefix)
                is_candidate = fingerprint and self._is_responsible(entry, name, is_primary)
                if is_candidate and (input_name == entry.name or self._was_missed(entry, name)):
                    found.setdefault(_get_identity(entry), (entry, name))
        for entry, name in sorted(
            found.values(), key=lambda item: get_read_order(item[0].name, item[0].stat().st_mtime_ns)
        ):
            identity = name.fingerprint, name.inode
            name = name._replace(generation=max(self._generation_counts[identity], self._proposal_counts[identity]))
            file = FollowedFile(name, Position(None, b""))
            if file.attach_file(entry, entry.name == name.file_name):
                self._proposed[str(name)], self._proposal_counts[identity] = file, name.generation + 1
        return list(self._proposed)

    def _is_responsible(self, entry: Entry, name: PartitionName, is_primary: bool) -> bool:
        same_inode, *related = map(self._latest_partitions.get, _list_relation_keys(name))
        if same_inode and (prefix := parse_partition_name(same_inode).prefix) != name.prefix:
            with open_descriptor(entry.path) as descriptor:
                same_inode = same_inode if has_prefix(descriptor, prefix) else None
        partition = next(filter(None, [same_inode, *related]), None)
        return is_primary if partition is None else partition in self._owned

    def _was_missed(self, rotated: Entry, name: PartitionName) -> bool:
        """Return whether a rotated file was written after the job began to read its name, and is not a copy."""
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
                return False
        if not files:  # The file has the first line of a partition of another series.
            return get_series(name.file_name) in self._latest_partitions
        times_ns = [file.proof.first_modified_ns for key, file in files.items() if key in self.files]
        return any(time_ns is not None and time_ns < rotated.stat().st_mtime_ns for time_ns in times_ns)

    def _list_entries(self) -> list[Entry]:
        """Return the files, with cached attributes. A file precedes the symbolic links to it."""
        if not os.path.isdir(self.path):
            raise NotADirectoryError(f"the source directory {self.path} is missing or is not a directory")
        entries = []
        with os.scandir(self.path) as listing:
            for entry in listing:
                with suppress(FileNotFoundError):
                    if entry.is_file() and entry.stat():
                        entries.append(entry)
        return sorted(entries, key=lambda entry: (entry.is_symlink(), entry.name))


def _list_relation_keys(name: PartitionName) -> list[Hashable]:
    """Return what a file shares with the partitions that it may belong to, the most specific first."""
    series = get_series(name.file_name)
    return [(name.fingerprint, name.inode), (name.fingerprint, series), (name.fingerprint,), series]


def _get_identity(entry: Entry) -> tuple[int, int]:
    return entry.stat().st_dev, entry.stat().st_ino


def _identify_content(entry: Entry) -> tuple[str, Prefix]:
    with open_descriptor(entry.path) as descriptor:
        if os.fstat(descriptor).st_ino != entry.stat().st_ino:
            raise FileNotFoundError(f"{entry.path} was replaced after the directory was listed")
        return read_fingerprint(descriptor), read_prefix(descriptor)
