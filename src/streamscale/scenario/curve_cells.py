"""Parses the time and value columns of a traffic export. A column has one notation, chosen from all of its cells."""

import math
import re
from contextlib import suppress
from datetime import UTC, datetime
from typing import NamedTuple

NUMBER_PATTERN = re.compile(r"\+?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?")
DECIMAL_COMMA_PATTERN = re.compile(r"\d,(\d{1,2}|\d{4,})(?!\d)")
SWAPPED_SEPARATORS = str.maketrans(",.", ".,")
GAP_TEXTS = ("", "nan", "null", "undefined", "n/a", "#n/a")
# Grafana's formatted values, such as "1.2 K" and "1.2K req/s".
MULTIPLIERS = {"k": 1e3, "K": 1e3, "M": 1e6, "Mil": 1e6, "Bil": 1e9}
VALUE_PATTERN = re.compile(rf"(?P<number>.*?)\s*(?P<multiplier>{'|'.join(MULTIPLIERS)})?(?P<unit>\s+[A-Za-z]+/s)?")
LOCAL_DATE_PATTERN = re.compile(r"(\d{1,2})([./-])(\d{1,2})\2(\d{4})")
CLOCK_PATTERN = re.compile(r",?\s+(\d{1,2})(:[\d:.]+)\s*([AP]M)?", re.IGNORECASE)
# Unix milliseconds have been above this since 1973, and Unix seconds stay below it until the year 5138.
MIN_UNIX_MILLISECONDS = 1e11


class Cell(NamedTuple):
    location: str
    text: str


def is_gap(cell: Cell) -> bool:
    return cell.text.lower() in GAP_TEXTS


def uses_decimal_commas(cells: list[Cell]) -> bool:
    """Decide for the numbers of a file that may use either notation. "1,234" or "1.234" alone could be both."""
    if any(DECIMAL_COMMA_PATTERN.search(cell.text) for cell in cells):
        return True
    dotted = [cell.text for cell in cells if "." in cell.text]
    if dotted and all(re.fullmatch(r"[1-9]\d{0,2}\.\d{3}", text) for text in dotted):
        raise ValueError(f"{dotted[0]!r} may have a decimal point or digit grouping; save the file without grouping")
    return False


def parse_values(cells: list[Cell], has_decimal_commas: bool) -> list[float]:
    values, units = [], set()
    for cell in cells:
        match = VALUE_PATTERN.fullmatch(cell.text)
        if not match or (number := _parse_number(match["number"], has_decimal_commas)) is None:
            raise ValueError(f"{cell.location}: value is {cell.text!r}; expected a number >= 0 without digit grouping")
        units.add(match["unit"])
        if len(units) > 1:
            raise ValueError(f"{cell.location}: value is {cell.text!r}; expected the same unit as {cells[0].text!r}")
        values.append(number * MULTIPLIERS.get(match["multiplier"], 1))
    return values


def parse_times(cells: list[Cell], column: str, has_decimal_commas: bool) -> list[float]:
    """Return seconds, from seconds, Unix time in seconds to nanoseconds, or dates. A date without a zone is in UTC."""
    if not cells:
        return []
    if column != "time_s" and (_parse_number(cells[0].text, has_decimal_commas) or 0) < MIN_UNIX_MILLISECONDS / 1000:
        return _parse_dates(cells, column)
    times = []
    for cell in cells:
        if (number := _parse_number(cell.text, has_decimal_commas)) is None:
            raise ValueError(f"{cell.location}: {column} is {cell.text!r}; expected a number >= 0 without a unit")
        times.append(number)
    units_per_s, latest = 1, max(times)
    while latest / units_per_s >= MIN_UNIX_MILLISECONDS:
        units_per_s *= 1000
    return [time / units_per_s for time in times]


def _parse_number(text: str, has_decimal_commas: bool) -> float | None:
    text = text.translate(SWAPPED_SEPARATORS) if has_decimal_commas else text
    return float(text) if NUMBER_PATTERN.fullmatch(text) and math.isfinite(float(text)) else None


def _parse_dates(cells: list[Cell], column: str) -> list[float]:
    dates = {match.groups() for cell in cells if (match := LOCAL_DATE_PATTERN.match(cell.text))}
    is_day_first = any(separator == "." or int(first) > 12 for first, separator, _, _ in dates)
    if len(dates) > 1 and not is_day_first and all(int(second) <= 12 for _, _, second, _ in dates):
        raise ValueError(
            f"{cells[0].location}: {column} is {cells[0].text!r}, which may have the day or the month first; "
            "save the dates as year-month-day"
        )
    return [_parse_date(cell, column, is_day_first) for cell in cells]


def _parse_date(cell: Cell, column: str, is_day_first: bool) -> float:
    def format_date(match: re.Match[str]) -> str:
        day, month = (match[1], match[3]) if is_day_first else (match[3], match[1])
        return f"{match[4]}-{month:0>2}-{day:0>2}"

    def format_clock(match: re.Match[str]) -> str:
        hour = int(match[1]) % 12 + 12 * (match[3].upper() == "PM") if match[3] else int(match[1])
        return f"T{hour:02}{match[2]}"

    with suppress(ValueError):
        text = CLOCK_PATTERN.sub(format_clock, LOCAL_DATE_PATTERN.sub(format_date, cell.text), 1)
        timestamp = datetime.fromisoformat(text.replace("/", "-").removesuffix("UTC"))
        return timestamp.replace(tzinfo=timestamp.tzinfo or UTC).timestamp()
    raise ValueError(
        f"{cell.location}: {column} is {cell.text!r}; expected Unix time or a date such as 2024-02-01T18:30:00Z"
    )
