"""Copies and pickles records so that no two of them share a mutable object. See journal/record-copies.md.

With pickle's memo, records that share an object would still share it if, and only if, one worker receives both.
"""

import copyreg
import io
import pickle
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from functools import lru_cache
from itertools import compress, repeat
from types import FunctionType
from typing import Any
from uuid import UUID

import msgspec
import numpy as np
from msgspec.structs import astuple, force_setattr

from streamscale.records.columns import Array
from streamscale.records.instance_copies import allocate_struct, get_struct_attributes, reduce_instance
from streamscale.records.tagged_values import CACHED_VALUE_COUNT, SCALAR_TYPES, list_elements

# A plain object is a sentinel, which a copy would not equal.
IMMUTABLE_TYPES = SCALAR_TYPES | {date, datetime, time, timedelta, Decimal, UUID, object}
# Without the memo, a cycle raises ValueError or RecursionError, and CPython raises KeyError from the 48th frozenset.
_PICKLING_ERRORS = (pickle.PicklingError, AttributeError, KeyError, TypeError, ValueError, RecursionError)
_PICKLING_METHODS = (
    *("__new__", "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__getnewargs__", "__getnewargs_ex__"),
    *("__getattribute__", "__getattr__"),
)
_MAX_DEPTH = 20  # A deeper value may have a cycle.
_MIN_PACKED_COUNT = 8
_PLAIN_CONTAINERS = {dict, list, tuple}  # A copy of a set can have another order.
_EXCLUSIVE_REFERENCE_COUNT = 3  # from its container, a list of its level, and the argument of getrefcount

# Its arguments are the value, the remaining depth, and the IDs of the mutable objects in the enclosing instance.
_Copier = Callable[[Any, int, set[int] | None], Any]


class _NeedsPickleError(Exception):
    """The value has another type than those of _find_copier, a cycle, or two references to one object."""


def _build_copier(copy_by_pickle: Callable[[Any], Any]) -> Callable[[Any], Any]:
    def copy(value: Any) -> Any:
        if type(value) is dict:  # The most common record takes no further call.
            for element in value.values():
                if type(element) not in IMMUTABLE_TYPES:
                    break
            else:
                return value.copy()
        try:
            return _copy_nested(value, _MAX_DEPTH, None)
        except _NeedsPickleError:
            pass
        return copy_by_pickle(value)

    return copy


def _copy_with_shared_parts(value: Any) -> Any:
    pickler = _SharingPickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL)
    pickler.shared = []
    with suppress(Exception):  # from any __reduce__ or __setstate__
        pickler.dump(value)
        unpickler = _SharingUnpickler(io.BytesIO(stream.getvalue()))
        unpickler.shared = pickler.shared
        return unpickler.load()
    return value


# The copy shares no mutable object with the value. It raises TypeError if the value could not cross an exchange.
copy_value = _build_copier(lambda value: pickle.loads(_pickle_value(value)))
# For a forward edge. The copy shares exceptions and the objects that pickle refuses.
copy_result = _build_copier(_copy_with_shared_parts)


def are_exclusive(column: Array) -> bool:
    """Return whether pickle would reproduce the records, and nothing else refers to a mutable object in them.

    A copy would then be indistinguishable. False is inconclusive.
    """
    starts = range(0, len(column), CACHED_VALUE_COUNT)
    return column.base is None and all(_are_exclusive(column[each : each + CACHED_VALUE_COUNT]) for each in starts)


def _are_exclusive(column: Array) -> bool:
    values = column.tolist()
    for _ in range(_MAX_DEPTH):
        if not (container_types := (types := set(map(type, values))) - SCALAR_TYPES):
            return True
        if not {_copy_struct, _copy_dataclass}.issuperset(map(_find_copier, container_types - _PLAIN_CONTAINERS)):
            return False
        if container_types != types:
            values = list(compress(values, map(container_types.__contains__, map(type, values))))
        if max(map(sys.getrefcount, values)) > _EXCLUSIVE_REFERENCE_COUNT:
            return False
        values = list_elements(values, container_types)
    return False


def pickle_records(records: list[Any]) -> bytes:
    return _pickle_without_memo(_pack_instances(records)) or _pickle_value(list(map(copy_value, records)))


def _copy_nested(value: Any, depth: int, seen_ids: set[int] | None) -> Any:
    value_type: type = type(value)
    if value_type in IMMUTABLE_TYPES:
        return value
    if not depth:
        raise _NeedsPickleError
    if value_type is not dict:
        return _find_copier(value_type)(value, depth - 1, seen_ids)
    if seen_ids is not None:
        _add_id(value, seen_ids)
    fields = value.copy()
    for name, element in value.items():  # for a few fields, a loop is faster than map
        if type(element) not in IMMUTABLE_TYPES:
            fields[name] = _copy_nested(element, depth - 1, seen_ids)
    return fields


def _add_id(value: Any, seen_ids: set[int]) -> None:
    if id(value) in seen_ids:
        raise _NeedsPickleError
    seen_ids.add(id(value))


def _copy_collection(value: Any, depth: int, seen_ids: set[int] | None) -> Any:
    if seen_ids is not None and type(value) is not tuple:
        _add_id(value, seen_ids)
    if IMMUTABLE_TYPES.issuperset(map(type, value)):
        return type(value)(value)
    return type(value)([_copy_nested(element, depth, seen_ids) for element in value])


def _copy_dataclass(value: Any, depth: int, seen_ids: set[int] | None) -> Any:
    instance, attributes = object.__new__(type(value)), value.__dict__
    if seen_ids is not None or not IMMUTABLE_TYPES.issuperset(map(type, attributes.values())):
        attributes = _copy_nested(attributes, depth, seen_ids or set())
    instance.__dict__.update(attributes)
    return instance


