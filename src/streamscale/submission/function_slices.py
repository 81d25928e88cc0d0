"""Describes how a function computes some parts of its result, by the statements that can affect them.

The names of functions and variables, comments and positions do not matter.
"""

import ast
import datetime
import heapq
import inspect
import itertools
import logging
import operator
import re
import sys
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property, partial, reduce
from types import FunctionType, MappingProxyType, MethodType, ModuleType
from typing import NamedTuple

import numpy as np

from streamscale.records.batch import Batch
from streamscale.submission.expression_slices import (
    COPY_FUNCTIONS,
    Access,
    Description,
    ExpressionSlicer,
    describe_each,
    has_unpacking,
    select_field,
)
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
from streamscale.submission.function_source import (
    UNKNOWN,
    FunctionNode,
    find_function_node,
    get_member,
    get_namespace,
    import_names,
    is_job_code,
    list_job_classes,
)
from streamscale.submission.mapping_order import (
    can_use_unknown_order,
    get_iterated_node,
    is_unordered_call,
    iterate_lookup_tables,
)
from streamscale.submission.value_digests import MappingOrders, ValueDescriber, compute_digest

# They modify their receiver even where their result is used.
_FIELD_METHODS = ("pop", "setdefault")
_MUTATING_METHODS = ("popitem", "popleft", "append", "extend", "insert", "remove", "reverse", "sort", "clear", "add")
_CONSUMING_FUNCTIONS = (next, anext, itertools.islice, heapq.heappop, heapq.heappushpop, heapq.heapreplace)
# Apart from those above, a method of these types either modifies its receiver or has a result.
_KNOWN_METHODS = {
    name for each in (str, bytes, dict, list, set, datetime.datetime, re.Match, np.ndarray, Batch) for name in dir(each)
} | {"_replace"}
# The results of these functions and methods share no mutable part with their arguments or receiver.
_CONVERSION_FUNCTIONS = (str, bytes, int, float, bool, len, range, round, abs, hash, repr)
_CONVERSION_METHODS = {*dir(str), "decode", "loads", "dumps", "tolist"}
_TABLE_TYPES = (dict, MappingProxyType, list, tuple)


class Argument(NamedTuple):
    keyword: str | None = None
    value: object = UNKNOWN
    observed_paths: FieldPaths = NOTHING  # the caller reads them after the call, so their modification matters
    possible_values: Sequence[object] = ()  # those of the table in which the caller looks it up


class FunctionSlice(NamedTuple):
    description: Description  # the variable of an Access is an index in the arguments
    read_paths: tuple[FieldPaths, ...]  # of each argument


