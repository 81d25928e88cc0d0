"""Sinks that write each committed output part as one file in a directory, or roll their output into larger files."""

import dataclasses
import os
import re
import secrets
from abc import abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from streamscale.api.connectors import OutputPart
from streamscale.api.sink_repair import require_repetition_consent
from streamscale.buffers import Buffer
from streamscale.connectors.atomic_sink import AtomicSink
from streamscale.connectors.extras import require_extra
from streamscale.connectors.files.directory_paths import resolve_directory
from streamscale.connectors.files.file_cursors import FileCursors
from streamscale.connectors.files.kept_files import SORT_EPOCH_SUFFIX, KeptFiles, PublishedFile, list_kept_term_ids
from streamscale.connectors.files.shared_directory import SharedDirectory
from streamscale.connectors.record_parsing import RECORD_ERRORS
from streamscale.connectors.rejections import InvalidValuesError, find_rejections
from streamscale.connectors.rolling.destination import RolledDestination, is_s3_url
from streamscale.connectors.rolling.partitions import PartitionBy
from streamscale.records.encoding import encode_json_lines
from streamscale.storage.durable_files import create_directory, sync_directory, write_new_file

_ENCODING_ERRORS = (TypeError, ValueError, RecursionError)

Encoded = TypeVar("Encoded")


