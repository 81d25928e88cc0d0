"""Builds and joins NumPy columns without converting any value to the type of its neighbours."""

from collections.abc import Callable, Sequence
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from streamscale.redaction import mark_private

Array = NDArray[Any]

_DTYPES: dict[type, list[type]] = {bool: [np.bool_], int: [np.int64, np.uint64], float: [np.float64]}


class MixedNumbers(np.ndarray[Any, Any]):
    """An object column of ints and floats, as JSON has in 12 and 12.5. Arithmetic keeps each value's type.

    A NumPy function that does not support objects, such as sqrt or bincount, receives it as float64.
    """

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        return _call_with_numbers(getattr(ufunc, method), inputs, options)

    def __array_function__(self, function: Callable[..., Any], types: Any, inputs: Any, options: Any) -> Any:
        return _call_with_numbers(function, inputs, options)


def _call_with_numbers(function: Callable[..., Any], inputs: tuple[Any, ...], options: dict[str, Any]) -> Any:
    def convert_argument(argument: Any, dtype: type) -> Any:
        if type(argument) in (list, tuple):
            return type(argument)(convert_argument(element, dtype) for element in argument)
        return np.asarray(argument, dtype) if isinstance(argument, MixedNumbers) else argument

    def call_function(dtype: type) -> Any:
        converted = {name: convert_argument(each, object if name == "out" else dtype) for name, each in options.items()}
        return function(*convert_argument(inputs, dtype), **converted)

    try:
        result = call_function(object)
    except (TypeError, ArithmeticError, AttributeError):
        result = call_function(np.float64)
    return result.view(MixedNumbers) if isinstance(result, np.ndarray) and result.dtype == object else result


def build_object_array(values: Sequence[Any]) -> Array:
    """Return a one-dimensional object array, even if the values are sequences."""
    return np.fromiter(values, object, len(values))


def build_column(values: ArrayLike) -> Array:
    """Return a fixed-width array if all values have one numeric type and shape, and otherwise an object array."""
    if not isinstance(values, list | tuple) or not values:
        column = np.asanyarray(values) if isinstance(values, MixedNumbers) else np.asarray(values)
        return column.astype(object) if column.dtype.kind in "UT" else column
    elements: Sequence[Any] = values
    while (types := set(map(type, elements))) == {list} and len(set(map(len, elements))) == 1:
        elements = list(chain.from_iterable(elements))
    if len(types) == 1:
        (element_type,) = types
        for dtype in _DTYPES.get(element_type, []):
            try:
                return np.array(values, dtype)
            except OverflowError:
                pass
        is_numpy = issubclass(element_type, np.generic | np.ndarray)
        if is_numpy and len({(element.dtype, element.shape) for element in elements}) == 1:
            return build_column(np.array(values))
    if types and all(issubclass(each, int | float | np.number) for each in types):
        return np.array(values, object).view(MixedNumbers)
    return build_object_array(values)


def concatenate_columns(columns: Sequence[Array]) -> Array:
    """NumPy alone would convert int64 to float64 beside a float column, and bool to int64 beside an int column."""
    if len({(column.dtype.kind, column.shape[1:]) for column in columns}) == 1:
        return np.concatenate(columns)
    return build_column([value for column in columns for value in list_values(column)])


def list_values(column: Array) -> list[Any]:
    """Return the Python value of each row."""
    if column.dtype.kind in "mM" and np.datetime_data(column.dtype)[0] == "ns":
        # tolist would return integers.
        rounded = column.astype(f"{column.dtype.kind}8[us]")
        if not np.array_equal(rounded, column, equal_nan=True):
            raise ValueError(f"a {column.dtype} column has nanoseconds, which a Python value cannot hold")
        column = rounded
    values: list[Any] = column.tolist()
    return values


def convert_exactly(values: ArrayLike, dtype: np.dtype[Any], description: str) -> Array:
    """Return values as dtype. Raise ValueError if one would change, except by rounding to a narrower float."""
    source = np.asarray(build_column(values))
    if source.dtype == dtype:
        return source
    is_float = source.dtype.kind == "f" or (source.dtype == object and np.vectorize(isinstance, "?")(source, float))
    try:
        with np.errstate(invalid="ignore", over="ignore"):
            converted = source.astype(dtype)
            # Either comparison alone misses a case: wraparound, or an integer that float64 rounds.
            is_kept = (converted == source) & (converted.astype(source.dtype) == source)
    except (TypeError, ValueError, OverflowError) as error:
        raise ValueError(
            f"{description} has type {dtype}, which cannot hold a value: {mark_private(str(error))}"
        ) from error
    if dtype.kind == "f":
        is_kept |= is_float & ~np.isinf(converted)
    if not np.all(is_kept):
        value = source.ravel().tolist()[np.argmin(is_kept)]
        value_text = f"{type(value).__name__} {mark_private(repr(value))}"
        raise ValueError(f"{description} has type {dtype}, which cannot hold the {value_text}")
    return converted
