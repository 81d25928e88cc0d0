"""Compares a fleet file with a cluster, validates every difference, and then applies them."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from streamscale.autoscaler.settings import PRIORITIES, Priority
from streamscale.cli.fleet_file import Fleet, FleetErrors, FleetJob, format_job_key
from streamscale.cli.fleet_loading import LoadTask, load_jobs
from streamscale.cli.job_loading import find_submission
from streamscale.cluster.client import ClusterClient
from streamscale.cluster.submission import SubmitRequest, compute_content_digest
from streamscale.cluster.team_api import DeclaredState, JobDeclaration, TeamSettings
from streamscale.protocol.worker import JobProgram
from streamscale.submission.packaging import collect_static_files
from streamscale.submission.program import read_program
from streamscale.submission.requirements import LOCK_FILE_NAME, get_lock, install_for_client, read_lock_file
from streamscale.team_names import get_team_name

_CONCURRENT_REQUEST_COUNT = 16
_PARTIAL_OUTCOME = "the listed changes were made, but the cluster refused these"


class Change(msgspec.Struct):
    kind: Literal["team", "job"]
    name: str
    action: Literal["create", "upgrade", "resume", "configure", "cancel"]
    details: list[str] = []


class FleetPlan:
    """The constructor changes nothing. It raises InvalidInputError if the cluster would refuse any change."""

    def __init__(self, client: ClusterClient, fleet: Fleet, prunes: bool) -> None:
        self._client = client
        self._fleet = fleet
        self._errors = FleetErrors(fleet.path)
        self._declarations = {each.name: each for each in client.list_declarations()}
        self._requests: dict[str, SubmitRequest] = {}
        self.changes = self._compare_teams()
        self._load_changed_code()
        self._errors.raise_errors()
        self.changes += filter(None, map(self._compare_job, fleet.jobs.values()))
        self._run_for_jobs(self._preview_job, (each.name for each in self.changes if each.kind == "job"))
        self._errors.raise_errors()
        self.unchanged_count = len(fleet.jobs) - sum(each.kind == "job" for each in self.changes)
        for name, declaration in sorted(self._declarations.items()) if prunes else ():
            if get_team_name(name) in fleet.teams and name not in fleet.jobs and declaration.desired_state == "running":
                self.changes.append(Change("job", name, "cancel"))

    def apply_changes(self, on_applied: Callable[[Change], None]) -> None:
        """No job is cancelled unless all other changes were accepted, since one of them may be its replacement."""
        jobs = {change.name: change for change in self.changes if change.kind == "job"}

        def apply_job(name: str) -> None:
            if jobs[name].action == "cancel":
                self._client.cancel_job(name)
            elif name in self._requests:
                self._client.submit_job(name, self._requests[name])
            else:
                self._client.set_options(name, self._fleet.jobs[name].options)
            on_applied(jobs[name])

        for change in self.changes:
            if change.kind == "team":
                self._client.set_team_settings(change.name, self._fleet.teams[change.name])
                on_applied(change)
        cancelled = {name for name, change in jobs.items() if change.action == "cancel"}
        # A job starts as soon as it is submitted, and so would take the slots of a later one.
        for priority in PRIORITIES:
            names = (name for name in jobs if name not in cancelled and self._get_priority(name) == priority)
            self._run_for_jobs(apply_job, names)
        self._errors.raise_errors(_PARTIAL_OUTCOME)
        self._run_for_jobs(apply_job, sorted(cancelled))
        self._errors.raise_errors(_PARTIAL_OUTCOME)

    def _get_priority(self, name: str) -> Priority:
        return self._fleet.jobs[name].options.settings.priority

    def _compare_teams(self) -> list[Change]:
        current, changes = {team.name: team.settings for team in self._client.list_teams()}, []
        for name, settings in self._fleet.teams.items():
            if self._client.has_team_token:
                # The table only declares the team, for --prune, unless it has a key.
                if name not in current or settings not in (current[name], TeamSettings()):
                    self._errors.add_error(f"teams.{name}", "only the cluster's token can create or change a team")
            elif settings != current.get(name):
                previous_quota = current.get(name, TeamSettings()).slot_quota
                details = [f"slot_quota: {previous_quota or 'none'} -> {settings.slot_quota or 'none'}"]
                action: Literal["create", "configure"] = "configure" if name in current else "create"
                changes.append(Change("team", name, action, details * (previous_quota != settings.slot_quota)))
        for name in self._fleet.jobs:
            if (team := get_team_name(name)) and team not in current and team not in self._fleet.teams:
                missing = f"there is no team {team!r}; add a table [teams.{team}]"
                message = "the token is that of another team" if self._client.has_team_token else missing
                self._errors.add_error(format_job_key(name), message)
        return changes

    def _load_changed_code(self) -> None:
        """A job file is run only if the files that it names, or its parameters, are not those of the running job."""
        tasks: dict[str, LoadTask] = {}
        directory = str(self._fleet.path.absolute().parent)

        @cache
        def read_files(
            path: Path, lock: bytes, included_paths: tuple[str, ...], excluded_names: tuple[str, ...]
        ) -> JobProgram:
            program = replace(read_program(path, {}), working_directory=directory, files={LOCK_FILE_NAME: lock})
            return replace(program, files=collect_static_files(path, program, included_paths, excluded_names).files)

        read_lock = cache(read_lock_file)
        for name, job in self._fleet.jobs.items():
            lock = b""
            with self._errors.catch_error(f"{format_job_key(name)}.requirements"):
                lock = read_lock(job.arguments.requirements) if job.arguments.requirements else b""
            with self._errors.catch_error(f"{format_job_key(name)}.file"):
                path, arguments = job.arguments.file, job.arguments
                selection = tuple(filter(None, arguments.include or ())), tuple(filter(None, arguments.exclude or ()))
                program = replace(read_files(path, lock, *selection), parameters=dict(arguments.parameters))
                if not self._has_program(job, program):
                    tasks[name] = LoadTask(name, str(path), program, *selection)

        def read_previous(name: str) -> None:
            previous = tasks[name].previous = find_submission(self._client, name)
            if previous and previous.program and name in self._declarations:
                self._declarations[name].content_digest = compute_content_digest(previous.program)

        self._errors.raise_errors()
        self._run_for_jobs(read_previous, tasks)
        changed = [task for name, task in tasks.items() if not self._has_program(self._fleet.jobs[name], task.program)]
        for task in changed:
            with self._errors.catch_error(f"{format_job_key(task.name)}.requirements"):
                task.package_directory = str(install_for_client(lock)) if (lock := get_lock(task.program)) else ""
            self._errors.raise_errors()
        for name, result in load_jobs(changed).items():
            if isinstance(result, str):
                self._errors.add_error(f"{format_job_key(name)}.file", result)
            elif not self._has_program(job := self._fleet.jobs[name], result.program):
                previous = tasks[name].previous
                if previous and previous.program and self._has_content(name, result.program):
                    result = replace(result, program=replace(previous.program, dropped_state=()))
                self._requests[name] = replace(result, **msgspec.structs.asdict(job.options))

    def _has_content(self, name: str, program: JobProgram) -> bool:
        return name in self._declarations and self._declarations[name].content_digest == compute_content_digest(program)

    def _has_program(self, job: FleetJob, program: JobProgram) -> bool:
        """Return whether the job runs program, or has finished it, and so needs no submission."""
        if not self._has_content(job.name, program):
            return False
        current = self._declarations[job.name]
        added_state = job.options.declared_state.subtract(current.options.declared_state)
        return current.desired_state in ("running", "finished") and added_state == DeclaredState()

    def _compare_job(self, job: FleetJob) -> Change | None:
        current: JobDeclaration | None = self._declarations.get(job.name)
        if current is None:
            return Change("job", job.name, "create")
        if job.name not in self._requests and job.options == current.options:
            return None
        details = job.options.describe_changes(current.options)
        if job.name not in self._requests:
            return Change("job", job.name, "configure", details)
        if not self._has_content(job.name, self._requests[job.name].program):
            details.insert(0, "code or parameters")
        return Change("job", job.name, "resume" if current.desired_state == "cancelled" else "upgrade", details)

    def _preview_job(self, name: str) -> None:
        if name in self._requests:
            self._client.preview_submission(name, self._requests[name])
        else:
            self._client.preview_options(name, self._fleet.jobs[name].options)

    def _run_for_jobs(self, function: Callable[[str], None], names: Iterable[str]) -> None:
        def run_for_job(name: str) -> None:
            with self._errors.catch_error(format_job_key(name)):
                function(name)

        with ThreadPoolExecutor(_CONCURRENT_REQUEST_COUNT) as executor:
            list(executor.map(run_for_job, names))
