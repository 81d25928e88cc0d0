"""Turns a job file into the program and the graph that are submitted. The file runs in the calling process."""

import ast
import sys
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from streamscale import connectors
from streamscale.api.connectors import Sink
from streamscale.api.job import Job
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import JobGraph
from streamscale.protocol.worker import JobProgram
from streamscale.submission.key_signatures import build_job_graph
from streamscale.submission.program import create_import_directory, load_job
from streamscale.submission.program_files import FileCollector
from streamscale.submission.required_modules import list_required_modules
from streamscale.submission.requirements import LOCK_FILE_NAME, get_lock


class PackagedJob(NamedTuple):
    name: str
    graph: JobGraph
    program: JobProgram  # with its files
    required_modules: tuple[str, ...]


def package_job(
    path: Path, program: JobProgram, included_paths: Collection[str] = (), excluded_names: Collection[str] = ()
) -> PackagedJob:
    """The job is loaded from its shipped files, as on a worker. Its requirements must be importable."""
    collector = collect_static_files(path, program, included_paths, excluded_names)
    known_modules, read_paths = set(sys.modules), set[str]()
    with create_import_directory() as directory:
        job = load_job(replace(program, files=collector.files), directory, read_paths)
        _validate_connector_paths(job, directory)
        graph = build_job_graph(job)
        origins = (getattr(sys.modules[name], "__file__", None) for name in sys.modules.keys() - known_modules)
        loaded_paths = {str(origin).removeprefix(f"{directory}/") for origin in origins}
    collector.add_modules(sys.modules.keys() - known_modules)  # those imported by a computed name
    for name in sorted(read_paths):
        collector.add_working_file(name)
    files = dict(sorted(collector.files.items()))
    program = replace(program, files=files, working_files=collector.working_files)
    required_modules = list_required_modules(program, loaded_paths).difference(excluded_names)
    return PackagedJob(job.name, graph, program, tuple(sorted(required_modules)))


def collect_static_files(
    path: Path, program: JobProgram, included_paths: Collection[str], excluded_names: Collection[str]
) -> FileCollector:
    """Collect the files that are known without running the job file."""
    path, collector = path.absolute(), FileCollector(path, excluded_names)
    collector.files |= {LOCK_FILE_NAME: lock} if (lock := get_lock(program)) else {}
    collector.add_dependencies(program.source_code.encode(), path, path.parent)
    for name in included_paths:
        collector.add_included_path(name)
    return collector


def find_literal_job_name(source_code: str) -> str | None:
    """Return NAME if the code has `Job("NAME")`. The file may need that job's stored parameters to load at all."""
    with suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse(source_code)):
            match node:
                case ast.Call(ast.Name("Job") | ast.Attribute(attr="Job"), arguments, keywords):
                    match [*arguments, *(keyword.value for keyword in keywords if keyword.arg == "name")]:
                        case [ast.Constant(str(name)), *_]:
                            return name
    return None


def _validate_connector_paths(job: Job, directory: Path) -> None:
    """__file__ is in a worker's temporary copy of the job's files, where input never arrives and output is lost."""
    for vertex in job.vertices:
        connector = getattr(vertex.implementation, "connector", vertex.implementation)
        is_built_in = type(connector).__module__.startswith(connectors.__name__)
        for value in getattr(connector, "__dict__", {}).values():
            is_temporary = isinstance(value, str | Path) and Path(value).is_relative_to(directory)
            if is_temporary and (is_built_in or (isinstance(connector, Sink) and not Path(value).is_file())):
                raise InvalidInputError(
                    f"the path of {vertex.spec.kind} {vertex.spec.name!r} is derived from __file__, which on a worker "
                    "is in a temporary copy of the job's files; use an absolute path, or one relative to the "
                    "current directory"
                )
