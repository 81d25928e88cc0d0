"""Runs many job files, each in a process of its own: python -m streamscale.cli.fleet_loading OUTPUT_DIRECTORY < TASKS

The files of different teams must not see each other's modules, variables or failures.
"""

import os
import subprocess
import sys
import traceback
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from streamscale.cli.job_loading import list_input_files, rebuild_previous_graph
from streamscale.cluster.submission import StoredSubmission, SubmitRequest
from streamscale.errors import InvalidInputError
from streamscale.protocol.worker import JobProgram
from streamscale.submission.packaging import package_job
from streamscale.submission.requirements import activate_packages, build_process_environment

_JOBS_PER_PROCESS = 8  # at least, since a process takes as long to start as several jobs take to load
_MAX_PROCESS_COUNT = 16


class LoadTask(msgspec.Struct):
    name: str
    path: str
    program: JobProgram
    included_paths: tuple[str, ...]
    excluded_names: tuple[str, ...]
    previous: StoredSubmission | None = None
    package_directory: str = ""  # of its requirements, which are installed


def load_jobs(tasks: Sequence[LoadTask]) -> dict[str, SubmitRequest | str]:
    """Return by job name a request without options, or an error message."""
    process_count = min(os.cpu_count() or 1, _MAX_PROCESS_COUNT)
    batch_size = max(_JOBS_PER_PROCESS, -(-len(tasks) // process_count))
    get_directory = attrgetter("package_directory")
    groups = [list(group) for _, group in groupby(sorted(tasks, key=get_directory), get_directory)]
    batches = [group[start : start + batch_size] for group in groups for start in range(0, len(group), batch_size)]
    with ThreadPoolExecutor(process_count) as executor:
        return {name: result for results in executor.map(_load_batch, batches) for name, result in results.items()}


def _load_batch(tasks: Sequence[LoadTask]) -> dict[str, SubmitRequest | str]:
    results: dict[str, SubmitRequest | str] = {
        task.name: "the process that ran the job file exited, or crashed" for task in tasks
    }
    with TemporaryDirectory(prefix="streamscale-") as directory:
        command = [sys.executable, "-P", "-m", __name__, directory]
        environment = build_process_environment(Path(each)) if (each := tasks[0].package_directory) else None
        # The files' own output must not corrupt --json.
        subprocess.run(command, input=msgspec.msgpack.encode(tasks), stdout=2, env=environment, check=False)
        for index, task in enumerate(tasks):
            with suppress(FileNotFoundError, msgspec.DecodeError):
                content = Path(directory, str(index)).read_bytes()
                results[task.name] = msgspec.msgpack.decode(content, type=SubmitRequest | str)
    return results


def _load_job(task: LoadTask) -> SubmitRequest | str:
    os.chdir(task.program.working_directory)
    if task.package_directory:
        activate_packages(Path(task.package_directory))
    try:
        _, graph, program, modules = package_job(
            Path(task.path), task.program, task.included_paths, task.excluded_names
        )
    except InvalidInputError as error:
        return str(error)
    return SubmitRequest(
        graph=graph,
        program=program,
        required_modules=modules,
        included_paths=task.included_paths,
        excluded_names=task.excluded_names,
        submitted_files={} if task.previous else list_input_files(),
        previous_graph=rebuild_previous_graph(task.previous, graph) if task.previous else None,
    )


def main() -> None:
    for index, task in enumerate(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=list[LoadTask])):
        if pid := os.fork():
            os.waitpid(pid, 0)
            continue
        try:
            Path(sys.argv[1], str(index)).write_bytes(msgspec.msgpack.encode(_load_job(task)))
        except Exception:
            traceback.print_exc()
        finally:
            sys.stdout.flush()
            os._exit(0)


if __name__ == "__main__":
    main()
