"""Converts Unix time to the wall-clock time of a named zone. It reads no clock."""

from datetime import datetime
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from streamscale.errors import InvalidInputError


def convert_to_local_s(time_s: float, time_zone: str | None) -> float:
    """Return the Unix time at which a clock in UTC shows what one in time_zone shows at time_s."""
    offset = datetime.fromtimestamp(time_s, load_time_zone(time_zone)).utcoffset() if time_zone else None
    return time_s + offset.total_seconds() if offset else time_s


def load_time_zone(name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError) as error:
        raise InvalidInputError(f"time_zone is {name!r}; expected an IANA name such as Europe/Berlin") from error
