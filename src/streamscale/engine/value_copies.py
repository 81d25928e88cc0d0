"""Pickles and copies records so that no two of them share a mutable object.

With pickle's memo, records that share an object would still share it if, and only if, one worker receives both.
"""

import io
import pickle
from contextlib import suppress
from typing import Any

import msgspec

from streamscale.engine.exact_reductions import Reduction, has_object_attributes, reduce_exactly
from streamscale.engine.inherited_reductions import reduce_subclass
from streamscale.engine.tagged_values import SCALAR_TYPES

# Without the memo, a cycle raises ValueError or RecursionError, and CPython raises KeyError from the 48th frozenset.
_PICKLING_ERRORS = (pickle.PicklingError, AttributeError, KeyError, TypeError, ValueError, RecursionError)


class _ObjectPickler(pickle.Pickler):
    """Pickles one object with the memo, so that its attributes still refer to its other parts."""

    def reducer_override(self, value: Any) -> Any:
        if type(value) is object:
            raise pickle.PicklingError("a copy of a sentinel would not equal it")
        return reduce_exactly(value) or NotImplemented


class _RecordPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        reduction = reduce_exactly(value)
        return NotImplemented if reduction is None else verify_reduction(value, reduction)


def verify_reduction(value: Any, reduction: Reduction) -> Any:
    """Return the equivalent of reduction that needs no memo, or an inexact one if its attributes cannot be restored."""
    if not has_object_attributes(value):
        return reduction
    with suppress(Exception):  # from any __reduce__ or __setstate__
        _ObjectPickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
        pickle.loads(stream.getvalue())
        return pickle.loads, (stream.getvalue(),)
    # Only the constructor can rebuild an attribute that pickle refuses.
    return (_restore_struct, reduction.arguments) if isinstance(value, msgspec.Struct) else reduce_subclass(value)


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
