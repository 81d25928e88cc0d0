"""Describes how a key is derived, so that a deployment can detect state that was stored under other keys."""

import dis
import hashlib
import inspect
import operator
import re
import site
import sys
from collections.abc import Collection, Iterator
from functools import partial
from itertools import islice
from types import CodeType, FunctionType, MethodType, ModuleType

from streamscale.engine.context import get_context

_MAX_TABLE_ROW_COUNT = 10_000  # Every worker builds the graph.


def describe_key(selector: object) -> str:
    """selector is a field name, a function, or None for a source's default key.

    A function is described by the constants, attributes and operators that it uses, so its name, its variables' names
    and its position do not matter. The constants can be secret, so only their digest is shown.
    """
    if selector is None:
        return "the source's default key"
    tokens = list(_iterate_tokens(selector, set()))
    if len(tokens) == 1 and isinstance(tokens[0], str):
        return f"field {tokens[0]!r}"
    return f"function {hashlib.sha256(repr(tokens).encode()).hexdigest()[:8]}"


def _iterate_tokens(value: object, visited: set[int], names: Collection[object] = ()) -> Iterator[object]:
    """names are the constants and attribute names of the code that uses value. They select its members."""
    match value:
        case str() | bytes() | int() | float():
            yield value
        case re.Pattern():
            yield value.pattern, value.flags
        case operator.itemgetter() | operator.attrgetter():
            yield from value.__reduce__()[1]
        case _ if id(value) not in visited:
            yield from _iterate_member_tokens(value, visited | {id(value)}, names)


def _iterate_member_tokens(value: object, visited: set[int], names: Collection[object]) -> Iterator[object]:
    match value:
        case tuple() | list():
            for item in value:
                yield from _iterate_tokens(item, visited, names)
        case set() | frozenset():
            yield from sorted(_iterate_tokens(list(value), visited), key=repr)
        case dict():
            # A dictionary of settings is accessed by constants. All of a lookup table matters.
            selected = [value[name] for name in names if isinstance(name, str) and name in value]
            yield from _iterate_tokens(
                selected or sorted(islice(value.items(), _MAX_TABLE_ROW_COUNT), key=repr), visited, names
            )
        case partial():
            yield from _iterate_tokens((value.func, value.args, sorted(value.keywords.items())), visited)
        case MethodType(__func__=FunctionType() as function):
            yield from _iterate_tokens(function, visited)
            yield from _iterate_attribute_tokens(value.__self__, visited, _list_names(function.__code__))
        case _ if value is get_context:
            parameters = get_context().parameters
            yield from [parameters[name] for name in names if isinstance(name, str) and name in parameters]
        case FunctionType() if not names or _is_job_code(value):
            cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
            namespace = value.__globals__ | {name: cell.cell_contents for name, cell in cells}
            yield from _iterate_tokens((value.__defaults__, value.__kwdefaults__), visited)
            yield from _iterate_code_tokens(value.__code__, namespace, visited)
        case ModuleType() if not _is_job_code(value) and value.__name__ != "streamscale":
            yield (value.__name__,)
        case _ if not isinstance(value, type) and callable(value) and _is_job_code(value):
            yield from _iterate_tokens(value.__call__, visited)
        case _:
            if callable(value) and not _is_job_code(value):  # A library is only named, so its upgrade changes nothing.
                yield (getattr(value, "__name__", type(value).__name__),)
            yield from _iterate_attribute_tokens(value, visited, names)


def _iterate_attribute_tokens(value: object, visited: set[int], names: Collection[object]) -> Iterator[object]:
    get_attribute = getattr if isinstance(value, ModuleType) else inspect.getattr_static  # No property may run.
    for name in names:
        attribute = get_attribute(value, name, None) if isinstance(name, str) else None
        attribute = attribute.__func__ if isinstance(attribute, staticmethod | classmethod) else attribute
        yield from _iterate_tokens(attribute, visited, names)


def _iterate_code_tokens(code: CodeType, namespace: dict[str, object], visited: set[int]) -> Iterator[object]:
    for instruction in dis.get_instructions(code):
        name, argument = instruction.opname, instruction.argval
        if isinstance(argument, CodeType):
            yield from _iterate_code_tokens(argument, namespace, visited)
        elif instruction.opcode in dis.hasconst or name in ("LOAD_SMALL_INT", "LOAD_ATTR", "LOAD_METHOD"):
            yield from _iterate_tokens(argument, visited)
        elif name in ("LOAD_GLOBAL", "LOAD_DEREF") and argument in namespace:
            yield from _iterate_tokens(namespace[argument], visited, _list_names(code))
        elif name == "LOAD_GLOBAL":
            yield (argument,)
        elif name == "BINARY_OP" and instruction.argrepr != "[]":
            yield (instruction.argrepr,)
        elif name == "COMPARE_OP":
            yield (argument,)


def _list_names(code: CodeType) -> list[object]:
    return [*code.co_names, *code.co_consts]


def _is_job_code(value: object) -> bool:
    """Return whether value, or its class, is defined outside the standard library and installed packages."""
    module_name = getattr(value, "__name__" if isinstance(value, ModuleType) else "__module__", None) or "builtins"
    path = getattr(sys.modules.get(module_name), "__file__", None) or ""
    is_installed = path.startswith((*site.getsitepackages(), site.getusersitepackages()))
    return not is_installed and module_name.partition(".")[0] not in ("streamscale", *sys.stdlib_module_names)
