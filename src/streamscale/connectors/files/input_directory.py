"""Finds the file of each of one worker's partitions, by its content. See journal/file-source-contract.md."""

import os
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import NamedTuple

from streamscale.api.connectors import DELETED_OFFSET, InputDeletedError, Position
from streamscale.connectors.files.compressed_files import InvalidArchiveError, get_decompressed_name
from streamscale.connectors.files.directory_listing import ListedEntry, list_directory
from streamscale.connectors.files.file_names import (
    DECOMPRESSED_INODE,
    PartitionName,
    ReadOrder,
    get_read_order,
    get_series,
    is_later_generation,
    is_numbered_name,
    list_original_names,
    parse_partition_name,
)
from streamscale.connectors.files.followed_file import FollowedFile, Relation
from streamscale.connectors.files.input_warnings import InputWarnings
from streamscale.connectors.files.line_files import CHECKSUM_BYTES, Prefix, compute_prefix
from streamscale.connectors.files.listed_file import DecompressionPendingError, ListedFile, RecentArchiveError
from streamscale.connectors.files.partition_index import PartitionIndex

# A file of up to this size may be a header, with which other files of its log start too.
MAX_HEADER_BYTES = 1 << 16
_VERIFIED_BYTES_PER_CALL = 2 << 20
_MAX_LISTING_COUNT = 3  # per search for a missing file, while the directory changes
_TIMESTAMP_RESOLUTION_NS = 20_000_000  # two ticks of the kernel's coarse clock

_Version = tuple[int, int, int, int]  # device, inode, size and modification time


class InputOptions(NamedTuple):
    """See JsonLinesSource."""

    path: str
    pattern: str | None
    header_line_count: int
    skips_deleted_input: bool


class AmbiguousInputError(InputDeletedError):
    """A file may or may not repeat records that the job has read."""


