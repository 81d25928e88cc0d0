"""Validates users' changes to a job, and applies them to its record. No I/O."""

from collections.abc import Collection
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.decision import Parallelism
from streamscale.autoscaler.settings import JobSettings, get_group_bounds, validate_settings
from streamscale.checkpoint.manifest import Bounds
from streamscale.cluster.controller.saving import MAX_STATIC_SLOTS
from streamscale.cluster.records import (
    DEFAULT_CHECKPOINT_INTERVAL_S,
    CodeVersion,
    JobRecord,
    JobSummary,
    ProgramRef,
    VersionOrigin,
    apply_bounds,
    encode_record,
    get_bounds,
)
from streamscale.cluster.submission import SubmitRequest
from streamscale.cluster.team_api import DeclaredState, JobOptions
from streamscale.errors import InvalidInputError
from streamscale.graph.fitting import count_subtasks_for_state
from streamscale.graph.spec import JobGraph
from streamscale.scheduler.demand import NodeCapacity

CHECKPOINT_INTERVAL_RANGE_S = (0.01, 3600.0)
MAX_VERSION_COUNT = 5  # earlier versions of the code that a record keeps
# The rest of the metadata store's MAX_VALUE_BYTES is for the controller's rescale request.
MAX_RECORD_BYTES = 1_000_000


def get_changed_bounds(record: JobRecord) -> Bounds:
    """Return the bounds that the settings ask for, where they differ from those in effect."""
    changed = {}
    for name, effective in get_bounds(record.graph).items():
        lower, upper = record.submitted_bounds.get(name, effective)
        if override := record.settings.bounds.get(name):
            lower, upper = override.min_parallelism or lower, override.max_parallelism or upper
        if (lower, upper) != effective:
            changed[name] = (lower, upper)
    return changed


def get_submitted_graph(record: JobRecord) -> JobGraph:
    return apply_bounds(record.graph, record.submitted_bounds)


def satisfies_bounds(graph: JobGraph, parallelism: Parallelism) -> bool:
    return parallelism.keys() == graph.groups.keys() and all(
        group.min_parallelism <= parallelism[name] <= group.max_parallelism for name, group in graph.groups.items()
    )


def apply_options(record: JobRecord, request: SubmitRequest) -> JobRecord:
    """Return record with the options of a submission."""
    _validate_submission(request)
    return replace(
        _apply_shared_options(record, request),
        variables=record.variables if request.variables is None else request.variables,
        settings=patch_settings(request.settings or record.settings, request.settings_patch, request.graph),
        initial_demand=request.initial_demand,
    )


def get_options(record: JobRecord) -> JobOptions:
    return JobOptions(
        settings=record.settings,
        checkpoint_interval_s=record.checkpoint_interval_s if record.has_fixed_interval else "auto",
        output_retention_s=record.retention_s or 0.0,
        rescale_mode=record.rescale_mode,
        static_slots=record.static_slots or 0.0,
        declared_state=record.declared_state,
    )


def replace_options(record: JobRecord, options: JobOptions) -> JobRecord:
    if options.declared_state.subtract(record.declared_state) != DeclaredState():
        raise InvalidInputError("declared_state has a new path, which only a submission can apply")
    settings = patch_settings(options.settings, {}, get_submitted_graph(record))
    return replace(_apply_shared_options(record, options), settings=settings)


def resolve_declared_state(record: JobRecord, request: SubmitRequest) -> SubmitRequest:
    """Return request with the declared paths that are new to record. A new job has no state for them."""
    if request.declared_state is None or not record.program.path:
        return request
    added = request.declared_state.subtract(record.declared_state)
    dropped_state, kept_state = request.dropped_state + added.dropped_paths, request.kept_state + added.kept_paths
    return replace(request, dropped_state=dropped_state, kept_state=kept_state)


def _apply_shared_options(record: JobRecord, request: SubmitRequest | JobOptions) -> JobRecord:
    _validate_options(request)
    if request.checkpoint_interval_s == "auto":
        record = replace(record, checkpoint_interval_s=DEFAULT_CHECKPOINT_INTERVAL_S, is_interval_chosen=False)
    elif request.checkpoint_interval_s is not None:
        record = replace(record, checkpoint_interval_s=request.checkpoint_interval_s, is_interval_chosen=True)
    return replace(
        record,
        retention_s=record.retention_s if request.output_retention_s is None else request.output_retention_s or None,
        rescale_mode=request.rescale_mode or record.rescale_mode,
        static_slots=record.static_slots if request.static_slots is None else request.static_slots or None,
        declared_state=request.declared_state or record.declared_state,
    )


