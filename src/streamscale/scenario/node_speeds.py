"""The speeds of a scenario's nodes over time, from the file that cluster.node_speeds names."""

import csv
import io
import math
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from streamscale.errors import InvalidInputError
from streamscale.scenario.curve import Floats
from streamscale.scenario.curve_file import read_text_file


@dataclass(frozen=True, eq=False)
class NodeSpeeds:
    """A speed is the share of the wall-clock time in which a node runs. Rows and columns repeat."""

    end_times_s: Floats  # of each row, from the start of the first
    rows: Floats

    def get_speeds(self, time_s: float) -> Floats:
        """Return the speed of each column."""
        return np.asarray(self.rows[self.end_times_s.searchsorted(time_s % self.end_times_s[-1], "right")])

    def compute_mean_speeds(self, start_s: float, end_s: float) -> Floats:
        return (self._compute_running_times_s(end_s) - self._compute_running_times_s(start_s)) / (end_s - start_s)

    def rotate_columns(self, first_column: int) -> "NodeSpeeds":
        return NodeSpeeds(self.end_times_s, np.roll(self.rows, -(first_column % self.rows.shape[1]), axis=1))

    @cached_property
    def _row_end_running_times_s(self) -> Floats:
        return np.asarray(np.cumsum(self.rows * np.diff(self.end_times_s, prepend=0)[:, None], axis=0))

    def _compute_running_times_s(self, time_s: float) -> Floats:
        period_count, time_s = divmod(time_s, self.end_times_s[-1])
        index, totals_s = self.end_times_s.searchsorted(time_s, "right"), self._row_end_running_times_s
        return np.asarray(
            period_count * totals_s[-1] + totals_s[index] - self.rows[index] * (self.end_times_s[index] - time_s)
        )


def read_node_speeds(path: Path) -> NodeSpeeds:
    reader = csv.reader(io.StringIO(read_text_file(path), newline=""), skipinitialspace=True)
    rows: list[list[float]] = []
    try:
        lines = (cells for cells in reader if "".join(cells).strip())
        header = next(lines, [])
        if len(header) < 2 or header[0].strip().lower() != "time_s":
            raise ValueError("expected the header 'time_s,NAME,...', with one name for each column of speeds")
        for cells in lines:
            rows.append(_parse_row(cells, header, rows[-1][0] if rows else -math.inf))
        if not rows:
            raise ValueError("expected a row of speeds after the header")
    except (ValueError, csv.Error) as error:
        raise InvalidInputError(f"{path}: line {max(reader.line_num, 1)}: {error}") from None
    table = np.array(rows)
    times_s = table[:, 0] - table[0, 0]
    last_duration_s = times_s[-1] - times_s[-2] if len(rows) > 1 else 1.0
    return NodeSpeeds(np.append(times_s[1:], times_s[-1] + last_duration_s), table[:, 1:])


def _parse_row(cells: list[str], header: list[str], previous_time_s: float) -> list[float]:
    if len(cells) != len(header):
        raise ValueError(f"the row has {len(cells)} cells, but the header has {len(header)}")
    time_s, *speeds = map(_parse_number, cells, header)
    if time_s <= previous_time_s:
        raise ValueError(f"time_s is {time_s:g}; expected more than the previous row's {previous_time_s:g}")
    for name, speed in zip(header[1:], speeds, strict=True):
        if not 0 < speed <= 1:
            raise ValueError(f"{name} is {speed:g}; expected a speed above 0 and at most 1")
    return [time_s, *speeds]


def _parse_number(text: str, column_name: str) -> float:
    try:
        if math.isfinite(number := float(text)):
            return number
    except ValueError:
        pass
    raise ValueError(f"{column_name} is {text!r}; expected a number")
