"""A scale-up whose added subtasks first own nothing, on real processes."""

import os
import signal
from pathlib import Path

import pytest

from streamscale.checkpoint.reader import CommitReader
from streamscale.scenario.bench.wrapping import build_preload_environment, wrap_modules, wrap_on_import
from streamscale.storage.factory import open_store
from tests.support.cluster import CountingJob, start_cluster, wait_for_state
from tests.support.waiting import wait_until


def is_interim_assignment(assignment):
    return len(set(assignment.get_owners("count").tolist())) < len(assignment.placement["count"])


def interrupt_scale_ups():
    """Runs in each process. The coordinator dies at the first two prefetches that follow an interim assignment."""

    def wrap_rounds(initialize):
        def start_rounds(rounds, context, current, *arguments):
            directory = Path(os.environ["MARKER_DIRECTORY"])
            if is_interim_assignment(current) and (count := len(list(directory.glob("killed-*")))) < 2:
                (directory / f"killed-{count}").touch()
                os.kill(os.getpid(), signal.SIGKILL)
            initialize(rounds, context, current, *arguments)

        return start_rounds

    wrap_on_import(
        {
            "streamscale.cluster.coordinator.rescaling.interim": {"MIN_NODE_BYTES": lambda _: 0},
            "streamscale.cluster.coordinator.rescaling.prefetch": {"PrefetchRounds.__init__": wrap_rounds},
        }
    )


def test_controller_moves_the_state_of_an_interrupted_scale_up(tmp_path):
    environment = build_preload_environment(interrupt_scale_ups, os.getcwd()) | {"MARKER_DIRECTORY": str(tmp_path)}
    with start_cluster(tmp_path, environment=environment) as cluster:
        job = CountingJob(cluster)
        job.submit()
        job.client.update_settings(job.name, {"paused": True})
        wait_for_state(job.client, job.name)
        job.log.set_rate(500)
        location = job.client.get_output_location(job.name)
        reader, assignments = CommitReader(open_store(location.store_url), location.shard, job.name), []

        def has_moved_state():
            cluster.restart_exited_processes()
            assignments.extend(each.deployment.assignment for each in reader.read_commits() if each.deployment)
            return any(map(is_interim_assignment, assignments)) and not is_interim_assignment(assignments[-1])

        job.client.rescale_job(job.name, {"count": 3})
        wait_until(has_moved_state, timeout_s=120)
        assert set(assignments[-1].get_owners("count").tolist()) == {0, 1, 2}
        assert [each.action for each in job.client.get_history(job.name)].count("migrate") == 2
        job.verify_output()


def kill_worker_once():
    """Runs in each process. The first worker that returns from $KILLED_METHOD dies. A kept loan leaves a file."""
    directory, (module, method) = Path(os.environ["MARKER_DIRECTORY"]), os.environ["KILLED_METHOD"].split(":")

    def wrap_method(function):
        def call_method(*arguments):
            result = function(*arguments)
            if not (directory / "killed").exists():
                (directory / "killed").touch()
                os.kill(os.getpid(), signal.SIGKILL)
            return result

        return call_method

    def wrap_keeping(function):
        return lambda *arguments: (function(*arguments), (directory / "kept").touch())

    wrap_modules({"streamscale.cluster.coordinator.rescaling.interim": {"MIN_NODE_BYTES": lambda _: 0}})
    wrap_modules({f"streamscale.engine.state.{module}": {method: wrap_method}})
    wrap_modules({"streamscale.engine.state.loans": {"LoanBook.keep_key_groups": wrap_keeping}})


@pytest.mark.parametrize(
    "killed_method",
    [
        "lent_values:LentValues.read_values",  # a lender
        "loan_downloads:LoanDownloader.start_copies",  # an added subtask, during its download
        "loans:LoanBook.keep_key_groups",  # and at the final switch
    ],
)
def test_added_subtasks_keep_their_loans_after_a_lost_worker(tmp_path, killed_method):
    variables = {"MARKER_DIRECTORY": str(tmp_path), "KILLED_METHOD": killed_method}
    environment = build_preload_environment(kill_worker_once, os.getcwd()) | variables
    with start_cluster(tmp_path / "cluster", environment=environment) as cluster:
        job = CountingJob(cluster)
        job.submit({"payload_bytes": "10000"}, settings_patch={"paused": True})
        wait_for_state(job.client, job.name)
        job.log.append_events(1000)
        wait_until(lambda: len(job.output.read_records()) == 1000)
        job.log.set_rate(100)
        job.client.rescale_job(job.name, {"count": 3})
        wait_until(lambda: (tmp_path / "kept").exists(), timeout_s=120)
        assert (tmp_path / "killed").exists()
        job.log.append_events(2000)
        job.verify_output()
