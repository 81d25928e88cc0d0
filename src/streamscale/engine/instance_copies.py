"""Copies an object with pickle, without calling a constructor of the job, which may change its arguments again."""

import io
import pickle
import sys
from collections.abc import Callable
from functools import lru_cache
from types import FunctionType
from typing import Any

import msgspec
import numpy as np

from streamscale.engine.exact_reductions import reduce_exactly
from streamscale.engine.inherited_reductions import find_standard_base, has_custom_constructor

# Their constructors restore a pickled value exactly. Those of other libraries can lose an identity, as of a registry.
_COPIED_PACKAGES = frozenset({*sys.stdlib_module_names, "numpy", "pandas"})


def copy_instance(value: Any, copy_part: Callable[[Any], Any] | None = None) -> Any:
    """The copy shares each object that needs such a constructor.

    copy_part copies each object that needs reduce_exactly, so that pickle's refusal of an attribute affects no other.
    """
    pickler = _Pickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL)
    pickler.references, pickler.copy_part = [], copy_part
    pickler.dump(value)
    if not pickler.references:
        return pickle.loads(stream.getvalue())
    unpickler = _Unpickler(io.BytesIO(stream.getvalue()))
    unpickler.references = pickler.references
    return unpickler.load()


class _Reference:
    """Marks an index in references. Unlike persistent_id, this costs no Python call for a built-in value."""


class _Pickler(pickle.Pickler):
    references: list[Any]
    copy_part: Callable[[Any], Any] | None

    def reducer_override(self, value: Any) -> Any:
        value_type: type = type(value)
        if _is_shared_type(value_type):
            self.references.append(value)
        elif ((reduction := reduce_exactly(value)) or _has_post_init(value)) and self.copy_part:
            self.references.append(self.copy_part(value))
        else:
            return reduction or NotImplemented
        return _Reference, (len(self.references) - 1,)


class _Unpickler(pickle.Unpickler):
    references: list[Any]

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (__name__, _Reference.__name__):
            return self.references.__getitem__
        return super().find_class(module, name)


def _has_post_init(value: Any) -> bool:
    return isinstance(value, msgspec.Struct) and hasattr(value, "__post_init__")


@lru_cache(maxsize=1024)
def _is_shared_type(value_type: Any) -> bool:
    if value_type is object or issubclass(value_type, BaseException | np.memmap):
        return True
    if find_standard_base(value_type) and not isinstance(value_type.__new__, FunctionType):
        return False  # Without its own __new__, a subclass cannot intern its instances.
    return has_custom_constructor(value_type, _COPIED_PACKAGES)
