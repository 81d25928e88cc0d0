"""Converts a NumPy value, or an instance of a subclass of a standard type, to the equal standard value."""

from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import numpy as np

from streamscale.records.columns import list_values

# datetime precedes date, of which it is a subclass. str(value) would call an overridden method.
_CONVERTERS: dict[type, Callable[[Any], Any]] = {
    **{each: each for each in (dict, list, tuple, set, frozenset, bytearray, Decimal)},
    str: str.__str__,
    int: int.__int__,
    float: float.__float__,
    bytes: bytes.__bytes__,
    UUID: lambda value: UUID(int=value.int),
    datetime: lambda value: datetime.combine(datetime.date(value), datetime.timetz(value)),
    date: lambda value: date(value.year, value.month, value.day),
    time: lambda value: datetime.combine(date.min, value).timetz(),
    timedelta: lambda value: timedelta(value.days, value.seconds, value.microseconds),
}


def convert_numpy_value(value: Any) -> Any:
    if isinstance(value, np.generic | np.ndarray):
        if value.dtype.kind in "mM":
            return list_values(np.expand_dims(value, 0))[0]
        if not isinstance(converted := value.tolist(), np.generic):  # a longdouble stays one
            return converted
    raise TypeError(f"cannot serialize a value of type {type(value).__name__}")


def convert_subclass(value: Any) -> Any:
    name = type(value).__name__
    base_type = next((each for each in _CONVERTERS if isinstance(value, each)), None)
    if base_type is None:
        raise TypeError(f"cannot serialize a value of type {name}")
    converted = _CONVERTERS[base_type](value)
    if base_type in (datetime, timedelta):
        if value != value:  # pandas.NaT
            return None
        if value - converted:
            raise ValueError(f"a {name} has nanoseconds, which a {base_type.__name__} cannot hold; round it first")
    return converted
