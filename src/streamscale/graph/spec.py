"""The structure of a job, without its code. Stored in job records."""

import math
import re
from functools import cached_property
from typing import Literal, NamedTuple

import msgspec

from streamscale.errors import InvalidInputError

OperatorKind = Literal["source", "map", "keyed", "window", "sink"]
Partitioning = Literal["forward", "hash", "rebalance"]

MAX_KEY_GROUP_COUNT = 32768
MAX_SOURCE_COUNT = 31
MAX_OPERATOR_COUNT = 2000  # of a submission
_MAX_STORED_OPERATOR_COUNT = 50_000  # more than any job record can hold
COMBINE_SUFFIX = "-combine"  # after the name of a window, for the stage that combines its records
TABLE_SUFFIX = "-rows"  # after the name of a table, for the operator that stores it
NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,99}")


def validate_name(description: str, name: str) -> None:
    """Raise InvalidInputError unless name is safe in object paths, URLs and metric labels."""
    if not NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            f"{description} {name!r} must have 1 to 100 letters, digits, '_', '.' or '-', "
            "and start with a letter or digit"
        )


class Edge(msgspec.Struct, frozen=True):
    """An input of an operator. Each edge carries all output of its upstream operator."""

    upstream: str
    partitioning: Partitioning


class KeyDescription(NamedTuple):
    """How the records of one source get their key, on one input of an operator."""

    upstream: str
    source: str
    selector: str
    origin: str  # how earlier operators compute the fields that the selector reads


class OperatorSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    kind: OperatorKind
    inputs: tuple[Edge, ...] = ()
    min_parallelism: int = 1
    max_parallelism: int | None = None
    initial_parallelism: int | None = None
    # Describes the stored state. New code can keep the state only if this is unchanged.
    state_signature: str = ""
    # The encoded TypeSchema of the state= type of process and window. Records of version 0.1.0 have none.
    state_schema: str = ""
    # The defaults of the classes in that type; see engine/state/omitted_defaults.py. Empty before release 0.5.
    state_defaults: str = ""
    # True for a sink that publishes committed output to an external system.
    publishes: bool = False
    # Of a stateful operator. Empty in a graph that a release before 0.5 built.
    keys: tuple[KeyDescription, ...] = ()
    # Instead of keys, from release 0.3 or 0.4: each source upstream, and how its records get their key.
    key_signatures: tuple[tuple[str, str], ...] = ()
    # Likewise, from release 0.4: how earlier operators compute the fields of the key.
    key_origins: tuple[tuple[str, str], ...] = ()
    # True if its state is input that it has yet to emit. False in a graph that a release before 0.5 built.
    holds_records: bool = False
    drops_late_records: bool = False  # of a keyed operator, as every window does
    is_bounded: bool = False  # see Source.is_bounded
    table: str = ""  # of a lookup, and of the source of that table: the name of that source
    # keys with the order of each mapping, if the code may depend on one. Empty in a graph that release 0.5 built.
    ordered_keys: tuple[KeyDescription, ...] = ()

    @property
    def window_size_ms(self) -> int:
        """The size of the windows that state_signature names, or a divisor of all their ends; 0 without any."""
        match = re.match(r"window of (\d+) ms(?: every (\d+) ms)?", self.state_signature)
        return math.gcd(int(match[1]), int(match[2] or 0)) if match else 0

    def get_output_watermark_ms(self, complete_time_ms: int) -> int:
        """The results of a window have the time before its end, so that time is complete only once it has closed."""
        return complete_time_ms - ((size_ms := self.window_size_ms) > 0 and (complete_time_ms + 1) % size_ms == 0)

    @property
    def is_stateful(self) -> bool:
        return self.kind in ("keyed", "window")


class ForwardGroup(msgspec.Struct, frozen=True):
    """Operators connected by forward edges. They share subtasks; the first operator names the group."""

    name: str
    operators: tuple[str, ...]
    min_parallelism: int
    max_parallelism: int
    initial_parallelism: int | None


