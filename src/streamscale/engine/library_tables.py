"""Reads the lookup tables of pandas and PyArrow for the comparison of keys, without importing either."""

from typing import Any

TABLE_MODULES = ("pandas", "pyarrow")


def read_table_content(value: Any) -> object:
    """Return the labels and values of a table, column or cell, or None for any other object.

    Data types are omitted, since an upgrade of the library can change them.
    """
    class_names = {base.__name__ for base in type(value).__mro__}
    if "DataFrame" in class_names:
        return value.index, [(name, column.tolist()) for name, column in value.items()]
    if "Series" in class_names:
        return value.index, value.tolist()
    if class_names & {"Index", "ExtensionArray"} and hasattr(value, "tolist"):
        return value.tolist()
    if class_names & {"Table", "RecordBatch"}:
        return list(zip(value.column_names, value.columns, strict=True))
    if class_names & {"Array", "ChunkedArray"}:
        return value.to_pylist()
    return str(value) if class_names & {"Timestamp", "Timedelta", "Period", "Interval"} else None
