"""A source that follows a directory of growing JSON Lines files."""

import os
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, Unpack

import msgspec

from streamscale.api.connectors import DELETED_OFFSET, DeadLetter, InputDeletedError, OffsetRange, Position, SourceBatch
from streamscale.api.context import SubmittedFile, get_context
from streamscale.connectors.files.directory_listing import escape_name
from streamscale.connectors.files.directory_paths import resolve_directory
from streamscale.connectors.files.file_discovery import FileDiscovery
from streamscale.connectors.files.file_names import get_monthly_series, parse_partition_name
from streamscale.connectors.files.followed_file import FollowedFile
from streamscale.connectors.files.input_directory import MAX_HEADER_BYTES, InputDirectory, InputOptions, read_version
from streamscale.connectors.files.input_warnings import InputWarnings
from streamscale.connectors.files.line_files import read_lines
from streamscale.connectors.files.removed_files import RemovalWatcher
from streamscale.connectors.files.submitted_files import find_omitted_file, list_submitted_files
from streamscale.connectors.json_source import JsonOptions, JsonSource, SourceBatchBuilder
from streamscale.connectors.record_parsing import RecordBlock
from streamscale.errors import InvalidInputError

_SAMPLE_BLOCK_BYTES = 1 << 14
_SAMPLE_BLOCK_COUNT = 16  # evenly spaced


