"""Sinks that write each committed output part as one file in a directory."""

import os
import secrets
from abc import abstractmethod
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec

from streamscale.buffers import Buffer
from streamscale.engine.connectors.base import OutputPart, Sink
from streamscale.engine.connectors.extras import require_extra
from streamscale.errors import InvalidInputError
from streamscale.storage.durable_files import create_directory, sync_directory, write_new_file


class FileSink(Sink):
    """A file is named after its part and appears atomically, so a repeated part changes nothing."""

    def __init__(self, directory: str | Path, suffix: str) -> None:
        self._directory = Path(directory).expanduser().absolute()
        self._suffix = suffix

    def publish(self, part: OutputPart) -> None:
        stem = f"{part.job_name}+{part.sink}+{part.cluster_id}+{part.epoch:012d}+{part.part_index:06d}"
        path = self._directory / f"{stem}{self._suffix}"
        if not self._directory.is_dir():
            create_directory(self._directory)
        if not path.exists():
            # pandas skips hidden files, and a glob on the suffix does not match this name.
            temporary_path = self._directory / f".{stem}.{secrets.token_hex(4)}.tmp"
            try:
                write_new_file(temporary_path, [self._encode_records(part.batch.to_records())])
                os.replace(temporary_path, path)
            finally:
                temporary_path.unlink(missing_ok=True)
        sync_directory(self._directory)

    @abstractmethod
    def _encode_records(self, records: list[Any]) -> Buffer: ...


class JsonLinesSink(FileSink):
    def __init__(self, directory: str | Path) -> None:
        super().__init__(directory, ".jsonl")

    def _encode_records(self, records: list[Any]) -> Buffer:
        return msgspec.json.Encoder().encode_lines(records)


class ParquetSink(FileSink):
    """columns maps field names to str, int, float, bool, bytes, datetime or a PyArrow type.

    Types are not inferred, because readers require the same schema in every file.
    """

    def __init__(self, directory: str | Path, columns: Mapping[str, Any]) -> None:
        require_extra("parquet", "pyarrow")
        import pyarrow

        super().__init__(directory, ".parquet")
        arrow_types = {
            str: pyarrow.string(),
            int: pyarrow.int64(),
            float: pyarrow.float64(),
            bool: pyarrow.bool_(),
            bytes: pyarrow.binary(),
            datetime: pyarrow.timestamp("us", "UTC"),
        }
        self._columns = {name: arrow_types.get(column_type, column_type) for name, column_type in columns.items()}
        if not columns or not all(isinstance(column_type, pyarrow.DataType) for column_type in self._columns.values()):
            raise InvalidInputError(
                f"columns is {columns!r}; expected str, int, float, bool, bytes, datetime or a PyArrow type for each"
            )

    def _encode_records(self, records: list[Any]) -> Buffer:
        import pyarrow.parquet

        arrays = {}
        for name, column_type in self._columns.items():
            try:
                # Unlike a typed conversion, a cast refuses to truncate 1.5 to an integer.
                inferred = pyarrow.array([record.get(name) for record in records])
                if pyarrow.types.is_timestamp(column_type) and pyarrow.types.is_integer(inferred.type):
                    raise ValueError("an integer has no time unit; expected a datetime or ISO 8601 text")
                arrays[name] = inferred.cast(column_type)
            except (pyarrow.ArrowException, ValueError, OverflowError) as error:
                raise ValueError(f"field {name!r} does not fit column type {column_type}: {error}") from error
        stream = pyarrow.BufferOutputStream()
        pyarrow.parquet.write_table(pyarrow.table(arrays), stream, compression="zstd")
        return memoryview(stream.getvalue())
