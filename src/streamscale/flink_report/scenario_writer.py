"""Writes an observed Flink job and its past traffic as a scenario."""

import math
import statistics
from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np

from streamscale.autoscaler.settings import get_group_bounds
from streamscale.cluster.api import JobDetail
from streamscale.flink.options import FlinkOptions
from streamscale.flink.report import JobReport
from streamscale.scenario.curve import Curve
from streamscale.scenario.demand import ENGINE_COSTS_US
from streamscale.scenario.format import (
    ClusterTable,
    FlinkTable,
    InputTable,
    JobTable,
    OperatorTable,
    ScenarioTable,
    SourceTable,
)

# A scenario's source has no cost, so a source vertex becomes a source and a forward-linked operator.
SOURCE_CHAIN_SUFFIX = ".chain"
# Flink reports no load per key, so keys are taken to be many and equally frequent.
KEY_COUNT = 10**9


def write_scenario(
    directory: Path, report: JobReport, curves: dict[str, Curve], options: FlinkOptions, restart_pause_s: float | None
) -> Path:
    """Return the scenario's path. restart_pause_s applies if no restart of the job was measured."""
    detail = report.detail
    assert detail
    name, bounds = detail.status.name, get_group_bounds(detail.graph, detail.settings)
    sources = []
    for source in detail.graph.sources:
        curve_name = f"{name}.{source}.csv"
        if curve := curves.get(source):
            rows = np.column_stack((curve.times_s - curve.times_s[0], curve.values * curve.peak_value))
            rows = rows * (options.time_scale, 1) + (curve.time_of_day_s, 0)
            np.savetxt(directory / curve_name, rows, "%.3f", ",", header="time_s,value", comments="")
        group = detail.graph.group_names[source]
        sources.append(
            SourceTable(
                name=source,
                peak_rate=curve.peak_value if curve else 0,
                curve=curve_name if curve else None,
                curve_start_s=round(curve.time_of_day_s, 3) if curve else 0.0,
                partitions=report.partition_counts.get(source) or bounds[group][1],
                key_count=KEY_COUNT,
                zipf_exponent=0,
            )
        )
    flink = FlinkTable(
        slot_sharing_groups=tuple(map(tuple, report.slot_sharing_groups)),
        slot_count=report.slot_count,
        restart_pause_s=report.restart_pause_s or restart_pause_s,
        interval_s=options.interval_s,
    )
    job = JobTable(
        name=name,
        key_groups=detail.graph.key_group_count,
        sources=tuple(sources),
        operators=_build_operators(detail, bounds),
        flink=flink,
    )
    table = ScenarioTable(
        name=f"{report.job_name} ({report.url})",
        duration_s=max(curve.period_s for curve in curves.values()),
        time_scale=options.time_scale,
        freshness_target_s=detail.settings.freshness_target_s,
        target_utilization=detail.settings.target_utilization,
        cluster=ClusterTable(max_nodes=options.max_slot_count or 100_000, slots_per_node=1),
        jobs=(job,),
    )
    path = directory / f"{name}.toml"
    path.write_bytes(msgspec.toml.encode(table))
    return path


def _build_operators(detail: JobDetail, bounds: Mapping[str, tuple[int, int]]) -> tuple[OperatorTable, ...]:
    """Each edge of a scenario carries all output. Where one in Flink does not, the cost keeps the load right."""
    graph = detail.graph
    rates = {row.operator: row.demand_rate or 0.0 for row in detail.operators}
    loads = {row.operator: rates[row.operator] / (row.true_rate or math.inf) for row in detail.operators}
    consumer_ratios: dict[str, list[float]] = {}
    for spec in graph.operators:
        upstream_rate = sum(rates[edge.upstream] for edge in spec.inputs)
        for edge in spec.inputs:
            consumer_ratios.setdefault(edge.upstream, []).append(rates[spec.name] / (upstream_rate or math.inf))
    names = {spec.name: spec.name if spec.inputs else spec.name + SOURCE_CHAIN_SUFFIX for spec in graph.operators}
    operators, output_rates = [], dict[str, float]()
    for spec in graph.operators:
        input_rate = sum(output_rates[edge.upstream] for edge in spec.inputs) if spec.inputs else rates[spec.name]
        selectivity = statistics.fmean(consumer_ratios.get(spec.name, [1.0]))
        output_rates[spec.name] = input_rate * selectivity
        inputs = [InputTable(upstream=names[edge.upstream], partitioning=edge.partitioning) for edge in spec.inputs]
        group = graph.group_names[spec.name]
        operators.append(
            OperatorTable(
                name=names[spec.name],
                kind="map" if spec.name in consumer_ratios else "sink",
                inputs=tuple(inputs) or (InputTable(upstream=spec.name, partitioning="forward"),),
                cost_us=max(0.0, round(1e6 * loads[spec.name] / (input_rate or math.inf) - ENGINE_COSTS_US["map"], 3)),
                selectivity=selectivity,
                min_parallelism=bounds[group][0],
                max_parallelism=bounds[group][1],
                initial_parallelism=int(np.clip(detail.parallelism[group], *bounds[group])),
            )
        )
    return tuple(operators)
