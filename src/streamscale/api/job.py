"""The job API: a Job has sources, and each method of a Stream adds an operator."""

import operator as standard_operator
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from numbers import Integral
from typing import Any, NamedTuple, TypedDict, Unpack, get_args

from msgspec import structs
from numpy.typing import DTypeLike

from streamscale.api.connectors import Sink, Source
from streamscale.api.time_options import convert_duration, convert_interval, create_window
from streamscale.checkpoint.references import DEAD_LETTER_OUTPUT
from streamscale.engine.operators.asynchronous import (
    DEFAULT_CONCURRENCY,
    DEFAULT_TIMEOUT_S,
    AsyncMapOperator,
    is_async_function,
)
from streamscale.engine.operators.base import Operator, StatefulOperator
from streamscale.engine.operators.batch_expiry import ExpiringBatchOperator
from streamscale.engine.operators.batch_state import BatchState, build_schema
from streamscale.engine.operators.combining import CombineOperator, MergingWindowOperator
from streamscale.engine.operators.joins import JoinOperator, JoinType
from streamscale.engine.operators.key_states import RecordFunction, State, StateType, TimerFunction
from streamscale.engine.operators.keyed import BatchKeyedOperator, RecordKeyedOperator, TimerOperator
from streamscale.engine.operators.sessions import SessionOperator
from streamscale.engine.operators.sink import SinkOperator
from streamscale.engine.operators.stateless import BatchMapOperator, RecordMapOperator, ResultKind
from streamscale.engine.operators.step import ErrorPolicy
from streamscale.engine.operators.tables import DEFAULT_HISTORY_S, LookupOperator, TableOperator, select_table_keys
from streamscale.engine.operators.time_sort import TimeSortOperator, WaitingRecords, hold_record, release_records
from streamscale.engine.operators.window import AddBatchFunction, BatchWindowOperator, ResultBatchFunction
from streamscale.engine.operators.window_functions import Window, WindowFunctions
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import (
    COMBINE_SUFFIX,
    TABLE_SUFFIX,
    Edge,
    JobGraph,
    OperatorKind,
    OperatorSpec,
    Partitioning,
    validate_name,
)
from streamscale.records.batch import Array, Batch, Key

KeyFunction = Callable[[Batch], Iterable[Key] | Array]


class Bounds(TypedDict, total=False):
    """The parallelism options that every operator accepts."""

    min_parallelism: int
    max_parallelism: int | None
    initial_parallelism: int | None


class OperatorOptions(Bounds, total=False):
    # Called once in each worker that runs the operator, before its first record there. It may be `async def`.
    setup: Callable[[], object]


class StatelessOptions(OperatorOptions, total=False):
    on_error: ErrorPolicy
    # For an `async def` function: the most calls in progress per subtask, and the time limit of each.
    concurrency: int
    timeout_s: float


class RecordKeyFunction(NamedTuple):
    get_key: Callable[[Any], Key]


@dataclass(frozen=True)
class Input:
    upstream: str
    partitioning: Partitioning | None = None  # None: hash for stateful operators, otherwise forward
    get_keys: KeyFunction | RecordKeyFunction | None = None
    is_right_side: bool = False  # of a join


