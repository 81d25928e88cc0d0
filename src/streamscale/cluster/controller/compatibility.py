"""Decides what other code can keep of the data that a job has stored. No I/O. See journal/deployments.md."""

import shlex
from collections.abc import Collection, Iterable, Iterator
from typing import Literal, NamedTuple

from streamscale.cluster.controller.rerouted_branches import find_rerouted_operators
from streamscale.cluster.logged_records import LoggedJob
from streamscale.cluster.records import JobRecord
from streamscale.engine.state.schema import find_state_changes
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import JobGraph, KeyDescription

_KEEPABLE_KINDS = ("key", "position")  # --keep-state accepts them


class DataLoss(NamedTuple):
    # "return" is the addition of an operator whose data a rollback has removed, or a rollback to a dropped one.
    # "input" is the removal of an operator that holds records which it has yet to emit.
    # "position" is the move of another operator from one side of such an operator to the other.
    kind: Literal["removal", "input", "position", "type", "key", "return"]
    operator: str
    path: str  # the argument of --drop-state that accepts it: the operator, or a field. Empty if none does
    description: str


class DataChange(NamedTuple):
    dropped_fields: tuple[str, ...]
    reset_operators: set[str]  # they lose their state or their offsets
    removed_operators: dict[str, int]  # see VersionOrigin


def plan_data_change(
    record: JobRecord,
    logged: LoggedJob,
    graph: JobGraph,
    dropped_paths: Collection[str],
    kept_operators: Collection[str],
    is_rollback: bool,
) -> DataChange:
    """Return the effect of replacing record.graph by graph. Raise InvalidInputError for a loss that is not accepted.

    A rollback needs no --drop-state to remove operators, and keeps the offsets of sources. Their return needs it,
    as does the removal of held records.
    """
    if names := sorted(set(kept_operators).intersection(dropped_paths)):
        raise InvalidInputError(f"{_format_options('--keep-state', names)} contradicts --drop-state; pass one of them")
    old_names, new_names = record.graph.operators_by_name.keys(), graph.operators_by_name.keys()
    changes = list(find_data_losses(record.graph, graph))
    # The old code can still store data before it stops. The savepoint keeps that of a removed operator, but a changed
    # one would misread it.
    is_stopped = record.desired_state != "running" and not logged.committed.deployment.assignment.placement
    losses = list(_find_returning_operators(record, logged, graph, dropped_paths, is_rollback))
    for loss in changes:
        is_empty = logged.has_version(record.version) and loss.operator not in logged.operators_with_data
        if loss.kind == "removal":
            is_accepted = is_empty or is_rollback
        else:
            is_accepted = (is_empty and is_stopped) or (
                loss.kind in _KEEPABLE_KINDS and loss.operator in kept_operators
            )
        if not is_accepted:
            losses.append(loss)
    dropped_fields = accept_data_losses(record.name, losses, dropped_paths)

    removals = _select_operators_with_data(record.graph) - new_names
    removed = get_removed_operators(record) | dict.fromkeys(sorted(removals) if is_rollback else (), record.version)
    removed = {name: version for name, version in removed.items() if name not in {*new_names, *dropped_paths}}
    reset_operators = {loss.operator for loss in losses if loss.kind in (*_KEEPABLE_KINDS, "return")}
    reset_operators |= (new_names - old_names).intersection(dropped_paths)
    other_paths = set(dropped_paths).difference(reset_operators, (loss.path for loss in changes))
    reset_operators |= _select_requested_resets(record, graph, other_paths)
    reset_operators |= removals - (removed.keys() & record.graph.sources)
    return DataChange(dropped_fields, reset_operators, removed)


def get_removed_operators(record: JobRecord) -> dict[str, int]:
    if record.origin.removed_operators is not None:
        return record.origin.removed_operators
    # Release 0.2 did not record them, and kept the offsets of every removed source.
    return _find_last_versions(record)


def _find_last_versions(record: JobRecord) -> dict[str, int]:
    """Return the last version of each source and stateful operator that the current code lacks."""
    versions = {name: code.version for code in record.versions for name in _select_operators_with_data(code.graph)}
    return {name: version for name, version in versions.items() if name not in record.graph.operators_by_name}


