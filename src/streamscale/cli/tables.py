"""Prints API responses as text tables or as JSON."""

import re
import sys
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from textwrap import indent

import msgspec

from streamscale.autoscaler.decision import Hold
from streamscale.autoscaler.settings import DAY_S, WEEK_S, JobSettings, Period
from streamscale.cluster.api import HistoryEntry, JobDetail, JobStatus, get_autoscaling_mode
from streamscale.time_zones import convert_to_local_s

MISSING = "-"
# Keys and exception messages come from a job's input, which must not be able to control the terminal.
_CONTROL_CHARACTERS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def print_json(value: object) -> None:
    sys.stdout.write(msgspec.json.format(msgspec.json.encode(value).decode()) + "\n")


def print_text(text: str) -> None:
    print(_CONTROL_CHARACTERS.sub(lambda match: f"\\x{ord(match[0]):02x}", text))


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """A header that starts with ">" right-aligns its column. Cells are never truncated."""
    lines = [[header.removeprefix(">") for header in headers], *([str(cell) for cell in row] for row in rows)]
    formats = [
        f"{'>' if header.startswith('>') else '<'}{max(len(line[index]) for line in lines)}"
        for index, header in enumerate(headers)
    ]
    print_text("\n".join("  ".join(map(format, line, formats)).rstrip() for line in lines))


def format_value(value: float | None, format_spec: str, unit: str = "") -> str:
    return MISSING if value is None else f"{value:{format_spec}}{unit}"


def format_bytes(size_bytes: int | None) -> str:
    if size_bytes is None:
        return MISSING
    exponent = min(4, (len(str(size_bytes)) - 1) // 3)
    return f"{size_bytes / 1000**exponent:.4g} {('B', 'kB', 'MB', 'GB', 'TB')[exponent]}"


def format_time(time_s: float, pattern: str = "%Y-%m-%d %H:%M:%S") -> str:
    return datetime.fromtimestamp(time_s, UTC).strftime(pattern)


def print_jobs(statuses: Sequence[JobStatus]) -> None:
    rows = [
        (
            status.name,
            status.backend,
            status.condition,
            status.autoscaling,
            format_value(status.source_rate, ",.0f", "/s"),
            format_value(status.backlog, ","),
            format_value(status.freshness_s, ".1f", " s"),
            status.subtask_count,
            f"{status.reserved_slots:.2f}",
            format_bytes(sum(status.state_bytes.values()) if status.state_bytes else None),
        )
        for status in statuses
    ]
    headers = ("JOB", "BACKEND", "STATE", "AUTOSCALING", ">TRAFFIC", ">BACKLOG", ">FRESHNESS", ">SUBTASKS", ">SLOTS")
    print_table((*headers, ">STATE SIZE"), rows)
    for status in statuses:
        if status.reason:
            print_text(f"\n{status.name} is {status.condition}:\n{indent(status.reason.rstrip(), '  ')}")


def print_explanation(detail: JobDetail) -> None:
    if detail.operators:
        rows = [
            (
                row.operator,
                format_value(row.demand_rate, ",.0f", "/s"),
                format_value(row.true_rate, ",.0f", "/s"),
                format_value(row.utilization, ".0%"),
                row.current_parallelism,
                row.recommended_parallelism,
                format_bytes(detail.status.state_bytes.get(row.operator)),
                row.constraint.replace("_", " ") + (f": {row.detail}" if row.detail else ""),
            )
            for row in detail.operators
        ]
        headers = ("OPERATOR", ">DEMAND", ">TRUE RATE", ">UTILIZATION", ">CURRENT", ">RECOMMENDED", ">STATE SIZE")
        print_table((*headers, "BOUND BY"), rows)
        print_text(f"\nDecision ({detail.decision_action}): {detail.decision_reason}")
    else:
        print_text(f"{detail.status.name} is {detail.status.state} and has no current decision.")
        if detail.status.state == "pending" and detail.status.reason:
            print_text(detail.status.reason)
    if headroom := detail.headroom:
        print_text(f"Headroom: sized for a utilization of {headroom.target_utilization:.0%}. {headroom.reason}")
        print_text(f"Freshness budget: {headroom.over_target_s:.0f} s of {headroom.budget_s:.0f} s a day spent.")
    if detail.spare_reason:
        print_text(f"Spare slots: {detail.spare_reason}")
    print_holds(detail.holds)
    for message in detail.messages:
        print_text(message)
    print_lag_cause(detail)


def print_lag_cause(detail: JobDetail) -> None:
    if detail.lag_cause:
        print_text(f"\nOver its freshness target of {detail.status.freshness_target_s:g} s. {detail.lag_cause}")


def print_holds(holds: Sequence[Hold]) -> None:
    for hold in sorted(holds, key=lambda hold: -hold.slots):
        print_text(
            f"Held: {hold.slots:.1f} {'reserved' if hold.location == 'job' else 'spare'} slots for job {hold.job}, "
            f"after its {hold.incident} at {format_time(hold.incident_time_s)} UTC, "
            f"until {format_time(hold.expiry_time_s)} UTC unless it recurs."
        )


def print_history(entries: Sequence[HistoryEntry]) -> None:
    rows = [
        (
            format_time(entry.time_s),
            entry.action,
            entry.outcome or MISSING,
            format_changes(entry) or MISSING,
            format_value(entry.pause_s, ".2f", " s"),
            format_value(entry.lag_window_s, ".1f", " s"),
            format_value(entry.bytes_moved, ","),
            entry.reason
            + (f" ({entry.outcome_reason.strip().splitlines()[-1]})" if entry.outcome_reason.strip() else ""),
        )
        for entry in entries
    ]
    print_table(("TIME (UTC)", "ACTION", "OUTCOME", "CHANGE", ">PAUSE", ">LAG WINDOW", ">BYTES MOVED", "REASON"), rows)


def format_changes(entry: HistoryEntry) -> str:
    return ", ".join(f"{group} {before}->{after}" for group, (before, after) in entry.changes.items())


def print_settings(settings: JobSettings) -> None:
    rows = [
        ("autoscaling", get_autoscaling_mode(settings)),
        ("policy", settings.policy),
        ("target-utilization", f"{settings.target_utilization:g}" if settings.target_utilization else "automatic"),
        ("freshness-target-s", f"{settings.freshness_target_s:g}"),
        ("slot-quota", format_value(settings.slot_quota, "g")),
        ("priority", settings.priority),
    ]
    for name, bounds in settings.bounds.items():
        rows.append(("bounds", f"{name}={bounds.min_parallelism or ''}:{bounds.max_parallelism or ''}"))
    rows += [
        ("schedule", f"{item.source} {item.min_rate:,.0f}/s, {_format_period(item)}") for item in settings.schedules
    ]
    rows += [("no-scale-down", _format_period(period)) for period in settings.no_scale_down_periods]
    print_table(("SETTING", "VALUE"), rows)


def _format_period(period: Period) -> str:
    if period.repeat_s in (DAY_S, WEEK_S):
        time_format, repetition = ("%H:%M", "daily") if period.repeat_s == DAY_S else ("%a %H:%M", "weekly")
        start, end = (
            format_time(convert_to_local_s(time_s, period.time_zone), time_format)
            for time_s in (period.start_s, period.end_s)
        )
        return f"{start} to {end} {period.time_zone or 'UTC'} {repetition}"
    repetition = f" every {period.repeat_s:g} s" if period.repeat_s else ""
    return f"{format_time(period.start_s)} to {format_time(period.end_s)} UTC{repetition}"
