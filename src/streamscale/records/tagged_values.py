"""MessagePack with extension types for Python's standard value types. Decoding needs no job code.

An instance of the job's own classes is encoded as its fields, and a NumPy value as the equal Python value.
"""

import dataclasses
import gc
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from functools import cache, cached_property, partial
from itertools import chain
from types import MemberDescriptorType
from typing import Any, NamedTuple
from uuid import UUID

import msgspec
import numpy as np

from streamscale.records.base_values import convert_numpy_value, convert_subclass
from streamscale.records.instance_keys import UntypedKey
from streamscale.records.time_values import decode_time, encode_time

SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes})
_PLAIN_TYPES = SCALAR_TYPES | {list, dict}
# So many small values stay in the CPU cache between the passes over them.
CACHED_VALUE_COUNT = 512
_DEFAULT_FACTORIES: dict[Any, Any] = {each.__name__: each for each in (bool, int, float, str, list, set, dict, Counter)}

_encode_plain = msgspec.msgpack.Encoder().encode


class _Extension(NamedTuple):
    code: int  # stored, so it must never change
    get_content: Callable[[Any], Any]
    build_value: Callable[[Any], Any]


def _list_items(mapping: dict[Any, Any]) -> list[list[Any]]:
    return list(map(list, mapping.items()))


_EXTENSIONS: dict[type, _Extension] = {
    tuple: _Extension(1, list, tuple),
    set: _Extension(2, list, set),
    frozenset: _Extension(3, list, frozenset),
    dict: _Extension(4, _list_items, dict),  # only if a key is not a string
    int: _Extension(5, hex, lambda text: int(text, 16)),  # only beyond 64 bits
    bytearray: _Extension(6, bytes, bytearray),
    Decimal: _Extension(7, str, Decimal),
    UUID: _Extension(8, str, UUID),
    date: _Extension(9, date.isoformat, date.fromisoformat),
    time: _Extension(10, encode_time, partial(decode_time, time)),
    datetime: _Extension(11, encode_time, partial(decode_time, datetime)),
    timedelta: _Extension(
        12, lambda value: [value.days, value.seconds, value.microseconds], lambda content: timedelta(*content)
    ),
    Counter: _Extension(13, dict, Counter),
    OrderedDict: _Extension(14, dict, OrderedDict),
    defaultdict: _Extension(
        15,
        lambda value: [value.default_factory.__name__, dict(value)],
        lambda content: defaultdict(_DEFAULT_FACTORIES[content[0]], content[1]),
    ),
    UntypedKey: _Extension(16, lambda key: key.value, UntypedKey),  # only in state
}
STANDARD_TYPES = _PLAIN_TYPES.union(_EXTENSIONS)
_BUILDERS = {extension.code: extension.build_value for extension in _EXTENSIONS.values()}


def _decode_extension(code: int, content: memoryview) -> Any:
    return _BUILDERS[code](decode_tagged(content))


decode_tagged = msgspec.msgpack.Decoder(ext_hook=_decode_extension).decode


def encode_tagged(value: Any, verify_content: Callable[[bytes], None] | None = None) -> bytes:
    """Raise TypeError, naming the type, if a part of value has no encoding.

    verify_content receives the result, unless value consists of MessagePack's own types.
    """
    try:
        content = _encode_plain(value)  # this also refuses a cycle, on which _are_plain would not end
        if _are_plain([value]):
            return content
    except (TypeError, OverflowError):
        pass
    content = _encode_plain(_tag_value(value, is_state=False))
    if verify_content:
        verify_content(content)
    return content


def encode_tagged_state(value: Any) -> bytes:
    """Like encode_tagged, for a reader that has the declared type."""
    return _encode_plain(_tag_value(value, is_state=True))


def _are_plain(values: list[Any]) -> bool:
    """Return whether acyclic values consist of _PLAIN_TYPES at every depth."""
    while not (types := set(map(type, values))) <= SCALAR_TYPES:
        if not types <= _PLAIN_TYPES:
            return False
        values = list_elements(values, types)
    return True


def list_elements(values: list[Any], distinct_types: set[type]) -> list[Any]:
    """Return the elements of those values that are containers. distinct_types are the types of all values.

    It may omit dictionary keys of the exact type str.
    """
    if distinct_types <= _PLAIN_TYPES:
        return gc.get_referents(*values)  # It creates no iterator per container, and so is four times as fast.
    elements: list[Any] = []
    for value_type in sorted(distinct_types - SCALAR_TYPES, key=id):
        containers = values if len(distinct_types) == 1 else [each for each in values if type(each) is value_type]
        for get_elements in _find_element_getters(value_type):
            elements += chain.from_iterable(map(get_elements, containers))
    return elements


