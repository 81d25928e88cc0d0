"""Rebuilds the classes of a state value from its untyped form, and applies or detects dropped fields."""

from collections.abc import Collection, Iterable
from copy import copy
from datetime import datetime, time
from itertools import chain, count, repeat
from typing import Any
from uuid import UUID

import msgspec
import numpy as np
from msgspec import inspect

from streamscale.engine.state.field_paths import DICTIONARY_POSITIONS, FieldPath
from streamscale.engine.state.schema import CLASS_TYPES, format_tag, is_positional, list_union_members
from streamscale.protocol.worker import UNDECLARED_FIELDS
from streamscale.records.base_values import convert_numpy_value
from streamscale.records.instance_keys import UntypedKey
from streamscale.records.tagged_values import SCALAR_TYPES, get_attributes
from streamscale.records.time_values import encode_time, is_zone_stored
from streamscale.records.value_copies import pickle_records

_ANY = inspect.AnyType()


class ValueBuilder:
    """Unlike msgspec, it converts no standard value to its declared type, and skips no unknown field."""

    def __init__(self, dropped_paths: Collection[str], builds_classes: bool) -> None:
        self._dropped_paths = set(dropped_paths)
        self._skips_undeclared = UNDECLARED_FIELDS in dropped_paths
        self._builds_classes = builds_classes
        self._enclosing_paths: dict[type, FieldPath] = {}

    def build_value(self, value: Any, type_info: inspect.Type, path: FieldPath) -> Any:
        if type(value) is UntypedKey:
            key = self.build_value(value.value, type_info, path)
            if not self._builds_classes:
                return UntypedKey(key)
            if isinstance(key, dict):
                raise TypeError(f"state {path} has a dictionary key of a class that the state type does not declare")
            return key
        members = list_union_members(type_info)
        member = next((member for member in members if _is_stored_form(value, member)), _ANY)
        if isinstance(member, CLASS_TYPES):
            path = path.append_tag(format_tag(member))
            return (self._build_array if is_positional(member) else self._build_object)(value, member, path)
        match member:
            case inspect.DictType():
                key_path, value_path = map(path.append_element, DICTIONARY_POSITIONS)
                keys = self._build_elements(value, member.key_type, key_path)
                elements = self._build_elements(value.values(), member.value_type, value_path)
                mapping = copy(value)
                mapping.clear()
                mapping.update(dict(zip(keys, elements, strict=True)))
                return mapping
            case inspect.TupleType():
                return type(value)(self._build_positions(value, member.item_types, path))
            case inspect.SetType() | inspect.FrozenSetType() if type(value) is list:
                # Most reads of a set get here, since its order changes. Scalars therefore skip the recursion.
                is_flat = isinstance(member.item_type, inspect.StrType | inspect.IntType | inspect.BytesType)
                elements = value if is_flat else self._build_elements(value, member.item_type, path.append_element())
                if len(set(value if is_flat else map(repr, value))) < len(value):
                    raise TypeError(f"state field {path} is declared as a set, but holds a list with duplicates")
                set_type = set if isinstance(member, inspect.SetType) else frozenset
                return set_type(elements) if self._builds_classes else elements
            case inspect.CollectionType():
                return type(value)(self._build_elements(value, member.item_type, path.append_element()))
            case inspect.EnumType() if self._builds_classes:
                return member.cls(value)
        is_read_as_float = {inspect.FloatType} == {inspect.FloatType, inspect.IntType} & set(map(type, members))
        if is_read_as_float and not self._builds_classes and type(value) is int and float(value) != value:
            raise TypeError(f"state field {path} is declared as float, which cannot hold the stored int {value}")
        return value

    def _build_elements(self, values: Iterable[Any], type_info: inspect.Type, path: FieldPath) -> list[Any]:
        return list(map(self.build_value, values, repeat(type_info), repeat(path)))

    def _build_positions(self, values: Iterable[Any], types: Iterable[inspect.Type], path: FieldPath) -> list[Any]:
        return list(map(self.build_value, values, chain(types, repeat(_ANY)), map(path.append_element, count())))

    def _build_array(self, value: Any, member: Any, path: FieldPath) -> Any:
        tag_count = int(bool(getattr(member, "tag_field", None)))
        if len(value) - tag_count > len(member.fields) and not self._skips_undeclared:
            raise TypeError(f"stored state {path} has more fields than the {len(member.fields)} of its class")
        elements = self._build_positions(value[tag_count:], [field.type for field in member.fields], path)
        fields = {field.name: element for field, element in zip(member.fields, elements, strict=False)}
        return member.cls(**fields) if self._builds_classes else (*value[:tag_count], *elements)

    def _build_object(self, value: dict[Any, Any], member: Any, path: FieldPath) -> Any:
        is_outermost = member.cls not in self._enclosing_paths
        path = self._enclosing_paths.setdefault(member.cls, path)
        types = {field.encode_name: field.type for field in member.fields} | {getattr(member, "tag_field", None): _ANY}
        fields = {}
        for name, element in value.items():
            field_path = path.append_field(name)
            if self._dropped_paths.intersection(field_path) or (self._skips_undeclared and name not in types):
                continue
            if name not in types:
                raise TypeError(
                    f"a key's state has the field {field_path}, which the state type lacks. Declare the field; "
                    f"a later submit or rollback with --drop-state {field_path} can then remove it"
                )
            fields[name] = self.build_value(element, types[name], field_path)
        if is_outermost:
            del self._enclosing_paths[member.cls]
        is_dictionary = isinstance(member, inspect.TypedDictType) or not self._builds_classes
        return fields if is_dictionary else _create_instance(member, fields)