def plan_restore(record: JobRecord, graph: JobGraph, dropped_paths: Collection[str]) -> DataChange:
    """Return the effect of restoring graph together with its savepoint."""
    removed = get_removed_operators(record) | dict.fromkeys(_select_operators_with_data(record.graph), record.version)
    sinks = {operator.name for operator in record.graph.operators if operator.publishes}
    reset_operators = _select_requested_resets(record, graph, set(dropped_paths) - sinks)
    return DataChange(
        (), reset_operators, {name: removed[name] for name in sorted(removed.keys() - graph.operators_by_name)}
    )


def find_data_losses(old: JobGraph, new: JobGraph) -> Iterator[DataLoss]:
    """Yield the changes that would drop or misread state, source offsets or a publication cursor."""
    if old.key_group_count != new.key_group_count:
        raise InvalidInputError(
            f"key_groups changed from {old.key_group_count} to {new.key_group_count}, so the new code cannot keep the "
            "job's state. Submit it under another name to start with empty state"
        )
    for before in old.operators:
        if not (before.is_stateful or before.publishes or before.kind == "source"):
            continue
        name, after = before.name, new.operators_by_name.get(before.name)
        subject = f"{before.kind} operator {name!r}"
        if after is None and before.holds_records:
            remedy = "`rollback --state` to a version without it reads them again"
            yield DataLoss(
                "input",
                name,
                name,
                f"sort_by_time operator {name!r} would be removed with the records that it holds ({remedy})",
            )
        elif after is None:
            yield DataLoss("removal", name, name, f"{subject} was removed or renamed")
        elif after.kind != before.kind:
            yield DataLoss("type", name, "", f"{subject} became a {after.kind} operator, which needs a new name")
        elif after.publishes != before.publishes:
            yield DataLoss("removal", name, name, f"{subject} no longer publishes to an external system")
        elif before.is_stateful and (key_change := _describe_key_change(before.keys, after.keys)):
            yield DataLoss("key", name, name, f"the key of {subject} {key_change}")
        elif (
            before.ordered_keys and after.ordered_keys and _describe_key_change(before.ordered_keys, after.ordered_keys)
        ):
            yield DataLoss(
                "key", name, name, f"the key of {subject} may depend on a dictionary whose order has changed"
            )
        if after and after.kind == before.kind:
            yield from (DataLoss("type", name, *change) for change in find_state_changes(before, after))
        if after and after.holds_records and (moved_names := _find_moved_operators(old, new, name)):
            description = (
                f"operator {min(moved_names)!r} moved across sort_by_time operator {name!r}, whose held records would "
                "pass it twice or never"
            )
            yield DataLoss("position", name, name, description)


def accept_data_losses(job_name: str, losses: Collection[DataLoss], accepted_paths: Collection[str]) -> tuple[str, ...]:
    """Return the paths of the dropped fields. Raise InvalidInputError unless accepted_paths covers every loss."""
    if refused := [loss for loss in losses if not loss.path or loss.path not in accepted_paths]:
        descriptions = "; ".join(loss.description for loss in refused)
        sentences = [f"the code cannot keep the state of job {job_name!r}: {descriptions}"]
        if names := [loss.operator for loss in refused if loss.kind == "key"]:
            sentences.append(f"If every record still gets the same key, pass {_format_options('--keep-state', names)}")
            sentences.append(f"Only if the keys differ, pass {_format_options('--drop-state', names)}")
        if names := [loss.operator for loss in refused if loss.kind == "position"]:
            sentences.append(f"If that changes no result, pass {_format_options('--keep-state', names)}")
            sentences.append("Otherwise submit the code under another name, which reads the input again")
        if options := _format_options(
            "--drop-state", (loss.path for loss in refused if loss.path and loss.kind not in _KEEPABLE_KINDS)
        ):
            sentences.append(f"To drop that data, pass {options}")
        raise InvalidInputError(". ".join(sentences))
    return tuple(loss.path for loss in losses if loss.kind == "type")


def _select_requested_resets(record: JobRecord, graph: JobGraph, paths: set[str]) -> set[str]:
    """paths are those of --drop-state that no loss calls for. Raise InvalidInputError for one that cannot be obeyed."""
    reset_operators = paths & {*_select_operators_with_data(graph), *get_removed_operators(record)}
    known_names = set(record.graph.operators_by_name).union(*(code.graph.operators_by_name for code in record.versions))
    absent_names = known_names.union(record.reset_versions) - graph.operators_by_name.keys()
    if invalid_paths := sorted(paths - reset_operators - absent_names):
        raise InvalidInputError(
            f"{_format_options('--drop-state', invalid_paths)} would drop nothing of job {record.name!r}; expected a "
            "source, a stateful operator, or a sink or a field that the code cannot keep"
        )
    return reset_operators