def get_current_version(record: JobRecord) -> CodeVersion:
    return CodeVersion(record.version, record.program, get_submitted_graph(record), record.origin)


def apply_code(
    record: JobRecord,
    program: ProgramRef,
    graph: JobGraph,
    origin: VersionOrigin,
    reset_operators: Collection[str] = (),
) -> JobRecord:
    """Return record running the given code. A new program, a reset or a rollback is a new version."""
    if program != record.program or origin.rolled_back_to is not None or reset_operators:
        versions = (*record.versions, get_current_version(record)) if record.program.path else ()
        record = replace(record, version=record.version + 1, versions=versions[-MAX_VERSION_COUNT:], origin=origin)
    record = replace(
        record,
        graph=graph,
        program=program,
        desired_state="running",
        is_finished=False,
        origin=replace(record.origin, included_paths=origin.included_paths, excluded_names=origin.excluded_names),
        submitted_bounds=get_bounds(graph),
        manual_parallelism=None,
        reset_versions=record.reset_versions | dict.fromkeys(sorted(reset_operators), record.version),
    )
    return replace(record, graph=apply_bounds(graph, get_changed_bounds(record)))


def keep_bounds_pending(previous: JobRecord, record: JobRecord) -> JobRecord:
    """Return record without the bounds that no rescale has applied to previous. They would leave it unplaced."""
    effective, expected = get_bounds(previous.graph), get_bounds(record.graph)
    names = [name for name, bounds in get_changed_bounds(previous).items() if expected.get(name) == bounds]
    with suppress(InvalidInputError):  # New code can put operators with disjoint bounds in one forward group.
        return replace(record, graph=apply_bounds(record.graph, {name: effective[name] for name in names}))
    return record


def validate_bounds_fit(
    previous: JobRecord, record: JobRecord, summary: JobSummary | None, capacity: NodeCapacity
) -> None:
    """Refuse new bounds that would force a forward group's state onto fewer disks than it needs."""
    if (previous.submitted_bounds, previous.settings.bounds) == (record.submitted_bounds, record.settings.bounds):
        return
    previous_groups = apply_bounds(previous.graph, get_changed_bounds(previous)).groups
    for name, group in apply_bounds(record.graph, get_changed_bounds(record)).groups.items():
        origins = _list_state_origins(previous, record, name)
        is_lowered = any(group.max_parallelism < previous_groups[origin].max_parallelism for origin in origins)
        if summary and is_lowered:
            # A job that runs at a parallelism within the bounds does not have to move.
            counts = [len(summary.placement.get(origin, ())) for origin in origins]
            state_bytes = sum(summary.state_bytes.get(origin, 0) for origin in origins)
            operators = summary.metrics.operators if summary.metrics else {}
            fitting_counts = [operators[origin].state_parallelism for origin in origins if origin in operators]
            min_count = max([count_subtasks_for_state(state_bytes, capacity.disk_bytes), *fitting_counts])
            if group.max_parallelism < min(min_count, max(counts) or min_count):
                raise InvalidInputError(
                    f"the bounds of {name!r} allow {group.max_parallelism} subtasks, but its {state_bytes >> 20} MiB "
                    f"of state need {min_count} to fit on disks of {capacity.disk_bytes >> 20} MiB"
                )


def _list_state_origins(previous: JobRecord, record: JobRecord, group: str) -> list[str]:
    """Return the forward groups of previous whose whole state passes to the given group of record."""
    kept = {
        name for name in record.graph.groups[group].operators if record.reset_versions.get(name, 0) <= previous.version
    }
    stateful = {operator.name for operator in previous.graph.operators if operator.is_stateful}
    return [
        name
        for name, origin in previous.graph.groups.items()
        if not kept.isdisjoint(origin.operators) and stateful.intersection(origin.operators) <= kept
    ]


