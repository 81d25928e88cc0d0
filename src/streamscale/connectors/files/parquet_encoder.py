"""Converts records to a Parquet file. Each value is converted by itself, to its column's declared type."""

import math
import re
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from functools import partial
from pathlib import Path
from types import NoneType
from typing import Any
from uuid import UUID

import pyarrow
import pyarrow.parquet
from pyarrow import types

from streamscale.errors import InvalidInputError

Converter = Callable[[Any], Any]

_ROW_GROUP_BYTES = 16 << 20  # before compression
_ARROW_TYPES = {
    str: pyarrow.string(),
    int: pyarrow.int64(),
    float: pyarrow.float64(),
    bool: pyarrow.bool_(),
    bytes: pyarrow.binary(),
    datetime: pyarrow.timestamp("us", "UTC"),
}


class ParquetEncoder:
    def __init__(self, columns: Mapping[str, Any]) -> None:
        self._types = {name: _ARROW_TYPES.get(column_type, column_type) for name, column_type in columns.items()}
        if not columns or not all(isinstance(column_type, pyarrow.DataType) for column_type in self._types.values()):
            raise InvalidInputError(
                f"columns is {columns!r}; expected str, int, float, bool, bytes, datetime or a PyArrow type for each"
            )
        self._conversions = {name: _select_conversion(column_type) for name, column_type in self._types.items()}

    def encode_records(self, records: list[Any]) -> memoryview:
        if not all(isinstance(record, dict) for record in records):
            raise TypeError("a record is not a dictionary")
        stream = pyarrow.BufferOutputStream()
        with pyarrow.parquet.ParquetWriter(stream, pyarrow.schema(self._types), compression="zstd") as writer:
            for row_group in self._build_row_groups(records):
                writer.write_table(row_group)
        return memoryview(stream.getvalue())

    def describe_columns(self) -> str:
        return ", ".join(f"{name}: {column_type}" for name, column_type in sorted(self._types.items()))

    def merge_files(self, contents: Sequence[bytes]) -> memoryview:
        """Join results of encode_records, in row groups of a useful size."""
        tables = (pyarrow.parquet.ParquetFile(pyarrow.BufferReader(each)).read(use_threads=False) for each in contents)
        stream, pending, pending_bytes = pyarrow.BufferOutputStream(), [next(tables)], 0
        schema = pending[0].schema
        # Each table has its own dictionaries, whose union may not fit the declared index type.
        max_bytes = 0 if "dictionary<" in self.describe_columns() else _ROW_GROUP_BYTES
        with pyarrow.parquet.ParquetWriter(stream, schema, compression="zstd") as writer:
            for table in tables:
                if pending_bytes >= max_bytes:
                    writer.write_table(pyarrow.concat_tables(pending))
                    pending, pending_bytes = [], 0
                pending.append(table.select(schema.names))
                pending_bytes += table.nbytes
            writer.write_table(pyarrow.concat_tables(pending))
        return memoryview(stream.getvalue())

    def _build_row_groups(self, records: list[Any]) -> Iterator[pyarrow.Table]:
        """Split records until each dictionary fits its declared index type, which pyarrow.array would widen."""
        arrays = {}
        for name, (native_type, convert) in self._conversions.items():
            values = [record.get(name) for record in records]
            try:
                if not set(map(type, values)) <= {native_type, NoneType}:
                    values = [each if type(each) in (native_type, NoneType) else convert(each) for each in values]
                arrays[name] = pyarrow.array(values, self._types[name])
            except (pyarrow.ArrowNotImplementedError, ArithmeticError, TypeError, ValueError) as error:
                raise ValueError(f"field {name!r} does not fit column type {self._types[name]}: {error}") from error
        if not (widened := [name for name, array in arrays.items() if array.type != self._types[name]]):
            yield pyarrow.table(arrays)
        elif middle := len(records) // 2:
            yield from self._build_row_groups(records[:middle])
            yield from self._build_row_groups(records[middle:])
        else:
            raise ValueError(f"field {widened[0]!r} has too many distinct values for {self._types[widened[0]]}")

    def verify_schema(self, path: Path) -> None:
        """Raise if the file has other columns. Readers apply one file's schema to all, and drop or round the rest."""
        stored, declared = (
            {field.name: field.type for field in pyarrow.parquet.read_schema(file)}
            for file in (path, pyarrow.BufferReader(self.encode_records([])))
        )
        for name in stored | declared:
            if stored.get(name) != declared.get(name):
                raise ValueError(
                    f"the schema changed: column {name!r} is {stored.get(name, 'absent')} in {path}, but "
                    f"{declared.get(name, 'absent')} in the sink's columns; restore them, or write to a new directory"
                )