def _is_stored_form(value: Any, member: inspect.Type) -> bool:
    if isinstance(member, inspect.EnumType):
        return any(type(value) is type(each.value) for each in member.cls)
    if not isinstance(member, CLASS_TYPES):
        if isinstance(value, list | tuple | set | frozenset):
            return isinstance(member, inspect.CollectionType | inspect.TupleType)
        return isinstance(value, dict) and isinstance(member, inspect.DictType)
    tag_field, tag = getattr(member, "tag_field", None), getattr(member, "tag", None)
    if is_positional(member):
        return isinstance(value, list | tuple) and (not tag_field or list(value[:1]) == [tag])
    return isinstance(value, dict) and value.get(tag_field, tag) == tag


def _create_instance(member: Any, stored_fields: dict[str, Any]) -> Any:
    fields = {each.name: stored_fields[each.encode_name] for each in member.fields if each.encode_name in stored_fields}
    if isinstance(member, inspect.StructType):
        return member.cls(**fields)
    # Like msgspec, this bypasses __init__, which need not accept every field.
    instance = object.__new__(getattr(member.cls, "__origin__", member.cls))
    for field in member.fields:
        if field.name not in fields and field.required:
            raise TypeError(f"a key's state lacks the field {field.name!r}, which has no default")
        if field.name not in fields:
            has_factory = field.default_factory is not msgspec.NODEFAULT
            fields[field.name] = field.default_factory() if has_factory else field.default
        object.__setattr__(instance, field.name, fields[field.name])
    for hook in ("__post_init__", "__attrs_post_init__"):
        if hasattr(instance, hook):
            getattr(instance, hook)()
    return instance


def find_difference(written: Any, restored: Any, path: str, enclosing_ids: tuple[int, ...] = ()) -> str | None:
    """Describe the first part of written that restored does not reproduce."""
    if isinstance(written, np.generic) and not isinstance(restored, np.generic):
        written = convert_numpy_value(written)
    if type(written) is not type(restored):
        return f"{path} has type {type(written).__name__}, but would be read back as {type(restored).__name__}"
    parts: Iterable[tuple[Any, Any, str]]
    if (attributes := get_attributes(written)) is not None:
        if id(written) in enclosing_ids:
            is_same_cycle = enclosing_ids[enclosing_ids.index(id(written)) + 1] == id(restored)
            return None if is_same_cycle else f"{path} would refer to another {type(written).__name__}"
        enclosing_ids = (*enclosing_ids, id(written), id(restored))
        if undeclared := [name for name in attributes if not hasattr(restored, name)]:
            return f"{path}.{undeclared[0]} is not a field of {type(written).__name__}"
        parts = [(value, getattr(restored, name), f"{path}.{name}") for name, value in attributes.items()]
    elif isinstance(written, tuple) and (undeclared := list(getattr(written, "__dict__", ()))):
        return f"{path}.{undeclared[0]} is not a field of {type(written).__name__}"
    elif isinstance(written, dict | list | tuple) and len(written) == len(restored):
        if isinstance(written, dict):
            written, restored = [*written, *written.values()], [*restored, *restored.values()]
        parts = zip(written, restored, repeat(f"{path}[]"))
    elif isinstance(written, set | frozenset) and len(written) == len(restored):
        elements = {element: element for element in restored}
        parts = [(element, elements[element], f"{path}[]") for element in written if element in elements]
        # NaN, and an instance that is compared by identity, are unequal to their copies.
        parts += zip(sorted(written - restored, key=repr), sorted(restored - written, key=repr), repeat(f"{path}[]"))
    elif isinstance(written, datetime | time) and not is_zone_stored(written):
        return f"{path} has a tzinfo of type {type(written.tzinfo).__name__}; use a ZoneInfo or a fixed offset"
    elif _is_same_value(written, restored):
        return None
    else:
        return f"{path} would be read back as a different {type(written).__name__}"
    return next(filter(None, (find_difference(*part, enclosing_ids) for part in parts)), None)


def _is_same_value(written: Any, restored: Any) -> bool:
    if (type(written) in SCALAR_TYPES or type(written) is UUID) and written == restored:
        return True
    if isinstance(written, datetime | time):
        return encode_time(written) == encode_time(restored)
    # An undeclared attribute can have any type, whose `==` and repr need not show its content.
    try:
        return written is restored or pickle_records([written]) == pickle_records([restored])
    except TypeError:
        return False
