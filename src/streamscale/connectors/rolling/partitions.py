"""Divides records among directories that are named FIELD=VALUE, as in Hive."""

import re
from collections.abc import Callable, Mapping, Sequence
from datetime import date
from operator import methodcaller
from typing import Any
from urllib.parse import quote

from streamscale.errors import InvalidInputError

PartitionBy = str | Sequence[str] | Mapping[str, Callable[[Any], Any]]

_NAME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9_]*")  # Readers skip a directory that starts with "_".
_NULL_VALUE = "__HIVE_DEFAULT_PARTITION__"
_MAX_SEGMENT_BYTES = 255
_MAX_PATH_BYTES = 600  # S3 allows 1,024 bytes, including the prefix and the file name.


class Partitioner:
    def __init__(self, partition_by: PartitionBy) -> None:
        names = [partition_by] if isinstance(partition_by, str) else partition_by
        functions = names if isinstance(names, Mapping) else {name: methodcaller("get", name) for name in names}
        for name, function in functions.items():
            if not (isinstance(name, str) and _NAME_PATTERN.fullmatch(name) and callable(function)):
                raise InvalidInputError(
                    f"partition_by has {name!r}; expected names of letters, digits and '_' that start with a letter, "
                    "as a list of fields or as the keys of a dictionary of functions"
                )
        self.functions = dict(functions)

    def group_records(self, records: list[Any]) -> dict[str, list[Any]]:
        """Return the records by directory, which is empty or ends with a slash."""
        if not self.functions:
            return {"": records}
        groups: dict[str, list[Any]] = {}
        columns = [_format_segments(name, list(map(function, records))) for name, function in self.functions.items()]
        for directory, record in zip(map("".join, zip(*columns, strict=True)), records, strict=True):
            groups.setdefault(directory, []).append(record)
        if any(len(directory) > _MAX_PATH_BYTES for directory in groups):
            raise ValueError(f"the path of the record's partition exceeds {_MAX_PATH_BYTES} bytes")
        return groups


def _format_segments(name: str, values: list[Any]) -> list[str]:
    for value_type in set(map(type, values)):
        if not issubclass(value_type, str | int | date | None):
            raise TypeError(f"partition {name!r} has type {value_type.__name__}; expected str, int, bool, date or None")
    texts = [_NULL_VALUE if value is None else str(value) for value in values]
    segments = {text: f"{name}={quote(text, safe='')}/" for text in set(texts)}
    if any(len(segment) > _MAX_SEGMENT_BYTES for segment in segments.values()):
        raise ValueError(f"the directory name of partition {name!r} exceeds {_MAX_SEGMENT_BYTES} bytes")
    return list(map(segments.__getitem__, texts))