def validate_record_size(previous: JobRecord | None, record: JobRecord) -> None:
    """Refuse a user's change that exceeds MAX_RECORD_BYTES. A job that is already larger can still be managed."""

    def count_bytes(version: JobRecord) -> int:
        return len(encode_record(replace(version, rescale=None)))

    try:
        size_bytes = count_bytes(record)
    except OverflowError as error:
        raise InvalidInputError(f"job {record.name!r} has an integer that is out of range: {error}") from error
    if size_bytes <= MAX_RECORD_BYTES or record.desired_state != "running":
        return
    if previous is None or count_bytes(previous) <= MAX_RECORD_BYTES or record.variables != previous.variables:
        raise InvalidInputError(
            f"the record of job {record.name!r}, with its variables, settings and graphs, "
            f"has {size_bytes} bytes; the limit is {MAX_RECORD_BYTES}"
        )


def restrict_settings(settings: JobSettings, graph: JobGraph) -> JobSettings:
    """Return settings without the entries for operators that graph lacks."""
    bounds = {name: bounds for name, bounds in settings.bounds.items() if name in graph.operators_by_name}
    schedules = tuple(schedule for schedule in settings.schedules if schedule.source in graph.sources)
    return patch_settings(replace(settings, bounds=bounds, schedules=schedules), {}, graph)


def patch_settings(settings: JobSettings, patch: dict[str, Any], graph: JobGraph | None = None) -> JobSettings:
    """Apply a JSON merge patch (RFC 7396), and validate the result against graph."""
    try:
        patched = msgspec.convert(_merge_patch(msgspec.to_builtins(settings), patch), JobSettings)
        encode_record(patched)  # raises OverflowError for an integer of over 64 bits
    except (msgspec.ValidationError, OverflowError, RecursionError) as error:
        raise InvalidInputError(f"invalid settings: {error}") from error
    if graph:
        validate_settings(graph, patched)
    return patched


def resolve_manual_parallelism(graph: JobGraph, settings: JobSettings, requested: dict[str, int]) -> Parallelism:
    """Convert a parallelism by operator to one by forward group."""
    if not requested:
        raise InvalidInputError("parallelism is empty; expected at least one operator")
    bounds = get_group_bounds(graph, settings)
    parallelism: Parallelism = {}
    for name, count in requested.items():
        if name not in graph.group_names:
            raise InvalidInputError(f"the job has no operator {name!r}; expected one of {', '.join(graph.group_names)}")
        group = graph.groups[graph.group_names[name]]
        lower, upper = bounds[group.name]
        if not lower <= count <= upper:
            raise InvalidInputError(f"parallelism {count} of {name!r} is outside its bounds, {lower} to {upper}")
        if parallelism.setdefault(group.name, count) != count:
            raise InvalidInputError(f"forward group [{', '.join(group.operators)}] must have a single parallelism")
    return parallelism


def _merge_patch(target: object, patch: object) -> object:
    if not isinstance(patch, dict):
        return patch
    base = target if isinstance(target, dict) else {}
    merged = base | {key: _merge_patch(base.get(key), value) for key, value in patch.items()}
    return {key: value for key, value in merged.items() if value is not None}


def _validate_options(request: SubmitRequest | JobOptions) -> None:
    interval_s, (lower_s, upper_s) = request.checkpoint_interval_s, CHECKPOINT_INTERVAL_RANGE_S
    if isinstance(interval_s, float | int) and not lower_s <= interval_s <= upper_s:
        raise InvalidInputError(f"checkpoint_interval_s is {interval_s}; expected {lower_s:g} to {upper_s:g}")
    if (request.output_retention_s or 0) < 0:
        raise InvalidInputError(f"output_retention_s is {request.output_retention_s}; expected >= 0")
    if not 0 <= (request.static_slots or 0) <= MAX_STATIC_SLOTS:
        raise InvalidInputError(f"static_slots is {request.static_slots}; expected 0 to {MAX_STATIC_SLOTS:.0f}")


def _validate_submission(request: SubmitRequest) -> None:
    request.graph.validate_operator_count()
    if demand := request.initial_demand:
        if not satisfies_bounds(request.graph, {name: group.parallelism for name, group in demand.items()}):
            raise InvalidInputError("initial_demand must give each forward group a parallelism within its bounds")
        if any(min(group.reserved_slots, group.state_bytes) < 0 for group in demand.values()):
            raise InvalidInputError("initial_demand has a negative reserved_slots or state_bytes")
