"""Reads a fleet file. A job's keys are parsed as the options of `submit`, so the two cannot differ."""

import argparse
import datetime
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import msgspec

from streamscale.cli.settings import build_settings
from streamscale.cli.submit import add_job_arguments
from streamscale.cluster.team_api import DeclaredState, JobOptions, TeamSettings
from streamscale.errors import InvalidInputError
from streamscale.graph.spec import validate_name
from streamscale.team_names import validate_team_name

MAX_FILE_BYTES = 64 << 20
MAX_LISTED_ERROR_COUNT = 20
_OPTION_NAMES = ("checkpoint_interval_s", "output_retention_s", "rescale_mode", "static_slots")
_FLAG_NAMES = ("advisory", "paused")


class FleetJob(NamedTuple):
    name: str
    arguments: argparse.Namespace  # those of `submit`
    options: JobOptions


class Fleet(NamedTuple):
    path: Path
    teams: dict[str, TeamSettings]
    jobs: dict[str, FleetJob]


class FleetErrors:
    """Collects the errors of all keys, so that one run reports them together."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._messages: list[str] = []

    def add_error(self, key: str, message: object) -> None:
        self._messages.append(f"{self._path}: {key}: {message}")

    @contextmanager
    def catch_error(self, key: str) -> Iterator[None]:
        try:
            yield
        except (InvalidInputError, msgspec.ValidationError) as error:
            self.add_error(key, error)

    def raise_errors(self, outcome: str = "nothing was changed") -> None:
        if self._messages:
            omitted_count = len(self._messages) - MAX_LISTED_ERROR_COUNT
            lines = sorted(self._messages)[:MAX_LISTED_ERROR_COUNT] + [f"and {omitted_count} more"] * (
                omitted_count > 0
            )
            raise InvalidInputError("\n".join([f"{outcome}:", *lines]))


class _JobParser(argparse.ArgumentParser):
    def __init__(self) -> None:
        super().__init__(add_help=False, allow_abbrev=False)
        self.add_argument("--file", type=Path)
        self.add_argument("--paused", action="store_true")
        add_job_arguments(self)
        self.defaults = vars(self.parse_args([]))

    def error(self, message: str) -> NoReturn:
        raise InvalidInputError(message.partition(": ")[2] if message.startswith("argument ") else message)

    def parse_value(self, key: str, value: object) -> object:
        if key not in self.defaults:
            if isinstance(value, dict) and "file" in value:
                raise InvalidInputError('a name with a dot needs quotes, as in [jobs."TEAM.NAME"]')
            raise InvalidInputError(f"unknown key; expected one of {', '.join(sorted(self.defaults))}")
        option = "--" + ("parameter" if key == "parameters" else key.replace("_", "-"))
        if key in _FLAG_NAMES:
            return msgspec.convert(value, bool)
        words = [word for item in _list_items(value) for word in _format_words(option, item)]
        parsed = getattr(self.parse_args(words), key)
        if isinstance(value, list | dict) and value and not isinstance(parsed, list):
            raise InvalidInputError("expected a single value")
        return parsed


def format_job_key(name: str) -> str:
    return f'jobs."{name}"'


def read_fleet(path: Path) -> Fleet:
    """Raise InvalidInputError with the file and the key of each error. Paths in the result are absolute."""
    document, errors, parser = _read_document(path), FleetErrors(path), _JobParser()
    fleet = Fleet(path, {}, {})
    for key, value in document.items():
        if key not in ("teams", "jobs") or not isinstance(value, dict):
            errors.add_error(key, 'expected only [teams.NAME] and [jobs."TEAM.NAME"] tables')
    errors.raise_errors()
    for name, table in document.get("teams", {}).items():
        with errors.catch_error(f"teams.{name}"):
            validate_team_name(name)
            fleet.teams[name] = msgspec.convert(table, TeamSettings)
    for name, table in document.get("jobs", {}).items():
        with errors.catch_error(format_job_key(name)):
            validate_name("job name", name)
            fleet.jobs[name] = _parse_job(parser, name, msgspec.convert(table, dict[str, Any]), path, errors)
    errors.raise_errors()
    return fleet


def _read_document(path: Path) -> dict[str, Any]:
    try:
        if (size_bytes := path.stat().st_size) > MAX_FILE_BYTES:
            raise InvalidInputError(f"{path} has {size_bytes} bytes; the limit is {MAX_FILE_BYTES}")
        return tomllib.loads(path.read_text("utf-8-sig"))
    except (OSError, UnicodeDecodeError, tomllib.TOMLDecodeError, RecursionError) as error:
        raise InvalidInputError(f"cannot read {path}: {error}") from error


def _parse_job(parser: _JobParser, name: str, table: dict[str, Any], path: Path, errors: FleetErrors) -> FleetJob:
    values, job_key = dict(parser.defaults), format_job_key(name)
    for key, value in table.items():
        with errors.catch_error(f"{job_key}.{key}"):
            parsed = parser.parse_value(key, value)
            values[key] = path.absolute().parent / parsed if isinstance(parsed, Path) else parsed
    if "file" not in table:
        errors.add_error(f"{job_key}.file", "missing; expected the path of the job's Python file")
    arguments = argparse.Namespace(**values)
    try:
        settings = msgspec.structs.replace(build_settings(arguments), paused=arguments.paused)
    except InvalidInputError as error:
        errors.add_error(f"{job_key}.{_find_invalid_key(parser.defaults, values)}", error)
        return FleetJob(name, arguments, JobOptions())
    declared_state = DeclaredState(tuple(arguments.drop_state), tuple(arguments.keep_state))
    given = {key: values[key] for key in _OPTION_NAMES if values[key] is not None}
    return FleetJob(name, arguments, JobOptions(settings=settings, declared_state=declared_state, **given))


def _find_invalid_key(defaults: dict[str, Any], values: dict[str, Any]) -> str:
    for key in values.keys() - {"time_zone"}:
        try:
            build_settings(argparse.Namespace(**defaults | {key: values[key]}))
        except InvalidInputError:
            return key
    return "time_zone"


def _list_items(value: object) -> list[object]:
    """Return one item for each occurrence of the option."""
    if isinstance(value, dict):
        if names := [name for name in value if "=" in name]:
            raise InvalidInputError(f"name {names[0]!r} contains '='")
        return [f"{name}={_format_scalar(item)}" for name, item in value.items()]
    return value if isinstance(value, list) else [value]


def _format_words(option: str, item: object) -> list[str]:
    return [option, *map(_format_scalar, item)] if isinstance(item, list) else [f"{option}={_format_scalar(item)}"]


def _format_scalar(value: object) -> str:
    if isinstance(value, datetime.date | datetime.time):
        return value.isoformat()
    if isinstance(value, bool | list | dict):
        raise InvalidInputError(f"expected a string or a number, not {msgspec.json.encode(value).decode()[:80]}")
    return str(value)
