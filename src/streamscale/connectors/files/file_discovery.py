"""Decides which files become new partitions, and in which order. See journal/file-source-contract.md."""

import os
from contextlib import suppress

from streamscale.api.connectors import Position
from streamscale.api.context import SubmittedFile, get_context
from streamscale.connectors.files.compressed_files import InvalidArchiveError
from streamscale.connectors.files.file_names import (
    DECOMPRESSED_INODE,
    PartitionName,
    ReadOrder,
    get_counter,
    get_name_format,
    get_read_order,
    is_numbered_name,
    list_original_names,
    resolve_read_orders,
)
from streamscale.connectors.files.followed_file import FollowedFile
from streamscale.connectors.files.input_directory import AmbiguousInputError, InputDirectory, read_version
from streamscale.connectors.files.line_files import Prefix, compute_checksum, compute_prefix
from streamscale.connectors.files.listed_file import ListedFile
from streamscale.connectors.files.submitted_files import find_submitted_file, get_submitted_files


class FileDiscovery:
    """A file is input if the pattern selects it, or if it is a rotated one that is not older than the job."""

    def __init__(self, directory: InputDirectory) -> None:
        self._directory, self._index = directory, directory.index
        # By path, as of the last discovery: the directory, and the files that can become partitions by growing.
        self._watched_versions: dict[str, tuple[int, int, int] | None] = {}
        # Each input name with the format of a name such as app.1.jsonl that it was rotated to.
        self._rotation_formats: set[tuple[str, str]] = set()
        self._submitted_files: dict[str, SubmittedFile] = {}
        self._reported_archives: set[tuple[int, int]] = set()  # inode and modification time

    def has_changed(self) -> bool:
        """Return whether a file may have become a partition since the last discovery."""
        return any(version is None or version != read_version(path) for path, version in self._watched_versions.items())

    def request_discovery(self) -> None:
        self._watched_versions[self._directory.path] = None

    def discover_partitions(self, is_primary: bool) -> list[str]:
        """Return the partitions of the new files that this worker is responsible for, in the order of reading."""
        directory = self._directory
        self._submitted_files = {file.name: file for file in get_submitted_files(directory.path)}
        self._index.input_names.update(self._submitted_files)
        unknown, found = directory.locate_files(), []
        self._withdraw_foreign_proposals(is_primary)
        for file in directory.list_followed_files():
            self._record_rotation(file.partition.file_name, file.proof.name)
        for listed in unknown:
            with directory.examine_file(listed):
                if not (listed.fingerprint and self._is_owned(self._index.find_closest_partition(listed), is_primary)):
                    continue
                if (name := self._find_input_name(listed)) and self._is_input(listed, name):
                    found.append((listed, name))
        self._watch_files(unknown)
        self._propose_partitions(found)
        self._report_unreadable_archives(is_primary)
        if directory.unstable_series or directory.has_recent_copy:
            self.request_discovery()
        return [*directory.proposed, *self._index.propose_markers()]

    def _is_owned(self, partition: str | None, is_primary: bool) -> bool:
        return is_primary if partition is None else partition in self._directory.owned

    def _withdraw_foreign_proposals(self, is_primary: bool) -> None:
        """After a handover or an admission, another worker discovers them, possibly under other names."""
        directory = self._directory
        for partition, file in list(directory.proposed.items()):
            if listed := file.listed:
                with directory.examine_file(listed):
                    if not self._is_owned(self._index.find_closest_partition(listed), is_primary):
                        directory.proposed.pop(partition).close()

    def _watch_files(self, unknown: list[ListedFile]) -> None:
        """A file's first line, or its first that no other file of its log has, does not change the directory."""
        directory = self._directory
        self._watched_versions = {directory.path: directory.listed_version}
        inodes = {file.proof.inode for file in directory.list_followed_files() if file.listed}
        inodes.update(each.inode for each in unknown if each.is_selected and each.fingerprint)
        for listed in directory.listing:
            if listed.is_selected and listed.inode not in inodes:
                version = read_version(listed.entry.path)
                is_listed_version = version and version[1] == listed.entry.attributes.st_ctime_ns
                self._watched_versions[listed.entry.path] = version if is_listed_version else None

    def _record_rotation(self, input_name: str, name: str) -> None:
        if name != input_name and is_numbered_name(name, input_name):
            self._rotation_formats.add((input_name, get_name_format(name)))

    def _find_input_name(self, listed: ListedFile) -> str | None:
        """A name such as app.1.jsonl is a generation of app.jsonl only once that was rotated to a similar one."""
        for name in list_original_names(listed.name):
            if self._index.get_latest_partition(name) is None and is_numbered_name(listed.name, name):
                self._examine_first_rotation(listed, name)
            if (name, get_name_format(listed.name)) in self._rotation_formats:
                return name
        return listed.input_name

    def _examine_first_rotation(self, listed: ListedFile, name: str) -> None:
        """No partition shows yet whether listed is a generation of name, but what `submit` saw may."""
        attributes, submitted = listed.entry.attributes, self._submitted_files.get(name)
        if rotated := self._find_submitted_file(name):
            self._record_rotation(name, rotated.name)
            return
        inode = submitted.inode if submitted else None
        # A rename sets the change time, but so does chmod.
        has_kept_name = any(each.inode == inode and each.entry.name == name for each in self._directory.listing)
        is_renamed = listed.inode == inode or (attributes.st_ctime_ns > attributes.st_mtime_ns and not has_kept_name)
        is_rotated = listed.is_compressed or is_renamed
        if not (is_rotated and name in self._index.input_names and self._was_written_for_job(listed, name)):
            return
        names = self._submitted_files.keys() & {listed.name, *list_original_names(listed.name)}
        if submitted and not submitted.size_bytes and names == {name}:
            self._record_rotation(name, listed.name)
        elif not listed.input_name:
            self._directory.report_omitted_file(listed, name)
            listed.is_skipped = True

    def _find_submitted_file(self, input_name: str) -> ListedFile | None:
        submitted = self._submitted_files.get(input_name)
        return find_submitted_file(submitted, self._directory.listing) if submitted else None

    def _is_input(self, listed: ListedFile, input_name: str) -> bool:
        index = self._index
        if listed.matches_pattern:
            return not index.is_ignored(listed)
        if index.is_ignored(listed) or index.has_unproven_partition(listed):
            listed.is_skipped = True
        elif not self._was_written_for_job(listed, input_name) or self._is_ignored_archive(listed):
            listed.is_skipped = True
            index.ignore_file(listed, input_name)
        elif listed.name == input_name and not self._is_known_series(input_name):
            problem = "was never read, because it is compressed; decompress or remove it"
            self._directory.warnings.add_warning(listed.entry.name, problem)
            listed.is_skipped = True
        if listed.is_skipped:
            listed.release_content()
        return not listed.is_skipped

    def _is_ignored_archive(self, listed: ListedFile) -> bool:
        return listed not in self._directory.unreadable_archives and self._index.has_ignored_content(listed)

    def _was_written_for_job(self, listed: ListedFile, input_name: str) -> bool:
        """A job of release 0.4 has no time of submission, but the times at which it opened its files."""
        proofs = (file.proof for file in self._directory.files.values() if file.partition.file_name == input_name)
        times_s = [proof.first_modified_ns / 10**9 for proof in proofs if proof.first_modified_ns]
        start_s = min(filter(None, [get_context().submitted_at_s, *times_s]), default=None)
        is_later = start_s is not None and listed.read_written_time_s() > start_s
        return is_later or self._find_submitted_file(input_name) is listed

    def _is_known_series(self, input_name: str) -> bool:
        series, directory = self._directory.get_series(input_name), self._directory
        return any(directory.get_series(name) == series for name in self._index.input_names)

    def _get_latest_file(self, input_name: str) -> FollowedFile | None:
        return self._directory.files.get(self._index.get_latest_partition(input_name) or "")

    def _get_read_order(self, listed: ListedFile, input_name: str) -> ReadOrder:
        """A copy of the directory may have reset the times. Counters rise or fall from that of the latest file."""
        rank, counter, latest = listed.modified_ns, get_counter(listed.name), self._get_latest_file(input_name)
        if latest and latest.listed and counter is not None and (start := get_counter(latest.proof.name)) is not None:
            rank = abs(counter - start)
        return get_read_order(listed.name, input_name, rank)

    def _propose_partitions(self, found: list[tuple[ListedFile, str]]) -> None:
        """Propose no file of a series that changes meanwhile, since an earlier one may be missing from the listing."""
        directory, added = self._directory, dict[str, tuple[ListedFile, FollowedFile]]()
        is_first_use = [name not in self._index.registered_names for _, name in found]
        orders = resolve_read_orders([self._get_read_order(*item) for item in found], is_first_use)
        for _, (listed, name) in sorted(zip(orders, found, strict=True), key=lambda item: item[0]):
            with directory.examine_file(listed):
                if listed in directory.match_file(listed):
                    file = self._open_new_file(listed, name)
                    directory.proposed[str(file.partition)], added[str(file.partition)] = file, (listed, file)
                    directory.add_related_file(file)
        if not added:
            return
        directory.verify_listing()
        first_names: set[str] = set()
        for partition, (listed, file) in added.items():
            if directory.is_unstable(file) or not self._is_next_file(
                listed, file, file.partition.file_name not in first_names
            ):
                directory.proposed.pop(partition).close()
            elif file.partition.file_name not in first_names:
                first_names.add(file.partition.file_name)
                self._report_expired_generations(listed, file.partition.file_name)

    def _open_new_file(self, listed: ListedFile, input_name: str) -> FollowedFile:
        with listed.open_content() as content:
            size_bytes = os.fstat(content.fileno()).st_size
            end = Prefix(size_bytes, compute_checksum(content.fileno(), size_bytes) or 0)
        inode = DECOMPRESSED_INODE if listed.is_compressed else listed.inode
        name = PartitionName(input_name, listed.fingerprint, inode, 0, compute_prefix(listed.head), end)
        while str(name) in self._index.indexes or str(name) in self._directory.proposed:
            name = name._replace(generation=name.generation + 1)
        file = FollowedFile(name, Position(None, b""))
        file.attach_file(listed)
        if not file.refresh_status():
            raise FileNotFoundError(f"{listed.entry.path} was truncated after the directory was listed")
        return file

    def _is_next_file(self, listed: ListedFile, file: FollowedFile, is_first: bool) -> bool:
        """Raise AmbiguousInputError if file may be an edited copy of one that was read."""
        directory, name = self._directory, file.partition.file_name
        if not (latest := self._get_latest_file(name)):
            return True
        earlier = [each for each in directory.files.values() if each.partition.file_name == name]
        if listed.is_selected:
            if latest.is_open and not (latest.listed or latest.is_quiet()) and self._has_rotated_files(name):
                directory.unstable_series.add(directory.get_series(name))  # A mirror transfers it after its successor.
                return False
            is_edited = (
                earlier
                and listed.name == name
                and earlier[-1].has_edited_copy(file, directory.options.header_line_count)
            )
            if is_edited and not directory.options.skips_deleted_input:
                raise AmbiguousInputError(
                    f"{listed.entry.path} replaced a file of which {earlier[-1].proof.offset} bytes were read, and has "
                    "most of its lines, so it may be an edited copy. Restore that file, or set skip_deleted=True to "
                    "have all of the new one read"
                )
            return True
        if listed.name == name:  # The archive of a dated file.
            latest_name = latest.partition.file_name
            is_out_of_order = get_read_order(name, name, 0) < get_read_order(latest_name, latest_name, 0)
        else:  # A writer that renames nothing may continue NAME in NAME.1.
            is_continuation = listed.modified_ns > latest.proof.modified_ns and not (
                listed.is_compressed or earlier[1:]
            )
            is_out_of_order = latest.is_selected and latest.proof.name == name and not is_continuation
            is_out_of_order |= latest.partition.file_name == name and listed.is_older_than(
                latest.proof.first_modified_ns
            )
        is_out_of_order |= (
            is_first and bool(latest.proof.archive) and not latest.listed and latest.proof.name == listed.name
        )
        if is_out_of_order and listed.is_recent():
            directory.unstable_series.add(directory.get_series(name))  # It may be a temporary file.
        elif is_out_of_order:
            problem = f"does not follow {latest.proof.name!r}, the latest file that was read, and equals no earlier one"
            directory.reject_file(listed, problem)
        return not is_out_of_order

    def _has_rotated_files(self, input_name: str) -> bool:
        return any(
            input_name in list_original_names(each.name) for each in self._directory.listing if not each.is_selected
        )

    def _report_expired_generations(self, first: ListedFile, input_name: str) -> None:
        """Retention removes the oldest generation first, so none is missing while the latest known one exists."""
        latest, log = self._get_latest_file(input_name), self._index.find_log(first.name)
        if latest and not latest.listed and first.name != log == self._index.find_log(latest.partition.file_name):
            problem = "is the oldest generation left, so earlier ones may have been removed before the job opened them"
            self._directory.warnings.add_warning(first.entry.name, problem)

    def _report_unreadable_archives(self, is_primary: bool) -> None:
        """Only its modification time, which compressors keep, can show that the content of one was read."""
        directory = self._directory
        for listed, reason in directory.unreadable_archives.items():
            version, partition = (listed.inode, listed.modified_ns), self._index.get_latest_partition(listed.name)
            if version in self._reported_archives or listed.is_recent() or not self._is_owned(partition, is_primary):
                continue
            self._reported_archives.add(version)
            is_read = any(each.proof.modified_ns // 10**9 == version[1] // 10**9 for each in directory.files.values())
            has_original = any(each.entry.name == listed.name for each in directory.listing if each is not listed)
            with suppress(OSError, InvalidArchiveError):
                if not (is_read or has_original) and listed.input_name and self._is_input(listed, listed.input_name):
                    problem = f"may have unread records, but cannot be read ({reason})"
                    directory.warnings.add_warning(listed.entry.name, problem)