class JobGraph(msgspec.Struct, frozen=True, dict=True):
    """Operators in topological order. Construction and decoding validate the graph."""

    operators: tuple[OperatorSpec, ...]
    key_group_count: int

    def __post_init__(self) -> None:
        if len(self.operators) > _MAX_STORED_OPERATOR_COUNT:
            self.validate_operator_count()
        if not 1 <= self.key_group_count <= MAX_KEY_GROUP_COUNT:
            raise InvalidInputError(f"key_groups is {self.key_group_count}; expected 1 to {MAX_KEY_GROUP_COUNT}")
        if not 1 <= len(self.sources) <= MAX_SOURCE_COUNT:
            raise InvalidInputError(f"the job has {len(self.sources)} sources; expected 1 to {MAX_SOURCE_COUNT}")
        preceding: dict[str, OperatorSpec] = {}
        for operator in self.operators:
            _validate_operator(operator, preceding)
            preceding[operator.name] = operator
        for group in self.groups.values():
            _validate_group(group)

    def validate_operator_count(self) -> None:
        if len(self.operators) > MAX_OPERATOR_COUNT:
            raise InvalidInputError(f"the job has {len(self.operators)} operators; the limit is {MAX_OPERATOR_COUNT}")

    @cached_property
    def operators_by_name(self) -> dict[str, OperatorSpec]:
        return {operator.name: operator for operator in self.operators}

    @cached_property
    def sources(self) -> tuple[str, ...]:
        return tuple(operator.name for operator in self.operators if operator.kind == "source")

    def list_unbounded_sources(self) -> list[str]:
        """Return the sources that keep the job from finishing."""
        return [
            name
            for name in self.sources
            if not self.operators_by_name[name].is_bounded and name not in self.table_sources
        ]

    @cached_property
    def table_sources(self) -> tuple[str, ...]:
        return tuple(name for name in self.sources if self.operators_by_name[name].table)

    def find_upstream_names(self, name: str) -> set[str]:
        """Return name and the operators from which records reach it."""
        names = {name}
        for operator in reversed(self.operators):
            if operator.name in names:
                names.update(edge.upstream for edge in operator.inputs)
        return names

    def list_undescribed_keys(self) -> tuple[str, ...]:
        """Return the stateful operators without OperatorSpec.keys."""
        return tuple(operator.name for operator in self.operators if operator.is_stateful and not operator.keys)

    @cached_property
    def group_names(self) -> dict[str, str]:
        """The name of each operator's forward group."""
        indexes = {operator.name: index for index, operator in enumerate(self.operators)}
        parents = list(range(len(self.operators)))  # a disjoint-set forest, whose roots are the lowest indexes

        def find_root(index: int) -> int:
            while parents[index] != index:
                parents[index] = parents[parents[index]]
                index = parents[index]
            return index

        for index, operator in enumerate(self.operators):
            roots = {find_root(indexes[edge.upstream]) for edge in operator.inputs if edge.partitioning == "forward"}
            first = min(roots, default=index)
            for root in (*roots, index):
                parents[root] = first
        return {name: self.operators[find_root(index)].name for name, index in indexes.items()}

    @cached_property
    def groups(self) -> dict[str, ForwardGroup]:
        members: dict[str, list[OperatorSpec]] = {}
        for operator in self.operators:
            members.setdefault(self.group_names[operator.name], []).append(operator)
        return {name: self._build_group(name, operators) for name, operators in members.items()}

    @cached_property
    def depth(self) -> int:
        """The number of stages on the longest path; a forward edge does not start a stage."""
        depths: dict[str, int] = {}
        for operator in self.operators:
            depths[operator.name] = max(
                (depths[edge.upstream] + (edge.partitioning != "forward") for edge in operator.inputs), default=1
            )
        return max(depths.values())

    def _build_group(self, name: str, operators: list[OperatorSpec]) -> ForwardGroup:
        upper_bounds = [operator.max_parallelism for operator in operators if operator.max_parallelism is not None]
        initial = [operator.initial_parallelism for operator in operators if operator.initial_parallelism is not None]
        return ForwardGroup(
            name,
            tuple(operator.name for operator in operators),
            max(operator.min_parallelism for operator in operators),
            min([self.key_group_count, *upper_bounds]),
            max(initial, default=None),
        )


def _validate_operator(operator: OperatorSpec, preceding: dict[str, OperatorSpec]) -> None:
    validate_name("operator name", operator.name)
    if operator.name in preceding:
        raise InvalidInputError(f"operator name {operator.name!r} is used twice")
    if (operator.kind == "source") == bool(operator.inputs):
        raise InvalidInputError(f"{operator.kind} operator {operator.name!r} has {len(operator.inputs)} inputs")
    if operator.min_parallelism < 1:
        raise InvalidInputError(f"min_parallelism of {operator.name!r} is {operator.min_parallelism}; expected >= 1")
    for edge in operator.inputs:
        if edge.upstream not in preceding:
            raise InvalidInputError(f"input {edge.upstream!r} of {operator.name!r} is not defined before it")
        if preceding[edge.upstream].kind == "sink":
            raise InvalidInputError(f"input {edge.upstream!r} of {operator.name!r} is a sink, which has no output")


def _validate_group(group: ForwardGroup) -> None:
    bounds = f"min_parallelism {group.min_parallelism} and max_parallelism {group.max_parallelism}"
    names = ", ".join(group.operators)
    if group.min_parallelism > group.max_parallelism:
        raise InvalidInputError(f"no parallelism of forward group [{names}] satisfies {bounds}")
    initial = group.initial_parallelism
    if initial is not None and not group.min_parallelism <= initial <= group.max_parallelism:
        raise InvalidInputError(f"initial_parallelism {initial} of forward group [{names}] is outside {bounds}")
