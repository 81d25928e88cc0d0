"""Reads and validates scenario files."""

import graphlib
import tomllib
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from streamscale.errors import InvalidInputError
from streamscale.graph.spec import validate_name
from streamscale.scenario.combining import add_combining_stages
from streamscale.scenario.curve import Curve
from streamscale.scenario.curve_file import read_curve, read_text_file
from streamscale.scenario.format import OUTAGE_ACTIONS, ROLES, EventTable, JobTable, OperatorTable, ScenarioTable
from streamscale.scenario.model import (
    TARGET_KINDS,
    Scenario,
    build_graph,
    expand_scenario,
    get_copy_names,
    is_event_for_job,
)
from streamscale.scenario.node_speeds import NodeSpeeds, read_node_speeds

MAX_JOB_COUNT = 100_000
FRACTION_ACTIONS = ("set_hot_key", "drop_metrics", "fail_provisioning")
COUNT_ACTIONS = (*OUTAGE_ACTIONS, "start_controller")
# The kinds of operator on which each key has an effect. Other kinds accept only its default.
OPERATOR_KEY_KINDS = {
    "selectivity": ("map", "keyed"),
    "state_bytes_per_key": ("keyed", "window"),
    "state_update_bytes": ("keyed", "window"),
    "preload_state": ("keyed", "window"),
    "window_s": ("window",),
    "combine": ("window",),
    "max_rate": ("sink",),
}


def read_scenario(path: Path, first_speed_column: int = 0) -> Scenario:
    """Raise InvalidInputError, naming the file and the key, if the scenario or a file that it names is invalid."""
    text = read_text_file(path)
    with _prefix_errors(str(path)):
        try:
            table = msgspec.convert(tomllib.loads(text), ScenarioTable)
        except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
            raise InvalidInputError(str(error).replace("`$.", "`")) from None
        table = _validate_scenario(table)
        node_speeds = _read_node_speeds(table, path.parent, first_speed_column)
        return expand_scenario(table, _read_curves(table, path.parent), node_speeds)


@contextmanager
def _prefix_errors(location: str) -> Iterator[None]:
    try:
        yield
    except InvalidInputError as error:
        raise InvalidInputError(f"{location}: {error}") from None


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise InvalidInputError(message)


def _require_unique(description: str, names: Iterable[str]) -> None:
    name, count = Counter(names).most_common(1)[0]
    _require(count == 1, f"{description} {name!r} is used {count} times")


def _read_curves(table: ScenarioTable, directory: Path) -> dict[str, Curve]:
    curves: dict[str, Curve] = {}
    for job_index, job in enumerate(table.jobs):
        for index, source in enumerate(job.sources):
            if source.curve is not None and source.curve not in curves:
                with _prefix_errors(f"jobs[{job_index}].sources[{index}].curve"):
                    curves[source.curve] = read_curve(directory / source.curve)
    return curves


def _read_node_speeds(table: ScenarioTable, directory: Path, first_column: int) -> NodeSpeeds | None:
    if table.cluster.node_speeds is None:
        _require(first_column == 0, "--first-speed-column needs cluster.node_speeds")
        return None
    with _prefix_errors("cluster.node_speeds"):
        return read_node_speeds(directory / table.cluster.node_speeds).rotate_columns(first_column)


def _validate_scenario(table: ScenarioTable) -> ScenarioTable:
    """Return table with each job's operators in topological order."""
    _require(
        table.warmup_s < table.duration_s,
        f"warmup_s is {table.warmup_s:g}; expected less than duration_s ({table.duration_s:g})",
    )
    job_count = sum(job.count for job in table.jobs)
    _require(job_count <= MAX_JOB_COUNT, f"the sum of jobs.count is {job_count}; the limit is {MAX_JOB_COUNT}")
    _require(job_count == 1 or not any(job.flink for job in table.jobs), "a job with jobs.flink must be the only one")
    _require_unique("jobs.name", [job.name for job in table.jobs])
    _require_unique("jobs.name", [name for job in table.jobs for name in get_copy_names(job)])
    jobs = []
    for index, job in enumerate(table.jobs):
        with _prefix_errors(f"jobs[{index}]"):
            jobs.append(_validate_job(job))
    for index, event in enumerate(table.events):
        with _prefix_errors(f"events[{index}]"):
            _validate_event_target(event, jobs)
            _validate_event_value(event)
    return msgspec.structs.replace(table, jobs=tuple(jobs))


