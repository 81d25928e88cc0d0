"""Finds records that are nested too deeply to be serialized, while the call that created them is still known."""

from typing import Any

from streamscale.records.encoding import encode_json_lines
from streamscale.records.tagged_values import SCALAR_TYPES, decode_tagged, encode_tagged, list_elements
from streamscale.records.value_copies import copy_value

# Every encoder reaches this depth. Beyond it, the limit depends on the types and on the interpreter.
_SAFE_DEPTH = 100
# Stands for the frames and containers that the later encoders have in addition.
_MARGIN_DEPTH = 20
# From this depth on an object is visited once per level, since a cycle would multiply the elements.
_DEDUPLICATED_DEPTH = 4


def find_nesting_errors(values: list[Any], feeds_sink: bool) -> dict[int, Exception]:
    """Return the error of each value that an edge or a sink would fail on for its depth, by index."""
    if not _exceeds_safe_depth(values, follows_cycles=True):
        return {}
    return {
        index: RecursionError("the function's result is nested too deeply to be serialized")
        for index, value in enumerate(values)
        if _exceeds_safe_depth([value], follows_cycles=feeds_sink) and not _is_serializable(value)
    }


def validate_nesting(records: list[Any], feeds_sink: bool) -> list[Any]:
    """Return the records of one call, or raise the error of find_nesting_errors."""
    for record in records:
        if not SCALAR_TYPES.issuperset(map(type, record.values()) if type(record) is dict else (type(record),)):
            for error in find_nesting_errors(records, feeds_sink).values():
                raise error
            break
    return records


def _exceeds_safe_depth(values: list[Any], follows_cycles: bool) -> bool:
    """An edge accepts a cycle, but committed output does not."""
    visited: dict[int, Any] = {}
    for depth in range(_SAFE_DEPTH):
        if not (values := list_elements(values, set(map(type, values)))):
            return False
        if depth >= _DEDUPLICATED_DEPTH:
            distinct = {id(value): value for value in values if id(value) not in visited}
            values = list(distinct.values())
            if not follows_cycles:
                visited |= distinct
    return True


def _is_serializable(value: Any) -> bool:
    for _ in range(_MARGIN_DEPTH):
        value = [value]
    try:
        # The tuple and None select the encoders' recursive paths, as another record of the batch may.
        encode_json_lines([decode_tagged(encode_tagged((copy_value(value),))), None])
    except (RecursionError, TypeError):
        return False
    return True
