"""Traffic curves and their CSV files."""

import csv
import math
import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike, NDArray

from streamscale.errors import InvalidInputError

Floats = NDArray[np.float64]

MAX_FILE_BYTES = 64 * 2**20
TIME_COLUMNS = ("time_s", "timestamp")
DELIMITERS = ",;\t|"
DECIMAL_COMMA_PATTERN = re.compile(r"\d,(\d{1,2}|\d{4,})\b")
SWAPPED_SEPARATORS = str.maketrans(",.", ".,")


@dataclass(frozen=True, eq=False)
class Curve:
    """A periodic, piecewise linear function of curve time. The maximum of values is 1."""

    times_s: Floats
    values: Floats

    @property
    def period_s(self) -> float:
        return float(self.times_s[-1] - self.times_s[0]) or 1.0

    def get_values(self, curve_times_s: ArrayLike) -> Floats:
        first_s = self.times_s[0]
        wrapped_s = first_s + np.mod(np.asarray(curve_times_s) - first_s, self.period_s)
        return np.asarray(np.interp(wrapped_s, self.times_s, self.values))


CONSTANT_CURVE = Curve(np.zeros(1), np.ones(1))


def read_text_file(path: Path) -> str:
    """Return the content of a UTF-8 file of at most MAX_FILE_BYTES."""
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
        if len(content) <= MAX_FILE_BYTES:
            return content.decode("utf-8-sig")
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"{path}: byte {error.start} is not valid UTF-8; save the file as UTF-8") from None
    raise InvalidInputError(f"{path}: the file is larger than {MAX_FILE_BYTES} bytes")


def read_curve(path: Path) -> Curve:
    """Read a CSV file with the columns time_s or timestamp, and value. Other columns are ignored."""
    lines = read_text_file(path).splitlines()
    try:
        header_index, delimiter, columns = _find_header(lines)
        points: dict[float, float] = {}
        for line_number, time_s, value in _parse_rows(lines, header_index, delimiter, columns):
            if points.setdefault(time_s, value) != value:
                raise ValueError(f"line {line_number}: an earlier row has the same time and a different value")
        if not any(points.values()):
            raise ValueError("no row has a positive value")
    except (ValueError, csv.Error) as error:
        raise InvalidInputError(f"{path}: {error}") from None
    times_s, values = np.array(sorted(points.items())).T
    origin_s = 0.0 if "time_s" in columns else times_s[0]
    return Curve(times_s - origin_s, values / values.max())


def _find_header(lines: list[str]) -> tuple[int, str, list[str]]:
    """Return the header's line index, delimiter and column names. Exports may have a title above it."""
    for index, line in enumerate(lines[:100]):
        for delimiter in DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            columns = ["_".join(re.findall(r"[^\W_]+", cell.lower())) for cell in cells]
            if "value" in columns and any(name in columns for name in TIME_COLUMNS):
                if repeated := [name for name in ("value", *TIME_COLUMNS) if columns.count(name) > 1]:
                    raise ValueError(f"line {index + 1}: column {repeated[0]!r} appears twice")
                return index, delimiter, columns
    raise ValueError("expected the header 'time_s,value' or 'timestamp,value'")


def _parse_rows(
    lines: list[str], header_index: int, delimiter: str, columns: list[str]
) -> Iterator[tuple[int, float, float]]:
    """Yield (line number, time in seconds, value) for each non-empty row."""
    reader = csv.reader(lines[header_index + 1 :], delimiter=delimiter, skipinitialspace=True)
    # A spreadsheet that separates cells by ';' writes decimal commas. "1,234" alone could also be digit grouping.
    has_decimal_commas = delimiter == ";" and any(map(DECIMAL_COMMA_PATTERN.search, lines[header_index + 1 :]))
    dotted = re.findall(r"(?<![\d:])\d*\.\d+", "\n".join(lines[header_index + 1 :])) if delimiter == ";" else []
    if dotted and not has_decimal_commas and all(re.fullmatch(r"[1-9]\d{0,2}\.\d{3}", text) for text in dotted):
        raise ValueError(f"{dotted[0]!r} may have a decimal point or digit grouping; save the file without grouping")
    for cells in reader:
        line_number = header_index + 1 + reader.line_num
        if not "".join(cells).strip():
            continue
        row = dict(zip(columns, map(str.strip, cells), strict=False))
        if has_decimal_commas:
            row = {column: cell.translate(SWAPPED_SEPARATORS) for column, cell in row.items()}
        try:
            if "".join(cells[len(columns) :]).strip():
                raise ValueError(f"the row has {len(cells)} cells, but the header has {len(columns)}")
            time_s = _parse_number(row, "time_s") if "time_s" in columns else _parse_timestamp(row.get("timestamp", ""))
            yield line_number, time_s, _parse_number(row, "value")
        except ValueError as error:
            raise ValueError(f"line {line_number}: {error}") from None


def _parse_number(row: dict[str, str], column: str) -> float:
    text = row.get(column, "")
    if re.fullmatch(r"\+?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?", text) and math.isfinite(float(text)):
        return float(text)
    raise ValueError(f"{column} is {text!r}; expected a number >= 0 without digit grouping or a unit")


def _parse_timestamp(text: str) -> float:
    try:
        timestamp = datetime.fromisoformat(text.replace("/", "-"))
    except ValueError:
        raise ValueError(f"timestamp is {text!r}; expected ISO 8601, such as 2024-02-01T18:30:00Z") from None
    return timestamp.replace(tzinfo=timestamp.tzinfo or UTC).timestamp()