class FileSink(AtomicSink):
    """A file is named after its part and appears atomically, so a repeated part changes nothing.

    With an S3 URL, partition_by or roll_s, a RolledDestination takes the parts instead.
    """

    accepts_other_part_indexes = True

    def __init__(self, directory: str | Path, suffix: str, partition_by: PartitionBy, roll_s: float | None) -> None:
        self._rolled: RolledDestination | None = None
        if is_s3_url(directory) or partition_by or roll_s is not None:
            self._rolled = RolledDestination(directory, suffix, partition_by, roll_s, self._merge_files)
            self.buffers_output, self.accepts_other_part_indexes = True, False
        else:
            self._directory = resolve_directory(directory)
        self._shared_directory = None if is_s3_url(directory) else SharedDirectory(directory)
        self._suffix = suffix
        self._cursors: dict[tuple[str, tuple[str, ...]], FileCursors] = {}  # by owner and current term ID
        self._kept_files: dict[tuple[str, ...], KeptFiles] = {}  # by prefix, current term ID and kept term IDs

    def shares_destination(self, other: AtomicSink) -> bool:
        if not isinstance(other, FileSink) or self._suffix != other._suffix:
            return False
        if self._rolled or other._rolled:
            return bool(self._rolled and other._rolled and self._rolled.url == other._rolled.url)
        return self._directory.resolve() == other._directory.resolve()

    def flush_output(self, part: OutputPart, is_final: bool) -> None:
        self._verify_sharing(part)
        if self._rolled and is_final:
            self._rolled.get_roller(part).roll_files()
        elif self._rolled:
            self._rolled.get_roller(part).roll_if_due(self._rolled.roll_s)

    def write_legacy_calls(self, parts: list[OutputPart]) -> bool:
        """Their files have no cursor, and the first has only the records of the first call."""
        if self._rolled:
            return False
        first, path = parts[0], self._get_path(parts[0])
        if self._get_cursors(first).read_epoch(first.part_index, first.term_id) >= first.epoch:
            return False
        if not path.exists() or self._count_records(path) != len(first.batch):
            return False
        for index, part in enumerate(parts):
            if not (path := self._get_path(dataclasses.replace(part, call_index=index))).exists():
                self._write_file(part, path.stem, path)
        sync_directory(self._directory)
        return True

    def write_part(self, part: OutputPart) -> None:
        self._verify_sharing(part)
        if self._rolled:
            self._stage_part(self._rolled, part)
            return
        path = self._get_path(part)
        if not self._directory.is_dir():
            create_directory(self._directory)
        self._publish_with_cursor(part, path)
        sync_directory(self._directory)

    def _verify_sharing(self, part: OutputPart) -> None:
        if self._shared_directory:
            self._shared_directory.verify_sharing(part)

    def _stage_part(self, destination: RolledDestination, part: OutputPart) -> None:
        def encode_files(records: list[Any]) -> dict[str, Buffer]:
            groups = destination.partitioner.group_records(records)
            return {directory: self._encode_records(group) for directory, group in groups.items()}

        if part.custom_publication and part.custom_publication.sink is not self:
            raise ValueError(
                f"a custom sink passes its parts to a sink that rolls files in {destination.url}, which nothing would "
                "flush; subclass that sink instead, or give it to Stream.sink"
            )
        destination.verify_layout(part, self._describe_columns())
        if len(part.batch):
            destination.get_roller(part).stage_part(part, _encode_or_reject(part, encode_files, RECORD_ERRORS))

    def _get_path(self, part: OutputPart) -> Path:
        path = self._directory / f"{_format_stem(part)}{self._suffix}"
        if not (term_ids := list_kept_term_ids(part.sink)) or path.exists():
            return path
        if (key := (_format_prefix(part), *part.known_term_ids[-1:], *term_ids)) not in self._kept_files:
            cursors = self._get_cursors(part).list_epochs()
            self._kept_files[key] = KeptFiles(_format_prefix(part), self._list_files(part), cursors, term_ids)
        return path.with_name(self._kept_files[key].select_name(path.name, part.term_id, part.epoch))

    def list_cursors(self, part: OutputPart) -> dict[str, int]:
        if self._rolled:
            return self._rolled.get_roller(part).list_cursors()
        cursors = dict(sorted(self._get_cursors(part).list_epochs()))
        for _, term_id, epoch, _ in self._list_files(part):
            cursors[term_id] = max(epoch, cursors.get(term_id, 0))
        return cursors

    def rewind_cursors(self, part: OutputPart, last_epochs: Mapping[str, int]) -> None:
        if self._rolled:
            require_repetition_consent(part.job_name, part.sink, last_epochs, "rolled files also have other output")
            self._rolled.get_roller(part).rewind_cursors(last_epochs)
            return
        for name, term_id, epoch, _ in self._list_files(part):
            if epoch > last_epochs.get(term_id, epoch):
                with suppress(FileNotFoundError):  # Every worker of the sink does this.
                    os.replace(self._directory / name, self._directory / f".{name}.abandoned")
        # They are not lowered, because the directory's files may have been restored without them.
        self._get_cursors(part).remove_terms(last_epochs)
        sync_directory(self._directory)

    def restore_withdrawn_output(self, part: OutputPart, last_epochs: Mapping[str, int]) -> None:
        files = () if self._rolled else self._list_files(part, is_abandoned=True)
        if names := sorted(name for name, term_id, epoch, _ in files if epoch <= last_epochs.get(term_id, 0)):
            for name in names:
                with suppress(FileNotFoundError):
                    os.replace(self._directory / f".{name}.abandoned", self._directory / name)
            sync_directory(self._directory)

    def _get_cursors(self, part: OutputPart) -> FileCursors:
        owner = _format_prefix(part) + self._suffix
        if (key := (owner, part.known_term_ids[-1:])) not in self._cursors:
            self._cursors[key] = FileCursors(self._directory, owner, part.known_term_ids)
        return self._cursors[key]

    def _publish_with_cursor(self, part: OutputPart, path: Path) -> None:
        """The cursor advances after the rename. Until then, a marker without the pending file shows the rename.

        A consumer that deletes the pending file deletes the marker too, so the part is then written again.
        """
        cursors, stem = self._get_cursors(part), _format_stem(part)
        pending_path, marker_path = path.with_name(f".{stem}.pending"), path.with_name(f".{stem}.marker.pending")

        def is_published() -> bool:
            return path.exists() or cursors.read_epoch(part.part_index, part.term_id) >= part.epoch

        is_new = not marker_path.exists() and not is_published()
        if is_new:
            self._write_file(part, stem, pending_path)
            sync_directory(self._directory)
        # Another worker may have published the part while this one was paused.
        if not is_published():
            if is_new:
                marker_path.touch()
            try:
                os.replace(pending_path, path)
            except FileNotFoundError:
                if (is_new or not marker_path.exists()) and not is_published():
                    marker_path.unlink(missing_ok=True)
                    raise
        sync_directory(self._directory)
        if cursors.read_epoch(part.part_index, part.term_id) < part.epoch:
            cursors.write_epoch(part.part_index, part.term_id, part.epoch)
        marker_path.unlink(missing_ok=True)
        pending_path.unlink(missing_ok=True)

    def _write_file(self, part: OutputPart, stem: str, path: Path) -> None:
        # pandas skips hidden files, and a glob on the suffix does not match this name.
        temporary_path = self._directory / f".{stem}.{secrets.token_hex(4)}.tmp"
        try:
            write_new_file(temporary_path, [self._encode_part(part)])
            os.replace(temporary_path, path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _list_files(self, part: OutputPart, is_abandoned: bool = False) -> Iterator[PublishedFile]:
        """Yield each file of the job and sink of part, under its published name."""
        prefix = rf"{re.escape(_format_prefix(part))}(?:(\d+){re.escape(SORT_EPOCH_SUFFIX)})?"
        expression = rf"({prefix}(\d+)\+\d+\+?(\w*){re.escape(self._suffix)})"
        pattern = re.compile(rf"\.{expression}\.abandoned" if is_abandoned else expression)
        for name in os.listdir(self._directory) if self._directory.is_dir() else ():
            if match := pattern.fullmatch(name):
                yield PublishedFile(match[1], match[4], int(match[3]), int(match[2] or 0))

    def _encode_part(self, part: OutputPart) -> Buffer:
        return _encode_or_reject(part, self._encode_records, _ENCODING_ERRORS)

    def _describe_columns(self) -> str:
        return ""

    @abstractmethod
    def _merge_files(self, contents: Sequence[bytes]) -> Buffer: ...

    @abstractmethod
    def _encode_records(self, records: list[Any]) -> Buffer: ...

    @abstractmethod
    def _count_records(self, path: Path) -> int: ...


class JsonLinesSink(FileSink):
    """directory can be s3://BUCKET/PREFIX. See ParquetSink for the options."""

    def __init__(self, directory: str | Path, *, partition_by: PartitionBy = (), roll_s: float | None = None) -> None:
        super().__init__(directory, ".jsonl", partition_by, roll_s)

    def _merge_files(self, contents: Sequence[bytes]) -> Buffer:
        return b"".join(contents)

    def _encode_records(self, records: list[Any]) -> Buffer:
        return encode_json_lines(records)

    def _count_records(self, path: Path) -> int:
        return path.read_bytes().count(b"\n")


class ParquetSink(FileSink):
    """columns maps field names to str, int, float, bool, bytes, datetime or a PyArrow type.

    Types are not inferred, because readers require the same schema in every file.
    directory can be s3://BUCKET/PREFIX. partition_by lists fields, or maps names to functions of the record, whose
    values name subdirectories. With either, or with roll_s, the output of roll_s seconds is merged, by default 300.
    """

    def __init__(
        self,
        directory: str | Path,
        columns: Mapping[str, Any],
        *,
        partition_by: PartitionBy = (),
        roll_s: float | None = None,
    ) -> None:
        require_extra("parquet", "pyarrow")
        from streamscale.connectors.files.parquet_encoder import ParquetEncoder

        super().__init__(directory, ".parquet", partition_by, roll_s)
        # Readers take a partition's column from the path, and some refuse a file that has it too.
        partitions = self._rolled.partitioner.functions if self._rolled else {}
        self._encoder = ParquetEncoder({name: each for name, each in columns.items() if name not in partitions})
        self._columns = dict(columns)
        self._is_schema_verified = False

    def get_write_options(self) -> object:
        return self._columns

    def _encode_part(self, part: OutputPart) -> Buffer:
        if not self._is_schema_verified:
            # Readers also see the files of a deleted job of the same name.
            prefix = f"{part.job_name}+{part.sink}+"
            names = [name for name in os.listdir(self._directory) if name.startswith(prefix)]
            if names := [name for name in names if name.endswith(self._suffix)]:
                latest_name = max(names, key=lambda name: (name.startswith(_format_prefix(part)), name))
                self._encoder.verify_schema(self._directory / latest_name)
            self._is_schema_verified = True
        return super()._encode_part(part)

    def _encode_records(self, records: list[Any]) -> Buffer:
        return self._encoder.encode_records(records)

    def _describe_columns(self) -> str:
        return self._encoder.describe_columns()

    def _merge_files(self, contents: Sequence[bytes]) -> Buffer:
        return self._encoder.merge_files(contents)

    def _count_records(self, path: Path) -> int:
        from pyarrow.parquet import read_metadata

        return int(read_metadata(path).num_rows)


def _encode_or_reject(
    part: OutputPart, encode: Callable[[list[Any]], Encoded], error_types: tuple[type[Exception], ...]
) -> Encoded:
    records = part.batch.to_records()
    try:
        return encode(records)
    except error_types:
        if reasons := find_rejections(part, lambda rows: encode(records[rows]), error_types):
            raise InvalidValuesError(reasons) from None
        raise


def _format_prefix(part: OutputPart) -> str:
    return f"{part.job_name}+{part.sink}+{part.cluster_id}+"


def _format_stem(part: OutputPart) -> str:
    indexes = f"{part.part_index:06d}" + (f"{part.call_index:06d}" if part.call_index else "")
    return f"{_format_prefix(part)}{part.epoch:012d}+{indexes}+{part.term_id}".removesuffix("+")