def _copy_struct(value: Any, depth: int, seen_ids: set[int] | None) -> Any:
    struct, fields = value.__copy__(), astuple(value)  # __copy__ does not call __post_init__
    if seen_ids is not None:
        _add_id(value, seen_ids)
    if not IMMUTABLE_TYPES.issuperset(map(type, fields)):
        seen_ids = seen_ids or set()
        for name, field in zip(value.__struct_fields__, fields, strict=True):
            force_setattr(struct, name, _copy_nested(field, depth, seen_ids))
    return struct


def _refuse_copy(value: Any, depth: int, seen_ids: set[int] | None) -> Any:
    raise _NeedsPickleError


@lru_cache(maxsize=1024)
def _find_copier(value_type: Any) -> _Copier:
    """Return a function whose result equals that of pickle, if there is one."""
    if value_type in (list, tuple, set):
        return _copy_collection
    try:
        pickle.dumps(value_type)
    except _PICKLING_ERRORS:
        return _refuse_copy
    if issubclass(value_type, Enum):
        return lambda value, *_: value
    is_struct = issubclass(value_type, msgspec.Struct)
    bases = [each for each in value_type.__mro__ if each not in msgspec.Struct.__mro__]
    names = (*_PICKLING_METHODS, "__copy__" if is_struct else "__slots__")
    if value_type in copyreg.dispatch_table or any(name in vars(each) for each in bases for name in names):
        return _refuse_copy
    if is_struct:
        return _refuse_copy if value_type.__struct_config__.dict else _copy_struct
    return _copy_dataclass if hasattr(value_type, "__dataclass_fields__") else _refuse_copy


class _Call:
    """Unpickles as the result of function."""

    def __init__(self, function: Callable[..., Any], *arguments: Any) -> None:
        self._reduction = function, arguments

    def __reduce__(self) -> Any:
        return self._reduction


def _pack_instances(records: list[Any]) -> Any:
    """Return a replacement for records of one plain class, whose pickle has the class and its field names once."""
    if len(records) < _MIN_PACKED_COUNT:
        return records
    record_type: type = type(records[0])
    copier = _find_copier(record_type)
    if copier not in (_copy_struct, _copy_dataclass) or len(set(map(type, records))) > 1:
        return records
    if copier is _copy_struct:
        return _Call(_unpack_structs, record_type, list(map(astuple, records)))
    attributes: list[Any] = list(map(vars, records))
    if len(names := set(map(tuple, attributes))) > 1:
        return records
    return _Call(_unpack_dataclasses, record_type, names.pop(), list(map(tuple, map(dict.values, attributes))))


def _unpack_structs(struct_type: Any, rows: list[tuple[Any, ...]]) -> list[Any]:
    names = struct_type.__struct_fields__
    if not hasattr(struct_type, "__post_init__") and struct_type.__match_args__ == names:  # no keyword-only field
        return [struct_type(*row) for row in rows]
    structs = [allocate_struct(struct_type, 0) for _ in rows]
    for name, column in zip(names, zip(*rows, strict=True), strict=True):
        deque(map(force_setattr, structs, repeat(name), column), maxlen=0)
    return structs


def _unpack_dataclasses(instance_type: type, names: tuple[str, ...], rows: list[tuple[Any, ...]]) -> list[Any]:
    instances: list[Any] = list(map(object.__new__, repeat(instance_type, len(rows))))
    deque(map(dict.update, map(vars, instances), map(zip, repeat(names), rows)), maxlen=0)
    return instances


class RecordPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, np.ma.MaskedArray) and value.hardmask:  # Its reduction omits hardmask.
            return np.ma.MaskedArray.harden_mask, (value.view().soften_mask(),)
        return reduce_instance(value)


class _MemolessPickler(RecordPickler):
    def reducer_override(self, value: Any) -> Any:
        attributes = get_struct_attributes(value) if isinstance(value, msgspec.Struct) else None
        if attributes and not IMMUTABLE_TYPES.issuperset(map(type, attributes.values())):
            raise ValueError("an attribute may refer to the object of a field, which needs the memo")
        return RecordPickler.reducer_override(self, value)


class _Reference:
    """Marks an index in shared. Unlike persistent_id, this costs no Python call for a built-in value."""


class _SharingPickler(RecordPickler):
    shared: list[Any]

    def reducer_override(self, value: Any) -> Any:
        if value is _Reference:
            return NotImplemented
        if type(value) is not object and not isinstance(value, type | FunctionType | BaseException | np.memmap):
            with suppress(*_PICKLING_ERRORS):
                if (reduction := super().reducer_override(value)) is not NotImplemented:
                    return reduction
                reduce_value = copyreg.dispatch_table.get(type(value))
                reduction = reduce_value(value) if reduce_value else value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
                if not isinstance(reduction, str):  # which would name a global
                    return reduction
        self.shared.append(value)
        return _Reference, (len(self.shared) - 1,)


class _SharingUnpickler(pickle.Unpickler):
    shared: list[Any]

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (__name__, _Reference.__name__):
            return self.shared.__getitem__
        return super().find_class(module, name)


def _pickle_value(value: Any) -> bytes:
    if content := _pickle_without_memo(value):
        return content
    try:
        RecordPickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
    except _PICKLING_ERRORS as error:
        raise TypeError(f"cannot pass a record to the next operator: {error}") from error
    return stream.getvalue()


def _pickle_without_memo(value: Any) -> bytes | None:
    pickler = _MemolessPickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL)
    pickler.fast = True
    try:
        pickler.dump(value)
    except _PICKLING_ERRORS:
        return None
    return stream.getvalue()