@dataclass(frozen=True)
class Vertex:
    spec: OperatorSpec
    implementation: Source | Operator | AsyncMapOperator
    inputs: tuple[Input, ...]
    setup: Callable[[], object] | None = None
    record_builders: tuple[object, ...] = ()  # the job's functions that produce the operator's output
    result_kind: ResultKind = "map"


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
        for vertex in self.vertices:
            if vertex.implementation is connector:
                raise InvalidInputError(
                    f"sources {vertex.spec.name!r} and {name!r} have the same connector object, which tracks the input "
                    "of one source; create a connector for each, or use one source's stream twice"
                )
        _validate_integers(name, bounds)
        spec = OperatorSpec(name, "source", is_bounded=connector.is_bounded, **bounds)
        self.vertices.append(Vertex(spec, connector, (), record_builders=(getattr(connector, "decode_record", None),)))
        return Stream(self, (Input(name),))

    def table(
        self,
        name: str,
        connector: Source,
        *,
        key: str | Callable[[Any], Key] | None = None,
        is_deleted: Callable[[Any], object] | None = None,
        history_s: float | None = None,
    ) -> "Table":
        """Keep the latest row of each key for Stream.lookup. A tombstone, or a row that is_deleted, removes its key.

        If connector has event times, a lookup finds the row as of its record's time, up to history_s (default: a week)
        before the table's latest change.
        """
        get_key = _build_key_function(name, key)
        _refuse_async_functions(name, is_deleted)
        rows = self.source(name, connector).key_batches_by(partial(select_table_keys, get_key=get_key)).forward()
        self.vertices[-1] = replace(self.vertices[-1], spec=structs.replace(self.vertices[-1].spec, table=name))
        history_ms = None
        if connector.merges_by_event_time:
            history_ms = convert_duration(
                f"history_s of {name!r}", DEFAULT_HISTORY_S if history_s is None else history_s
            )
        elif history_s is not None:
            raise InvalidInputError(f"table {name!r} has history_s, but its source has no time option")
        connector.emits_tombstones = True
        rows._add_operator(f"{name}{TABLE_SUFFIX}", "keyed", TableOperator(history_ms, is_deleted), {})
        return Table(self, name)

    def build_topology(self) -> JobGraph:
        """Return the graph without the descriptions of its keys, which only a deployment needs."""
        return JobGraph(tuple(vertex.spec for vertex in self.vertices), self.key_group_count)