def _build_converter(column_type: pyarrow.DataType) -> Converter:
    """Return a function whose results pyarrow.array stores as column_type without coercing them."""
    native_type, convert = _select_conversion(column_type)
    return lambda value: value if value is None or type(value) is native_type else convert(value)


def _select_conversion(column_type: pyarrow.DataType) -> tuple[type | None, Converter]:
    """Return the Python type that needs no conversion, and the conversion of other values."""
    if types.is_dictionary(column_type):
        return _select_conversion(column_type.value_type)
    if types.is_struct(column_type):
        return None, partial(_convert_struct, {field.name: _build_converter(field.type) for field in column_type})
    if types.is_map(column_type):
        convert_key, convert_item = _build_converter(column_type.key_type), _build_converter(column_type.item_type)
        return None, lambda value: [(convert_key(key), convert_item(item)) for key, item in dict(value).items()]
    if types.is_nested(column_type):
        return None, partial(_convert_list, _build_converter(column_type.field(0).type))
    cast = partial(_cast_scalar, column_type)
    conversions: list[tuple[Callable[[Any], bool], type | None, Converter]] = [
        (types.is_string, str, cast),
        (types.is_large_string, str, cast),
        (types.is_binary, bytes, cast),
        (types.is_integer, int, cast),
        (types.is_float16, None, partial(_convert_float, "<e")),
        (types.is_float32, None, partial(_convert_float, "<f")),
        (types.is_float64, float, partial(_convert_float, "<d")),
        (types.is_boolean, bool, _convert_boolean),
        (types.is_decimal, Decimal, lambda value: Decimal(str(value))),
        (types.is_timestamp, None, partial(_convert_timestamp, column_type)),
        (types.is_date, date, cast),
        (types.is_time, None, _convert_time),
    ]
    return next(((native, convert) for matches, native, convert in conversions if matches(column_type)), (None, cast))


def _cast_scalar(column_type: pyarrow.DataType, value: Any) -> Any:
    """Unlike a typed conversion, a cast refuses to truncate 1.5 to an integer."""
    if isinstance(value, UUID) and column_type in (pyarrow.string(), pyarrow.large_string()):
        return str(value)  # The cast would take its 16 bytes for text.
    return pyarrow.scalar(value).cast(column_type).as_py()


def _convert_struct(converters: dict[str, Converter], value: Any) -> dict[str, Any]:
    if not isinstance(value, dict):
        raise TypeError(f"{value!r} is not a dictionary")
    return {name: convert(value.get(name)) for name, convert in converters.items()}


def _convert_list(convert_item: Converter, value: Any) -> list[Any]:
    if not isinstance(value, list | tuple | set | frozenset):
        raise TypeError(f"{value!r} is not a list")
    return list(map(convert_item, value))


def _convert_float(struct_format: str, value: Any) -> float:
    """Raise OverflowError for a finite value that struct_format would store as infinity."""
    number = float(value)
    struct.pack(struct_format, number)
    if math.isinf(number) and Decimal(str(value)).is_finite():
        raise OverflowError(f"{value!r} is too large")
    return number


def _convert_boolean(value: Any) -> Any:
    if not isinstance(value, str) and value not in (0, 1):
        raise ValueError(f"{value!r} is neither 0 nor 1")
    return _cast_scalar(pyarrow.bool_(), value)


def _convert_time(value: Any) -> time:
    """Return the time in UTC. PyArrow would drop its offset."""
    parsed = value if isinstance(value, time) else time.fromisoformat(value)
    return (datetime.combine(date(2000, 1, 1), parsed) - (parsed.utcoffset() or timedelta())).time()


def _convert_timestamp(column_type: pyarrow.TimestampType, value: Any) -> Any:
    # fromisoformat accepts any character between the date and the time, including a digit of a Unix time.
    if not isinstance(value, str | date) or (isinstance(value, str) and re.match(r"\d{9}", value)):
        raise TypeError(f"{value!r} has no time unit; expected a datetime or ISO 8601 text")
    parsed = value if isinstance(value, datetime) else datetime.fromisoformat(str(value).upper())
    if isinstance(value, str) and column_type.unit == "ns":  # A datetime has only microseconds.
        return pyarrow.scalar(value).cast(pyarrow.timestamp("ns", parsed.tzinfo and "UTC")).value
    return parsed.replace(tzinfo=parsed.tzinfo or UTC)
