"""Reports the traces of input that was written and removed between two listings, as while the job was stopped."""

import os
import time
from contextlib import suppress
from io import FileIO
from typing import NamedTuple

import msgspec
import xxhash

from streamscale.connectors.files.compressed_files import Entry
from streamscale.connectors.files.file_names import (
    PartitionName,
    is_decompressed_partition,
    is_generation,
    list_original_names,
)
from streamscale.connectors.files.input_warnings import InputWarnings

# Another worker may have opened a removed file, and gets this long to register its partition.
REGISTRATION_TIMEOUT_S = 5.0


class EmptyFile(NamedTuple):
    name: bytes
    partition_count: int  # of the source, when the file was first listed


class Listing(msgspec.Struct, array_like=True):
    """Checkpoints store the latest one."""

    directory_inode: int
    modified_ns: int
    checksum: int  # of the entries' names and inodes
    empty_files: dict[int, EmptyFile]  # by inode: input files without a first line, which are no partitions yet
    has_temporary_files: bool = False  # files appear and disappear between listings even while the job runs
    replaces_empty_files: bool = False  # as rsync does, instead of appending to them


class ListingComparer:
    """One worker of an attempt compares each listing with the previous one."""

    def __init__(self, warnings: InputWarnings) -> None:
        self.partitions: list[PartitionName] = []
        self._warnings = warnings
        self._latest: Listing | None = None
        self._open_files: dict[int, FileIO] = {}  # by inode, for Listing.empty_files
        self._removal_times_s: dict[int, float] = {}  # by inode

    def __del__(self) -> None:
        for file in self._open_files.values():
            file.close()

    def compare_listings(
        self, previous: Listing | None, directory: os.stat_result, entries: list[Entry], empty_entries: list[Entry]
    ) -> Listing:
        """Add the warnings, and return the listing to store instead of previous."""
        inodes = {entry.name: entry.stat().st_ino for entry in entries}
        checksum = xxhash.xxh32_intdigest(ascii((directory.st_nlink, inodes)).encode())
        listing = Listing(directory.st_ino, directory.st_mtime_ns, checksum, {})
        for entry in empty_entries:
            listing.empty_files[inode := inodes[entry.name]] = EmptyFile(os.fsencode(entry.name), len(self.partitions))
            if inode not in self._open_files:
                with suppress(OSError):
                    self._open_files[inode] = FileIO(entry.path)
        if previous and previous.directory_inode == listing.directory_inode:
            has_hidden_change = previous.checksum == checksum and previous.modified_ns != listing.modified_ns
            listing.has_temporary_files = previous.has_temporary_files or (
                has_hidden_change and previous is self._latest
            )
            if has_hidden_change and not listing.has_temporary_files:
                self._warnings.add_message(
                    "a file was created and removed while the job was not running; if it was input, it was not read"
                )
            listing.replaces_empty_files = previous.replaces_empty_files
            for inode, file in previous.empty_files.items():
                is_replaced = inodes.get(os.fsdecode(file.name), inode) != inode and inode not in inodes.values()
                if is_replaced and inode in self._open_files:
                    attributes = os.fstat(self._open_files[inode].fileno())
                    has_content = inodes[os.fsdecode(file.name)] not in listing.empty_files
                    listing.replaces_empty_files |= has_content and not (attributes.st_size or attributes.st_nlink)
                elif is_replaced and listing.replaces_empty_files:
                    continue
                if inode in listing.empty_files or not (
                    inode in inodes.values() or self._check_removal(inode, file, inodes)
                ):
                    listing.empty_files[inode] = file
        for inode in self._open_files.keys() - listing.empty_files.keys():
            self._open_files.pop(inode).close()
        for inode in self._removal_times_s.keys() - listing.empty_files.keys():
            del self._removal_times_s[inode]
        self._latest = listing
        return listing

    def _check_removal(self, inode: int, file: EmptyFile, inodes: dict[str, int]) -> bool:
        """Return False while the outcome is unknown."""
        name, now_s = os.fsdecode(file.name), time.monotonic()
        # A rotation may have compressed or copied it.
        copy_inodes = {inodes[each] for each in inodes if name in list_original_names(each)}
        if (inode in self._open_files and not os.fstat(self._open_files[inode].fileno()).st_size) or any(
            each.inode == inode
            or ((each.inode in copy_inodes or is_decompressed_partition(each)) and is_generation(each.file_name, name))
            for each in self.partitions[file.partition_count :]
        ):
            return True
        if is_overdue := now_s - self._removal_times_s.setdefault(inode, now_s) >= REGISTRATION_TIMEOUT_S:
            self._warnings.add_warning(name, "was last seen empty and then removed, so any records in it were not read")
        return is_overdue
