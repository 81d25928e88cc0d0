"""Runs a job's new or stored code in the client, for `submit` and `rollback`."""

import argparse
import os
import sys
from collections.abc import Iterator
from contextlib import chdir, contextmanager, redirect_stdout, suppress
from pathlib import Path

from msgspec.structs import replace

from streamscale.api.connectors import Source
from streamscale.api.context import SubmittedFiles
from streamscale.api.job import Job
from streamscale.cluster.client import ClusterClient
from streamscale.cluster.submission import StoredSubmission
from streamscale.connectors.files.json_lines import JsonLinesSource
from streamscale.engine.sources.verification import verify_positions
from streamscale.errors import InvalidInputError, NotFoundError
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import JobProgram
from streamscale.redaction import reveal_text
from streamscale.submission import requirements
from streamscale.submission.legacy_key_signatures import rebuild_graph
from streamscale.submission.packaging import find_literal_job_name, package_job
from streamscale.submission.program import create_import_directory, get_loaded_jobs, load_job
from streamscale.submission.program_files import FileCollector

_MAX_INPUT_FILE_COUNT = 500  # the job's record and each Deploy contain them
_RESTART_VARIABLE = "STREAMSCALE_HAS_RESTARTED"


class SubmissionChangedError(Exception):
    """Another submission or a rollback has replaced the one from which a new submission was derived."""


def find_submission(client: ClusterClient, name: str | None) -> StoredSubmission | None:
    with suppress(NotFoundError):
        return None if name is None else client.get_submission(name)
    return None


def verify_submission(client: ClusterClient, name: str, expected: StoredSubmission | None) -> None:
    if find_submission(client, name) != expected:
        raise SubmissionChangedError


def load_submission(
    client: ClusterClient, arguments: argparse.Namespace, program: JobProgram
) -> tuple[str, StoredSubmission, StoredSubmission | None]:
    """Return the job's name, the new submission and the previous one.

    The stored parameters depend on the job's name, which is certain only after the file has run. If the name that
    was assumed proves wrong, the file runs again.
    """
    assumed_name = find_literal_job_name(program.source_code) if arguments.name is None else arguments.name
    previous, submission = find_submission(client, assumed_name), None
    try:
        name, submission = _package_submission(arguments, program, previous)
    except InvalidInputError as error:
        names = {job.name for job in get_loaded_jobs()}
        if assumed_name is None and not names and isinstance(error.__cause__, KeyError):
            raise InvalidInputError(f"{error}. To keep the parameters of an existing job, pass --name") from error
        if arguments.name is not None or len(names) != 1 or (name := names.pop()) == assumed_name:
            raise
    if name != assumed_name and (actual := find_submission(client, name)) != previous:
        previous, submission = actual, None
    return name, submission or _package_submission(arguments, program, previous)[1], previous


def activate_requirements(program: JobProgram, may_restart: bool = False) -> None:
    """With may_restart, the command starts again if it has already imported another version of a package."""
    if lock := requirements.get_lock(program):
        directory = requirements.install_for_client(lock)
        if may_restart and not os.environ.get(_RESTART_VARIABLE) and requirements.needs_new_process(directory):
            environment = requirements.build_process_environment(directory) | {_RESTART_VARIABLE: "1"}
            os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
        requirements.activate_packages(directory)


