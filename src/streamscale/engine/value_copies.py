"""Pickles and copies records so that no two of them share a mutable object.

With pickle's memo, records that share an object would still share it if, and only if, one worker receives both.
"""

import io
import pickle
from typing import Any

from streamscale.engine.tagged_values import SCALAR_TYPES

# Without the memo, a cycle raises ValueError or RecursionError, and CPython raises KeyError from the 48th frozenset.
_PICKLING_ERRORS = (pickle.PicklingError, AttributeError, KeyError, TypeError, ValueError, RecursionError)


def copy_value(value: Any) -> Any:
    """Return a copy that shares no mutable part with value."""
    value_type = type(value)
    if value_type is dict:
        for element in value.values():  # for a few fields, a loop is faster than map
            if type(element) not in SCALAR_TYPES:
                break
        else:
            return value.copy()
    return value if value_type in SCALAR_TYPES else pickle.loads(_pickle_value(value))


def pickle_records(records: list[Any]) -> bytes:
    return _pickle_without_memo(records) or _pickle_value(list(map(copy_value, records)))


def _pickle_value(value: Any) -> bytes:
    try:
        return _pickle_without_memo(value) or pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    except _PICKLING_ERRORS as error:
        raise TypeError(f"cannot pass a record to the next operator: {error}") from error


def _pickle_without_memo(value: Any) -> bytes | None:
    stream = io.BytesIO()
    pickler = pickle.Pickler(stream, pickle.HIGHEST_PROTOCOL)
    pickler.fast = True
    try:
        pickler.dump(value)
    except _PICKLING_ERRORS:
        return None
    return stream.getvalue()
