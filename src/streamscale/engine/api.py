"""The job API: a Job has sources, and each method of a Stream adds an operator."""

import math
import operator as standard_operator
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from numbers import Integral
from typing import Any, TypedDict, Unpack

from numpy.typing import DTypeLike

from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.engine.batch import Array, Batch, Key
from streamscale.engine.connectors.base import Sink, Source
from streamscale.engine.operators.base import Operator, StatefulOperator
from streamscale.engine.operators.batch_state import BatchState, build_schema
from streamscale.engine.operators.keyed import (
    BatchKeyedOperator,
    RecordFunction,
    RecordKeyedOperator,
    State,
    TimerFunction,
)
from streamscale.engine.operators.sink import SinkOperator
from streamscale.engine.operators.stateless import MapOperator, filter_records, flat_map_records, map_records
from streamscale.engine.operators.window import (
    AddBatchFunction,
    ResultBatchFunction,
    Window,
    WindowOperator,
    build_record_window,
)
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import Edge, JobGraph, OperatorKind, OperatorSpec, Partitioning, validate_name

KeyFunction = Callable[[Batch], Iterable[Key] | Array]


class Bounds(TypedDict, total=False):
    """The parallelism options that every operator accepts."""

    min_parallelism: int
    max_parallelism: int | None
    initial_parallelism: int | None


@dataclass(frozen=True)
class Input:
    upstream: str
    partitioning: Partitioning | None = None  # None: hash for stateful operators, otherwise forward
    get_keys: KeyFunction | None = None


@dataclass(frozen=True)
class Vertex:
    spec: OperatorSpec
    implementation: Source | Operator
    inputs: tuple[Input, ...]


class Job:
    """A job graph with its code. key_groups is fixed for the life of the job and limits its parallelism."""

    def __init__(self, name: str, key_groups: int = 256) -> None:
        validate_name("job name", name)
        _validate_integers(name, {"key_groups": key_groups})
        self.name = name
        self.key_group_count = key_groups
        self.vertices: list[Vertex] = []

    def source(self, name: str, connector: Source, **bounds: Unpack[Bounds]) -> "Stream":
        if not isinstance(connector, Source):
            raise InvalidInputError(f"connector of source {name!r} is {connector!r}; expected a Source")
        _validate_integers(name, bounds)
        self.vertices.append(Vertex(OperatorSpec(name, "source", **bounds), connector, ()))
        return Stream(self, (Input(name),))

    def build_graph(self) -> JobGraph:
        return JobGraph(tuple(vertex.spec for vertex in self.vertices), self.key_group_count)


