"""Pickles and copies records so that no two of them share a mutable object.

With pickle's memo, records that share an object would still share it if, and only if, one worker receives both.
"""

import copyreg
import inspect
import io
import pickle
from typing import Any

import msgspec

from streamscale.records.base_values import convert_subclass
from streamscale.records.tagged_values import SCALAR_TYPES

# Without the memo, a cycle raises ValueError or RecursionError, and CPython raises KeyError from the 48th frozenset.
_PICKLING_ERRORS = (pickle.PicklingError, AttributeError, KeyError, TypeError, ValueError, RecursionError)


class _RecordPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        """Unpickling a Struct calls __post_init__ again, so its fields are restored afterwards."""
        if isinstance(value, int | float | str | bytes) and inspect.isfunction(type(value).__new__):
            return _reduce_scalar(value)
        if not (isinstance(value, msgspec.Struct) and hasattr(value, "__post_init__")):
            return NotImplemented
        if type(value).__reduce__ is not msgspec.Struct.__reduce__:
            return NotImplemented
        return _restore_struct, (type(value), msgspec.structs.asdict(value))


def _reduce_scalar(value: Any) -> Any:
    reduction = value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if type(value) in copyreg.dispatch_table or reduction[0] is not vars(copyreg)["__newobj__"]:
        return NotImplemented
    return _restore_scalar, (convert_subclass(value), *reduction[1]), *reduction[2:]


def _restore_scalar(base_value: Any, scalar_type: Any, *arguments: Any) -> Any:
    """Call __new__, which may return a shared instance, but discard its result if it has converted the value again."""
    scalar = scalar_type.__new__(scalar_type, *arguments)
    result = convert_subclass(scalar)
    is_equal = result == base_value or (result != result and base_value != base_value)  # NaN
    return scalar if is_equal else type(base_value).__new__(scalar_type, base_value)


def _restore_struct(struct_type: type, fields: dict[str, Any]) -> Any:
    """__post_init__ rebuilds the other attributes. They may refer to a field, so an unchanged one is not replaced."""
    containers = {name: value.copy() for name, value in fields.items() if type(value) in (dict, list, set)}
    struct = struct_type(**fields | containers)
    for name, value in fields.items():
        if not _is_unchanged(value, getattr(struct, name)):
            msgspec.structs.force_setattr(struct, name, value)
    return struct


def _is_unchanged(original: Any, current: Any) -> bool:
    try:
        is_container = type(original) is type(current) and type(current) in (dict, list, set)
        return original is current or (is_container and original == current)
    except Exception:  # from any __eq__, as for a list of arrays
        return False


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
        return _pickle_without_memo(value) or _dump_value(value, uses_memo=True)
    except _PICKLING_ERRORS as error:
        raise TypeError(f"cannot pass a record to the next operator: {error}") from error


def _pickle_without_memo(value: Any) -> bytes | None:
    try:
        return _dump_value(value, uses_memo=False)
    except _PICKLING_ERRORS:
        return None


def _dump_value(value: Any, uses_memo: bool) -> bytes:
    stream = io.BytesIO()
    pickler = _RecordPickler(stream, pickle.HIGHEST_PROTOCOL)
    pickler.fast = not uses_memo
    pickler.dump(value)
    return stream.getvalue()
