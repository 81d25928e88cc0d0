"""Reduces an instance to its content and attributes, and restores it without calling a constructor of its class.

A constructor may convert its arguments, so a second call would change the value. A class that defines __reduce__ or
__getnewargs__ describes its own copy. Stored pickles name allocate_instance and fill_instance, which must not move.
"""

import copyreg
import ctypes
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from functools import cached_property, lru_cache
from types import BuiltinFunctionType, FunctionType, MemberDescriptorType
from typing import Any

import msgspec

_REDUCTION_METHODS = ("__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__")
# The arguments of an immutable base's __new__. They call no method that a subclass can override.
_IMMUTABLE_BASES: dict[type, Callable[[Any], tuple[Any, ...]]] = {
    **{each: vars(each)["__getnewargs__"] for each in (int, float, complex, str, bytes, tuple)},
    **{each: lambda value, base=each: base.__reduce__(value)[1] for each in (date, timedelta, Decimal)},
    **{each: lambda value, base=each: base.__reduce_ex__(value, 5)[1] for each in (datetime, time)},
    frozenset: lambda value: (list(frozenset.__iter__(value)),),
}
# The arguments of a mutable base's __init__.
_MUTABLE_BASES: dict[type, Callable[[Any], tuple[Any, ...]]] = {
    list: lambda value: (list.copy(value),),
    set: lambda value: (list(set.__iter__(value)),),
    bytearray: lambda value: (bytes(memoryview(value)),),
    dict: lambda value: (list(dict.items(value)),),
    OrderedDict: lambda value: (list(OrderedDict.items(value)),),
    defaultdict: lambda value: (value.default_factory, list(dict.items(value))),
    deque: lambda value: (list(deque.__iter__(value)), value.maxlen),
}
_BASES = {*_IMMUTABLE_BASES, *_MUTABLE_BASES, Fraction, BaseException}

# msgspec has no __new__ that skips __post_init__.
allocate_struct: Callable[[type, int], Any] = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object, ctypes.c_ssize_t)(
    ("PyType_GenericAlloc", ctypes.pythonapi)
)


def reduce_instance(value: Any) -> Any:
    """Return the result of Pickler.reducer_override."""
    value_type: Any = type(value)
    if (base := find_restored_base(value_type)) is None:
        return NotImplemented
    arguments, content = (), None
    if base in _IMMUTABLE_BASES:
        arguments = _IMMUTABLE_BASES[base](value)
    elif base in _MUTABLE_BASES:
        content = _MUTABLE_BASES[base](value)
    elif base is BaseException:
        content = value.args
    # The state follows the instance, so that it can refer to the instance.
    state = base, content, _get_state(value, base)
    return allocate_instance, (value_type, *arguments), state, None, None, fill_instance


def allocate_instance(instance_type: Any, *arguments: Any) -> Any:
    if issubclass(instance_type, msgspec.Struct):
        return allocate_struct(instance_type, 0)
    methods = (vars(each).get("__new__") for each in instance_type.__mro__)
    return next(each for each in methods if isinstance(each, BuiltinFunctionType))(instance_type, *arguments)


def fill_instance(instance: Any, state: tuple[Any, tuple[Any, ...] | None, Any]) -> None:
    base, content, attributes = state
    if base is OrderedDict and content:  # Its __init__ would call the subclass's __setitem__.
        for key, element in content[0]:
            OrderedDict.__setitem__(instance, key, element)
    elif base is BaseException:
        object.__setattr__(instance, "args", content)
    elif content is not None:
        base.__init__(instance, *content)
    if attributes is None:
        return
    if _has_method(type(instance), "__setstate__") and base is not msgspec.Struct:
        instance.__setstate__(attributes)
        return
    undeclared, slots = attributes if isinstance(attributes, tuple) else (attributes, {})
    if undeclared:
        vars(instance).update(undeclared)
    set_slot = msgspec.structs.force_setattr if base is msgspec.Struct else object.__setattr__
    for name, element in slots.items():
        set_slot(instance, name, element)


def get_struct_attributes(struct: Any) -> dict[str, Any]:
    """Return the attributes that are no fields. The copy computes a cached_property again."""
    return {
        name: value
        for name, value in getattr(struct, "__dict__", {}).items()
        if not isinstance(getattr(type(struct), name, None), cached_property)
    }


@lru_cache(maxsize=1024)
def find_restored_base(value_type: Any) -> type | None:
    """Return the standard type that holds the content of value_type, or None if pickle's own reduction applies."""
    if value_type in copyreg.dispatch_table or issubclass(value_type, Enum | BaseExceptionGroup):
        return None
    # The generated class of a named tuple has a __getnewargs__.
    classes = [each for each in value_type.__mro__ if not _is_standard(each) and "_field_defaults" not in vars(each)]
    if not classes or any(name in vars(each) for each in classes for name in _REDUCTION_METHODS):
        return None
    if issubclass(value_type, msgspec.Struct):
        return msgspec.Struct if hasattr(value_type, "__post_init__") or value_type.__struct_config__.dict else None
    return next((each for each in value_type.__mro__ if each in _BASES), None)


def _is_standard(value_type: type) -> bool:
    if value_type in _BASES or value_type in (object, Counter) or value_type in msgspec.Struct.__mro__:
        return True
    return issubclass(value_type, BaseException) and value_type.__module__.partition(".")[0] in sys.stdlib_module_names


def _has_method(value_type: type, name: str) -> bool:
    return isinstance(getattr(value_type, name, None), FunctionType)


def _get_state(value: Any, base: type) -> Any:
    if base is msgspec.Struct:
        return get_struct_attributes(value), msgspec.structs.asdict(value)
    if base is not BaseException or _has_method(type(value), "__getstate__"):
        return value.__getstate__()
    # Standard exceptions have members, such as errno, and distinguish an unset one from None.
    members = [item for each in type(value).__mro__ for item in vars(each).items()]
    slots = {
        name: getattr(value, name)
        for name, member in members
        if type(member) is MemberDescriptorType and hasattr(value, name)
        if not _is_standard(member.__objclass__) or (getattr(value, name) is not None and name != "obj")
    }
    return vars(value) if _has_method(type(value), "__setstate__") else (vars(value), slots)