class JsonLinesSource(JsonSource):
    """Each file is a partition, and an offset is a byte position. Files may only be appended to.

    pattern selects file names (default: *.jsonl and *.ndjson). The default key is the file's first name.
    A file is identified by its content, for which its first header_line_count lines do not suffice.
    With bounded, the input ends once every file is read to its end.
    """

    def __init__(
        self,
        directory: str | Path,
        *,
        pattern: str | None = None,
        header_line_count: int = 1,
        bounded: bool = False,
        **options: Unpack[JsonOptions],
    ) -> None:
        super().__init__(**options)
        path = resolve_directory(directory)
        if path.is_file():
            raise InvalidInputError(
                f"directory {str(directory)!r} is a file; pass its directory and pattern={path.name!r}"
            )
        if type(header_line_count) is not int or header_line_count < 0:
            raise InvalidInputError(f"header_line_count is {header_line_count!r}; expected an integer >= 0")
        if type(bounded) is not bool:
            raise InvalidInputError(f"bounded is {bounded!r}; expected True or False")
        self._header_line_count, self.is_bounded = header_line_count, bounded
        self._path, self._pattern, self._warnings = str(path), pattern, InputWarnings(str(path))
        self._watcher: RemovalWatcher | None = None  # in the primary worker; it outlives attempts
        self.start_attempt()

    def describe_partition(self, partition: str) -> str:
        return parse_partition_name(partition).file_name

    def list_submitted_files(self, max_count: int) -> tuple[str, list[SubmittedFile]]:
        """Return this source's item of SubmittedFiles."""
        return escape_name(self._path), list_submitted_files(self._path, self._pattern, max_count)

    def describe_omitted_input(self, earlier_time_s: float) -> str:
        context = get_context()
        # submitted_files identifies rotated files, but only in the directories of the job's first submission.
        if earlier_time_s >= context.submitted_at_s and escape_name(self._path) in context.submitted_files:
            return ""
        name = find_omitted_file(self._path, self._pattern, min(earlier_time_s, context.submitted_at_s))
        return f"rotated files, such as {name!r}" if name else ""

    def start_attempt(self) -> None:
        self._directory = self._create_directory()
        self._discovery = FileDiscovery(self._directory)
        self._needs_listing = False
        self._unpolled_markers: set[str] = set()
        self._withheld_lines: set[str] = set()  # the partitions whose end offsets omit a half-written last line
        self._unlocated: set[str] = set()  # the partitions whose files are being rotated or decompressed

    def _create_directory(self) -> InputDirectory:
        options = InputOptions(self._path, self._pattern, self._header_line_count, self.skips_deleted_input)
        return InputDirectory(options, self._warnings)

    def list_partitions(self) -> list[str]:
        return FileDiscovery(self._create_directory()).discover_partitions(is_primary=True)

    def discover_partitions(self, known: Collection[str], is_primary: bool) -> list[str]:
        self._watcher = (
            self._watcher or RemovalWatcher(self._path, self._pattern, self._warnings) if is_primary else None
        )
        if self._watcher:
            self._watcher.read_changes()
        self._directory.verify_contents()
        partitions = self._discovery.discover_partitions(is_primary)
        if self._watcher:
            self._watcher.compare_listing(self._directory.listing)
        return partitions

    def get_warning(self) -> str:
        return "" if self.skips_deleted_input else self._warnings.get_warning()

    def may_have_new_partitions(self) -> bool:
        return self._discovery.has_changed()

    def has_pending_partitions(self) -> bool:
        return self._directory.is_decompressing

    def register_partitions(self, partitions: Sequence[str]) -> list[str]:
        series = list(map(self._directory.register_partition, partitions))
        if self._watcher:
            self._watcher.record_partitions(map(self.describe_partition, partitions))
        # A merge orders months in any case. As one series, files with IDs would have late records.
        return series if self.merges_by_event_time else list(map(get_monthly_series, series))

    def acquire_partitions(self, positions: Mapping[str, Position]) -> None:
        for partition in sorted(positions, key=lambda each: self._directory.index.indexes.get(each, 0)):
            self._directory.acquire_partition(partition, positions[partition])
            self._needs_listing = True
            self._discovery.request_discovery()  # This worker is now responsible for the partition's successors.
            if partition not in self._directory.files and positions[partition].offset != DELETED_OFFSET:
                self._unpolled_markers.add(partition)

    def release_partitions(self, partitions: Sequence[str]) -> None:
        self._directory.release_partitions(partitions)
        self._withheld_lines.difference_update(partitions)
        self._unlocated.difference_update(partitions)

    def get_start_offset(self, partition: str) -> int:
        return file.proof.offset if (file := self._directory.files.get(partition)) else 0

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        directory = self._directory
        has_directory_changed = cache(lambda: read_version(self._path) != (directory.listed_version or ()))

        def is_located(file: FollowedFile) -> bool:
            if not file.is_open:
                return file.is_finished
            # What follows a header may be a later generation's, after copytruncate.
            may_be_refilled = file.size_bytes <= MAX_HEADER_BYTES and file.has_changed() and has_directory_changed()
            return (
                not (may_be_refilled or (file.is_selected and not file.is_at_listed_path())) and file.refresh_status()
            )

        is_changed = not all(map(is_located, filter(None, map(directory.files.get, partitions))))
        if is_changed or self._needs_listing:
            self._needs_listing = False
            directory.locate_files()
        if is_changed:
            self._discovery.request_discovery()
        return list(map(self._report_end_offset, partitions))

    def has_final_end_offsets(self) -> bool:
        return self.is_bounded and not (self._withheld_lines or self._directory.unstable_series)

    def get_blocked_partitions(self) -> dict[str, str]:
        return dict.fromkeys(self._unlocated, "its file is being rotated or decompressed")

    def get_unavailable_partitions(self) -> set[str]:
        return set(self._unlocated)

    def select_aliases(self, candidates: Sequence[str], partitions: Sequence[str]) -> set[str]:
        """A name includes the inode and the size at the discovery, which differ in a replay."""
        files, index = filter(None, map(self._directory.files.get, partitions)), self._directory.index
        listed = [(index.find_log(file.partition.file_name), file.listed) for file in files if file.listed]

        def is_alias(candidate: str) -> bool:
            name = parse_partition_name(candidate)
            same_log = (each for log, each in listed if log == index.find_log(name.file_name))
            return any(each.starts_with_partition(name) for each in same_log)

        return set(filter(is_alias, candidates))

    def sample_record_size(self, offsets: OffsetRange) -> float | None:
        partition, start, end = offsets
        step = max(_SAMPLE_BLOCK_BYTES, -((start - end) // _SAMPLE_BLOCK_COUNT))
        if (file := self._directory.files.get(partition)) and file.is_open:
            with suppress(OSError, InputDeletedError):  # The next read reports it.
                blocks = [(min(_SAMPLE_BLOCK_BYTES, end - offset), offset) for offset in range(start, end, step)]
                sample = b"".join([os.pread(file.descriptor, *block) for block in blocks])
                return len(sample) / max(1, sample.count(b"\n"))
        return None

    def read(self, ranges: Sequence[OffsetRange]) -> SourceBatch:
        builder = SourceBatchBuilder()
        for partition, start, end in ranges:
            builder.finish_range(self._read_range(self._directory.files[partition], start, end, builder))
        return builder.build_batch()

    def decode_records(
        self, contents: list[bytes], field_names: frozenset[str] | None
    ) -> tuple[list[Any], list[DeadLetter]]:
        records, letters = super().decode_records(contents, field_names)
        return records, _strip_lines(letters)

    def take_proofs(self, offsets: Mapping[str, int]) -> dict[str, bytes]:
        directory = self._directory
        for partition, offset in offsets.items():
            if not (file := directory.files[partition]).advance_proof(offset):
                directory.locate_files()
                if file.is_open and file.size_bytes < offset and file.listed:
                    file.attach_incomplete_copy(file.listed)  # The last lines were read after copytruncate's copy.
                elif not file.advance_proof(offset):
                    raise self._build_deletion_error(file)
        changed, directory.changed_files = directory.changed_files, set()
        partitions = [*offsets, *(name for name, file in directory.files.items() if file in changed)]
        return {name: msgspec.msgpack.encode(directory.files[name].proof) for name in partitions}

    def _report_end_offset(self, partition: str) -> int:
        directory = self._directory
        self._withheld_lines.discard(partition)
        self._unlocated.discard(partition)
        if (file := directory.files.get(partition)) is None:
            # A marker is reported as empty first, so that the reader accepts its deletion.
            is_polled = partition not in self._unpolled_markers
            self._unpolled_markers.discard(partition)
            return DELETED_OFFSET if is_polled else 0
        if file.is_finished:
            return DELETED_OFFSET
        if file.is_missing and file.proof.final_size_bytes != file.read_offset:
            if directory.is_unstable(file):
                self._unlocated.add(partition)
                return file.read_offset
            if file.has_left_unobserved:
                problem = "was removed while the limit of open files kept it closed; a last append may be unread"
                self._warnings.add_warning(file.proof.name, problem)
            elif not self.skips_deleted_input:
                raise self._build_deletion_error(file)
            file.proof.final_size_bytes = file.read_offset
        final_size_bytes = file.proof.final_size_bytes
        end_offset = file.report_end_offset(directory.index.get_latest_partition(file.partition.file_name) != partition)
        if file.is_finished or file.proof.final_size_bytes != final_size_bytes:
            directory.changed_files.add(file)
        if self.is_bounded and file.is_open and end_offset < file.status.size_bytes:
            if file.is_quiet():  # Nothing will complete its last line.
                return file.status.size_bytes
            self._withheld_lines.add(partition)
        return end_offset

    def _read_range(self, file: FollowedFile, offset: int, end: int, builder: SourceBatchBuilder) -> int:
        """Return the next offset."""
        name, modified_ms = file.partition.file_name, file.status.modified_ns // 10**6
        is_final = file.is_final or (self.is_bounded and file.is_quiet())
        for lines, offsets, next_offset in read_lines(file.descriptor, offset, end, is_final):
            if not file.verify_proof(file.descriptor):
                break  # The lines may be those of new content. The next poll looks for a copy of the old one.
            block = RecordBlock(name, offsets, lines, [name] * len(lines), [modified_ms] * len(lines))
            self._parse_block(block)
            _strip_lines(block.dead_letters)
            builder.add_block(block)
            offset = next_offset
        return offset

    def _build_deletion_error(self, file: FollowedFile) -> InputDeletedError:
        directory, name = self._directory, file.partition.file_name
        for listed, reason in directory.unreadable_archives.items():
            if directory.get_series(listed.name) == directory.get_series(name) and not directory.index.is_ignored(
                listed
            ):
                return InputDeletedError(
                    f"{listed.entry.path} may have unread records of partition {name!r}, but cannot be read "
                    f"({reason}); decompress, restore or remove it"
                )
        return InputDeletedError(
            f"partition {name!r} was deleted, truncated or replaced, and may have had unread records: no file in "
            f"{self._path} starts with the {file.proof.offset} bytes that were read from {file.proof.name!r}; "
            "restore it, or set skip_deleted=True on the source"
        )


def _strip_lines(letters: list[DeadLetter]) -> list[DeadLetter]:
    for letter in letters:
        letter.record = letter.record.strip()
    return letters