def get_attributes(instance: Any) -> dict[str, Any] | None:
    """Return the fields and undeclared attributes of a Struct, dataclass or attrs instance, or None for others."""
    instance_type: type = type(instance)
    if (names := _find_field_names(instance_type)) is None:
        return None
    return {
        name: getattr(instance, name)
        for name in (*names, *_find_slot_names(instance_type), *getattr(instance, "__dict__", ()))
        if not isinstance(getattr(instance_type, name, None), cached_property) and hasattr(instance, name)
    }


@cache
def _find_slot_names(value_type: type) -> list[str]:
    members = (item for base in value_type.__mro__ for item in vars(base).items())
    return [
        name for name, member in members if type(member) is MemberDescriptorType and name != "__msgspec_cached_hash__"
    ]


@cache
def _find_field_names(value_type: Any) -> tuple[str, ...] | None:
    if issubclass(value_type, type):  # The __struct_fields__ of Struct's metaclass is a descriptor.
        return None
    if dataclasses.is_dataclass(value_type):
        return tuple(field.name for field in dataclasses.fields(value_type))
    if hasattr(value_type, "__attrs_attrs__"):
        return tuple(field.name for field in value_type.__attrs_attrs__)
    return getattr(value_type, "__struct_fields__", None)


@cache
def _find_element_getters(value_type: Any) -> list[Callable[[Any], Iterable[Any]]]:
    if issubclass(value_type, dict):
        return [iter, dict.values]
    if issubclass(value_type, list | tuple | set | frozenset):
        return [iter]
    if _find_field_names(value_type) is None:
        return []
    if issubclass(value_type, msgspec.Struct):
        if not value_type.__struct_config__.dict:
            return [msgspec.structs.astuple]
    elif not hasattr(value_type, "__slots__"):
        return [lambda value: value.__dict__.values()]
    return [lambda value: (get_attributes(value) or {}).values()]


def _tag_value(value: Any, is_state: bool) -> Any:
    """Return value with an extension in place of each part that MessagePack would change."""
    value_type = type(value)
    if value_type in SCALAR_TYPES and (value_type is not int or -(2**63) <= value < 2**64):
        return value
    if value_type is list:
        return [_tag_value(element, is_state) for element in value]
    if value_type is dict and all(type(key) is str for key in value):
        return {key: _tag_value(element, is_state) for key, element in value.items()}
    extension = _EXTENSIONS.get(value_type)
    if extension is None or (value_type is defaultdict and value.default_factory not in _DEFAULT_FACTORIES.values()):
        return _tag_value(_convert_to_standard_type(value, is_state), is_state)
    if value_type in (set, frozenset, dict) and (instance := _find_instance(value)) is not None:
        # The dictionary of an instance's fields is not hashable.
        if value_type is not dict:
            return _tag_value(list(value), is_state)
        if not is_state:
            raise TypeError(f"cannot serialize a dictionary key of type {type(instance).__name__}; use a tuple")
        value = {UntypedKey(key): element for key, element in value.items()}
    return msgspec.msgpack.Ext(extension.code, _encode_plain(_tag_value(extension.get_content(value), is_state)))


def _find_instance(keys: Iterable[Any]) -> Any:
    """Return the first Struct, dataclass or attrs instance in or among hashable keys, or None."""
    for key in keys:
        key_type: type = type(key)
        if _find_field_names(key_type) is not None:
            return key
        if isinstance(key, tuple | frozenset) and (instance := _find_instance(key)) is not None:
            return instance
    return None


def _convert_to_standard_type(value: Any, is_state: bool) -> Any:
    value_type: type = type(value)
    if isinstance(value, np.generic | np.ndarray):
        return convert_numpy_value(value)
    if isinstance(value, Enum):
        return value.value
    if isinstance(value, memoryview):
        return bytes(value)
    if isinstance(value, msgspec.Struct):
        return _convert_struct(value, is_state)
    if (names := _find_field_names(value_type)) is not None:
        fields = {name: getattr(value, name, msgspec.UNSET) for name in names}
        return {name: field for name, field in fields.items() if field is not msgspec.UNSET}
    return convert_subclass(value)


def _convert_struct(value: Any, is_state: bool) -> Any:
    config = value.__struct_config__
    fields = {config.tag_field: config.tag} if config.tag_field else {}
    fields.update(zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True))
    if config.array_like:
        return list(fields.values())
    if is_state:  # A later version of the class may have other defaults.
        return {name: field for name, field in fields.items() if field is not msgspec.UNSET}
    # msgspec decides which fields omit_defaults and UNSET leave out.
    return {name: fields[name] for name in msgspec.to_builtins(value, enc_hook=lambda _: None)}
