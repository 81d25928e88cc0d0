"""A source that follows a directory of growing JSON Lines files."""

import os
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Unpack

import msgspec

from streamscale.api.connectors import DELETED_OFFSET, InputDeletedError, OffsetRange, Position, SourceBatch
from streamscale.api.context import SubmittedFile, get_context
from streamscale.connectors.files.directory_listing import escape_name
from streamscale.connectors.files.directory_paths import resolve_directory
from streamscale.connectors.files.file_copies import matches_proof, may_be_refilled
from streamscale.connectors.files.file_names import find_input_name, get_monthly_series, parse_partition_name
from streamscale.connectors.files.followed_file import FollowedFile
from streamscale.connectors.files.initial_files import find_omitted_file
from streamscale.connectors.files.input_directory import InputDirectory
from streamscale.connectors.files.input_warnings import InputWarnings
from streamscale.connectors.files.line_files import read_lines
from streamscale.connectors.files.submitted_files import list_submitted_files
from streamscale.connectors.json_source import JsonOptions, JsonSource, SourceBatchBuilder
from streamscale.connectors.record_parsing import RecordBlock
from streamscale.errors import InvalidInputError

_SAMPLE_BLOCK_BYTES = 1 << 14
_SAMPLE_BLOCK_COUNT = 16  # evenly spaced


