"""Describes how a key is derived, so that a deployment can detect state that was stored under other keys.

Equal descriptions show that equal input gets equal keys. Constants can be secret, so only their digest is shown.
"""

import sys
from collections.abc import Iterable, Sequence
from functools import cache
from operator import itemgetter

from msgspec import structs

from streamscale.api.connectors import Source
from streamscale.api.job import Input, Job, Vertex
from streamscale.engine.operators.joins import JoinOperator
from streamscale.engine.operators.keyed import BatchKeyedOperator
from streamscale.engine.operators.sessions import SessionOperator
from streamscale.engine.operators.stateless import BatchMapOperator
from streamscale.engine.operators.tables import LookupOperator
from streamscale.engine.operators.window import RecordWindowOperator
from streamscale.graph.spec import JobGraph, KeyDescription, OperatorKind
from streamscale.submission.expression_slices import Access, describe_each
from streamscale.submission.field_paths import EACH, NOTHING, WHOLE, FieldPaths, prefix_paths, select_paths
from streamscale.submission.function_slices import Argument, CodeAnalysis
from streamscale.submission.value_digests import MappingOrders, compute_digest

_RECURSION_LIMIT = 10_000  # Each operator of a chain and each level of an expression takes several frames.
_INPUT_VALUE = "the input's value"
_BATCH_KEYS: FieldPaths = frozenset({("keys",)})
# Attributes of KeyContext, BatchState and Window that do not depend on the operator's state.
_KEY_ATTRIBUTES = ("key", "keys")
_TIME_ATTRIBUTES = ("time_ms", "start_ms", "end_ms")

_Origins = dict[str, str]  # by source: how its records' fields are computed
_Keys = set[tuple[str, str, str]]  # source, selector and origin


class KeyDescriber:
    def __init__(self, vertices: Iterable[Vertex], orders: MappingOrders) -> None:
        self._vertices = {vertex.spec.name: vertex for vertex in vertices}
        self._analysis = CodeAnalysis([vertex.setup for vertex in self._vertices.values()], orders)
        self._get_origins = cache(self._describe_fields)
        self._keys: dict[str, _Keys] = {}  # of each operator's output

    def describe_keys(self, name: str) -> tuple[KeyDescription, ...]:
        inputs = self._vertices[name].inputs
        return tuple(
            sorted({KeyDescription(each.upstream, *key) for each in inputs for key in self._describe_input_keys(each)})
        )

    def describe_selector(self, selector: object) -> tuple[str, FieldPaths]:
        """selector is a field name, a function, or None for a source's default key. Also return what it reads."""
        if selector is None:
            return "the source's default key", NOTHING
        function = itemgetter(selector) if isinstance(selector, str) else selector
        description, (read_paths,) = self._analysis.slice_call(function, [Argument()], WHOLE)
        if isinstance(description, Access) and len(description.path) == 1:
            return f"field {description.path[0]!r}", read_paths
        return f"function {compute_digest(description)}", read_paths

    def _get_output_keys(self, name: str) -> _Keys:
        if name not in self._keys:
            self._keys[name] = self._describe_output_keys(self._vertices[name])
        return self._keys[name]

    def _describe_input_keys(self, input_: Input) -> _Keys:
        if input_.get_keys is None:
            return self._get_output_keys(input_.upstream)
        is_batch = not isinstance(input_.get_keys, tuple)
        selector, read_paths = self.describe_selector(
            input_.get_keys[0] if isinstance(input_.get_keys, tuple) else input_.get_keys
        )
        keys = self._get_output_keys(input_.upstream) if is_batch and select_paths(("keys",), read_paths) else set()
        origins = self._get_origins(input_.upstream, _select_columns(read_paths) if is_batch else read_paths)
        return {(source, selector, origin) for source, origin in _add_keys(origins, keys).items()}

    def _describe_output_keys(self, vertex: Vertex) -> _Keys:
        name = vertex.spec.name
        if isinstance(vertex.implementation, Source):
            selector, read_paths = self.describe_selector(vertex.implementation.key_selector)
            return {(name, selector, self._get_origins(name, read_paths)[name])}
        if _has_batch_function(vertex) and self._slice_operator(vertex, _BATCH_KEYS)[0]:
            origins = self._get_origins(name, _BATCH_KEYS)
            return {(source, "the key of a batch function", origin) for source, origin in origins.items()}
        return {key for input_ in vertex.inputs for key in self._describe_input_keys(input_)}

    def _describe_fields(self, name: str, paths: FieldPaths) -> _Origins:
        """Describe how paths of an operator's output are computed from each source's records."""
        vertex = self._vertices[name]
        descriptions, read_paths, reads_key = self._slice_operator(vertex, paths)
        origins: dict[str, set[str]] = {} if vertex.inputs else {name: {_INPUT_VALUE}}
        for input_ in vertex.inputs:
            keys = self._describe_input_keys(input_) if reads_key else set()
            for source, origin in _add_keys(self._get_origins(input_.upstream, read_paths), keys).items():
                origins.setdefault(source, set()).add(origin)
        return {
            source: _describe_expression(descriptions, sorted(texts)) if descriptions or len(texts) > 1 else min(texts)
            for source, texts in origins.items()
        }

    def _slice_operator(self, vertex: Vertex, paths: FieldPaths) -> tuple[list[object], FieldPaths, bool]:
        """Return how vertex computes paths unless it copies them, what it reads, and whether that includes the key."""
        kind, functions = _get_kind(vertex), [each for each in vertex.record_builders if each is not None]
        if not (functions and paths) or vertex.spec.holds_records:
            return [], paths, False
        if vertex.result_kind == "filter":  # It passes on its argument, which it can have modified.
            change, (used_paths,) = self._analysis.slice_modification(functions[0], paths)
            return ([change], paths | used_paths, False) if change else ([], paths, False)
        if isinstance(vertex.implementation, JoinOperator | LookupOperator):
            return self._slice_pair_function(vertex.implementation, functions[0], paths)
        returns_many = vertex.result_kind == "flat_map" or (kind == "keyed" and not _has_batch_function(vertex))
        # A window's result function gets no record, nor does on_timer.
        argument_counts = {"window": [2], "keyed": [2, 1, 1]}.get(kind, [1])
        slices = [
            self._analysis.slice_call(function, [Argument()] * count, prefix_paths((EACH,) * returns_many, paths))
            for function, count in zip(functions, argument_counts, strict=False)
        ]
        read_paths, *others = [NOTHING] * (kind == "window") + [read for each in slices for read in each.read_paths]
        copy = describe_each([Access(0)]) if returns_many else Access(0)
        descriptions: list[object] = [each.description for each in slices if each.description] or ["absent"]
        if descriptions == [copy] and not any(others):
            return [], paths, False
        attributes = {path[0] if path else EACH for read in others for path in read}
        if attributes.difference(_KEY_ATTRIBUTES, _TIME_ATTRIBUTES):  # Any of the functions can write the state.
            return [*descriptions, self._describe_state_writes(vertex, functions)], WHOLE, True
        if _has_batch_function(vertex):
            return descriptions, _select_columns(read_paths), bool(attributes or select_paths(("keys",), read_paths))
        return descriptions, read_paths, not attributes.isdisjoint(_KEY_ATTRIBUTES)

    def _slice_pair_function(
        self, operator: JoinOperator | LookupOperator, function: object, paths: FieldPaths
    ) -> tuple[list[object], FieldPaths, bool]:
        """The result function gets two records, or a record and a table's row."""
        description, (first_paths, second_paths) = self._analysis.slice_call(function, [Argument()] * 2, paths)
        if isinstance(operator, JoinOperator):
            return [description], first_paths | second_paths, True
        if not second_paths:
            return [] if description == Access(0) else [description], first_paths, False
        selector, key_paths = self.describe_selector(operator.get_key)
        return [description, operator.table, selector], first_paths | key_paths, operator.get_key is None

    def _describe_state_writes(self, vertex: Vertex, functions: Sequence[object]) -> object:
        if isinstance(vertex.implementation, RecordWindowOperator | SessionOperator):
            functions = [*functions, vertex.implementation.functions.create_state]  # The others need not name it.
        if _get_kind(vertex) != "keyed" or _has_batch_function(vertex):
            return self._analysis.values.describe_value(functions)
        context = Argument(observed_paths=WHOLE)
        return [
            self._analysis.slice_call(function, arguments, NOTHING).description
            for function, arguments in zip(functions, ([Argument(), context], [context], [context]), strict=False)
        ]


