"""Reading and running job files."""

import builtins
import importlib.util
import io
import linecache
import os
import sys
import traceback
import types
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import dropwhile
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from streamscale import connectors
from streamscale.api.connectors import InputDeletedError
from streamscale.api.context import get_context
from streamscale.api.job import Job
from streamscale.error_messages import describe_error, get_error_message
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.redaction import mark_private

MAX_PROGRAM_BYTES = 1 << 20
_MODULE_NAME = "streamscale_job"
_WORKING_FILES_DIRECTORY = ".working"


def read_program(path: Path, parameters: dict[str, str]) -> JobProgram:
    try:
        if (size := path.stat().st_size) > MAX_PROGRAM_BYTES:
            raise InvalidInputError(f"job file {path} has {size} bytes; the limit is {MAX_PROGRAM_BYTES}")
        source_code = importlib.util.decode_source(path.read_bytes())
    except (OSError, SyntaxError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"cannot read job file {path}: {error}") from error
    return JobProgram(path.name, source_code, parameters, str(Path.cwd()), dropped_state=())


def load_job(program: JobProgram, directory: Path | None = None, read_paths: set[str] | None = None) -> Job:
    """Run the job file and return the one Job that it defines.

    program.files are written to directory, and imported from it. Without one, they exist only during the call.
    The relative paths that the file reads while it loads are added to read_paths.
    """
    if directory is None:
        with create_import_directory() as temporary_directory:
            return load_job(program, temporary_directory, read_paths)
    context = get_context()
    context.parameters, context.dropped_state = program.parameters, program.dropped_state
    module = sys.modules[_MODULE_NAME] = types.ModuleType(_MODULE_NAME)
    module.__file__ = str(directory / program.file_name)
    # Tracebacks then show the submitted lines, on nodes that do not have the file too.
    lines = program.source_code.splitlines(keepends=True)
    linecache.cache[program.file_name] = (len(program.source_code), None, lines, program.file_name)
    try:
        _write_files(directory, program.files)
        _write_files(directory / _WORKING_FILES_DIRECTORY, program.working_files)
        sys.path.insert(0, str(directory))
        with _redirect_reads(program, directory, set() if read_paths is None else read_paths):
            exec(compile(program.source_code, program.file_name, "exec", dont_inherit=True), module.__dict__)
    except Exception as error:
        frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename == program.file_name]
        location = f"{program.file_name}, line {frames[-1].lineno}" if frames else program.file_name
        raise InvalidInputError(f"{location}: {_describe_load_error(error, program, directory)}") from error
    if len(jobs := get_loaded_jobs()) != 1:
        raise InvalidInputError(f"{program.file_name} defines {len(jobs)} Job objects at top level; expected 1")
    return jobs.pop()


def get_loaded_jobs() -> set[Job]:
    """Return the jobs that the latest job file defined, even if it then failed to load."""
    namespace = vars(sys.modules[_MODULE_NAME]) if _MODULE_NAME in sys.modules else {}
    return {value for value in namespace.values() if isinstance(value, Job)}


@contextmanager
def create_import_directory() -> Iterator[Path]:
    """Yield a temporary directory for load_job. Afterwards, forget the modules that were imported from it."""
    with TemporaryDirectory(prefix="streamscale-") as directory:
        known_modules = set(sys.modules)
        try:
            yield Path(directory)
        finally:
            shipped_modules = {name.removesuffix(".py") for name in os.listdir(directory)} - known_modules
            for name in [name for name in sys.modules if name.partition(".")[0] in shipped_modules]:
                del sys.modules[name]
            sys.path[:] = [entry for entry in sys.path if entry != directory]


def _write_files(directory: Path, files: dict[str, bytes]) -> None:
    for name, content in files.items():
        if not _is_local_path(name):
            raise InvalidInputError(f"the path of shipped file {name!r} must be relative, without '..'")
        (directory / name).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


def _is_local_path(name: str) -> bool:
    return not name.startswith("/") and ".." not in name.split("/")


@contextmanager
def _redirect_reads(program: JobProgram, directory: Path, read_paths: set[str]) -> Iterator[None]:
    """Make open() read program.working_files, instead of what the node's working directory now holds."""
    original_open = io.open

    def open_file(file: Any, mode: str = "r", *arguments: Any, **options: Any) -> Any:
        is_read = is_active and not isinstance(file, int) and set(mode) <= set("rbt")
        if is_read and _is_local_path(name := os.path.normpath(os.fsdecode(file))):
            read_paths.add(name)
            if name in program.working_files:
                file = directory / _WORKING_FILES_DIRECTORY / name
        return original_open(file, mode, *arguments, **options)

    is_active = True  # A module that is imported meanwhile can keep a reference to open_file.
    vars(builtins)["open"] = vars(io)["open"] = staticmethod(open_file)
    try:
        yield
    finally:
        is_active = False
        vars(builtins)["open"] = vars(io)["open"] = original_open


def _describe_load_error(error: Exception, program: JobProgram, directory: Path) -> str:
    if isinstance(error, InvalidInputError):
        return get_error_message(error)
    description = describe_error(error)
    if isinstance(error, ModuleNotFoundError):
        remedy = "install the module here and on every node, list it in --requirements, or ship it with --include"
        return f"{description}; {remedy}"
    if isinstance(error, FileNotFoundError) and str(error.filename).startswith(f"{directory}/"):
        return f"{os.path.relpath(error.filename, directory)} is not among the job's files; ship it with --include"
    if isinstance(error, KeyError) and ".parameters" in program.source_code:
        return f"{description}; parameters given with -p NAME=VALUE: {', '.join(program.parameters) or 'none'}"
    return description


def format_job_traceback(error: BaseException) -> str:
    """Omit the engine's frames above the job file or a connector. An error of the engine itself keeps all frames."""
    if isinstance(error, InputDeletedError):
        return ""  # No code is at fault.
    modules = [frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_tb(error.__traceback__)]
    prefixes = _MODULE_NAME, connectors.__name__, InputDeletedError.__module__
    job_modules = list(dropwhile(lambda name: not name.startswith(prefixes), modules))
    return mark_private("".join(traceback.format_exception(error, limit=-len(job_modules) or None)))
