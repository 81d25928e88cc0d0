"""Copies what a function returns, which may be or contain an object that the function keeps, as in a cache."""

import copy
from contextlib import suppress
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from typing import Any
from uuid import UUID

import msgspec

from streamscale.records.batch import Batch
from streamscale.records.columns import Array, build_object_array
from streamscale.records.instance_copies import copy_instance
from streamscale.records.repeated_objects import RepeatedObjects
from streamscale.records.tagged_values import SCALAR_TYPES

# A plain object is a sentinel, which a copy would not equal.
_IMMUTABLE_TYPES = SCALAR_TYPES | {date, datetime, time, timedelta, Decimal, UUID, object}
# A deeper value may have a cycle, and is pickled as a whole.
_MAX_DEPTH = 20


def copy_result(value: Any) -> Any:
    """Copy value, except for the objects that pickle refuses, or would pass to a constructor of the job again."""
    try:
        return _copy_nested(value, _MAX_DEPTH)
    except RecursionError:
        with suppress(RecursionError):
            return _copy_if_picklable(value, _MAX_DEPTH)
    return value


def copy_result_batch(batch: Batch) -> Batch:
    """Return a batch whose columns are writable, and share no memory or object with anything else."""
    # A loader has a received column. Any other column with the same array is no loader, so it is copied.
    columns = {
        name: column if callable(column) and not isinstance(column, RepeatedObjects) else _copy_column(batch[name])
        for name, column in batch.lazy_columns.items()
    }
    return Batch(batch.keys, batch.times_ms, columns)


def _copy_column(column: Array) -> Array:
    if column.dtype != object or _IMMUTABLE_TYPES.issuperset(map(type, values := column.ravel().tolist())):
        return column.copy()
    return build_object_array(list(map(copy_result, values))).reshape(column.shape).view(type(column))


def _copy_nested(value: Any, remaining_depth: int) -> Any:
    value_type = type(value)
    if not remaining_depth:
        raise RecursionError
    if value_type is dict:
        fields = value.copy()
        for name, element in value.items():
            if type(element) not in _IMMUTABLE_TYPES:
                fields[name] = _copy_nested(element, remaining_depth - 1)
        return fields
    if value_type in _IMMUTABLE_TYPES:
        return value
    if value_type is list or value_type is tuple:
        if _IMMUTABLE_TYPES.issuperset(map(type, value)):
            return value_type(value)
        return value_type([_copy_nested(element, remaining_depth - 1) for element in value])
    # Unpickling calls the constructor of a Struct or an exception, which may change its arguments again.
    if isinstance(value, msgspec.Struct):
        struct = copy.copy(value)
        for name in value.__struct_fields__:
            msgspec.structs.force_setattr(struct, name, _copy_nested(getattr(value, name), remaining_depth - 1))
        if hasattr(value, "__dict__"):
            vars(struct).update(_copy_nested(vars(value), remaining_depth - 1))
        return struct
    return value if isinstance(value, (Enum, BaseException)) else _copy_if_picklable(value, remaining_depth)


def _copy_if_picklable(value: Any, remaining_depth: int) -> Any:
    try:
        return copy_instance(value, lambda struct: _copy_nested(struct, remaining_depth - 1))
    except RecursionError:
        raise
    except Exception:  # from any __reduce__ or __setstate__
        return value
