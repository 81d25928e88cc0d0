"""The command-line form of a job's autoscaling settings."""

import argparse
import re
from datetime import UTC, date, datetime, time, timedelta
from typing import Any

from streamscale.autoscaler.settings import DAY_S, POLICY_NAMES, PRIORITIES, WEEK_S, JobSettings
from streamscale.cli.arguments import parse_assignment, parse_number, parse_positive_count
from streamscale.errors import InvalidInputError
from streamscale.time_zones import load_time_zone

# Any past date serves as the first occurrence of a daily or weekly period.
FIRST_DAILY_DATE = date(2000, 1, 1)
WEEKDAY_NAMES = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
RESETTABLE_SETTINGS = {
    "policy": "policy",
    "target-utilization": "target_utilization",
    "freshness-target-s": "freshness_target_s",
    "slot-quota": "slot_quota",
    "priority": "priority",
    "bounds": "bounds",
    "schedule": "schedules",
    "no-scale-down": "no_scale_down_periods",
}


def add_settings_arguments(parser: argparse.ArgumentParser) -> None:
    defaults = JobSettings()
    group = parser.add_argument_group(
        "autoscaling settings",
        "START and END are both times of day (18:00), which repeat daily, or both ISO 8601 date-times "
        "(2030-05-01T18:00). With weekdays before START ('sat 18:00', 'mon-fri 08:00'), the period repeats weekly. "
        "Times are in --time-zone unless they have an offset (18:00+02:00).",
    )
    group.add_argument("--policy", choices=POLICY_NAMES, help=f"initially {defaults.policy}")
    group.add_argument(
        "--target-utilization",
        type=parse_number,
        metavar="FRACTION",
        help="the busy fraction to size subtasks for; initially chosen by the autoscaler",
    )
    group.add_argument(
        "--freshness-target-s",
        type=parse_number,
        metavar="SECONDS",
        help=f"how far output may trail the source; initially {defaults.freshness_target_s:g}",
    )
    group.add_argument("--slot-quota", type=parse_number, metavar="SLOTS", help="the most slots that the job reserves")
    group.add_argument("--priority", choices=PRIORITIES, help="for the slots of a full cluster; initially normal")
    group.add_argument(
        "--bounds",
        type=_parse_bounds,
        action="append",
        metavar="OPERATOR=MIN:MAX",
        help="override an operator's parallelism bounds; an empty MIN or MAX uses the job file's; repeatable",
    )
    group.add_argument(
        "--schedule",
        nargs=4,
        action="append",
        metavar=("SOURCE", "RATE", "START", "END"),
        help="have capacity for RATE records/s ready throughout a period; repeatable; replaces earlier schedules",
    )
    group.add_argument(
        "--no-scale-down",
        nargs=2,
        action="append",
        metavar=("START", "END"),
        help="a period without scale-down; repeatable; replaces earlier periods",
    )
    group.add_argument(
        "--time-zone", metavar="NAME", help="of the periods in this command, such as Europe/Berlin (default: UTC)"
    )
    group.add_argument("--advisory", action=argparse.BooleanOptionalAction, help="only recommend rescales")


def build_settings_patch(arguments: argparse.Namespace) -> dict[str, Any]:
    """Return the given options as a JSON merge patch of JobSettings."""
    names = ("policy", "target_utilization", "freshness_target_s", "slot_quota", "priority", "advisory")
    patch = {name: value for name in names if (value := getattr(arguments, name)) is not None}
    if arguments.bounds:
        patch["bounds"] = dict(arguments.bounds)
    if arguments.schedule:
        patch["schedules"] = [
            each for values in arguments.schedule for each in _parse_schedules(arguments.time_zone, *values)
        ]
    if arguments.no_scale_down:
        patch["no_scale_down_periods"] = [
            each for values in arguments.no_scale_down for each in _parse_periods(arguments.time_zone, *values)
        ]
    if arguments.time_zone is not None and not (arguments.schedule or arguments.no_scale_down):
        raise InvalidInputError("--time-zone needs --schedule or --no-scale-down in the same command")
    return patch


def build_settings(arguments: argparse.Namespace) -> JobSettings:
    from streamscale.cluster.controller.job_changes import patch_settings

    return patch_settings(JobSettings(), build_settings_patch(arguments))


def _parse_bounds(text: str) -> tuple[str, dict[str, int | None] | None]:
    operator, limits = parse_assignment(text)
    if limits.count(":") != 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not OPERATOR=MIN:MAX")
    lower, upper = (parse_positive_count(limit) if limit else None for limit in limits.split(":"))
    return operator, {"min_parallelism": lower, "max_parallelism": upper} if lower or upper else None