class CodeAnalysis:
    """Caches the results for one loaded job."""

    def __init__(
        self,
        setup_functions: Sequence[object] = (),
        orders: MappingOrders | None = None,
        includes_exceptions: bool = False,
    ) -> None:
        self.orders = orders or MappingOrders()
        self.includes_exceptions = includes_exceptions  # if true, every statement matters, because it can raise
        self.setup_functions = setup_functions
        self.is_predicate = False  # if true, a method whose result is used modifies its receiver only if that is shown
        self._writes: dict[tuple[FunctionType, str, FieldPaths], Description] = {}
        self.values = ValueDescriber(self._describe_function, self.orders)
        self._slices: dict[object, FunctionSlice] = {}
        self._active_functions: list[FunctionType] = []
        self._bindings: list[object] = []  # They keep the IDs in the keys of _slices unique.

    @cached_property
    def exception_analysis(self) -> "CodeAnalysis":
        """The analysis of code whose exceptions a caller handles."""
        if self.includes_exceptions:
            return self
        return CodeAnalysis(self.setup_functions, self.orders, includes_exceptions=True)

    def describe_writes(self, function: object, name: str, value: object, paths: FieldPaths) -> Description:
        """Describe how function modifies paths of the global or enclosing variable name, which now holds value."""
        if not (
            isinstance(function, FunctionType)
            and name in (*function.__code__.co_names, *function.__code__.co_freevars)
            and is_job_code(function)
            and (namespace := get_namespace(function)).get(name) is value
            and (node := find_function_node(function.__code__))
        ):
            return None
        if isinstance(value, str | bytes | int | float | frozenset) and name not in _list_outer_names(node):
            return None
        if (key := (function, name, paths)) not in self._writes:
            self._writes[key] = None
            bindings = dict.fromkeys(inspect.signature(function, follow_wrapped=False).parameters, Argument())
            bindings[name] = Argument(observed_paths=paths)
            slicer = _FunctionSlicer(self, node, namespace, bindings)
            self._writes[key] = slicer.describe_result(NOTHING)
            if self._writes[key] and function not in self._active_functions:
                self._record_order_use(function, node, slicer)
        return self._writes[key]

    def _record_order_use(self, function: FunctionType, node: FunctionNode, slicer: ExpressionSlicer) -> None:
        is_generated = function.__globals__.get("__name__") in sys.stdlib_module_names  # as a dataclass's __repr__
        if not (self.orders.can_be_used or is_generated):
            self.orders.can_be_used = can_use_unknown_order(node, slicer.resolve_value)

    def modifies_arguments(self, function: object) -> bool:
        """Return whether function is the job's, and can modify a positional argument."""
        if isinstance(function, partial | MethodType):
            return self.modifies_arguments(function.func if isinstance(function, partial) else function.__func__)
        if is_job_code(type(function)) and isinstance(method := get_member(function, "__call__"), MethodType):
            observed = [Argument(observed_paths=WHOLE)] * len(inspect.signature(method).parameters)
            return bool(self.slice_call(method, observed, NOTHING).description)
        if not (isinstance(function, FunctionType) and is_job_code(function)):
            return False
        arguments = [Argument(observed_paths=WHOLE)] * function.__code__.co_argcount
        return bool(self.slice_call(function, arguments, NOTHING).description)

    def slice_modification(self, function: object, paths: FieldPaths) -> FunctionSlice:
        """Describe how function, a predicate, modifies paths of its only argument."""
        analysis = CodeAnalysis(self.setup_functions, self.orders)
        analysis.is_predicate = True
        if not analysis.modifies_arguments(function):
            return FunctionSlice(None, (NOTHING,))
        arguments = [Argument(observed_paths=paths)]
        if not (result := analysis.slice_call(function, arguments, NOTHING)).description:
            return result
        # It does more than select records, so its methods can have side effects too.
        return CodeAnalysis(self.setup_functions, self.orders).slice_call(function, arguments, NOTHING)

    def slice_call(self, function: object, arguments: Sequence[Argument], paths: FieldPaths) -> FunctionSlice:
        """Describe paths of the result of a call."""
        match function:
            case partial():
                bound = [
                    *(Argument(None, each) for each in function.args),
                    *(Argument(*each) for each in function.keywords.items()),
                ]
                return self._slice_bound_call(function.func, bound, arguments, paths)
            case MethodType() if is_job_code(function):
                return self._slice_bound_call(function.__func__, [Argument(None, function.__self__)], arguments, paths)
            case FunctionType() if is_job_code(function) and (
                result := self._slice_function(function, arguments, paths)
            ):
                return result
            case operator.itemgetter() | operator.attrgetter() if (
                len(names := function.__reduce__()[1]) == len(arguments) == 1
            ):
                path = tuple(names[0].split(".") if isinstance(function, operator.attrgetter) else names)
                if all(type(name) is str or (type(name) is int and name >= 0) for name in path):
                    return FunctionSlice(Access(0, path), (prefix_paths(path, paths),))
            case _ if any(function is each for each in COPY_FUNCTIONS) and len(arguments) == 1 and list_fields(paths):
                return FunctionSlice(Access(0), (paths,))
            case _ if is_job_code(type(function)) and isinstance(
                method := get_member(function, "__call__"), MethodType
            ):
                return self.slice_call(method, arguments, paths)
        known = [(each.keyword, None if each.value is UNKNOWN else [each.value]) for each in arguments]
        return FunctionSlice(self.values.describe_value((function, known)), (WHOLE,) * len(arguments))

    def _slice_bound_call(
        self, function: object, bound: list[Argument], arguments: Sequence[Argument], paths: FieldPaths
    ) -> FunctionSlice:
        description, read_paths = self.slice_call(function, [*bound, *arguments], paths)
        if isinstance(description, Access):
            description = Access(description.variable - len(bound), description.path)
        return FunctionSlice(description, read_paths[len(bound) :])

    def _slice_function(
        self, function: FunctionType, arguments: Sequence[Argument], paths: FieldPaths
    ) -> FunctionSlice | None:
        """Return None for a recursive call, without the source, or if an argument has no parameter of its own."""
        node, code = find_function_node(function.__code__), function.__code__
        positional = iter(code.co_varnames[: code.co_argcount])
        bindings = {argument.keyword or next(positional, ""): argument for argument in arguments}
        if (
            not node
            or node.args.vararg
            or node.args.kwarg
            or function in self._active_functions
            or "" in bindings
            or len(bindings) < len(arguments)
        ):
            return None
        for name, parameter in inspect.signature(function, follow_wrapped=False).parameters.items():
            bindings.setdefault(name, Argument(name, parameter.default))
        value_ids = (tuple(map(id, (each.value, *each.possible_values))) for each in bindings.values())
        key = (function, paths, *((name, each.observed_paths) for name, each in bindings.items()), *value_ids)
        if key not in self._slices:
            self._active_functions.append(function)
            slicer = _FunctionSlicer(self, node, get_namespace(function), bindings)
            description = slicer.describe_result(paths)
            self._active_functions.pop()
            self._record_order_use(function, node, slicer)
            read_paths = tuple(slicer.read_paths.get(name, NOTHING) for name in bindings)
            self._slices[key] = FunctionSlice(description, read_paths)
            self._bindings.append(bindings)
        return self._slices[key]._replace(read_paths=self._slices[key].read_paths[: len(arguments)])

    def _describe_function(self, function: FunctionType) -> object:
        """Describe all that a function does, for any arguments."""
        code, namespace = function.__code__, get_namespace(function)
        defaults = self.values.describe_value((function.__defaults__, function.__kwdefaults__))
        if node := find_function_node(code):
            parameters = inspect.signature(function, follow_wrapped=False).parameters
            bindings = dict.fromkeys(parameters, Argument(observed_paths=WHOLE))
            slicer = _FunctionSlicer(self, node, namespace, bindings)
            self._record_order_use(function, node, slicer)
            return defaults, slicer.describe_result(WHOLE)
        self.orders.can_be_used |= not code.co_name.startswith("__")  # A dataclass generates only such methods.
        return defaults, self.values.describe_value([code, *map(namespace.get, (*code.co_names, *code.co_freevars))])


