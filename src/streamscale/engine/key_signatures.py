"""Describes how a key is derived, so that a deployment can detect state that was stored under other keys."""

import dis
import hashlib
import operator
from collections.abc import Iterator
from functools import partial
from types import CodeType, FunctionType, MethodType

_LITERAL_TYPES = (str, bytes, int, float)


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


def _iterate_tokens(value: object, visited: set[CodeType]) -> Iterator[object]:
    match value:
        case str() | bytes() | int() | float():
            yield value
        case tuple() | list():
            for item in value:
                yield from _iterate_tokens(item, visited)
        case operator.itemgetter() | operator.attrgetter():
            yield from value.__reduce__()[1]
        case partial():
            yield from _iterate_tokens((value.func, value.args, sorted(value.keywords.items())), visited)
        case MethodType():
            yield from _iterate_tokens(value.__func__, visited)
        case FunctionType() if value.__code__ not in visited:
            visited.add(value.__code__)
            cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
            namespace = value.__globals__ | {name: cell.cell_contents for name, cell in cells}
            yield from _iterate_tokens(value.__defaults__, visited)
            yield from _iterate_code_tokens(value.__code__, namespace, visited)
        case _ if callable(value):
            yield (getattr(value, "__name__", type(value).__name__),)


def _iterate_code_tokens(code: CodeType, namespace: dict[str, object], visited: set[CodeType]) -> Iterator[object]:
    for instruction in dis.get_instructions(code):
        name, argument = instruction.opname, instruction.argval
        if isinstance(argument, CodeType):
            yield from _iterate_code_tokens(argument, namespace, visited)
        elif instruction.opcode in dis.hasconst or name in ("LOAD_SMALL_INT", "LOAD_ATTR", "LOAD_METHOD"):
            yield from _iterate_tokens(argument, visited)
        elif name in ("LOAD_GLOBAL", "LOAD_DEREF"):
            value = namespace.get(argument)
            is_local_function = isinstance(value, FunctionType) and value.__module__ == namespace.get("__name__")
            if is_local_function or isinstance(value, (*_LITERAL_TYPES, tuple, list)):
                yield from _iterate_tokens(value, visited)
            elif name == "LOAD_GLOBAL":  # A library is only named, so that its upgrade changes nothing.
                yield (argument,)
        elif name == "BINARY_OP" and instruction.argrepr != "[]":
            yield (instruction.argrepr,)
