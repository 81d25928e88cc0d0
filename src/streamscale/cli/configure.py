"""`streamscale configure`, `pause` and `resume`: change the autoscaling settings of running jobs."""

import argparse
from fnmatch import fnmatchcase
from typing import TYPE_CHECKING, Any

from streamscale.cli.arguments import Subparsers
from streamscale.cli.connection import add_client_parser, create_client
from streamscale.cli.settings import RESETTABLE_SETTINGS, add_settings_arguments, build_settings_patch
from streamscale.errors import InvalidInputError, NotFoundError

if TYPE_CHECKING:
    from streamscale.autoscaler.settings import JobSettings

_CONCURRENT_CHANGE_COUNT = 16
_MAX_LISTED_ERROR_COUNT = 20


def add_parser(subparsers: Subparsers) -> None:
    parser = _add_jobs_parser(subparsers, "configure", "show or change the autoscaling settings of jobs")
    add_settings_arguments(parser)
    parser.add_argument(
        "--reset",
        action="append",
        default=[],
        choices=RESETTABLE_SETTINGS,
        metavar="SETTING",
        help="restore the default of one of: %(choices)s; repeatable",
    )
    parser.set_defaults(run=run_configure)
    pause_parser = _add_jobs_parser(subparsers, "pause", "pause the autoscaling of jobs; they keep running")
    pause_parser.set_defaults(run=lambda arguments: _update_settings(arguments, {"paused": True}))
    resume_parser = _add_jobs_parser(subparsers, "resume", "resume the autoscaling of jobs")
    resume_parser.set_defaults(run=lambda arguments: _update_settings(arguments, {"paused": False}))


def run_configure(arguments: argparse.Namespace) -> None:
    resets = {RESETTABLE_SETTINGS[name]: None for name in arguments.reset}
    patch = build_settings_patch(arguments)
    _update_settings(arguments, resets | patch, replaces_bounds="bounds" in resets and "bounds" in patch)


def _add_jobs_parser(subparsers: Subparsers, name: str, description: str) -> argparse.ArgumentParser:
    parser = add_client_parser(subparsers, name, description, has_job=False)
    parser.add_argument("jobs", metavar="JOB", nargs="+", help="a job's name, or a pattern with * or ?")
    return parser


def _update_settings(arguments: argparse.Namespace, patch: dict[str, Any], replaces_bounds: bool = False) -> None:
    from concurrent.futures import ThreadPoolExecutor

    from streamscale.cli.tables import print_json, print_settings

    client, errors = create_client(arguments), list[str]()

    def update_job(name: str) -> "JobSettings":
        if replaces_bounds:  # A merge patch keeps the operators that it does not name.
            bounds = dict.fromkeys(client.get_job(name).settings.bounds) | patch["bounds"]
            return client.update_settings(name, patch | {"bounds": bounds})
        return client.update_settings(name, patch)

    def try_update(name: str) -> "JobSettings | None":
        try:
            return update_job(name)
        except InvalidInputError as error:
            errors.append(f"{name}: {error}")
            return None

    if len(arguments.jobs) == 1 and not _is_pattern(arguments.jobs[0]):
        (print_json if arguments.json else print_settings)(update_job(arguments.jobs[0]))
        return
    names = _select_jobs([job.name for job in client.list_jobs() if job.state != "deleting"], arguments.jobs)
    with ThreadPoolExecutor(_CONCURRENT_CHANGE_COUNT) as executor:
        results = {name: each for name, each in zip(names, executor.map(try_update, names), strict=True) if each}
    if arguments.json:
        print_json(results)
    elif patch:
        print(f"Configured {len(results)} of {len(names)} jobs.")
    else:
        for name, settings in results.items():
            print(f"{name}:")
            print_settings(settings)
    if errors:
        listed = "\n".join(sorted(errors)[:_MAX_LISTED_ERROR_COUNT])
        raise InvalidInputError(f"{len(errors)} of {len(names)} jobs refused the change:\n{listed}")


def _is_pattern(text: str) -> bool:
    return "*" in text or "?" in text


def _select_jobs(names: list[str], patterns: list[str]) -> list[str]:
    """Raise NotFoundError, before anything has changed, if a pattern matches no job."""
    known, selected = set(names), set[str]()
    for pattern in patterns:
        matches = {name for name in names if fnmatchcase(name, pattern)} if _is_pattern(pattern) else known & {pattern}
        if not matches:
            raise NotFoundError(f"there is no job {pattern!r}")
        selected |= matches
    return sorted(selected)