class _FunctionSlicer(ExpressionSlicer):
    """A variable's parts count as read in the whole function, wherever they are read."""

    def __init__(
        self, analysis: CodeAnalysis, node: FunctionNode, namespace: dict[str, object], bindings: Mapping[str, Argument]
    ) -> None:
        self._body: list[ast.stmt] = [ast.Return(node.body)] if isinstance(node, ast.Lambda) else node.body
        self._nodes = [each for statement in self._body for each in ast.walk(statement)]
        self._binding_counts = Counter(name for each in self._nodes if (name := _get_bound_name(each)))
        self._outer_names = outer_names = _list_outer_names(node)
        known = {name: each.value for name, each in bindings.items() if each.value is not UNKNOWN}
        # A variable that starts with a known value, and is then assigned.
        self._initial_values = {
            name: (namespace | known).get(name) for name in self._binding_counts if name in known or name in outer_names
        }
        super().__init__(namespace | known, {*self._binding_counts, *(bindings.keys() - known)}, analysis.values)
        self._iterated_nodes = {
            get_iterated_node(value) for each in self._nodes for value in self._list_iterables(each)
        }
        self._lookup_tables = {
            table for each in self._nodes for table in iterate_lookup_tables(each, self.resolve_value)
        }
        self._analysis = analysis
        self._bindings = bindings
        self._assignments = [assignment for each in self._nodes for assignment in _iterate_assignments(each)]
        for target, _, value in reversed(self._assignments):
            if isinstance(target, ast.Name) and any(
                getattr(each, "id", "") == target.id for each in self._iterated_nodes
            ):
                self._iterated_nodes.add(get_iterated_node(value))
        self._aliases = [alias for each in self._nodes for alias in _iterate_aliases(each)]
        self._aliased_paths: dict[str, FieldPaths] = {}  # by name: the parts that are read through other variables
        self._definitions: dict[str, tuple[FieldPath, ast.expr]] = {}  # of the variables that are substituted
        self._substitutions: dict[tuple[str, FieldPaths], Description] = {}
        self._indexes: dict[str, int] = {}
        self._possible_values: dict[str, list[object]] = {}  # by name
        self._result_paths = NOTHING
        self._results: list[Description] | None = None  # collects the results while conditions are ignored

    def describe_result(self, paths: FieldPaths) -> Description:
        """If one expression gives every result, the conditions only select records, and that expression is enough."""
        is_generator = any(isinstance(node, ast.Yield | ast.YieldFrom) for node in self._nodes)
        has_records = list_fields(paths) == [EACH]
        self._result_paths, results = paths, list[Description]()
        if list_fields(paths) or not paths or (not is_generator and isinstance(self._body[-1], ast.Return | ast.Raise)):
            self._results = results
            self._definitions = {
                target.id: (prefix, value)
                for target, prefix, value in self._assignments
                if isinstance(target, ast.Name) and self._binding_counts[target.id] == 1
                if target.id not in (*self._bindings, *self._initial_values)
                and (not prefix or (is_generator and has_records and self._is_used_only_in_its_loop(target)))
            }
            if (
                not self._describe_body()
                and len(distinct := {each for each in results if each or not has_records}) <= 1
            ):
                description = next(iter(distinct), None)
                if isinstance(description, Access):
                    name = list(self._indexes)[description.variable]
                    if name in self._bindings:
                        return Access(list(self._bindings).index(name), description.path)
                else:
                    return description
        self._results, self._definitions = None, {}
        return compute_digest(parts) if (parts := self._describe_body()) else None

    def describe_expression(self, node: ast.AST, paths: FieldPaths = WHOLE) -> Description:
        """Unless MappingOrders.are_described, the order of a mapping matters only where it is shown to be iterated."""
        description = super().describe_expression(node, paths)
        if paths == WHOLE and self._ignores_order(node) and isinstance(table := self.resolve_value(node), Mapping):
            with suppress(Exception):  # Its own methods can raise anything.
                return compute_digest(self._values.describe_entries(table))
        if description and node in self._iterated_nodes:
            counts = Counter(tuple(each) for each in self._list_possible_values(node) if isinstance(each, Mapping))
            if orders := sorted((self._values.describe_value(names), count) for names, count in counts.items()):
                return compute_digest(description, orders)
        return description

    def _ignores_order(self, node: ast.AST) -> bool:
        return self._analysis.orders.are_described and node in self._lookup_tables

    def _list_possible_values(self, node: ast.AST) -> list[object]:
        """Return the value of node if it is known, or else all values of the table in which it is looked up."""
        match node:
            case _ if (value := self.resolve_value(node)) is not UNKNOWN:
                return [value]
            case ast.Subscript(table) | ast.Call(ast.Attribute(table, "get")):
                tables = (each for each in self._list_possible_values(table) if isinstance(each, _TABLE_TYPES))
                items = [item for each in tables for item in (each.values() if isinstance(each, Mapping) else each)]
                defaults = node.args[1:] if isinstance(node, ast.Call) else []
                return items + [value for each in defaults for value in self._list_possible_values(each)]
            case ast.IfExp(_, first, second):
                return self._list_possible_values(first) + self._list_possible_values(second)
            case ast.BoolOp(_, operands):
                return [value for each in operands for value in self._list_possible_values(each)]
            case ast.Name(name):
                if name not in self._possible_values:
                    values = self._possible_values[name] = list(self._bindings.get(name, Argument()).possible_values)
                    for target, prefix, assigned in self._assignments:
                        if isinstance(target, ast.Name) and target.id == name and not prefix:
                            known_ids = set(map(id, values))
                            values += [
                                each for each in self._list_possible_values(assigned) if id(each) not in known_ids
                            ]
                return self._possible_values[name]
        return []

    def _list_iterables(self, node: ast.AST) -> list[ast.expr]:
        """Return the operands whose order node can depend on. A function of the job is analyzed by itself."""
        match node:
            case ast.For(iter=value) | ast.comprehension(iter=value) | ast.Starred(value) | ast.YieldFrom(value):
                return [value]
            case ast.Assign([ast.Tuple() | ast.List()], value):
                return [value]
            case ast.Call() if getattr(node.func, "attr", None) != "update":
                function = self.resolve_value(node.func)
                is_analyzed = isinstance(function, FunctionType) and is_job_code(function)
                return [] if is_analyzed or is_unordered_call(node, function) else node.args
        return []

    def _is_used_only_in_its_loop(self, target: ast.Name) -> bool:
        loop = next(node for node in self._nodes if isinstance(node, ast.For) and node.target is target)
        return not any(
            isinstance(node, ast.Name) and node.id == target.id for node in set(self._nodes).difference(ast.walk(loop))
        )

    def _describe_body(self) -> list[object]:
        self.read_paths = {name: each.observed_paths for name, each in self._bindings.items()}
        self._aliased_paths = {}
        while True:
            read_paths, aliased_paths, self._substitutions = dict(self.read_paths), dict(self._aliased_paths), {}
            for name, paths in self._iterate_aliased_paths():
                self._aliased_paths[name] = prefix_paths((), self._aliased_paths.get(name, NOTHING) | paths)
            self._indexes = {
                name: index for index, name in enumerate(each for each in self._bindings if each in self._local_names)
            }
            if self._results:
                self._results.clear()
            parts = self._describe_block(self._body)
            if self.read_paths == read_paths and self._aliased_paths == aliased_paths:
                parts += self._describe_global_writes([*self._namespace.values(), *self._analysis.setup_functions])
                return parts + [
                    self._values.describe_value(value)
                    for name, value in self._initial_values.items()
                    if read_paths.get(name)
                ]

    def _iterate_aliased_paths(self) -> Iterator[tuple[str, FieldPaths]]:
        """Yield the read paths of each variable that names a part of another, or is a local container of a record."""
        for name, prefix, value in self._aliases:
            yield name, select_paths(prefix, self._find_read_paths(value))
        stores = [(target, self._find_record_paths(value)) for target, prefix, value in self._assignments if not prefix]
        for node in self._nodes:
            match node:
                case ast.Call(ast.Attribute(target, "append" | "appendleft" | "add" | "insert"), [*_, value]):
                    stores.append((target, prefix_paths((EACH,), self._find_record_paths(value))))
                case ast.Call(ast.Attribute(target, "extend"), [value]):
                    stores.append((target, self._find_record_paths(value)))
                case ast.Call(ast.Attribute(_, "setdefault"), [_, value]):
                    stores.append((node, self._find_record_paths(value)))
        while stores:
            target, paths = stores.pop()
            match target:
                case ast.Name(name) if name in self._local_names and name not in self._bindings:
                    yield name, paths
                case ast.Attribute(value) | ast.Subscript(value):
                    stores.append((value, prefix_paths((self._get_field(target),), paths)))
                case ast.Call(ast.Attribute(value, "get" | "setdefault"), [key, *_]):
                    stores.append((value, prefix_paths((self._get_constant(key),), paths)))

    def _find_record_paths(self, node: ast.expr) -> FieldPaths:
        return paths if list_fields(paths := self._find_read_paths(node)) else NOTHING

    def _describe_global_writes(self, functions: Sequence[object]) -> list[str]:
        """Describe how functions modify the global and enclosing variables that this function reads."""
        writes = {
            str(description)
            for name, paths in self.read_paths.items()
            if name in self._outer_names or name not in (*self._local_names, *self._bindings)
            if not (isinstance(value := self._namespace.get(name), ModuleType) or callable(value))
            for function in functions
            if (description := self._analysis.describe_writes(function, name, value, paths))
        }
        return sorted(writes)

    def _describe_guarded_block(self, nodes: list[ast.stmt]) -> Description:
        """Any statement can raise, also in a called function, and so skip the later ones."""
        analysis, self._analysis = self._analysis, self._analysis.exception_analysis
        self._values = self._analysis.values
        description = self._describe_syntax(nodes)
        self._analysis, self._values = analysis, analysis.values
        return description

    def _describe_block(self, nodes: Sequence[ast.AST], in_loop: bool = False) -> list[object]:
        return [parts for node in nodes if (parts := self._describe_statement(node, in_loop))]

    def _describe_statement(self, node: ast.AST, in_loop: bool) -> list[object]:
        """Return nothing if node cannot affect what is read. in_loop is true within a loop that can."""
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            # A nested function can also modify the variables of this one.
            is_read = self.read_paths.get(node.name) or any(
                self._describe_effects(each, False)
                for each in ast.walk(node)
                if not isinstance(each, ast.Return | ast.Yield | ast.YieldFrom)
            )
            return [self._describe_syntax(node)] if is_read else []
        children = list(ast.iter_child_nodes(node))
        header = [child for child in children if not isinstance(child, ast.stmt | ast.excepthandler | ast.match_case)]
        blocks = [getattr(node, name, []) for name in ("body", "handlers", "cases", "orelse", "finalbody")]
        inner = [each for child in header for each in ast.walk(child)]
        discarded = (
            getattr(node.value, "value", node.value)
            if isinstance(node, ast.Expr) and isinstance(node.value, ast.Call | ast.Await)
            else None
        )
        parts: list[object] = [
            part for each in (node, *inner) for part in self._describe_effects(each, each is discarded)
        ]
        is_inert = isinstance(node, ast.Expr) and (
            isinstance(node.value, ast.Constant)
            or _is_logging_function(self.resolve_value(getattr(node.value, "func", None)))
        )
        if self._analysis.includes_exceptions and self._result_paths and not is_inert:
            parts.append(self._describe_syntax(header))
        is_loop = isinstance(node, ast.For | ast.AsyncFor | ast.While)
        nested = [self._describe_block(block, in_loop and not is_loop) for block in blocks]
        if isinstance(node, ast.Assign | ast.AnnAssign | ast.Expr | ast.Return):
            return parts
        names = {name for each in (node, *inner) if (name := _get_bound_name(each))} - self._definitions.keys()
        is_jump = self._results is None and (
            in_loop
            if isinstance(node, ast.Break | ast.Continue)
            else isinstance(node, ast.Raise) and any(isinstance(each, ast.Try) for each in self._nodes)
        )
        if not (parts or any(nested) or is_jump or any(map(self.read_paths.get, names))):
            return []
        if is_loop:
            nested = [self._describe_block(block, in_loop=True) for block in blocks]
        if isinstance(node, ast.Match):  # A case without any effect still keeps later ones from matching.
            header += [part for case in node.cases for part in (case.pattern, case.guard) if part]
        if isinstance(node, ast.Import | ast.ImportFrom):
            imported = import_names(node, self._namespace).items()
            parts += [
                self._describe_members(value, paths) for name, value in imported if (paths := self.read_paths.get(name))
            ]
        if isinstance(node, ast.With | ast.AsyncWith) or (isinstance(node, ast.Try | ast.TryStar) and node.handlers):
            parts.append(self._describe_guarded_block(node.body))
        return [type(node).__name__, self._describe_syntax(header), parts, nested]

    def _describe_effects(self, node: ast.AST, is_discarded: bool) -> list[object]:
        """Describe what node itself, apart from its children, returns, yields or modifies."""
        match node:
            case ast.Return() | ast.Yield() | ast.YieldFrom():
                return self._describe_output(node)
            case ast.Call():
                return self._describe_modification(node, is_discarded)
            case ast.AugAssign(target) | ast.For(target) if not isinstance(target, ast.Name | ast.Tuple):
                return ["modified"] if self._find_read_paths(target) else []
            case ast.Delete(targets):
                return ["modified"] if any(map(self._find_read_paths, targets)) else []
            case ast.Assign() | ast.AnnAssign() | ast.NamedExpr():
                return [
                    part
                    for target, _, value in _iterate_assignments(node)
                    if (part := self._describe_assignment(target, value))
                ]
        return []

    def _describe_output(self, node: ast.Return | ast.Yield | ast.YieldFrom) -> list[object]:
        paths, value = self._result_paths, node.value or ast.Constant(None)
        if isinstance(node, ast.Yield) and paths:
            paths = select_paths((EACH,), paths) if list_fields(paths) == [EACH] else WHOLE
            description = describe_each([self.describe_expression(value, paths)])
        else:
            description = self.describe_expression(value, paths)
        if self._results is None:
            return [type(node).__name__, description]
        if not (list_fields(paths) and self.resolve_value(value) is None):
            self._results.append(description)
        return []

    def _describe_assignment(self, target: ast.expr, value: ast.expr) -> object:
        if isinstance(target, ast.Name):
            paths = NOTHING if target.id in self._definitions else self.read_paths.get(target.id, NOTHING)
        elif isinstance(target, ast.Tuple | ast.List):
            paths = WHOLE if any(map(self._find_read_paths, ast.walk(target))) else NOTHING
        else:
            paths = self._find_read_paths(target)
        parts = self.describe_expression(target, paths), self.describe_expression(value, paths)
        return parts if parts[0] != parts[1] else None

    def _describe_modification(self, node: ast.Call, is_discarded: bool) -> list[object]:
        """A library's function is taken to modify its receiver or arguments only if its result is discarded.

        A function or method that is not known can modify them in any case.
        """
        function = self.resolve_value(node.func)
        if self._describe_global_writes([function]):
            return [self._describe_syntax(node)]
        if isinstance(node.func, ast.Attribute) and (paths := self._find_read_paths(node.func.value)):
            receiver, method = node.func.value, node.func.attr
            if self._is_record_method(node) and (is_discarded or not self._analysis.is_predicate):
                return [self._describe_syntax(node)]
            if self._analysis.is_predicate and function is UNKNOWN and self._has_modifying_method(method, paths):
                return [self._describe_syntax(node)]
            if method == "update" or (method == "append" and list_fields(paths) == [EACH]):
                addition = (
                    ast.Call(ast.Name("dict"), node.args, node.keywords) if method == "update" else ast.List(node.args)
                )
                added = self.describe_expression(addition, paths)
                return [method, self.describe_expression(receiver, paths), added] if added else []
            if method in _FIELD_METHODS and node.args and isinstance(field := self._get_constant(node.args[0]), str):
                return [self._describe_syntax(node)] if select_paths((field,), paths) else []
            is_unknown = function is UNKNOWN and method not in _KNOWN_METHODS and not self._analysis.is_predicate
            is_module = isinstance(self.resolve_value(receiver), ModuleType)
            if is_discarded or is_unknown or (method in (*_FIELD_METHODS, *_MUTATING_METHODS) and not is_module):
                return [self._describe_syntax(node)]
        arguments = [*node.args, *(keyword.value for keyword in node.keywords)]
        observed = list(map(self._find_read_paths, arguments))
        if not any(observed) or _is_logging_function(function):
            return []
        if isinstance(function, FunctionType | MethodType) and is_job_code(function):
            return list(filter(None, [self._describe_function_call(node, NOTHING, observed)]))
        if (
            (function is UNKNOWN and not isinstance(node.func, ast.Attribute))
            or any(function is each for each in (setattr, *_CONSUMING_FUNCTIONS))
            or any(map(self._analysis.modifies_arguments, (function, *map(self.resolve_value, arguments))))
        ):
            return [self._describe_syntax(node)]
        is_container_method = isinstance(node.func, ast.Attribute) and node.func.attr in (
            "append",
            "extend",
            "add",
            "update",
        )
        return [self._describe_syntax(node)] if is_discarded and not is_container_method else []

    def _has_modifying_method(self, name: str, paths: FieldPaths) -> bool:
        """Return whether a class of the job has a method of that name that modifies paths of its receiver."""
        if name in _KNOWN_METHODS and name not in self._record_methods:
            return False
        for method in (vars(each).get(name) for each in list_job_classes(self._namespace)):
            if isinstance(method, FunctionType) and is_job_code(method):
                arguments = [Argument(observed_paths=paths), *[Argument()] * (method.__code__.co_argcount - 1)]
                if self._analysis.slice_call(method, arguments, NOTHING).description:
                    return True
        return False

    def _describe_function_call(
        self, node: ast.Call, paths: FieldPaths, observed: Sequence[FieldPaths] = ()
    ) -> Description:
        function = self.resolve_value(node.func)
        if function is UNKNOWN or has_unpacking(node.args) or not all(keyword.arg for keyword in node.keywords):
            return self._describe_syntax(node)
        nodes = [*((None, each) for each in node.args), *((keyword.arg, keyword.value) for keyword in node.keywords)]
        arguments = [
            Argument(
                keyword,
                UNKNOWN if self._ignores_order(value) else self.resolve_value(value),
                observed[index] if observed else NOTHING,
                self._list_possible_values(value),
            )
            for index, (keyword, value) in enumerate(nodes)
        ]
        description, read_paths = self._analysis.slice_call(function, arguments, paths)
        inputs = [self.describe_expression(value, read) for (_, value), read in zip(nodes, read_paths, strict=True)]
        if isinstance(description, Access):
            return reduce(select_field, description.path, inputs[description.variable])
        return description and compute_digest(description, list(filter(None, inputs)))

    def _describe_variable(self, name: str, paths: FieldPaths) -> Description:
        if name not in self._definitions:
            return Access(self._indexes.setdefault(name, len(self._indexes)))
        if (name, paths) not in self._substitutions:
            prefix, value = self._definitions[name]
            self._substitutions[name, paths] = "cycle"
            description = self.describe_expression(value, prefix_paths(prefix, paths))
            self._substitutions[name, paths] = compute_digest("element", description) if prefix else description
        return self._substitutions[name, paths]

    def _find_read_paths(self, node: ast.AST) -> FieldPaths:
        """Return the parts of the value of node that are read, also through another variable that shares them."""
        find = self._find_read_paths
        match node:
            case ast.Name(name):
                return merge_paths(self.read_paths.get(name, NOTHING), self._aliased_paths.get(name, NOTHING))
            case ast.Subscript(value, ast.Slice()):
                return prefix_paths((EACH,), select_paths((EACH,), find(value)))
            case ast.Attribute(value) | ast.Subscript(value):
                return select_paths((self._get_field(node),), find(value))
            case ast.Call(ast.Attribute(value, "get" | "setdefault" | "pop"), [key, *defaults]):
                return merge_paths(select_paths((self._get_constant(key),), find(value)), *map(find, defaults))
            case ast.Call():
                return self._find_result_paths(node)
            case ast.IfExp(_, first, second) | ast.BinOp(first, _, second):
                return merge_paths(find(first), find(second))
            case ast.BoolOp() | ast.Await() | ast.NamedExpr():
                return merge_paths(*map(find, ast.iter_child_nodes(node)))
            case ast.Dict(keys, values):
                prefixes = [(self._get_constant(key),) if key else () for key in keys]
                return merge_paths(*map(prefix_paths, prefixes, map(find, values)))
            case ast.List(values) | ast.Tuple(values):
                return prefix_paths((EACH,), merge_paths(*map(find, values)))
            case ast.ListComp(value) | ast.GeneratorExp(value):
                return prefix_paths((EACH,), find(value))
            case ast.JoinedStr() | ast.Compare():
                return NOTHING
        return WHOLE if any(map(find, ast.iter_child_nodes(node))) else NOTHING

    def _find_result_paths(self, node: ast.Call) -> FieldPaths:
        """The result of a function that is not known can be, or contain, any part of its receiver and arguments."""
        function, method = self.resolve_value(node.func), getattr(node.func, "attr", None)
        if method in _CONVERSION_METHODS or any(function is each for each in _CONVERSION_FUNCTIONS):
            return NOTHING
        receivers = [getattr(node.func, "value", node.func)] if function is UNKNOWN else []
        operands = list(map(self._find_read_paths, (*receivers, *node.args)))
        elements = [select_paths((EACH,), each) for each in operands]
        if method in ("copy", "with_columns", "take") or any(function is each for each in COPY_FUNCTIONS):
            return merge_paths(*operands[:1])
        if isinstance(function, type) and (members := self._list_members(node, [])):
            return merge_paths(*(prefix_paths((field,), self._find_read_paths(value)) for field, value in members))
        if method == "to_records":
            return NOTHING
        if any(function is each for each in (sorted, reversed, list, tuple, iter, filter)):
            return prefix_paths((EACH,), merge_paths(*elements))
        if (function is enumerate or function is zip) and not has_unpacking(node.args):
            indexed = enumerate(elements, start=function is enumerate)
            return merge_paths(*(prefix_paths((EACH, index), paths) for index, paths in indexed))
        return WHOLE if any(operands) or any(map(self._find_read_paths, node.keywords)) else NOTHING


