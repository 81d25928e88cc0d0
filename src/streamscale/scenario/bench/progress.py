"""Shows a run's progress: a live table on a terminal, otherwise a line every few seconds."""

import math
from dataclasses import dataclass
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.table import Table

LINE_INTERVAL_S = 5
SPARKLINE_CHARACTERS = "▁▂▃▄▅▆▇█"
ASCII_SPARKLINE_CHARACTERS = "_.-=+*#@"


@dataclass(frozen=True)
class ProgressSample:
    time_s: float
    source_rate: float
    backlog: int
    freshness_s: float
    node_count: int
    parallelism: dict[str, int]  # of the first job, by a label for each forward group
    late_job_count: int = 0


class ProgressDisplay:
    """A context manager that writes to standard error."""

    def __init__(self, duration_s: float, is_quiet: bool = False) -> None:
        self._duration_s = duration_s
        self._console = Console(stderr=True, quiet=is_quiet, highlight=False, markup=False)
        self._live = Live(console=self._console, auto_refresh=False, redirect_stdout=False)
        # By row label: the largest value in each second of the run.
        self._history: dict[str, dict[int, float]] = {}
        self._printed_s = -math.inf

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()

    def show_phase(self, description: str) -> None:
        self._live.stop()
        self._console.print(description, soft_wrap=True)

    def show_sample(self, sample: ProgressSample) -> None:
        if self._console.is_interactive:
            self._live.start()
            self._live.update(self._build_table(sample), refresh=True)
        elif sample.time_s // LINE_INTERVAL_S * LINE_INTERVAL_S > self._printed_s:
            self._printed_s = sample.time_s
            parallelism = ", ".join(f"{label} {count}" for label, count in sample.parallelism.items())
            late_jobs = f" ({sample.late_job_count} jobs are late)" if sample.late_job_count > 1 else ""
            self.show_phase(
                f"{sample.time_s:4.0f} of {self._duration_s:.0f} s: {sample.source_rate:,.0f} events/s, "
                f"backlog {sample.backlog:,}, freshness {sample.freshness_s:.1f} s{late_jobs}, "
                f"nodes {sample.node_count}; parallelism: {parallelism}"
            )

    def _build_table(self, sample: ProgressSample) -> Table:
        rows: list[tuple[str, float, str]] = [
            ("Traffic", sample.source_rate, f"{sample.source_rate:,.0f} events/s"),
            *((f"  {label}", count, f"parallelism {count}") for label, count in sample.parallelism.items()),
            ("Nodes", sample.node_count, str(sample.node_count)),
            ("Freshness", sample.freshness_s, f"{sample.freshness_s:.1f} s"),
        ]
        table = Table(box=None)
        table.add_column(f"{sample.time_s:.0f} of {self._duration_s:.0f} s", width=20, no_wrap=True)
        table.add_column("Now", justify="right", width=18)
        table.add_column("Since the start", style="cyan", no_wrap=True)
        for label, value, text in rows:
            history = self._history.setdefault(label, {})
            history[int(sample.time_s)] = max(value, history.get(int(sample.time_s), 0))
            table.add_row(label, text, self._draw_sparkline(history))
        return table

    def _draw_sparkline(self, history: dict[int, float]) -> str:
        characters = ASCII_SPARKLINE_CHARACTERS if self._console.options.ascii_only else SPARKLINE_CHARACTERS
        width = max(10, min(self._console.width - 46, 80))
        columns: dict[int, float] = {}
        for second, value in history.items():
            column = int(second / self._duration_s * width)
            columns[column] = max(value, columns.get(column, 0))
        maximum = max(columns.values()) or 1
        return "".join(characters[round(value / maximum * (len(characters) - 1))] for value in columns.values())