class JsonLinesSource(JsonSource):
    """Each file is a partition, and an offset is a byte position. Files may only be appended to.

    pattern selects file names (default: *.jsonl and *.ndjson). The default key is the file's first name.
    """

    def __init__(self, directory: str | Path, *, pattern: str | None = None, **options: Unpack[JsonOptions]) -> None:
        super().__init__(**options)
        path = resolve_directory(directory)
        if path.is_file():
            raise InvalidInputError(
                f"directory {str(directory)!r} is a file; pass its directory and pattern={path.name!r}"
            )
        self._pattern = pattern
        self._warnings = InputWarnings(str(path), partial(find_input_name, pattern=pattern))
        self._directory = InputDirectory(str(path), pattern, self._warnings)
        self._unpolled: set[str] = set()

    def describe_partition(self, partition: str) -> str:
        return parse_partition_name(partition).file_name

    def list_submitted_files(self, max_count: int) -> tuple[str, list[SubmittedFile]]:
        """Return this source's item of SubmittedFiles."""
        return escape_name(self._directory.path), list_submitted_files(self._directory.path, self._pattern, max_count)

    def describe_omitted_input(self, earlier_time_s: float) -> str:
        context = get_context()
        # submitted_files identifies rotated files, but only in the directories of the job's first submission.
        if earlier_time_s >= context.submitted_at_s and escape_name(self._directory.path) in context.submitted_files:
            return ""
        name = find_omitted_file(self._directory.path, self._pattern, min(earlier_time_s, context.submitted_at_s))
        return f"rotated files, such as {name!r}" if name else ""

    def start_attempt(self) -> None:
        self._directory = InputDirectory(self._directory.path, self._pattern, self._warnings)
        self._unpolled.clear()

    def list_partitions(self) -> list[str]:
        return InputDirectory(self._directory.path, self._pattern, self._warnings).discover_partitions(is_primary=True)

    def discover_partitions(self, known: Collection[str], is_primary: bool) -> list[str]:
        self._warnings.check_removed_files(is_primary)
        self._directory.verify_contents()
        return self._directory.discover_partitions(is_primary) + self._directory.ignored_files.propose_markers()

    def get_warning(self) -> str:
        return "" if self.skips_deleted_input else self._warnings.get_warning()

    def may_have_new_partitions(self) -> bool:
        return self._directory.has_changed()

    def register_partitions(self, partitions: Sequence[str]) -> list[str]:
        series = list(map(self._directory.register_partition, partitions))
        # A merge orders months in any case. As one series, files with IDs would have late records.
        return series if self.merges_by_event_time else list(map(get_monthly_series, series))

    def acquire_partitions(self, positions: Mapping[str, Position]) -> None:
        for partition, position in sorted(positions.items(), key=lambda item: self._directory.indexes.get(item[0], 0)):
            self._directory.acquire_partition(partition, position)
            if position.offset != DELETED_OFFSET:
                self._unpolled.add(partition)

    def release_partitions(self, partitions: Sequence[str]) -> None:
        self._directory.release_partitions(partitions)

    def get_start_offset(self, partition: str) -> int:
        return file.proof.offset if (file := self._directory.files.get(partition)) else 0

    def get_end_offsets(self, partitions: Sequence[str]) -> list[int]:
        directory = self._directory
        needs_scan = not self._unpolled.isdisjoint(partitions)
        has_directory_changed = cache(directory.has_changed)
        for file in map(directory.files.get, partitions):
            if file and may_be_refilled(file) and has_directory_changed():
                needs_scan = True
            elif file and file.is_open:
                needs_scan |= not (file.is_unchanged_at(directory.path) if file.is_selected else file.refresh_status())
            elif file:
                needs_scan |= file.is_awaited
        if needs_scan:
            directory.locate_files()
        end_offsets = list(map(self._report_end_offset, partitions))
        self._unpolled.difference_update(partitions)
        for partition in partitions:
            if (file := directory.files.get(partition)) and file.update_process_path():
                directory.changed_partitions.add(partition)
        return end_offsets

    def select_aliases(self, candidates: Sequence[str], partitions: Sequence[str]) -> set[str]:
        """A name includes the inode at the discovery, which copytruncate changes."""
        files, originals = self._directory.files, defaultdict[tuple[str, str], list[FollowedFile]](list)
        for original in filter(None, map(files.get, partitions)):
            originals[original.partition.file_name, original.partition.fingerprint].append(original)

        def is_alias(candidate: str) -> bool:
            name, file = parse_partition_name(candidate), files.get(candidate)
            return any(
                original.partition.inode != original.proof.inode == name.inode
                or (file and file.entry and matches_proof(original, file.entry))
                for original in originals[name.file_name, name.fingerprint]
            )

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

    def take_proofs(self, offsets: Mapping[str, int]) -> dict[str, bytes]:
        directory = self._directory
        for partition, offset in offsets.items():
            if not (file := directory.files[partition]).advance_proof(offset):
                inode = file.proof.inode
                directory.locate_files()
                if file.is_open and file.entry and file.size_bytes < offset and file.proof.inode != inode:
                    file.rewind_proof(file.entry, offset)  # The last lines were read after copytruncate's copy.
                elif not file.advance_proof(offset):
                    raise self._build_truncation_error(file)
        changed, directory.changed_partitions = directory.changed_partitions, set()
        return {name: msgspec.msgpack.encode(directory.files[name].proof) for name in changed.union(offsets)}

    def _report_end_offset(self, partition: str) -> int:
        if (file := self._directory.files.get(partition)) is None:
            # A duplicate is reported as empty first, so that the reader accepts its deletion.
            return 0 if partition in self._unpolled else DELETED_OFFSET
        if file.is_open:
            may_finish = not self._directory.decompressed_entries
            return file.report_end_offset(may_finish, self._directory.get_latest_file(file.partition.file_name) is file)
        if not file.is_finished and file.proof.deleted_size_bytes == file.proof.offset:
            if partition in self._unpolled:
                return file.proof.offset  # The reader accepts the deletion only after it has seen the end offset.
        elif not file.is_finished and self._directory.is_being_rotated(file):
            file.is_awaited = True
            return file.get_read_offset()
        if file.has_left_unobserved and not file.is_finished:
            problem = "was removed while the limit of open files kept it closed; a last append may not have been read"
            self._warnings.add_warning(file.proof.name, problem)
        elif (file.is_truncated or file.is_awaited) and not self.skips_deleted_input:
            raise self._build_truncation_error(file)
        file.is_finished, file.is_truncated, file.is_awaited = True, False, False
        return DELETED_OFFSET

    def _read_range(self, file: FollowedFile, offset: int, end: int, builder: SourceBatchBuilder) -> int:
        """Return the next offset."""
        name, modified_ms = file.partition.file_name, file.status.modified_ns // 10**6
        for lines, offsets, next_offset in read_lines(file.descriptor, offset, end, file.is_final):
            if not file.verify_proof(file.descriptor):
                break  # The lines may be those of new content. The next poll looks for a copy of the old one.
            block = RecordBlock(name, offsets, lines, [name] * len(lines), [modified_ms] * len(lines))
            self._parse_block(block)
            for letter in block.dead_letters:
                letter.record = letter.record.strip()
            builder.add_block(block)
            offset = next_offset
        return offset

    def _build_truncation_error(self, file: FollowedFile) -> InputDeletedError:
        cause = "deleted" if file.is_awaited and not file.is_truncated else "truncated"
        return InputDeletedError(
            f"{self._directory.path}/{file.proof.name} was {cause} or replaced after {file.proof.offset} bytes were "
            "read, and the directory has no copy of it; restore it, or set skip_deleted=True"
        )
