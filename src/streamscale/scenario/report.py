"""Builds report.json from a run's measurements, for both bench and simulate."""

import dataclasses
import json
import math
from pathlib import Path
from typing import Any

import numpy as np

from streamscale.scenario.cost import compute_hourly_cost
from streamscale.scenario.curve import Floats
from streamscale.scenario.measurements import FaultMeasurement, OutputViolations, RunMeasurements
from streamscale.scenario.model import Scenario
from streamscale.scenario.rescale_figures import (
    FaultInterval,
    build_rescale_figures,
    count_control_violations,
    find_lag_window,
    group_rescales_by_job,
)
from streamscale.scenario.sizing import compute_node_baselines, count_static_nodes

Report = dict[str, Any]

REPORT_FORMAT_VERSION = 1
MIN_TIMELINE_LENGTH = 200
MAX_TIMELINE_LENGTH = 2000


def build_report(scenario: Scenario, run: RunMeasurements) -> Report:
    table = scenario.table
    starts_s, ends_s = _get_billed_intervals(scenario, run)
    measured_starts_s, measured_ends_s = np.clip([starts_s, ends_s], table.warmup_s, table.duration_s)
    node_seconds = float((measured_ends_s - measured_starts_s).sum())
    mean_node_count = node_seconds / (table.duration_s - table.warmup_s)
    static_node_count, mean_ideal_node_count, mean_busy_node_count = compute_node_baselines(scenario)
    recovery_times_s = [_measure_recovery(scenario, run, fault) for fault in run.faults]
    fault_intervals: list[FaultInterval] = [
        (
            fault.fired_at_s,
            max(fault.ended_s or 0, fault.fired_at_s + max(recovery_s, fault.output_gap_s or 0)),
            fault.jobs,
        )
        for fault, recovery_s in zip(run.faults, recovery_times_s, strict=True)
        if fault.fired_at_s is not None
    ]
    source = next(iter(scenario.jobs[0].sources.values()))
    output_violations = dataclasses.asdict(run.output_violations or OutputViolations())
    return {
        "format_version": REPORT_FORMAT_VERSION,
        "mode": run.mode,
        "policy": run.policy,
        "rescale_mode": run.rescale_mode,
        "scenario": table.name,
        "seed": table.seed,
        "duration_s": table.duration_s,
        "warmup_s": table.warmup_s,
        "time_scale": table.time_scale,
        "curve_start_s": source.table.curve_start_s,
        "start_time_of_day_s": source.table.curve and (source.curve.time_of_day_s + source.table.curve_start_s) % 86400,
        "first_job": scenario.jobs[0].name,
        "job_count": len(scenario.jobs),
        "node_seconds": node_seconds,
        "peak_node_count": int(
            _count_nodes(starts_s, ends_s, measured_starts_s[measured_starts_s < table.duration_s]).max(initial=0)
        ),
        "static_node_count": static_node_count,
        "machine_saving": 1 - mean_node_count / static_node_count,
        "equal_utilization_saving": 1 - mean_node_count / count_static_nodes(scenario, run.target_utilizations),
        "ideal_saving": 1 - mean_ideal_node_count / static_node_count,
        "saving_limit": 1 - mean_busy_node_count / static_node_count,
        "utilization": {"mean": float(run.busy_slot_s) / (node_seconds * table.cluster.slots_per_node or math.inf)},
        "freshness": _build_freshness_figures(scenario, run),
        "rescales": build_rescale_figures(scenario, run, fault_intervals),
        "violations": {
            **(output_violations if run.output_violations else dict.fromkeys(output_violations)),
            **count_control_violations(scenario, run),
            "over_capacity": run.over_capacity_count and int(run.over_capacity_count),
        },
        "faults": [
            {
                "action": fault.action,
                "target": fault.target,
                "fired_at_s": fault.fired_at_s,
                "output_gap_s": fault.output_gap_s,
                "recovered_s": recovery_s if math.isfinite(recovery_s) else None,
                "over_target_s": _measure_over_target(scenario, run, fault),
                "rescale_phase": fault.rescale_phase,
                "processes": fault.process_names,
            }
            for fault, recovery_s in zip(run.faults, recovery_times_s, strict=True)
        ],
        "control_plane": {"cpu_s": run.control_plane_cpu_s},
        "nodes": run.node_figures,
        "store": {
            "put_count": run.store_put_count,
            "get_count": run.store_get_count,
            "list_count": run.store_list_count,
            "bytes_written": run.store_bytes_written,
        },
        "cost_per_hour": compute_hourly_cost(table, run, node_seconds, static_node_count),
        "events_appended": int(run.events_appended),
        "final_backlog": int(run.final_backlog),
        "rescale_history": [
            dataclasses.asdict(rescale) for rescale in group_rescales_by_job(run)[scenario.jobs[0].name]
        ],
        "timeline": _build_timeline(scenario, run, starts_s, ends_s),
    }


def count_violations(report: Report) -> int:
    return sum(count or 0 for count in report["violations"].values())


