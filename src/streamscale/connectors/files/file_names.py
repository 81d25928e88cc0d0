"""The names of input files and of their partitions."""

import os
import re
from collections import defaultdict
from contextlib import suppress
from datetime import UTC, datetime
from fnmatch import fnmatch
from functools import lru_cache
from typing import NamedTuple

from streamscale.connectors.files.line_files import EMPTY_PREFIX, Prefix

# In the name of a partition that was discovered in a compressed file. Each worker's copy of it has another inode.
DECOMPRESSED_INODE = 1
_CACHED_NAME_COUNT = 1 << 14
_DEFAULT_SUFFIXES = (".jsonl", ".ndjson")
# What logrotate, Logback and Python's logging handlers append: ".1", "-20240131", ".2024-01-31.0", ".2024-01-31_23-59".
_ROTATION_SUFFIX = re.compile(r"[._-]\d[\d._:T-]*Z?$")
_DATE = re.compile(
    r"[._-]?(?<!\d)((?:19|20)\d\d([._-]?)(?:0[1-9]|1[0-2])\2(?:0[1-9]|[12]\d|3[01])"
    r"(?:[T._-]?(?:[01]\d|2[0-3])(?:[:._-]?[0-5]\d"
    r"(?:[:._-]?[0-5]\d(?:[.,](?:\d{3}){1,3}|-\d{3}(?=Z))?)?(?:Z|\+\d\d:?\d\d|-\d\d:\d\d)?)?)?)(?!\d)"
)
_MONTH = re.compile(r"[._-]?(?<!\d)(20[1-9]\d[._-](?:0[1-9]|1[0-2]))(?!\d)")
_SIX_DIGIT_MONTH = re.compile(r"(?<!\d)20[1-9]\d(?:0[1-9]|1[0-2])(?!\d)")

# The series, the date in the name, whether it has no rotation suffix, the modification time, and minus the counter.
ReadOrder = tuple[str, str, bool, int, int]


class PartitionName(NamedTuple):
    """FILE@FINGERPRINT#IDENTITY, as the file was when it was discovered. Release 0.1 wrote only FILE@FINGERPRINT."""

    file_name: str  # without a rotation suffix
    fingerprint: str  # of the first line
    inode: int = 0
    generation: int = 0  # distinguishes names that are otherwise equal
    prefix: Prefix = EMPTY_PREFIX  # up to CHECKSUM_BYTES
    content: Prefix = EMPTY_PREFIX  # the whole file; not in the names of release 0.5

    def __str__(self) -> str:
        identity = ".".join(f"{number:x}" for number in (self.inode, self.generation, *self.prefix, *self.content))
        return f"{self.file_name}@{self.fingerprint}#{identity}"


def parse_partition_name(partition: str) -> PartitionName:
    file_name, _, suffix = partition.rpartition("@")
    fingerprint, _, identity = suffix.partition("#")
    if not identity:
        return PartitionName(file_name, fingerprint)
    inode, generation, *numbers = (int(number, 16) for number in identity.split("."))
    return PartitionName(file_name, fingerprint, inode, generation, *map(Prefix, numbers[::2], numbers[1::2]))


@lru_cache(_CACHED_NAME_COUNT)
def find_input_name(file_name: str, pattern: str | None) -> str | None:
    """Return the name that matches pattern: file_name, or file_name without its rotation suffix."""
    for name in (file_name, _ROTATION_SUFFIX.sub("", file_name)):
        is_selected = fnmatch(name, pattern) if pattern else name.lower().endswith(_DEFAULT_SUFFIXES)
        if is_selected and not name.startswith("."):
            return name
    return None


@lru_cache(_CACHED_NAME_COUNT)
def list_original_names(file_name: str) -> tuple[str, ...]:
    """Return the names that a rotation can change to file_name, such as app.jsonl for app.jsonl.1 or app.1.jsonl."""
    return tuple(
        stem[: match.start()] + extension
        for stem, extension in ((file_name, ""), os.path.splitext(file_name))
        for match in re.finditer(f"(?={_ROTATION_SUFFIX.pattern})", stem)
    )


@lru_cache(_CACHED_NAME_COUNT)
def get_name_format(file_name: str) -> str:
    """Return what the names that one rotation scheme produces have in common."""
    return re.sub(r"\d([\d._:T-]*\d)?", "/", file_name)