@dataclass(frozen=True)
class Table:
    """A result of Job.table. Any number of lookups can use it."""

    job: Job
    name: str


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
        if (get_key := _build_key_function("key_by", key)) is None:
            return self._replace_inputs(partitioning="hash")
        return self._replace_inputs(partitioning="hash", get_keys=RecordKeyFunction(get_key))

    def key_batches_by(self, get_keys: KeyFunction) -> "Stream":
        """Partition by the keys that get_keys returns for a batch."""
        return self._replace_inputs(partitioning="hash", get_keys=get_keys)

    def rebalance(self) -> "Stream":
        """Spread records evenly, so that the next operator is sized on its own."""
        return self._replace_inputs(partitioning="rebalance")

    def forward(self) -> "Stream":
        """Run the next operator in the same subtasks as this one."""
        return self._replace_inputs(partitioning="forward")

    def map(self, name: str, function: Callable[[Any], Any], **options: Unpack[StatelessOptions]) -> "Stream":
        return self._add_stateless_operator(name, function, "map", **options)

    def filter(self, name: str, predicate: Callable[[Any], object], **options: Unpack[StatelessOptions]) -> "Stream":
        return self._add_stateless_operator(name, predicate, "filter", **options)

    def flat_map(self, name: str, function: Callable[[Any], Any], **options: Unpack[StatelessOptions]) -> "Stream":
        return self._add_stateless_operator(name, function, "flat_map", **options)

    def map_batches(
        self, name: str, function: Callable[[Batch], Batch], **options: Unpack[OperatorOptions]
    ) -> "Stream":
        _refuse_async_functions(name, function)
        return self._add_operator(name, "map", BatchMapOperator(function), options, function)

    def process(
        self,
        name: str,
        function: RecordFunction[State],
        *,
        state: type[State],
        ttl_s: float | None = None,
        on_timer: TimerFunction[State] | None = None,
        on_processing_timer: TimerFunction[State] | None = None,
        on_error: ErrorPolicy = "fail",
        **options: Unpack[OperatorOptions],
    ) -> "Stream":
        """Call function(record, context) for each key's records in source order; emit what it yields.

        With ttl_s, the watermark removes a key's state that long after its latest record, or an element of a MapState
        or ListState that long after its latest change.
        """
        _validate_error_policy(name, on_error)
        _refuse_async_functions(name, function, on_timer, on_processing_timer)
        ttl_ms = None if ttl_s is None else convert_duration(f"ttl_s of {name!r}", ttl_s)
        state_type = StateType(state, name, ttl_ms, on_timer is not None, on_processing_timer is not None)
        implementation = (
            TimerOperator(function, state_type, on_error, on_timer, on_processing_timer)
            if state_type.is_timed
            else RecordKeyedOperator(function, state_type, on_error)
        )
        return self._add_operator(
            name,
            "keyed",
            implementation,
            options,
            function,
            on_timer,
            on_processing_timer,
            state_schema=state_type.schema,
            state_defaults=state_type.defaults,
        )

    def sort_by_time(
        self, name: str, *, on_error: ErrorPolicy = "fail", **options: Unpack[OperatorOptions]
    ) -> "Stream":
        """Emit each key's records in event-time order, when the watermark reaches them."""
        _validate_error_policy(name, on_error)
        state_type = StateType(WaitingRecords, name, has_timers=True)
        operator, schema = TimeSortOperator(hold_record, state_type, on_error, release_records), state_type.schema
        return self._add_operator(name, "keyed", operator, options, hold_record, release_records, state_schema=schema)

    def process_batches(
        self,
        name: str,
        function: Callable[[Batch, BatchState], Batch | None],
        *,
        state: Mapping[str, DTypeLike],
        ttl_s: float | None = None,
        initial_keys: Callable[[], Iterable[Array]] = tuple,
        initialize: Callable[[BatchState], None] = lambda state: None,
        **options: Unpack[OperatorOptions],
    ) -> "Stream":
        """Call function(batch, state) for each epoch's records, in source order.

        Before a new job's first record, initialize receives the state of each array from initial_keys().
        With ttl_s, the watermark removes a key's state that long after its latest record.
        """
        _refuse_async_functions(name, function, initial_keys, initialize)
        arguments = function, build_schema(state), initial_keys, initialize
        implementation = BatchKeyedOperator(*arguments)
        if ttl_s is not None:
            implementation = ExpiringBatchOperator(*arguments, convert_duration(f"ttl_s of {name!r}", ttl_s))
        return self._add_operator(name, "keyed", implementation, options, function)

    def window(
        self,
        name: str,
        *,
        size_s: float | None = None,
        slide_s: float | None = None,
        gap_s: float | None = None,
        state: type[State],
        add: Callable[[State, Any], State],
        result: Callable[[Window, State], Any],
        merge: Callable[[State, State], State] | None = None,
        combine: bool = False,
        on_error: ErrorPolicy = "fail",
        **options: Unpack[OperatorOptions],
    ) -> "Stream":
        """Fold each key's records per window, starting from state(); emit result when it closes.

        size_s alone gives tumbling windows, and with slide_s overlapping ones. gap_s gives sessions, which end that
        long after their last record. Both of the latter join states with merge(earlier, later).

        With combine, a stage named NAME-combine calls add before the records are partitioned by key, and the window
        calls merge(first, second), which must be associative and commutative, on the resulting states.
        """
        _validate_error_policy(name, on_error)
        _refuse_async_functions(name, add, result, merge)
        uses_merge = combine or slide_s is not None or gap_s is not None
        if (uses_merge or merge is not None) and not callable(merge):
            raise InvalidInputError(f"merge of window {name!r} is {merge!r}; expected a function that joins two states")
        functions = WindowFunctions(state, add, merge, result)
        stream, implementation = self, create_window(name, size_s, slide_s, gap_s, functions, combine, on_error)
        if isinstance(implementation, MergingWindowOperator):
            inputs = (
                each if each.partitioning == "forward" else replace(each, partitioning="rebalance")
                for each in self.inputs
            )
            combiner = CombineOperator(name, implementation)
            stream = Stream(self.job, tuple(inputs))._add_operator(f"{name}{COMBINE_SUFFIX}", "map", combiner, options)
        return stream._add_operator(
            name,
            "window" if gap_s is None else "keyed",
            implementation,
            options,
            result,
            add,
            merge if uses_merge else None,
            state_schema=implementation.state_type.schema,
            state_defaults=implementation.state_type.defaults,
        )

    def window_batches(
        self,
        name: str,
        *,
        size_s: float,
        state: Mapping[str, DTypeLike],
        add: AddBatchFunction,
        result: ResultBatchFunction,
        **options: Unpack[OperatorOptions],
    ) -> "Stream":
        """The batch form of window. Each entry of the state is one (key, window)."""
        size_ms = convert_duration(f"size_s of window {name!r}", size_s)
        _refuse_async_functions(name, add, result)
        implementation = BatchWindowOperator(size_ms, build_schema(state), add, result)
        return self._add_operator(name, "window", implementation, options, result, add)

    def join(
        self,
        name: str,
        right: "Stream",
        *,
        within_s: tuple[float, float],
        result: Callable[[Any, Any], Any],
        how: JoinType = "inner",
        on_error: ErrorPolicy = "fail",
        **options: Unpack[OperatorOptions],
    ) -> "Stream":
        """Emit result(left, right) for the pairs of one key whose right time minus left time is within within_s.

        Both bounds are inclusive. With how="left", a left record without a pair gives result(left, None).
        """
        _validate_error_policy(name, on_error)
        _validate_result_function(name, result)
        if not (isinstance(right, Stream) and right.job is self.job):
            raise InvalidInputError(
                f"right of join {name!r} is a {type(right).__name__}; expected a Stream of this job"
            )
        if how not in get_args(JoinType):
            raise InvalidInputError(f"how of join {name!r} is {how!r}; expected 'inner' or 'left'")
        operator = JoinOperator(convert_interval(f"within_s of join {name!r}", within_s), how, result, on_error)
        stream = self.union(right._replace_inputs(is_right_side=True))
        if untimed := stream._list_untimed_sources():
            raise InvalidInputError(f"join {name!r} needs event times, but source {untimed[0]!r} has no time option")
        return stream._add_operator(name, "keyed", operator, options, result)

    def lookup(
        self,
        name: str,
        table: Table,
        *,
        result: Callable[[Any, Any], Any],
        key: str | Callable[[Any], Key] | None = None,
        on_error: ErrorPolicy = "fail",
        **options: Unpack[OperatorOptions],
    ) -> "Stream":
        """Emit result(record, row) for each record. row is that of key, by default the record's own, or None."""
        _validate_error_policy(name, on_error)
        _validate_result_function(name, result)
        if not (isinstance(table, Table) and table.job is self.job):
            raise InvalidInputError(
                f"table of lookup {name!r} is a {type(table).__name__}; expected a table of this job"
            )
        operator = LookupOperator(table.name, _build_key_function(name, key), result, on_error)
        return self._add_operator(name, "map", operator, options, result, table=table.name)

    def sink(
        self,
        name: str,
        connector: Sink | None = None,
        *,
        transform: Callable[[Batch], Batch] | None = None,
        **options: Unpack[OperatorOptions],
    ) -> None:
        """Commit the records, after transform, as output; connector also publishes them externally."""
        if name == DEAD_LETTER_OUTPUT:
            raise InvalidInputError(f"sink name {name!r} is reserved")
        if not isinstance(connector, Sink | None):
            raise InvalidInputError(f"connector of sink {name!r} is {connector!r}; expected a Sink")
        _refuse_async_functions(name, transform)
        self._add_operator(name, "sink", SinkOperator(connector, transform), options)

    def _list_untimed_sources(self) -> list[str]:
        """Return the sources above the stream that date their records when they read them."""
        graph, vertices = self.job.build_topology(), self.job.vertices
        names = {name for each in self.inputs for name in graph.find_upstream_names(each.upstream)}
        return [
            each.spec.name
            for each in vertices
            if each.spec.name in names and isinstance(each.implementation, Source)
            if each.implementation.get_append_watermark_ms() is not None
        ]

    def _replace_inputs(self, **changes: Any) -> "Stream":
        return Stream(self.job, tuple(replace(input_, **changes) for input_ in self.inputs))

    def _add_stateless_operator(
        self,
        name: str,
        function: Callable[[Any], Any],
        result_kind: ResultKind,
        on_error: ErrorPolicy = "fail",
        concurrency: int = DEFAULT_CONCURRENCY,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        **options: Unpack[OperatorOptions],
    ) -> "Stream":
        _validate_error_policy(name, on_error)
        if not is_async_function(function):
            if (concurrency, timeout_s) != (DEFAULT_CONCURRENCY, DEFAULT_TIMEOUT_S):
                raise InvalidInputError(f"concurrency and timeout_s of {name!r} need an `async def` function")
            return self._add_operator(
                name,
                "map",
                RecordMapOperator(function, result_kind, on_error),
                options,
                function,
                result_kind=result_kind,
            )
        if not isinstance(concurrency, int) or concurrency < 1:
            raise InvalidInputError(f"concurrency of {name!r} is {concurrency!r}; expected an integer of at least 1")
        if not isinstance(timeout_s, int | float) or not timeout_s > 0:
            raise InvalidInputError(f"timeout_s of {name!r} is {timeout_s!r}; expected a positive number")
        implementation = AsyncMapOperator(function, result_kind, on_error, concurrency, timeout_s)
        return self._add_operator(name, "map", implementation, options, function, result_kind=result_kind)

    def _add_operator(
        self,
        name: str,
        kind: OperatorKind,
        implementation: Operator | AsyncMapOperator,
        options: OperatorOptions,
        *record_builders: object,
        result_kind: ResultKind = "map",
        **spec_fields: Any,
    ) -> "Stream":
        if not isinstance(name, str):
            raise InvalidInputError(f"an operator's first argument has type {type(name).__name__}; expected its name")
        bounds: dict[str, Any] = {option: value for option, value in options.items() if option != "setup"}
        if unknown := bounds.keys() - Bounds.__annotations__:
            raise InvalidInputError(f"operator {name!r} does not accept the option {min(unknown)}")
        if (setup := options.get("setup")) is not None and not callable(setup):
            raise InvalidInputError(f"setup of {name!r} has type {type(setup).__name__}; expected a function")
        _validate_integers(name, bounds)
        default_partitioning: Partitioning = "forward"
        signature = []
        if isinstance(implementation, StatefulOperator):
            default_partitioning, signature = "hash", implementation.describe_state()
            signature += [f"{column}: {dtype}" for column, dtype in implementation.schema.items()]
        edges = tuple(Edge(input_.upstream, input_.partitioning or default_partitioning) for input_ in self.inputs)
        publishes = isinstance(implementation, SinkOperator) and implementation.connector is not None
        spec = OperatorSpec(
            name,
            kind,
            edges,
            state_signature=", ".join(signature),
            publishes=publishes,
            drops_late_records=isinstance(implementation, SessionOperator | JoinOperator),
            holds_records=any(each is hold_record for each in record_builders),
            **bounds,
            **spec_fields,
        )
        self.job.vertices.append(Vertex(spec, implementation, self.inputs, setup, record_builders, result_kind))
        return Stream(self.job, (Input(name),))