def describe_operator_keys(vertices: Sequence[Vertex], orders: MappingOrders) -> dict[str, tuple[KeyDescription, ...]]:
    """Return the keys of each stateful operator. They are empty, which counts as changed, if their analysis fails."""
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(max(limit, _RECURSION_LIMIT))
    try:
        describer, keys = KeyDescriber(vertices, orders), {}
        for name in (each.spec.name for each in vertices if each.spec.is_stateful):
            try:
                keys[name] = describer.describe_keys(name)
            except Exception:  # The job's objects can raise anything, or be nested beyond _RECURSION_LIMIT.
                describer, keys[name] = KeyDescriber(vertices, orders), ()  # The old caches have incomplete entries.
        return keys
    finally:
        sys.setrecursionlimit(limit)


def describe_key(selector: object) -> str:
    return KeyDescriber((), MappingOrders()).describe_selector(selector)[0]


def _get_kind(vertex: Vertex) -> OperatorKind:
    """A session has the functions of a window, although the coordinator treats it as an operator with timers."""
    return "window" if isinstance(vertex.implementation, SessionOperator) else vertex.spec.kind


def _has_batch_function(vertex: Vertex) -> bool:
    return isinstance(vertex.implementation, BatchMapOperator | BatchKeyedOperator)


def _select_columns(paths: FieldPaths) -> FieldPaths:
    """Convert paths of a Batch to paths of its records. An index within a column is a row, not a field."""
    return frozenset(path[1:2] if path[:1] == ("columns",) else path[:1] for path in paths if path[:1] != ("keys",))


def _add_keys(origins: _Origins, keys: _Keys) -> _Origins:
    """Return the origins of fields that are also computed from the current key."""
    return {
        source: _describe_expression(origin, sorted(key[1:] for key in keys if key[0] == source)) if keys else origin
        for source, origin in origins.items()
    }


def _describe_expression(*parts: object) -> str:
    return f"expression {compute_digest(parts)}"


def build_job_graph(job: Job) -> JobGraph:
    """Return the job's topology with the descriptions of its keys."""
    graph, keys = job.build_topology(), describe_operator_keys(job.vertices, orders := MappingOrders())
    ordered_keys = {}
    if orders.has_mapping and orders.can_be_used:
        described = describe_operator_keys(job.vertices, MappingOrders(are_described=True))
        ordered_keys = {name: each for name, each in described.items() if each != keys[name]}
    operators = (
        structs.replace(spec, keys=keys.get(spec.name, ()), ordered_keys=ordered_keys.get(spec.name, ()))
        for spec in graph.operators
    )
    return JobGraph(tuple(operators), job.key_group_count)
