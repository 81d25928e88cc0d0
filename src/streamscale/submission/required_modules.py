"""Finds the installed modules without which a job would fail on a node."""

import ast
import importlib.util
import sys
from collections.abc import Collection, Iterator
from contextlib import suppress
from importlib.machinery import PathFinder
from pathlib import PurePosixPath

from streamscale.protocol.worker import JobProgram


def list_required_modules(program: JobProgram, loaded_paths: Collection[str]) -> set[str]:
    """Return the top-level names that are imported outside of any `if` or `try`.

    Those count that the job file imports anywhere, and that the shipped files in loaded_paths import as they load.
    A shipped package's other imports may be for code that the job does not use.
    """
    names = set(_iterate_imports(ast.parse(program.source_code), enters_functions=True))
    for path in program.files.keys() & loaded_paths:
        with suppress(SyntaxError, ValueError):
            names.update(_iterate_imports(ast.parse(program.files[path]), enters_functions=False))
    shipped_names = {PurePosixPath(path).parts[0].removesuffix(".py") for path in program.files}
    return names - shipped_names - sys.stdlib_module_names - {"streamscale", "__main__"}


def find_missing_modules(names: list[str], directories: list[str]) -> list[str]:
    """Return the top-level modules that neither directories nor this Python have. None of them is imported."""

    def has_module(name: str) -> bool:
        return name in sys.modules or bool(PathFinder.find_spec(name, directories) or importlib.util.find_spec(name))

    importlib.invalidate_caches()
    return [name for name in names if not (name.isidentifier() and has_module(name))]


def _iterate_imports(node: ast.AST, enters_functions: bool) -> Iterator[str]:
    for child in getattr(node, "body", ()):
        match child:
            case ast.Import(aliases):
                yield from (alias.name.partition(".")[0] for alias in aliases)
            case ast.ImportFrom(str(module), level=0):
                yield module.partition(".")[0]
            case ast.ClassDef():
                yield from _iterate_imports(child, enters_functions)
            case ast.FunctionDef() | ast.AsyncFunctionDef() if enters_functions:
                yield from _iterate_imports(child, enters_functions)
