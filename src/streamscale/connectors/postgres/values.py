"""Encodes records as JSON whose values PostgreSQL parses as its columns' types."""

import json
import math
from datetime import timedelta
from typing import Any

import msgspec


def encode_records(records: list[Any]) -> bytes:
    """Records that JSON preserves need no conversion, and decoding them is faster than inspecting each value."""
    content = msgspec.json.encode(records)
    if rb"\u0000" not in content and msgspec.json.decode(content) == records:
        return content
    values = msgspec.to_builtins(records, builtin_types=(bytes, bytearray, memoryview, timedelta))
    return msgspec.json.encode(_convert_value(values))


def _convert_value(value: Any) -> Any:
    if isinstance(value, str):
        if "\0" in value:
            raise ValueError("a string has a NUL character, which PostgreSQL cannot store as text")
        return value
    if isinstance(value, int):
        return value
    if isinstance(value, float):
        return value if math.isfinite(value) else json.dumps(value)
    if isinstance(value, dict):
        return {_convert_value(name): _convert_value(item) for name, item in value.items()}
    if isinstance(value, list | tuple):
        return [_convert_value(item) for item in value]
    if isinstance(value, timedelta) and value.days < 0:
        # PostgreSQL takes a sign on each field of an ISO 8601 duration, but none before its P.
        return f"P-{(-value).days}DT-{(-value).seconds}.{(-value).microseconds:06}S"
    return f"\\x{value.hex()}" if isinstance(value, bytes | bytearray | memoryview) else value