def _validate_job(job: JobTable) -> JobTable:
    validate_name("name", job.name)
    validate_name("name", get_copy_names(job)[-1])
    source_names = [source.name for source in job.sources]
    names = source_names + [operator.name for operator in job.operators]
    _require_unique("name", names)
    for index, operator in enumerate(job.operators):
        with _prefix_errors(f"operators[{index}]"):
            _validate_operator(operator, names)
    for index, schedule in enumerate(job.schedules):
        with _prefix_errors(f"schedules[{index}]"):
            _require(schedule.source in source_names, f"source is {schedule.source!r}; expected one of {source_names}")
            _require(schedule.start_s < schedule.end_s, f"end_s is {schedule.end_s:g}; expected more than start_s")
    job = msgspec.structs.replace(job, operators=_sort_operators(job))
    job = add_combining_stages(job)
    build_graph(job)
    return job


def _validate_operator(operator: OperatorTable, names: list[str]) -> None:
    for edge in operator.inputs:
        _require(edge.upstream in names, f"inputs: from is {edge.upstream!r}; expected one of {names}")
    defaults = {field.name: field.default for field in msgspec.structs.fields(OperatorTable)}
    for key, kinds in OPERATOR_KEY_KINDS.items():
        value = getattr(operator, key)
        _require(
            operator.kind in kinds or value == defaults[key] or (key == "state_bytes_per_key" and value == 0),
            f"{key} applies only to kind {' or '.join(kinds)}, but {operator.name!r} has kind {operator.kind}",
        )
    _require(
        operator.state_update_bytes <= operator.state_bytes_per_key,
        f"state_update_bytes is {operator.state_update_bytes}; "
        f"expected at most state_bytes_per_key ({operator.state_bytes_per_key})",
    )


def _sort_operators(job: JobTable) -> tuple[OperatorTable, ...]:
    """Return the operators in topological order, which is the file's order if that is already one."""
    upstreams = {operator.name: [edge.upstream for edge in operator.inputs] for operator in job.operators}
    ranks = {operator.name: index for index, operator in enumerate(job.operators)}
    try:
        for name in graphlib.TopologicalSorter(upstreams).static_order():
            if name in ranks:
                ranks[name] = max(ranks[name], *(ranks.get(upstream, -1) + 1 for upstream in upstreams[name]))
    except graphlib.CycleError as error:
        raise InvalidInputError(f"inputs form the cycle {' -> '.join(error.args[1])}") from None
    return tuple(sorted(job.operators, key=lambda operator: ranks[operator.name]))


def _validate_event_target(event: EventTable, jobs: list[JobTable]) -> None:
    if event.job is not None:
        jobs = [job for job in jobs if event.job == job.name or event.job in get_copy_names(job)]
        _require(bool(jobs), f"job is {event.job!r}, but no job has that name")
    if event.action in TARGET_KINDS:
        _require(
            any(is_event_for_job(event, job, event.job or job.name) for job in jobs),
            f"target is {event.target!r}; {event.action} expects the name of an operator of kind "
            + " or ".join(TARGET_KINDS[event.action]),
        )
        _require(
            event.action != "set_selectivity"
            or not any(job.per_record and is_event_for_job(event, job, event.job or job.name) for job in jobs),
            "set_selectivity does not apply to a job with per_record = true",
        )
    elif event.action == "slow":
        _require(event.target == "node", f"target is {event.target!r}; slow expects 'node'")
    elif event.action in OUTAGE_ACTIONS:
        _require(event.target in ROLES, f"target is {event.target!r}; {event.action} expects one of {list(ROLES)}")
    else:
        _require(event.target is None, f"target is {event.target!r}, but {event.action} takes no target")


def _validate_event_value(event: EventTable) -> None:
    value = event.get_value()
    _require(event.value is not None or event.action not in TARGET_KINDS, f"value is required for {event.action}")
    if event.action in FRACTION_ACTIONS:
        _require(value <= 1, f"value is {value:g}; {event.action} expects a fraction from 0 to 1")
    if event.action == "slow":
        _require(0 < value < 1, f"value is {event.value}; slow expects a speed above 0 and below 1")
    if event.action in COUNT_ACTIONS:
        _require(value >= 1 and value == int(value), f"value is {value:g}; {event.action} expects an integer >= 1")
    _require(event.during_rescale or event.rescale_phase is None, "rescale_phase requires during_rescale = true")