def _validate_integers(name: str, options: Mapping[str, object]) -> None:
    for option, value in options.items():
        if not isinstance(value, Integral | None):
            raise InvalidInputError(f"{option} of {name!r} is {value!r}; expected an integer")


def _build_key_function(name: str, key: str | Callable[[Any], Key] | None) -> Callable[[Any], Key] | None:
    if not (key is None or isinstance(key, str) or callable(key)):
        raise InvalidInputError(f"key of {name!r} is {key!r}; expected a field name or a function")
    _refuse_async_functions(name, key)
    return standard_operator.itemgetter(key) if isinstance(key, str) else key


def _validate_result_function(name: str, result: object) -> None:
    if not callable(result):
        raise InvalidInputError(f"result of {name!r} is {result!r}; expected a function of two arguments")
    _refuse_async_functions(name, result)


def _validate_error_policy(name: str, on_error: ErrorPolicy) -> None:
    if on_error not in get_args(ErrorPolicy):
        raise InvalidInputError(f"on_error of {name!r} is {on_error!r}; expected 'fail' or 'dead_letter'")


def _refuse_async_functions(name: str, *functions: object) -> None:
    if any(map(is_async_function, filter(callable, functions))):
        raise InvalidInputError(f"a function of {name!r} is `async def`; only map, filter and flat_map accept one")
