"""Replaces a scenario's curves by a recording of real traffic."""

from pathlib import Path

from msgspec.structs import replace

from streamscale.errors import InvalidInputError
from streamscale.scenario.curve_file import read_curve
from streamscale.scenario.format import MAX_DURATION_S
from streamscale.scenario.model import Scenario, expand_scenario


def apply_recorded_traffic(scenario: Scenario, path: Path, value_column: str | None = None) -> Scenario:
    """Return scenario with every source following the file at path once, from its first row to its last.

    The replay is in real time: compression would shorten the nodes' start-up and every backlog, and so hide lag.
    """
    curve, table = read_curve(path, value_column), scenario.table
    start_s = float(curve.times_s[0])
    duration_s = float(curve.times_s[-1]) - start_s
    if not table.warmup_s < duration_s <= MAX_DURATION_S:
        raise InvalidInputError(
            f"{path}: the rows span {duration_s:g} s; "
            f"expected more than warmup_s ({table.warmup_s:g}) and at most {MAX_DURATION_S:g}"
        )
    jobs = tuple(
        replace(job, sources=tuple(replace(source, curve=str(path), curve_start_s=start_s) for source in job.sources))
        for job in table.jobs
    )
    return expand_scenario(
        replace(table, duration_s=duration_s, time_scale=1, jobs=jobs), {str(path): curve}, scenario.node_speeds
    )
