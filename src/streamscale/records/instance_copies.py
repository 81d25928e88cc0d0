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

# Their constructors restore a pickled value exactly. Those of other libraries can lose an identity, as of a registry.
_COPIED_PACKAGES = frozenset({*sys.stdlib_module_names, "numpy", "pandas"})


def copy_instance(value: Any, copy_struct: Callable[[Any], Any]) -> Any:
    """The copy shares each object that needs such a constructor. copy_struct copies a Struct with __post_init__."""
    pickler = _Pickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL)
    pickler.references, pickler.copy_struct = [], copy_struct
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
    copy_struct: Callable[[Any], Any]

    def reducer_override(self, value: Any) -> Any:
        value_type: type = type(value)
        if isinstance(value, msgspec.Struct) and hasattr(value, "__post_init__"):
            self.references.append(self.copy_struct(value))
        elif _is_shared_type(value_type):
            self.references.append(value)
        elif isinstance(value, np.ma.MaskedArray) and value.hardmask:  # Its reduction omits hardmask.
            return np.ma.MaskedArray.harden_mask, (value.view().soften_mask(),)
        else:
            return NotImplemented
        return _Reference, (len(self.references) - 1,)


class _Unpickler(pickle.Unpickler):
    references: list[Any]

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (__name__, _Reference.__name__):
            return self.references.__getitem__
        return super().find_class(module, name)


@lru_cache(maxsize=1024)
def _is_shared_type(value_type: type) -> bool:
    if value_type is object or issubclass(value_type, BaseException | np.memmap):
        return True
    # The default reduction calls only __new__. Any other may call the class.
    is_default = all(getattr(value_type, name) is getattr(object, name) for name in ("__reduce__", "__reduce_ex__"))
    return any(
        name in vars(base) and isinstance(getattr(base, name), FunctionType)
        for base in value_type.__mro__
        # The generated constructor of a named tuple changes nothing.
        if base.__module__.partition(".")[0] not in _COPIED_PACKAGES and "_field_defaults" not in vars(base)
        for name in (["__new__"] if is_default else ["__new__", "__init__"])
    )