@lru_cache(_CACHED_NAME_COUNT)
def remove_rotation_suffix(file_name: str) -> str:
    stem = _ROTATION_SUFFIX.sub("", file_name)
    return stem if "." in stem else file_name


@lru_cache(_CACHED_NAME_COUNT)
def get_series(file_name: str) -> str:
    """Return the name without its date and rotation suffix. The files of a series succeed each other."""
    name = remove_rotation_suffix(file_name)
    return name[: date.start()] + name[date.end() :] if (date := _find_date(name)) else name


def get_monthly_series(series: str) -> str:
    """Return what series has in common with those that differ in a number such as 202401, a month or an ID."""
    return _SIX_DIGIT_MONTH.sub("/month/", series, count=1)


def _find_date(file_name: str) -> re.Match[str] | None:
    return _DATE.search(file_name) or _MONTH.search(file_name)


def _get_date_key(date: re.Match[str] | None) -> str:
    """Return text that sorts by time. The UTC offsets of a series differ when summer time ends."""
    if date and (zone := re.search(r"(Z|\+\d\d:?\d\d|-\d\d:\d\d)$", date[1])):
        digits = re.sub(r"\D", "", date[1][: zone.start()])
        if len(digits) < 12:
            return date[1]  # In 2024-01-31-06:00 it is the time of day.
        with suppress(ValueError):
            return f"{datetime.strptime(digits[:12] + zone[0], '%Y%m%d%H%M%z').astimezone(UTC):%Y%m%d%H%M}{digits[12:]}"
    return date[1] if date else "~"


def is_numbered_name(name: str, input_name: str) -> bool:
    """Return whether name is input_name with a counter or a time before its extension, as in app.1.jsonl."""
    if input_name not in list_original_names(name):
        return False
    stem, extension = map(re.escape, os.path.splitext(input_name))
    return re.fullmatch(rf"{stem}[._-]\d[\d._:T-]*Z?{extension}", name) is not None


def get_read_order(file_name: str, input_name: str, modified_ns: int) -> ReadOrder:
    """Return a sort key that puts the files of the series of input_name in the order in which they were written."""
    if is_numbered_name(file_name, input_name):
        date = _find_date(file_name)
        return get_series(input_name), _get_date_key(date), False, modified_ns, 0
    date, suffix = _find_date(file_name), _ROTATION_SUFFIX.search(file_name)
    return get_series(file_name), _get_date_key(date), suffix is None, modified_ns, -(get_counter(file_name) or 0)


def resolve_read_orders(orders: list[ReadOrder], is_first_use: list[bool]) -> list[ReadOrder]:
    """Correct results of get_read_order by what only the other files show. is_first_use is true of new input names."""
    dates, groups = {order[:2] for order in orders}, defaultdict[tuple[str, str], list[ReadOrder]](list)
    resolved = []
    for order in orders:
        # In 2024-01-31.23 the number is a counter if another name has only that day, as 2024-01-31.24 does.
        series, date = order[:2]
        date = next(date[:length] for length in range(1, len(date) + 1) if (series, date[:length]) in dates)
        resolved.append((series, date, *order[2:]))
        groups[series, date].append(resolved[-1])
    for index, (series, date, has_no_suffix, modified_ns, _) in enumerate(resolved):
        if has_no_suffix and is_first_use[index]:
            # Some writers rename nothing, and continue NAME in NAME.1 and then in NAME.2.
            rotated = sorted(each for each in groups[series, date] if not each[2])
            is_rising = [-each[4] for each in rotated] == list(range(1, len(rotated) + 1))
            if is_rising and len(rotated) > (date == "~") and modified_ns < rotated[0][3]:
                resolved[index] = series, date, False, modified_ns, 0
    return resolved


def is_later_generation(name: str, other_name: str) -> bool:
    """Return whether one rotation scheme gives name to a later file than other_name, if its counters rise with age."""
    if get_name_format(name) != get_name_format(other_name):
        return False
    date, other_date = (_get_date_key(_find_date(each)) for each in (name, other_name))
    return date > other_date if date != other_date else (get_counter(name) or 0) < (get_counter(other_name) or 0)


def get_counter(file_name: str) -> int | None:
    """Return the number in a name such as app.jsonl.2 or app.2.jsonl."""
    match = re.search(r"(?<!\d)[._-](\d+)(\.[a-z]+)?$", file_name)
    return int(match[1]) if match else None
