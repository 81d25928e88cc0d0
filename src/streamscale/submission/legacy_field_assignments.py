"""Finds the expressions in a function's source that give a field of its records a value, for legacy_key_signatures."""

import ast
import linecache
from collections.abc import Collection, Iterator, Mapping
from functools import lru_cache
from types import CodeType

# Stands for a field when the whole record is the key.
WHOLE_RECORD = ("record",)


def find_field_expressions(
    code: CodeType, namespace: Mapping[str, object], fields: Collection[object]
) -> list[ast.expr]:
    """Return the expressions that code assigns to one of fields, or to a variable that such an expression reads."""
    nodes = _list_nodes(code)
    assignments = [assignment for node in nodes for assignment in _iterate_assignments(node)]
    expressions = [value for target, value in assignments if _get_field(target, namespace) in fields]
    expressions += [value for node in nodes for field, value in _iterate_members(node, namespace) if field in fields]
    for expression in expressions:  # It grows during the loop.
        variables = {node.id for node in ast.walk(expression) if isinstance(node, ast.Name)}
        for target, value in assignments:
            if isinstance(target, ast.Name) and target.id in variables and value not in expressions:
                expressions.append(value)
    return expressions


@lru_cache(maxsize=16)
def _list_functions(source: str) -> list[ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda]:
    nodes = ast.walk(ast.parse(source))
    return [node for node in nodes if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda)]


def _list_nodes(code: CodeType) -> list[ast.AST]:
    return [
        node
        for function in _list_functions("".join(linecache.getlines(code.co_filename)))
        if [*getattr(function, "decorator_list", ()), function][0].lineno == code.co_firstlineno
        for node in ast.walk(function)
    ]


def _iterate_assignments(node: ast.AST) -> Iterator[tuple[ast.expr, ast.expr]]:
    match node:
        case ast.Assign(targets, value):
            for target in targets:
                yield from _unpack_assignment(target, value)
        case (
            ast.AnnAssign(target, value=ast.expr() as value)
            | ast.AugAssign(target, value=value)
            | ast.NamedExpr(target, value)
            | ast.For(target, value)
            | ast.comprehension(target, value)
        ):
            yield from _unpack_assignment(target, value)


def _unpack_assignment(target: ast.expr, value: ast.expr) -> Iterator[tuple[ast.expr, ast.expr]]:
    if not isinstance(target, ast.Tuple | ast.List):
        yield target, value
        return
    for index, element in enumerate(target.elts):
        items = value.elts if isinstance(value, ast.Tuple) else []
        yield from _unpack_assignment(element, items[index] if len(items) == len(target.elts) else value)


def _iterate_members(node: ast.AST, namespace: Mapping[str, object]) -> Iterator[tuple[object, ast.expr]]:
    """Yield each field of the record that node builds, with its value."""
    match node:
        case ast.Dict(keys, values):
            yield from ((_get_constant(key, namespace), value) for key, value in zip(keys, values, strict=True))
        case ast.Call(function, arguments, keywords):
            record_type = namespace.get(function.id) if isinstance(function, ast.Name) else None
            yield from zip(getattr(record_type, "__match_args__", ()), arguments, strict=False)
            yield from ((keyword.arg, keyword.value) for keyword in keywords)
        case ast.Return(ast.expr() as result) | ast.Yield(ast.expr() as result) | ast.Lambda(body=result):
            yield WHOLE_RECORD, result
            record = result.elt if isinstance(result, ast.ListComp | ast.GeneratorExp) else result
            yield from enumerate(record.elts if isinstance(record, ast.Tuple) else ())
        case ast.YieldFrom(result):
            yield WHOLE_RECORD, result


def _get_field(target: ast.expr, namespace: Mapping[str, object]) -> object:
    if isinstance(target, ast.Subscript):
        return _get_constant(target.slice, namespace)
    return target.attr if isinstance(target, ast.Attribute) else None


def _get_constant(node: ast.expr | None, namespace: Mapping[str, object]) -> object:
    value = namespace.get(node.id) if isinstance(node, ast.Name) else getattr(node, "value", None)
    return value if isinstance(value, str | int) else None
