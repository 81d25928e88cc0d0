"""Finds the code that can depend on the order of a mapping. See journal/key-comparison.md.

A table can reach a loop in too many ways to follow, so only what is shown not to depend on an order is exempt.
"""

import ast
import inspect
from collections.abc import Callable, Iterator
from types import FunctionType, MethodType

from streamscale.submission.expression_slices import COPY_FUNCTIONS
from streamscale.submission.function_source import UNKNOWN, FunctionNode, is_job_code

_UNORDERED_FUNCTIONS = (len, sorted, set, frozenset, any, all, bool, isinstance)
# They iterate over their arguments, but not over the elements of those, and return no mapping.
_ITERATING_FUNCTIONS = (enumerate, zip, reversed, list, tuple, iter, range)
_SEQUENCE_NODES = (ast.Constant, ast.Tuple, ast.List, ast.Set, ast.ListComp, ast.SetComp, ast.GeneratorExp)

_Resolver = Callable[[ast.AST], object]


def iterate_lookup_tables(node: ast.AST, resolve: _Resolver) -> Iterator[ast.expr]:
    """Yield the operands of node of which it uses only single entries, or all of them in no order."""
    match node:
        case ast.Subscript(table) | ast.Call(ast.Attribute(table, "get")):
            yield table
        case ast.Compare(_, [ast.In() | ast.NotIn()], [table]):
            yield table
        case ast.Call() if is_unordered_call(node, resolve(node.func)):
            yield from node.args


def is_unordered_call(node: ast.Call, function: object) -> bool:
    keeps_ties = function is sorted and any(keyword.arg == "key" for keyword in node.keywords)
    return any(function is each for each in _UNORDERED_FUNCTIONS) and not keeps_ties


def get_iterated_node(node: ast.expr) -> ast.expr:
    match node:
        case ast.Call(ast.Attribute(mapping, "items" | "keys" | "values")):
            return mapping
    return node


def can_use_unknown_order(function: FunctionNode, resolve: _Resolver) -> bool:
    """Return whether function can depend on the order of a mapping that is known only when it runs."""
    body = [function.body] if isinstance(function, ast.Lambda) else function.body
    nodes = [node for statement in body for node in ast.walk(statement)]
    copying_loops = {node.generators[0] for node in nodes if isinstance(node, ast.DictComp) and _copies_names(node)}

    def is_unknown_iterable(node: ast.expr) -> bool:
        match node := get_iterated_node(node):
            case ast.Name(name) if function.args.vararg and name == function.args.vararg.arg:
                return False
            case ast.Call() if any(resolve(node.func) is each for each in _ITERATING_FUNCTIONS):
                return False
            case ast.Subscript(table) if type(resolve(table)) is dict:  # The order of each value is described.
                return False
        return not isinstance(node, _SEQUENCE_NODES) and resolve(node) is UNKNOWN

    def can_contain_mapping(node: ast.expr) -> bool:
        return not isinstance(resolve(node), str | bytes | int | float | None)

    def can_use_order(node: ast.AST) -> bool:
        match node:
            case ast.For(iter=value) | ast.comprehension(iter=value) | ast.Starred(value) | ast.YieldFrom(value):
                return node not in copying_loops and is_unknown_iterable(value)
            case ast.Assign(targets, value):
                return any(isinstance(each, ast.Tuple | ast.List) for each in targets) and is_unknown_iterable(value)
            case ast.FormattedValue(value) | ast.BinOp(_, ast.Mod(), value) | ast.AugAssign(_, ast.Add(), value):
                return can_contain_mapping(value)
            case ast.Call(ast.Attribute(_, "popitem" | "__iter__")):
                return True
            case ast.Call(ast.Attribute(_, "get" | "update")) if resolve(node.func) is UNKNOWN:
                return False
            case ast.Call():
                callee, operands = resolve(node.func), [*node.args, *(each.value for each in node.keywords)]
                if any(callee is each for each in _ITERATING_FUNCTIONS):
                    return any(map(is_unknown_iterable, operands))
                is_exempt = is_unordered_call(node, callee) or any(callee is each for each in COPY_FUNCTIONS)
                return not (is_exempt or _is_job_function(callee)) and any(map(can_contain_mapping, operands))
        return False

    return any(map(can_use_order, nodes))


def _copies_names(node: ast.DictComp) -> bool:
    """Return whether node is `{name: ... for name, ... in mapping.items()}`, which only passes the order on."""
    match node:
        case ast.DictComp(ast.Name(name), _, [ast.comprehension(ast.Tuple([ast.Name(target), _]), iterable)]):
            return name == target and get_iterated_node(iterable) is not iterable
    return False


def _is_job_function(value: object) -> bool:
    """Its body is examined by itself."""
    wrapped = inspect.getattr_static(value, "__wrapped__", value)  # as by functools.cache
    return isinstance(wrapped, FunctionType | MethodType) and is_job_code(wrapped)
