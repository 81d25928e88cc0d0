"""The report's figures about rescales, and the violations that their history shows."""

from collections import defaultdict
from itertools import pairwise
from typing import Any

import numpy as np

from streamscale.scenario.curve import Floats
from streamscale.scenario.demand import DemandSeries
from streamscale.scenario.measurements import RescaleMeasurement, RunMeasurements
from streamscale.scenario.model import Scenario, ScenarioJob

REVERSAL_CURVE_WINDOW_S = 600
MIN_REVERSAL_WINDOW_S = 30
REVERSAL_DEMAND_CHANGE = 0.1
LAG_BASELINE_S = 5

# (start_s, end_s, the jobs that it can affect or None for all) of a fault, until freshness has recovered.
FaultInterval = tuple[float, float, list[str] | None]


def group_rescales_by_job(run: RunMeasurements) -> dict[str, list[RescaleMeasurement]]:
    rescales = defaultdict(list)
    for rescale in sorted(run.rescales, key=lambda rescale: rescale.decided_s):
        rescales[rescale.job].append(rescale)
    return rescales


def count_control_violations(scenario: Scenario, run: RunMeasurements) -> dict[str, int]:
    forward_mismatch = out_of_bounds = concurrent_rescales = 0
    rescales_by_job = group_rescales_by_job(run)
    for job in scenario.jobs:
        rescales = rescales_by_job[job.name]
        concurrent_rescales += sum(later.get_start_s() < earlier.finished_s for earlier, later in pairwise(rescales))
        completed = [rescale.parallelism for rescale in rescales if rescale.is_completed]
        history = run.assignment_history.get(job.name) or [run.initial_parallelism[job.name], *completed]
        for parallelism in history:
            for operator in job.graph.operators:
                count = parallelism[operator.name]
                maximum = operator.max_parallelism or job.table.key_groups
                out_of_bounds += not operator.min_parallelism <= count <= maximum
                forward_mismatch += sum(
                    edge.partitioning == "forward" and parallelism[edge.upstream] != count for edge in operator.inputs
                )
    return {
        "forward_mismatch": int(forward_mismatch),
        "out_of_bounds": int(out_of_bounds),
        "concurrent_rescales": int(concurrent_rescales),
    }


def find_lag_window(
    times_s: Floats, freshness_s: Floats, target_s: float, from_s: float, to_s: float
) -> tuple[float, float] | None:
    """Return when freshness first exceeds target_s in [from_s, to_s], and when it is next back within it for good.

    The second time is inf if freshness is over target_s until the last sample.
    """
    first, last = np.searchsorted(times_s, from_s), np.searchsorted(times_s, to_s) + 1
    late = first + np.flatnonzero(freshness_s[first:last] > target_s)
    if not len(late):
        return None
    recovered = late[-1] + np.flatnonzero(freshness_s[late[-1] :] <= target_s)
    return float(times_s[late[0]]), float(times_s[recovered[0]]) if len(recovered) else np.inf


def build_rescale_figures(scenario: Scenario, run: RunMeasurements, faults: list[FaultInterval]) -> dict[str, Any]:
    table = scenario.table
    counts, completed, pauses_s, lags_s = [], [], [0.0], [(0.0, 0.0)]
    reversal_count = aborted_count = 0
    rescales_by_job = group_rescales_by_job(run)
    for index, job in enumerate(scenario.jobs):
        freshness_s = run.freshness_s[:, index].astype(np.float64)
        parallelism = run.initial_parallelism[job.name]
        changes = []
        for rescale in rescales_by_job[job.name]:
            previous, parallelism = parallelism, rescale.parallelism if rescale.is_completed else parallelism
            if rescale.finished_s < table.warmup_s or rescale.decided_s >= table.duration_s:
                continue
            aborted_count += not rescale.is_completed
            if rescale.is_completed:
                completed.append(rescale)
            if parallelism != previous:
                changes.append((previous, rescale))
            if not _overlaps_fault(rescale, faults):
                pauses_s.append(rescale.pause_s)
                lags_s.append(_measure_lag(scenario, run.times_s, freshness_s, rescale))
        counts.append(len(changes))
        reversal_count += _count_reversals(scenario, job, changes)
    return {
        "count": sum(counts),
        "max_per_job": max(counts),
        "migrations": len(completed) - sum(counts),
        "aborted": aborted_count,
        "bytes_moved": int(sum(rescale.bytes_moved for rescale in completed)),
        "reversals": reversal_count,
        "max_pause_s": float(max(pauses_s)),
        "max_duration_s": float(max((rescale.finished_s - rescale.decided_s for rescale in completed), default=0)),
        "max_lag_increase_s": max(increase_s for increase_s, _ in lags_s),
        "max_lag_window_s": max(window_s for _, window_s in lags_s),
        "deferred": dict(run.deferred),
        "refused": dict(run.refused),
    }


def _overlaps_fault(rescale: RescaleMeasurement, faults: list[FaultInterval]) -> bool:
    return any(
        start_s <= rescale.finished_s and rescale.decided_s <= end_s and (jobs is None or rescale.job in jobs)
        for start_s, end_s, jobs in faults
    )


def _measure_lag(
    scenario: Scenario, times_s: Floats, freshness_s: Floats, rescale: RescaleMeasurement
) -> tuple[float, float]:
    """Return (the rise of maximum freshness, the time over the target). Both are 0 if it starts over the target."""
    target_s = scenario.table.freshness_target_s
    start = int(np.searchsorted(times_s, rescale.decided_s, "right"))
    # The sample after the end is included, since samples can be further apart than a rescale is long.
    during = freshness_s[start : np.searchsorted(times_s, rescale.finished_s) + 1]
    before = freshness_s[min(start - 1, int(np.searchsorted(times_s, rescale.decided_s - LAG_BASELINE_S))) : start]
    if not len(before) or not len(during) or before[-1] > target_s:
        return 0.0, 0.0
    window = find_lag_window(times_s, freshness_s, target_s, rescale.decided_s, rescale.finished_s)
    window_s = min(window[1], scenario.table.duration_s) - window[0] if window else 0.0
    return max(0.0, float(during.max() - before.max())), window_s


def _count_reversals(
    scenario: Scenario, job: ScenarioJob, changes: list[tuple[dict[str, int], RescaleMeasurement]]
) -> int:
    """changes holds (parallelism before, rescale). A forward group's reversal counts once for each operator."""
    window_s = max(MIN_REVERSAL_WINDOW_S, REVERSAL_CURVE_WINDOW_S / scenario.table.time_scale)
    count = 0
    for name, group in job.graph.groups.items():
        steps = [
            (rescale, rescale.parallelism[name] > previous[name])
            for previous, rescale in changes
            if rescale.parallelism[name] != previous[name]
        ]
        for (first, is_first_up), (second, is_second_up) in pairwise(steps):
            if is_first_up != is_second_up and second.finished_s - first.finished_s <= window_s:
                loads = DemandSeries(job, np.linspace(first.decided_s, second.decided_s, 200)).get_loads(name, 1)
                if loads.max() <= loads.min() * (1 + REVERSAL_DEMAND_CHANGE):
                    count += len(group.operators)
    return count