def list_input_files() -> SubmittedFiles:
    """Return those of the JSON Lines sources of the job that was loaded last."""
    files: SubmittedFiles = {}
    connectors = (source for job in get_loaded_jobs() for source in _get_sources(job).values())
    sources = [source for source in connectors if isinstance(source, JsonLinesSource)]
    for source in sources:
        directory, listed = source.list_submitted_files(max(1, _MAX_INPUT_FILE_COUNT // len(sources)))
        files[directory] = sorted({*files.get(directory, ()), *listed})
    return files


def rebuild_previous_graph(previous: StoredSubmission, other_graph: JobGraph | None = None) -> JobGraph | None:
    """Run the stored code, if its graph lacks a schema or a key description for the comparison with other_graph."""
    ordered_names = {each.name for each in other_graph.operators if each.ordered_keys} if other_graph else set()
    lacks_orders = any(each.name in ordered_names and not each.ordered_keys for each in previous.graph.operators)
    if not (previous.graph.list_undescribed_keys() or lacks_orders):
        return None
    try:
        _require_shipped_modules(previous)
        with load_stored_job(previous.require_program()) as job:
            return rebuild_graph(job, previous.graph)
    except InvalidInputError as error:
        message = f"the state types and keys are not compared, because the previous code does not load: {error}"
        print(f"streamscale: warning: {reveal_text(message)}", file=sys.stderr)
        return None


def _require_shipped_modules(stored: StoredSubmission) -> None:
    """Release 0.1 shipped no modules. Those on this host may already have the changes that are to be detected."""
    if not (program := stored.require_program()).files:
        collector = FileCollector(path := Path(program.working_directory, program.file_name), stored.excluded_names)
        collector.add_dependencies(program.source_code.encode(), path, path.parent)
        if names := sorted(name for name in collector.files if name.endswith(".py")):
            raise InvalidInputError(f"{names[0]} was not stored with it")


def verify_input(client: ClusterClient, name: str, version: int) -> None:
    """Raise InvalidInputError unless the sources of a version can read their input from its savepoint."""
    program, positions = (
        client.get_submission(name, version).require_program(),
        client.get_source_positions(name, version),
    )
    for source, position in positions.items():
        for successor in position.successors:
            later_program = client.get_submission(name, successor.version).program
            if not (later_program and _has_other_input(program, source, later_program, successor.source)):
                position.later_partitions = list(dict.fromkeys(position.later_partitions + successor.later_partitions))
    try:
        with load_stored_job(program) as job:
            for source, connector in _get_sources(job).items():
                if source in positions:
                    position = positions[source]
                    verify_positions(
                        connector, position.partitions, position.offsets, position.states, position.later_partitions
                    )
    except Exception as error:
        raise InvalidInputError(
            f"the input after the savepoint cannot be read: {error}. If only this host lacks access to it, "
            "pass --skip-input-check"
        ) from error


def _has_other_input(program: JobProgram, source: str, later_program: JobProgram, later_source: str) -> bool:
    """Return True only if the two sources are shown to list different partitions now."""

    def list_partitions(stored: JobProgram, name: str) -> set[str]:
        with load_stored_job(stored) as job:
            return set(_get_sources(job)[name].list_partitions())

    with suppress(Exception):  # The later code can be broken in any way.
        names, later_names = list_partitions(program, source), list_partitions(later_program, later_source)
        return names != later_names and names.isdisjoint(later_names) and names == list_partitions(program, source)
    return False


def _get_sources(job: Job) -> dict[str, Source]:
    return {each.spec.name: each.implementation for each in job.vertices if isinstance(each.implementation, Source)}


@contextmanager
def load_stored_job(program: JobProgram) -> Iterator[Job]:
    activate_requirements(program)
    working_directory = program.working_directory if os.path.isdir(program.working_directory) else "."
    with chdir(working_directory), redirect_stdout(sys.stderr), create_import_directory() as directory:
        yield load_job(program, directory)


def _select_kept_parameters(
    previous: StoredSubmission, unset_names: list[str], given_names: list[str]
) -> dict[str, str]:
    if "*" in unset_names:
        return {}
    if previous.program is None:
        if previous.parameter_names is None:
            remedy = "pass --unset-parameter '*' and give every parameter again"
        elif missing_names := sorted(set(previous.parameter_names).difference(unset_names, given_names)):
            remedy = f"give these again: {', '.join(missing_names)}"
        else:
            return {}
        raise InvalidInputError(
            f"{previous.program_error}. It held the job's parameters: restore the object, or {remedy}"
        )
    return {name: value for name, value in previous.program.parameters.items() if name not in unset_names}


def _package_submission(
    arguments: argparse.Namespace, program: JobProgram, previous: StoredSubmission | None
) -> tuple[str, StoredSubmission]:
    included_paths, excluded_names = arguments.include, arguments.exclude
    if previous:
        kept = _select_kept_parameters(previous, arguments.unset_parameter, list(program.parameters))
        program = replace(program, parameters=kept | program.parameters)
        included_paths = included_paths or previous.included_paths
        excluded_names = excluded_names or previous.excluded_names
    # An empty argument clears the list.
    included_paths, excluded_names = (tuple(filter(None, names or ())) for names in (included_paths, excluded_names))
    if arguments.requirements is None:
        lock = requirements.get_lock(previous.program) if previous and previous.program else b""
    else:
        lock = requirements.read_lock_file(arguments.requirements) if arguments.requirements else b""
    program = replace(program, files={requirements.LOCK_FILE_NAME: lock} if lock else {})
    activate_requirements(program, may_restart=True)
    name, graph, program, modules = package_job(arguments.file, program, included_paths, excluded_names)
    return arguments.name or name, StoredSubmission(
        program=program,
        graph=graph,
        included_paths=included_paths,
        excluded_names=excluded_names,
        required_modules=modules,
    )
