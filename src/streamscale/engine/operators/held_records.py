"""Pickles the records of sort_by_time, joins and tables by field name, since a later version of the job may read them.

Stored pickles name this module's functions create_instance, restore_instance, set_attributes and find_member.
"""

import dataclasses
import inspect
import io
import pickle
import sys
from enum import Enum
from functools import cache, reduce
from typing import Any

import msgspec

from streamscale.records.instance_copies import allocate_struct, get_struct_attributes
from streamscale.records.tagged_values import get_attributes
from streamscale.records.value_copies import RecordPickler

# A class's module, qualified name and fields, and the names of the module's other classes with those fields.
_ClassDescription = tuple[str, str, tuple[str, ...], tuple[str, ...]]
_PICKLE_METHODS = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")
# The modules of public classes, as pickles of release 0.5 and earlier name them.
_MOVED_MODULES = {
    "streamscale.engine.batch": "streamscale.records.batch",
    "streamscale.engine.lazy_column": "streamscale.records.lazy_column",
    "streamscale.engine.connectors.base": "streamscale.api.connectors",
    "streamscale.engine.context": "streamscale.api.context",
}


class _RecordPickler(RecordPickler):
    def reducer_override(self, value: Any) -> Any:
        value_type: type = type(value)
        if (description := _describe_class(value_type)) is None:
            return super().reducer_override(value)
        if isinstance(value, Enum):
            return (find_member, (description, value.name)) if value.name in description[2] else NotImplemented
        if dataclasses.is_dataclass(value):
            # Attributes follow the instance, so that they can refer to it.
            attributes = (get_attributes(value) or {}) | getattr(value, "__dict__", {})
            return restore_instance, (description, {}), attributes, None, None, set_attributes
        fields = {name: getattr(value, name) for name in description[2]}
        if isinstance(value, msgspec.Struct):
            attributes = get_struct_attributes(value)
            return restore_instance, (description, fields), attributes or None, None, None, set_attributes
        return restore_instance, (description, fields), getattr(value, "__dict__", None), None, None, set_attributes


class _RecordUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return super().find_class(_MOVED_MODULES.get(module, module), name)


def encode_held_record(record: Any) -> bytes:
    _RecordPickler(stream := io.BytesIO()).dump(record)
    return stream.getvalue()


def decode_held_record(content: bytes) -> Any:
    return _RecordUnpickler(io.BytesIO(content)).load()


def create_instance(description: _ClassDescription, fields: dict[str, Any]) -> Any:
    """For pickles of release 0.5 and earlier, which omit the attributes that a Struct's __post_init__ sets."""
    instance = restore_instance(description, fields)
    if isinstance(instance, msgspec.Struct) and instance.__struct_config__.dict:
        instance = type(instance)(**(values := msgspec.structs.asdict(instance)))
        set_attributes(instance, values)
    return instance


def restore_instance(description: _ClassDescription, fields: dict[str, Any]) -> Any:
    record_class = _find_class(description)
    names = _list_field_names(record_class) or ()
    added, removed = set(names).difference(description[2]), set(description[2]).difference(names)
    if added and removed:
        raise _build_error(description, f"its field {min(removed)} may have been renamed to {min(added)}")
    values = {name: fields[name] for name in names if name in fields}
    values |= {name: _create_default(record_class, name, description) for name in added}
    if issubclass(record_class, tuple):
        return tuple.__new__(record_class, [values[name] for name in names])
    is_struct = issubclass(record_class, msgspec.Struct)
    instance = allocate_struct(record_class, 0) if is_struct else object.__new__(record_class)
    set_attributes(instance, values)
    return instance


def set_attributes(instance: Any, attributes: dict[str, Any]) -> None:
    for name, value in attributes.items():
        if name in getattr(instance, "__struct_fields__", ()):
            msgspec.structs.force_setattr(instance, name, value)
        elif isinstance(instance, msgspec.Struct):  # object.__setattr__ refuses it.
            getattr(instance, "__dict__", {})[name] = value
        elif hasattr(instance, "__dict__") or hasattr(type(instance), name):  # unless its slot was removed
            object.__setattr__(instance, name, value)


def find_member(description: _ClassDescription, name: str) -> Any:
    members = _find_class(description).__members__
    if name not in members:
        raise _build_error(description, f"its member {name} was removed")
    return members[name]


@cache
def _list_field_names(record_class: Any) -> tuple[str, ...] | None:
    if issubclass(record_class, type):  # The __struct_fields__ of Struct's metaclass is a descriptor.
        return None
    if issubclass(record_class, Enum):
        return tuple(record_class.__members__)
    if dataclasses.is_dataclass(record_class) and record_class.__new__ is object.__new__:
        return tuple(field.name for field in dataclasses.fields(record_class))
    return getattr(record_class, "_fields" if issubclass(record_class, tuple) else "__struct_fields__", None)


@cache
def _describe_class(record_class: type) -> _ClassDescription | None:
    """Return None for a class without named fields, or one that defines how it is pickled."""
    method_modules = {getattr(getattr(record_class, name, None), "__module__", None) for name in _PICKLE_METHODS}
    if (names := _list_field_names(record_class)) is None or not method_modules <= {None, "dataclasses", "enum"}:
        return None
    module = record_class.__module__
    others = tuple(name for name, each in _find_matching_classes(module, names).items() if each is not record_class)
    return module, record_class.__qualname__, names, others


def _find_matching_classes(module: str, field_names: tuple[str, ...]) -> dict[str, type]:
    classes: dict[str, type] = dict(inspect.getmembers_static(sys.modules[module], inspect.isclass))
    return {name: each for name, each in classes.items() if set(_list_field_names(each) or [""]) == set(field_names)}


def _find_class(description: _ClassDescription) -> Any:
    """A class counts as renamed if its module has exactly one new class with the same fields."""
    module, qualified_name, field_names, other_names = description
    __import__(module := _MOVED_MODULES.get(module, module))
    try:
        return reduce(getattr, qualified_name.split("."), sys.modules[module])
    except AttributeError:
        classes = {
            each for name, each in _find_matching_classes(module, field_names).items() if name not in other_names
        }
    if len(classes) != 1:
        raise _build_error(description, "the job's code no longer has that class")
    return classes.pop()


def _create_default(record_class: Any, name: str, description: _ClassDescription) -> Any:
    if issubclass(record_class, tuple):
        if name in (defaults := getattr(record_class, "_field_defaults", {})):
            return defaults[name]
    else:
        list_fields: Any = dataclasses.fields if dataclasses.is_dataclass(record_class) else msgspec.structs.fields
        field = next(each for each in list_fields(record_class) if each.name == name)
        if callable(field.default_factory):
            return field.default_factory()
        if field.default is not dataclasses.MISSING and field.default is not msgspec.NODEFAULT:
            return field.default
    raise _build_error(description, f"its new field {name} has no default")


def _build_error(description: _ClassDescription, cause: str) -> TypeError:
    return TypeError(
        f"a join, table or sort_by_time holds a record of class {description[1]}, but {cause}. The record is kept: "
        "roll back, and then add fields with defaults, remove fields and rename the class in separate versions"
    )