def _parse_schedules(time_zone: str | None, source: str, rate: str, start: str, end: str) -> list[dict[str, object]]:
    try:
        min_rate = parse_number(rate)
    except argparse.ArgumentTypeError as error:
        raise InvalidInputError(f"--schedule: RATE {error}") from error
    return [{"source": source, "min_rate": min_rate, **period} for period in _parse_periods(time_zone, start, end)]


def _parse_periods(time_zone: str | None, start: str, end: str) -> list[dict[str, object]]:
    """Return one period for each weekday of start, or a single one if it has none."""
    (weekdays, start_time), (end_weekdays, end_time) = _split_weekdays(start), _split_weekdays(end)
    if end_weekdays and not len(weekdays) == len(end_weekdays) == 1:
        raise InvalidInputError(f"END {end!r} may have one weekday, and only if START {start!r} has exactly one")
    if not weekdays:
        return [_parse_period(time_zone, start, end)]
    periods: list[dict[str, object]] = []
    for weekday, end_weekday in zip(weekdays, end_weekdays or weekdays, strict=True):
        start_s, is_time_of_day = _parse_time(start_time, time_zone, weekday)
        end_s, is_end_time_of_day = _parse_time(end_time, time_zone, end_weekday)
        if not (is_time_of_day and is_end_time_of_day):
            raise InvalidInputError(f"with a weekday, START {start!r} and END {end!r} must both be times of day")
        max_duration_s = WEEK_S if end_weekdays else DAY_S
        duration_s = (end_s - start_s) % max_duration_s or max_duration_s
        periods.append({"start_s": start_s, "end_s": start_s + duration_s, "repeat_s": WEEK_S, "time_zone": time_zone})
    return periods


def _split_weekdays(text: str) -> tuple[list[int], str]:
    """Split text such as "mon-wed,sat 18:00" into weekdays, of which Monday is 0, and the time."""
    if not (match := re.fullmatch(r"([a-z][a-z, -]*?) *(\d.*)?", text.strip(), re.IGNORECASE)):
        return [], text
    weekdays = set[int]()
    for item in match[1].split(","):
        first, last = map(_parse_weekday, item.split("-", 1) if "-" in item else (item, item))
        weekdays.update((first + offset) % 7 for offset in range((last - first) % 7 + 1))
    return sorted(weekdays), match[2] or "00:00"


def _parse_weekday(text: str) -> int:
    for weekday, name in enumerate(WEEKDAY_NAMES):
        if text.strip().lower() in (name, name[:3]):
            return weekday
    names = ", ".join(name[:3] for name in WEEKDAY_NAMES)
    raise InvalidInputError(f"time {text!r} must be HH:MM, an ISO 8601 date-time, or one of the weekdays {names}")


def _parse_period(time_zone: str | None, start: str, end: str) -> dict[str, object]:
    (start_s, is_daily), (end_s, is_end_daily) = _parse_time(start, time_zone), _parse_time(end, time_zone)
    if is_daily != is_end_daily:
        raise InvalidInputError(f"START {start!r} and END {end!r} must both be times of day, or both be date-times")
    if is_daily:
        if not (duration_s := (end_s - start_s) % DAY_S):
            raise InvalidInputError(
                f"START {start!r} and END {end!r} are the same time of day; for all day, give two periods or date-times"
            )
        return {"start_s": start_s, "end_s": start_s + duration_s, "repeat_s": DAY_S, "time_zone": time_zone}
    if end_s <= start_s:
        raise InvalidInputError(f"END {end!r} is not after START {start!r}")
    return {"start_s": start_s, "end_s": end_s}


def _parse_time(text: str, time_zone: str | None, weekday: int = FIRST_DAILY_DATE.weekday()) -> tuple[float, bool]:
    """Return the Unix time, and whether text is a time of day. That of a time of day is on weekday."""
    first_date = FIRST_DAILY_DATE + timedelta(days=(weekday - FIRST_DAILY_DATE.weekday()) % 7)
    text = f"0{text}" if text[1:2] == ":" else text
    is_daily = text[2:3] == ":"
    try:
        value = datetime.combine(first_date, time.fromisoformat(text)) if is_daily else datetime.fromisoformat(text)
    except ValueError as error:
        raise InvalidInputError(f"time {text!r} must be HH:MM or an ISO 8601 date-time") from error
    if value.tzinfo and time_zone is not None:
        raise InvalidInputError(f"time {text!r} has an offset, so it cannot be combined with --time-zone")
    zone = UTC if time_zone is None else load_time_zone(time_zone)
    return value.replace(tzinfo=value.tzinfo or zone).timestamp(), is_daily
