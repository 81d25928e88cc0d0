"""Proves from the declared type alone that state values read back as written, without decoding them.

A check tests one column at a time, such as one field of all instances, so no Python code runs per element.
"""

import dataclasses
from collections.abc import Callable, Iterable
from enum import Flag
from functools import reduce
from operator import attrgetter, countOf, iadd, itemgetter
from types import MemberDescriptorType
from typing import Any, Generic

from msgspec import inspect, structs

from streamscale.engine.state.schema import list_union_members
from streamscale.records.tagged_values import SCALAR_TYPES, list_elements

# Receives values that have been encoded, and so have no cycle. True means that each has exactly the declared type at
# every depth, and that msgspec decodes it unchanged. False is inconclusive.
TypeCheck = Callable[[list[Any]], bool]
# The exact Python type of a union member's values, and the check of their content if they have any.
_MemberCheck = tuple[type, TypeCheck | None]

_SCALARS: dict[type, type] = {
    inspect.NoneType: type(None),
    inspect.BoolType: bool,
    inspect.IntType: int,
    inspect.FloatType: float,
    inspect.StrType: str,
    inspect.BytesType: bytes,
}
_SEQUENCES: dict[type, type] = {
    inspect.ListType: list,
    inspect.VarTupleType: tuple,
    inspect.SetType: set,
    inspect.FrozenSetType: frozenset,
}
_CONSTRAINTS = ("gt", "ge", "lt", "le", "multiple_of", "min_length", "max_length", "pattern")
_UNTYPED_TYPES = SCALAR_TYPES | {list, dict}
# Only decoding shows whether a deeper value stays within the recursion limit.
_MAX_UNTYPED_DEPTH = 50


class _UnsupportedTypeError(Exception):
    """The type's values must be decoded and compared."""


def build_type_check(type_info: inspect.Type) -> TypeCheck:
    try:
        return _build_union_check(type_info, ())
    except _UnsupportedTypeError:
        return lambda values: False


def build_flat_check(type_info: inspect.Type) -> Callable[[Any], bool]:
    """Return the TypeCheck for a single value. It is three times as fast, but only conclusive for scalar fields."""
    value_type: Any
    try:
        value_type, check = _build_member_check(type_info, ())
    except _UnsupportedTypeError:
        return lambda value: False
    if check is None:
        return lambda value: type(value) is value_type
    fields = getattr(type_info, "fields", ())
    names, types = [each.name for each in fields], [_SCALARS.get(type(each.type)) for each in fields]
    if isinstance(type_info, inspect.StructType):
        return lambda value: type(value) is value_type and [*map(type, structs.astuple(value))] == types
    if isinstance(type_info, inspect.DataclassType) and value_type.__dictoffset__:
        return lambda value: (
            type(value) is value_type and [*value.__dict__] == names and [*map(type, value.__dict__.values())] == types
        )
    return lambda value: False


def _build_union_check(type_info: inspect.Type, enclosing_classes: tuple[type, ...]) -> TypeCheck:
    members = list_union_members(type_info)
    if any(isinstance(member, inspect.AnyType) for member in members):
        return _check_untyped
    checks = dict(_build_member_check(member, enclosing_classes) for member in members)
    if len(checks) < len(members):
        raise _UnsupportedTypeError
    if len(checks) == 1:
        ((value_type, check),) = checks.items()
        return lambda values: countOf(map(type, values), value_type) == len(values) and (not check or check(values))

    def check_members(values: list[Any]) -> bool:
        types = set(map(type, values))
        return types <= checks.keys() and all(
            check([each for each in values if type(each) is value_type])
            for value_type in types
            if (check := checks[value_type])
        )

    return check_members