@dataclass(frozen=True)
class Stream:
    """The output of one or more operators. Use a stream several times to fan out."""

    job: Job
    inputs: tuple[Input, ...]

    def union(self, *others: "Stream") -> "Stream":
        """Merge streams into the inputs of the next operator."""
        return Stream(self.job, tuple(input_ for stream in (self, *others) for input_ in stream.inputs))

    def key_by(self, key: str | Callable[[Any], Key] | None = None) -> "Stream":
        """Partition by a field, by a function of the record or, without an argument, by the current key."""
        if key is None:
            return self._replace_inputs(partitioning="hash")
        get_key = standard_operator.itemgetter(key) if isinstance(key, str) else key
        return self.key_batches_by(lambda batch: [get_key(record) for record in batch.to_records()])

    def key_batches_by(self, get_keys: KeyFunction) -> "Stream":
        """Partition by the keys that get_keys returns for a batch."""
        return self._replace_inputs(partitioning="hash", get_keys=get_keys)

    def rebalance(self) -> "Stream":
        """Spread records evenly, so that the next operator is sized on its own."""
        return self._replace_inputs(partitioning="rebalance")

    def forward(self) -> "Stream":
        """Run the next operator in the same subtasks as this one."""
        return self._replace_inputs(partitioning="forward")

    def map(self, name: str, function: Callable[[Any], Any], **bounds: Unpack[Bounds]) -> "Stream":
        return self.map_batches(name, partial(map_records, function), **bounds)

    def filter(self, name: str, predicate: Callable[[Any], object], **bounds: Unpack[Bounds]) -> "Stream":
        return self.map_batches(name, partial(filter_records, predicate), **bounds)

    def flat_map(
        self, name: str, function: Callable[[Any], Iterable[Any] | None], **bounds: Unpack[Bounds]
    ) -> "Stream":
        return self.map_batches(name, partial(flat_map_records, function), **bounds)

    def map_batches(self, name: str, function: Callable[[Batch], Batch], **bounds: Unpack[Bounds]) -> "Stream":
        return self._add_operator(name, "map", MapOperator(function), bounds)

    def process(
        self,
        name: str,
        function: RecordFunction[State],
        *,
        state: type[State],
        on_timer: TimerFunction[State] | None = None,
        **bounds: Unpack[Bounds],
    ) -> "Stream":
        """Call function(record, context) for each key's records in source order; emit what it yields."""
        return self._add_operator(name, "keyed", RecordKeyedOperator(function, state, on_timer), bounds)

    def process_batches(
        self,
        name: str,
        function: Callable[[Batch, BatchState], Batch | None],
        *,
        state: Mapping[str, DTypeLike],
        initial_keys: Callable[[], Iterable[Array]] = tuple,
        initialize: Callable[[BatchState], None] = lambda state: None,
        **bounds: Unpack[Bounds],
    ) -> "Stream":
        """Call function(batch, state) for each epoch's records, in source order.

        Before a new job's first record, initialize receives the state of each array from initial_keys().
        """
        implementation = BatchKeyedOperator(function, build_schema(state), initial_keys, initialize)
        return self._add_operator(name, "keyed", implementation, bounds)

    def window(
        self,
        name: str,
        *,
        size_s: float,
        state: type[State],
        add: Callable[[State, Any], State],
        result: Callable[[Window, State], Any],
        **bounds: Unpack[Bounds],
    ) -> "Stream":
        """Fold each key's records per tumbling window, starting from state(); emit result when it closes."""
        size_ms = _convert_window_size(name, size_s)
        return self._add_operator(name, "window", build_record_window(size_ms, state, add, result), bounds, size_ms)

    def window_batches(
        self,
        name: str,
        *,
        size_s: float,
        state: Mapping[str, DTypeLike],
        add: AddBatchFunction,
        result: ResultBatchFunction,
        **bounds: Unpack[Bounds],
    ) -> "Stream":
        """The batch form of window. Each entry of the state is one (key, window)."""
        size_ms = _convert_window_size(name, size_s)
        implementation = WindowOperator(size_ms, build_schema(state), add, result)
        return self._add_operator(name, "window", implementation, bounds, size_ms)

    def sink(
        self,
        name: str,
        connector: Sink | None = None,
        *,
        transform: Callable[[Batch], Batch] | None = None,
        **bounds: Unpack[Bounds],
    ) -> None:
        """Commit the records, after transform, as output; connector also publishes them externally."""
        if name == DEAD_LETTER_OUTPUT:
            raise InvalidInputError(f"sink name {name!r} is reserved")
        if not isinstance(connector, Sink | None):
            raise InvalidInputError(f"connector of sink {name!r} is {connector!r}; expected a Sink")
        self._add_operator(name, "sink", SinkOperator(connector, transform), bounds)

    def _replace_inputs(self, **changes: Any) -> "Stream":
        return Stream(self.job, tuple(replace(input_, **changes) for input_ in self.inputs))

    def _add_operator(
        self, name: str, kind: OperatorKind, implementation: Operator, bounds: Bounds, window_size_ms: int = 0
    ) -> "Stream":
        if not isinstance(name, str):
            raise InvalidInputError(f"an operator's first argument has type {type(name).__name__}; expected its name")
        _validate_integers(name, bounds)
        default_partitioning: Partitioning = "forward"
        signature = [f"window of {window_size_ms} ms"] if window_size_ms else []
        if isinstance(implementation, StatefulOperator):
            default_partitioning = "hash"
            signature += [f"{column}: {dtype}" for column, dtype in implementation.schema.items()]
        edges = tuple(Edge(input_.upstream, input_.partitioning or default_partitioning) for input_ in self.inputs)
        publishes = isinstance(implementation, SinkOperator) and implementation.connector is not None
        spec = OperatorSpec(name, kind, edges, state_signature=", ".join(signature), publishes=publishes, **bounds)
        self.job.vertices.append(Vertex(spec, implementation, self.inputs))
        return Stream(self.job, (Input(name),))


def _validate_integers(name: str, options: Mapping[str, object]) -> None:
    for option, value in options.items():
        if not isinstance(value, Integral | None):
            raise InvalidInputError(f"{option} of {name!r} is {value!r}; expected an integer")


def _convert_window_size(name: str, size_s: float) -> int:
    if not 0.001 <= size_s < math.inf:
        raise InvalidInputError(f"size_s of window {name!r} is {size_s}; expected a finite value of at least 0.001")
    return round(size_s * 1000)
