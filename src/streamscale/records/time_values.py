"""The stored form of a datetime or time: ISO 8601 text, the key of its zone, its fold and the name of its offset."""

from contextlib import suppress
from datetime import datetime, time, timezone
from typing import Any
from zoneinfo import ZoneInfo


def encode_time(value: datetime | time) -> list[Any]:
    content = [value.isoformat(), getattr(value.tzinfo, "key", None), value.fold]
    offset = value.utcoffset()
    with suppress(NotImplementedError):  # tzname is optional.
        if not content[1] and offset is not None and value.tzname() not in (None, str(timezone(offset))):
            content.append(value.tzname())
    return content


def decode_time(value_type: type[datetime | time], content: str | list[Any]) -> datetime | time:
    if isinstance(content, str):  # a time of releases up to 0.4
        return value_type.fromisoformat(content)
    text, zone_key, fold, *names = content
    value = value_type.fromisoformat(text)
    if names and (offset := value.utcoffset()) is not None:
        return value.replace(tzinfo=timezone(offset, *names), fold=fold)
    return value.replace(tzinfo=ZoneInfo(zone_key) if zone_key else value.tzinfo, fold=fold)


def is_zone_stored(value: datetime | time) -> bool:
    """Return False if the offset of value's zone varies by rules that encode_time would drop."""
    zone = value.tzinfo
    with suppress(AttributeError, TypeError):  # A zone with rules may not accept None.
        return zone is None or zone.utcoffset(None) is not None or (type(zone) is ZoneInfo and zone.key is not None)
    return False