def _build_member_check(member: inspect.Type, enclosing_classes: tuple[type, ...]) -> _MemberCheck:
    if any(getattr(member, name, None) is not None for name in _CONSTRAINTS):
        raise _UnsupportedTypeError
    if type(member) in _SCALARS:
        return _SCALARS[type(member)], None
    match member:
        case inspect.EnumType() if not issubclass(member.cls, Flag):
            return member.cls, None
        case inspect.LiteralType() if len(literal_types := set(map(type, member.values))) == 1:
            return literal_types.pop(), frozenset(member.values).issuperset
        case inspect.CollectionType() if type(member) in _SEQUENCES:
            check_items = _build_union_check(member.item_type, enclosing_classes)
            return _SEQUENCES[type(member)], lambda values: check_items(_concatenate(values))
        case inspect.DictType():
            check_keys = _build_union_check(member.key_type, enclosing_classes)
            check_values = _build_union_check(member.value_type, enclosing_classes)
            return (
                dict,
                lambda values: (
                    check_keys(_concatenate(values)) and check_values(_concatenate(map(dict.values, values)))
                ),
            )
        case inspect.TupleType():
            length, check_fields = len(member.item_types), _build_fields_check([*member.item_types], enclosing_classes)
            return tuple, lambda rows: countOf(map(len, rows), length) == len(rows) and check_fields(_concatenate(rows))
        case inspect.StructType() | inspect.DataclassType() | inspect.NamedTupleType():
            return member.cls, _build_instance_check(member, enclosing_classes)
    raise _UnsupportedTypeError


def _build_fields_check(field_types: list[inspect.Type], enclosing_classes: tuple[type, ...]) -> TypeCheck:
    """Return a check of the concatenated fields of tuples or instances."""
    checks = [_build_union_check(each, enclosing_classes) for each in field_types]
    if all(scalar_types := [_SCALARS.get(type(each)) for each in field_types]) and checks:
        return lambda fields: list(map(type, fields)) == scalar_types * (len(fields) // len(checks))
    return lambda fields: all(check(fields[index :: len(checks)]) for index, check in enumerate(checks))


def _build_instance_check(member: Any, enclosing_classes: tuple[type, ...]) -> TypeCheck:
    cls, names = member.cls, [field.name for field in member.fields]
    if not isinstance(cls, type) or cls in enclosing_classes or hasattr(cls, "__post_init__") or not names:
        raise _UnsupportedTypeError
    check_fields = _build_fields_check([field.type for field in member.fields], (*enclosing_classes, cls))
    has_dictionary = bool(cls.__dictoffset__)
    if isinstance(member, inspect.DataclassType):
        _validate_plain_dataclass(cls, names)
    elif has_dictionary or (isinstance(member, inspect.StructType) and member.cls.__struct_config__.omit_defaults):
        raise _UnsupportedTypeError
    get_fields: Any = (itemgetter if has_dictionary else attrgetter)(*names)

    def check_instances(instances: list[Any]) -> bool:
        if has_dictionary:
            instances = list(map(vars, instances))
            if countOf(map(len, instances), len(names)) < len(instances):
                return False
        try:
            if isinstance(member, inspect.StructType):
                return check_fields(_concatenate(map(structs.astuple, instances)))
            rows = map(get_fields, instances)
            return check_fields(_concatenate(rows) if len(names) > 1 else list(rows))
        except (AttributeError, KeyError):  # a deleted field
            return False

    return check_instances


def _validate_plain_dataclass(cls: type, names: list[str]) -> None:
    """Require that an instance consists of its fields, all in slots or all in its dictionary."""
    bases = [base for base in cls.__mro__ if base not in (object, Generic)]
    attributes = {name: value for base in reversed(bases) for name, value in vars(base).items()}
    slot_names = {name for name, value in attributes.items() if type(value) is MemberDescriptorType}
    has_descriptor = any(hasattr(attributes.get(name), "__set__") for name in set(names) - slot_names)
    if (
        not all(dataclasses.is_dataclass(base) and "__dataclass_fields__" in vars(base) for base in bases)
        or slot_names != (set() if cls.__dictoffset__ else set(names))
        or has_descriptor
        or "__getattribute__" in attributes
    ):
        raise _UnsupportedTypeError


def _check_untyped(values: list[Any]) -> bool:
    for _ in range(_MAX_UNTYPED_DEPTH):
        if not (types := set(map(type, values))) <= _UNTYPED_TYPES:
            return False
        if not (values := list_elements(values, types)):
            return True
    return False


def _concatenate(containers: Iterable[Any]) -> list[Any]:
    elements: list[Any] = reduce(iadd, containers, [])
    return elements