def write_report(report: Report, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "report.json").write_text(
        json.dumps(report, indent=1, allow_nan=False, default=np.generic.item) + "\n"
    )


def _get_billed_intervals(scenario: Scenario, run: RunMeasurements) -> tuple[Floats, Floats]:
    starts_s = np.array([node.requested_s for node in run.nodes], np.float64)
    ends_s = np.array([math.inf if node.released_s is None else node.released_s for node in run.nodes], np.float64)
    return starts_s, np.maximum(ends_s, starts_s + scenario.table.cluster.min_billing_s / scenario.table.time_scale)


def _count_nodes(starts_s: Floats, ends_s: Floats, times_s: Floats) -> np.typing.NDArray[np.intp]:
    return np.sort(starts_s).searchsorted(times_s, "right") - np.sort(ends_s).searchsorted(times_s, "right")


def _build_freshness_figures(scenario: Scenario, run: RunMeasurements) -> dict[str, float]:
    table = scenario.table
    last = int(np.searchsorted(run.times_s, table.duration_s, "right"))
    samples_s = run.freshness_s[min(last - 1, int(np.searchsorted(run.times_s, table.warmup_s))) : last]
    within_target = (samples_s <= table.freshness_target_s).mean(axis=0)
    quantiles_s = np.quantile(samples_s, [0.5, 0.99, 0.999, 1]).tolist()
    return {
        **dict(zip(("p50_s", "p99_s", "p999_s", "max_s"), quantiles_s, strict=True)),
        "target_s": table.freshness_target_s,
        "within_target": float(within_target.mean()),
        "late_job_count": int((within_target < 1).sum()),
        "worst_job_within_target": float(within_target.min()),
        "over_target_s": float(1 - within_target.min()) * (table.duration_s - table.warmup_s),
    }


def _get_affected_freshness_s(scenario: Scenario, run: RunMeasurements, fault: FaultMeasurement) -> Floats:
    is_affected = [fault.jobs is None or job.name in fault.jobs for job in scenario.jobs]
    return np.asarray(run.freshness_s.max(axis=1, where=np.array(is_affected), initial=0))


def _measure_over_target(scenario: Scenario, run: RunMeasurements, fault: FaultMeasurement) -> float | None:
    """Return the time for which an affected job is over the target, from fault until the next one or the end."""
    if (start_s := fault.fired_at_s) is None:
        return None
    later_times_s = [each.fired_at_s for each in run.faults if each.fired_at_s and each.fired_at_s > start_s]
    times_s = np.clip(run.times_s, start_s, min(later_times_s, default=scenario.table.duration_s))
    is_late = _get_affected_freshness_s(scenario, run, fault) > scenario.table.freshness_target_s
    return float(np.diff(times_s, prepend=start_s) @ is_late)


def _measure_recovery(scenario: Scenario, run: RunMeasurements, fault: FaultMeasurement) -> float:
    """Return the time from fault until freshness is within the target: 0 if it stays so, inf if it never returns."""
    if fault.fired_at_s is None:
        return math.inf
    target_s = scenario.table.freshness_target_s
    freshness_s = _get_affected_freshness_s(scenario, run, fault)
    # A stall that the fault causes exceeds the target within target_s of its start.
    until_s = fault.fired_at_s + target_s + (fault.output_gap_s or 0)
    if fault.action == "slow":
        until_s = fault.ended_s or scenario.table.duration_s
    window = find_lag_window(run.times_s, freshness_s, target_s, fault.fired_at_s, until_s)
    return window[1] - fault.fired_at_s if window else 0.0


def _build_timeline(scenario: Scenario, run: RunMeasurements, starts_s: Floats, ends_s: Floats) -> list[dict[str, Any]]:
    duration_s = scenario.table.duration_s
    times_s = np.linspace(0, duration_s, min(max(int(duration_s) + 1, MIN_TIMELINE_LENGTH), MAX_TIMELINE_LENGTH))
    sample_ends = np.maximum(1, np.searchsorted(run.times_s, times_s, "right")).tolist()
    worst_freshness_s = run.freshness_s.max(axis=1)
    first_job = scenario.jobs[0].name
    completed = [rescale for rescale in group_rescales_by_job(run)[first_job] if rescale.is_completed]
    parallelisms = [run.initial_parallelism[first_job], *(rescale.parallelism for rescale in completed)]
    completed_counts = np.searchsorted([rescale.finished_s for rescale in completed], times_s, "right")
    node_counts = _count_nodes(starts_s, ends_s, times_s)
    timeline = []
    for index, end in enumerate(sample_ends):
        samples = slice(min(sample_ends[index - 1] if index else 0, end - 1), end)
        timeline.append(
            {
                "t_s": round(float(times_s[index]), 6),
                "node_count": int(node_counts[index]),
                "source_rate": round(float(run.source_rates[samples].mean()), 3),
                "backlog": round(float(run.backlogs[end - 1])),
                "freshness_s": round(float(worst_freshness_s[samples].max()), 4),
                "parallelism": {name: int(count) for name, count in parallelisms[completed_counts[index]].items()},
            }
        )
    return timeline
