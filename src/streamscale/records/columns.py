"""Builds and joins NumPy columns without converting any value to the type of its neighbours."""

import math
from collections.abc import Callable, Sequence
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from streamscale.records.nullable_columns import split_null_rows
from streamscale.redaction import mark_private

Array = NDArray[Any]

_DTYPES: dict[type, list[type]] = {bool: [np.bool_], int: [np.int64, np.uint64], float: [np.float64]}
# On objects, these return an operand instead of a boolean.
_LOGICAL_FUNCTIONS = {"logical_and", "logical_or", "logical_xor", "logical_not"}
# On objects, these do not recognize NaN or an infinity.
_COMPARING_FUNCTIONS = {
    *("maximum", "minimum", "fmax", "fmin", "max", "min", "amax", "amin", "argmax", "argmin", "ptp", "clip"),
    *("sort", "argsort", "lexsort", "partition", "argpartition", "searchsorted", "unique"),
    *("median", "percentile", "quantile", "nan_to_num"),
}


class MixedNumbers(np.ndarray[Any, Any]):
    """An object column of ints and floats, as JSON has in 12 and 12.5. Arithmetic keeps each value's type.

    A NumPy function that does not support objects, such as sqrt or bincount, receives it as float64.
    NumPy gives this class to derived arrays of other dtypes too, as in astype. Those behave like plain arrays.
    """

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        if method != "__call__" or "out" not in options or ufunc.nout > 1:
            return _call_with_numbers(getattr(ufunc, method), ufunc.__name__, inputs, options)
        # A failed attempt with objects must not have changed out, which may be an input too.
        (out,) = options["out"]
        out[...] = _call_with_numbers(ufunc, ufunc.__name__, inputs, options | {"out": (out.copy(),)})
        return out

    def __array_function__(self, function: Callable[..., Any], types: Any, inputs: Any, options: Any) -> Any:
        result = _call_with_numbers(function, function.__name__, inputs, options)
        if function is np.nan_to_num and not options.get("copy", all(inputs[1:2])):
            self[...] = result
        return result

    def argmax(self, *arguments: Any, **options: Any) -> Any:
        return np.argmax(self, *arguments, **options)

    def argmin(self, *arguments: Any, **options: Any) -> Any:
        return np.argmin(self, *arguments, **options)

    def argsort(self, *arguments: Any, **options: Any) -> Any:
        return np.argsort(self, *arguments, **options)

    def round(self, *arguments: Any, **options: Any) -> Any:
        return np.round(self, *arguments, **options)

    def sort(self, axis: Any = -1, *arguments: Any, **options: Any) -> None:
        self[...] = np.take_along_axis(self, self.argsort(axis, *arguments, **options), axis)


def is_mixed_column(value: Any) -> bool:
    return isinstance(value, MixedNumbers) and value.dtype == object


def _call_with_numbers(
    function: Callable[..., Any], name: str, inputs: tuple[Any, ...], options: dict[str, Any]
) -> Any:
    mixed_columns: list[Array] = []

    def convert_argument(argument: Any, dtype: type) -> Any:
        if type(argument) in (list, tuple):
            return type(argument)(convert_argument(element, dtype) for element in argument)
        if is_mixed_column(argument):
            mixed_columns.append(argument)
            return np.asarray(argument, dtype)
        return np.asarray(argument) if isinstance(argument, MixedNumbers) else argument

    def call_function(dtype: type) -> Any:
        converted = {key: convert_argument(each, object if key == "out" else dtype) for key, each in options.items()}
        return function(*convert_argument(inputs, dtype), **converted)

    try:
        result = call_function(bool if name in _LOGICAL_FUNCTIONS else object)
    except (TypeError, ValueError, ArithmeticError, AttributeError):
        result = call_function(np.float64)
    else:
        if name in _COMPARING_FUNCTIONS:
            values = chain.from_iterable(column.flat for column in mixed_columns)  # They may be text by now.
            needs_floats = any(isinstance(each, float) and not math.isfinite(each) for each in values)
        else:  # Python's power of a negative number is complex where NumPy's is NaN.
            needs_floats = name == "power" and complex in set(map(type, np.ravel(result).tolist()))
        if needs_floats:
            result = _restore_integers(call_function(np.float64), result)
    return result.view(MixedNumbers) if isinstance(result, np.ndarray) and result.dtype == object else result


def _restore_integers(float_result: Any, object_result: Any) -> Any:
    """Return float_result, with the elements of object_result that agree with it."""
    if not isinstance(object_result, np.ndarray) or object_result.shape != float_result.shape:
        return float_result
    return np.where(object_result.astype(complex) == float_result, object_result, float_result)


def build_object_array(values: Sequence[Any]) -> Array:
    """Return a one-dimensional object array, even if the values are sequences."""
    return np.fromiter(values, object, len(values))


def build_column(values: ArrayLike) -> Array:
    """Return a fixed-width array if all values have one numeric type and shape, and otherwise an object array."""
    if not isinstance(values, list | tuple) or not values:
        column = np.asanyarray(values)
        if column is not values and column.ndim and column.dtype.kind not in "mM":  # NaT becomes None.
            other_rows, null_rows = split_null_rows(values)
            if null_rows:
                rows = iter(list_values(np.asarray(other_rows)))
                return build_column([null_rows[row] if row in null_rows else next(rows) for row in range(len(column))])
        if type(column) is not np.ndarray and not is_mixed_column(column):
            if np.ma.is_masked(column):
                return build_column(list_values(column))
            column = np.asarray(column)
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
    # The unit of a time column decides the type of its Python values.
    if len({(each.dtype.str if each.dtype.kind in "mM" else each.dtype.kind, each.shape[1:]) for each in columns}) == 1:
        return np.concatenate(columns)
    return build_column([value for column in columns for value in list_values(column)])


def list_values(column: Array) -> list[Any]:
    """Return the Python value of each row."""
    is_time = column.dtype.kind in "mM"
    if is_time and np.datetime_data(column.dtype)[0] in ("ns", "ps", "fs", "as"):
        # tolist would return integers.
        rounded = column.astype(f"{column.dtype.kind}8[us]")
        if not np.array_equal(rounded, column, equal_nan=True):
            raise ValueError(f"a {column.dtype} value has nanoseconds, which a Python value cannot hold")
        column = rounded
    if is_time and int in set(map(type, column.ravel().tolist())):
        raise ValueError(f"a {column.dtype} value is outside the range or units of datetime and timedelta")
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
