"""Computes the key descriptions that releases 0.3 and 0.4 stored. They are a stored format, and must not change."""

import ast
import dis
import hashlib
import inspect
import operator
import re
import site
import sys
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from types import CellType, CodeType, FunctionType, MethodType, ModuleType

from msgspec.structs import replace

from streamscale.api.connectors import Source
from streamscale.api.context import get_context
from streamscale.api.job import Job
from streamscale.graph.spec import JobGraph, OperatorSpec
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.legacy_field_assignments import WHOLE_RECORD, find_field_expressions

_MAX_TABLE_ROW_COUNT = 10_000  # Stored signatures depend on it.


def rebuild_graph(job: Job, stored_graph: JobGraph) -> JobGraph:
    """Return the graph of stored code. A key that no longer has its stored description equals no other key.

    The code ran with the host's current files and environment, which may not be those of its submission.
    """
    graph, keys = build_job_graph(job), {}
    if any(operator.key_signatures for operator in stored_graph.operators):
        with suppress(Exception):  # The job's objects can raise anything. Its keys then count as changed.
            keys = _describe_operator_keys(job)

    def mark_changed_keys(spec: OperatorSpec) -> OperatorSpec:
        stored, current = stored_graph.operators_by_name.get(spec.name, spec), keys.get(spec.name, set())
        signatures, origins = ({(key[0], key[index]) for key in current} for index in (1, 2))
        if signatures.issuperset(stored.key_signatures) and origins.issuperset(stored.key_origins):
            return spec
        selector = " or ".join(sorted({signature for _, signature in stored.key_signatures}))
        selector += " (with the files and environment of its submission)"
        return replace(spec, keys=tuple(key._replace(selector=selector) for key in spec.keys))

    return JobGraph(tuple(map(mark_changed_keys, graph.operators)), graph.key_group_count)


def _describe_operator_keys(job: Job) -> dict[str, set[tuple[str, str, str]]]:
    keys: dict[str, set[tuple[str, str, str]]] = {}  # source name, signature and origin
    functions: dict[str, list[object]] = {}  # those that built an operator's output, the latest first
    for vertex in job.vertices:
        name, implementation = vertex.spec.name, vertex.implementation
        # Those releases omitted a filter's function and a window's add function.
        builders = vertex.record_builders[:1] if vertex.spec.kind == "window" else vertex.record_builders
        keys[name], functions[name] = set(), [] if vertex.result_kind == "filter" else list(builders)
        if isinstance(implementation, Source):
            keys[name].add((name, describe_key(implementation.key_selector), describe_key_origin(None, ())))
        for input_ in vertex.inputs:
            earlier, selector = functions[input_.upstream], input_.get_keys
            new_key = selector and (describe_key(selector), describe_key_origin(selector, earlier))
            keys[name] |= {(key[0], *(new_key or key[1:])) for key in keys[input_.upstream]}
            functions[name] = [each for each in functions[name] if each not in earlier] + earlier
    return keys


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
    return f"function {_compute_digest(tokens)}"


def describe_key_origin(selector: object, functions: Iterable[object]) -> str:
    """Describe how functions compute the fields that selector reads. The function nearest to selector is the first.

    Other fields do not matter, nor does copying a field unchanged.
    """
    fields = _select_fields(_iterate_tokens(selector, set())) or {WHOLE_RECORD}
    origin: list[object] = []
    for function in functions:
        tokens = list(_iterate_assigned_tokens(function, fields, set()))
        origin += [token for token in tokens if not (isinstance(token, str | int) and token in fields)]
        fields = _select_fields([*fields, *tokens]) or fields
    return f"expression {_compute_digest(origin)}" if origin else "the input's value"


def _select_fields(tokens: Iterable[object]) -> set[object]:
    return {token for token in tokens if isinstance(token, str | int)}


def _compute_digest(tokens: list[object]) -> str:
    return hashlib.sha256(repr(tokens).encode()).hexdigest()[:8]


def _iterate_assigned_tokens(function: object, fields: Collection[object], visited: set[object]) -> Iterator[object]:
    match function:
        case partial(func=wrapped) | MethodType(__func__=wrapped):
            yield from _iterate_assigned_tokens(wrapped, fields, visited)
        case FunctionType() if function not in visited and _is_job_code(function):
            visited.add(function)
            code, namespace = function.__code__, _get_namespace(function)
            yield from _iterate_code_tokens(code, namespace, set(), find_field_expressions(code, namespace, fields))
            for name in (*code.co_names, *code.co_freevars):
                yield from _iterate_assigned_tokens(namespace.get(name), fields, visited)


def _get_namespace(function: FunctionType) -> dict[str, object]:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    return function.__globals__ | {name: cell.cell_contents for name, cell in cells if cell != CellType()}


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
            yield from _iterate_tokens((value.__defaults__, value.__kwdefaults__), visited)
            yield from _iterate_code_tokens(value.__code__, _get_namespace(value), visited)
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


def _iterate_code_tokens(
    code: CodeType, namespace: dict[str, object], visited: set[int], expressions: list[ast.expr] | None = None
) -> Iterator[object]:
    """expressions restricts the tokens to those parts of code."""
    for instruction in dis.get_instructions(code):
        name, argument = instruction.opname, instruction.argval
        if isinstance(argument, CodeType):
            yield from _iterate_code_tokens(argument, namespace, visited, expressions)
        elif expressions is not None and not any(_is_within(instruction, each) for each in expressions):
            continue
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


def _is_within(instruction: dis.Instruction, expression: ast.expr) -> bool:
    line, end_line, column, end_column = (value or 0 for value in instruction.positions or dis.Positions())
    end = expression.end_lineno or 0, expression.end_col_offset or 0
    return (expression.lineno, expression.col_offset) <= (line, column) and (end_line, end_column) <= end


def _list_names(code: CodeType) -> list[object]:
    return [*code.co_names, *code.co_consts]


def _is_job_code(value: object) -> bool:
    """Return whether value, or its class, is defined outside the standard library and installed packages."""
    module_name = getattr(value, "__name__" if isinstance(value, ModuleType) else "__module__", None) or "builtins"
    path = getattr(sys.modules.get(module_name), "__file__", None) or ""
    is_installed = path.startswith((*site.getsitepackages(), site.getusersitepackages()))
    return not is_installed and module_name.partition(".")[0] not in ("streamscale", *sys.stdlib_module_names)
