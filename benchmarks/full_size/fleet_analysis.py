"""Prints the cores that each role used during a fleet's run, which has no other trace than the hosts' samples."""

import json

import numpy as np

from benchmarks.full_size.analysis import group_rows, print_table
from benchmarks.full_size.host_sampling import PROCESS_ROLES
from benchmarks.full_size.trace_archive import read_tables

ROW_COUNT = 21
COLUMNS = (*PROCESS_ROLES, "steal")


def print_fleet_analysis(options):
    report = json.loads(next(options.directory.rglob("report.json")).read_text())
    hosts = group_rows(read_tables(options.directory)["host"], "host").values()
    edges_s, rows = np.linspace(0, report["duration_s"], ROW_COUNT + 1), []
    cores = {
        name: sum(
            np.diff(np.interp(report["start_time_s"] + edges_s, each.time_s, each[f"{name}_s"])) for each in hosts
        )
        / np.diff(edges_s)
        for name in COLUMNS
    }
    for index in range(ROW_COUNT):
        points = [each for each in report["timeline"] if edges_s[index] <= each["t_s"] <= edges_s[index + 1]]
        rows.append(
            [
                f"{edges_s[index]:.0f}",
                f"{np.mean([each['source_rate'] for each in points]):,.0f}",
                f"{np.mean([each['node_count'] for each in points]):.1f}",
                f"{max(each['freshness_s'] for each in points):.1f}",
                *(f"{cores[name][index]:.2f}" for name in COLUMNS),
            ]
        )
    print_table(["From", "Input/s", "Nodes", "Worst freshness", *(f"Cores: {name}" for name in COLUMNS)], rows)
    mean_node_count = report["node_seconds"] / (report["duration_s"] - report["warmup_s"])
    print(f"\nMean nodes: {mean_node_count:.1f} of {report['static_node_count']}")
    for key in ("freshness", "rescales", "violations"):
        print(f"{key}: {json.dumps(report[key])}")
