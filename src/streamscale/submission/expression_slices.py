"""Describes how an expression computes some parts of its value.

Only what is known not to affect those parts is left out. Any other syntax is described in full.
"""

import ast
import copy
import dataclasses
import inspect
import os
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import NamedTuple, is_typeddict

import msgspec

from streamscale.api.context import get_context
from streamscale.records.batch import Batch
from streamscale.submission.field_paths import (
    EACH,
    NOTHING,
    WHOLE,
    FieldPath,
    FieldPaths,
    list_fields,
    merge_paths,
    prefix_paths,
    select_paths,
)
from streamscale.submission.function_source import UNKNOWN, find_function_node, get_member, list_record_methods
from streamscale.submission.value_digests import Members, ValueDescriber, compute_digest

# They return their argument or receiver, with the fields that keywords name replaced.
COPY_FUNCTIONS = (dict, copy.copy, copy.deepcopy, dataclasses.replace, msgspec.structs.replace)
_COPY_METHODS = ("copy", "_replace", "with_columns")
_ROW_SELECTION_METHODS = ("take", "repeat", "select")  # of Batch
_IGNORED_SYNTAX = ("ctx", "annotation", "returns", "type_comment", "kind")


class Access(NamedTuple):
    """Describes a part of a variable, unchanged. Any other description is a digest or a constant's text."""

    variable: int  # parameters come first
    path: FieldPath = ()


Description = Access | str | None  # None if the value has none of the selected parts
_Member = tuple[object, ast.expr]  # a field of a new record and its value. The field of an unpacked record is EACH


