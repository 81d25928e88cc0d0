"""Print one line for each report.json of `streamscale bench` or `streamscale simulate`, of any release.

Usage: python benchmarks/report_summary.py [--timeline] DIRECTORY...
"""

import argparse
import json
from pathlib import Path
from typing import Any

TIMELINE_POINT_COUNT = 30


def format_summary(report: dict[str, Any]) -> str:
    freshness, rescales = report["freshness"], report["rescales"]
    violations = {name: count for name, count in report["violations"].items() if count}
    over_target_s = (1 - freshness["within_target"]) * (report["duration_s"] - report["warmup_s"])
    return (
        f"{report['node_seconds']:.0f} node s, saving {report['machine_saving']:.1%}, "
        f"peak {report['peak_node_count']} of {report['static_node_count']} nodes; "
        f"late {over_target_s:.1f} s, p99 {freshness['p99_s']:.1f} s, max {freshness['max_s']:.1f} s; "
        f"{rescales['count']} rescales, {rescales['migrations']} migrations, {rescales['reversals']} reversals; "
        f"{report['events_appended']} events, violations {violations}"
    )


def format_timeline(report: dict[str, Any]) -> str:
    """Return the last node count and the largest freshness in each of about TIMELINE_POINT_COUNT periods."""
    samples = [sample for sample in report["timeline"] if sample["t_s"] <= report["duration_s"]]
    step = max(1, len(samples) // TIMELINE_POINT_COUNT)
    periods = [samples[index : index + step] for index in range(0, len(samples), step)]
    node_counts = " ".join(str(period[-1]["node_count"]) for period in periods)
    lags = " ".join(f"{max(sample['freshness_s'] or 0 for sample in period):.0f}" for period in periods)
    return f" nodes {node_counts}\n freshness {lags}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument("--timeline", action="store_true", help="also print the node count and freshness over time")
    arguments = parser.parse_args()
    for directory in arguments.directories:
        report = json.loads((directory / "report.json").read_text())
        print(f"{directory.name}: {format_summary(report)}")
        if arguments.timeline:
            print(format_timeline(report))


if __name__ == "__main__":
    main()
