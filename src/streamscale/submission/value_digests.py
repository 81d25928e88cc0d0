"""Describes the constants, tables, classes and objects that a job's function refers to, the same in every process."""

import hashlib
import os
import re
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from enum import Enum
from functools import cached_property, partial
from struct import Struct
from types import BuiltinMethodType, CodeType, FunctionType, MethodType, ModuleType
from typing import get_args, get_origin

import numpy as np

from streamscale.submission.function_source import get_member, is_job_code

# The repr of these modules' objects has their whole value. Those of _NAMESPACE_MODULES have it in their attributes.
_VALUE_MODULES = {"datetime", "decimal", "fractions", "ipaddress", "numpy", "operator", "pathlib", "uuid", "zoneinfo"}
_NAMESPACE_MODULES = {"argparse", "string", "types"}
_METHOD_TYPES = (FunctionType, property, cached_property, staticmethod, classmethod)
_DECLARATION_ATTRIBUTES = (
    "__annotations__",
    "__bases__",
    "__match_args__",
    "__members__",
    "__struct_defaults__",
    "__struct_encode_fields__",
)
# __file__ is in another temporary directory at each load.
_IMPORT_DIRECTORY_PATTERN = re.compile(r"/streamscale-\w{8}\b")


def compute_digest(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:12]


class Members(dict[str, object]):
    """Attributes, arguments or settings by name, whose order never matters."""


@dataclass
class MappingOrders:
    """All analyses of one job share it."""

    are_described: bool = False  # if true, a mapping's digest includes its order, except where it is only looked up
    has_mapping: bool = False  # whether one with several entries has been described
    can_be_used: bool = False  # whether analyzed code can depend on the order of a mapping that it does not name


class ValueDescriber:
    """An object of a library is only named, so its upgrade changes nothing."""

    def __init__(self, describe_function: Callable[[FunctionType], object], orders: MappingOrders) -> None:
        self._orders = orders
        self._describe_function = describe_function
        self._digests: dict[int, tuple[object, str]] = {}  # by ID, which stays unique while the value is held

    def describe_value(self, value: object) -> str:
        if value is None or type(value) in (bool, int, float, complex, str, bytes, bytearray, range, slice):
            return _IMPORT_DIRECTORY_PATTERN.sub("", repr(value))
        if id(value) not in self._digests:
            self._digests[id(value)] = (value, "cycle")
            try:
                parts = self._describe_parts(value)
            except Exception as error:  # Its own methods can raise anything, as those of a client before its setup do.
                if isinstance(value, FunctionType) or isinstance(error, RecursionError):
                    raise
                parts = self.describe_value(type(value))
            self._digests[id(value)] = (value, compute_digest(parts))
        return self._digests[id(value)][1]

    def describe_entries(self, value: Mapping[object, object]) -> tuple[object, ...]:
        """Describe value without its own order."""
        describe = self.describe_value
        rows = sorted((describe(key), describe(item)) for key, item in value.items())
        return rows, describe(value.default_factory if isinstance(value, defaultdict) else None)

    def _describe_parts(self, value: object) -> object:
        describe = self.describe_value
        match value:
            case Enum():
                methods = [
                    Members({name: each for name, each in vars(base).items() if isinstance(each, _METHOD_TYPES)})
                    for base in filter(is_job_code, type(value).__mro__)
                ]
                return value.name, describe(value.value), describe(methods)
            case Struct():
                return value.format
            case np.vectorize():
                return describe((value.pyfunc, value.otypes))
            case re.Pattern():
                return value.pattern, value.flags
            case np.ndarray():
                content = (
                    describe(value.tolist()) if value.dtype.hasobject else hashlib.sha256(value.tobytes()).digest()
                )
                return str(value.dtype), value.shape, content
            case tuple() | list() | deque():
                return list(map(describe, value))
            case set() | frozenset():
                return sorted(map(describe, value))
            case Mapping():
                entries = self.describe_entries(value)
                has_order = len(value) > 1 and not (isinstance(value, Members) or value is os.environ)
                self._orders.has_mapping |= has_order
                return (entries, list(map(describe, value))) if has_order and self._orders.are_described else entries
            case partial():
                return describe((value.func, value.args, Members(value.keywords)))
            case MethodType() | BuiltinMethodType():
                return describe((getattr(value, "__func__", value.__name__), value.__self__))
            case property():
                return describe(value.fget)
            case CodeType():
                return value.co_code, value.co_names, describe(value.co_consts)
            case FunctionType() if is_job_code(value):
                return self._describe_function(value), describe(getattr(value, "registry", None))  # of singledispatch
        return self._describe_object(value)

    def _describe_object(self, value: object) -> object:
        describe, module = self.describe_value, str(type(value).__module__).partition(".")[0]
        if isinstance(value, type | ModuleType) and is_job_code(value):
            members = {name: each for name, each in vars(value).items() if callable(each) or not name.endswith("_")}
            return describe([Members(members), *(getattr(value, name, None) for name in _DECLARATION_ATTRIBUTES)])
        if get_origin(value):
            return describe((get_origin(value), get_args(value)))
        if module in ("functools", "builtins") and (
            wrapped := getattr(value, "__wrapped__", getattr(value, "func", None))
        ):
            return describe(wrapped)
        if isinstance(value, type | ModuleType | FunctionType):
            # An upgrade can move it within its package, and a module can lack __module__.
            return str(getattr(value, "__module__", "")).partition(".")[0], value.__name__
        if is_job_code(type(value)) or module in _NAMESPACE_MODULES:
            names = [*getattr(value, "__dict__", ()), *getattr(type(value), "__slots__", ())]
            return describe((type(value), Members({name: get_member(value, name) for name in names})))
        if module in _VALUE_MODULES and " at 0x" not in (text := repr(value)):
            return describe(text)
        return type(value).__name__, getattr(value, "__name__", None) if callable(value) else None
