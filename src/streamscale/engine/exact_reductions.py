"""Reduces, for pickle, the objects whose own reduction would omit attributes or convert their values again.

Stored pickles name this module's function create_struct, which must not move.
"""

import ctypes
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import msgspec

from streamscale.engine.inherited_reductions import reduce_subclass
from streamscale.engine.tagged_values import SCALAR_TYPES

# msgspec allocates a Struct in the same way, but offers no call that omits __post_init__. This is in the stable ABI.
_allocate_object = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object, ctypes.c_ssize_t)(
    ("PyType_GenericAlloc", ctypes.pythonapi)
)


class Reduction(NamedTuple):
    """The result of __reduce__."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    state: Any = None
    list_items: Iterator[Any] | None = None
    dict_items: Iterator[Any] | None = None


def reduce_exactly(value: Any) -> Reduction | None:
    """Return None if the class's own reduction applies."""
    if isinstance(value, msgspec.Struct):
        attributes = getattr(value, "__dict__", None) or None
        if (attributes or hasattr(value, "__post_init__")) and type(value).__reduce__ is msgspec.Struct.__reduce__:
            return Reduction(create_struct, (type(value), msgspec.structs.asdict(value)), attributes)
    elif parts := reduce_subclass(value):
        # Some bases, such as Decimal and Counter, omit the attributes of a subclass.
        reduction = Reduction(*parts)
        value_type: Any = type(value)
        has_own_state = hasattr(value_type, "__setstate__") or value_type.__getstate__ is not object.__getstate__
        if reduction.state is None and not has_own_state:
            return reduction._replace(state=getattr(value, "__dict__", None) or None)
        return reduction
    return None


def has_object_attributes(value: Any) -> bool:
    """Unlike a scalar, such an attribute can refer to another part of value, or be refused by pickle."""
    return not SCALAR_TYPES.issuperset(map(type, getattr(value, "__dict__", {}).values()))


def create_struct(struct_type: type[msgspec.Struct], fields: dict[str, Any]) -> Any:
    """Create a Struct from all of its fields, without calling __post_init__."""
    struct = _allocate_object(struct_type, 0)
    for name in struct_type.__struct_fields__:
        msgspec.structs.force_setattr(struct, name, fields[name])
    return struct