def _list_outer_names(node: FunctionNode) -> set[str]:
    return {name for each in ast.walk(node) if isinstance(each, ast.Global | ast.Nonlocal) for name in each.names}


def _iterate_aliases(node: ast.AST) -> Iterator[tuple[str, FieldPath, ast.expr]]:
    """Yield each name that node binds, with the path and the expression of its value."""
    pending = list(_iterate_assignments(node))
    match node:
        case ast.comprehension(target, value) | ast.AsyncFor(target, value):
            pending.append((target, (EACH,), value))
        case ast.Assign(targets):  # All targets of `a = b = []` name one object.
            pending += ((target, (), other) for target, other in itertools.permutations(targets, 2))
        case ast.withitem(value, ast.expr() as target):
            pending.append((target, (), value))
        case ast.Match(subject, cases):  # Starred stands for an unknown part of subject.
            names = (_get_bound_name(each) for case in cases for each in ast.walk(case.pattern))
            yield from ((name, (), ast.Starred(subject)) for name in names if name)
    while pending:
        target, prefix, value = pending.pop()
        match target:
            case ast.Name(name):
                yield name, prefix, value
            case ast.Starred(inner):
                pending.append((inner, (), ast.Starred(value)))
            case ast.Tuple(targets) | ast.List(targets):
                for index, each in enumerate(targets):
                    pending.append((each, (*prefix, EACH if has_unpacking(targets) else index), value))


def _iterate_assignments(node: ast.AST) -> Iterator[tuple[ast.expr, FieldPath, ast.expr]]:
    """Yield each target, with the path and the expression of its value."""
    match node:
        case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)) if not has_unpacking([*targets, *values]):
            yield from ((target, (), value) for target, value in zip(targets, values, strict=False))
        case ast.Assign(targets, value):
            yield from ((target, (), value) for target in targets)
        case ast.AnnAssign(target, value=ast.expr() as value) | ast.NamedExpr(target, value):
            yield target, (), value
        case ast.For(target, value):
            yield target, (EACH,), value


def _get_bound_name(node: ast.AST) -> str | None:
    match node:
        case ast.Name(name, ast.Store() | ast.Del()) | ast.arg(name):
            return name
        case ast.alias(name, alias):
            return alias or name.partition(".")[0]
    return getattr(node, "name", None) or getattr(node, "rest", None)


def _is_logging_function(function: object) -> bool:
    return function is print or getattr(function, "__module__", None) == logging.__name__
