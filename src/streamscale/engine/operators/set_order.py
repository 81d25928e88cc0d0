"""Gives the declared sets of a state value one encoding. Their iteration order can change with each decoding."""

import copy
from collections.abc import Callable
from typing import Any

import msgspec
from msgspec import inspect

from streamscale.engine.state.schema import list_union_members

# Returns a value that encodes like its argument, but with a sorted list in place of each set. It changes nothing.
SetSorter = Callable[[Any], Any]


def build_set_sorter(type_info: inspect.Type, enclosing_classes: tuple[type, ...] = ()) -> SetSorter | None:
    """Return None if the type has no set. Any part of a value that does not match the type stays as it is."""
    sorters: dict[type, SetSorter] = {}
    for member in list_union_members(type_info):
        sorters |= _build_member_sorters(member, enclosing_classes)
    return (lambda value: sorters[type(value)](value) if type(value) in sorters else value) if sorters else None


def _build_member_sorters(member: inspect.Type, enclosing_classes: tuple[type, ...]) -> dict[type, SetSorter]:
    match member:
        case inspect.SetType() | inspect.FrozenSetType():
            return {set: _sort_elements, frozenset: _sort_elements}
        case inspect.ListType() if sort_item := build_set_sorter(member.item_type, enclosing_classes):
            return {list: lambda value: list(map(sort_item, value))}
        case inspect.DictType() if sort_value := build_set_sorter(member.value_type, enclosing_classes):
            return {dict: lambda value: dict(zip(value, map(sort_value, value.values()), strict=True))}
        case inspect.DataclassType() | inspect.StructType() if member.cls not in enclosing_classes:
            classes = (*enclosing_classes, member.cls)
            sorters = {each.name: sorter for each in member.fields if (sorter := build_set_sorter(each.type, classes))}
            return {member.cls: lambda value: _sort_fields(value, sorters)} if sorters else {}
    return {}


def _sort_elements(elements: set[Any]) -> Any:
    try:
        return sorted(elements)
    except TypeError:
        return elements


def _sort_fields(instance: Any, sorters: dict[str, SetSorter]) -> Any:
    set_field: Any = msgspec.structs.force_setattr if isinstance(instance, msgspec.Struct) else object.__setattr__
    result = copy.copy(instance)
    for name, sorter in sorters.items():
        if hasattr(instance, name):
            set_field(result, name, sorter(getattr(instance, name)))
    return result
