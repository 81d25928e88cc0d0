"""Reads a curve from a CSV export or from the response to a Prometheus range query."""

import csv
import re
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np

from streamscale.errors import InvalidInputError
from streamscale.scenario.curve import Curve
from streamscale.scenario.curve_cells import Cell, is_gap, parse_times, parse_values, uses_decimal_commas

MAX_FILE_BYTES = 64 * 2**20
MAX_TITLE_LINE_COUNT = 100
TIME_COLUMNS = ("time_s", "timestamp", "datetime", "date_time", "time", "date")
DELIMITERS = ",;\t|"


class PrometheusSeries(msgspec.Struct):
    values: list[tuple[float, str]]
    metric: dict[str, str] = {}


class _PrometheusData(msgspec.Struct):
    result: list[PrometheusSeries]


class _PrometheusResponse(msgspec.Struct):
    data: _PrometheusData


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


def read_curve(path: Path, value_column: str | None = None) -> Curve:
    """Samples without a value are gaps in the recording, not in the traffic, so the curve interpolates over them."""
    text = read_text_file(path)
    try:
        return parse_prometheus_curve(text) if text.lstrip().startswith("{") else _parse_csv_curve(text, value_column)
    except (ValueError, csv.Error, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from None


def parse_prometheus_series(text: str | bytes) -> list[PrometheusSeries]:
    return msgspec.json.decode(text, type=_PrometheusResponse).data.result


def parse_prometheus_curve(text: str | bytes) -> Curve:
    series = parse_prometheus_series(text)
    if len(series) != 1:
        raise ValueError(f"the response has {len(series)} series; expected 1, such as that of sum(rate(...))")
    return build_prometheus_curve(series[0].values)


def build_prometheus_curve(values: list[tuple[float, str]]) -> Curve:
    samples = [
        (Cell(f"sample {index}", repr(time_s)), Cell(f"sample {index}", value))
        for index, (time_s, value) in enumerate(values)
    ]
    return _build_curve(samples, "timestamp", has_decimal_commas=False)


def _parse_csv_curve(text: str, value_column: str | None) -> Curve:
    lines = text.splitlines()
    header_index, delimiter, header = _find_header(lines)
    columns = list(map(_normalize_name, header))
    time_column = next(name for name in TIME_COLUMNS if name in columns)
    time_columns = ["date", "time"] if time_column == "time" and "date" in columns else [time_column]
    value_index = _select_value_column(header, value_column)
    if repeated := [name for name in (*time_columns, "value") if columns.count(name) > 1]:
        raise ValueError(f"line {header_index + 1}: column {repeated[0]!r} appears twice")
    time_indexes = list(map(columns.index, time_columns))
    samples = []
    reader = csv.reader(lines[header_index + 1 :], delimiter=delimiter, skipinitialspace=True)
    for row in reader:
        location = f"line {header_index + 1 + reader.line_num}"
        if "".join(row[len(header) :]).strip():
            raise ValueError(f"{location}: the row has {len(row)} cells, but the header has {len(header)}")
        row += [""] * (len(header) - len(row))
        time_text = " ".join(row[index].strip() for index in time_indexes)
        samples.append((Cell(location, time_text), Cell(location, row[value_index].strip())))
    # A spreadsheet that separates cells by ';' writes decimal commas.
    numbers = [cell for sample in samples for cell in sample[time_column != "time_s" :]]
    return _build_curve(samples, time_column, delimiter == ";" and uses_decimal_commas(numbers))


def _normalize_name(name: str) -> str:
    return "_".join(re.findall(r"[^\W_]+", name.lower()))


def _find_header(lines: list[str]) -> tuple[int, str, list[str]]:
    """Return the header's line index, delimiter and cells. Exports may have titles above it, also with a date."""
    headers = []
    for index, line in enumerate(lines[:MAX_TITLE_LINE_COUNT]):
        for delimiter in DELIMITERS:
            cells = [cell.strip() for cell in next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))]
            columns = set(map(_normalize_name, cells))
            if len(cells) > 1 and not columns.isdisjoint(TIME_COLUMNS):
                headers.append((index, delimiter, cells))
                if "value" in columns:
                    return headers[-1]
    if not headers:
        raise ValueError("expected the header 'time_s,value', 'timestamp,value' or 'Time,NAME'")
    return headers[-1]


def _select_value_column(header: list[str], value_column: str | None) -> int:
    names = [name for name in header if name and _normalize_name(name) not in TIME_COLUMNS]
    if value_column is None:
        matches = [name for name in names if _normalize_name(name) == "value"][:1] or names
    else:
        matches = [name for name in names if name == value_column]
        if not matches:
            raise ValueError(f"no column is named {value_column!r}; the value columns are {names}")
    if len(matches) != 1:
        raise ValueError(f"the value columns are {names}; name one 'value', or select one with --traffic-column")
    return header.index(matches[0])


def _build_curve(samples: list[tuple[Cell, Cell]], time_column: str, has_decimal_commas: bool) -> Curve:
    samples = [(time_cell, value_cell) for time_cell, value_cell in samples if not is_gap(value_cell)]
    parsed_times_s = parse_times([cell for cell, _ in samples], time_column, has_decimal_commas)
    parsed_values = parse_values([cell for _, cell in samples], has_decimal_commas)
    points: dict[float, float] = {}
    for (cell, _), time_s, value in zip(samples, parsed_times_s, parsed_values, strict=True):
        if points.setdefault(time_s, value) != value:
            raise ValueError(f"{cell.location}: an earlier row has the same time and a different value")
    if not any(points.values()):
        raise ValueError("no row has a positive value")
    times_s, values = np.array(sorted(points.items())).T
    origin_s = 0.0 if time_column == "time_s" else times_s[0]
    offset = re.search(r":.*([+-]\d\d:?\d\d)$", samples[parsed_times_s.index(times_s[0])][0].text)
    offset_s = -datetime.fromisoformat(f"1970-01-01T00:00{offset[1]}").timestamp() if offset else 0.0
    return Curve(times_s - origin_s, values / values.max(), float(values.max()), float(origin_s + offset_s) % 86400)
