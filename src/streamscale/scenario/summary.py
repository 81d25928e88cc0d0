"""The few lines that a command prints about a finished run."""

from streamscale.scenario.report import Report, count_violations


def format_summary(report: Report) -> str:
    freshness, rescales = report["freshness"], report["rescales"]
    mean_node_count = report["node_seconds"] / (report["duration_s"] - report["warmup_s"])
    rows = {
        "Machine saving": f"{report['machine_saving']:.1%} (ideal sizing {report['ideal_saving']:.1%}, "
        f"limit at full utilization {report['saving_limit']:.1%})",
        "Equal headroom": f"{report['equal_utilization_saving']:.1%} saved against a static size at the policy's "
        "own utilization",
        "Node seconds": f"{report['node_seconds']:,.0f}",
        "Nodes": f"{mean_node_count:.1f} on average, {report['static_node_count']} if sized for the peak; "
        f"utilization {report['utilization']['mean']:.0%}",
        "Freshness": f"within {freshness['target_s']:g} s for {freshness['worst_job_within_target']:.2%} of the "
        "time in the worst job; "
        f"p99 {freshness['p99_s']:.2f} s, maximum {freshness['max_s']:.2f} s",
        "Rescales": f"{rescales['count']}, and {rescales['migrations']} migrations; "
        f"longest pause {rescales['max_pause_s']:.2f} s",
    }
    if cost := report["cost_per_hour"]:
        rows["Cost per hour"] = (
            f"{cost['total']:,.2f} (nodes {cost['nodes']:,.2f}, control plane {cost['control_plane']:,.2f}, "
            f"store requests {cost['store_requests']:,.2f}); net saving {cost['net_saving']:.1%}"
        )
    if report["faults"]:
        gaps_s = [fault["output_gap_s"] or 0 for fault in report["faults"] if fault["fired_at_s"] is not None]
        over_target_s = max(fault["over_target_s"] or 0 for fault in report["faults"])
        rows["Faults"] = (
            f"{len(gaps_s)} of {len(report['faults'])} fired; the worst cost {over_target_s:.1f} s over the target; "
            f"longest output gap {max(gaps_s, default=0):.1f} s"
        )
    if count_violations(report):
        rows["Check"] = "FAILED: " + ", ".join(
            f"{name} {count}" for name, count in report["violations"].items() if count
        )
    elif report["mode"] == "bench":
        rows["Check"] = f"passed; the output of all {report['events_appended']:,} events equals a sequential run's"
    else:
        rows["Check"] = "passed; a simulation has no output to compare"
    label = "measured" if report["mode"] == "bench" else "simulated"
    title = f"Scenario {report['scenario']}, policy {report['policy']} ({label})"
    return "\n".join([title, *(f"  {name + ':':16}{text}" for name, text in rows.items())])
