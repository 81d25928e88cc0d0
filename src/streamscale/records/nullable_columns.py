"""Separates the nulls of a pandas, PyArrow or Polars column, for which NumPy would convert all integers to floats."""

import sys
from typing import Any

import numpy as np


def split_null_rows(column: Any) -> tuple[Any, dict[int, Any]]:
    """Return column without the rows that are or contain a null, and the Python values of those rows by index."""
    dtype = getattr(column, "dtype", None)
    if isinstance(dtype, np.dtype):  # Its NaN is a value.
        return column, {}
    if hasattr(dtype, "pyarrow_dtype"):
        column = sys.modules["pyarrow"].array(column)
    elif hasattr(dtype, "na_value"):
        is_null = np.asarray(column.isna())
        return column[~is_null], dict.fromkeys(np.flatnonzero(is_null).tolist())
    if not hasattr(type(column), "is_null"):
        return column, {}
    is_arrow = hasattr(column, "to_pylist")
    if column.type.num_fields if is_arrow else column.dtype.is_nested():
        rows = column.to_pylist() if is_arrow else column.to_list()
        null_rows = {index: row for index, row in enumerate(rows) if _contains_null(row)}
    else:
        null_rows = dict.fromkeys(np.flatnonzero(column.is_null()).tolist())
    if null_rows:
        column = column.filter([index not in null_rows for index in range(len(column))])
    return column, null_rows


def _contains_null(value: Any) -> bool:
    if isinstance(value, dict | list | tuple):
        return any(map(_contains_null, value.values() if isinstance(value, dict) else value))
    return value is None
