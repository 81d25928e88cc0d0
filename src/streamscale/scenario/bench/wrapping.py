"""Wraps functions of the product, which therefore needs no code for fault injection or request counting."""

import importlib
import os
import sys
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any

Function = Callable[..., Any]
# Module -> qualified name of a function -> its wrapper.
WrapperTable = dict[str, dict[str, Callable[[Function], Function]]]
_SetAttribute = Callable[[Any, str, Any], None]


def build_preload_environment(function: Callable[[], None], *import_paths: str) -> dict[str, str]:
    """Return the variables with which every Python process first calls function, a global of its module."""
    paths = [os.path.join(os.path.dirname(__file__), "preload"), os.environ.get("PYTHONPATH"), *import_paths]
    return {
        "STREAMSCALE_PRELOAD": f"{function.__module__}:{function.__name__}",
        "PYTHONPATH": os.pathsep.join(filter(None, paths)),
    }


def wrap_modules(table: WrapperTable, set_attribute: _SetAttribute = setattr) -> None:
    for module in list(map(importlib.import_module, table)):
        _wrap_module(module, table, set_attribute)


def wrap_on_import(*tables: WrapperTable) -> None:
    """Wrap each module when it is imported, so that no process imports more than it otherwise would. Call it once."""

    class WrappingLoader(SourceFileLoader):
        def exec_module(self, module: ModuleType) -> None:
            super().exec_module(module)
            for table in tables:
                _wrap_module(module, table, setattr)

    class WrappingFinder:
        def find_spec(self, name: str, path: Sequence[str] | None, _target: object = None) -> ModuleSpec | None:
            if not any(name in table for table in tables) or not (spec := PathFinder.find_spec(name, path)):
                return None
            spec.loader = WrappingLoader(name, spec.origin or "")
            return spec

    sys.meta_path.insert(0, WrappingFinder())


def _wrap_module(module: ModuleType, table: WrapperTable, set_attribute: _SetAttribute) -> None:
    for qualified_name, wrap_function in table.get(module.__name__, {}).items():
        class_name, _, name = qualified_name.rpartition(".")
        owner = getattr(module, class_name) if class_name else module
        set_attribute(owner, name, wrap_function(getattr(owner, name)))
