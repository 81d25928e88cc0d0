"""Reading and running job files."""

import importlib.util
import linecache
import sys
import traceback
import types
from itertools import dropwhile
from pathlib import Path

from streamscale.engine import connectors
from streamscale.engine.api import Job
from streamscale.engine.context import get_context
from streamscale.engine.protocol import JobProgram
from streamscale.errors import InvalidInputError
from streamscale.redaction import mark_private

MAX_PROGRAM_BYTES = 1 << 20
_MODULE_NAME = "streamscale_job"


def read_program(path: Path, parameters: dict[str, str]) -> JobProgram:
    try:
        if (size := path.stat().st_size) > MAX_PROGRAM_BYTES:
            raise InvalidInputError(f"job file {path} has {size} bytes; the limit is {MAX_PROGRAM_BYTES}")
        source_code = importlib.util.decode_source(path.read_bytes())
    except (OSError, SyntaxError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"cannot read job file {path}: {error}") from error
    return JobProgram(path.name, source_code, parameters, str(Path.cwd()))


def load_job(program: JobProgram, directory: Path | None = None) -> Job:
    """Run the job file and return the one Job that it defines."""
    get_context().parameters = program.parameters
    module = sys.modules[_MODULE_NAME] = types.ModuleType(_MODULE_NAME)
    # Tracebacks then show the submitted lines, on nodes that do not have the file too.
    lines = program.source_code.splitlines(keepends=True)
    linecache.cache[program.file_name] = (len(program.source_code), None, lines, program.file_name)
    try:
        exec(compile(program.source_code, program.file_name, "exec", dont_inherit=True), module.__dict__)
    except Exception as error:
        frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename == program.file_name]
        location = f"{program.file_name}, line {frames[-1].lineno}" if frames else program.file_name
        raise InvalidInputError(f"{location}: {_describe_load_error(error, program)}") from error
    jobs = {value for value in vars(module).values() if isinstance(value, Job)}
    if len(jobs) != 1:
        raise InvalidInputError(f"{program.file_name} defines {len(jobs)} Job objects at top level; expected 1")
    return jobs.pop()


def _describe_load_error(error: Exception, program: JobProgram) -> str:
    if isinstance(error, InvalidInputError):
        return str(error)
    description = f"{type(error).__name__}: {error}"
    if isinstance(error, ModuleNotFoundError):
        return f"{description}; only the job file is submitted, so install its imports here and on every node"
    if isinstance(error, KeyError) and ".parameters" in program.source_code:
        return f"{description}; parameters given with -p NAME=VALUE: {', '.join(program.parameters) or 'none'}"
    return description


def format_job_traceback(error: BaseException) -> str:
    """Omit the engine's frames above the job file or a connector. An error of the engine itself keeps all frames."""
    modules = [frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_tb(error.__traceback__)]
    job_modules = list(dropwhile(lambda name: not name.startswith((_MODULE_NAME, connectors.__name__)), modules))
    return mark_private("".join(traceback.format_exception(error, limit=-len(job_modules) or None)))