def _find_returning_operators(
    record: JobRecord, logged: LoggedJob, graph: JobGraph, dropped_paths: Collection[str], is_rollback: bool
) -> Iterator[DataLoss]:
    """Yield the added operators whose empty state or offsets do not match what the rest of the job has consumed."""
    added = graph.operators_by_name.keys() - record.graph.operators_by_name
    resumed_sources = added.intersection(logged.committed.offsets).difference(dropped_paths)
    # A rollback is expected to undo the --drop-state of a submission too.
    removed = (_find_last_versions(record) if is_rollback else {}) | get_removed_operators(record)
    savepoints = {savepoint.version: savepoint for savepoint in logged.committed.savepoints}
    for name in sorted(added - resumed_sources):
        operator = graph.operators_by_name[name]
        savepoint = savepoints.get(removed.get(name, -1))
        if name in removed and (savepoint is None or savepoint.has_data(name)):
            effect = "read its input again" if operator.kind == "source" else "start with empty state"
            description = f"{operator.kind} operator {name!r} last ran in version {removed[name]}, and would {effect}"
            if savepoint:
                description += f" (`rollback --to {savepoint.version} --state` restores it)"
            yield DataLoss("return", name, name, description)
        elif operator.is_stateful and (sources := resumed_sources & graph.find_upstream_names(name)):
            description = (
                f"{operator.kind} operator {name!r} would start with empty state, but source {min(sources)!r} from its "
                f"earlier offsets (--drop-state {min(sources)} drops those too)"
            )
            yield DataLoss("return", name, name, description)


def _describe_key_change(before: Collection[KeyDescription], after: Collection[KeyDescription]) -> str:
    """Return an empty string only if the keys are shown to be the same. Adding or removing an input changes no key."""
    if not before:
        return "cannot be compared unless a client of this release runs the previous code and can analyze it"
    if not after:
        return "cannot be compared unless a client of this release runs the new code and can analyze it"
    old_inputs, new_inputs = ({key[:2] for key in keys} for keys in (before, after))
    # The remaining inputs may be the same ones under other names.
    for inputs in (*({each} for each in sorted(old_inputs & new_inputs)), old_inputs ^ new_inputs):
        old, new = ({key[2:] for key in keys if key[:2] in inputs} for keys in (before, after))
        if old and new and old != new:
            (old_selector, old_origin), (new_selector, new_origin) = min(old - new or old), min(new - old or new)
            if old_selector != new_selector:
                return f"changed from {old_selector} to {new_selector}"
            return f"may have changed in an earlier operator, from {old_origin} to {new_origin}"
    return ""


def _find_moved_operators(old: JobGraph, new: JobGraph, name: str) -> set[str]:
    """Return the operators that get a source's records through name in one graph, and only otherwise in the other."""
    moved_names: set[str] = set()
    for first, second in ((old, new), (new, old)):
        sorted_names = _find_downstream_names(first, {name})
        for source in first.find_upstream_names(name).intersection(first.sources):
            bypassing_names = _find_downstream_names(second, {source})
            bypassing_names -= _find_downstream_names(second, bypassing_names & {name})
            moved_names |= sorted_names & bypassing_names
        # A branch moves at a changed edge. An origin that has crossed name is reported itself.
        origins = {upstream for upstream, _ in _list_edges(first) ^ _list_edges(second)}.union(first.sources)
        origins &= first.find_upstream_names(name) - _find_downstream_names(second, {name})
        moved_names |= find_rerouted_operators(first, second, name, origins)
    return moved_names


def _list_edges(graph: JobGraph) -> set[tuple[str, str]]:
    return {(edge.upstream, operator.name) for operator in graph.operators for edge in operator.inputs}


def _find_downstream_names(graph: JobGraph, first_names: set[str]) -> set[str]:
    names = set(first_names)
    for operator in graph.operators:
        if any(edge.upstream in names for edge in operator.inputs):
            names.add(operator.name)
    return names


def _select_operators_with_data(graph: JobGraph) -> set[str]:
    return {operator.name for operator in graph.operators if operator.is_stateful or operator.kind == "source"}


def _format_options(option: str, values: Iterable[str]) -> str:
    return " ".join(f"{option} {shlex.quote(value)}" for value in values)