class ExpressionSlicer(ABC):
    def __init__(self, namespace: dict[str, object], local_names: set[str], values: ValueDescriber) -> None:
        self.read_paths: dict[str, FieldPaths] = {}  # by name
        self._namespace = namespace
        self._local_names = local_names
        self._values = values
        self._record_methods = list_record_methods(namespace)

    def describe_expression(self, node: ast.AST, paths: FieldPaths = WHOLE) -> Description:
        fields = list_fields(paths)
        match node:
            case _ if not paths:
                return None
            case ast.Constant(value):
                return None if value is None and fields else self._values.describe_value(value)
            case ast.Name(name) | ast.arg(name):
                self.read_paths[name] = merge_paths(self.read_paths.get(name, NOTHING), paths)
                if name in self._local_names:
                    return self._describe_variable(name, paths)
                return self._describe_members(self._namespace.get(name, name), paths)
            case ast.Attribute(value) | ast.Subscript(value) if (field := self._get_field(node)) is not EACH:
                return select_field(self.describe_expression(value, prefix_paths((field,), paths)), field)
            case ast.Await(value):
                return self.describe_expression(value, paths)
            case ast.IfExp(test, body, other):
                first, second = self.describe_expression(body, paths), self.describe_expression(other, paths)
                if first == second or (fields == [EACH] and None in (first, second)):
                    return first or second
                return compute_digest("if", self.describe_expression(test), first, second)
            case ast.Call():
                return self._describe_call(node, paths)
        if fields == [EACH]:
            return self._describe_elements(node, select_paths((EACH,), paths))
        return self._describe_record(node, paths)

    def resolve_value(self, node: ast.AST | None) -> object:
        """Return the value of node if it is known before any record is processed, or else UNKNOWN."""
        match node:
            case ast.Constant(value):
                return value
            case ast.Name(name) if name not in self._local_names:
                return self._namespace.get(name, UNKNOWN)
            case ast.Attribute(value) | ast.Subscript(value):
                return get_member(self.resolve_value(value), self._get_field(node))
            case ast.Call(function) if self.resolve_value(function) is get_context:
                return get_context()
        return UNKNOWN

    @abstractmethod
    def _describe_variable(self, name: str, paths: FieldPaths) -> Description: ...

    @abstractmethod
    def _describe_function_call(self, node: ast.Call, paths: FieldPaths) -> Description: ...

    def _is_record_method(self, node: ast.Call) -> bool:
        """A record class can define a method such as get or update, which then differs from that of a dictionary."""
        return getattr(node.func, "attr", None) in self._record_methods and self.resolve_value(node.func) is UNKNOWN

    def _get_field(self, node: ast.AST | None) -> object:
        """Return the name that an attribute, a subscript or an index stands for, or EACH if it is computed."""
        if isinstance(node, ast.Attribute):
            return node.attr
        return self._get_constant(node.slice if isinstance(node, ast.Subscript) else node)

    def _get_constant(self, node: ast.AST | None) -> object:
        value = self.resolve_value(node)
        return value if type(value) is str or (type(value) is int and value >= 0) else EACH

    def _describe_syntax(self, node: object) -> Description:
        """Describe all of a node, or of one of its attributes."""
        if isinstance(node, list):
            return compute_digest([self._describe_child(child) for child in node])
        if not isinstance(node, ast.AST):
            return repr(node)
        # Newer versions of Python add empty attributes.
        children = {
            name: each for name, each in ast.iter_fields(node) if name not in _IGNORED_SYNTAX and each not in (None, [])
        }
        match node:
            case ast.Call(ast.Attribute(receiver, method)) if self.resolve_value(node.func) is UNKNOWN:
                children["func"] = [receiver, method]  # A method can read all of its receiver.
        return compute_digest(
            type(node).__name__, {name: self._describe_child(each) for name, each in children.items()}
        )

    def _describe_child(self, node: object) -> Description:
        return self.describe_expression(node) if isinstance(node, ast.expr | ast.arg) else self._describe_syntax(node)

    def _describe_members(self, value: object, paths: FieldPaths) -> str:
        """Settings are read by constant names, so the others do not matter. All of a lookup table does."""
        members = {field: get_member(value, field) for field in list_fields(paths)}
        # An unknown member can be a method or a computed value, unless it is an optional entry of a plain mapping.
        is_plain = type(value) in (dict, Members) or value is os.environ
        is_computed = any(
            each is UNKNOWN and (not is_plain or hasattr(value, str(field))) for field, each in members.items()
        )
        if not members or EACH in members or is_computed:
            return self._values.describe_value(value)
        return compute_digest(
            [self._describe_members(each, select_paths((field,), paths)) for field, each in members.items()]
        )

    def _describe_call(self, node: ast.Call, paths: FieldPaths) -> Description:
        fields, function = list_fields(paths), self.resolve_value(node.func)
        has_columns = bool(fields) and all(isinstance(field, str) for field in fields)
        match node.func, node.args:
            case _ if self._is_record_method(node):
                return self._describe_syntax(node)
            case _ if function is get_context:
                return self._describe_members({"parameters": Members(get_context().parameters)}, paths)
            case ast.Attribute(receiver, "get"), [key, *defaults] if (
                field := self._get_constant(key)
            ) is not EACH and not node.keywords:
                value = select_field(self.describe_expression(receiver, prefix_paths((field,), paths)), field)
                return compute_digest("get", value, self._describe_syntax(defaults)) if defaults else value
            case ast.Attribute(receiver, method), _ if (
                method in _ROW_SELECTION_METHODS and has_columns and function is UNKNOWN
            ):
                return self.describe_expression(receiver, paths)
            case ast.Attribute(receiver, "to_records"), [] if fields == [EACH]:
                return describe_each([self.describe_expression(receiver, select_paths((EACH,), paths))])
            case ast.Attribute(receiver, "with_records"), [_] if fields == ["keys"]:
                return self.describe_expression(receiver, paths)
            case ast.Attribute(_, "with_records"), [records] if has_columns and "keys" not in fields:
                return self.describe_expression(records, prefix_paths((EACH,), paths))
        return self._describe_record(node, paths)

    def _describe_elements(self, node: ast.AST, paths: FieldPaths) -> Description:
        """Describe paths of each record in a collection."""
        match node:
            case ast.List(elements) | ast.Tuple(elements):
                return describe_each([self.describe_expression(element, paths) for element in elements])
            case ast.ListComp(element, loops) | ast.GeneratorExp(element, loops):
                parts = [describe_each([self.describe_expression(element, paths)])]
                for loop in reversed(loops):
                    read = self.read_paths.get(loop.target.id, NOTHING) if isinstance(loop.target, ast.Name) else WHOLE
                    if read:
                        parts += [
                            self.describe_expression(loop.target, read),
                            self.describe_expression(loop.iter, prefix_paths((EACH,), read)),
                        ]
                return compute_digest(parts) if parts[1:] else parts[0]
        return self._describe_syntax(node)

    def _describe_record(self, node: ast.AST, paths: FieldPaths) -> Description:
        fields = list_fields(paths)
        members = self._list_members(node, fields) if fields and EACH not in fields else None
        if members is None:
            return (
                self._describe_function_call(node, paths) if isinstance(node, ast.Call) else self._describe_syntax(node)
            )
        parts: list[Description] = []
        for field, value in reversed(members):
            part = self.describe_expression(value, paths if field is EACH else select_paths((field,), paths))
            if field is not EACH and isinstance(part, Access) and part.path[-1:] == (field,):
                parts.append(Access(part.variable, part.path[:-1]))
            elif part:
                parts.append(part if field is EACH else compute_digest(field, part))
            paths = frozenset(path for path in paths if path[0] != field)  # It replaces those of earlier members.
        has_all_fields = not paths or any(field is EACH for field, _ in members)
        if len(set(parts)) > 1 or (parts and not has_all_fields):
            return compute_digest(parts, [field for field, _ in members if field in fields])
        return parts[0] if parts else None

    def _list_members(self, node: ast.AST, fields: list[object]) -> list[_Member] | None:
        """Return None unless node builds a record in which only these members can affect fields."""
        match node:
            case ast.Dict(keys, values) if all(key is None or self._get_constant(key) is not EACH for key in keys):
                return list(zip(map(self._get_constant, keys), values, strict=True))
            case ast.BinOp(left, ast.BitOr(), right):
                added = self._list_members(right, fields) if isinstance(right, ast.Dict) else None
                return [(EACH, left), *(added or [(EACH, right)])]
            case ast.Tuple(elements) | ast.List(elements) if not has_unpacking(elements):
                return list(enumerate(elements))
            case ast.Call() if not has_unpacking(node.args):
                return self._list_arguments(node, fields)
        return None

    def _list_arguments(self, node: ast.Call, fields: list[object]) -> list[_Member] | None:
        function = self.resolve_value(node.func)
        members: list[_Member] = [(keyword.arg or EACH, keyword.value) for keyword in node.keywords]
        if any(function is each for each in COPY_FUNCTIONS) or is_typeddict(function):
            has_pairs = any(isinstance(argument, ast.List | ast.Tuple) for argument in node.args)
            return None if has_pairs else [*((EACH, argument) for argument in node.args), *members]
        if function is UNKNOWN and isinstance(node.func, ast.Attribute) and node.func.attr in _COPY_METHODS:
            return None if node.args else [(EACH, node.func.value), *members]
        if getattr(function, "__self__", None) is Batch:
            members += zip(("keys", "times_ms"), node.args, strict=False)
        elif _is_plain_record_type(function):
            members += zip(getattr(function, "__match_args__", ()), node.args, strict=False)
        else:
            return None
        return members if {field for field, _ in members}.issuperset(fields) else None


def has_unpacking(nodes: Sequence[ast.expr]) -> bool:
    return any(isinstance(node, ast.Starred) for node in nodes)


def describe_each(elements: Sequence[Description]) -> Description:
    """Their order matters: two records that swap their keys each get the other's state."""
    present = list(filter(None, elements))
    return compute_digest("each", present if len(set(present)) > 1 else present[:1]) if present else None


def select_field(value: Description, field: object) -> Description:
    return Access(value.variable, (*value.path, field)) if isinstance(value, Access) else compute_digest(value, field)


def _is_plain_record_type(value: object) -> bool:
    """Return whether value is a class whose constructor only stores its arguments."""
    if not isinstance(value, type) or not hasattr(value, "__match_args__") or hasattr(value, "__post_init__"):
        return False
    constructors = (getattr(value, name) for name in ("__init__", "__new__"))
    return not any(inspect.isfunction(each) and find_function_node(each.__code__) for each in constructors)