class InputDirectory:
    """A partition continues in the file that starts with its content, and has its inode or a name of its log."""

    def __init__(self, options: InputOptions, warnings: InputWarnings) -> None:
        self.path, self.options, self.warnings = options.path, options, warnings
        self.index = PartitionIndex()
        self.owned: set[str] = set()
        self.files: dict[str, FollowedFile] = {}  # of the owned partitions that have one; a series is in order
        self.proposed: dict[str, FollowedFile] = {}  # discovered, but not registered yet
        self.changed_files: set[FollowedFile] = set()  # whose proofs changed
        self.listing: list[ListedFile] = []
        self.listed_version: tuple[int, int, int] | None = None  # of the directory, before that listing
        # Those whose files were changing during the latest search, so that none of them counts as missing or as new.
        self.unstable_series: set[str] = set()
        self.is_decompressing = False  # one of them waits for the content of an archive
        self.has_recent_copy = False  # copytruncate may be about to truncate its original
        self.unreadable_archives: dict[ListedFile, str] = {}  # each with the reason
        self._admitted: dict[str, FollowedFile] = {}  # they stay open if this worker also acquires them
        self._versions: dict[_Version, ListedFile] = {}
        self._related = defaultdict[tuple[str, str], list[FollowedFile]](list)  # by log and fingerprint

    def register_partition(self, partition: str) -> str:
        """Return its series."""
        name = self.index.register_partition(partition)
        if file := self.proposed.pop(partition, None):
            self._admitted[partition] = file
        else:
            self._withdraw_proposals(name)
        return get_series(name.file_name)

    def _withdraw_proposals(self, registered: PartitionName) -> None:
        """Another worker discovered registered, so an own proposal may be the same file at another size.

        If that proposal is admitted too, it must not be open already: it then has no file, and _recover_file ends it.
        """
        for partition, file in list(self.proposed.items()):
            name = file.partition
            is_related = name.file_name == registered.file_name or name.inode == registered.inode != DECOMPRESSED_INODE
            if is_related and name.fingerprint == registered.fingerprint:
                self.proposed.pop(partition).close()

    def acquire_partition(self, partition: str, position: Position) -> None:
        self.owned.add(partition)
        if position.offset is None and (file := self._admitted.pop(partition, None)):
            self.files[partition] = file
            self.changed_files.add(file)
        elif not self.index.is_marker(partition) and (position.proof or position.offset != DELETED_OFFSET):
            self.files[partition] = FollowedFile(parse_partition_name(partition), position)
            self._versions = {}  # What was skipped may be its file.

    def release_partitions(self, partitions: Sequence[str]) -> None:
        self.owned.difference_update(partitions)
        for file in filter(None, (self.files.pop(partition, None) for partition in partitions)):
            file.close()

    def verify_contents(self) -> None:
        """Continue the search for edits in the bytes that were read."""
        remaining_bytes, files = _VERIFIED_BYTES_PER_CALL, (file for file in self.files.values() if file.is_open)
        for file in sorted(files, key=lambda each: each.verifier.finished_at_s):
            content, modified_ns = file.proof.content, file.status.modified_ns
            if not (remaining_bytes and content) or file.verifier.is_current(modified_ns):
                continue
            byte_count = file.verifier.verify_bytes(file.descriptor, content, modified_ns, remaining_bytes)
            remaining_bytes -= byte_count or 0
            if byte_count is None and file.verify_proof(file.descriptor):  # or it was truncated
                self.warnings.add_warning(file.proof.name, f"was edited before byte {content.end}, which had been read")
                file.proof.content = None
                self.changed_files.add(file)

    def list_followed_files(self) -> list[FollowedFile]:
        return [*self.files.values(), *self.proposed.values()]

    def get_series(self, file_name: str) -> str:
        return get_series(self.index.find_log(file_name))

    def is_unstable(self, file: FollowedFile) -> bool:
        return self.get_series(file.partition.file_name) in self.unstable_series

    def get_read_order(self, listed: ListedFile) -> ReadOrder:
        return get_read_order(listed.name, self.index.find_log(listed.name), listed.modified_ns)

    @contextmanager
    def examine_file(self, listed: ListedFile) -> Iterator[None]:
        """Postpone the series of listed if its content is not available."""
        try:
            yield
        except (FileNotFoundError, RecentArchiveError):
            self.unstable_series.add(self.get_series(listed.name))
        except DecompressionPendingError:
            self.unstable_series.add(self.get_series(listed.name))
            self.is_decompressing = True
        except (InvalidArchiveError, PermissionError) as error:
            if listed.is_selected:
                raise
            self.unreadable_archives[listed] = str(error)
            if listed.is_recent() and not any(each.entry.name == listed.name for each in self.listing):
                self.unstable_series.add(self.get_series(listed.name))  # It may still be being written.

    def locate_files(self) -> list[ListedFile]:
        """Attach each partition to its file. Return the files that are neither attached nor copies, oldest first."""
        self._admitted.clear()
        for _ in range(_MAX_LISTING_COUNT):
            identities = {file: _get_identity(file) for file in self.files.values()}
            self._list_files()
            unknown = self._attach_files()
            if missing := [file for file in self.files.values() if file.is_missing]:
                self.verify_listing()
                for file in missing:
                    self._recover_file(file, unknown)
            self.changed_files.update(file for file, identity in identities.items() if _get_identity(file) != identity)
            if not any(file.is_missing and self.is_unstable(file) for file in missing):
                break
        return unknown

    def verify_listing(self) -> None:
        """Add the series in which a file was created, renamed or removed since the listing to unstable_series."""
        entries, changed_names = list_directory(self.path)
        listed = {(each.entry.name, each.inode) for each in self.listing}
        changed_names += [name for name, _ in listed ^ {(each.name, each.attributes.st_ino) for each in entries}]
        self._postpone_names(changed_names)

    def _postpone_names(self, names: Iterable[str]) -> None:
        self.unstable_series.update(self.get_series(get_decompressed_name(name) or name) for name in names)

    def _list_files(self) -> None:
        if not os.path.isdir(self.path):
            raise NotADirectoryError(f"the source directory {self.path} is missing or is not a directory")
        self.listed_version = read_version(self.path)
        entries, changing_names = list_directory(self.path)
        self.unstable_series, self.unreadable_archives, now_ns = set(), {}, time.time_ns()
        self.has_recent_copy = self.is_decompressing = False
        self._postpone_names(changing_names)
        previous, self._versions, self.listing = self._versions, {}, []
        for entry in entries:
            version = _get_version(entry)
            if (listed := previous.pop(version, None)) is None:
                listed = ListedFile(entry, self.options.pattern)
            elif listed.entry.name != entry.name:
                listed.set_entry(entry)
            listed.release_head()
            self.listing.append(listed)
            if abs(now_ns - listed.modified_ns) > _TIMESTAMP_RESOLUTION_NS:  # or the next change may not show
                self._versions.setdefault(version, listed)

    def _attach_files(self) -> list[ListedFile]:
        files, by_identity = self.list_followed_files(), dict[tuple[int, int], ListedFile]()
        for listed in sorted(self.listing, key=lambda each: not each.is_selected):  # Links are one file.
            by_identity.setdefault((listed.entry.attributes.st_dev, listed.inode), listed)
        self.index.input_names.update(each.name for each in by_identity.values() if each.is_selected)
        self._related.clear()
        for file in files:
            self.add_related_file(file)
        unclaimed = self._claim_files(files, list(by_identity.values()))
        has_missing_files, unknown = any(file.is_missing for file in files), []
        for listed in sorted(unclaimed, key=self.get_read_order):
            is_input = listed.input_name or not self.index.input_names.isdisjoint(list_original_names(listed.name))
            if is_input and (has_missing_files or not listed.is_skipped):
                with self.examine_file(listed):
                    unknown += [] if self._is_being_compressed(listed) else self.match_file(listed)
        for file in files:
            if file.is_open and not file.refresh_status():
                self.unstable_series.add(self.get_series(file.partition.file_name))
        return sorted(unknown, key=self.get_read_order)

    def _is_being_compressed(self, listed: ListedFile) -> bool:
        """A compressor removes the original once the archive is complete."""
        originals = (each for each in self.listing if each.entry.name == listed.name)
        return listed.is_compressed and listed.is_recent() and any(each.head == listed.head for each in originals)

    def add_related_file(self, file: FollowedFile) -> None:
        for log in set(map(self.index.find_log, (file.partition.file_name, file.proof.name))):
            self._related[log, file.partition.fingerprint].append(file)

    def _claim_files(self, files: list[FollowedFile], listing: list[ListedFile]) -> list[ListedFile]:
        """Attach the files that kept their inodes or archives, which needs no comparison. Return the other ones."""
        unclaimed, by_inode = dict.fromkeys(listing), {each.inode: each for each in listing}
        by_name, archives = {each.name: each for each in listing}, dict[str | None, ListedFile]()
        for listed in listing if any(file.proof.archive for file in files) else ():
            with suppress(OSError):
                archives |= {listed.checksum: listed} if listed.is_compressed else {}
        for file in sorted(files, key=lambda each: each.is_finished):
            proof = file.proof
            if proof.archive and not file.is_missing and (archive := archives.get(proof.archive.checksum)) in unclaimed:
                file.set_location(archive)
                del unclaimed[archive]
                continue
            # A position of release 0.1 has no inode.
            candidate = by_inode.get(proof.inode) if proof.inode or proof.checksum else by_name.get(proof.name)
            if candidate in unclaimed and candidate and self._claim_file(file, candidate):
                del unclaimed[candidate]
                continue
            if file.is_open and file.has_changed():
                file.refresh_status()
            file.set_location(None)
        return list(unclaimed)

    def _claim_file(self, file: FollowedFile, listed: ListedFile) -> bool:
        if file.listed is listed and file.is_finished and not listed.is_selected:
            file.set_location(listed)
            return True
        with self.examine_file(listed):
            is_grown = file.is_finished and listed.entry.attributes.st_size > file.size_bytes
            may_be_reused = is_grown and self._shares_first_line(file) and self._is_header(file, listed)
            if file.has_same_content(listed) and not may_be_reused:
                listed.is_compressed = False  # Release 0.5 read an archive as text if pattern matched its name.
                file.attach_file(listed)
                return True
        return False

    def match_file(self, listed: ListedFile) -> list[ListedFile]:
        """Attach listed, if it continues a partition. Return those of listed and what it displaced that are unknown."""
        related = self._related.get((self.index.find_log(listed.name), listed.fingerprint), [])
        related = [file for file in related if not self._precedes(listed, file)]
        related.sort(key=lambda file: (file.listed is not None, -file.size_bytes))
        if original := next((file for file in related if not file.listed and file.has_archive(listed)), None):
            original.set_location(listed)
            return []
        for file in related:
            try:
                relation = file.compare_content(listed)
            except DecompressionPendingError:
                if file.is_missing or file.listed or len(listed.head) < CHECKSUM_BYTES or self._has_long_header(file):
                    raise
                return []  # It is the archive of file, so later files need not wait for it.
            if relation is Relation.COPY:
                self._record_copy(file, listed)
                return []
            if relation is Relation.CONTINUATION and self._continue_file(file, listed):
                return []
            if relation is Relation.FORK and (displaced := file.listed) and self._is_earlier_fork(file, listed):
                file.attach_file(listed)
                return self.match_file(displaced)
        return [listed]

    def _has_long_header(self, file: FollowedFile) -> bool:
        successors = (each for each in self.listing if each.entry.name == file.partition.file_name)
        return any(each.has_prefix(file.proof.prefix) for each in successors)

    def _precedes(self, listed: ListedFile, file: FollowedFile) -> bool:
        """Return whether listed is an earlier generation than file, which may have only their common header."""
        if file.size_bytes > MAX_HEADER_BYTES or listed.is_selected:
            return False
        return listed.is_older_than(file.proof.first_modified_ns) or (
            self.index.is_ignored(listed) and not file.is_missing
        )

    def _is_earlier_fork(self, file: FollowedFile, listed: ListedFile) -> bool:
        """If only a header was read, the partition continues in the earliest generation that has it."""
        assert file.listed
        if file.proof.first_modified_ns is None or self.get_read_order(listed) > self.get_read_order(file.listed):
            return False
        if is_numbered_name(listed.name, file.proof.name) and not listed.input_name:
            self.report_omitted_file(listed, file.proof.name)
        return not is_numbered_name(listed.name, file.proof.name)

    def report_omitted_file(self, listed: ListedFile, input_name: str) -> None:
        problem = f"may be a generation of {input_name!r}, but is not read, because pattern omits it"
        self.warnings.add_warning(listed.entry.name, problem)

    def _continue_file(self, file: FollowedFile, listed: ListedFile) -> bool:
        """listed starts with all of file. Return False if that is only a header, and listed is another file."""
        proof, previous, size_bytes = file.proof, file.listed, file.size_bytes
        successor = self._find_successor(file)
        with listed.open_content() as content:
            descriptor = content.fileno()
            is_longer = os.fstat(descriptor).st_size > size_bytes
            is_combined = is_longer and successor and _has_start_at(descriptor, size_bytes, successor.proof.prefix)
        takes_name = listed.is_selected and listed.name == file.partition.file_name
        was_removed = file.is_finished or (proof.final_size_bytes is not None and not is_longer)
        was_removed &= listed.inode != proof.inode
        has_left_name = listed.name in list_original_names(previous.name) if previous else was_removed
        is_newer = proof.checksum and proof.offset and proof.modified_ns and listed.is_newer_than(proof.modified_ns)
        may_be_successor = takes_name and has_left_name and is_newer
        may_be_other_log = is_longer and file.is_selected and is_numbered_name(listed.name, proof.name)
        may_be_later = is_longer and file.is_finished and self._shares_first_line(file)
        may_be_other_file = may_be_successor or may_be_other_log or may_be_later
        if may_be_other_file and self._is_header(file, listed):
            return False
        if is_combined and successor:
            self.reject_file(listed, f"combines {proof.name!r} and {successor.proof.name!r}")
        elif may_be_other_log and listed.is_recent():
            self.unstable_series.add(self.get_series(listed.name))  # A mirror is about to replace the other one.
        elif (may_be_successor or may_be_other_log) and not self.options.skips_deleted_input:
            raise AmbiguousInputError(
                f"{listed.entry.path} starts with all {size_bytes} bytes of {proof.name!r}, so it may be a copy of "
                "that file or a new one. Give it an unrelated name to have all of it read, or set skip_deleted=True to "
                "have only the rest read. If those bytes are a header, set header_line_count"
            )
        elif is_longer or not previous or (takes_name and not (previous.is_selected or has_left_name)):
            file.attach_file(listed)
        else:
            self._record_copy(file, listed)
        return True

    def _is_header(self, file: FollowedFile, listed: ListedFile) -> bool:
        """listed starts with all of file."""
        if file.size_bytes > MAX_HEADER_BYTES:
            return False
        return len(listed.read_bytes(0, file.size_bytes).splitlines()) <= self.options.header_line_count

    def _record_copy(self, file: FollowedFile, listed: ListedFile) -> None:
        if listed.is_recent():  # It may still grow.
            self.has_recent_copy = True
        elif self._is_repeating_generation(file, listed):
            self.reject_file(listed, f"is a later generation than {file.proof.name!r}, but has only its first lines")
        else:
            listed.is_skipped = True
            listed.release_content()
            if listed.checksum not in file.proof.copy_checksums:
                file.proof.copy_checksums.append(listed.checksum)
                self.changed_files.add(file)

    def _is_repeating_generation(self, file: FollowedFile, listed: ListedFile) -> bool:
        """file starts with all of listed. Return whether the name and the time of listed show that it is no copy."""
        proof = file.proof
        if listed.is_selected or not file.listed or file.is_selected or self.index.is_ignored(listed):
            return False
        if (listed.inode, listed.modified_ns) in proof.copy_versions:
            return False
        if not (is_later_generation(listed.name, proof.name) and listed.is_newer_than(proof.modified_ns)):
            return False
        if any(each.name == listed.name for each in self.listing if each is not listed):
            return False  # It was decompressed by hand, and a later archive has taken the name of its original.
        start = listed.read_bytes(0, MAX_HEADER_BYTES + 1)
        return len(start) > MAX_HEADER_BYTES or len(start.splitlines()) > self.options.header_line_count

    def _shares_first_line(self, file: FollowedFile) -> bool:
        successor = self._find_successor(file)
        return successor is not None and successor.partition.fingerprint == file.partition.fingerprint

    def _find_successor(self, file: FollowedFile) -> FollowedFile | None:
        files = [each for each in self.list_followed_files() if each.partition.file_name == file.partition.file_name]
        return next(iter(files[files.index(file) + 1 :]), None)

    def reject_file(self, listed: ListedFile, problem: str) -> None:
        if not self.options.skips_deleted_input:
            raise AmbiguousInputError(
                f"{listed.entry.path} {problem}. Remove it, or give it an unrelated name to have all of it read; "
                "input files may only be appended to"
            )
        self.warnings.add_warning(listed.entry.name, f"is not read: it {problem}")
        self.index.ignore_file(listed, listed.input_name or listed.name)
        listed.is_skipped = True

    def _recover_file(self, file: FollowedFile, unknown: list[ListedFile]) -> None:
        """Look for the reason why no file has all the known content of file."""
        log, proof = self.index.find_log(file.partition.file_name), file.proof
        if self.is_unstable(file):
            return
        others = (each.listed for each in self._related[log, file.partition.fingerprint] if each.listed)
        if not proof.offset and any(self._starts_with_partition(each, file) for each in others):
            proof.final_size_bytes = 0  # In a rescale, two workers discovered the same content.
        elif truncated := next((each for each in self.listing if each.inode == proof.inode), None):
            # copytruncate drops the lines that are written after its copy, and the job may have seen them.
            for listed in reversed([each for each in unknown if self.index.find_log(each.name) == log]):
                with self.examine_file(listed):
                    if self._is_incomplete_copy(file, listed):
                        file.attach_incomplete_copy(listed)
                        unknown.remove(listed)
                        return
            with self.examine_file(truncated):
                is_short = truncated.entry.attributes.st_size < file.size_bytes
                if is_short and truncated.is_recent() and truncated.fingerprint in ("", file.partition.fingerprint):
                    self.unstable_series.add(self.get_series(log))  # A longer copy may be being written in place.

    def _starts_with_partition(self, listed: ListedFile, file: FollowedFile) -> bool:
        with self.examine_file(listed):
            return listed.starts_with_partition(file.partition)
        return False

    def _is_incomplete_copy(self, file: FollowedFile, listed: ListedFile) -> bool:
        """A later generation with the same header would have been written after the file was last seen."""
        proof = file.proof
        is_in_time = listed.modified_ns <= proof.modified_ns + _TIMESTAMP_RESOLUTION_NS
        if not is_in_time or listed.is_older_than(proof.first_modified_ns) or listed.inode == proof.inode:
            return False
        prefixes = (each for each in (proof.prefix, file.partition.prefix) if each.length <= len(listed.head))
        if listed.fingerprint != file.partition.fingerprint or not all(map(listed.has_prefix, prefixes)):
            return False
        with listed.open_content() as content:
            return os.fstat(content.fileno()).st_size < max(file.size_bytes, file.read_offset)


def read_version(path: str) -> tuple[int, int, int] | None:
    """Return the inode, change time and size, or None if the next change could have the same timestamp."""
    with suppress(OSError):
        attributes = os.stat(path)
        if abs(time.time_ns() - attributes.st_ctime_ns) > _TIMESTAMP_RESOLUTION_NS:
            return attributes.st_ino, attributes.st_ctime_ns, attributes.st_size
    return None


def _get_version(entry: ListedEntry) -> _Version:
    attributes = entry.attributes
    return attributes.st_dev, attributes.st_ino, attributes.st_size, attributes.st_mtime_ns


def _get_identity(file: FollowedFile) -> tuple[object, ...]:
    proof = file.proof
    return proof.name, proof.inode, proof.checksum, proof.archive, proof.line_samples, proof.final_size_bytes


def _has_start_at(descriptor: int, offset: int, prefix: Prefix) -> bool:
    return compute_prefix(os.pread(descriptor, prefix.length, offset)) == prefix
